package noise

import (
	"crypto/rand"
	"math/bits"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

// stream is an AES-128-CTR keystream, read as little-endian 32-bit words. No word is returned twice.
type stream struct {
	// buffer holds bufferedCount unread words, which are read from last to first.
	buffer        [512]uint32
	bufferedCount int
	key           [kernel.SeedSize]byte
	// generatedCount is the index of the next word of the keystream.
	generatedCount int
}

// newSecretStream returns a stream under a fresh key.
func newSecretStream() *stream {
	stream := &stream{}
	stream.replaceKey()
	return stream
}

// replaceKey restarts the stream under a fresh key. No key is used after the
// call that drew it, so no restart or restored disk can repeat a stream.
func (stream *stream) replaceKey() {
	rand.Read(stream.key[:]) // crypto/rand.Read never returns an error.
	stream.bufferedCount, stream.generatedCount = 0, 0
}

func (stream *stream) fillWords(words []uint32) {
	kernel.ExpandMask(words, stream.generatedCount, &stream.key)
	stream.generatedCount += len(words)
}

func (stream *stream) fillBuffer() {
	stream.fillWords(stream.buffer[:])
	stream.bufferedCount = len(stream.buffer)
}

func (stream *stream) readUint32() uint32 {
	if stream.bufferedCount == 0 {
		stream.fillBuffer()
	}
	stream.bufferedCount--
	return stream.buffer[stream.bufferedCount]
}

func (stream *stream) readUint64() uint64 {
	return uint64(stream.readUint32())<<32 | uint64(stream.readUint32())
}

// readGeometric returns k >= 0 with probability 2^-(k+1), without an upper limit.
func (stream *stream) readGeometric() int {
	for zeroCount := 0; ; zeroCount += 32 {
		if word := stream.readUint32(); word != 0 {
			return zeroCount + bits.TrailingZeros32(word)
		}
	}
}
