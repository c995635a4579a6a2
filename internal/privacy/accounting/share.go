package accounting

import (
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"strconv"
)

// DefaultCeilingShare is the max_allowance_share of a policy for which the operator has set none.
const DefaultCeilingShare = 0.25

// ValidateAllowanceShare refuses NaN and values outside (0, 1].
func ValidateAllowanceShare(share float64) error {
	if !(share > 0 && share <= 1) {
		return fmt.Errorf("max_allowance_share is %v, expected more than 0 and at most 1", share)
	}
	return nil
}

// ComputeShareUnits returns the exact product of capacityUnits and a share from 0 to 1, rounded down.
func ComputeShareUnits(capacityUnits uint64, share float64) uint64 {
	if share >= 1 {
		return capacityUnits
	}
	// fraction has 53 significant bits and is below 1, so it is exact in 64-bit fixed point.
	fraction, exponent := math.Frexp(share)
	units, _ := bits.Mul64(capacityUnits, uint64(math.Ldexp(fraction, 64)))
	return units >> -exponent
}

// ComputeProjectUnits returns the units of a project's share, which may exceed 1. It uses the share's decimal value and
// rounds up, so that three studies of 0.1 fit in a project of 0.3. The result is at least [ComputeShareUnits]. It
// saturates, at a Rényi value above 18,000, and then bounds nothing.
func ComputeProjectUnits(capacityUnits uint64, share float64) uint64 {
	product, isFinite := new(big.Rat).SetString(strconv.FormatFloat(share, 'g', -1, 64))
	if !isFinite || share < 0 {
		return 0
	}
	product.Mul(product, new(big.Rat).SetUint64(capacityUnits))
	units := new(big.Int).Quo(product.Num(), product.Denom())
	if !product.IsInt() {
		units.Add(units, big.NewInt(1))
	}
	if !units.IsUint64() {
		return math.MaxUint64
	}
	return max(units.Uint64(), ComputeShareUnits(capacityUnits, share))
}

// ComputeShare returns units as a share of capacityUnits, for display.
func ComputeShare(units, capacityUnits uint64) float64 {
	return float64(units) / float64(max(capacityUnits, 1))
}

// FormatShare rounds to six digits and twelve decimals, which hides the few units that exact arithmetic leaves over.
func FormatShare(share float64) string {
	return strconv.FormatFloat(math.Round(share*1e12)/1e12, 'g', 6, 64)
}
