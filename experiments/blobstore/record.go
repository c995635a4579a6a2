package blobstore

import (
	"crypto/sha256"
	"encoding/binary"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

// A record has the same layout in a request and in the file:
//
//	4 bytes   recordMagic
//	4 bytes   the value's length, little-endian
//	32 bytes  the value's SHA-256
//	the value, and zeros up to a multiple of sectorBytes
const (
	recordMagic = "PBS1"
	headerBytes = 8 + sha256.Size
	// Two records never share a sector, so an interrupted write damages no other record.
	sectorBytes = 512
)

// Hash is the SHA-256 that names a value.
type Hash [sha256.Size]byte

type record struct {
	hash  Hash
	value []byte
}

func (record record) countEncodedBytes() int {
	return (headerBytes + len(record.value) + sectorBytes - 1) / sectorBytes * sectorBytes
}

func (record record) isIntact() bool { return sha256.Sum256(record.value) == record.hash }

// decodeRecord returns the record at the start of data, which it aliases. It does not verify the hash.
func decodeRecord(data []byte) (decoded record, isValid bool) {
	if len(data) < headerBytes || string(data[:4]) != recordMagic {
		return record{}, false
	}
	length, body := binary.LittleEndian.Uint32(data[4:]), data[headerBytes:]
	if uint64(length) > uint64(len(body)) {
		return record{}, false
	}
	decoded = record{Hash(data[8:]), body[:length]}
	return decoded, decoded.countEncodedBytes() <= len(data)
}

// Batch collects the values of one command, which share a request and a write on each node.
// Its zero value is empty.
type Batch struct{ records []record }

// AddBlob returns the reference to value, which is nil if value is empty.
func (batch *Batch) AddBlob(value []byte) *statev1.Blob {
	if len(value) == 0 {
		return nil
	}
	hash := sha256.Sum256(value)
	batch.records = append(batch.records, record{hash, value})
	return newExternalBlob(hash, len(value))
}

func (batch *Batch) encodeRecords() []byte {
	sizeBytes := 0
	for _, record := range batch.records {
		sizeBytes += record.countEncodedBytes()
	}
	encoded := make([]byte, 0, sizeBytes)
	for _, record := range batch.records {
		endOffset := len(encoded) + record.countEncodedBytes()
		encoded = binary.LittleEndian.AppendUint32(append(encoded, recordMagic...), uint32(len(record.value)))
		encoded = append(append(encoded, record.hash[:]...), record.value...)[:endOffset]
	}
	return encoded
}
