//go:build goexperiment.simd

package kernel

import (
	"encoding/binary"
	"math/bits"
	"simd/archsimd"
	"slices"
)

// lastVectorPolicyID is the last of the costs that fit in two registers. It stands for every higher ID as well.
const lastVectorPolicyID = 15

// countVectorBalances returns the balances that the vector debit can handle, a multiple of 64.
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

func creditBalancesSIMD(balances []uint64, policyIDs []uint8, selected []byte, credits []Credit) int {
	if activeSet != avx512VAES {
		return 0
	}
	count := min(len(balances), 8*len(selected)) / 64 * 64
	creditBalancesAVX512(viewArrays[[64]uint64](balances[:count]), viewArrays[[64]uint8](policyIDs), selected, credits)
	archsimd.ClearAVXUpperBits()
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

// creditBalancesAVX512 keeps 64 balances in registers for all credits. It takes their policies in turn; patients who were
// enrolled together have the same one.
//
//go:noinline
func creditBalancesAVX512(groups [][64]uint64, policyIDs [][64]uint8, selected []byte, credits []Credit) {
	for index := range groups {
		balances := &groups[index]
		sum0 := archsimd.LoadUint64x8Slice(balances[0:8])
		sum1 := archsimd.LoadUint64x8Slice(balances[8:16])
		sum2 := archsimd.LoadUint64x8Slice(balances[16:24])
		sum3 := archsimd.LoadUint64x8Slice(balances[24:32])
		sum4 := archsimd.LoadUint64x8Slice(balances[32:40])
		sum5 := archsimd.LoadUint64x8Slice(balances[40:48])
		sum6 := archsimd.LoadUint64x8Slice(balances[48:56])
		sum7 := archsimd.LoadUint64x8Slice(balances[56:64])
		for pendingBits := binary.LittleEndian.Uint64(selected[8*index:]); pendingBits != 0; {
			policyID := policyIDs[index][bits.TrailingZeros64(pendingBits)]
			policyBits := pendingBits & archsimd.LoadUint8x64(&policyIDs[index]).Equal(archsimd.BroadcastUint8x64(policyID)).ToBits()
			pendingBits &^= policyBits
			for _, credit := range credits {
				word := policyBits & binary.LittleEndian.Uint64(credit.Bitmap[8*index:8*index+8])
				units := archsimd.BroadcastUint64x8(credit.Units[policyID])
				sum0 = sum0.Add(units).Merge(sum0, archsimd.Mask64x8FromBits(uint8(word)))
				sum1 = sum1.Add(units).Merge(sum1, archsimd.Mask64x8FromBits(uint8(word>>8)))
				sum2 = sum2.Add(units).Merge(sum2, archsimd.Mask64x8FromBits(uint8(word>>16)))
				sum3 = sum3.Add(units).Merge(sum3, archsimd.Mask64x8FromBits(uint8(word>>24)))
				sum4 = sum4.Add(units).Merge(sum4, archsimd.Mask64x8FromBits(uint8(word>>32)))
				sum5 = sum5.Add(units).Merge(sum5, archsimd.Mask64x8FromBits(uint8(word>>40)))
				sum6 = sum6.Add(units).Merge(sum6, archsimd.Mask64x8FromBits(uint8(word>>48)))
				sum7 = sum7.Add(units).Merge(sum7, archsimd.Mask64x8FromBits(uint8(word>>56)))
			}
		}
		sum0.StoreSlice(balances[0:8])
		sum1.StoreSlice(balances[8:16])
		sum2.StoreSlice(balances[16:24])
		sum3.StoreSlice(balances[24:32])
		sum4.StoreSlice(balances[32:40])
		sum5.StoreSlice(balances[40:48])
		sum6.StoreSlice(balances[48:56])
		sum7.StoreSlice(balances[56:64])
	}
}
