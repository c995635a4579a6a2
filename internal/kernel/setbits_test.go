package kernel

import (
	"slices"
	"testing"
)

func TestAppendSetBits(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		random := newRandom()
		for _, wordCount := range []int{0, 1, 3, 1024} {
			for _, fraction := range []float64{0, 0.02, 0.5, 1} {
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
