package model

import (
	"bytes"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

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
	if last.Weights.GetParameterCount() <= MaxExactParameterCount {
		var updated *Model
		if updated, next.OptimizerState, err = optimizer.ApplyUpdate(last.Weights, last.OptimizerState, sum); err == nil {
			next.File = updated.EncodeSafetensors()
		}
	} else {
		next, err = optimizer.computeRoundedVersion(last, sum, noiseDeviation/optimizer.computeDivisor(sum))
	}
	if err != nil {
		return Version{}, err
	}
	next.Weights, err = ViewSafetensors(next.File)
	return next, err
}

const (
	// windowLength is the number of parameters whose unrounded weights and moments a worker holds at a time.
	windowLength = 32 * blockLength
	// minWorkerLength is the least number of parameters for which a further worker starts.
	minWorkerLength = 1 << 21
)

// computeRoundedVersion sets all fields but Weights. deviation is that of the gradient. Blocks are rounded independently,
// so the result depends neither on the windows nor on the workers.
func (optimizer Optimizer) computeRoundedVersion(last Version, sum quantization.Sum, deviation float64) (Version, error) {
	stored, err := optimizer.checkUpdate(last.Weights, last.OptimizerState, sum)
	if err != nil {
		return Version{}, err
	}
	weights, next := last.Weights.weights, Version{File: last.Weights.EncodeSafetensors()}
	headerSize, windowCount := len(next.File)-float32Size*len(weights), (len(weights)+windowLength-1)/windowLength
	// windowSteps[0] has each window's step of the weights, and each further element those of one moment.
	windowSteps := make([][][]byte, 1+len(stored.vectors))
	for index := range windowSteps {
		windowSteps[index] = make([][]byte, windowCount)
	}
	// Half of the cores stay free for other studies' rounds.
	workerCount := max(min(len(weights)/minWorkerLength, runtime.GOMAXPROCS(0)/2), 1)
	var workers errgroup.Group
	for worker := range workerCount {
		workers.Go(func() error {
			targetBuffer := make([]float32, min(windowLength, len(weights)))
			momentBuffer := make([]float32, len(stored.vectors)*len(targetBuffer))
			for window := worker; window < windowCount; window += workerCount {
				start, end := window*windowLength, min((window+1)*windowLength, len(weights))
				target := targetBuffer[:end-start]
				state, err := optimizer.updateRange(target, momentBuffer, last.Weights, stored, sum, start)
				if err != nil {
					return err
				}
				step := encodeStep(weights[start:end], target, optimizer.getStepDeviation(state, deviation))
				table, err := parseStepTable(step)
				if err != nil {
					return err
				}
				table.applyWhole(next.File[headerSize+float32Size*start:headerSize+float32Size*end], step)
				for index, encoded := range append([][]byte{step}, optimizer.roundMoments(state, deviation)...) {
					windowSteps[index][window] = encoded
				}
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return Version{}, err
	}

	state := optimizerState{algorithm: optimizer.Algorithm, stepCount: stored.stepCount + 1}
	if next.OptimizerState = state.encode(); len(stored.vectors) > 0 {
		next.OptimizerState = state.encodeHeader(roundedStateVersion)
	}
	for _, steps := range windowSteps[1:] {
		next.OptimizerState = appendJoinedStep(next.OptimizerState, steps)
	}
	// The initial file may have another header, or its tensors in another order.
	if step := appendJoinedStep(nil, windowSteps[0]); len(step) <= len(next.File)/2 &&
		len(last.File) == len(next.File) && bytes.Equal(last.File[:headerSize], next.File[:headerSize]) {
		next.Step = step
	}
	return next, nil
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
