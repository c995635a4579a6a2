package secagg

import (
	"fmt"
	"slices"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

const (
	// WholeBitWidth is the width of a vector that is not rounded. Every receiver accepts it.
	WholeBitWidth = 32
	// A width below halfBitWidth is narrow.
	halfBitWidth = 16
	halfSize     = halfBitWidth / 8
	wordSize     = WholeBitWidth / 8
	checkSize    = CheckCoordinateCount * wordSize
	// BlockAlignment divides the offset of every block of a Vector.
	BlockAlignment = kernel.NarrowGroupLength
	// wideningLength is the number of coordinates that are widened at once, so that they stay in the L1 cache.
	wideningLength = 8 * BlockAlignment
)

// bitWidths descends. A vector without a whole group has the same bytes at every width up to 16, and so is parsed as one of 16.
var bitWidths = []int{WholeBitWidth, 24, halfBitWidth, 15, 14, 13, kernel.MinNarrowBitWidth}

// Vector is a masked vector, or a sum of them, as it is uploaded and stored:
//
//	32 BitWidth bytes each   below 16 bits only: each whole group of 256 coordinates, as [kernel.NarrowGroups] stores it
//	2, 3 or 4 bytes each     the high bits of each remaining coordinate of the update; the other bits are zero
//	4 bytes each             the check coordinates, which must unmask exactly
//
// All are little-endian. Adding and widening are exact, so a sum does not depend on the order, grouping or widths
// of its terms. The only rounding is in [Masker.MaskBlock].
type Vector struct {
	// Length is the number of coordinates, with the check coordinates.
	Length int
	// BitWidth is 12 to 16, 24 or 32.
	BitWidth int
	Bytes    []byte
}

// ParseBitWidth checks the named field of a message, in which zero means WholeBitWidth.
func ParseBitWidth(field string, value uint32) (int, error) {
	if value == 0 {
		return WholeBitWidth, nil
	}
	if !slices.Contains(bitWidths, int(value)) {
		return 0, fmt.Errorf("%s is %d, expected 12 to 16, 24 or 32", field, value)
	}
	return int(value), nil
}

// computeByteWidth returns the size of a coordinate that is in no narrow group.
func computeByteWidth(bitWidth int) int { return (bitWidth + 7) / 8 }

// countGrouped returns how many of count coordinates are in narrow groups.
func countGrouped(count, bitWidth int) int {
	if bitWidth >= halfBitWidth {
		return 0
	}
	return count - count%kernel.NarrowGroupLength
}

// computeCoordinatesSize returns the size of the first count coordinates. count is a multiple of BlockAlignment, or all of them.
func computeCoordinatesSize(count, bitWidth int) int {
	groupedCount := countGrouped(count, bitWidth)
	return groupedCount/8*bitWidth + (count-groupedCount)*computeByteWidth(bitWidth)
}

// ComputeVectorSize returns the length of Vector.Bytes. maskedLength includes the check coordinates.
func ComputeVectorSize(maskedLength, bitWidth int) int {
	return computeCoordinatesSize(maskedLength-CheckCoordinateCount, bitWidth) + checkSize
}

// FindBitWidth returns the width at which a vector of maskedLength coordinates has sizeBytes.
func FindBitWidth(sizeBytes, maskedLength int) (bitWidth int, found bool) {
	for _, bitWidth := range bitWidths {
		if sizeBytes == ComputeVectorSize(maskedLength, bitWidth) {
			return bitWidth, true
		}
	}
	return 0, false
}

// ParseVector returns the vector of maskedLength coordinates whose Bytes is encoded. The length determines the width.
func ParseVector(encoded []byte, maskedLength int) (Vector, error) {
	if bitWidth, found := FindBitWidth(len(encoded), maskedLength); found {
		return Vector{maskedLength, bitWidth, encoded}, nil
	}
	return Vector{}, fmt.Errorf("vector has %d bytes, expected %d coordinates of 12 to 16, 24 or 32 bits and %d of 32 bits",
		len(encoded), maskedLength-CheckCoordinateCount, CheckCoordinateCount)
}

// PackVector returns the vector that has the high bitWidth bits of words, and their last CheckCoordinateCount whole.
func PackVector(words []uint32, bitWidth int) Vector {
	vector := Vector{len(words), bitWidth, make([]byte, ComputeVectorSize(len(words), bitWidth))}
	vector.PackBlock(0, words)
	return vector
}

// PackBlock sets the coordinates from offset on to the high bits of words, and any check coordinates among them to whole words.
// The block starts at a multiple of BlockAlignment, and ends at one or at the end of the vector.
func (vector Vector) PackBlock(offset int, words []uint32) {
	checkStart := vector.getCheckStart()
	if count := min(len(words), checkStart-offset); count > 0 {
		groups, rest := vector.sliceCoordinates(offset, count)
		groupedCount := countGrouped(count, vector.BitWidth)
		var buffer [wideningLength * halfSize]byte
		for part := range slices.Chunk(words[:groupedCount], wideningLength) {
			wide, size := buffer[:len(part)*halfSize], len(part)/8*vector.BitWidth
			kernel.PackWords(wide, part, halfSize)
			kernel.NarrowGroups(groups[:size], wide, vector.BitWidth)
			groups = groups[size:]
		}
		kernel.PackWords(rest, words[groupedCount:count], computeByteWidth(vector.BitWidth))
		words, offset = words[count:], offset+count
	}
	if len(words) > 0 {
		kernel.PackWords(vector.getCheckBytes()[(offset-checkStart)*wordSize:][:len(words)*wordSize], words, wordSize)
	}
}

// unpackBlock is the inverse of PackBlock for a block without check coordinates.
func (vector Vector) unpackBlock(offset int, words []uint32) {
	groups, rest := vector.sliceCoordinates(offset, len(words))
	groupedCount := countGrouped(len(words), vector.BitWidth)
	var buffer [wideningLength * halfSize]byte
	for part := range slices.Chunk(words[:groupedCount], wideningLength) {
		wide, size := buffer[:len(part)*halfSize], len(part)/8*vector.BitWidth
		kernel.WidenGroups(wide, groups[:size], vector.BitWidth)
		kernel.UnpackWords(part, wide, halfSize)
		groups = groups[size:]
	}
	kernel.UnpackWords(words[groupedCount:], rest, computeByteWidth(vector.BitWidth))
}

// sliceCoordinates returns the narrow groups and the other bytes of count coordinates from offset on.
func (vector Vector) sliceCoordinates(offset, count int) (groups, rest []byte) {
	block := vector.Bytes[computeCoordinatesSize(offset, vector.BitWidth):computeCoordinatesSize(offset+count, vector.BitWidth)]
	groupsSize := countGrouped(count, vector.BitWidth) / 8 * vector.BitWidth
	return block[:groupsSize], block[groupsSize:]
}

func (vector Vector) getCheckStart() int { return max(0, vector.Length-CheckCoordinateCount) }

func (vector Vector) getCheckBytes() []byte {
	return vector.Bytes[max(0, len(vector.Bytes)-checkSize):]
}

// Widen returns the same vector at WholeBitWidth. That is vector itself if it has this width.
func (vector Vector) Widen() Vector {
	if vector.BitWidth == WholeBitWidth {
		return vector
	}
	whole := Vector{vector.Length, WholeBitWidth, make([]byte, wordSize*vector.Length)}
	whole.AddVector(vector)
	return whole
}

// AddVector adds addend, which must have the same length. If the two widths differ, the sum has WholeBitWidth.
func (vector *Vector) AddVector(addend Vector) {
	if vector.BitWidth != addend.BitWidth {
		*vector = vector.Widen()
	}
	kernel.AddPacked(vector.getCheckBytes(), addend.getCheckBytes(), wordSize)
	count := vector.getCheckStart()
	sumGroups, sums := vector.sliceCoordinates(0, count)
	if vector.BitWidth == addend.BitWidth {
		addendGroups, addends := addend.sliceCoordinates(0, count)
		if len(sumGroups) > 0 {
			kernel.AddNarrow(sumGroups, addendGroups, vector.BitWidth)
		}
		kernel.AddPacked(sums, addends, computeByteWidth(vector.BitWidth))
		return
	}
	var buffer [wideningLength]uint32
	for start := 0; start < count; start += wideningLength {
		words := buffer[:min(wideningLength, count-start)]
		widened := kernel.ViewBytes(words)
		addend.unpackBlock(start, words)
		kernel.PackWords(widened, words, wordSize)
		kernel.AddPacked(sums[start*wordSize:][:len(widened)], widened, wordSize)
	}
}

func (vector Vector) checkLength(name string, maskedLength int) error {
	if vector.Length != maskedLength || len(vector.Bytes) != ComputeVectorSize(maskedLength, vector.BitWidth) {
		return fmt.Errorf("%s has length %d, expected %d: %d bytes at BitWidth %d",
			name, vector.Length, maskedLength, len(vector.Bytes), vector.BitWidth)
	}
	return nil
}
