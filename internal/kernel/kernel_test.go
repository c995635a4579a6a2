package kernel

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

// runWithEachSet runs a subtest or a sub-benchmark for each instruction set that the build and the CPU support.
func runWithEachSet[T interface{ Run(string, func(T)) bool }](parent T, body func(T)) {
	defer func() { activeSet = detectInstructionSet() }()
	for activeSet = portable; activeSet <= detectInstructionSet(); activeSet++ {
		parent.Run(activeSet.String(), body)
	}
}

// listLengths returns every length up to beyond two vectors, and those around larger block sizes.
func listLengths(blockLengths ...int) (lengths []int) {
	for length := range 35 {
		lengths = append(lengths, length)
	}
	for _, length := range append(blockLengths, 64, 128, 256, 512, 1024) {
		lengths = append(lengths, length-1, length, length+1)
	}
	return lengths
}

func drawSlice[Element any](length int, draw func() Element) []Element {
	elements := make([]Element, length)
	for index := range elements {
		elements[index] = draw()
	}
	return elements
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

// drawFloat mixes magnitudes below 2^40, ties and both zeros.
func drawFloat(random *rand.Rand) float64 {
	switch value := random.NormFloat64(); random.IntN(8) {
	case 0:
		return math.Copysign(0, value)
	case 1:
		return math.Round(value*1000) + 0.5
	default:
		return math.Ldexp(value, random.IntN(70)-35)
	}
}

// requireIdentical compares the bits of floats, so that the two zeros differ.
func requireIdentical[Element comparable](t *testing.T, label string, actual, expected []Element) {
	t.Helper()
	for index := range expected {
		isIdentical := actual[index] == expected[index]
		if value, isFloat := any(actual[index]).(float64); isFloat {
			isIdentical = math.Float64bits(value) == math.Float64bits(any(expected[index]).(float64))
		}
		if !isIdentical {
			t.Fatalf("%s: element %d of %d is %v, expected %v", label, index, len(expected), actual[index], expected[index])
		}
	}
}

// checkElementwise compares apply with its definition for one element, on an
// unaligned range of a longer slice whose other elements must not change.
func checkElementwise[Output comparable, Input any](
	t *testing.T, label string, outputs []Output, inputs []Input, apply func([]Output, []Input), define func(Output, Input) Output,
) {
	t.Helper()
	for _, length := range listLengths() {
		for _, start := range []int{0, 1, 7} {
			actual, expected := slices.Clone(outputs[:start+length+32]), slices.Clone(outputs[:start+length+32])
			for index := start; index < start+length; index++ {
				expected[index] = define(expected[index], inputs[index])
			}
			apply(actual[start:][:length], inputs[start:][:length])
			requireIdentical(t, fmt.Sprintf("%s, start %d, length %d", label, start, length), actual, expected)
		}
	}
}

func TestElementwiseKernelsMatchDefinitions(t *testing.T) {
	const length, factor, clamp = 1100, -1.7, 1 << 20
	random := newRandom()
	words, otherWords := drawSlice(length, random.Uint32), drawSlice(length, random.Uint32)
	integers := drawSlice(length, func() int64 { return int64(random.Uint64()) >> random.IntN(64) })
	doubles := drawSlice(length, func() float64 { return drawFloat(random) })
	largeDoubles := append([]float64{-0x1p63, 0x1p63 - 1024, 0x1p31, -0x1p31, 0x3p31, 0x1p32 - 0.5, 0.5 - 0x1p52},
		drawSlice(length, func() float64 { return math.Ldexp(random.Float64()-0.5, random.IntN(65)) })...)
	singles := drawSlice(length, func() float32 { return float32(drawFloat(random)) })
	runWithEachSet(t, func(t *testing.T) {
		checkElementwise(t, "AddVector", words, otherWords, AddVector, func(sum, addend uint32) uint32 { return sum + addend })
		checkElementwise(t, "AddTruncated of float32", integers, singles,
			func(sum []int64, values []float32) { AddTruncated(sum, values, factor) },
			func(sum int64, value float32) int64 { return sum + int64(math.Trunc(float64(value)*factor)) })
		checkElementwise(t, "AddTruncated of float64", integers, doubles,
			func(sum []int64, values []float64) { AddTruncated(sum, values, factor) },
			func(sum int64, value float64) int64 { return sum + int64(math.Trunc(value*factor)) })
		checkElementwise(t, "AddTruncated up to the range of int64", integers, largeDoubles,
			func(sum []int64, values []float64) { AddTruncated(sum, values, 1) },
			func(sum int64, value float64) int64 { return sum + int64(value) })
		checkElementwise(t, "ConvertFixedPoint", doubles, integers,
			func(values []float64, sum []int64) { ConvertFixedPoint(values, sum, factor) },
			func(_ float64, sum int64) float64 { return float64(sum) * factor })
		checkElementwise(t, "QuantizeValues", words, doubles,
			func(vector []uint32, values []float64) { QuantizeValues(vector, values, clamp) },
			func(_ uint32, value float64) uint32 {
				return uint32(int32(math.RoundToEven(min(max(value, -clamp), clamp))))
			})
		checkElementwise(t, "DequantizeValues", doubles, words,
			func(values []float64, vector []uint32) { DequantizeValues(values, vector, factor) },
			func(_ float64, word uint32) float64 { return float64(int32(word)) * factor })
		checkElementwise(t, "ScaleWithSigns", doubles, words,
			func(values []float64, words []uint32) {
				signs := make([]byte, (len(words)+7)/8)
				for index, word := range words {
					signs[index/8] |= byte(word % 2 << (index % 8))
				}
				ScaleWithSigns(values, signs, factor)
			},
			func(value float64, word uint32) float64 { return value * factor * (1 - 2*float64(word%2)) })
	})
}

func checkNorm[Value Float](t *testing.T) {
	random := newRandom()
	for _, length := range listLengths() {
		values := drawSlice(length, func() Value { return Value(random.NormFloat64()) })
		var lanes [normLaneCount]float64
		for index, value := range values {
			lanes[index%normLaneCount] += float64(float64(value) * float64(value))
		}
		squaredNorm := 0.0
		for _, lane := range lanes {
			squaredNorm += lane
		}
		if norm := ComputeNorm(values); norm != math.Sqrt(squaredNorm) {
			t.Errorf("norm of %d values is %v, expected %v", length, norm, math.Sqrt(squaredNorm))
		}
	}
	for index := range 35 {
		for _, special := range []float64{math.NaN(), math.Inf(-1)} {
			values := make([]Value, 35)
			if values[index] = Value(special); ComputeNorm(values) <= math.MaxFloat64 {
				t.Errorf("norm with %v at index %d is finite", special, index)
			}
		}
	}
}

func TestComputeNormMatchesDefinition(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		checkNorm[float32](t)
		checkNorm[float64](t)
	})
}

