package patient

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// drawEncodedList returns indexCount varints, each of 1 to maxBitCount bits.
func drawEncodedList(random *rand.Rand, indexCount, maxBitCount int) (encoded []byte) {
	for range indexCount {
		encoded = binary.AppendUvarint(encoded, random.Uint64N(2<<random.IntN(maxBitCount)))
	}
	return encoded
}

// decodeListByDefinition reads one varint at a time.
func decodeListByDefinition(encoded []byte) (indexes []Index, isValid bool) {
	for next := uint64(0); len(encoded) > 0; next++ {
		skippedCount, length := binary.Uvarint(encoded)
		if next += skippedCount; length <= 0 || max(skippedCount, next) > math.MaxUint32 {
			return nil, false
		}
		indexes, encoded = append(indexes, Index(next)), encoded[length:]
	}
	return indexes, true
}

func FuzzDecodeList(f *testing.F) {
	f.Add([]byte{0, 0, 0xff, 0xff, 0xff, 0xff, 0x0f})
	random := rand.New(rand.NewPCG(1, 2))
	for maxBitCount := 1; maxBitCount <= 36; maxBitCount++ {
		for _, indexCount := range []int{20, 50, 2000} {
			encoded := drawEncodedList(random, indexCount, maxBitCount)
			f.Add(encoded)
			f.Add(encoded[:len(encoded)/16*16])
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected, isValid := decodeListByDefinition(encoded)
		// The vector kernel uses only spare capacity.
		for _, capacity := range []int{1, 40, 17 + len(encoded)} {
			indexes, err := DecodeList(make([]Index, 1, capacity), encoded)
			if isValid != (err == nil) || isValid && !slices.Equal(indexes[1:], expected) {
				t.Errorf("capacity %d: decoded %v with error %v, expected %v with isValid %t", capacity, indexes, err, expected, isValid)
			}
		}
	})
}

// BenchmarkDecodeList decodes one round's 3.7M patients, with the gaps of 64 clients and of 2,000.
func BenchmarkDecodeList(b *testing.B) {
	random, indexes := rand.New(rand.NewPCG(1, 2)), make([]Index, 58_000)
	for _, meanGap := range []float64{240, 7500} {
		var encoded []byte
		for range indexes {
			encoded = binary.AppendUvarint(encoded, uint64(meanGap*random.ExpFloat64()))
		}
		b.Run(fmt.Sprint("gap=", meanGap), func(b *testing.B) {
			for b.Loop() {
				for range 64 {
					if _, err := DecodeList(indexes[:0], encoded); err != nil {
						b.Fatal(err)
					}
				}
			}
		})
	}
}
