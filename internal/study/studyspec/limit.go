package studyspec

import "math/big"

// ComputeSpendLimitUnits returns the most that the study may charge one patient whose policy has
// capacityUnits: max_allowance_share of it, rounded down.
func (spec *Spec) ComputeSpendLimitUnits(capacityUnits uint64) uint64 {
	// 128 bits hold the product of a 64-bit integer and a 53-bit mantissa exactly.
	limit := new(big.Float).SetPrec(128).SetUint64(capacityUnits)
	units, _ := limit.Mul(limit, big.NewFloat(spec.GetMaxAllowanceShare())).Uint64()
	return units
}
