package patient

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"sort"
)

// The portable Roaring serialization. Integers are little-endian. A container
// holds the members that share their upper 16 bits, which are its key.
//
//	without runs: plainCookie:4, container count:4
//	with runs:    runCookie:2, container count - 1:2, one "is a run" bit per container
//	per container: key:2, member count - 1:2
//	per container: offset:4; omitted with runs and fewer than minOffsetCount containers
//	per container: run count:2 and (first:2, length - 1:2) for each run,
//	               or up to maxArrayLength ascending members:2, or a bitmap of 65,536 bits
const (
	plainCookie    = 12346
	runCookie      = 12347
	minOffsetCount = 4
	maxArrayLength = 4096
	bitmapSize     = 8192
	keyShift       = 16
)

// BlockSlotCount is the number of indexes that one container spans.
const BlockSlotCount = 1 << keyShift

// PackedSet is an immutable set that is read in place from an [EncodeSet] result.
// A [Set] allocates an object for each container, and so for each member of a
// small set of scattered patients. The zero value is the empty set.
type PackedSet struct {
	encoded    []byte
	containers []container
}

type container struct {
	key   uint16
	isRun bool
	// The container is encoded[start:end].
	count, start, end uint32
}

func (part container) isBitmap() bool { return !part.isRun && part.count > maxArrayLength }

func readUint16(data []byte, position int) uint32 {
	return uint32(binary.LittleEndian.Uint16(data[2*position:]))
}

// ParsePackedSet accepts exactly what the Roaring library validates, in linear time;
// the library compares every pair of a container's runs. The set shares memory
// with encoded, which the caller must not modify afterwards.
func ParsePackedSet(encoded []byte) (PackedSet, error) {
	set, isComplete := locateContainers(encoded)
	if !isComplete {
		return PackedSet{}, fmt.Errorf("%d bytes are not a valid Roaring bitmap: the header is unknown or describes another length",
			len(encoded))
	}
	if !set.isValid() {
		return PackedSet{}, fmt.Errorf("%d bytes are not a valid Roaring bitmap: its members are out of order or miscounted", len(encoded))
	}
	return set, nil
}

// OpenPackedSet reads only the header of a set that was validated earlier.
func OpenPackedSet(encoded []byte) PackedSet {
	set, isComplete := locateContainers(encoded)
	if !isComplete {
		panic(fmt.Sprintf("a validated patient set of %d bytes is corrupt", len(encoded)))
	}
	return set
}

// locateContainers reports whether the header's containers fill encoded exactly.
func locateContainers(encoded []byte) (set PackedSet, isComplete bool) {
	if len(encoded) < 8 {
		return PackedSet{}, len(encoded) == 0
	}
	var runFlags []byte
	containerCount, headerStart := int(binary.LittleEndian.Uint32(encoded[4:])), 8
	if readUint16(encoded, 0) == runCookie {
		containerCount = int(readUint16(encoded, 1)) + 1
		runFlags, headerStart = encoded[4:], 4+(containerCount+7)/8
	} else if binary.LittleEndian.Uint32(encoded) != plainCookie || containerCount < 0 || containerCount > 1<<keyShift {
		return PackedSet{}, false
	}
	start := headerStart + countDescriptorBytes(containerCount, runFlags != nil)
	if start > len(encoded) {
		return PackedSet{}, false
	}
	set = PackedSet{encoded, make([]container, containerCount)}
	for position := range set.containers {
		descriptor := encoded[headerStart+4*position:]
		part := container{key: uint16(readUint16(descriptor, 0)), count: readUint16(descriptor, 1) + 1, start: uint32(start)}
		switch part.isRun = runFlags != nil && runFlags[position/8]>>(position%8)&1 == 1; {
		case start+2 > len(encoded):
			return PackedSet{}, false
		case part.isRun:
			start += 2 + 4*int(readUint16(encoded[start:], 0))
		default:
			start += min(2*int(part.count), bitmapSize)
		}
		if start > len(encoded) {
			return PackedSet{}, false
		}
		if part.end = uint32(start); part.isRun {
			// The library ignores a run container's declared count.
			part.count = 0
			for runs := encoded[part.start+2 : part.end]; len(runs) > 0; runs = runs[4:] {
				part.count += readUint16(runs, 1) + 1
			}
		}
		set.containers[position] = part
	}
	return set, start == len(encoded)
}

