package quantization

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/privacy/noise"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func accumulateGradients(t testutil.T, settings Settings, gradients ...[]float32) *Accumulator {
	accumulator, err := NewAccumulator(settings.ParameterCount, settings.ClipNorm)
	testutil.RequireNoError(t, err)
	for _, gradient := range gradients {
		testutil.RequireNoError(t, accumulator.AddGradient(gradient))
	}
	return accumulator
}

// requireVector encodes a copy of accumulator, so that a test can add to the original.
func requireVector(t testutil.T, codec *Codec, accumulator *Accumulator, admittedCount int) []uint32 {
	vector := slices.Repeat([]uint32{math.MaxUint32}, codec.parameters.GetVectorLength())
	clone := testutil.Must(NewAccumulator(len(accumulator.gradientSum), accumulator.clipNorm))
	copy(clone.gradientSum, accumulator.gradientSum)
	clone.patientCount = accumulator.patientCount
	testutil.RequireNoError(t, codec.Encode(vector, clone, admittedCount))
	if clone.patientCount != 0 || !slices.Equal(clone.gradientSum, make([]int64, len(clone.gradientSum))) {
		t.Fatal("accumulator is not empty after Encode")
	}
	return vector
}

func generateGradient(random *rand.Rand, length int, magnitude float32) []float32 {
	gradient := make([]float32, length)
	for index := range gradient {
		gradient[index] = magnitude * (float32(random.Int32N(2001)-1000) / 1000)
	}
	return gradient
}

// computeAlignedGradient returns the unit gradient that the rotation concentrates most on coordinate 0.
func computeAlignedGradient(codec *Codec) []float64 {
	values := make([]float64, codec.parameters.GetVectorLength())
	values[0] = 1
	codec.rotation.applyInverse(values)
	gradient := values[:len(values)-1]
	norm := kernel.ComputeNorm(gradient)
	for index := range gradient {
		gradient[index] /= norm
	}
	return gradient
}

func TestZeroingOnePatientStaysWithinSensitivity(t *testing.T) {
	magnitudes := []float32{
		0,
		math.SmallestNonzeroFloat32,
		1e-25,
		1e-3,
		1,
		1e25,
		math.MaxFloat32,
		float32(math.Inf(1)),
		float32(math.NaN()),
	}
	rapid.Check(t, func(t *rapid.T) {
		settings := Settings{
			ParameterCount:  rapid.IntRange(1, 2100).Draw(t, "parameterCount"),
			ClipNorm:        drawLogUniform(t, "clipNorm", MinClipNorm, MaxClipNorm),
			NoiseMultiplier: 1,
			MaxCohortSize:   rapid.SampledFrom([]int{10, 1000, 3_000_000}).Draw(t, "maxCohortSize"),
		}
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		codec := NewCodec(requireParameters(t, settings, 4, 1), [SeedSize]byte{byte(random.Uint32())})
		accumulator := accumulateGradients(t, settings)

		// The other patients are up to a whole cohort, aligned so that the clamp applies.
		otherCount := rapid.SampledFrom([]int{0, 1, settings.MaxCohortSize - 5}).Draw(t, "otherCount")
		if settings.ParameterCount > 1 {
			otherSum := computeAlignedGradient(codec)
			for index := range otherSum {
				otherSum[index] *= float64(otherCount) * settings.ClipNorm
			}
			if !math.IsNaN(otherSum[0]) {
				testutil.RequireNoError(t, accumulator.AddClippedSum(otherSum, otherCount))
			}
		}
		before := requireVector(t, codec, accumulator, otherCount+5)
		for range 5 {
			gradient := generateGradient(random, settings.ParameterCount, magnitudes[random.IntN(len(magnitudes))])
			gradient[random.IntN(len(gradient))] = magnitudes[random.IntN(len(magnitudes))]
			testutil.RequireNoError(t, accumulator.AddGradient(gradient))
			after := requireVector(t, codec, accumulator, otherCount+5)
			difference := make([]float64, len(after))
			for index := range after {
				difference[index] = float64(int32(after[index])) - float64(int32(before[index]))
			}
			if distance := kernel.ComputeNorm(difference); !(distance <= float64(codec.parameters.Sensitivity)) {
				t.Fatalf("distance is %v, expected at most %d", distance, codec.parameters.Sensitivity)
			}
			before = after
		}
	})
}

