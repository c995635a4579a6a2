// Package roundwire implements the parts of a round's protocol that clients, relays and aggregators
// share: the model and upload bodies, their paths, the mask of admitted positions, and the limits.
// api/pomona/v1/aggregator.proto defines the formats.
package roundwire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// WordSize is the number of bytes that one coordinate of a vector takes.
const WordSize = 4

// viewBytes returns the memory of words, which spares a pass over every vector.
func viewBytes(words []uint32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), WordSize*len(words))
}

// EncodeWords returns words as little-endian bytes. The result may share memory with words.
func EncodeWords(words []uint32) []byte {
	if !cpu.IsBigEndian {
		return viewBytes(words)
	}
	encoded := make([]byte, 0, WordSize*len(words))
	for _, word := range words {
		encoded = binary.LittleEndian.AppendUint32(encoded, word)
	}
	return encoded
}

// DecodeWords is the inverse of EncodeWords for wordCount words. The result may share memory with encoded.
func DecodeWords(encoded []byte, wordCount int) ([]uint32, error) {
	start := unsafe.Pointer(unsafe.SliceData(encoded))
	if !cpu.IsBigEndian && uintptr(start)%WordSize == 0 && len(encoded) >= WordSize*wordCount {
		return unsafe.Slice((*uint32)(start), wordCount), nil
	}
	words := make([]uint32, wordCount)
	return words, ReadWords(bytes.NewReader(encoded), words)
}

// ReadWords fills words with little-endian values from reader.
func ReadWords(reader io.Reader, words []uint32) error {
	if byteCount, err := io.ReadFull(reader, viewBytes(words)); err != nil {
		return fmt.Errorf("vector ends after %d of %d bytes: %w", byteCount, WordSize*len(words), err)
	}
	if cpu.IsBigEndian {
		for index, word := range words {
			words[index] = bits.ReverseBytes32(word)
		}
	}
	return nil
}
