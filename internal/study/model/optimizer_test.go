package model

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var (
	plainSGD    = Optimizer{Algorithm: SGD, LearningRate: 1}
	momentumSGD = Optimizer{Algorithm: SGD, LearningRate: 0.1, Momentum: 0.9}
	defaultAdam = Optimizer{Algorithm: Adam, LearningRate: 0.1, Beta1: DefaultBeta1, Beta2: DefaultBeta2, Epsilon: DefaultEpsilon}
)

func buildVectorModel(t testutil.T, weights ...float32) *Model {
	return requireModel(t, Tensor{Name: "weight", Shape: []int{len(weights)}, Values: weights})
}

func TestStepsMatchDefinitions(t *testing.T) {
	// The gradients are 2 and then -1. Adam's second step has m = 0.08 and v = 0.004996.
	for _, testCase := range []struct {
		optimizer       Optimizer
		expectedWeights [2]float64
	}{
		{plainSGD, [2]float64{-1, 0}},
		{momentumSGD, [2]float64{0.8, 0.72}},
		{defaultAdam, [2]float64{0.9, 0.9 - 0.1*(0.08/0.19)/math.Sqrt(0.004996/0.001999)}},
	} {
		model, state := buildVectorModel(t, 1), []byte(nil)
		for step, gradientSum := range []float64{20, -10} {
			previousWeight, previousState := model.GetWeights()[0], slices.Clone(state)
			nextModel, nextState, err := testCase.optimizer.ApplyUpdate(model, state,
				quantization.Sum{Gradient: []float64{gradientSum}, NoisedCount: 10})
			testutil.RequireNoError(t, err)
			if model.GetWeights()[0] != previousWeight || !bytes.Equal(state, previousState) {
				t.Errorf("%+v: step %d modified its arguments", testCase.optimizer, step)
			}
			model, state = nextModel, nextState
			if weight := float64(model.GetTensors()[0].Values[0]); math.Abs(weight-testCase.expectedWeights[step]) > 1e-6 {
				t.Errorf("%+v: weight after step %d is %v, expected %v", testCase.optimizer, step, weight, testCase.expectedWeights[step])
			}
		}
	}
}

func TestDivisorIsPublicOrNoised(t *testing.T) {
	for _, testCase := range []struct{ fixedDivisor, noisedCount, countDeviation, expectedDivisor float64 }{
		{0, 50, 8, 50}, {0, 0.001, 8, 8}, {0, -50, 8, 8}, {0, 0, 0.1, 1}, {4, 50, 8, 4},
	} {
		optimizer := plainSGD
		optimizer.FixedDivisor = testCase.fixedDivisor
		model, _, err := optimizer.ApplyUpdate(buildVectorModel(t, 0), nil,
			quantization.Sum{Gradient: []float64{-1}, NoisedCount: testCase.noisedCount, CountStandardDeviation: testCase.countDeviation})
		testutil.RequireNoError(t, err)
		if weight := model.GetWeights()[0]; weight != float32(1/testCase.expectedDivisor) {
			t.Errorf("%+v: divisor is %v", testCase, 1/weight)
		}
	}
}

func TestOverflowSaturates(t *testing.T) {
	for _, optimizer := range []Optimizer{momentumSGD, defaultAdam} {
		optimizer.LearningRate, optimizer.FixedDivisor = 1e30, 1e-30
		model, state := buildVectorModel(t, 0, 0), []byte(nil)
		for range 3 {
			var err error
			model, state, err = optimizer.ApplyUpdate(model, state, quantization.Sum{Gradient: []float64{1e38, -1e38}})
			testutil.RequireNoError(t, err)
			_, err = DecodeSafetensors(model.EncodeSafetensors())
			testutil.RequireNoError(t, err)
		}
	}
}