func countDescriptorBytes(containerCount int, hasRuns bool) int {
	if hasRuns && containerCount < minOffsetCount {
		return 4 * containerCount
	}
	return 8 * containerCount
}

func (set PackedSet) getData(part container) []byte { return set.encoded[part.start:part.end] }

// areRunsValid reports whether there are runs, which ascend with gaps and end within the container.
func areRunsValid(runs []byte) bool {
	var minFirst uint32
	for ; len(runs) > 0; runs = runs[4:] {
		first := readUint16(runs, 0)
		last := first + readUint16(runs, 1)
		if first < minFirst || last >= BlockSlotCount {
			return false
		}
		minFirst = last + 2
	}
	return minFirst > 0
}

func (set PackedSet) isValid() bool {
	for position, part := range set.containers {
		if position > 0 && part.key <= set.containers[position-1].key {
			return false
		}
		data := set.getData(part)
		if part.isRun {
			if !areRunsValid(data[2:]) {
				return false
			}
			continue
		}
		if part.isBitmap() {
			if countBits(data) != part.count {
				return false
			}
			continue
		}
		for ; len(data) >= 4; data = data[2:] {
			if readUint16(data, 0) >= readUint16(data, 1) {
				return false
			}
		}
	}
	return true
}

// IsEmpty reports whether the set has no members.
func (set PackedSet) IsEmpty() bool { return len(set.containers) == 0 }

// CountMembers returns the size of the set.
func (set PackedSet) CountMembers() (memberCount uint64) {
	for _, part := range set.containers {
		memberCount += uint64(part.count)
	}
	return memberCount
}

// HasRuns reports whether the set has a run container.
func (set PackedSet) HasRuns() bool {
	return slices.ContainsFunc(set.containers, func(part container) bool { return part.isRun })
}

// EstimateEncodedSize returns the length of [PackedSet.Encode], to within a few bytes of its header.
func (set PackedSet) EstimateEncodedSize() int {
	size := 8 + countDescriptorBytes(len(set.containers), false)
	for _, part := range set.containers {
		size += int(part.end - part.start)
	}
	return size
}

// GetMaximum returns the highest member. The set must not be empty.
func (set PackedSet) GetMaximum() Index {
	part := set.containers[len(set.containers)-1]
	data, base := set.getData(part), Index(part.key)<<keyShift
	switch last := len(data)/2 - 1; {
	case part.isRun:
		return base + readUint16(data, last-1) + readUint16(data, last)
	case part.isBitmap():
		for readUint16(data, last) == 0 {
			last--
		}
		return base + Index(16*last+bits.Len32(readUint16(data, last))-1)
	default:
		return base + readUint16(data, last)
	}
}

// IsWithinShard reports whether every member belongs to shard.
func (set PackedSet) IsWithinShard(shard uint32) bool {
	return set.IsEmpty() || set.getShard(0) == shard && set.getShard(len(set.containers)-1) == shard
}

func (set PackedSet) getShard(position int) uint32 {
	return GetShard(Index(set.containers[position].key) << keyShift)
}

func (set PackedSet) findContainer(index Index) (position int, found bool) {
	// A large set of one shard has consecutive keys, and a search would miss the cache several times.
	if len(set.containers) > 0 {
		position = int(uint16(index>>keyShift) - set.containers[0].key)
		if position < len(set.containers) && set.containers[position].key == uint16(index>>keyShift) {
			return position, true
		}
	}
	return slices.BinarySearchFunc(set.containers, int(index>>keyShift), func(part container, key int) int { return int(part.key) - key })
}

