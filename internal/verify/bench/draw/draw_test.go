package draw

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

func TestPermutationIsBijective(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(1, 1100).Draw(t, "size")
		permutation := NewPermutation(Value(rapid.Uint64().Draw(t, "seed")), size)
		isSeen := make([]bool, size)
		for position := range size {
			element := permutation.GetElement(position)
			if isSeen[element] {
				t.Fatalf("element %d appears twice", element)
			}
			isSeen[element] = true
		}
	})
}

func TestDistributionFollowsWeights(t *testing.T) {
	const drawCount = 100_000
	weights := []float64{0, 0.6, 0, 0.1, 0.3}
	distribution, seed, counts := NewDistribution(weights), NewValue(1, "test"), make([]float64, len(weights))
	for key := range drawCount {
		counts[distribution.DrawIndex(seed.Derive(key))]++
	}
	for index, weight := range weights {
		if expected := weight * drawCount; math.Abs(counts[index]-expected) > 5*math.Sqrt(expected) {
			t.Errorf("index %d was drawn %v times, expected about %v", index, counts[index], expected)
		}
	}
}
