package patient

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

// Bitmap is a dense block of a [PackedSet]: [BlockSlotCount] bits in little-endian order. A loop
// over millions of members is faster on the bitmaps than on lists of indexes.
type Bitmap [bitmapSize]byte

// HasBitmaps reports whether the set has a block that is stored as a bitmap.
func (set PackedSet) HasBitmaps() bool {
	return slices.ContainsFunc(set.containers, container.isBitmap)
}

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

// OmitBitmaps returns the members of the blocks that are not bitmaps.
func (set PackedSet) OmitBitmaps() PackedSet {
	if set.HasBitmaps() {
		set.containers = slices.DeleteFunc(slices.Clone(set.containers), container.isBitmap)
	}
	return set
}

// parallelBlockCount is the blocks that one goroutine filters, in about a millisecond.
const parallelBlockCount = 16

// FilterBitmaps calls clearBits with a copy of each bitmap, and returns the set without the members that it
// cleared. Calls for different blocks may be concurrent.
func (set PackedSet) FilterBitmaps(clearBits func(firstIndex Index, bitmap *Bitmap)) PackedSet {
	if !set.HasBitmaps() {
		return set
	}
	filtered := OpenPackedSet(set.Encode())
	var running sync.WaitGroup
	ownCount := min(parallelBlockCount, len(filtered.containers))
	for parts := range slices.Chunk(filtered.containers[ownCount:], parallelBlockCount) {
		running.Go(func() { PackedSet{filtered.encoded, parts}.filterInPlace(clearBits) })
	}
	PackedSet{filtered.encoded, filtered.containers[:ownCount]}.filterInPlace(clearBits)
	running.Wait()
	filtered.containers = slices.DeleteFunc(filtered.containers, func(part container) bool { return part.count == 0 })
	return filtered
}

// filterInPlace can leave containers without members.
func (set PackedSet) filterInPlace(clearBits func(firstIndex Index, bitmap *Bitmap)) {
	var members []Index
	for position, part := range set.containers {
		if !part.isBitmap() {
			continue
		}
		data := set.getData(part)
		clearBits(Index(part.key)<<keyShift, (*Bitmap)(data))
		if set.containers[position].count = countBits(data); !set.containers[position].isBitmap() {
			// The format requires an array, which fits where the bitmap was.
			members = set.appendMembers(members[:0], part)
			for offset, index := range members {
				binary.LittleEndian.PutUint16(data[2*offset:], uint16(index))
			}
			set.containers[position].end = part.start + 2*uint32(len(members))
		}
	}
}

func countBits(bitmap []byte) (bitCount uint32) {
	for ; len(bitmap) >= 32; bitmap = bitmap[32:] {
		first, second := binary.LittleEndian.Uint64(bitmap), binary.LittleEndian.Uint64(bitmap[8:])
		third, fourth := binary.LittleEndian.Uint64(bitmap[16:]), binary.LittleEndian.Uint64(bitmap[24:])
		bitCount += uint32(bits.OnesCount64(first) + bits.OnesCount64(second))
		bitCount += uint32(bits.OnesCount64(third) + bits.OnesCount64(fourth))
	}
	for ; len(bitmap) >= 8; bitmap = bitmap[8:] {
		bitCount += uint32(bits.OnesCount64(binary.LittleEndian.Uint64(bitmap)))
	}
	return bitCount
}
