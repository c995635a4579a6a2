package kernel

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// setBitsPadding is the number of positions past the last valid one that an implementation may address.
const setBitsPadding = 256 + 8

// AppendSetBits appends the positions of the bitCount set bits of bitmap, which consists of at most 1,024
// little-endian 64-bit words. It writes several positions at a time, valid or not, because a loop over single
// bits mispredicts its end in most words.
func AppendSetBits(positions []uint16, bitmap []byte, bitCount int) []uint16 {
	end := len(positions)
	positions = slices.Grow(positions, bitCount+setBitsPadding)[:end+bitCount+setBitsPadding]
	if listSetBitsSIMD(positions[end:], bitmap) {
		return positions[:end+bitCount]
	}
	for first := uint16(0); len(bitmap) >= 8; bitmap, first = bitmap[8:], first+64 {
		word, next := binary.LittleEndian.Uint64(bitmap), end
		for end += bits.OnesCount64(word); next < end; next += 4 {
			second := word & (word - 1)
			third := second & (second - 1)
			fourth := third & (third - 1)
			group := positions[next : next+4]
			group[0], group[1] = first+uint16(bits.TrailingZeros64(word)), first+uint16(bits.TrailingZeros64(second))
			group[2], group[3] = first+uint16(bits.TrailingZeros64(third)), first+uint16(bits.TrailingZeros64(fourth))
			word = fourth & (fourth - 1)
		}
	}
	return positions[:end]
}
