package history

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
)

// segment is a run of a group's audit records, and a run of its access records. Each access record refers to an audit
// record in this segment or an earlier one.
//
// Its content is these varints and length-prefixed strings:
//
//	first position, previous hash, audit record count, access record count
//	for each nonempty column: its number, and a Zstandard frame
//
// A split audit record omits its first two fields, the position and the previous hash, which the reader computes.
type segment struct {
	firstPosition uint64
	// previousSHA256 is the hash of the audit record before firstPosition.
	previousSHA256 []byte
	// These have serialized AuditRecords and TransactionAccessRecords. accessRecords[i] has the sequence number sequences[i].
	records       [][]byte
	accessRecords [][]byte
	sequences     []uint64
}

// One encoder bounds the memory and the CPU that sealing takes from a node's other work. Columns of random text, such
// as keys, have no matches, and shrink only by entropy coding.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<17),
			zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(objectstore.MaxObjectBytes), zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

// appendChainFields appends AuditRecord.position and AuditRecord.previous_sha256.
func appendChainFields(record []byte, position uint64, previousSHA256 []byte) []byte {
	if position > 0 {
		record = protowire.AppendVarint(protowire.AppendTag(record, 1, protowire.VarintType), position)
	}
	if len(previousSHA256) > 0 {
		record = protowire.AppendBytes(protowire.AppendTag(record, 2, protowire.BytesType), previousSHA256)
	}
	return record
}

func hashContent(content []byte) []byte {
	hash := sha256.Sum256(content)
	return hash[:]
}

func (segment *segment) encode() []byte {
	columns := new(columnSet)
	writeRecord := func(kind messageKind, verbatimColumn int, record, prefix []byte) {
		if fields, hasPrefix := bytes.CutPrefix(record, prefix); hasPrefix && canSplit(kind, fields) {
			columns.writeVarint(columnForms, formSplit)
			columns.writeMessage(kind, fields)
		} else {
			columns.writeVarint(columnForms, formVerbatim)
			columns.writeBytes(verbatimColumn, verbatimColumn, record)
		}
	}
	var prefix []byte
	previousSHA256 := segment.previousSHA256
	for offset, record := range segment.records {
		prefix = appendChainFields(prefix[:0], segment.firstPosition+uint64(offset), previousSHA256)
		writeRecord(kindRecord, columnVerbatimRecords, record, prefix)
		previousSHA256 = hashContent(record)
	}
	var previousSequence uint64
	for offset, record := range segment.accessRecords {
		writeRecord(kindAccess, columnVerbatimAccess, record, nil)
		columns.writeVarint(columnSequences, segment.sequences[offset]-previousSequence)
		previousSequence = segment.sequences[offset]
	}

	content := protowire.AppendBytes(binary.AppendUvarint(nil, segment.firstPosition), segment.previousSHA256)
	content = binary.AppendUvarint(binary.AppendUvarint(content, uint64(len(segment.records))), uint64(len(segment.accessRecords)))
	for column := range columns.data {
		if data := columns.data[column]; len(data) > 0 {
			content = protowire.AppendBytes(binary.AppendUvarint(content, uint64(column)), getEncoder().EncodeAll(data, nil))
		}
	}
	return content
}

// parsedSegment has a segment's header, and the columns that its reader needs.
type parsedSegment struct {
	segment
	recordCount, accessCount uint64
	columns                  columnSet
	decompressedBytes        int
}