// SelectBlock returns the members in the block of index.
func (set PackedSet) SelectBlock(index Index) PackedSet {
	if position, found := set.findContainer(index); found {
		return PackedSet{set.encoded, set.containers[position : position+1]}
	}
	return PackedSet{}
}

// Contains reports whether index is a member.
func (set PackedSet) Contains(index Index) bool {
	// This case is first and short, so that the cache misses of successive calls overlap. See findContainer.
	if key := uint16(index >> keyShift); len(set.containers) > 0 {
		if position := int(key - set.containers[0].key); position < len(set.containers) {
			if part := &set.containers[position]; part.key == key && part.isBitmap() {
				return set.encoded[part.start+index%BlockSlotCount/8]>>(index%8)&1 == 1
			}
		}
	}
	position, found := set.findContainer(index)
	if !found {
		return false
	}
	part, low := set.containers[position], index&(1<<keyShift-1)
	switch data := set.getData(part); {
	case part.isRun:
		runCount := sort.Search(len(data)/4, func(run int) bool { return readUint16(data, 1+2*run) > low })
		return runCount > 0 && low <= readUint16(data, 2*runCount-1)+readUint16(data, 2*runCount)
	case part.isBitmap():
		return data[low/8]>>(low%8)&1 == 1
	default:
		_, found := sort.Find(len(data)/2, func(member int) int { return int(low) - int(readUint16(data, member)) })
		return found
	}
}

// SplitByShard yields each shard that has members, in ascending order, with those members.
func (set PackedSet) SplitByShard() iter.Seq2[uint32, PackedSet] {
	return func(yield func(uint32, PackedSet) bool) {
		for start, end := 0, 0; start < len(set.containers); start = end {
			for end < len(set.containers) && set.getShard(end) == set.getShard(start) {
				end++
			}
			if !yield(set.getShard(start), PackedSet{set.encoded, set.containers[start:end]}) {
				return
			}
		}
	}
}

// SplitByBlock yields each run of [BlockSlotCount] aligned indexes that has
// members, in ascending order: its first index, and those members.
func (set PackedSet) SplitByBlock() iter.Seq2[Index, PackedSet] {
	return func(yield func(Index, PackedSet) bool) {
		for position, part := range set.containers {
			if !yield(Index(part.key)<<keyShift, PackedSet{set.encoded, set.containers[position : position+1]}) {
				return
			}
		}
	}
}

// IterateBatches yields the members in ascending order, in slices of *buffer,
// which it grows as needed. Each is valid until the next one is yielded.
func (set PackedSet) IterateBatches(buffer *[]Index) iter.Seq[[]Index] {
	return func(yield func([]Index) bool) {
		*buffer = (*buffer)[:0]
		for position, part := range set.containers {
			if *buffer = set.appendMembers(*buffer, part); len(*buffer) >= maxArrayLength || position == len(set.containers)-1 {
				if !yield(*buffer) {
					return
				}
				*buffer = (*buffer)[:0]
			}
		}
	}
}

func (set PackedSet) appendMembers(members []Index, part container) []Index {
	data, base := set.getData(part), Index(part.key)<<keyShift
	switch {
	case part.isRun:
		for data = data[2:]; len(data) > 0; data = data[4:] {
			for offset := range readUint16(data, 1) + 1 {
				members = append(members, base+readUint16(data, 0)+offset)
			}
		}
	case part.isBitmap():
		for ; len(data) >= 8; data, base = data[8:], base+64 {
			for word := binary.LittleEndian.Uint64(data); word != 0; word &= word - 1 {
				members = append(members, base+Index(bits.TrailingZeros64(word)))
			}
		}
	default:
		for ; len(data) >= 2; data = data[2:] {
			members = append(members, base+readUint16(data, 0))
		}
	}
	return members
}

// Encode returns the portable serialization, or nil for the empty set.
func (set PackedSet) Encode() []byte { return EncodeUnion(set) }

