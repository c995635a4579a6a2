package model

import (
	"bytes"
	"math"
	"slices"

	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
)

// MaxExactParameterCount bounds the models whose updates are not rounded. Their files take 16 KiB, so a step would save nothing.
const MaxExactParameterCount = 4096

// Version is a model, with the optimizer state that continues from it. It is immutable.
type Version struct {
	// Weights may share the memory of File.
	Weights *Model
	File    []byte
	// Step leads from the previous version's File to this one. It is nil if it is unknown, or would not save half of the bytes.
	Step           []byte
	OptimizerState []byte
}

// ComputeNoiseDeviation returns the standard deviation of the noise that survivorCount clients have added to each coordinate
// of sum.Gradient.
func ComputeNoiseDeviation(parameters quantization.Parameters, sum quantization.Sum, survivorCount int) float64 {
	return sum.GetCoordinateDeviation() * parameters.ClipNorm * math.Sqrt(float64(survivorCount)/float64(parameters.ClientCount))
}

// ComputeNextVersion is ApplyUpdate, but rounds the change of the weights, and the optimizer state, to what the noise
// leaves of their precision. Together these roundings add under 0.2% to the variance of the update's noise. noiseDeviation is
// the result of ComputeNoiseDeviation.
//
// The result is a function of the noised sum and of public values, so it costs no privacy.
func (optimizer Optimizer) ComputeNextVersion(last Version, sum quantization.Sum, noiseDeviation float64) (next Version, err error) {
	target, state, err := optimizer.computeUpdate(last.Weights, last.OptimizerState, sum)
	if err != nil {
		return Version{}, err
	}
	if len(target) <= MaxExactParameterCount {
		next.File, next.OptimizerState = last.Weights.replaceWeights(target).EncodeSafetensors(), state.encode()
	} else {
		deviation := noiseDeviation / optimizer.computeDivisor(sum)
		step := appendStep(nil, last.Weights.weights, target, optimizer.getStepDeviation(state, deviation))
		next.File, next.OptimizerState = last.Weights.EncodeSafetensors(), optimizer.encodeRoundedState(state, deviation)
		// The initial file may have another header, or its tensors in another order.
		if headerSize := len(next.File) - float32Size*len(target); len(step) <= len(next.File)/2 &&
			len(last.File) == len(next.File) && bytes.Equal(last.File[:headerSize], next.File[:headerSize]) {
			next.Step = step
		}
		table, err := parseStepTable(step)
		if err != nil {
			return Version{}, err
		}
		table.applyWhole(next.File, step)
	}
	next.Weights, err = ViewSafetensors(next.File)
	return next, err
}

// halfVariance scales a deviation to half of its variance. An optimizer with moments gives one half of the allowed error to the
// step, and the other to the moments, whose error reaches later steps.
const halfVariance = math.Sqrt2 / 2

// getStepDeviation returns a function with the least deviation of the noise in a range of the step that has led to state.
// deviation is that of the gradient.
func (optimizer Optimizer) getStepDeviation(state optimizerState, deviation float64) func(start, end int) float64 {
	// A moment sums the noise of all steps so far, each with a power of decay.
	accumulateNoise := func(decay float64) float64 {
		squared := float64(decay * decay)
		return halfVariance * deviation * math.Sqrt((1-computePower(squared, state.stepCount))/(1-squared))
	}
	switch {
	case optimizer.Algorithm == Adam:
		stepSize, secondCorrection := optimizer.computeAdamCorrections(state.stepCount)
		numerator, secondMoments := stepSize*(1-optimizer.Beta1)*accumulateNoise(optimizer.Beta1), state.moments[len(state.moments)/2:]
		return func(start, end int) float64 {
			// A second moment below the noise's variance is chance, and does not make the step noisier.
			divisor := max(math.Sqrt(float64(slices.Max(secondMoments[start:end]))/secondCorrection), deviation)
			return numerator / (divisor + optimizer.Epsilon)
		}
	case optimizer.Momentum != 0:
		return repeatDeviation(optimizer.LearningRate * accumulateNoise(optimizer.Momentum))
	default:
		return repeatDeviation(optimizer.LearningRate * deviation)
	}
}

func repeatDeviation(deviation float64) func(start, end int) float64 {
	return func(int, int) float64 { return deviation }
}