func TestComparisonsMatchDefinitions(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		random := newRandom()
		for _, length := range listLengths() {
			first, second := drawSlice(length, random.Uint32), drawSlice(length, random.Uint32)
			var lanes, differenceLanes [normLaneCount]float64
			expectedCount := 0
			for index := range first {
				if random.IntN(3) == 0 {
					second[index] = first[index]
					expectedCount++
				}
				value, difference := float64(int32(first[index])), float64(int32(first[index]-second[index]))
				lanes[index%normLaneCount] += float64(value * value)
				differenceLanes[index%normLaneCount] += float64(difference * difference)
			}
			requireIdentical(t, fmt.Sprint("results for length ", length),
				[]float64{SumSquaredDifferences(first, nil), SumSquaredDifferences(first, second), float64(CountEqual(first, second))},
				[]float64{sumLanes(&lanes), sumLanes(&differenceLanes), float64(expectedCount)})
		}
	})
}

func TestTransformHadamardMatchesMatrix(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		random := newRandom()
		for length := 1; length <= 512; length *= 2 {
			values, expected := drawSlice(length, func() float64 { return float64(1 + random.IntN(1<<20)) }), make([]float64, length)
			for row := range expected {
				for column, value := range values {
					expected[row] += value * float64(1-2*(bits.OnesCount(uint(row&column))%2))
				}
			}
			TransformHadamard(values)
			requireIdentical(t, "transform", values, expected)
		}
	})
}

func TestTransformHadamardRoundsAsRadix2(t *testing.T) {
	random := newRandom()
	for length := 1; length <= 32*4096; length *= 2 {
		input := drawSlice(length+2, func() float64 { return drawFloat(random) })
		expected := slices.Clone(input)
		for stride, values := 1, expected[1:]; stride < length; stride *= 2 {
			for index := range length {
				if index&stride == 0 {
					values[index], values[index+stride] = values[index]+values[index+stride], values[index]-values[index+stride]
				}
			}
		}
		runWithEachSet(t, func(t *testing.T) {
			actual := slices.Clone(input)
			TransformHadamard(actual[1:][:length])
			requireIdentical(t, "transform", actual, expected)
			for partLength := max(1, length/256); partLength <= length; partLength *= 2 {
				copy(actual, input)
				for part := range slices.Chunk(actual[1:][:length], partLength) {
					TransformHadamard(part)
				}
				FinishHadamard(actual[1:][:length], partLength)
				requireIdentical(t, fmt.Sprint("parts of ", partLength), actual, expected)
			}
		})
	}
}