// EncodeUnion returns the portable serialization of the union of sets, which must
// be of distinct shards in ascending order, or nil if it is empty.
func EncodeUnion(sets ...PackedSet) []byte {
	containerCount, dataSize, hasRuns := 0, 0, false
	for _, set := range sets {
		for _, part := range set.containers {
			containerCount, dataSize, hasRuns = containerCount+1, dataSize+int(part.end-part.start), hasRuns || part.isRun
		}
	}
	if containerCount == 0 {
		return nil
	}
	headerStart := 8
	if hasRuns {
		headerStart = 4 + (containerCount+7)/8
	}
	descriptorSize := countDescriptorBytes(containerCount, hasRuns)
	encoded := make([]byte, headerStart+descriptorSize, headerStart+descriptorSize+dataSize)
	if hasRuns {
		binary.LittleEndian.PutUint32(encoded, runCookie|uint32(containerCount-1)<<16)
	} else {
		binary.LittleEndian.PutUint64(encoded, plainCookie|uint64(containerCount)<<32)
	}
	position := 0
	for _, set := range sets {
		for _, part := range set.containers {
			if part.isRun {
				encoded[4+position/8] |= 1 << (position % 8)
			}
			binary.LittleEndian.PutUint32(encoded[headerStart+4*position:], uint32(part.key)|(part.count-1)<<16)
			if descriptorSize > 4*containerCount {
				binary.LittleEndian.PutUint32(encoded[headerStart+4*(containerCount+position):], uint32(len(encoded)))
			}
			encoded, position = append(encoded, set.getData(part)...), position+1
		}
	}
	return encoded
}

// Unpack returns a copy that can be modified.
func (set PackedSet) Unpack() *Set { return UnpackUnion(set) }

// UnpackUnion returns the set of [EncodeUnion].
func UnpackUnion(sets ...PackedSet) *Set {
	unpacked := NewSet()
	if encoded := EncodeUnion(sets...); encoded != nil {
		if _, err := unpacked.FromBuffer(encoded); err != nil {
			panic(fmt.Sprintf("decode a validated patient set: %v", err))
		}
	}
	return unpacked
}

// CompactRuns returns the same members with no container above the size of a bitmap, which bounds a shard's part to
// about 2 MiB. A set that has no such run container keeps its encoding.
func (set PackedSet) CompactRuns() PackedSet {
	if !slices.ContainsFunc(set.containers, func(part container) bool { return part.end-part.start > bitmapSize }) {
		return set
	}
	compacted := set.Unpack()
	compacted.RunOptimize()
	return PackSet(compacted)
}

// PackSet returns the members of set.
func PackSet(set *Set) PackedSet { return OpenPackedSet(EncodeSet(set)) }

// Subtract returns the members that are not in removed.
func (set PackedSet) Subtract(removed *Set) PackedSet {
	if removed.IsEmpty() {
		return set
	}
	difference := set.Unpack()
	difference.AndNot(removed)
	return PackSet(difference)
}

// ListCommonMembers returns the members that are also in other, in ascending order. In each block it takes time in
// proportion to the smaller set.
func (set PackedSet) ListCommonMembers(other *Set) (common []Index) {
	if other.IsEmpty() {
		return nil
	}
	for firstIndex, block := range set.SplitByBlock() {
		start, part := len(common), block.containers[0]
		if other.CardinalityInRange(uint64(firstIndex), uint64(firstIndex)+BlockSlotCount) >= uint64(part.count) {
			common = set.appendMembers(common, part)
			common = common[:start+len(slices.DeleteFunc(common[start:], func(index Index) bool { return !other.Contains(index) }))]
			continue
		}
		iterator := other.Iterator()
		for iterator.AdvanceIfNeeded(firstIndex); iterator.HasNext() && iterator.PeekNext()-firstIndex < BlockSlotCount; {
			if index := iterator.Next(); block.Contains(index) {
				common = append(common, index)
			}
		}
	}
	return common
}