func TestAddGradientClipsExtremeValues(t *testing.T) {
	for _, testCase := range []struct {
		clipNorm float64
		gradient []float32
		// expected is in clip norms.
		expected [2]float64
	}{
		{1, []float32{0.3, -0.4}, [2]float64{0.3, -0.4}},
		{1, []float32{3, -4}, [2]float64{0.6, -0.8}},
		{1, []float32{0, 0}, [2]float64{}},
		{1, []float32{1.5e38, 2e38}, [2]float64{0.6, 0.8}},
		{MinClipNorm, []float32{3e-20, 4e-20}, [2]float64{0.6, 0.8}},
		{1, []float32{1, float32(math.NaN())}, [2]float64{}},
		{1, []float32{1, float32(math.Inf(-1))}, [2]float64{}},
	} {
		accumulator := accumulateGradients(t, Settings{ParameterCount: 2, ClipNorm: testCase.clipNorm}, testCase.gradient)
		expectedCount := 1
		if value := float64(testCase.gradient[1]); math.IsNaN(value) || math.IsInf(value, 0) {
			expectedCount = 0
		}
		for index, expected := range testCase.expected {
			if actual := float64(accumulator.gradientSum[index]) / fixedPointOne; math.Abs(actual-expected) > 1e-7 ||
				accumulator.GetPatientCount() != expectedCount {
				t.Errorf("%+v: coordinate %d is %v and the count is %d", testCase, index, actual, accumulator.GetPatientCount())
			}
		}
		if accumulator.Reset(); accumulator.GetPatientCount() != 0 || !slices.Equal(accumulator.gradientSum, []int64{0, 0}) {
			t.Errorf("accumulator is %+v after Reset, expected zeros", accumulator)
		}
	}
}

func TestDecodeInvertsEncodeAroundBlockSizes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for exponent := 2; exponent <= 14; exponent++ {
		for parameterCount := 1<<exponent - 3; parameterCount <= 1<<exponent+1; parameterCount++ {
			settings := Settings{ParameterCount: parameterCount, ClipNorm: 250, NoiseMultiplier: 1, MaxCohortSize: 100}
			codec := NewCodec(requireParameters(t, settings, 4, 1), [SeedSize]byte{byte(exponent)})
			first, second := generateGradient(random, parameterCount, 1), generateGradient(random, parameterCount, 1)
			sum, err := codec.Decode(requireVector(t, codec, accumulateGradients(t, settings, first, second), 2))
			testutil.RequireNoError(t, err)
			for index := range first {
				if expected := float64(first[index] + second[index]); math.Abs(sum.Gradient[index]-expected) > 1e-3 {
					t.Fatalf("parameterCount %d: coordinate %d is %v, expected %v", parameterCount, index, sum.Gradient[index], expected)
				}
			}
			if math.Abs(sum.NoisedCount-2) > 1e-3 {
				t.Fatalf("parameterCount %d: count is %v, expected 2", parameterCount, sum.NoisedCount)
			}
		}
	}
}

func TestAddClippedSumAtEqualsThePaddedSum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		settings := ceilingSettings
		settings.ParameterCount = rapid.IntRange(1, 200).Draw(t, "parameterCount")
		offset := rapid.IntRange(0, settings.ParameterCount).Draw(t, "offset")
		values := rapid.SliceOfN(rapid.Float64Range(-1, 1), 0, settings.ParameterCount-offset).Draw(t, "values")
		padded := make([]float64, settings.ParameterCount)
		copy(padded[offset:], values)

		actual, expected := accumulateGradients(t, settings), accumulateGradients(t, settings)
		testutil.RequireNoError(t, actual.AddClippedSumAt(offset, values, len(values)))
		testutil.RequireNoError(t, expected.AddClippedSum(padded, len(values)))
		if !slices.Equal(actual.gradientSum, expected.gradientSum) || actual.GetPatientCount() != len(values) {
			t.Fatalf("accumulator is %+v, expected %+v", actual, expected)
		}
	})
}

