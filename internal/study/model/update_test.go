package model

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestSchedulesMatchDefinitions(t *testing.T) {
	const stepCount, warmupStepCount = 104, 4
	for schedule, computeFactor := range map[Schedule]func(progress float64) float64{
		ConstantSchedule: func(float64) float64 { return 1 },
		LinearSchedule:   func(progress float64) float64 { return 1 - progress },
		CosineSchedule:   func(progress float64) float64 { return (1 + math.Cos(math.Pi*progress)) / 2 },
	} {
		update := Update{Optimizer: plainSGD, Schedule: schedule, StepCount: stepCount, WarmupStepCount: warmupStepCount}
		for update.Step = 1; update.Step <= stepCount; update.Step++ {
			expected := float64(update.Step) / warmupStepCount
			if update.Step > warmupStepCount {
				expected = computeFactor(float64(update.Step-warmupStepCount-1) / (stepCount - warmupStepCount))
			}
			if rate := update.ComputeLearningRate(); math.Abs(rate-expected) > 1e-14 {
				t.Errorf("schedule %d: the rate of step %d is %v, expected %v", schedule, update.Step, rate, expected)
			}
		}
	}
}

func TestWeightDecayBypassesMoments(t *testing.T) {
	for _, optimizer := range []Optimizer{plainSGD, momentumSGD, defaultAdam} {
		sum := quantization.Sum{Gradient: []float64{2}}
		plain, plainState, _ := optimizer.ApplyUpdate(buildVectorModel(t, 8), nil, sum)
		optimizer.WeightDecay = 0.25
		decayed, decayedState, err := optimizer.ApplyUpdate(buildVectorModel(t, 8), nil, sum)
		if expected := float64(plain.weights[0]) - 2*optimizer.LearningRate; err != nil ||
			math.Abs(float64(decayed.weights[0])-expected) > 1e-6 || !bytes.Equal(plainState, decayedState) {
			t.Errorf("%+v: the weights are %v with error %v, expected %v and the same state", optimizer, decayed, err, expected)
		}
	}
}

func TestLastVersionIsMeanOfLatestWeights(t *testing.T) {
	// Step n leads to the weight n. Each case has the AverageStepCount of each step.
	for _, testCase := range []struct {
		averageStepCounts [6]uint64
		expectedWeight    float32
	}{
		{[6]uint64{}, 6},
		{[6]uint64{4, 4, 4, 4, 4, 4}, 4.5},
		{[6]uint64{6, 6, 6, 6, 6, 6}, 3.5},
		{[6]uint64{1, 1, 1, 6, 6, 6}, 5},
		{[6]uint64{6, 6, 6, 2, 2, 2}, 5.5},
		{[6]uint64{6, 6, 6, 6, 3, 3}, 5.5},
		{[6]uint64{6, 6, 6, 6, 6, 1}, 6},
	} {
		version := buildZeroVersion(1)
		for index, averageStepCount := range testCase.averageStepCounts {
			update := Update{Optimizer: plainSGD, Step: uint64(index + 1), StepCount: 6, AverageStepCount: averageStepCount}
			version = testutil.Must(update.ComputeNextVersion(version, quantization.Sum{Gradient: []float64{-1}}, 1))
			expected := float32(update.Step)
			if update.Step == update.StepCount {
				expected = testCase.expectedWeight
			}
			if weight := version.Weights.weights[0]; weight != expected {
				t.Errorf("%v: the weight after step %d is %v, expected %v", testCase.averageStepCounts, update.Step, weight, expected)
			}
		}
	}
}

// runUpdates continues each step from the stored bytes alone, as a successor does, and checks each step that clients apply.
func runUpdates(t *testing.T, update Update) Version {
	const parameterCount = MaxExactParameterCount + 100
	random, version := rand.New(rand.NewPCG(1, 2)), buildZeroVersion(parameterCount)
	for update.Step = 1; update.Step <= update.StepCount; update.Step++ {
		stored := Version{Weights: testutil.Must(DecodeSafetensors(version.File)), File: version.File, OptimizerState: version.OptimizerState}
		version = testutil.Must(update.ComputeNextVersion(stored, drawSum(random, parameterCount, 1), 1))
		if version.Step != nil && !bytes.Equal(testutil.Must(ApplyStep(stored.File, version.Step)), version.File) {
			t.Errorf("step %d does not lead to its version's file", update.Step)
		}
	}
	return version
}

func TestUntunedUpdateHasOptimizersBytes(t *testing.T) {
	for name, optimizer := range optimizersByName {
		updated := runUpdates(t, Update{Optimizer: optimizer, StepCount: 3, AverageStepCount: 1})
		random, expected := rand.New(rand.NewPCG(1, 2)), buildZeroVersion(updated.Weights.GetParameterCount())
		for range 3 {
			expected = testutil.Must(optimizer.ComputeNextVersion(expected, drawSum(random, expected.Weights.GetParameterCount(), 1), 1))
		}
		if !bytes.Equal(updated.File, expected.File) || !bytes.Equal(updated.OptimizerState, expected.OptimizerState) {
			t.Errorf("%s: the update and the optimizer give different bytes", name)
		}
	}
}

func TestTunedVersionsAreStable(t *testing.T) {
	for name, expected := range map[string]string{"sgd": "10c62e4963475303", "momentum": "f0a380fcd4568462", "adam": "0ded06f6f900080e"} {
		update := Update{Optimizer: optimizersByName[name], Schedule: CosineSchedule, StepCount: 8, WarmupStepCount: 2, AverageStepCount: 3}
		update.Optimizer.WeightDecay = 0.5
		hash := sha256.Sum256(runUpdates(t, update).File)
		if digest := fmt.Sprintf("%x", hash[:8]); digest != expected {
			t.Errorf("%s: the last version's hash starts with %s, expected %s", name, digest, expected)
		}
	}
}

func FuzzAveragingState(f *testing.F) {
	update, sum := Update{Optimizer: defaultAdam, Step: 1, StepCount: 3, AverageStepCount: 3}, quantization.Sum{Gradient: []float64{1}}
	state := testutil.Must(update.ComputeNextVersion(buildZeroVersion(1), sum, 1)).OptimizerState
	f.Add(state)
	f.Add(state[:averagingHeaderSize+1])
	f.Fuzz(func(t *testing.T, state []byte) {
		last, update := buildZeroVersion(1), update
		last.OptimizerState, update.Step = state, 3
		if _, err := update.ComputeNextVersion(last, sum, 1); err != nil && !errors.Is(err, ErrCorruptState) {
			t.Errorf("error is %v, expected ErrCorruptState", err)
		}
	})
}
