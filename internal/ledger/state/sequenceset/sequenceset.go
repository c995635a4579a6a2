// Package sequenceset reads the bitmaps of sequence numbers that a decision group keeps for a grant, and sends
// to the shards when the grant expires. Bit n, from the least significant of the first byte, stands for
// firstSequence + n.
package sequenceset

import (
	"iter"
	"math/bits"
)

// Contains reports whether sequence is in the set.
func Contains(firstSequence uint64, bitmap []byte, sequence uint64) bool {
	offset := sequence - firstSequence
	return offset/8 < uint64(len(bitmap)) && bitmap[offset/8]>>(offset%8)&1 != 0
}

// Remove deletes sequence, which must be in the set.
func Remove(firstSequence uint64, bitmap []byte, sequence uint64) {
	offset := sequence - firstSequence
	bitmap[offset/8] &^= 1 << (offset % 8)
}

// Iterate yields the members in ascending order.
func Iterate(firstSequence uint64, bitmap []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for index, remaining := range bitmap {
			for ; remaining != 0; remaining &= remaining - 1 {
				if !yield(firstSequence + uint64(8*index+bits.TrailingZeros8(remaining))) {
					return
				}
			}
		}
	}
}
