package accounting

import (
	"fmt"
	"math"
	"math/bits"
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
