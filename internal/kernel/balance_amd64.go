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
	creditBalancesAVX512(viewArrays[[8][8]uint64](balances[:count]), viewArrays[[64]uint8](policyIDs), selected, credits)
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

// transposedBytes moves the byte of balance 8i + j to byte i of 64-bit lane j.
var transposedBytes = func() (sources [64]uint8) {
	for index := range sources {
		sources[index] = uint8(index%8*8 + index/8)
	}
	return sources
}()

// creditBalancesAVX512 is addCreditSums with a table of 16 sums for each half of a subset, which fits in two registers. It takes
// the policies of 64 balances in turn; patients who were enrolled together have the same one.
//
//go:noinline
func creditBalancesAVX512(groups [][8][8]uint64, policyIDs [][64]uint8, selected []byte, credits []Credit) {
	const halfCount = creditsPerPass / 2
	// tables is indexed by a policy's ID modulo its length. A tag is one more than the ID whose sums the table has.
	var tables [16]struct {
		sums [2][1 << halfCount]uint64
		tag  int
	}
	transposition, halfShift := archsimd.LoadUint8x64(&transposedBytes), archsimd.BroadcastUint64x8(halfCount)
	ones, zeros := archsimd.BroadcastUint8x64(1), archsimd.BroadcastUint8x64(0)
	for index := range groups {
		subsets := zeros
		for position := len(credits) - 1; position >= 0; position-- {
			subsets = subsets.Add(subsets)
			word := binary.LittleEndian.Uint64(credits[position].Bitmap[8*index : 8*index+8])
			subsets = subsets.Add(ones).Merge(subsets, archsimd.Mask8x64FromBits(word))
		}
		for pendingBits := binary.LittleEndian.Uint64(selected[8*index:]); pendingBits != 0; {
			policyID := policyIDs[index][bits.TrailingZeros64(pendingBits)]
			policyBits := pendingBits & archsimd.LoadUint8x64(&policyIDs[index]).Equal(archsimd.BroadcastUint8x64(policyID)).ToBits()
			pendingBits &^= policyBits
			table := &tables[int(policyID)%len(tables)]
			sums := &table.sums
			if table.tag != int(policyID)+1 {
				table.tag = int(policyID) + 1
				sumSubsets(sums[0][:], credits[:min(halfCount, len(credits))], policyID)
				sumSubsets(sums[1][:], credits[min(halfCount, len(credits)):], policyID)
			}
			low0, low1 := archsimd.LoadUint64x8Slice(sums[0][:8]), archsimd.LoadUint64x8Slice(sums[0][8:])
			high0, high1 := archsimd.LoadUint64x8Slice(sums[1][:8]), archsimd.LoadUint64x8Slice(sums[1][8:])
			// A permutation reads the low four bits of each lane.
			halves := subsets.Masked(archsimd.Mask8x64FromBits(policyBits)).Permute(transposition).AsUint64x8()
			for row := range groups[index] {
				balances, highHalves := &groups[index][row], halves.ShiftRight(halfShift)
				archsimd.LoadUint64x8(balances).Add(low0.ConcatPermute(low1, halves)).Add(high0.ConcatPermute(high1, highHalves)).Store(balances)
				halves = highHalves.ShiftRight(halfShift)
			}
		}
	}
}
