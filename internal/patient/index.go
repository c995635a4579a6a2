package patient

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

const (
	slotBitCount = 24
	// MaxShardCount is the number of shards that an index can address.
	MaxShardCount = 1 << (32 - slotBitCount)
	// MaxSlotCount is the number of patients that one shard can hold.
	MaxSlotCount = 1 << slotBitCount
)

// Index is `shard << 24 | slot`. A shard assigns dense slots in order of
// enrollment, and an index never changes. It is an alias so that slices pass
// to Protocol Buffers and Roaring bitmaps without conversion.
type Index = uint32

// MakeIndex combines a shard and a slot.
func MakeIndex(shard, slot uint32) Index { return shard<<slotBitCount | slot }

// GetShard returns the shard of index.
func GetShard(index Index) uint32 { return index >> slotBitCount }

// GetSlot returns the slot of index within its shard.
func GetSlot(index Index) uint32 { return index & (MaxSlotCount - 1) }

// EncodeList encodes strictly ascending indexes, for lists too sparse to
// benefit from a [Set]. Each index is a varint: the number of values skipped
// since the previous index, or since the start.
func EncodeList(indexes []Index) ([]byte, error) {
	encoded := make([]byte, 0, 3*len(indexes))
	var lowestAllowed uint64
	for position, index := range indexes {
		if uint64(index) < lowestAllowed {
			return nil, fmt.Errorf("patient index %d at position %d does not exceed the previous index %d",
				index, position, lowestAllowed-1)
		}
		encoded = binary.AppendUvarint(encoded, uint64(index)-lowestAllowed)
		lowestAllowed = uint64(index) + 1
	}
	return encoded, nil
}

// CountList returns the number of indexes in an [EncodeList] result, which is the number of bytes
// that end a varint.
func CountList(encoded []byte) (indexCount int) {
	for ; len(encoded) >= 8; encoded = encoded[8:] {
		indexCount += bits.OnesCount64(^binary.LittleEndian.Uint64(encoded) & 0x8080808080808080)
	}
	for _, value := range encoded {
		indexCount += int(^value >> 7)
	}
	return indexCount
}

// DecodeList appends the indexes of an [EncodeList] result to indexes. It is fastest if they fit in its capacity.
func DecodeList(indexes []Index, encoded []byte) ([]Index, error) {
	var lowestAllowed uint64
	decodedCount, offset := kernel.DecodeGapPrefix(indexes[len(indexes):cap(indexes)], encoded)
	if indexes = indexes[:len(indexes)+decodedCount]; decodedCount > 0 {
		lowestAllowed = uint64(indexes[len(indexes)-1]) + 1
	}
	for offset < len(encoded) {
		var skippedCount uint64
		var length int
		if offset+1 < len(encoded) && encoded[offset]&encoded[offset+1] < 0x80 {
			// One and two bytes are both common, so a branch between them would be mispredicted.
			hasSecondByte := uint64(encoded[offset] >> 7)
			skippedCount, length = uint64(encoded[offset]&0x7f)|uint64(encoded[offset+1])<<7&-hasSecondByte, 1+int(hasSecondByte)
		} else {
			skippedCount, length = binary.Uvarint(encoded[offset:])
		}
		if length <= 0 || skippedCount > math.MaxUint32 || lowestAllowed+skippedCount > math.MaxUint32 {
			return nil, fmt.Errorf("the varint at byte %d is truncated or exceeds a 32-bit patient index", offset)
		}
		indexes = append(indexes, Index(lowestAllowed+skippedCount))
		lowestAllowed += skippedCount + 1
		offset += length
	}
	return indexes, nil
}
