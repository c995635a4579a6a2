package kernel

import (
	"encoding/binary"
	"math"
	"testing"
)

func TestDecodeGapPrefixDecodesUpToItsLimits(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		random := newRandom()
		for trial := range 2000 {
			var encoded []byte
			var expected []uint32
			// ends has the length of encoded after each value that the prefix may include.
			ends, lowestAllowed, isDecodable := []int{0}, uint64(0), true
			for range random.IntN(200) {
				gap := random.Uint64N(1 << random.IntN(1+trial%31))
				encoded, lowestAllowed = binary.AppendUvarint(encoded, gap), lowestAllowed+gap+1
				if isDecodable = isDecodable && gap < 1<<28 && lowestAllowed-1 <= math.MaxUint32; isDecodable {
					expected, ends = append(expected, uint32(lowestAllowed-1)), append(ends, len(encoded))
				}
			}
			values := make([]uint32, 250)
			valueCount, byteCount := DecodeGapPrefix(values, encoded)
			if valueCount > len(expected) || byteCount != ends[valueCount] || activeSet != portable && valueCount < len(expected)-16 {
				t.Fatalf("trial %d: decoded %d values from %d bytes, expected nearly all of %d", trial, valueCount, byteCount, len(expected))
			}
			requireIdentical(t, "values", values[:valueCount], expected[:valueCount])
		}
	})
}

// BenchmarkDecodeGapPrefix has the list of one client among 64.
func BenchmarkDecodeGapPrefix(b *testing.B) {
	random, values := newRandom(), make([]uint32, 56_000)
	var encoded []byte
	for range values {
		encoded = binary.AppendUvarint(encoded, uint64(250*random.ExpFloat64()))
	}
	runWithEachSet(b, func(b *testing.B) {
		for b.Loop() {
			DecodeGapPrefix(values, encoded)
		}
	})
}
