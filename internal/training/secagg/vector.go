package secagg

import (
	"fmt"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

const (
	// WholeBitWidth is the width of a vector that is not rounded. Every receiver accepts it.
	WholeBitWidth = 32
	minBitWidth   = 16
	wordSize      = WholeBitWidth / 8
	checkSize     = CheckCoordinateCount * wordSize
	// wideningLength is the number of coordinates that are widened at once, so that they stay in the L1 cache.
	wideningLength = 2048
)

// Vector is a masked vector, or a sum of them, as it is uploaded and stored:
//
//	BitWidth/8 bytes each   the high bits of each coordinate of the update; the other bits are zero
//	4 bytes each            the check coordinates, which must unmask exactly
//
// All are little-endian. Adding and widening are exact, so a sum does not depend on the order, grouping or widths
// of its terms. The only rounding is in [Masker.MaskBlock].
type Vector struct {
	// BitWidth is 16, 24 or 32.
	BitWidth int
	Bytes    []byte
}

// ParseBitWidth checks the named field of a message, in which zero means WholeBitWidth.
func ParseBitWidth(field string, value uint32) (int, error) {
	if value == 0 {
		return WholeBitWidth, nil
	}
	if value%8 != 0 || value < minBitWidth || value > WholeBitWidth {
		return 0, fmt.Errorf("%s is %d, expected 16, 24 or 32", field, value)
	}
	return int(value), nil
}

// ComputeVectorSize returns the length of Vector.Bytes. maskedLength includes the check coordinates.
func ComputeVectorSize(maskedLength, bitWidth int) int {
	return (maskedLength-CheckCoordinateCount)*(bitWidth/8) + checkSize
}

// FindBitWidth returns the width at which a vector of maskedLength coordinates has sizeBytes.
func FindBitWidth(sizeBytes, maskedLength int) (bitWidth int, found bool) {
	for bitWidth := minBitWidth; bitWidth <= WholeBitWidth; bitWidth += 8 {
		if sizeBytes == ComputeVectorSize(maskedLength, bitWidth) {
			return bitWidth, true
		}
	}
	return 0, false
}

// ParseVector returns the vector of maskedLength coordinates whose Bytes is encoded. The length determines the width.
func ParseVector(encoded []byte, maskedLength int) (Vector, error) {
	if bitWidth, found := FindBitWidth(len(encoded), maskedLength); found {
		return Vector{bitWidth, encoded}, nil
	}
	return Vector{}, fmt.Errorf("vector has %d bytes, expected %d coordinates of 2, 3 or 4 bytes and %d of 4 bytes",
		len(encoded), maskedLength-CheckCoordinateCount, CheckCoordinateCount)
}

// PackVector returns the vector that has the high bitWidth bits of words, and their last CheckCoordinateCount whole.
func PackVector(words []uint32, bitWidth int) Vector {
	vector := Vector{bitWidth, make([]byte, ComputeVectorSize(len(words), bitWidth))}
	vector.PackBlock(0, words)
	return vector
}

// PackBlock sets the coordinates from offset on to the high bits of words, and any check coordinates among them to whole words.
func (vector Vector) PackBlock(offset int, words []uint32) {
	coordinates, check := vector.splitBytes()
	byteWidth := vector.BitWidth / 8
	checkStart := len(coordinates) / byteWidth
	if count := min(len(words), checkStart-offset); count > 0 {
		kernel.PackWords(coordinates[offset*byteWidth:][:count*byteWidth], words[:count], byteWidth)
		words, offset = words[count:], offset+count
	}
	if len(words) > 0 {
		kernel.PackWords(check[(offset-checkStart)*wordSize:][:len(words)*wordSize], words, wordSize)
	}
}

func (vector Vector) splitBytes() (coordinates, check []byte) {
	checkStart := max(0, len(vector.Bytes)-checkSize)
	return vector.Bytes[:checkStart], vector.Bytes[checkStart:]
}

// GetLength returns the number of coordinates, with the check coordinates.
func (vector Vector) GetLength() int {
	coordinates, check := vector.splitBytes()
	return len(coordinates)/(vector.BitWidth/8) + len(check)/wordSize
}

// Widen returns the same vector at WholeBitWidth. That is vector itself if it has this width.
func (vector Vector) Widen() Vector {
	if vector.BitWidth == WholeBitWidth {
		return vector
	}
	whole := Vector{WholeBitWidth, make([]byte, wordSize*vector.GetLength())}
	whole.AddVector(vector)
	return whole
}

// AddVector adds addend, which must have the same length. If the two widths differ, the sum has WholeBitWidth.
func (vector *Vector) AddVector(addend Vector) {
	if vector.BitWidth != addend.BitWidth {
		*vector = vector.Widen()
	}
	sums, sumCheck := vector.splitBytes()
	addends, addendCheck := addend.splitBytes()
	kernel.AddPacked(sumCheck, addendCheck, wordSize)
	byteWidth := addend.BitWidth / 8
	if vector.BitWidth == addend.BitWidth {
		kernel.AddPacked(sums, addends, byteWidth)
		return
	}
	var buffer [wideningLength]uint32
	for start, length := 0, len(sums)/wordSize; start < length; start += wideningLength {
		words := buffer[:min(wideningLength, length-start)]
		widened := kernel.ViewBytes(words)
		kernel.UnpackWords(words, addends[start*byteWidth:][:len(words)*byteWidth], byteWidth)
		kernel.PackWords(widened, words, wordSize)
		kernel.AddPacked(sums[start*wordSize:][:len(widened)], widened, wordSize)
	}
}

func (vector Vector) checkLength(name string, maskedLength int) error {
	if len(vector.Bytes) != ComputeVectorSize(maskedLength, vector.BitWidth) {
		return fmt.Errorf("%s has length %d, expected %d: %d bytes at BitWidth %d",
			name, vector.GetLength(), maskedLength, len(vector.Bytes), vector.BitWidth)
	}
	return nil
}
