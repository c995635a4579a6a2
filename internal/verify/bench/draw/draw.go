// Package draw derives a workload's random values from its seed. Each value is a pure function of the
// seed, a purpose and some integer keys, so any process can recompute it in any order, and nothing
// that the seed determines needs to be stored. The values are not cryptographic.
package draw

import (
	"hash/fnv"
	"math"
	"math/bits"
	"sort"
)

// Value is 64 pseudo-random bits. Derive gives independent values from it.
type Value uint64

// NewValue returns the root of all draws for one purpose.
func NewValue(seed uint64, purpose string) Value {
	hash := fnv.New64a()
	hash.Write([]byte(purpose))
	return Value(hash.Sum64()).Derive(int(seed)).Derive(0)
}

// Derive returns the value at key: output number key of a SplitMix64 generator seeded with value.
// Different keys give different results.
func (value Value) Derive(key int) Value {
	state := value + Value(key+1)*0x9e3779b97f4a7c15
	state = (state ^ state>>30) * 0xbf58476d1ce4e5b9
	state = (state ^ state>>27) * 0x94d049bb133111eb
	return state ^ state>>31
}

// ToFraction maps the value uniformly to [0, 1).
func (value Value) ToFraction() float64 { return float64(int64(value>>11)) / (1 << 53) }

// ToRange maps the value uniformly to the range from low to high.
func (value Value) ToRange(low, high float64) float64 {
	// The conversion forbids a fused multiply-add, so every architecture draws the same.
	return low + float64((high-low)*value.ToFraction())
}

// ToIndex maps the value uniformly to [0, count).
func (value Value) ToIndex(count int) int {
	index, _ := bits.Mul64(uint64(value), uint64(count))
	return int(index)
}

// Distribution draws an index with probability proportional to its weight.
type Distribution struct{ cumulativeWeights []float64 }

// NewDistribution returns the distribution of weights, whose sum must be positive.
func NewDistribution(weights []float64) Distribution {
	cumulativeWeights, sum := make([]float64, len(weights)), 0.0
	for index, weight := range weights {
		sum += weight
		cumulativeWeights[index] = sum
	}
	return Distribution{cumulativeWeights}
}

// ListZipfWeights returns (index + 1)^-exponent for each index below count.
func ListZipfWeights(count int, exponent float64) []float64 {
	weights := make([]float64, count)
	for index := range weights {
		weights[index] = math.Pow(float64(index+1), -exponent)
	}
	return weights
}

// DrawIndex maps value to an index.
func (distribution Distribution) DrawIndex(value Value) int {
	cumulative := distribution.cumulativeWeights
	target := value.ToFraction() * cumulative[len(cumulative)-1]
	return sort.Search(len(cumulative)-1, func(index int) bool { return cumulative[index] > target })
}

// Permutation is a pseudo-random bijection of [0, size) that needs no table.
type Permutation struct {
	size         int
	halfBitCount int
	roundKeys    [4]Value
}

// NewPermutation returns the permutation that value selects.
func NewPermutation(value Value, size int) Permutation {
	permutation := Permutation{size: size, halfBitCount: (bits.Len(uint(size)) + 1) / 2}
	for round := range permutation.roundKeys {
		permutation.roundKeys[round] = value.Derive(round)
	}
	return permutation
}

// GetElement returns the image of position, which must be below the size.
func (permutation *Permutation) GetElement(position int) int {
	var elements [1]int
	permutation.FillElements(elements[:], position)
	return elements[0]
}

// FillElements stores the images of the positions from first on, which must all be below the size.
// It applies a Feistel network on the enclosing power of four until each result is in range.
func (permutation *Permutation) FillElements(elements []int, first int) {
	for offset := range elements {
		elements[offset] = first + offset
	}
	permutation.applyNetwork(elements)
	for offset := range elements {
		for elements[offset] >= permutation.size {
			permutation.applyNetwork(elements[offset : offset+1])
		}
	}
}

// applyNetwork runs one round on all elements before the next, so that their multiplications overlap.
func (permutation *Permutation) applyNetwork(elements []int) {
	shift := uint(permutation.halfBitCount) % 64
	mask := 1<<shift - 1
	for _, key := range permutation.roundKeys {
		for offset, element := range elements {
			left, right := element>>shift, element&mask
			elements[offset] = right<<shift | (left ^ int(key.Derive(right))&mask)
		}
	}
}
