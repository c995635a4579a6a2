package roundwire

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

// PositionMask is a set of positions in a client's patient list: one bit for each, lowest bit
// first, zero-padded.
type PositionMask []byte

// NewPositionMask returns the empty mask of a list of positionCount elements.
func NewPositionMask(positionCount int) PositionMask { return make(PositionMask, (positionCount+7)/8) }

// ParsePositionMask checks that encoded is a mask of a list of positionCount elements. The result
// shares memory with encoded.
func ParsePositionMask(encoded []byte, positionCount int) (PositionMask, error) {
	if expectedSize := (positionCount + 7) / 8; len(encoded) != expectedSize {
		return nil, fmt.Errorf("admitted_mask has %d bytes, expected %d for %d patients", len(encoded), expectedSize, positionCount)
	}
	if usedBitCount := positionCount % 8; usedBitCount != 0 && encoded[len(encoded)-1]>>usedBitCount != 0 {
		return nil, fmt.Errorf("admitted_mask ends in %#x, expected only %d bits", encoded[len(encoded)-1], usedBitCount)
	}
	return encoded, nil
}

// AddPosition sets the bit of position.
func (mask PositionMask) AddPosition(position int) { mask[position/8] |= 1 << (position % 8) }

// HasPosition reports whether the bit of position is set.
func (mask PositionMask) HasPosition(position int) bool { return mask[position/8]>>(position%8)&1 != 0 }

// MaxAddedPositionCount is the number of bits that AddPositions accepts at once.
const MaxAddedPositionCount = 56

// AddPositions sets the bit of firstPosition + i for each bit i of positionBits.
func (mask PositionMask) AddPositions(firstPosition int, positionBits uint64) {
	for offset, remaining := firstPosition/8, positionBits<<(firstPosition%8); remaining != 0; offset, remaining = offset+1, remaining>>8 {
		mask[offset] |= byte(remaining)
	}
}

// AppendSelected appends to selected the elements of list at the mask's positions. selected may be list[:0].
func (mask PositionMask) AppendSelected(selected, list []uint32) []uint32 {
	// The end of the inner loop is mispredicted, so it covers eight bytes.
	for offset := 0; offset < len(mask); offset += 8 {
		var word [8]byte
		copy(word[:], mask[offset:])
		elements := list[8*offset:]
		for remaining := binary.LittleEndian.Uint64(word[:]); remaining != 0; remaining &= remaining - 1 {
			selected = append(selected, elements[bits.TrailingZeros64(remaining)])
		}
	}
	return selected
}
