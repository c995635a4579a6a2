package patient

import (
	"encoding/binary"
	"slices"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

// Bitmap is a dense block of a [PackedSet]: [BlockSlotCount] bits in little-endian order. A loop
// over millions of members is faster on the bitmaps than on lists of indexes.
type Bitmap [bitmapSize]byte

// GetBit returns 1 if offset is a member, and otherwise 0.
func (bitmap *Bitmap) GetBit(offset uint16) uint64 {
	return uint64(bitmap[offset/8]) >> (offset % 8) & 1
}

// SetPrefix adds the offsets below count.
func (bitmap *Bitmap) SetPrefix(count int) {
	for start := 0; start < count; start += 64 {
		binary.LittleEndian.PutUint64(bitmap[start/8:], bitmap.getWord(start/64)|(1<<min(count-start, 64)-1))
	}
}

func (bitmap *Bitmap) getWord(index int) uint64 {
	return binary.LittleEndian.Uint64(bitmap[8*index : 8*index+8])
}

// SetDifference stores the members of first that are not in second, and returns their number. Either may be bitmap.
func (bitmap *Bitmap) SetDifference(first, second *Bitmap) (count int) {
	return kernel.SubtractBits(bitmap[:], first[:], second[:])
}

// AppendOffsetsExcept appends the offsets of a [PackedSet.GetBlockData] result that are not in excluded.
func AppendOffsetsExcept(offsets []uint16, encodedOffsets []byte, excluded *Bitmap) []uint16 {
	count := uint64(len(offsets))
	offsets = slices.Grow(offsets, len(encodedOffsets)/2)
	offsets = offsets[:cap(offsets)]
	for start := 0; start+2 <= len(encodedOffsets); start += 2 {
		offset := binary.LittleEndian.Uint16(encodedOffsets[start : start+2])
		offsets[count] = offset
		count += 1 - excluded.GetBit(offset)
	}
	return offsets[:count]
}

// GetFirstBlockIndex returns the index at offset zero of the first block. The set must not be empty.
func (set PackedSet) GetFirstBlockIndex() Index { return Index(set.containers[0].key) << keyShift }

// GetBlockData returns the read-only members of a set of at most one block: either as ascending little-endian
// 16-bit offsets, or as a bitmap.
func (set PackedSet) GetBlockData() (offsets []byte, bitmap *Bitmap) {
	if set.IsEmpty() {
		return nil, nil
	}
	switch part := set.containers[0]; {
	case part.isArray():
		return set.getData(part), nil
	case part.isBitmap():
		return nil, (*Bitmap)(set.getData(part))
	default:
		return nil, set.viewBitmap(part, new(Bitmap))
	}
}

// GetBitmap returns the members in the block of index as a read-only bitmap, however they are stored.
func (set PackedSet) GetBitmap(index Index) *Bitmap {
	return set.viewBitmap(set.findBlock(uint16(index>>keyShift)), new(Bitmap))
}

func countBits(bitmap []byte) uint32 { return uint32(kernel.CountBits(bitmap)) }
