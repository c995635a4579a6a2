package patient

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

// An Elias-Fano list holds ascending 16-bit offsets in about half a bit each above their entropy. Each offset
// is split into lowBitCount low bits and a bucket number. Bits are in little-endian order, and both parts are
// padded to whole bytes. The length of the list, which is stored elsewhere, determines the layout.
//
//	the low bits of each offset
//	a bit vector, in which the offset at position p sets bit p + bucket number
type listLayout struct {
	lowBitCount   uint
	lowSize, size int
}

// listPadding lets the coders read and write whole words and vectors at the end of a list.
const listPadding = kernel.EliasFanoPadding

var errInvalidList = errors.New("a block of the delta has offsets that are out of order or miscounted")

func computeListLayout(length int) listLayout {
	if length == 0 {
		return listLayout{}
	}
	lowBitCount := bits.Len(uint(BlockSlotCount/length)) - 1
	lowSize := (length*lowBitCount + 7) / 8
	return listLayout{uint(lowBitCount), lowSize, lowSize + (length+BlockSlotCount>>lowBitCount+7)/8}
}

func appendEliasFano(encoded []byte, offsets []uint16) []byte {
	layout, start := computeListLayout(len(offsets)), len(encoded)
	encoded = append(encoded, make([]byte, layout.size+listPadding)...)
	lowBits, vector := encoded[start:], encoded[start+layout.lowSize:]
	packedCount := kernel.PackLowBitsPrefix(lowBits, offsets, layout.lowBitCount)
	packLowBits(lowBits[packedCount/8*int(layout.lowBitCount):], offsets[packedCount:], layout.lowBitCount)
	packBuckets(vector, offsets, kernel.PackBucketsPrefix(vector, offsets, layout.lowBitCount), layout.lowBitCount)
	return encoded[:start+layout.size]
}

//go:noinline
func packLowBits(packed []byte, offsets []uint16, lowBitCount uint) {
	var pendingBits uint64
	var pendingCount uint
	lowMask := uint64(1)<<lowBitCount - 1
	for _, offset := range offsets {
		pendingBits |= uint64(offset) & lowMask << (pendingCount % 64)
		if pendingCount += lowBitCount; pendingCount >= 48 {
			binary.LittleEndian.PutUint64(packed, pendingBits)
			packed, pendingBits, pendingCount = packed[6:], pendingBits>>48, pendingCount-48
		}
	}
	binary.LittleEndian.PutUint64(packed, pendingBits)
}

// addAscendingBit returns the word of a bit vector that contains bit, given the word at previousIndex that has the
// previous set bit. Loading the word from the vector instead would wait for the previous store.
func addAscendingBit(word uint64, previousIndex, bit uint) uint64 {
	sameWordMask := uint64((int64(bit/64) - int64(previousIndex) - 1) >> 63)
	return word&sameWordMask | 1<<(bit%64)
}

// packBuckets sets the bits of the offsets from firstPosition on.
//
//go:noinline
func packBuckets(vector []byte, offsets []uint16, firstPosition int, lowBitCount uint) {
	if firstPosition == len(offsets) {
		return
	}
	getBit := func(position int) uint { return uint(position) + uint(offsets[position])>>(lowBitCount%64) }
	previousIndex := getBit(firstPosition) / 64
	word := binary.LittleEndian.Uint64(vector[8*previousIndex:])
	for position := firstPosition; position < len(offsets); position++ {
		bit := getBit(position)
		word, previousIndex = addAscendingBit(word, previousIndex, bit), bit/64
		binary.LittleEndian.PutUint64(vector[8*previousIndex:8*previousIndex+8], word)
	}
}

// decodeEliasFano appends the length offsets in data, which must have the size of their layout.
func decodeEliasFano(offsets []uint16, data []byte, length int) ([]uint16, error) {
	layout, start := computeListLayout(length), len(offsets)
	var buffer [bitmapSize]byte
	copy(buffer[:], data)
	vector := buffer[layout.lowSize:][:(layout.size-layout.lowSize+7)&^7]
	if int(countBits(vector)) != length {
		return nil, errInvalidList
	}
	offsets = kernel.AppendSetBits(offsets, vector, length)
	if !addLowBits(offsets[start:], &buffer, layout.lowBitCount) {
		return nil, errInvalidList
	}
	return offsets, nil
}

// addLowBits replaces each set bit of the vector by its offset, and reports whether those ascend within a block.
func addLowBits(setBits []uint16, packed *[bitmapSize]byte, lowBitCount uint) bool {
	// The bucket numbers never fall, so the last one decides whether all offsets are within the block.
	if last := len(setBits) - 1; last >= 0 && (int(setBits[last])-last)<<lowBitCount >= BlockSlotCount {
		return false
	}
	lowMask, lowestAllowed, signs := 1<<lowBitCount-1, 0, 0
	position, isAscending := kernel.AddLowBitsPrefix(setBits, packed[:], lowBitCount)
	if position > 0 {
		lowestAllowed = int(setBits[position-1]) + 1
	}
	for ; position < len(setBits); position++ {
		lowStart := uint(position) * lowBitCount
		low := int(binary.LittleEndian.Uint32(packed[lowStart/8:lowStart/8+4])>>(lowStart%8)) & lowMask
		offset := (int(setBits[position])-position)<<(lowBitCount%32) | low
		setBits[position], signs, lowestAllowed = uint16(offset), signs|(offset-lowestAllowed), offset+1
	}
	return isAscending && signs >= 0
}

// searchEliasFano reports whether the list has offset. It skips the earlier buckets a byte at a time.
func searchEliasFano(data []byte, length int, offset uint16) bool {
	layout, position := computeListLayout(length), 0
	bucket := int(offset) >> layout.lowBitCount
	highBits, byteIndex := data[layout.lowSize:], 0
	for ; byteIndex+8 <= len(highBits); byteIndex += 8 {
		next := position + bits.OnesCount64(binary.LittleEndian.Uint64(highBits[byteIndex:]))
		if 8*(byteIndex+8)-next >= bucket {
			break
		}
		position = next
	}
	for ; byteIndex < len(highBits); byteIndex++ {
		setBits := highBits[byteIndex]
		if next := position + bits.OnesCount8(setBits); 8*(byteIndex+1)-next < bucket {
			position = next
			continue
		}
		for ; setBits != 0 && position < length; setBits, position = setBits&(setBits-1), position+1 {
			var word [4]byte
			lowStart := uint(position) * layout.lowBitCount
			copy(word[:], data[lowStart/8:])
			low := int(binary.LittleEndian.Uint32(word[:])>>(lowStart%8)) & (1<<layout.lowBitCount - 1)
			value := (8*byteIndex+bits.TrailingZeros8(setBits)-position)<<layout.lowBitCount | low
			if value >= int(offset) {
				return value == int(offset)
			}
		}
	}
	return false
}
