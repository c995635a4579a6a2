package patient

import (
	"cmp"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

// A delta encodes a set relative to a base set, which may be empty. It has one entry for each block of
// [BlockSlotCount] indexes in which the set has members, in ascending order. Integers are little-endian.
//
//	key:2, header:2, data
//
// The header is bitmapHeader, and data is a bitmap of the members; or the header is a count of up to
// maxListLength, and data is a list of that many offsets, as in eliasfano.go. With differenceFlag the list has the
// offsets at which the block differs from the base's, and without it the members.
const (
	deltaHeaderSize = 4
	differenceFlag  = 1 << 15
	bitmapHeader    = differenceFlag - 1
	// maxListLength offsets take 5 KiB. A longer list saves too little over a bitmap to pay for its coding.
	maxListLength = 1 << 13
	// maxMergeLength is the number of offsets up to which merging two lists is faster than a pass over a bitmap.
	maxMergeLength = 512
)

// deltaBuffers is the working memory for one block.
type deltaBuffers struct {
	bitmap, baseBitmap           Bitmap
	members, baseMembers, merged []uint16
	encoded                      []byte
}

var deltaBufferPool = sync.Pool{New: func() any { return new(deltaBuffers) }}

// EncodeDelta returns the delta from base to set. No block takes more than a bitmap, whatever the base.
func EncodeDelta(base, set PackedSet) []byte { return encodeDelta(base, set, nil, nil) }

// ReduceDelta is [EncodeDelta], and faster for sparse blocks. set must be the result of [ApplyDelta] for base and
// supersetDelta, without the ascending members in removed.
func ReduceDelta(base, set PackedSet, supersetDelta []byte, removed []Index) []byte {
	supersetBlocks, err := SplitDelta(supersetDelta)
	requireValidDelta(err)
	return encodeDelta(base, set, supersetBlocks, removed)
}

func requireValidDelta(err error) {
	if err != nil {
		panic(fmt.Sprintf("a validated delta is corrupt: %v", err))
	}
}

func encodeDelta(base, set PackedSet, supersetBlocks []DeltaBlock, removed []Index) []byte {
	buffers := deltaBufferPool.Get().(*deltaBuffers)
	defer deltaBufferPool.Put(buffers)
	var delta []byte
	for position, part := range set.containers {
		delta = binary.LittleEndian.AppendUint16(delta, part.key)
		if offsets, isShortest := buffers.reduceDifference(part, supersetBlocks, removed); isShortest {
			delta = appendEliasFano(binary.LittleEndian.AppendUint16(delta, uint16(len(offsets))|differenceFlag), offsets)
		} else if offsets, flag, isList := buffers.selectOffsets(base, base.findBlock(part.key), set, part); isList {
			delta = appendEliasFano(binary.LittleEndian.AppendUint16(delta, uint16(len(offsets))|flag), offsets)
		} else {
			delta = binary.LittleEndian.AppendUint16(delta, bitmapHeader)
			delta = append(delta, set.viewBitmap(part, &buffers.bitmap)[:]...)
		}
		if position == 0 {
			// Patients are spread evenly over the blocks, so this is usually the only growth.
			delta = slices.Grow(delta, min(len(delta)*len(set.containers), len(set.encoded)))
		}
	}
	return delta
}

// reduceDifference derives an array's difference from the base from that of its superset, and reports whether it is
// what selectOffsets would return. For a bitmap, selectOffsets is faster.
func (buffers *deltaBuffers) reduceDifference(part container, supersetBlocks []DeltaBlock, removed []Index) ([]uint16, bool) {
	position, found := slices.BinarySearchFunc(supersetBlocks, part.key, func(block DeltaBlock, key uint16) int {
		return cmp.Compare(block.getKey(), key)
	})
	if !found || !part.isArray() || !supersetBlocks[position].IsDifference() {
		return nil, false
	}
	var err error
	buffers.members, err = supersetBlocks[position].AppendOffsets(buffers.members[:0])
	requireValidDelta(err)
	buffers.baseMembers = appendBlockOffsets(buffers.baseMembers[:0], removed, part.key)
	buffers.merged = appendSymmetricDifference(buffers.merged[:0], buffers.members, buffers.baseMembers)
	return buffers.merged, len(buffers.merged) < int(part.count)
}

// appendBlockOffsets appends the offsets of the ascending indexes that are in the block with key.
func appendBlockOffsets(offsets []uint16, indexes []Index, key uint16) []uint16 {
	position, _ := slices.BinarySearch(indexes, Index(key)<<keyShift)
	for ; position < len(indexes) && indexes[position]>>keyShift == Index(key); position++ {
		offsets = append(offsets, uint16(indexes[position]))
	}
	return offsets
}

// selectOffsets returns the shorter of the block's members and its difference from the base, unless both are too long.
func (buffers *deltaBuffers) selectOffsets(
	base PackedSet, basePart container, set PackedSet, part container,
) (offsets []uint16, flag uint16, isList bool) {
	if part.isArray() && basePart.isArray() && (basePart.count == 0 || part.count+basePart.count <= maxMergeLength) {
		buffers.members = appendArray(buffers.members[:0], set.getData(part))
		buffers.baseMembers = appendArray(buffers.baseMembers[:0], base.getData(basePart))
		buffers.merged = appendSymmetricDifference(buffers.merged[:0], buffers.members, buffers.baseMembers)
		if len(buffers.merged) < len(buffers.members) {
			return buffers.merged, differenceFlag, true
		}
		return buffers.members, 0, true
	}
	bitmap, count := set.viewBitmap(part, &buffers.bitmap), part.count
	subtle.XORBytes(buffers.baseBitmap[:], bitmap[:], base.viewBitmap(basePart, &buffers.baseBitmap)[:])
	if differenceCount := countBits(buffers.baseBitmap[:]); differenceCount < count {
		bitmap, count, flag = &buffers.baseBitmap, differenceCount, differenceFlag
	}
	if count > maxListLength {
		return nil, 0, false
	}
	buffers.members = kernel.AppendSetBits(buffers.members[:0], bitmap[:], int(count))
	return buffers.members, flag, true
}

// ApplyDelta returns the set of an [EncodeDelta] result. The caller must pass the same base.
func ApplyDelta(base PackedSet, delta []byte) (PackedSet, error) {
	return ApplyDeltaInBuffer(new([]byte), base, delta)
}

// ApplyDeltaInBuffer is [ApplyDelta] for a set that uses the memory of *buffer, which it grows as needed.
func ApplyDeltaInBuffer(buffer *[]byte, base PackedSet, delta []byte) (PackedSet, error) {
	blocks, err := SplitDelta(delta)
	if err != nil {
		return PackedSet{}, err
	}
	buffers := deltaBufferPool.Get().(*deltaBuffers)
	defer deltaBufferPool.Put(buffers)
	maxSize := 0
	for _, block := range blocks {
		maxSize += min(bitmapSize, 2*(block.getCount()+int(block.findBase(base).count)))
	}
	*buffer = slices.Grow((*buffer)[:0], maxSize)
	set := PackedSet{*buffer, make([]container, len(blocks))}
	for position, block := range blocks {
		part := container{key: block.getKey(), start: uint32(len(set.encoded))}
		if block.isBitmap() {
			set.encoded, part.count = buffers.appendBitmapContainer(set.encoded, block[deltaHeaderSize:], nil)
		} else if buffers.members, err = block.AppendOffsets(buffers.members[:0]); err == nil {
			set.encoded, part.count = buffers.appendContainer(set.encoded, base, block.findBase(base), buffers.members)
		} else {
			return PackedSet{}, err
		}
		if part.count == 0 {
			return PackedSet{}, fmt.Errorf("block %d of the delta has no members", part.key)
		}
		part.end = uint32(len(set.encoded))
		set.containers[position] = part
	}
	return set, nil
}

// appendContainer appends the container that differs from basePart at invertedOffsets, and returns its member count.
func (buffers *deltaBuffers) appendContainer(
	encoded []byte, base PackedSet, basePart container, invertedOffsets []uint16,
) ([]byte, uint32) {
	if basePart.count == 0 && len(invertedOffsets) <= maxArrayLength {
		return encodeArray(encoded, invertedOffsets), uint32(len(invertedOffsets))
	}
	if basePart.isArray() && int(basePart.count)+len(invertedOffsets) > maxMergeLength {
		// Counting while inverting saves a pass over a bitmap that is mostly empty.
		bitmap, count := base.viewBitmap(basePart, &buffers.bitmap), basePart.count+uint32(len(invertedOffsets))
		for _, offset := range invertedOffsets {
			count -= 2 * uint32(bitmap.GetBit(offset))
			bitmap[offset/8] ^= 1 << (offset % 8)
		}
		if count > maxArrayLength {
			return append(encoded, bitmap[:]...), count
		}
		buffers.merged = kernel.AppendSetBits(buffers.merged[:0], bitmap[:], int(count))
		return encodeArray(encoded, buffers.merged), count
	}
	if !basePart.isArray() {
		return buffers.appendBitmapContainer(encoded, base.viewBitmap(basePart, &buffers.bitmap)[:], invertedOffsets)
	}
	buffers.baseMembers = appendArray(buffers.baseMembers[:0], base.getData(basePart))
	buffers.merged = appendSymmetricDifference(buffers.merged[:0], buffers.baseMembers, invertedOffsets)
	return encodeArray(encoded, buffers.merged), uint32(len(buffers.merged))
}

// appendBitmapContainer appends bitmap with the bits at invertedOffsets inverted, as an array if it is sparse.
func (buffers *deltaBuffers) appendBitmapContainer(encoded, bitmap []byte, invertedOffsets []uint16) ([]byte, uint32) {
	start := len(encoded)
	encoded = append(encoded, bitmap...)
	result := (*Bitmap)(encoded[start:])
	for _, offset := range invertedOffsets {
		result[offset/8] ^= 1 << (offset % 8)
	}
	count := countBits(result[:])
	if count <= maxArrayLength {
		buffers.merged = kernel.AppendSetBits(buffers.merged[:0], result[:], int(count))
		encoded = encodeArray(encoded[:start], buffers.merged)
	}
	return encoded, count
}

// DeltaBlock is one entry of a delta, and is itself a delta.
type DeltaBlock []byte

// SplitDelta returns the entries of delta, which share its memory. It checks their order and lengths.
func SplitDelta(delta []byte) (blocks []DeltaBlock, err error) {
	for len(delta) > 0 {
		block, err := cutDeltaBlock(delta)
		if err != nil {
			return nil, err
		}
		if len(blocks) > 0 && block.getKey() <= blocks[len(blocks)-1].getKey() {
			return nil, fmt.Errorf("block %d of the delta is out of order", block.getKey())
		}
		blocks, delta = append(blocks, block), delta[len(block):]
	}
	return blocks, nil
}

// FindDeltaBlock returns the entry of delta for the block of index, which is empty if the block has no members.
func FindDeltaBlock(delta []byte, index Index) (DeltaBlock, error) {
	for len(delta) > 0 {
		block, err := cutDeltaBlock(delta)
		if err != nil || block.getKey() == uint16(index>>keyShift) {
			return block, err
		}
		delta = delta[len(block):]
	}
	return nil, nil
}

// cutDeltaBlock returns the first entry of delta.
func cutDeltaBlock(delta []byte) (DeltaBlock, error) {
	block, size := DeltaBlock(delta), deltaHeaderSize
	switch {
	case len(delta) < size:
	case block.isBitmap():
		size += bitmapSize
	case block.getCount() > maxListLength:
		return nil, fmt.Errorf("a delta block has %d offsets, expected at most %d", block.getCount(), maxListLength)
	default:
		size += computeListLayout(block.getCount()).size
	}
	if len(delta) < size {
		return nil, errors.New("the delta is truncated")
	}
	return block[:size:size], nil
}

func (block DeltaBlock) getKey() uint16 { return uint16(readUint16(block, 0)) }
func (block DeltaBlock) getCount() int  { return int(readUint16(block, 1) &^ differenceFlag) }
func (block DeltaBlock) isBitmap() bool { return readUint16(block, 1) == bitmapHeader }

// GetFirstIndex returns the index at offset zero.
func (block DeltaBlock) GetFirstIndex() Index { return Index(block.getKey()) << keyShift }

// IsDifference reports whether the block's offsets are those that differ from the base, instead of the members.
// It is false for an empty DeltaBlock, which stands for a block without members.
func (block DeltaBlock) IsDifference() bool {
	return len(block) > 0 && readUint16(block, 1)&differenceFlag != 0
}

// AppendOffsets appends the block's offsets in ascending order.
func (block DeltaBlock) AppendOffsets(offsets []uint16) ([]uint16, error) {
	if len(block) == 0 {
		return offsets, nil
	}
	data := block[deltaHeaderSize:]
	if block.isBitmap() {
		return kernel.AppendSetBits(offsets, data, int(countBits(data))), nil
	}
	return decodeEliasFano(offsets, data, block.getCount())
}

// HasOffset reports whether offset is among those of [DeltaBlock.AppendOffsets].
func (block DeltaBlock) HasOffset(offset uint16) bool {
	if len(block) == 0 {
		return false
	}
	data := block[deltaHeaderSize:]
	if block.isBitmap() {
		return data[offset/8]>>(offset%8)&1 == 1
	}
	return searchEliasFano(data, block.getCount(), offset)
}

func (block DeltaBlock) findBase(base PackedSet) container {
	if !block.IsDifference() {
		return container{}
	}
	return base.findBlock(block.getKey())
}

// findBlock returns the container with key, or an empty array.
func (set PackedSet) findBlock(key uint16) container {
	if position, found := set.findContainer(Index(key) << keyShift); found {
		return set.containers[position]
	}
	return container{}
}

func (part container) isArray() bool { return !part.isRun && part.count <= maxArrayLength }

// viewBitmap returns part's own bitmap, or buffer after filling it with part's members.
func (set PackedSet) viewBitmap(part container, buffer *Bitmap) *Bitmap {
	data := set.getData(part)
	if part.isBitmap() {
		return (*Bitmap)(data)
	}
	clear(buffer[:])
	if part.isRun {
		for data = data[2:]; len(data) > 0; data = data[4:] {
			for offset, last := readUint16(data, 0), readUint16(data, 0)+readUint16(data, 1); offset <= last; offset++ {
				buffer[offset/8] |= 1 << (offset % 8)
			}
		}
	}
	setArrayBits(buffer, data)
	return buffer
}

// setArrayBits stores the words of bitmap that have a member of an array container.
//
//go:noinline
func setArrayBits(bitmap *Bitmap, data []byte) {
	var word uint64
	var previousIndex uint
	for start := 0; start+2 <= len(data); start += 2 {
		bit := uint(data[start]) | uint(data[start+1])<<8
		word, previousIndex = addAscendingBit(word, previousIndex, bit), bit/64
		binary.LittleEndian.PutUint64(bitmap[8*previousIndex:8*previousIndex+8], word)
	}
}

func appendArray(offsets []uint16, data []byte) []uint16 {
	for ; len(data) >= 2; data = data[2:] {
		offsets = append(offsets, binary.LittleEndian.Uint16(data))
	}
	return offsets
}

func encodeArray(encoded []byte, offsets []uint16) []byte {
	for ; len(offsets) >= 4; offsets = offsets[4:] {
		word := uint64(offsets[0]) | uint64(offsets[1])<<16 | uint64(offsets[2])<<32 | uint64(offsets[3])<<48
		encoded = binary.LittleEndian.AppendUint64(encoded, word)
	}
	for _, offset := range offsets {
		encoded = binary.LittleEndian.AppendUint16(encoded, offset)
	}
	return encoded
}

// appendSymmetricDifference appends the values that are in exactly one of two ascending lists.
func appendSymmetricDifference(result, first, second []uint16) []uint16 {
	firstIndex, secondIndex := 0, 0
	for firstIndex < len(first) && secondIndex < len(second) {
		switch left, right := first[firstIndex], second[secondIndex]; {
		case left == right:
			firstIndex, secondIndex = firstIndex+1, secondIndex+1
		case left < right:
			result, firstIndex = append(result, left), firstIndex+1
		default:
			result, secondIndex = append(result, right), secondIndex+1
		}
	}
	return append(append(result, first[firstIndex:]...), second[secondIndex:]...)
}
