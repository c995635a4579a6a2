package audit

import (
	"bytes"
	"crypto/sha256"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// hashedRecord is what the verifier needs of a record.
type hashedRecord struct {
	position       uint64
	previousSHA256 []byte
	outcome        *pomonav1.Outcome
	// sha256 is the hash that the record's source states. matchesHash says that the record's own serialization has it.
	sha256      []byte
	matchesHash bool
}

func makeHashedRecord(record *pomonav1.AuditRecord, statedSHA256 []byte) hashedRecord {
	hash := sha256.Sum256(statestore.Marshal(record))
	return hashedRecord{record.Position, record.PreviousSha256, record.Outcome, statedSHA256, bytes.Equal(hash[:], statedSHA256)}
}

// directCharge replaces the outcome of every committed direct transaction, of which the verifier reads no other field.
var directCharge = &pomonav1.Outcome{Subject: &pomonav1.Outcome_Transaction{}, State: pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED}

func decodeHashedRecord(encoded []byte) (hashedRecord, error) {
	hash := sha256.Sum256(encoded)
	if position, previousSHA256, isDirectCharge := scanDirectCharge(encoded); isDirectCharge {
		return hashedRecord{position, previousSHA256, directCharge, hash[:], true}, nil
	}
	record := new(pomonav1.AuditRecord)
	if err := proto.Unmarshal(encoded, record); err != nil {
		return hashedRecord{}, err
	}
	return makeHashedRecord(record, hash[:]), nil
}

// scanDirectCharge recognizes most records without an allocation; see journal/sealed-history.md. It accepts only a
// committed direct transaction that [statestore.Marshal] would encode as the same bytes: with the fields in ascending
// order and the oneof last, no default value, no padded varint, and valid strings. It rejects any field that it does not list.
func scanDirectCharge(encoded []byte) (position uint64, previousSHA256 []byte, isDirectCharge bool) {
	record := fieldScanner{encoded}
	position, previousSHA256 = record.scanVarint(1), record.scanBytes(2)
	outcome := fieldScanner{record.scanBytes(3)}
	record.scanBytes(4) // request_digest
	record.scanBytes(5) // commit_digest

	state := outcome.scanVarint(3)
	for number := protowire.Number(6); number <= 9; number++ {
		outcome.scanVarint(number) // open_time_unix_ms and the counts
	}
	costUnits := outcome.scanBytes(10)
	outcome.scanBytes(11) // charges_sha256
	encodedID := outcome.scanBytes(2)

	id := fieldScanner{encodedID}
	return position, previousSHA256, state == uint64(directCharge.State) && len(encodedID) > 0 && isVarintList(costUnits) &&
		utf8.Valid(id.scanBytes(1)) && utf8.Valid(id.scanBytes(2)) && len(record.rest)+len(outcome.rest)+len(id.rest) == 0
}

// fieldScanner reads fields with numbers below 16. A method consumes the next field only if that has the given number,
// a value other than the default and the shortest encoding. Otherwise it returns the default.
type fieldScanner struct{ rest []byte }

// peekField returns the varint after the tag, and the bytes after that. value is zero if the field must not be consumed.
func (scanner *fieldScanner) peekField(number protowire.Number, wireType protowire.Type) (value uint64, rest []byte) {
	if len(scanner.rest) > 0 && uint64(scanner.rest[0]) == protowire.EncodeTag(number, wireType) {
		if value, length := protowire.ConsumeVarint(scanner.rest[1:]); value > 0 && length == protowire.SizeVarint(value) {
			return value, scanner.rest[1+length:]
		}
	}
	return 0, scanner.rest
}

func (scanner *fieldScanner) scanVarint(number protowire.Number) (value uint64) {
	value, scanner.rest = scanner.peekField(number, protowire.VarintType)
	return value
}

func (scanner *fieldScanner) scanBytes(number protowire.Number) (value []byte) {
	if length, rest := scanner.peekField(number, protowire.BytesType); length <= uint64(len(rest)) {
		value, scanner.rest = rest[:length], rest[length:]
	}
	return value
}

// isVarintList reports whether packed consists of varints in their shortest encodings.
func isVarintList(packed []byte) bool {
	for len(packed) > 0 {
		value, length := protowire.ConsumeVarint(packed)
		if length != protowire.SizeVarint(value) {
			return false
		}
		packed = packed[length:]
	}
	return true
}
