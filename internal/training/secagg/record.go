package secagg

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// Record is the unmasking record: what the trustees sign and the commit stores.
// With the masked sum and a threshold of reveals it determines the sum.
//
// It holds no graph. A trustee orders the shares that it reveals by the sign of
// their masks in the sum, so two counts are enough to remove the masks.
type Record struct {
	Context Context
	// Survived has one element for each client of the roster.
	Survived []bool
	// shareHashes holds, for each trustee, the SHA-256 hash of the shares that
	// the survivors sealed to it.
	shareHashes []Hash
	seedCounts  seedCounts
}

// seedCounts counts the masks that do not cancel in the sum, by their sign.
type seedCounts struct{ added, subtracted uint32 }

func (counts seedCounts) getShareSize() int {
	return (int(counts.added) + int(counts.subtracted)) * seedSize
}

// visitResidualSeeds calls visit for each of a survivor's masks that remain in
// the sum: its self mask, and its pairwise mask with each dropped neighbor.
// seedIndex is the index of the seed in the survivor's sealed shares. The end of
// an edge with the lower key ID adds the mask, and the other subtracts it.
func visitResidualSeeds(neighbors graph, survived []bool, survivor int, visit func(seedIndex int, isAdded bool)) {
	visit(0, true)
	for index, neighbor := range neighbors[survivor] {
		if !survived[neighbor] {
			visit(1+index, survivor < int(neighbor))
		}
	}
}

func countResidualSeeds(neighbors graph, survived []bool) (counts seedCounts) {
	for client := range neighbors {
		if survived[client] {
			visitResidualSeeds(neighbors, survived, client, func(_ int, isAdded bool) {
				if isAdded {
					counts.added++
				} else {
					counts.subtracted++
				}
			})
		}
	}
	return counts
}

// GetPackageSize returns the size in bytes of the package that a trustee seals for the record.
func (record *Record) GetPackageSize() int { return record.seedCounts.getShareSize() + tagSize }

// EncodeBytes returns the encoding that ParseRecord reads.
func (record *Record) EncodeBytes() []byte { return encodeValue(record) }

// ParseRecord decodes and validates an unmasking record.
func ParseRecord(encoded []byte) (*Record, error) {
	record := &Record{}
	if err := decodeValue("unmasking record", encoded, record); err != nil {
		return nil, err
	}
	return record, nil
}

// ComputeDigest returns the survivor digest, which covers the whole record.
func (record *Record) ComputeDigest() Hash {
	context := &record.Context
	return deriveDigest(context.Study.Name, context.Round, context.Attempt, record.computeHash())
}

func (record *Record) computeHash() Hash { return computeHash(labelRecord, encodeValue(record)) }

// deriveDigest repeats the attempt's ID outside the record's hash, so that an
// auditor can tell which attempt was signed without seeing the record.
func deriveDigest(study string, round uint64, attempt uint32, recordHash Hash) Hash {
	encoded := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(recordHash[:], round), attempt)
	return computeHash(labelDigest, append(encoded, study...))
}

// BuildCertificate returns the certificate of the trustees' signatures on the record's digest.
func (record *Record) BuildCertificate(signatures []*pomonav1.TrusteeSignature) *pomonav1.SurvivorCertificate {
	digest, recordHash := record.ComputeDigest(), record.computeHash()
	return &pomonav1.SurvivorCertificate{Digest: digest[:], Signatures: signatures, RecordHash: recordHash[:]}
}

func (record *Record) validateFields() error {
	if err := record.Context.validateFields(); err != nil {
		return err
	}
	if len(record.shareHashes) != len(record.Context.TrusteeNonces) {
		return fmt.Errorf("record has %d share hashes, expected %d", len(record.shareHashes), len(record.Context.TrusteeNonces))
	}
	return nil
}

// writeFields writes this layout:
//
//	          Context
//	4, 4      counts of added and subtracted seeds
//	u16 list  share hashes
//	          Survived: ceil(ClientCount / 8) bytes, lowest bit first, zero-padded
func (record *Record) writeFields(builder *cryptobyte.Builder) {
	record.Context.writeFields(builder)
	builder.AddUint32(record.seedCounts.added)
	builder.AddUint32(record.seedCounts.subtracted)
	writeList(builder, record.shareHashes, func(hash *Hash) []byte { return hash[:] })
	bitmap := make([]byte, (len(record.Survived)+7)/8)
	for client, survived := range record.Survived {
		if survived {
			bitmap[client/8] |= 1 << (client % 8)
		}
	}
	builder.AddBytes(bitmap)
}

func (record *Record) readFields(input *cryptobyte.String) error {
	if err := record.Context.readFields(input); err != nil {
		return err
	}
	var bitmap []byte
	if !input.ReadUint32(&record.seedCounts.added) || !input.ReadUint32(&record.seedCounts.subtracted) ||
		!readList(input, &record.shareHashes, func(hash *Hash) []byte { return hash[:] }) ||
		!input.ReadBytes(&bitmap, (int(record.Context.ClientCount)+7)/8) {
		return errTruncated
	}
	record.Survived = make([]bool, record.Context.ClientCount)
	for client := range record.Survived {
		record.Survived[client] = bitmap[client/8]>>(client%8)&1 != 0
	}
	if usedBits, lastByte := len(record.Survived)%8, bitmap[len(bitmap)-1]; usedBits != 0 && lastByte>>usedBits != 0 {
		return fmt.Errorf("survivor bitmap ends in %#x, expected only %d bits", lastByte, usedBits)
	}
	return nil
}
