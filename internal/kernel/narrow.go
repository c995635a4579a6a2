package kernel

import (
	"encoding/binary"
	"fmt"
)

// A narrow vector holds the high bitWidth bits of each 16-bit value, for a bitWidth of MinNarrowBitWidth to 15. It consists of
// groups of NarrowGroupLength values, which are 16 rows of 16 lanes. A group is stored as bitWidth rows of 16 little-endian lanes:
//
//	the high bitWidth bits of stored row i   row i
//	bit j of stored row i                    bit i, counted from the lowest that is kept, of row bitWidth + j
//
// No value leaves its lane, so two groups are added without unpacking them. The low bits are a bit-sliced adder.
const (
	NarrowGroupLength = 256
	MinNarrowBitWidth = 12
	// NarrowRowSize is the size of a row in bytes.
	NarrowRowSize = 32

	rowCount      = 16
	wideGroupSize = rowCount * NarrowRowSize
	// laneOnes and laneTops have the lowest and the highest bit of each 16-bit lane.
	laneOnes, laneTops = 0x0001_0001_0001_0001, 0x8000_8000_8000_8000
)

// countNarrowGroups panics unless narrow consists of whole groups.
func countNarrowGroups(narrow []byte, bitWidth int) int {
	if bitWidth < MinNarrowBitWidth || bitWidth >= rowCount {
		panic(fmt.Sprintf("kernel: bitWidth is %d, expected %d to 15", bitWidth, MinNarrowBitWidth))
	}
	groupCount := len(narrow) / (bitWidth * NarrowRowSize)
	checkLength("narrow", len(narrow), groupCount*bitWidth*NarrowRowSize)
	return groupCount
}

func computeSlicedMask(bitWidth int) uint16 { return 1<<(rowCount-bitWidth) - 1 }

// NarrowGroups sets narrow to the high bitWidth bits of the little-endian 16-bit values in wide. The two must not overlap.
func NarrowGroups(narrow, wide []byte, bitWidth int) {
	groupCount, slicedMask := countNarrowGroups(narrow, bitWidth), laneOnes*uint64(computeSlicedMask(bitWidth))
	checkLength("wide", len(wide), groupCount*wideGroupSize)
	for group := narrowGroupsSIMD(narrow, wide, bitWidth); group < groupCount; group++ {
		for column := 0; column < NarrowRowSize; column += 8 {
			input, output := wide[group*wideGroupSize+column:], narrow[group*bitWidth*NarrowRowSize+column:]
			var sliced [rowCount - MinNarrowBitWidth]uint64
			for row := bitWidth; row < rowCount; row++ {
				sliced[row-bitWidth] = binary.LittleEndian.Uint64(input[row*NarrowRowSize:])
			}
			for row := range bitWidth {
				shift := uint(rowCount-bitWidth+row) % 16
				lowBits := sliced[0]>>shift&laneOnes | sliced[1]>>shift&laneOnes<<1 | sliced[2]>>shift&laneOnes<<2 | sliced[3]>>shift&laneOnes<<3
				binary.LittleEndian.PutUint64(output[row*NarrowRowSize:], binary.LittleEndian.Uint64(input[row*NarrowRowSize:])&^slicedMask|lowBits)
			}
		}
	}
}

// WidenGroups is the inverse of NarrowGroups, with zeros for the low bits.
func WidenGroups(wide, narrow []byte, bitWidth int) {
	groupCount, slicedMask := countNarrowGroups(narrow, bitWidth), laneOnes*uint64(computeSlicedMask(bitWidth))
	checkLength("wide", len(wide), groupCount*wideGroupSize)
	for group := range groupCount {
		for column := 0; column < NarrowRowSize; column += 8 {
			input, output := narrow[group*bitWidth*NarrowRowSize+column:], wide[group*wideGroupSize+column:]
			var first, second, third, fourth uint64
			for row := range bitWidth {
				lanes, shift := binary.LittleEndian.Uint64(input[row*NarrowRowSize:]), uint(rowCount-bitWidth+row)%16
				binary.LittleEndian.PutUint64(output[row*NarrowRowSize:], lanes&^slicedMask)
				first, second = first|lanes&laneOnes<<shift, second|lanes>>1&laneOnes<<shift
				third, fourth = third|lanes>>2&laneOnes<<shift, fourth|lanes>>3&laneOnes<<shift
			}
			for index, lanes := range []uint64{first, second, third, fourth}[:rowCount-bitWidth] {
				binary.LittleEndian.PutUint64(output[(bitWidth+index)*NarrowRowSize:], lanes)
			}
		}
	}
}

// AddNarrow adds each value of the narrow vector addend to that of sum, modulo 2^bitWidth.
func AddNarrow(sum, addend []byte, bitWidth int) {
	groupCount, slicedMask := countNarrowGroups(sum, bitWidth), laneOnes*uint64(computeSlicedMask(bitWidth))
	checkLength("addend", len(addend), len(sum))
	groupSize, middleMask := bitWidth*NarrowRowSize, ^(slicedMask | laneTops)
	for group := addNarrowSIMD(sum, addend, bitWidth); group < groupCount; group++ {
		for column := 0; column < NarrowRowSize; column += 8 {
			var carries uint64
			for offset := group*groupSize + column; offset < (group+1)*groupSize; offset += NarrowRowSize {
				left, right := binary.LittleEndian.Uint64(sum[offset:]), binary.LittleEndian.Uint64(addend[offset:])
				// Without the top bits, no carry leaves a lane. XOR then adds those bits.
				highBits := (left&middleMask + right&middleMask) ^ (left^right)&laneTops
				binary.LittleEndian.PutUint64(sum[offset:], highBits|(left^right^carries)&slicedMask)
				carries = left&right | (left^right)&carries
			}
		}
	}
}