func drawAliasTable(random *rand.Rand, firstEdgeBucket, binBits uint8) *AliasTable {
	drawByte := func() uint8 { return uint8(random.Uint32()) }
	return &AliasTable{[256]uint8(drawSlice(256, drawByte)), [256]uint8(drawSlice(256, drawByte)), firstEdgeBucket, binBits}
}

func TestDrawSamplesMatchesDefinitionForEveryBucketAndLevel(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		random := newRandom()
		for _, table := range []*AliasTable{drawAliasTable(random, 0, 1), drawAliasTable(random, 100, 0), drawAliasTable(random, 241, 12), drawAliasTable(random, 255, 23)} {
			var buckets, levels []uint8
			samples, bitmap := drawSlice(1<<16, random.Uint32), drawSlice(1<<16/DrawGroupLength, random.Uint64)
			expectedSamples, expectedBitmap := make([]uint32, len(samples)), make([]uint64, len(bitmap))
			for index, selector := range random.Perm(len(samples)) {
				bucket, level := uint8(selector>>8), uint8(selector)
				buckets, levels = append(buckets, bucket), append(levels, level)
				bin := uint32(table.Aliases[bucket])
				if level < table.Thresholds[bucket] {
					bin = uint32(bucket)
				}
				if word := samples[index]; word < 1<<31 {
					expectedSamples[index] = bin<<table.BinBits + word>>(31-table.BinBits)
				} else {
					expectedSamples[index] = -(1 + bin<<table.BinBits + (math.MaxUint32-word)>>(31-table.BinBits))
				}
				if bucket >= table.FirstEdgeBucket {
					expectedBitmap[index/64] |= 1 << (index % 64)
				}
			}
			table.DrawSamples(samples, bitmap, buckets, levels)
			requireIdentical(t, "samples", samples, expectedSamples)
			requireIdentical(t, "edgeBitmap", bitmap, expectedBitmap)
		}
	})
}

func TestInvalidLengthsPanic(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		for name, call := range map[string]func(){
			"AddVector":         func() { AddVector(make([]uint32, 32), make([]uint32, 31, 32)) },
			"AddMasks":          func() { AddMasks(make([]uint32, 32), 0, make([]byte, SeedSize+1, 2*SeedSize)) },
			"ScaleWithSigns":    func() { ScaleWithSigns(make([]float64, 32), make([]byte, 3, 4), 1) },
			"TransformHadamard": func() { TransformHadamard(make([]float64, 96)) },
			"DrawSamples": func() {
				new(AliasTable).DrawSamples(make([]uint32, 64), []uint64{0}, make([]uint8, 64), make([]uint8, 63, 64))
			},
		} {
			func() {
				defer func() {
					if recover() == nil {
						t.Errorf("%s returned, expected a panic", name)
					}
				}()
				call()
			}()
		}
	})
}

// BenchmarkKernels uses the lengths of a study with 100,000 parameters.
func BenchmarkKernels(b *testing.B) {
	const length, blockLength, batchLength, seedCount = 100_000, 65536, 4096, 19
	random := newRandom()
	vector, addend, sum := make([]uint32, length), drawSlice(length, random.Uint32), make([]int64, length)
	values, gradient := make([]float64, length), drawSlice(length, random.Float32)
	randomBytes := drawSlice(blockLength/8, func() byte { return byte(random.Uint32()) })
	aliasTable, bitmap := drawAliasTable(random, 250, 12), make([]uint64, batchLength/DrawGroupLength)
	for _, kernel := range []struct {
		name         string
		elementCount int
		run          func()
	}{
		{"AddMasks", seedCount * length, func() { AddMasks(vector, 0, randomBytes[:seedCount*SeedSize]) }},
		{"AddVector", length, func() { AddVector(vector, addend) }},
		{"TransformHadamard", blockLength, func() { TransformHadamard(values[:blockLength]) }},
		{"ScaleWithSigns", blockLength, func() { ScaleWithSigns(values[:blockLength], randomBytes, 1) }},
		{"ConvertFixedPoint", blockLength, func() { ConvertFixedPoint(values[:blockLength], sum[:blockLength], 1) }},
		{"QuantizeValues", blockLength, func() { QuantizeValues(vector[:blockLength], values[:blockLength], 1000) }},
		{"DequantizeValues", length, func() { DequantizeValues(values, addend, 1) }},
		{"ComputeNorm", length, func() { ComputeNorm(gradient) }},
		{"AddTruncated", length, func() { AddTruncated(sum, gradient, 1000) }},
		{"DrawSamples", batchLength, func() {
			aliasTable.DrawSamples(vector[:batchLength], bitmap, randomBytes[:batchLength], randomBytes[batchLength:])
		}},
	} {
		b.Run(kernel.name, func(b *testing.B) {
			runWithEachSet(b, func(b *testing.B) {
				for b.Loop() {
					kernel.run()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(kernel.elementCount), "ns/element")
			})
		})
	}
}
