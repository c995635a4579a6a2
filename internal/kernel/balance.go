package kernel

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// CostTable has a cost for each policy ID. Its fixed length removes the bounds check from the loops over balances.
type CostTable [256]uint64

// DebitBalance subtracts cost and returns 1, or returns 0 if cost is zero or exceeds the balance. It has no
// branch: a mispredicted one would discard the loads in flight, and nearly every load misses the cache.
func DebitBalance(balance *uint64, cost uint64) (isDebited uint64) {
	// A zero cost wraps around to the maximum.
	_, isDebited = bits.Sub64(cost-1, *balance, 0)
	*balance -= cost & -isDebited
	return isDebited
}

// DebitBalances calls [DebitBalance] with the cost of policyIDs[i] for each bit i of bitmap, and clears the bits
// that were not debited. bitmap consists of little-endian 64-bit words, and has no bit set beyond balances.
func DebitBalances(balances []uint64, policyIDs []uint8, costs *CostTable, bitmap []byte) {
	policyIDs = policyIDs[:len(balances)]
	for offset := debitBalancesSIMD(balances, policyIDs, costs, bitmap) / 8; offset < len(bitmap); offset += 8 {
		var debitedBits uint64
		for word := binary.LittleEndian.Uint64(bitmap[offset:]); word != 0; word &= word - 1 {
			index := 8*offset + bits.TrailingZeros64(word)
			debitedBits |= word & -word & -DebitBalance(&balances[index], costs[policyIDs[index]])
		}
		binary.LittleEndian.PutUint64(bitmap[offset:], debitedBits)
	}
}

// Credit adds the units of policyIDs[i] to balances[i] for each bit i of Bitmap.
type Credit struct {
	Bitmap []byte
	Units  *CostTable
}

// maxCreditsPerPass keeps the credits' bitmaps, which often have the same alignment, within the ways of the L1 cache.
const maxCreditsPerPass = 8

// CreditBalances applies credits to the balances that have a bit in selected. All bitmaps have the same length, and selected is
// as in [DebitBalances].
func CreditBalances(balances []uint64, policyIDs []uint8, selected []byte, credits ...Credit) {
	policyIDs = policyIDs[:len(balances)]
	for batch := range slices.Chunk(credits, maxCreditsPerPass) {
		for offset := creditBalancesSIMD(balances, policyIDs, selected, batch) / 8; offset < len(selected); offset += 8 {
			selectedBits := binary.LittleEndian.Uint64(selected[offset:])
			for _, credit := range batch {
				for word := selectedBits & binary.LittleEndian.Uint64(credit.Bitmap[offset:]); word != 0; word &= word - 1 {
					index := 8*offset + bits.TrailingZeros64(word)
					balances[index] += credit.Units[policyIDs[index]]
				}
			}
		}
	}
}