// The digest pins the arithmetic and both formats on every architecture.
func TestVersionsMatchPinnedDigest(t *testing.T) {
	const expectedDigest = "d28d1d5803593144a115a4cd1862f50d1278f6af24081dd59396b2ff7a54ed57"
	random, hash := rand.New(rand.NewPCG(1, 1)), sha256.New()
	for _, optimizer := range []Optimizer{plainSGD, momentumSGD, defaultAdam} {
		model, state := requireModel(t, Tensor{Name: "weight", Shape: []int{10, 10}}), []byte(nil)
		for range 100 {
			sum := quantization.Sum{Gradient: make([]float64, 100), NoisedCount: 97.3}
			for index := range sum.Gradient {
				sum.Gradient[index] = float64(random.Int32N(2001)-1000) / 7
			}
			var err error
			model, state, err = optimizer.ApplyUpdate(model, state, sum)
			testutil.RequireNoError(t, err)
			hash.Write(append(model.EncodeSafetensors(), state...))
		}
	}
	if digest := fmt.Sprintf("%x", hash.Sum(nil)); digest != expectedDigest {
		t.Errorf("digest is %s, expected %s", digest, expectedDigest)
	}
}

func TestApplyUpdateNamesInvalidInput(t *testing.T) {
	for expected, modify := range map[string]func(*Optimizer, *quantization.Sum){
		"algorithm is 0":       func(optimizer *Optimizer, _ *quantization.Sum) { optimizer.Algorithm = 0 },
		"learning_rate is NaN": func(optimizer *Optimizer, _ *quantization.Sum) { optimizer.LearningRate = math.NaN() },
		"divisor is -1":        func(optimizer *Optimizer, _ *quantization.Sum) { optimizer.FixedDivisor = -1 },
		"momentum is 1,":       func(optimizer *Optimizer, _ *quantization.Sum) { optimizer.Algorithm, optimizer.Momentum = SGD, 1 },
		"beta1 is -0.1":        func(optimizer *Optimizer, _ *quantization.Sum) { optimizer.Beta1 = -0.1 },
		"beta2 is 1,":          func(optimizer *Optimizer, _ *quantization.Sum) { optimizer.Beta2 = 1 },
		"epsilon is 0":         func(optimizer *Optimizer, _ *quantization.Sum) { optimizer.Epsilon = 0 },
		"gradient length is 0": func(_ *Optimizer, sum *quantization.Sum) { sum.Gradient = nil },
		"gradient is +Inf":     func(_ *Optimizer, sum *quantization.Sum) { sum.Gradient[0] = math.Inf(1) },
		"divisor is NaN":       func(_ *Optimizer, sum *quantization.Sum) { sum.NoisedCount = math.NaN() },
	} {
		optimizer, sum := defaultAdam, quantization.Sum{Gradient: []float64{1}}
		modify(&optimizer, &sum)
		if _, _, err := optimizer.ApplyUpdate(buildVectorModel(t, 0), nil, sum); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func buildCorruptAdamStates() map[string][]byte {
	return map[string][]byte{
		"format version is 3":            {3},
		"size is 14 bytes":               optimizerState{Adam, 1, []float32{0}}.encode(),
		"algorithm is 1":                 optimizerState{SGD, 1, []float32{0, 0}}.encode(),
		"cannot be incremented":          optimizerState{Adam, math.MaxUint64, []float32{0, 0}}.encode(),
		"moment 0 of parameter 0 is NaN": optimizerState{Adam, 1, []float32{float32(math.NaN()), 0}}.encode(),
		"second moment is negative":      optimizerState{Adam, 1, []float32{0, -1}}.encode(),
	}
}

func TestCorruptStateIsRefused(t *testing.T) {
	for expected, state := range buildCorruptAdamStates() {
		_, _, err := defaultAdam.ApplyUpdate(buildVectorModel(t, 0), state, quantization.Sum{Gradient: []float64{0}})
		if !errors.Is(err, ErrCorruptState) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected ErrCorruptState with %q", err, expected)
		}
	}
}

func FuzzOptimizerState(f *testing.F) {
	f.Add(optimizerState{Adam, 1, []float32{1, 1}}.encode())
	for _, state := range buildCorruptAdamStates() {
		f.Add(state)
	}
	f.Fuzz(func(t *testing.T, state []byte) {
		for _, optimizer := range []Optimizer{plainSGD, momentumSGD, defaultAdam} {
			model, _, err := optimizer.ApplyUpdate(buildVectorModel(t, 1), state, quantization.Sum{Gradient: []float64{1}})
			if err != nil && !errors.Is(err, ErrCorruptState) || err == nil && findNonFinite(model.GetWeights()) >= 0 {
				t.Fatalf("error %v, model %v; expected ErrCorruptState or finite weights", err, model)
			}
		}
	})
}
