package kernel

import (
	"encoding/binary"
	"math"
)

// A block of packed levels is LevelBlockLength two's complement integers of one bit width. Level i belongs to lane
// i % levelLaneCount. A lane is a stream of little-endian 32-bit words, filled from the lowest bit, and the lanes'
// words are interleaved. All lanes then need the same shifts, and a block has no padding at any width.
const (
	// LevelBlockLength is the number of levels in a block.
	LevelBlockLength = levelLaneCount * levelRowCount

	levelLaneCount = 16
	levelRowCount  = 32
	levelRowBytes  = 4 * levelLaneCount
)

// FloatBlock holds LevelBlockLength little-endian float32 values.
type FloatBlock = [4 * LevelBlockLength]byte

// CountPackedBytes returns the size of a block of bitWidth.
func CountPackedBytes(bitWidth int) int { return bitWidth * levelRowBytes }

// AppendPackedLevels appends the low bitWidth bits of each level, for a bitWidth of 1 to 31.
func AppendPackedLevels(packed []byte, levels *[LevelBlockLength]int32, bitWidth int) []byte {
	var pending [levelLaneCount]uint64
	mask, pendingBitCount := uint32(1)<<bitWidth-1, 0
	for row := range levelRowCount {
		for lane, level := range levels[row*levelLaneCount:][:levelLaneCount] {
			pending[lane] |= uint64(uint32(level)&mask) << (pendingBitCount & 31)
		}
		if pendingBitCount += bitWidth; pendingBitCount >= 32 {
			for lane := range pending {
				packed = binary.LittleEndian.AppendUint32(packed, uint32(pending[lane]))
				pending[lane] >>= 32
			}
			pendingBitCount -= 32
		}
	}
	return packed
}

// AddPackedLevels adds each level of a block, times scale, to its value. The product and the sum are each rounded to float32.
func AddPackedLevels(values *FloatBlock, packed []byte, bitWidth int, scale float32) {
	checkLength("packed", len(packed), CountPackedBytes(bitWidth))
	for row := addPackedLevelsSIMD(values, packed, bitWidth, scale); row < levelRowCount; row++ {
		low, high, shift := findRowWords(packed, row, bitWidth)
		for offset := 0; offset < levelRowBytes; offset += 4 {
			word := binary.LittleEndian.Uint32(low[offset:])>>shift | binary.LittleEndian.Uint32(high[offset:])<<(32-shift)
			level := int32(word<<(32-bitWidth)) >> (32 - bitWidth)
			encoded := values[row*levelRowBytes+offset:]
			// The conversion of the product forbids a fused multiply-add.
			value := math.Float32frombits(binary.LittleEndian.Uint32(encoded)) + float32(float32(level)*scale)
			binary.LittleEndian.PutUint32(encoded, math.Float32bits(value))
		}
	}
}

// findRowWords returns the words that hold the first and the last bit of a row's levels, and the first bit's index.
func findRowWords(packed []byte, row, bitWidth int) (low, high *[levelRowBytes]byte, shift uint64) {
	firstBit := uint(row * bitWidth)
	lastBit := firstBit + uint(bitWidth) - 1
	return (*[levelRowBytes]byte)(packed[firstBit/32*levelRowBytes:]), (*[levelRowBytes]byte)(packed[lastBit/32*levelRowBytes:]),
		uint64(firstBit % 32)
}
