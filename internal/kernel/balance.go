package kernel

import (
	"encoding/binary"
	"math/bits"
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

// CreditBalances adds the cost of policyIDs[i] to balances[i] for each bit i of bitmap, as in [DebitBalances].
func CreditBalances(balances []uint64, policyIDs []uint8, costs *CostTable, bitmap []byte) {
	policyIDs = policyIDs[:len(balances)]
	for offset := creditBalancesSIMD(balances, policyIDs, costs, bitmap) / 8; offset < len(bitmap); offset += 8 {
		for word := binary.LittleEndian.Uint64(bitmap[offset:]); word != 0; word &= word - 1 {
			index := 8*offset + bits.TrailingZeros64(word)
			balances[index] += costs[policyIDs[index]]
		}
	}
}
