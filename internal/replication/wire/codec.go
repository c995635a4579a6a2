// Package wire defines the messages that replicas exchange and the contents of
// log entries, with their encodings.
//
// In every layout, an integer is an unsigned varint, a byte string is its
// length followed by its bytes, and a list is its length followed by its
// elements. Decoded byte strings alias the input.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// Version numbers the protocol between nodes, log entry contents included.
//
//   - 1: the initial protocol.
//   - 2: no connection with version 1, whose replicas ignore the fields of a command that they do not know.
const Version = 2

// ErrMalformed reports bytes that no encoder of this [Version] produces.
var ErrMalformed = errors.New("malformed replication data")

// AppendIntegers appends each value.
func AppendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBytes appends a byte string.
func AppendBytes(buffer, value []byte) []byte {
	return append(AppendIntegers(buffer, uint64(len(value))), value...)
}

func appendList(buffer []byte, values []uint64) []byte {
	return AppendIntegers(AppendIntegers(buffer, uint64(len(values))), values...)
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// Decoder consumes a buffer. After the first error, every read returns a zero
// value, so a caller checks only [Decoder.Finish].
type Decoder struct {
	remaining []byte
	err       error
}

// NewDecoder returns a decoder of data.
func NewDecoder(data []byte) *Decoder { return &Decoder{remaining: data} }

func (decoder *Decoder) setError(format string, arguments ...any) {
	if decoder.err == nil {
		decoder.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	decoder.remaining = nil
}

// ReadInteger reads one integer.
func (decoder *Decoder) ReadInteger() uint64 {
	value, length := binary.Uvarint(decoder.remaining)
	if length <= 0 {
		decoder.setError("truncated or overlong integer")
		return 0
	}
	decoder.remaining = decoder.remaining[length:]
	return value
}

// ReadBounded reads the integer field fieldName, which must be at most limit.
func (decoder *Decoder) ReadBounded(fieldName string, limit uint64) uint64 {
	value := decoder.ReadInteger()
	if value > limit {
		decoder.setError("%s is %d, expected at most %d", fieldName, value, limit)
		return 0
	}
	return value
}

func (decoder *Decoder) readBool() bool { return decoder.ReadBounded("flag", 1) == 1 }

// ReadLength reads the length of a byte string or list. Every element takes at
// least one byte, so the input's size bounds what the caller allocates.
func (decoder *Decoder) ReadLength() int {
	length := decoder.ReadInteger()
	if length > uint64(len(decoder.remaining)) {
		decoder.setError("length is %d, but %d bytes remain", length, len(decoder.remaining))
		return 0
	}
	return int(length)
}

// ReadBytes reads one byte string, which is nil if empty.
func (decoder *Decoder) ReadBytes() []byte {
	length := decoder.ReadLength()
	if length == 0 {
		return nil
	}
	value := decoder.remaining[:length:length]
	decoder.remaining = decoder.remaining[length:]
	return value
}

// ReadList reads a count and that many elements. It returns nil for none.
func ReadList[Element any](decoder *Decoder, readElement func() Element) []Element {
	var elements []Element
	for count := decoder.ReadLength(); count > 0 && decoder.err == nil; count-- {
		elements = append(elements, readElement())
	}
	return elements
}

// CountRemaining returns the number of unread bytes.
func (decoder *Decoder) CountRemaining() int { return len(decoder.remaining) }

// Finish returns the first error, or an error if input remains.
func (decoder *Decoder) Finish() error {
	if len(decoder.remaining) > 0 {
		decoder.setError("%d trailing bytes", len(decoder.remaining))
	}
	return decoder.err
}
