//go:build goexperiment.simd

package kernel

import (
	"encoding/binary"
	"simd/archsimd"
	"slices"
)

// lastVectorPolicyID is the last of the costs that fit in two registers. It stands for every higher ID as well.
const lastVectorPolicyID = 15

// countVectorBalances returns the balances that the vector loops can handle, a multiple of 64.
func countVectorBalances(balances []uint64, costs *CostTable, bitmap []byte) int {
	if activeSet != avx512VAES || slices.Max(costs[lastVectorPolicyID:]) > 0 {
		return 0
	}
	return min(len(balances), 8*len(bitmap)) / 64 * 64
}

func debitBalancesSIMD(balances []uint64, policyIDs []uint8, costs *CostTable, bitmap []byte) int {
	count := countVectorBalances(balances, costs, bitmap)
	if count > 0 {
		debitBalancesAVX512(viewArrays[[8]uint64](balances[:count]), viewArrays[[8]uint8](policyIDs), costs, bitmap)
		archsimd.ClearAVXUpperBits()
	}
	return count
}

func creditBalancesSIMD(balances []uint64, policyIDs []uint8, costs *CostTable, bitmap []byte) int {
	count := countVectorBalances(balances, costs, bitmap)
	if count > 0 {
		creditBalancesAVX512(viewArrays[[8]uint64](balances[:count]), viewArrays[[8]uint8](policyIDs), costs, bitmap)
		archsimd.ClearAVXUpperBits()
	}
	return count
}

var byteShifts = [8]uint64{0, 8, 16, 24, 32, 40, 48, 56}

//go:noinline
func debitBalancesAVX512(balances [][8]uint64, policyIDs [][8]uint8, costs *CostTable, bitmap []byte) {
	lowCosts, highCosts := archsimd.LoadUint64x8Slice(costs[:8]), archsimd.LoadUint64x8Slice(costs[8:16])
	shifts, byteMask := archsimd.LoadUint64x8(&byteShifts), archsimd.BroadcastUint64x8(0xff)
	lastID, one := archsimd.BroadcastUint64x8(lastVectorPolicyID), archsimd.BroadcastUint64x8(1)
	policyIDs, bitmap = policyIDs[:len(balances)], bitmap[:len(balances)]
	for index := range balances {
		ids := archsimd.BroadcastUint64x8(binary.LittleEndian.Uint64(policyIDs[index][:]))
		ids = ids.ShiftRight(shifts).And(byteMask).Min(lastID)
		cost, balance := lowCosts.ConcatPermute(highCosts, ids), archsimd.LoadUint64x8(&balances[index])
		debitedBits := cost.Sub(one).Less(balance).ToBits() & bitmap[index]
		balance.Sub(cost.Masked(archsimd.Mask64x8FromBits(debitedBits))).Store(&balances[index])
		bitmap[index] = debitedBits
	}
}

//go:noinline
func creditBalancesAVX512(balances [][8]uint64, policyIDs [][8]uint8, costs *CostTable, bitmap []byte) {
	lowCosts, highCosts := archsimd.LoadUint64x8Slice(costs[:8]), archsimd.LoadUint64x8Slice(costs[8:16])
	shifts, byteMask := archsimd.LoadUint64x8(&byteShifts), archsimd.BroadcastUint64x8(0xff)
	lastID := archsimd.BroadcastUint64x8(lastVectorPolicyID)
	policyIDs, bitmap = policyIDs[:len(balances)], bitmap[:len(balances)]
	for index := range balances {
		ids := archsimd.BroadcastUint64x8(binary.LittleEndian.Uint64(policyIDs[index][:]))
		ids = ids.ShiftRight(shifts).And(byteMask).Min(lastID)
		cost := lowCosts.ConcatPermute(highCosts, ids).Masked(archsimd.Mask64x8FromBits(bitmap[index]))
		archsimd.LoadUint64x8(&balances[index]).Add(cost).Store(&balances[index])
	}
}
