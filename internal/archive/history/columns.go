package history

import (
	"bytes"
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// A serialized message is split into columns at the level of the wire format, so that joining them returns the same
// bytes, which its hash needs, whatever fields a release has written. A column has one field of one kind of message:
//
//	varint field              the zigzag difference from the column's previous value
//	length-delimited field    its length in the column, and its bytes in the next
//	nested message            nothing; its fields have columns of their own
//	admitted patient set      its member count, or 0 and then as any bytes; the gaps between members, one column per byte
//
// The structure column lists each message's tags, and ends the message with 0.

type messageKind int

const (
	kindRecord messageKind = iota
	kindOutcome
	kindTransaction
	kindAccess
	kindCount

	outcomeField, attemptField, transactionField = 3, 1, 2
	// tagLimit is above the tags that have columns.
	tagLimit = 1 << 10
)

// Column numbers are a durable format.
const (
	columnStructure = iota
	// columnForms has a byte for each audit record and then each access record: formSplit or formVerbatim.
	columnForms
	// These have length-prefixed records. All records of attempts are verbatim, so that they can be read alone.
	columnVerbatimRecords
	columnVerbatimAccess
	// columnSequences has the difference of each access record's sequence number from the previous one.
	columnSequences
	columnFirstGapByte

	firstFieldColumn = 16
	columnCount      = firstFieldColumn + 2*int(kindCount)*tagLimit

	formSplit, formVerbatim = 0, 1
	gapByteCount            = 4
)

var errMalformed = errors.New("its content is malformed")

// columnSet has what is written to each column, or what is left to read.
type columnSet struct {
	data     [columnCount][]byte
	previous [columnCount]uint64
	// isMalformed is set by a read past a column's end.
	isMalformed bool
	// These are buffers.
	members []patient.Index
	nested  [kindCount + 1][]byte
}

func getFieldColumn(kind messageKind, tag uint64) int {
	return firstFieldColumn + 2*(int(kind)*tagLimit+int(tag))
}

func findNestedKind(kind messageKind, number protowire.Number) (nested messageKind, isNested bool) {
	return kind + 1, kind == kindRecord && number == outcomeField || kind == kindOutcome && number == transactionField
}

// consumeShortestVarint returns a negative length unless the value is encoded in as few bytes as possible.
func consumeShortestVarint(encoded []byte) (value uint64, length int) {
	if value, length = protowire.ConsumeVarint(encoded); length != protowire.SizeVarint(value) {
		return 0, -1
	}
	return value, length
}

// visitFields reports whether visit accepted every field, and each is a varint or length-delimited, in its shortest encoding.
func visitFields(message []byte, visit func(tag, value uint64, data []byte) bool) bool {
	for len(message) > 0 {
		tag, tagLength := consumeShortestVarint(message)
		if tagLength < 0 {
			return false
		}
		value, valueLength := consumeShortestVarint(message[tagLength:])
		if valueLength < 0 {
			return false
		}
		message = message[tagLength+valueLength:]
		var data []byte
		if _, wireType := protowire.DecodeTag(tag); wireType == protowire.BytesType && value <= uint64(len(message)) {
			data, message = message[:value], message[value:]
		} else if wireType != protowire.VarintType {
			return false
		}
		if !visit(tag, value, data) {
			return false
		}
	}
	return true
}

func canSplit(kind messageKind, message []byte) bool {
	return visitFields(message, func(tag, _ uint64, data []byte) bool {
		number, _ := protowire.DecodeTag(tag)
		if number < 1 || tag >= tagLimit || kind == kindOutcome && number == attemptField {
			return false
		}
		nested, isNested := findNestedKind(kind, number)
		return !isNested || canSplit(nested, data)
	})
}

func (columns *columnSet) writeVarint(column int, value uint64) {
	columns.data[column] = binary.AppendUvarint(columns.data[column], value)
}

func (columns *columnSet) writeBytes(lengthColumn, dataColumn int, data []byte) {
	columns.writeVarint(lengthColumn, uint64(len(data)))
	columns.data[dataColumn] = append(columns.data[dataColumn], data...)
}

// writeMessage takes a message that canSplit accepts.
func (columns *columnSet) writeMessage(kind messageKind, message []byte) {
	visitFields(message, func(tag, value uint64, data []byte) bool {
		columns.writeVarint(columnStructure, tag)
		number, wireType := protowire.DecodeTag(tag)
		column := getFieldColumn(kind, tag)
		switch nested, isNested := findNestedKind(kind, number); {
		case wireType == protowire.VarintType:
			columns.writeVarint(column, protowire.EncodeZigZag(int64(value-columns.previous[column])))
			columns.previous[column] = value
		case isNested:
			columns.writeMessage(nested, data)
		case kind == kindAccess && number == decision.AdmittedSetField:
			columns.writeSet(column, data)
		default:
			columns.writeBytes(column, column+1, data)
		}
		return true
	})
	columns.writeVarint(columnStructure, 0)
}

// listMembers appends the members of a valid set of at most [patient.MaxListedMemberCount]. isListed is false for any other.
func listMembers(members []patient.Index, encodedSet []byte) (_ []patient.Index, isListed bool) {
	set, err := patient.ParsePackedSet(encodedSet)
	if err != nil || set.CountMembers() > patient.MaxListedMemberCount {
		return members, false
	}
	buffer := members[len(members):]
	for batch := range set.IterateBatches(&buffer) {
		members = append(members, batch...)
	}
	return members, true
}

func (columns *columnSet) writeSet(column int, encodedSet []byte) {
	columns.members, _ = listMembers(columns.members[:0], encodedSet)
	listed := &columns.nested[kindCount]
	if *listed = patient.AppendMembers((*listed)[:0], columns.members); len(columns.members) == 0 || !bytes.Equal(*listed, encodedSet) {
		columns.writeVarint(column, 0)
		columns.writeBytes(column, column+1, encodedSet)
		return
	}
	columns.writeVarint(column, uint64(len(columns.members)))
	var previous patient.Index
	for _, member := range columns.members {
		for plane := range gapByteCount {
			columns.data[columnFirstGapByte+plane] = append(columns.data[columnFirstGapByte+plane], byte((member-previous)>>(8*plane)))
		}
		previous = member
	}
}

func (columns *columnSet) readVarint(column int) uint64 {
	value, length := protowire.ConsumeVarint(columns.data[column])
	if length < 0 {
		columns.isMalformed = true
		return 0
	}
	columns.data[column] = columns.data[column][length:]
	return value
}

func (columns *columnSet) readData(column int, length uint64) (data []byte) {
	if length > uint64(len(columns.data[column])) {
		columns.isMalformed = true
		return nil
	}
	data, columns.data[column] = columns.data[column][:length:length], columns.data[column][length:]
	return data
}

func (columns *columnSet) readBytes(lengthColumn, dataColumn int) []byte {
	return columns.readData(dataColumn, columns.readVarint(lengthColumn))
}

// appendMessage is the inverse of writeMessage.
func (columns *columnSet) appendMessage(message []byte, kind messageKind) []byte {
	for tag := columns.readVarint(columnStructure); tag != 0 && !columns.isMalformed; tag = columns.readVarint(columnStructure) {
		if tag >= tagLimit {
			columns.isMalformed = true
			break
		}
		message = protowire.AppendVarint(message, tag)
		number, wireType := protowire.DecodeTag(tag)
		column := getFieldColumn(kind, tag)
		switch nested, isNested := findNestedKind(kind, number); {
		case wireType == protowire.VarintType:
			columns.previous[column] += uint64(protowire.DecodeZigZag(columns.readVarint(column)))
			message = protowire.AppendVarint(message, columns.previous[column])
		case isNested:
			columns.nested[nested] = columns.appendMessage(columns.nested[nested][:0], nested)
			message = protowire.AppendBytes(message, columns.nested[nested])
		case kind == kindAccess && number == decision.AdmittedSetField:
			message = protowire.AppendBytes(message, columns.readSet(column))
		default:
			message = protowire.AppendBytes(message, columns.readBytes(column, column+1))
		}
	}
	return message
}

// readSet returns a set that is valid until the next call.
func (columns *columnSet) readSet(column int) []byte {
	memberCount := columns.readVarint(column)
	if memberCount == 0 {
		return columns.readBytes(column, column+1)
	}
	var planes [gapByteCount][]byte
	for plane := range planes {
		planes[plane] = columns.readData(columnFirstGapByte+plane, memberCount)
	}
	if columns.isMalformed = columns.isMalformed || memberCount > patient.MaxListedMemberCount; columns.isMalformed {
		return nil
	}
	var member patient.Index
	columns.members = columns.members[:0]
	for offset := range memberCount {
		member += binary.LittleEndian.Uint32([]byte{planes[0][offset], planes[1][offset], planes[2][offset], planes[3][offset]})
		columns.members = append(columns.members, member)
	}
	listed := &columns.nested[kindCount]
	*listed = patient.AppendMembers((*listed)[:0], columns.members)
	return *listed
}
