// Package callmux carries small unary HTTP calls over one connection, in one frame each way.
//
// It does the same job as HTTP/2, for which net/http needs several system calls and goroutine
// hand-offs on each side of each call. Here a caller or a handler writes its own frame, and one
// goroutine reads. In return a request must fit in one frame, and a response arrives whole, without
// trailers. journal/aggregator-speed.md has the measurements.
//
// A frame is:
//
//	4 bytes   the payload's length, little-endian, at most maxPayloadBytes
//	1 byte    the kind
//	8 bytes   the call's ID, little-endian, which the client never reuses on a connection
//	the rest  the payload
//
// The payload of a request or a response is a message. Each string in it is a varint length and the
// bytes:
//
//	string    a request's target, or a response's decimal status code
//	varint    the number of header fields
//	strings   each field's canonical name and its value
//	the rest  a request's body, or the end of a response's body
package callmux

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// Protocol is the ALPN name. It changes with the frame format.
const Protocol = "pomona-calls/1"

// MaxRequestBytes bounds a request's body, and the part of a response's body in one frame.
const MaxRequestBytes = 64 << 10

const (
	frameHeaderSize = 13
	// maxPayloadBytes leaves 32 KiB for a message's header fields.
	maxPayloadBytes = MaxRequestBytes + 32<<10
)

type frameKind byte

const (
	kindRequest frameKind = iota + 1
	kindCancel
	kindPing
	// kindResponsePart holds body bytes that precede those of the call's kindResponse.
	kindResponsePart
	kindResponse
	kindPong
)

type frame struct {
	kind    frameKind
	callID  uint64
	payload []byte
}

// frameReader belongs to one goroutine.
type frameReader struct {
	reader io.Reader
	header [frameHeaderSize]byte
}

func (reader *frameReader) readFrame() (frame, error) {
	header := reader.header[:]
	if _, err := io.ReadFull(reader.reader, header); err != nil {
		return frame{}, err
	}
	length := binary.LittleEndian.Uint32(header)
	if length > maxPayloadBytes {
		return frame{}, fmt.Errorf("frame payload has %d bytes, expected at most %d", length, maxPayloadBytes)
	}
	received := frame{frameKind(header[4]), binary.LittleEndian.Uint64(header[5:]), make([]byte, length)}
	_, err := io.ReadFull(reader.reader, received.payload)
	return received, err
}

// frameWriter is safe for concurrent use. Frames that wait for each other share one write.
type frameWriter struct {
	conn    net.Conn
	timeout time.Duration
	// waiterCount counts the goroutines that are about to lock mutex.
	waiterCount atomic.Int32

	mutex sync.Mutex // guards unsent, and orders the writes to conn
	// unsent is nil unless the next holder of mutex must write it.
	unsent *[]byte
}

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// writeFrame sends a frame whose payload is the concatenated parts. A write that fails or exceeds the
// timeout closes the connection, so the reader reports it.
func (writer *frameWriter) writeFrame(kind frameKind, callID uint64, parts ...[]byte) {
	writer.waiterCount.Add(1)
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.appendFrameLocked(kind, callID, parts...)
	if writer.waiterCount.Add(-1) == 0 || len(*writer.unsent) >= MaxRequestBytes {
		writer.flushLocked()
	}
}

// flushAndClose closes the connection after the frames that writeFrame has left to a waiting goroutine.
func (writer *frameWriter) flushAndClose() {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.unsent != nil {
		writer.flushLocked()
	}
	_ = writer.conn.Close()
}

func (writer *frameWriter) flushLocked() {
	unsent := *writer.unsent
	// SetWriteDeadline fails only on a closed connection, and so does the write.
	_ = writer.conn.SetWriteDeadline(time.Now().Add(writer.timeout))
	if _, err := writer.conn.Write(unsent); err != nil {
		_ = writer.conn.Close()
	}
	*writer.unsent = unsent[:0]
	bufferPool.Put(writer.unsent)
	writer.unsent = nil
}

// queuePing adds a ping to the next write. The caller must then call writeFrame.
func (writer *frameWriter) queuePing() {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.appendFrameLocked(kindPing, 0)
}

func (writer *frameWriter) appendFrameLocked(kind frameKind, callID uint64, parts ...[]byte) {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	if writer.unsent == nil {
		writer.unsent = bufferPool.Get().(*[]byte)
	}
	unsent := binary.LittleEndian.AppendUint32(*writer.unsent, uint32(length))
	unsent = binary.LittleEndian.AppendUint64(append(unsent, byte(kind)), callID)
	for _, part := range parts {
		unsent = append(unsent, part...)
	}
	*writer.unsent = unsent
}

func appendString(encoded []byte, value string) []byte {
	return append(binary.AppendUvarint(encoded, uint64(len(value))), value...)
}

// appendMessageHead appends all of a message but its body.
func appendMessageHead(encoded []byte, firstLine string, header http.Header) []byte {
	fieldCount := 0
	for _, values := range header {
		fieldCount += len(values)
	}
	encoded = binary.AppendUvarint(appendString(encoded, firstLine), uint64(fieldCount))
	for name, values := range header {
		for _, value := range values {
			encoded = appendString(appendString(encoded, name), value)
		}
	}
	return encoded
}

// maxFieldCount bounds a message's header fields.
const maxFieldCount = 256

var errMalformedMessage = errors.New("message is truncated or has too many header fields")

// parseMessage returns a body that shares memory with payload.
func parseMessage(payload []byte) (firstLine string, header http.Header, body []byte, err error) {
	readLength := func(maxValue int) int {
		value, size := binary.Uvarint(payload)
		if size <= 0 || value > uint64(min(maxValue, len(payload)-size)) {
			err = errMalformedMessage
			return 0
		}
		payload = payload[size:]
		return int(value)
	}
	readString := func() string {
		length := readLength(maxPayloadBytes)
		value := string(payload[:length])
		payload = payload[length:]
		return value
	}
	firstLine, header = readString(), http.Header{}
	for range readLength(maxFieldCount) {
		name := readString()
		header[name] = append(header[name], readString())
	}
	return firstLine, header, payload, err
}
