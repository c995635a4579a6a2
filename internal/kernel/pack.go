package kernel

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// A packed vector holds the high byteWidth bytes of each 32-bit word, little-endian and without padding.
// byteWidth is 2, 3 or 4.

// RoundWords rounds each word to the nearest multiple of 2^droppedBitCount modulo 2^32, ties to even, which is
// unbiased for uniform words. droppedBitCount is 1 to 31. Unless errors is nil, it receives each result less its word.
func RoundWords(words, errors []uint32, droppedBitCount int) {
	if errors != nil {
		checkLength("errors", len(errors), len(words))
	}
	lowMask := uint32(1)<<droppedBitCount - 1
	for index := roundWordsSIMD(words, errors, droppedBitCount); index < len(words); index++ {
		word := words[index]
		words[index] = (word + lowMask>>1 + word>>droppedBitCount&1) &^ lowMask
		if errors != nil {
			errors[index] = words[index] - word
		}
	}
}

// PackWords sets packed to the high bytes of words. The two may start at the same address.
func PackWords(packed []byte, words []uint32, byteWidth int) {
	checkLength("packed", len(packed), len(words)*checkByteWidth(byteWidth))
	if byteWidth == wordSize && !cpu.IsBigEndian {
		if memory := ViewBytes(words); unsafe.SliceData(packed) != unsafe.SliceData(memory) {
			copy(packed, memory)
		}
		return
	}
	count := packWordsSIMD(packed, words, byteWidth)
	packed, words = packed[count*byteWidth:], words[count:]
	for index, word := range words {
		high := packed[index*byteWidth:][:byteWidth]
		binary.LittleEndian.PutUint16(high[byteWidth-2:], uint16(word>>16))
		if byteWidth > 2 {
			high[byteWidth-3] = byte(word >> 8)
		}
		if byteWidth > 3 {
			high[0] = byte(word)
		}
	}
}

// UnpackWords is the inverse of PackWords, with zeros for the low bytes. Its arguments must not overlap.
func UnpackWords(words []uint32, packed []byte, byteWidth int) {
	checkLength("packed", len(packed), len(words)*checkByteWidth(byteWidth))
	if byteWidth == wordSize && !cpu.IsBigEndian {
		copy(ViewBytes(words), packed)
		return
	}
	index, shift := unpackWordsSIMD(words, packed, byteWidth), uint(8*(wordSize-byteWidth))%32
	for ; index*byteWidth+wordSize <= len(packed); index++ {
		words[index] = binary.LittleEndian.Uint32(packed[index*byteWidth:]) << shift
	}
	for ; index < len(words); index++ {
		var word [wordSize]byte
		copy(word[wordSize-byteWidth:], packed[index*byteWidth:])
		words[index] = binary.LittleEndian.Uint32(word[:])
	}
}

// packedGroupSize is a multiple of every byteWidth and of the size of a uint64.
const packedGroupSize = 24

// topBitsByWidth has the highest bit of each coordinate in a group of three uint64 values.
var topBitsByWidth = [wordSize + 1][3]uint64{
	2: {0x8000_8000_8000_8000, 0x8000_8000_8000_8000, 0x8000_8000_8000_8000},
	3: {0x0000_8000_0080_0000, 0x0080_0000_8000_0080, 0x8000_0080_0000_8000},
	4: {0x8000_0000_8000_0000, 0x8000_0000_8000_0000, 0x8000_0000_8000_0000},
}

// AddPacked adds each coordinate of addend to that of sum, modulo 2^(8 byteWidth).
func AddPacked(sum, addend []byte, byteWidth int) {
	checkLength("sum", len(sum), len(sum)/checkByteWidth(byteWidth)*byteWidth)
	checkLength("addend", len(addend), len(sum))
	sum, addend = skipElements(addPackedSIMD(sum, addend, byteWidth), sum, addend)
	topBits := topBitsByWidth[byteWidth]
	for ; len(sum) >= packedGroupSize && len(addend) >= packedGroupSize; sum, addend = sum[packedGroupSize:], addend[packedGroupSize:] {
		// Without the top bits, no carry leaves a coordinate. XOR then adds those bits.
		a0, a1, a2 := binary.LittleEndian.Uint64(sum), binary.LittleEndian.Uint64(sum[8:]), binary.LittleEndian.Uint64(sum[16:])
		b0, b1, b2 := binary.LittleEndian.Uint64(addend), binary.LittleEndian.Uint64(addend[8:]), binary.LittleEndian.Uint64(addend[16:])
		c0, carry := bits.Add64(a0&^topBits[0], b0&^topBits[0], 0)
		c1, carry := bits.Add64(a1&^topBits[1], b1&^topBits[1], carry)
		c2, _ := bits.Add64(a2&^topBits[2], b2&^topBits[2], carry)
		binary.LittleEndian.PutUint64(sum, c0^(a0^b0)&topBits[0])
		binary.LittleEndian.PutUint64(sum[8:], c1^(a1^b1)&topBits[1])
		binary.LittleEndian.PutUint64(sum[16:], c2^(a2^b2)&topBits[2])
	}
	carry := 0
	for index := range sum {
		if index%byteWidth == 0 {
			carry = 0
		}
		total := int(sum[index]) + int(addend[index]) + carry
		sum[index], carry = byte(total), total>>8
	}
}

// ViewBytes returns the memory of words, in the machine's byte order.
func ViewBytes(words []uint32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), wordSize*len(words))
}

func checkByteWidth(byteWidth int) int {
	if byteWidth < 2 || byteWidth > wordSize {
		panic(fmt.Sprintf("kernel: byteWidth is %d, expected 2, 3 or 4", byteWidth))
	}
	return byteWidth
}
