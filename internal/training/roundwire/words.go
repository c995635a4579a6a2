// Package roundwire implements the parts of a round's protocol that clients, relays and aggregators
// share: the model and upload bodies, their paths, the mask of admitted positions, and the limits.
// api/pomona/v1/aggregator.proto defines the formats.
package roundwire

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

// WordSize is the number of bytes that one coordinate of an unrounded vector takes.
const WordSize = 4

// EncodeWords returns words as little-endian bytes. The result may share memory with words.
func EncodeWords(words []uint32) []byte {
	if !cpu.IsBigEndian {
		return kernel.ViewBytes(words)
	}
	encoded := make([]byte, 0, WordSize*len(words))
	for _, word := range words {
		encoded = binary.LittleEndian.AppendUint32(encoded, word)
	}
	return encoded
}
