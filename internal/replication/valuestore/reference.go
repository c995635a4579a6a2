package valuestore

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// ErrCorrupt reports stored bytes that differ from those written.
var ErrCorrupt = errors.New("stored data is corrupt")

// Reference locates a value in a file.
type Reference struct {
	Offset           int64
	Length, Checksum uint32
}

// MakeReference returns the reference to value at offset.
func MakeReference(offset int64, value []byte) Reference {
	return Reference{Offset: offset, Length: uint32(len(value)), Checksum: blockfile.ComputeChecksum(value)}
}

// SelectPart returns the reference to value[start:end], where value is that of reference.
func (reference Reference) SelectPart(value []byte, start, end int) Reference {
	if end < len(value) || start > end/2 {
		return MakeReference(reference.Offset+int64(start), value[start:end])
	}
	// A CRC is linear, so that of a long suffix follows from those of the whole and of the short prefix.
	checksum := reference.Checksum ^ shiftChecksum(blockfile.ComputeChecksum(value[:start]), end-start)
	return Reference{Offset: reference.Offset + int64(start), Length: uint32(end - start), Checksum: checksum}
}

// shiftChecksum multiplies checksum by x^(8*byteCount).
func shiftChecksum(checksum uint32, byteCount int) uint32 {
	for power := uint32(1 << (31 - 8)); byteCount > 0; byteCount, power = byteCount/2, multiplyPolynomials(power, power) {
		if byteCount%2 == 1 {
			checksum = multiplyPolynomials(checksum, power)
		}
	}
	return checksum
}

// multiplyPolynomials multiplies modulo the CRC-32C polynomial. Bit 31 is the coefficient of x^0.
func multiplyPolynomials(left, right uint32) (product uint32) {
	for ; left != 0; left <<= 1 {
		product ^= right & -(left >> 31)
		right = right>>1 ^ crc32.Castagnoli&-(right&1)
	}
	return product
}

// GetEnd returns the offset after the value.
func (reference Reference) GetEnd() int64 { return reference.Offset + int64(reference.Length) }

// Extract verifies and returns the value within data, which was read at dataOffset.
func (reference Reference) Extract(data []byte, dataOffset int64) ([]byte, error) {
	value := data[reference.Offset-dataOffset:][:reference.Length:reference.Length]
	if blockfile.ComputeChecksum(value) != reference.Checksum {
		return nil, fmt.Errorf("%w: %d bytes at offset %d fail their checksum", ErrCorrupt, len(value), reference.Offset)
	}
	return value, nil
}

// AppendReference appends: Offset, Length, Checksum.
func AppendReference(buffer []byte, reference Reference) []byte {
	return wire.AppendIntegers(buffer, uint64(reference.Offset), uint64(reference.Length), uint64(reference.Checksum))
}

// ReadReference reads what [AppendReference] wrote.
func ReadReference(decoder *wire.Decoder) Reference {
	return Reference{
		Offset:   int64(decoder.ReadBounded("offset", 1<<62)),
		Length:   uint32(decoder.ReadBounded("length", math.MaxUint32)),
		Checksum: uint32(decoder.ReadBounded("checksum", math.MaxUint32)),
	}
}
