package model

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var optimizersByName = map[string]Optimizer{
	"sgd":      {Algorithm: SGD, LearningRate: 0.01, FixedDivisor: 10},
	"momentum": {Algorithm: SGD, LearningRate: 0.01, FixedDivisor: 10, Momentum: 0.9},
	"adam":     {Algorithm: Adam, LearningRate: 0.01, FixedDivisor: 10, Beta1: DefaultBeta1, Beta2: DefaultBeta2, Epsilon: DefaultEpsilon},
}

func buildZeroVersion(parameterCount int) Version {
	weights := testutil.Must(New([]Tensor{{Name: "w", Shape: []int{parameterCount}}}))
	return Version{Weights: weights, File: weights.EncodeSafetensors()}
}

// drawSum adds noise of deviation 1 to signal times a fixed pattern. It uses only exactly rounded operations.
func drawSum(random *rand.Rand, parameterCount int, signal float64) quantization.Sum {
	gradient := make([]float64, parameterCount)
	for index := range gradient {
		noise := -6.0
		for range 12 {
			noise += random.Float64()
		}
		gradient[index] = noise + float64(signal*float64(index%7-3)/3)
	}
	return quantization.Sum{Gradient: gradient}
}

func sumSquaredDistances(first, second []float32) (sum float64) {
	for index, value := range first {
		distance := float64(value) - float64(second[index])
		sum += distance * distance
	}
	return sum
}

func subtractWeights(next, last *Model) []float32 {
	differences := slices.Clone(next.weights)
	for index, value := range last.weights {
		differences[index] -= value
	}
	return differences
}

// The noise's variance is measured, as half the squared distance between two exact runs with independent noise.
func TestRoundingAddsLittleToTheNoise(t *testing.T) {
	const parameterCount, roundCount = 20*blockLength + 100, 16
	for name, optimizer := range optimizersByName {
		for _, signal := range []float64{0, 3, 100} {
			t.Run(fmt.Sprint(name, "/", signal), func(t *testing.T) {
				t.Parallel()
				random, rounded := rand.New(rand.NewPCG(1, 2)), buildZeroVersion(parameterCount)
				exact, other := rounded, rounded
				advance := func(version *Version, sum quantization.Sum) (step []float32) {
					weights, state, err := optimizer.ApplyUpdate(version.Weights, version.OptimizerState, sum)
					testutil.RequireNoError(t, err)
					step, *version = subtractWeights(weights, version.Weights), Version{Weights: weights, OptimizerState: state}
					return step
				}
				var errorVariance, noiseVariance float64
				for round := range roundCount {
					sum := drawSum(random, parameterCount, signal)
					next := testutil.Must(optimizer.ComputeNextVersion(rounded, sum, 1))
					if !bytes.Equal(testutil.Must(ApplyStep(rounded.File, next.Step)), next.File) {
						t.Fatalf("round %d: the step does not lead to the file", round)
					}
					exactStep, otherStep := advance(&exact, sum), advance(&other, drawSum(random, parameterCount, signal))
					errorVariance += sumSquaredDistances(subtractWeights(next.Weights, rounded.Weights), exactStep)
					noiseVariance += sumSquaredDistances(otherStep, exactStep) / 2
					rounded = next
				}
				stepShare := errorVariance / noiseVariance
				modelShare := 2 * sumSquaredDistances(rounded.Weights.weights, exact.Weights.weights) /
					sumSquaredDistances(other.Weights.weights, exact.Weights.weights)
				t.Logf("error %.3f%% of a step and %.3f%% of the model; %.1f bits of step and %.1f of state", 100*stepShare, 100*modelShare,
					8*float64(len(rounded.Step))/parameterCount, 8*float64(len(rounded.OptimizerState))/parameterCount)
				if !(stepShare < 0.002 && modelShare < 0.002) {
					t.Errorf("the rounding adds %v to the noise of a step and %v to that of the model, expected under 0.002", stepShare, modelShare)
				}
			})
		}
	}
}

func TestStepOfNoiseHasSixBitsAndTheSameBytesEverywhere(t *testing.T) {
	const parameterCount = 40 * blockLength
	hash := sha256.New()
	for _, name := range []string{"adam", "momentum", "sgd"} {
		random, version := rand.New(rand.NewPCG(3, 4)), buildZeroVersion(parameterCount)
		for range 3 {
			version = testutil.Must(optimizersByName[name].ComputeNextVersion(version, drawSum(random, parameterCount, 0), 1))
		}
		hash.Write(slices.Concat(version.File, version.Step, version.OptimizerState))
		if bitCount := 8 * float64(len(version.Step)) / parameterCount; name == "sgd" && bitCount > 6.1 {
			t.Errorf("the step has %v bits a parameter, expected 6", bitCount)
		}
	}
	if actual, expected := fmt.Sprintf("%x", hash.Sum(nil)[:8]), "0a83116f1e194052"; actual != expected {
		t.Errorf("the versions have hash %s, expected %s", actual, expected)
	}
}