func TestExtremeClientsDoNotWrapAround(t *testing.T) {
	const clientCount = 2000
	rapid.Check(t, func(t *rapid.T) {
		settings := ceilingSettings
		settings.ParameterCount = rapid.IntRange(8, 600).Draw(t, "parameterCount")
		settings.NoiseMultiplier = drawLogUniform(t, "noiseMultiplier", 2, 1e5)
		parameters := requireParameters(t, settings, clientCount, rapid.IntRange(1, 1000).Draw(t, "largestCount"))
		codec := NewCodec(parameters, [SeedSize]byte{rapid.Byte().Draw(t, "seed")})
		sign := rapid.SampledFrom([]float64{-1, 1}).Draw(t, "sign")

		// One client has the patients that the others, all of one size, leave over.
		smallCount := rapid.IntRange(1, settings.MaxCohortSize/clientCount).Draw(t, "smallCount")
		total := 0.0
		for _, group := range [][2]int{{clientCount - 1, smallCount}, {1, settings.MaxCohortSize - (clientCount-1)*smallCount}} {
			gradientSum, accumulator := computeAlignedGradient(codec), accumulateGradients(t, settings)
			for index := range gradientSum {
				gradientSum[index] *= sign * float64(group[1])
			}
			testutil.RequireNoError(t, accumulator.AddClippedSum(gradientSum, group[1]))
			total += float64(group[0]) * math.Abs(float64(int32(requireVector(t, codec, accumulator, group[1])[0])))
		}
		total += tailDeviations * float64(parameters.Sigma) * math.Sqrt(clientCount)
		if total > math.MaxInt32 || total < 0.5*math.MaxInt32 {
			t.Fatalf("extreme sum with noise is %v, expected the upper half of the int32 range", total)
		}
	})
}

// The noise has fresh keys, hence the limits of 7 standard deviations.
func TestNoisedSumHasChargedVariance(t *testing.T) {
	const clientCount, patientsPerClient = 2000, 1500
	settings := ceilingSettings
	settings.ParameterCount = 1500
	parameters := requireParameters(t, settings, clientCount, 100)
	codec := NewCodec(parameters, [SeedSize]byte{1})
	effective, err := parameters.ComputeEffectiveNoiseMultiplier(clientCount - 100)
	testutil.RequireNoError(t, err)
	// From the honest survivors' noise in sensitivities to all clients' noise in clip norms.
	deviation := effective * math.Sqrt(clientCount/(clientCount-100.0)) * float64(parameters.Sensitivity) / float64(parameters.Scale) *
		math.Sqrt(65) / 8

	// An empty sample carries the same noise as a full one.
	for _, sampledCount := range []int{0, patientsPerClient} {
		gradientSum, accumulator := make([]float64, settings.ParameterCount), accumulateGradients(t, settings)
		gradientSum[0] = float64(sampledCount)
		testutil.RequireNoError(t, accumulator.AddClippedSum(gradientSum, sampledCount))
		vector := requireVector(t, codec, accumulator, patientsPerClient)
		for index := range vector {
			vector[index] *= clientCount
		}
		for range clientCount {
			testutil.RequireNoError(t, noise.AddGaussian(vector, parameters.Sigma))
		}
		sum, err := codec.Decode(vector)
		testutil.RequireNoError(t, err)

		expected := float64(clientCount * sampledCount)
		if math.Abs(sum.Gradient[0]-expected) > 7*deviation || math.Abs(sum.NoisedCount-expected) > 7*sum.CountStandardDeviation {
			t.Errorf("coordinate 0 is %v and the count is %v, expected about %v", sum.Gradient[0], sum.NoisedCount, expected)
		}
		if math.Abs(sum.CountStandardDeviation/(8*deviation)-1) > 1e-9 {
			t.Errorf("CountStandardDeviation is %v, expected %v", sum.CountStandardDeviation, 8*deviation)
		}
		if sampledCount == 0 {
			length := float64(len(sum.Gradient))
			if actual := kernel.ComputeNorm(sum.Gradient) / math.Sqrt(length); math.Abs(actual/deviation-1) > 7/math.Sqrt(2*length) {
				t.Errorf("noise per coordinate is %v, expected %v", actual, deviation)
			}
		}
	}
}

// The digest pins the format: every architecture and every kernel must reproduce it.
func TestEncodingMatchesPinnedDigest(t *testing.T) {
	const expectedDigest = "bcf981d025d2f2d1621c44c56fe71dabf1f2aca5802c21b28708194422d7c8a3"
	random, hash := rand.New(rand.NewPCG(3, 3)), sha256.New()
	for _, parameterCount := range []int{1, 14, 300, 4095, 10_000, 100_000} {
		settings := Settings{parameterCount, 0.7, 9, 20_000, DefaultMaxDropout}
		codec := NewCodec(requireParameters(t, settings, 40, 3), [SeedSize]byte{31: 1})
		accumulator := accumulateGradients(t, settings, generateGradient(random, parameterCount, 1),
			generateGradient(random, parameterCount, 1e-3))
		vector := requireVector(t, codec, accumulator, 3)
		sum, err := codec.Decode(vector)
		testutil.RequireNoError(t, err)
		for _, data := range []any{codec.parameters.AppendCanonical(nil), vector, sum.Gradient, sum.NoisedCount, sum.CountStandardDeviation} {
			testutil.RequireNoError(t, binary.Write(hash, binary.LittleEndian, data))
		}
	}
	if digest := fmt.Sprintf("%x", hash.Sum(nil)); digest != expectedDigest {
		t.Errorf("digest is %s, expected %s", digest, expectedDigest)
	}
}

