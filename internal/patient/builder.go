package patient

import (
	"encoding/binary"
	"math/bits"
)

// SetBuilder builds a [PackedSet] from the words of a bitmap, in time that does not depend on the words that are left
// out. The zero value is empty.
type SetBuilder struct {
	set PackedSet
	// words has those of the last block, which is not in set yet. They have memberCount members.
	words       []memberWord
	memberCount uint32
}

type memberWord struct {
	firstIndex Index
	members    uint64
}

// AddWord adds firstIndex + i for each bit i of members. firstIndex is a multiple of 64, and exceeds the earlier ones.
func (builder *SetBuilder) AddWord(firstIndex Index, members uint64) {
	if members == 0 {
		return
	}
	if len(builder.words) > 0 && builder.words[0].firstIndex>>keyShift != firstIndex>>keyShift {
		builder.finishBlock()
	}
	builder.words = append(builder.words, memberWord{firstIndex, members})
	builder.memberCount += uint32(bits.OnesCount64(members))
}

func (builder *SetBuilder) finishBlock() {
	encoded := builder.set.encoded
	part := container{key: uint16(builder.words[0].firstIndex >> keyShift), count: builder.memberCount, start: uint32(len(encoded))}
	if part.isBitmap() {
		encoded = append(encoded, make([]byte, bitmapSize)...)
		for _, word := range builder.words {
			binary.LittleEndian.PutUint64(encoded[part.start+word.firstIndex%BlockSlotCount/8:], word.members)
		}
	} else {
		for _, word := range builder.words {
			for remaining := word.members; remaining != 0; remaining &= remaining - 1 {
				encoded = binary.LittleEndian.AppendUint16(encoded, uint16(word.firstIndex)+uint16(bits.TrailingZeros64(remaining)))
			}
		}
	}
	part.end = uint32(len(encoded))
	builder.set = PackedSet{encoded, append(builder.set.containers, part)}
	builder.words, builder.memberCount = builder.words[:0], 0
}

// BuildSet returns the members, and empties the builder, which keeps its memory for the next set.
func (builder *SetBuilder) BuildSet() PackedSet {
	if len(builder.words) > 0 {
		builder.finishBlock()
	}
	built := OpenPackedSet(builder.set.Encode())
	builder.set = PackedSet{builder.set.encoded[:0], builder.set.containers[:0]}
	return built
}
