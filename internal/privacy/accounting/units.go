package accounting

import (
	"fmt"
	"math"
)

const (
	// UnitsPerRDP is the number of ledger units in a Rényi value of 1.
	UnitsPerRDP = 1e15
	// MaxCapacityUnits is the largest capacity. The sum of two amounts that are
	// each within a capacity cannot overflow, and a saturated cost fits in none.
	MaxCapacityUnits uint64 = math.MaxInt64
)

// RoundUpToUnits converts a cost or a prior spend. The result is never less
// than rdp, except that it saturates at math.MaxUint64.
func RoundUpToUnits(rdp float64) (uint64, error) {
	return roundToUnits(rdp, math.Ceil, math.MaxUint64)
}

// RoundDownToUnits converts a capacity. The result is never more than rdp or MaxCapacityUnits.
func RoundDownToUnits(rdp float64) (uint64, error) {
	return roundToUnits(rdp, math.Floor, MaxCapacityUnits)
}

// roundToUnits applies round to the exact product of rdp and UnitsPerRDP.
func roundToUnits(rdp float64, round func(float64) float64, maxUnits uint64) (uint64, error) {
	if err := validateRDP(rdp); err != nil {
		return 0, err
	}
	product := float64(rdp * UnitsPerRDP)
	if product >= 1<<64 {
		return maxUnits, nil
	}
	units := uint64(round(product))
	if product == math.Trunc(product) {
		// The exact product is product + residual, possibly on the other side of the integer.
		residual := math.FMA(rdp, UnitsPerRDP, -product)
		units += uint64(int64(round(residual)))
	}
	return min(units, maxUnits), nil
}

// RoundUpToRDP converts a spend for display. The result is never less than units.
func RoundUpToRDP(units uint64) float64 {
	rdp := float64(units) / UnitsPerRDP
	for {
		if lowerBound, _ := roundToUnits(rdp, math.Floor, math.MaxUint64); lowerBound >= units {
			return rdp
		}
		rdp = math.Nextafter(rdp, math.Inf(1))
	}
}

// RoundDownToRDP converts a capacity or a remaining allowance for display. The
// result is never more than units.
func RoundDownToRDP(units uint64) float64 {
	units = min(units, math.MaxUint64-1) // RoundUpToUnits saturates above this.
	rdp := float64(units) / UnitsPerRDP
	for {
		if upperBound, _ := RoundUpToUnits(rdp); upperBound <= units {
			return rdp
		}
		rdp = math.Nextafter(rdp, 0)
	}
}

func validateRDP(rdp float64) error {
	if !(rdp >= 0 && rdp <= math.MaxFloat64) {
		return fmt.Errorf("rdp is %v, expected a finite value of at least 0", rdp)
	}
	return nil
}
