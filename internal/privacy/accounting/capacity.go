// Package accounting implements Rényi differential privacy (RDP) accounting: the
// capacity that an (epsilon, delta) policy grants at one order, the cost of one
// round, and the integer units in which the ledger stores both.
//
// Every result errs in the safe direction: costs and spent epsilon round up,
// capacities round down. The last bits of math.Exp and math.Log differ between
// processors, so compute an amount once and replicate the integer; a state
// machine must not call this package's floating-point functions.
// docs/privacy-officer/privacy.md states the guarantee and the formulas.
package accounting

import (
	"fmt"
	"math"
)

// The range of Rényi orders.
const (
	MinOrder = 2
	MaxOrder = 1024
)

// logarithmError bounds the error of a short sum of logarithms, relative to the
// sum of their magnitudes. It is 8 units in the last place of a float64.
const logarithmError = 1.0 / (1 << 49)

// ComputeDefaultOrder returns the order that maximizes capacity/order, which
// admits the most rounds of a Gaussian mechanism without sampling.
func ComputeDefaultOrder(epsilon, delta float64) (int, error) {
	if err := validateEpsilonAndDelta(epsilon, delta); err != nil {
		return 0, err
	}
	bestOrder, bestRatio := 0, 0.0
	for order := MinOrder; order <= MaxOrder; order++ {
		if ratio := computeSignedCapacity(epsilon, delta, order) / float64(order); ratio > bestRatio {
			bestOrder, bestRatio = order, ratio
		}
	}
	if bestOrder == 0 {
		return 0, fmt.Errorf("epsilon %v and delta %v give no capacity at any order up to %d: raise epsilon or delta",
			epsilon, delta, MaxOrder)
	}
	return bestOrder, nil
}

// ComputeCapacity returns the largest total Rényi cost at order that implies
// (epsilon, delta)-DP, rounded down. A capacity below one ledger unit is an error.
func ComputeCapacity(epsilon, delta float64, order int) (float64, error) {
	if err := validateEpsilonAndDelta(epsilon, delta); err != nil {
		return 0, err
	}
	if err := ValidateOrder(order); err != nil {
		return 0, err
	}
	capacity := computeSignedCapacity(epsilon, delta, order)
	if capacity < 1/UnitsPerRDP {
		return 0, fmt.Errorf("epsilon %v and delta %v give no capacity at order %d: raise epsilon, delta or order", epsilon, delta, order)
	}
	return capacity, nil
}

// ComputeCapacityUnits returns ComputeCapacity in ledger units, from 1 to MaxCapacityUnits.
func ComputeCapacityUnits(epsilon, delta float64, order int) (uint64, error) {
	capacity, err := ComputeCapacity(epsilon, delta, order)
	if err != nil {
		return 0, err
	}
	return RoundDownToUnits(capacity)
}

// ComputeEpsilon inverts ComputeCapacity: it returns the epsilon, rounded up,
// that a total Rényi cost of rdp at order implies at delta. Zero spend gives zero.
func ComputeEpsilon(rdp, delta float64, order int) (float64, error) {
	if err := validateRDP(rdp); err != nil {
		return 0, err
	}
	if err := validateDelta(delta); err != nil {
		return 0, err
	}
	if err := ValidateOrder(order); err != nil {
		return 0, err
	}
	if rdp == 0 {
		return 0, nil
	}
	return max(0, rdp*(1+logarithmError)+computeConversionOffset(delta, order)), nil
}

func computeSignedCapacity(epsilon, delta float64, order int) float64 {
	return epsilon*(1-logarithmError) - computeConversionOffset(delta, order)
}

// computeConversionOffset returns an upper bound on epsilon minus the Rényi
// value: ln(1 - 1/α) - (ln δ + ln α)/(α - 1).
func computeConversionOffset(delta float64, order int) float64 {
	alpha := float64(order)
	positivePart := -math.Log(delta) / (alpha - 1)
	negativePart := math.Log(alpha)/(alpha-1) - math.Log1p(-1/alpha)
	return positivePart*(1+logarithmError) - negativePart*(1-logarithmError)
}

// ValidateOrder refuses an order outside MinOrder to MaxOrder.
func ValidateOrder(order int) error {
	if order < MinOrder || order > MaxOrder {
		return fmt.Errorf("order is %d, expected %d to %d", order, MinOrder, MaxOrder)
	}
	return nil
}

func validateEpsilonAndDelta(epsilon, delta float64) error {
	if !(epsilon > 0 && epsilon <= math.MaxFloat64) {
		return fmt.Errorf("epsilon is %v, expected a finite value above 0", epsilon)
	}
	return validateDelta(delta)
}

// minDelta excludes subnormal values, for which math.Log is inaccurate on amd64.
const minDelta = 1e-300

func validateDelta(delta float64) error {
	if !(delta >= minDelta && delta < 1) {
		return fmt.Errorf("delta is %v, expected at least %v and less than 1", delta, minDelta)
	}
	return nil
}
