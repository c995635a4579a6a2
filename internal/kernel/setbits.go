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

// CountBits returns the number of set bits in the whole 64-bit words of bitmap.
func CountBits(bitmap []byte) int {
	bitCount, byteCount := countBitsSIMD(bitmap)
	for bitmap = bitmap[byteCount:]; len(bitmap) >= 32; bitmap = bitmap[32:] {
		bitCount += bits.OnesCount64(binary.LittleEndian.Uint64(bitmap)) + bits.OnesCount64(binary.LittleEndian.Uint64(bitmap[8:]))
		bitCount += bits.OnesCount64(binary.LittleEndian.Uint64(bitmap[16:])) + bits.OnesCount64(binary.LittleEndian.Uint64(bitmap[24:]))
	}
	for ; len(bitmap) >= 8; bitmap = bitmap[8:] {
		bitCount += bits.OnesCount64(binary.LittleEndian.Uint64(bitmap))
	}
	return bitCount
}

// SubtractBits sets difference to the bits of first that are not in second, and returns their number. All three have the same
// number of 64-bit words, and may be the same slice.
func SubtractBits(difference, first, second []byte) int {
	bitCount, start := subtractBitsSIMD(difference, first, second)
	for ; start < len(difference); start += 8 {
		word := binary.LittleEndian.Uint64(first[start:start+8]) &^ binary.LittleEndian.Uint64(second[start:start+8])
		binary.LittleEndian.PutUint64(difference[start:start+8], word)
		bitCount += bits.OnesCount64(word)
	}
	return bitCount
}
