package kernel

import (
	"fmt"
	"math"
	"slices"
	"testing"
)

func TestDebitAndCreditBalances(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		random := newRandom()
		drawUnits := func() uint64 { return []uint64{0, 1, 2, 3, 1 << 63, math.MaxUint64}[random.IntN(6)] }
		for _, length := range listLengths() {
			for _, policyCount := range []int{2, 15, 16, 256} {
				var costs CostTable
				copy(costs[:], drawSlice(policyCount, drawUnits))
				initial := drawSlice(length, drawUnits)
				policyIDs := drawSlice(length, func() uint8 { return uint8(random.IntN(policyCount + 20)) })
				balances, expected := slices.Clone(initial), slices.Clone(initial)
				bitmap, expectedBitmap := make([]byte, length/64*8+16), make([]byte, length/64*8+16)
				for index := range length {
					// Every second word has all bits.
					bit := byte(random.IntN(2)|index/64%2) << (index % 8)
					bitmap[index/8] |= bit
					if cost := costs[policyIDs[index]]; bit != 0 && cost > 0 && cost <= initial[index] {
						expected[index] -= cost
						expectedBitmap[index/8] |= bit
					}
				}
				DebitBalances(balances, policyIDs, &costs, bitmap)
				requireIdentical(t, "debited balances", balances, expected)
				requireIdentical(t, "debited bits", bitmap, expectedBitmap)
				CreditBalances(balances, policyIDs, bitmap, Credit{bitmap, &costs})
				requireIdentical(t, "credited balances", balances, initial)
			}
		}
	})
}

func TestManyCreditsChangeOnlySelectedBalances(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		random := newRandom()
		for _, length := range listLengths() {
			balances, policyIDs := drawSlice(length, random.Uint64), drawSlice(length, func() uint8 { return []uint8{0, 16, 85, 170, 255}[random.IntN(5)] })
			// Every second group has one policy.
			for index := range policyIDs {
				if index/64%2 == 1 {
					policyIDs[index] = policyIDs[index/64*64]
				}
			}
			expected, selected := slices.Clone(balances), make([]byte, length/64*8+16)
			credits := drawSlice(2*creditsPerPass+3, func() Credit {
				return Credit{drawSlice(len(selected), func() byte { return byte(random.Uint32()) }), (*CostTable)(drawSlice(256, random.Uint64))}
			})
			for index := range length {
				selected[index/8] |= byte(random.IntN(2)) << (index % 8)
				for _, credit := range credits {
					expected[index] += uint64(selected[index/8]&credit.Bitmap[index/8]>>(index%8)&1) * credit.Units[policyIDs[index]]
				}
			}
			CreditBalances(balances, policyIDs, selected, credits...)
			requireIdentical(t, "balances", balances, expected)
		}
	})
}

// BenchmarkBalances applies 32 credits to one block, which stays in the cache.
func BenchmarkBalances(b *testing.B) {
	random := newRandom()
	balances, policyIDs := slices.Repeat([]uint64{1 << 60}, 1<<16), make([]uint8, 1<<16)
	credits := drawSlice(32, func() Credit {
		return Credit{drawSlice(1<<13, func() byte { return byte(random.Uint32() & random.Uint32()) }), &CostTable{1}}
	})
	selected := slices.Repeat([]byte{0xff}, 1<<13)
	// Patients who were enrolled one at a time can alternate between policies.
	for _, runLength := range []int{2048, 1} {
		for index := range policyIDs {
			policyIDs[index] = uint8(index / runLength % 3)
		}
		b.Run(fmt.Sprint("runLength=", runLength), func(b *testing.B) {
			runWithEachSet(b, func(b *testing.B) {
				for b.Loop() {
					CreditBalances(balances, policyIDs, selected, credits...)
				}
			})
		})
	}
}