func parseSegment(content []byte, isNeeded func(column int) bool) (*parsedSegment, error) {
	// The header is read as if it were a column.
	const header = columnFirstGapByte + gapByteCount
	parsed := new(parsedSegment)
	columns := &parsed.columns
	columns.data[header] = content
	parsed.firstPosition, parsed.previousSHA256 = columns.readVarint(header), bytes.Clone(columns.readBytes(header, header))
	parsed.recordCount, parsed.accessCount = columns.readVarint(header), columns.readVarint(header)
	for len(columns.data[header]) > 0 && !columns.isMalformed {
		column, frame := columns.readVarint(header), columns.readBytes(header, header)
		if column >= uint64(columnCount) || column == header {
			return nil, errMalformed
		} else if !isNeeded(int(column)) {
			continue
		}
		data, err := getDecoder().DecodeAll(frame, nil)
		if parsed.decompressedBytes += len(data); err != nil || parsed.decompressedBytes > objectstore.MaxObjectBytes {
			return nil, errMalformed
		}
		columns.data[column] = data
	}
	if columns.isMalformed {
		return nil, errMalformed
	}
	return parsed, nil
}

func decodeSegment(content []byte) (*segment, error) {
	parsed, err := parseSegment(content, func(int) bool { return true })
	if err != nil {
		return nil, err
	}
	decoded, columns := parsed.segment, &parsed.columns
	if formCount := uint64(len(columns.data[columnForms])); parsed.recordCount > formCount || parsed.accessCount != formCount-parsed.recordCount {
		return nil, errMalformed
	}
	// The split records share a few large buffers.
	const bufferBytes, usualRecordBytes = 256 << 10, 1 << 10
	var buffer []byte
	readRecord := func(kind messageKind, verbatimColumn int, position uint64, previousSHA256 []byte) (record []byte) {
		if columns.readVarint(columnForms) != formSplit {
			return columns.readBytes(verbatimColumn, verbatimColumn)
		}
		if cap(buffer) < usualRecordBytes {
			buffer = make([]byte, 0, bufferBytes)
		}
		record = columns.appendMessage(appendChainFields(buffer, position, previousSHA256), kind)
		buffer = record[len(record):]
		return slices.Clip(record)
	}
	decoded.records = make([][]byte, parsed.recordCount)
	var hash [sha256.Size]byte
	previousSHA256 := decoded.previousSHA256
	for offset := range decoded.records {
		decoded.records[offset] = readRecord(kindRecord, columnVerbatimRecords, decoded.firstPosition+uint64(offset), previousSHA256)
		hash, previousSHA256 = sha256.Sum256(decoded.records[offset]), hash[:]
	}
	decoded.accessRecords, decoded.sequences = make([][]byte, parsed.accessCount), make([]uint64, parsed.accessCount)
	var sequence uint64
	for offset := range decoded.accessRecords {
		sequence += columns.readVarint(columnSequences)
		decoded.accessRecords[offset], decoded.sequences[offset] = readRecord(kindAccess, columnVerbatimAccess, 0, nil), sequence
	}
	if columns.isMalformed {
		return nil, errMalformed
	}
	return &decoded, nil
}

// decodeVerbatimRecords returns some of a segment's audit records, among which are all those of attempts.
func decodeVerbatimRecords(content []byte) (records [][]byte, err error) {
	parsed, err := parseSegment(content, func(column int) bool { return column == columnVerbatimRecords })
	if err != nil {
		return nil, err
	}
	for columns := &parsed.columns; len(columns.data[columnVerbatimRecords]) > 0; {
		if records = append(records, columns.readBytes(columnVerbatimRecords, columnVerbatimRecords)); columns.isMalformed {
			return nil, errMalformed
		}
	}
	return records, nil
}

func (segment *segment) isEqual(other *segment) bool {
	return segment.firstPosition == other.firstPosition && bytes.Equal(segment.previousSHA256, other.previousSHA256) &&
		slices.EqualFunc(segment.records, other.records, bytes.Equal) && slices.Equal(segment.sequences, other.sequences) &&
		slices.EqualFunc(segment.accessRecords, other.accessRecords, bytes.Equal)
}

// hashBefore returns the hash of the audit record before position, which must be in the segment or at its end.
func (segment *segment) hashBefore(position uint64) []byte {
	if position == segment.firstPosition {
		return segment.previousSHA256
	}
	return hashContent(segment.records[position-1-segment.firstPosition])
}
