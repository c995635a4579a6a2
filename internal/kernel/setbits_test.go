package kernel

import (
	"slices"
	"strconv"
	"testing"
)

func TestAppendSetBits(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		random := newRandom()
		for _, wordCount := range []int{0, 1, 3, 1024} {
			for _, fraction := range []float64{0, 0.02, 0.1, 0.5, 1} {
				bitmap, expected := make([]byte, 8*wordCount), []uint16{7}
				for position := range 64 * wordCount {
					if random.Float64() < fraction {
						bitmap[position/8] |= 1 << (position % 8)
						expected = append(expected, uint16(position))
					}
				}
				if !slices.Equal(AppendSetBits([]uint16{7}, bitmap, len(expected)-1), expected) {
					t.Errorf("wordCount %d, fraction %v: the positions differ from the set bits", wordCount, fraction)
				}
			}
		}
	})
}

// BenchmarkAppendSetBits has the density of a round's delta, and that of an Elias-Fano vector.
func BenchmarkAppendSetBits(b *testing.B) {
	random := newRandom()
	for _, size := range []int{8192, 1024} {
		const bitCount = 3500
		// The branch predictor would learn a single bitmap.
		bitmaps := drawSlice(64, func() []byte {
			bitmap := make([]byte, size)
			for _, position := range random.Perm(8 * size)[:bitCount] {
				bitmap[position/8] |= 1 << (position % 8)
			}
			return bitmap
		})
		var positions []uint16
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			runWithEachSet(b, func(b *testing.B) {
				for index := 0; b.Loop(); index++ {
					positions = AppendSetBits(positions[:0], bitmaps[index%len(bitmaps)], bitCount)
				}
			})
		})
	}
}

func TestSubtractAndCountBits(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		random := newRandom()
		for _, wordCount := range []int{0, 1, 3, 4, 5, 8, 9, 63, 1024} {
			drawByte := func() byte { return byte(random.Uint32()) }
			first, second := drawSlice(8*wordCount, drawByte), drawSlice(8*wordCount, drawByte)
			var expected []uint16
			for position := range 64 * wordCount {
				// Two of three spans have no bit, and the spans start anywhere in a cache line.
				if position/1100%3 != 1 {
					second[position/8] |= 1 << (position % 8)
				}
				if first[position/8]&^second[position/8]>>(position%8)&1 == 1 {
					expected = append(expected, uint16(position))
				}
			}
			if bitCount := SubtractBits(first, first, second); bitCount != len(expected) || CountBits(first) != len(expected) {
				t.Fatalf("%d words have %d and %d bits, expected %d", wordCount, bitCount, CountBits(first), len(expected))
			}
			requireIdentical(t, "set bits", AppendSetBits(nil, first, len(expected)), expected)
		}
	})
}
