package network

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

const (
	frameHeaderBytes = 5
	maxFrameBytes    = 64 << 20
)

type frameKind byte

const (
	// frameKeepalive has no payload.
	frameKeepalive frameKind = iota
	// frameMessage holds a [wire.Message].
	frameMessage
	// framePing holds the sender's clock in nanoseconds, which framePong echoes.
	framePing
	framePong
	// The kinds below need cluster version 4. frameHeartbeats holds a list of byte strings, which are the heartbeats and
	// heartbeat responses of all groups in one write.
	frameHeartbeats
	// frameSpreadLevel holds [Load.SpreadLevel].
	frameSpreadLevel
	// The kinds below need cluster version 5. frameCatchingUp has no payload, and stands for [Load.IsCatchingUp].
	frameCatchingUp
	// frameSteal holds [Load.StealPercent].
	frameSteal
	// frameImpaired stands for [Load.IsImpaired], and holds [Load.RequestedBytes].
	frameImpaired
	// frameSubstitute has no payload, and stands for [Load.IsSubstitute].
	frameSubstitute
)

type frame struct {
	kind           frameKind
	message        *wire.Message
	timestamp      time.Duration
	heartbeats     []*wire.Message
	spreadLevel    int
	stealPercent   int
	requestedBytes int
}

func (frame frame) estimateSize() int {
	if frame.kind == frameMessage {
		return frame.message.EstimateSize()
	}
	return 32
}

// appendFrame appends: the kind in 1 byte, the payload's length in 4 big-endian
// bytes, the payload.
func appendFrame(buffer []byte, frame frame) []byte {
	buffer = append(buffer, byte(frame.kind), 0, 0, 0, 0)
	payloadOffset := len(buffer)
	switch frame.kind {
	case frameMessage:
		buffer = wire.AppendMessage(buffer, frame.message)
	case frameHeartbeats:
		buffer = wire.AppendIntegers(buffer, uint64(len(frame.heartbeats)))
		var encoded [128]byte
		for _, message := range frame.heartbeats {
			buffer = wire.AppendBytes(buffer, wire.AppendMessage(encoded[:0], message))
		}
	case frameSpreadLevel:
		buffer = wire.AppendIntegers(buffer, uint64(frame.spreadLevel))
	case frameSteal:
		buffer = wire.AppendIntegers(buffer, uint64(frame.stealPercent))
	case frameImpaired:
		buffer = wire.AppendIntegers(buffer, uint64(frame.requestedBytes))
	case framePing, framePong:
		buffer = wire.AppendIntegers(buffer, uint64(frame.timestamp))
	}
	binary.BigEndian.PutUint32(buffer[payloadOffset-4:], uint32(len(buffer)-payloadOffset))
	return buffer
}

// hasBufferedFrame reports whether the next readFrame will return without reading the connection.
func hasBufferedFrame(reader *bufio.Reader) bool {
	header, _ := reader.Peek(min(frameHeaderBytes, reader.Buffered()))
	return len(header) == frameHeaderBytes && int64(reader.Buffered()-frameHeaderBytes) >= int64(binary.BigEndian.Uint32(header[1:]))
}

func readFrame(reader io.Reader, from, to uint64) (frame, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return frame{}, err
	}
	result, length := frame{kind: frameKind(header[0])}, binary.BigEndian.Uint32(header[1:])
	if result.kind > frameSubstitute || length > maxFrameBytes {
		return frame{}, fmt.Errorf("%w: frame has kind %d and length %d", wire.ErrMalformed, result.kind, length)
	}
	payload := make([]byte, length)
	_, err := io.ReadFull(reader, payload)
	if err != nil {
		return frame{}, err
	}
	if result.kind == frameMessage {
		result.message, err = wire.DecodeMessage(payload, from, to)
		return result, err
	}
	decoder := wire.NewDecoder(payload)
	switch result.kind {
	case frameHeartbeats:
		for count := decoder.ReadLength(); count > 0; count-- {
			message, err := wire.DecodeMessage(decoder.ReadBytes(), from, to)
			if err != nil {
				return frame{}, err
			}
			result.heartbeats = append(result.heartbeats, message)
		}
	case frameSpreadLevel:
		result.spreadLevel = int(decoder.ReadBounded("spread level", math.MaxUint8))
	case frameSteal:
		result.stealPercent = int(decoder.ReadBounded("steal percent", 100))
	case frameImpaired:
		result.requestedBytes = int(decoder.ReadBounded("requested bytes", maxFrameBytes))
	case framePing, framePong:
		result.timestamp = time.Duration(decoder.ReadBounded("timestamp", math.MaxInt64))
	}
	return result, decoder.Finish()
}