func TestInvalidInputIsRefusedWithoutChange(t *testing.T) {
	settings := Settings{ParameterCount: 2, ClipNorm: 1, NoiseMultiplier: 1, MaxCohortSize: 10}
	codec := NewCodec(requireParameters(t, settings, 4, 1), [SeedSize]byte{})
	accumulator, vector := accumulateGradients(t, settings, []float32{1, 0}), make([]uint32, 3)
	_, decodeError := codec.Decode(vector[:1])
	for _, testCase := range []struct {
		expected string
		err      error
	}{
		{"gradient length is 1", accumulator.AddGradient([]float32{1})},
		{"patient_count is -1", accumulator.AddClippedSum([]float64{0, 0}, -1)},
		{"patient_count is 1073741824", accumulator.AddClippedSum([]float64{0, 0}, MaxCohortSize)},
		{"clip_norm 1", accumulator.AddClippedSum([]float64{2.0001, 0}, 2)},
		{"clip_norm 1", accumulator.AddClippedSum([]float64{1e300, 0}, 2)},
		{"clip_norm 1", accumulator.AddClippedSum([]float64{1, 0}, 0)},
		{"gradient length is 1", accumulator.AddClippedSum([]float64{1}, 1)},
		{"offset -1", accumulator.AddClippedSumAt(-1, []float64{1}, 1)},
		{"offset 1 and length 2", accumulator.AddClippedSumAt(1, []float64{1, 0}, 1)},
		{"offset 3 and length 0", accumulator.AddClippedSumAt(3, nil, 1)},
		{"clip_norm 1", accumulator.AddClippedSumAt(1, []float64{1.001}, 1)},
		{"not finite", accumulator.AddClippedSum([]float64{math.NaN(), 0}, 2)},
		{"vector length is 2", codec.Encode(vector[:2], accumulator, 1)},
		{"admitted_count is 11", codec.Encode(vector, accumulator, 11)},
		{"admitted_count 0", codec.Encode(vector, accumulator, 0)},
		{"clip_norm 2", codec.Encode(vector, accumulateGradients(t, Settings{ParameterCount: 2, ClipNorm: 2}), 1)},
		{"vector length is 1", decodeError},
	} {
		if testCase.err == nil || !strings.Contains(testCase.err.Error(), testCase.expected) {
			t.Errorf("error is %v, expected it to contain %q", testCase.err, testCase.expected)
		}
	}
	if accumulator.GetPatientCount() != 1 || !slices.Equal(accumulator.gradientSum, []int64{fixedPointOne, 0}) || slices.Max(vector) != 0 {
		t.Errorf("accumulator %+v or vector %v changed", accumulator, vector)
	}
}

func BenchmarkCeilingRound(b *testing.B) {
	parameters := requireParameters(b, ceilingSettings, 2000, 100)
	codec := NewCodec(parameters, [SeedSize]byte{})
	gradient := generateGradient(rand.New(rand.NewPCG(4, 4)), parameters.ParameterCount, 1)
	accumulator := accumulateGradients(b, ceilingSettings, gradient)
	vector := requireVector(b, codec, accumulator, 1500)
	for name, run := range map[string]func() error{
		"NewCodec":    func() error { NewCodec(parameters, [SeedSize]byte{}); return nil },
		"AddGradient": func() error { return accumulator.AddGradient(gradient) },
		"Encode":      func() error { return codec.Encode(vector, accumulator, parameters.MaxCohortSize) },
		"Decode":      func() error { _, err := codec.Decode(vector); return err },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				testutil.RequireNoError(b, run())
			}
		})
	}
}

// BenchmarkEncodeCold encodes 1M parameters in buffers that together exceed the L3 cache.
func BenchmarkEncodeCold(b *testing.B) {
	settings := ceilingSettings
	settings.ParameterCount = 1_000_000
	codec := NewCodec(requireParameters(b, settings, 2000, 100), [SeedSize]byte{})
	var accumulators [8]*Accumulator
	var vectors [len(accumulators)][]uint32
	for index := range accumulators {
		accumulators[index] = accumulateGradients(b, settings)
		vectors[index] = requireVector(b, codec, accumulators[index], 1500)
	}
	for index := 0; b.Loop(); index = (index + 1) % len(accumulators) {
		testutil.RequireNoError(b, codec.Encode(vectors[index], accumulators[index], 1500))
	}
}
