package patient

import (
	"encoding/binary"
	"sort"
)

// AppendMissing appends the indexes that are not members. indexes must ascend. It reads only the blocks that they are
// in, each at most once and in order, so it needs no index beside the set.
func (set PackedSet) AppendMissing(missing, indexes []Index) []Index {
	for len(indexes) > 0 {
		key := uint16(indexes[0] >> keyShift)
		if len(set.containers) > 0 && set.containers[0].key < key {
			position, _ := set.findContainer(indexes[0])
			set.containers = set.containers[position:]
		}
		var part container
		if len(set.containers) > 0 && set.containers[0].key == key {
			part, set.containers = set.containers[0], set.containers[1:]
		}
		block := indexes[:countUpTo(indexes, indexes[0]|(BlockSlotCount-1))]
		switch data := set.getData(part); {
		case part.isRun:
			missing = appendMissingFromRuns(missing, block, data[2:])
		case part.isBitmap():
			missing = appendMissingFromBitmap(missing, block, (*Bitmap)(data))
		default:
			missing = appendMissingFromArray(missing, block, data)
		}
		indexes = indexes[len(block):]
	}
	return missing
}

// countUpTo returns how many of the ascending indexes are at most lastIndex, as the first is, in time logarithmic in that number.
func countUpTo(indexes []Index, lastIndex Index) int {
	end := 1
	for end < len(indexes) && indexes[end] <= lastIndex {
		end *= 2
	}
	start := end/2 + 1
	return start + sort.Search(min(end, len(indexes))-start, func(offset int) bool { return indexes[start+offset] > lastIndex })
}

func appendMissingFromBitmap(missing, indexes []Index, bitmap *Bitmap) []Index {
	for _, index := range indexes {
		if bitmap.GetBit(uint16(index)) == 0 {
			missing = append(missing, index)
		}
	}
	return missing
}

// countArrayMatches returns how many of indexes are in an array container. No branch depends on the members.
func countArrayMatches(indexes []Index, data []byte) (matchCount int) {
	var sought [BlockSlotCount / 64]uint64
	for _, index := range indexes {
		sought[uint16(index)/64] |= 1 << (index % 64)
	}
	for start := 0; start+2 <= len(data); start += 2 {
		offset := binary.LittleEndian.Uint16(data[start : start+2])
		matchCount += int(sought[offset/64] >> (offset % 64) & 1)
	}
	return matchCount
}

func appendMissingFromArray(missing, indexes []Index, data []byte) []Index {
	// A step of the merge below is mispredicted, and so costs as much as counting this many members.
	const membersPerStep = 16
	if len(indexes) >= membersPerStep && len(data)/2 <= membersPerStep*len(indexes) && countArrayMatches(indexes, data) == len(indexes) {
		return missing
	}
	for _, index := range indexes {
		if data = skipLowerOffsets(data, uint16(index)); len(data) == 0 || binary.LittleEndian.Uint16(data) != uint16(index) {
			missing = append(missing, index)
		}
	}
	return missing
}

func appendMissingFromRuns(missing, indexes []Index, runs []byte) []Index {
	const runSize, strideSize = 4, 64
	// A hospital's own enrollment gives it long runs. The indexes in such a run are skipped by a search.
	const minSkippedDistance = 16
	// The current run has the offsets from first to first + maxDistance. runs has the later ones.
	first, maxDistance := uint32(BlockSlotCount), uint32(0)
	for position := 0; position < len(indexes); position++ {
		index := indexes[position]
		offset := index % BlockSlotCount
		for len(runs) > strideSize && readUint16(runs[strideSize:], 0) <= offset {
			runs = runs[strideSize:]
		}
		for ; len(runs) >= runSize && readUint16(runs, 0) <= offset; runs = runs[runSize:] {
			first, maxDistance = readUint16(runs, 0), readUint16(runs, 1)
		}
		if offset-first > maxDistance {
			missing = append(missing, index)
		} else if maxDistance >= minSkippedDistance {
			position += countUpTo(indexes[position:], index-offset+first+maxDistance) - 1
		}
	}
	return missing
}
