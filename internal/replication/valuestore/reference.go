package valuestore

import (
	"errors"
	"fmt"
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
