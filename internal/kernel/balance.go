package kernel

import (
	"encoding/binary"
	"math"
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
		word := binary.LittleEndian.Uint64(bitmap[offset:])
		if word == math.MaxUint64 {
			debitedBits, word = debitGroup((*[64]uint64)(balances[8*offset:]), (*[64]uint8)(policyIDs[8*offset:]), costs), 0
		}
		for ; word != 0; word &= word - 1 {
			index := 8*offset + bits.TrailingZeros64(word)
			debitedBits |= word & -word & -DebitBalance(&balances[index], costs[policyIDs[index]])
		}
		binary.LittleEndian.PutUint64(bitmap[offset:], debitedBits)
	}
}

// debitGroup is [DebitBalances] for a word of all ones.
//
//go:noinline
func debitGroup(balances *[64]uint64, policyIDs *[64]uint8, costs *CostTable) (debitedBits uint64) {
	for index := 63; index >= 0; index-- {
		debitedBits = 2*debitedBits + DebitBalance(&balances[index], costs[policyIDs[index]])
	}
	return debitedBits
}

// Credit adds the units of policyIDs[i] to balances[i] for each bit i of Bitmap.
type Credit struct {
	Bitmap []byte
	Units  *CostTable
}

// creditsPerPass is the number of bits in a byte. It also keeps the credits' bitmaps, which often have the same alignment,
// within the ways of the L1 cache.
const creditsPerPass = 8

// CreditBalances applies credits to the balances that have a bit in selected. All bitmaps have the same length, and selected is
// as in [DebitBalances].
func CreditBalances(balances []uint64, policyIDs []uint8, selected []byte, credits ...Credit) {
	policyIDs = policyIDs[:len(balances)]
	var sumsByPolicy [][1 << creditsPerPass]uint64
	for batch := range slices.Chunk(credits, creditsPerPass) {
		count := creditBalancesSIMD(balances, policyIDs, selected, batch)
		if groupedCount := min(len(balances), 8*len(selected)) / 64 * 64; count < groupedCount && len(batch) > 1 {
			if count = groupedCount; sumsByPolicy == nil {
				sumsByPolicy = make([][1 << creditsPerPass]uint64, int(slices.Max(policyIDs))+1)
			}
			for policyID := range sumsByPolicy {
				sumSubsets(sumsByPolicy[policyID][:], batch, uint8(policyID))
			}
			addCreditSums(balances[:count], policyIDs, selected, batch, sumsByPolicy)
		}
		for offset := count / 8; offset < len(selected); offset += 8 {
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

// sumSubsets sets sums[subset] to the policy's total units of the credits whose positions are the bits of subset. sums[0] must be zero.
func sumSubsets(sums []uint64, credits []Credit, policyID uint8) {
	for position, credit := range credits {
		for subset, sum := range sums[:1<<position] {
			sums[1<<position+subset] = sum + credit.Units[policyID]
		}
	}
}

// addCreditSums makes one addition for each balance, however many credits it has. It transposes the credits' bitmaps,
// so that each balance has one byte, which is its subset of credits. The length of balances is a multiple of 64.
func addCreditSums(balances []uint64, policyIDs []uint8, selected []byte, credits []Credit, sumsByPolicy [][1 << creditsPerPass]uint64) {
	for start := 0; start < len(balances); start += 64 {
		var words [creditsPerPass]uint64
		selectedBits := binary.LittleEndian.Uint64(selected[start/8:])
		for position := range credits {
			words[position] = selectedBits & binary.LittleEndian.Uint64(credits[position].Bitmap[start/8:])
		}
		transposeBytes(&words)
		group, ids := (*[64]uint64)(balances[start:]), (*[64]uint8)(policyIDs[start:])
		if *(*[63]uint8)(ids[:]) == *(*[63]uint8)(ids[1:]) {
			// Patients who were enrolled together have the same policy.
			addSubsetSums(group, &words, &sumsByPolicy[ids[0]])
			continue
		}
		for bit, subsets := range &words {
			group[bit] += sumsByPolicy[ids[bit]][uint8(subsets)]
			group[bit+8] += sumsByPolicy[ids[bit+8]][uint8(subsets>>8)]
			group[bit+16] += sumsByPolicy[ids[bit+16]][uint8(subsets>>16)]
			group[bit+24] += sumsByPolicy[ids[bit+24]][uint8(subsets>>24)]
			group[bit+32] += sumsByPolicy[ids[bit+32]][uint8(subsets>>32)]
			group[bit+40] += sumsByPolicy[ids[bit+40]][uint8(subsets>>40)]
			group[bit+48] += sumsByPolicy[ids[bit+48]][uint8(subsets>>48)]
			group[bit+56] += sumsByPolicy[ids[bit+56]][uint8(subsets>>56)]
		}
	}
}

// addSubsetSums is the inner loop of addCreditSums for balances of one policy.
//
//go:noinline
func addSubsetSums(group *[64]uint64, words *[creditsPerPass]uint64, sums *[1 << creditsPerPass]uint64) {
	for bit, subsets := range words {
		group[bit] += sums[uint8(subsets)]
		group[bit+8] += sums[uint8(subsets>>8)]
		group[bit+16] += sums[uint8(subsets>>16)]
		group[bit+24] += sums[uint8(subsets>>24)]
		group[bit+32] += sums[uint8(subsets>>32)]
		group[bit+40] += sums[uint8(subsets>>40)]
		group[bit+48] += sums[uint8(subsets>>48)]
		group[bit+56] += sums[uint8(subsets>>56)]
	}
}

// transposeBytes exchanges bit j of each byte of words[i] with bit i of the same byte of words[j].
func transposeBytes(words *[8]uint64) {
	exchangeBits := func(low, high uint64, shift uint, mask uint64) (uint64, uint64) {
		difference := (low>>shift ^ high) & mask
		return low ^ difference<<shift, high ^ difference
	}
	const evenBits, evenPairs, lowNibbles = 0x5555555555555555, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f
	word0, word1 := exchangeBits(words[0], words[1], 1, evenBits)
	word2, word3 := exchangeBits(words[2], words[3], 1, evenBits)
	word4, word5 := exchangeBits(words[4], words[5], 1, evenBits)
	word6, word7 := exchangeBits(words[6], words[7], 1, evenBits)
	word0, word2 = exchangeBits(word0, word2, 2, evenPairs)
	word1, word3 = exchangeBits(word1, word3, 2, evenPairs)
	word4, word6 = exchangeBits(word4, word6, 2, evenPairs)
	word5, word7 = exchangeBits(word5, word7, 2, evenPairs)
	words[0], words[4] = exchangeBits(word0, word4, 4, lowNibbles)
	words[1], words[5] = exchangeBits(word1, word5, 4, lowNibbles)
	words[2], words[6] = exchangeBits(word2, word6, 4, lowNibbles)
	words[3], words[7] = exchangeBits(word3, word7, 4, lowNibbles)
}