func TestUpdateIsExactWhereLevelsCannotHoldIt(t *testing.T) {
	const parameterCount = MaxExactParameterCount + 1
	for name, testCase := range map[string]struct {
		parameterCount    int
		signal, deviation float64
	}{
		"small model":  {MaxExactParameterCount, 0, 1},
		"no noise":     {parameterCount, 1, 0},
		"large signal": {parameterCount, 1e7, 1},
		"overflow":     {parameterCount, 3e38, 1e28},
	} {
		optimizer := Optimizer{Algorithm: SGD, LearningRate: 2, FixedDivisor: 1, Momentum: 0.5}
		last, sum := buildZeroVersion(testCase.parameterCount), drawSum(rand.New(rand.NewPCG(5, 6)), testCase.parameterCount, testCase.signal)
		next := testutil.Must(optimizer.ComputeNextVersion(last, sum, testCase.deviation))
		weights, state, err := optimizer.ApplyUpdate(last.Weights, nil, sum)
		testutil.RequireNoError(t, err)
		if next.Step != nil || !bytes.Equal(next.File, weights.EncodeSafetensors()) ||
			!bytes.Equal(testutil.Must(ExpandState(next.OptimizerState, testCase.parameterCount)), state) {
			t.Errorf("%s: the version has a step of %d bytes, or differs from the exact update", name, len(next.Step))
		}
	}
}

func TestVersionAfterAFileWithAnotherHeaderHasNoStep(t *testing.T) {
	last := buildZeroVersion(2 * MaxExactParameterCount)
	sum := drawSum(rand.New(rand.NewPCG(7, 8)), 2*MaxExactParameterCount, 0)
	expected := testutil.Must(optimizersByName["sgd"].ComputeNextVersion(last, sum, 1))
	last.File = bytes.Replace(last.File, []byte(`"dtype":"F32","shape":[8192]`), []byte(`"shape":[8192],"dtype":"F32"`), 1)
	if next := testutil.Must(optimizersByName["sgd"].ComputeNextVersion(last, sum, 1)); next.Step != nil || !bytes.Equal(next.File, expected.File) {
		t.Errorf("the version has a step of %d bytes, or other weights than after a canonical file", len(next.Step))
	}
}

func TestExpandedStateContinuesAsTheRoundedOne(t *testing.T) {
	const parameterCount = MaxExactParameterCount + 1
	for name, optimizer := range optimizersByName {
		sum := drawSum(rand.New(rand.NewPCG(9, 10)), parameterCount, 1)
		rounded := testutil.Must(optimizer.ComputeNextVersion(buildZeroVersion(parameterCount), sum, 1))
		expanded := rounded
		expanded.OptimizerState = testutil.Must(ExpandState(rounded.OptimizerState, parameterCount))
		if expanded.OptimizerState[0] != exactStateVersion || !bytes.Equal(testutil.Must(optimizer.ComputeNextVersion(rounded, sum, 1)).File,
			testutil.Must(optimizer.ComputeNextVersion(expanded, sum, 1)).File) {
			t.Errorf("%s: the expanded state has format version %d, or leads to another version", name, expanded.OptimizerState[0])
		}
	}
}

func TestVersionDoesNotDependOnTheWorkers(t *testing.T) {
	const parameterCount = 2*minWorkerLength + 7
	last, sum := buildZeroVersion(parameterCount), drawSum(rand.New(rand.NewPCG(5, 6)), parameterCount, 0)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	expected := testutil.Must(defaultAdam.ComputeNextVersion(last, sum, 1))
	runtime.GOMAXPROCS(4)
	next := testutil.Must(defaultAdam.ComputeNextVersion(last, sum, 1))
	if !bytes.Equal(testutil.Must(ApplyStep(last.File, next.Step)), expected.File) || !bytes.Equal(next.File, expected.File) ||
		!bytes.Equal(next.OptimizerState, expected.OptimizerState) {
		t.Error("two workers compute another version than one")
	}
}

func FuzzApplyStep(f *testing.F) {
	const parameterCount = blockLength + 3
	file, target := buildZeroVersion(parameterCount).File, make([]float32, parameterCount)
	target[1], target[blockLength] = 5, 1e30
	f.Add(encodeStep(nil, target, repeatDeviation(1)), uint16(70), uint16(2100))
	f.Fuzz(func(t *testing.T, step []byte, start, length uint16) {
		_, _ = ExpandState(append(optimizerState{algorithm: SGD}.encodeHeader(roundedStateVersion), step...), parameterCount)
		_, _ = CountStepValues(bytes.NewReader(step), len(step))
		whole, err := ApplyStep(file, step)
		if err != nil {
			return
		}
		table := testutil.Must(ParseStepTable(step[:min(len(step), BoundStepTableSize(len(file)))], len(step), len(file)))
		part := table.AlignRange(len(file), Range{min(int(start), len(file)), min(int(start)+int(length), len(file))})
		data, levels := slices.Clone(file[part.Start:part.End]), table.FindLevels(len(file), part)
		if table.ApplyLevels(len(file), part.Start, data, step[levels.Start:levels.End]); !bytes.Equal(data, whole[part.Start:part.End]) {
			t.Fatalf("range %v differs from that of the whole file", part)
		}
	})
}

func BenchmarkStep(b *testing.B) {
	const parameterCount = 1_000_000
	sum := drawSum(rand.New(rand.NewPCG(1, 2)), parameterCount, 0)
	for name, optimizer := range optimizersByName {
		last := testutil.Must(optimizer.ComputeNextVersion(buildZeroVersion(parameterCount), sum, 1))
		b.Run(name+"/exact", func(b *testing.B) {
			state := testutil.Must(ExpandState(last.OptimizerState, parameterCount))
			for b.Loop() {
				weights, _, _ := optimizer.ApplyUpdate(last.Weights, state, sum)
				weights.EncodeSafetensors()
			}
		})
		b.Run(name+"/rounded", func(b *testing.B) {
			for b.Loop() {
				testutil.Must(optimizer.ComputeNextVersion(last, sum, 1))
			}
		})
		b.Run(name+"/apply", func(b *testing.B) {
			for b.Loop() {
				testutil.Must(ApplyStep(last.File, last.Step))
			}
		})
	}
}