// EncodeWithout is [PackedSet.Encode] after [PackedSet.Subtract], for an ascending list of members.
func (set PackedSet) EncodeWithout(removed []Index) []byte {
	if len(removed) == 0 {
		return set.Encode()
	}
	if set.HasRuns() {
		return set.Subtract(NewSet(removed...)).Encode()
	}
	buffers := deltaBufferPool.Get().(*deltaBuffers)
	defer deltaBufferPool.Put(buffers)
	rest := PackedSet{buffers.encoded[:0], make([]container, 0, len(set.containers))}
	for _, part := range set.containers {
		data, start := set.getData(part), len(rest.encoded)
		if buffers.members = appendBlockOffsets(buffers.members[:0], removed, part.key); part.isBitmap() {
			rest.encoded, _ = buffers.appendBitmapContainer(rest.encoded, data, buffers.members)
		} else {
			rest.encoded = appendArrayWithout(rest.encoded, data, buffers.members)
		}
		if part.count -= uint32(len(buffers.members)); part.count > 0 {
			part.start, part.end = uint32(start), uint32(len(rest.encoded))
			rest.containers = append(rest.containers, part)
		}
	}
	buffers.encoded = rest.encoded
	return rest.Encode()
}

// appendArrayWithout appends an array container without removedOffsets, which are an ascending list of its members.
func appendArrayWithout(encoded, data []byte, removedOffsets []uint16) []byte {
	for _, offset := range removedOffsets {
		rest := skipLowerOffsets(data, offset)
		encoded, data = append(encoded, data[:len(data)-len(rest)]...), rest[2:]
	}
	return append(encoded, data...)
}

// skipLowerOffsets returns the suffix of an array container whose members are at least offset. It suits a short distance.
func skipLowerOffsets(data []byte, offset uint16) []byte {
	for len(data) >= 32 && binary.LittleEndian.Uint16(data[30:]) < offset {
		data = data[32:]
	}
	for len(data) >= 2 && binary.LittleEndian.Uint16(data) < offset {
		data = data[2:]
	}
	return data
}

// FindExtra returns the lowest member that is not in superset.
func (set PackedSet) FindExtra(superset PackedSet) (index Index, found bool) {
	var members []Index
	for _, part := range set.containers {
		for len(superset.containers) > 0 && superset.containers[0].key < part.key {
			superset.containers = superset.containers[1:]
		}
		other := PackedSet{superset.encoded, superset.containers[:min(1, len(superset.containers))]}
		if other.coversContainer(part, set.getData(part)) {
			continue
		}
		members = set.appendMembers(members[:0], part)
		if position := slices.IndexFunc(members, func(index Index) bool { return !other.Contains(index) }); position >= 0 {
			return members[position], true
		}
	}
	return 0, false
}

// coversArray reports whether one array container has every member of another. It merges them,
// because a search for each member was the largest cost of charging a sparse cohort.
func coversArray(supersetData, data []byte) bool {
	for ; len(data) >= 2; data = data[2:] {
		offset := binary.LittleEndian.Uint16(data)
		if supersetData = skipLowerOffsets(supersetData, offset); len(supersetData) == 0 || readUint16(supersetData, 0) != uint32(offset) {
			return false
		}
	}
	return true
}

// coversContainer reports whether the set's first container is equal to part, or
// is a bitmap or an array that has all of its members. It can miss other supersets.
func (set PackedSet) coversContainer(part container, data []byte) bool {
	if set.IsEmpty() || set.containers[0].key != part.key || set.containers[0].isRun != part.isRun {
		return false
	}
	own, ownData := set.containers[0], set.getData(set.containers[0])
	if !own.isBitmap() {
		if own.count == part.count || own.isRun {
			return own.count == part.count && bytes.Equal(ownData, data)
		}
		return own.count > part.count && coversArray(ownData, data)
	}
	var missingBits uint64
	if part.isBitmap() {
		for offset := 0; offset < bitmapSize; offset += 8 {
			missingBits |= binary.LittleEndian.Uint64(data[offset:]) &^ binary.LittleEndian.Uint64(ownData[offset:])
		}
	} else {
		for member := range len(data) / 2 {
			low := readUint16(data, member)
			missingBits |= uint64(^ownData[low/8] >> (low % 8) & 1)
		}
	}
	return missingBits == 0
}
