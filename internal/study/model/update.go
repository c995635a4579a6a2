package model

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
)

// Schedule is how the learning rate falls after the warmup. The values are those of pomona.v1.LearningRateSchedule.
type Schedule int32

// A falling schedule starts at the full rate, and would reach zero one step after the last.
const (
	ConstantSchedule Schedule = iota
	LinearSchedule
	CosineSchedule
)

// Update is one training round's rule: the optimizer at its scheduled learning rate, and the averaging of the last versions.
// With only an Optimizer, it gives that optimizer's bytes.
type Update struct {
	Optimizer Optimizer
	Schedule  Schedule
	// Step numbers the training round, from 1 to StepCount.
	Step, StepCount uint64
	WarmupStepCount uint64
	// The last step's version is the mean of the weights after at most AverageStepCount steps. Earlier versions are not
	// averaged, because the gradients must be taken at the optimizer's own weights.
	AverageStepCount uint64
}

// ComputeLearningRate returns the learning rate of the step.
func (update Update) ComputeLearningRate() float64 {
	factor := 1.0
	if update.Step < update.WarmupStepCount {
		factor = float64(update.Step) / float64(update.WarmupStepCount)
	} else if update.Step > update.WarmupStepCount && update.Schedule != ConstantSchedule {
		factor = float64(update.StepCount+1-update.Step) / float64(update.StepCount-update.WarmupStepCount)
		if update.Schedule == CosineSchedule {
			// (1 + cos(π(1 - x))) / 2 = sin²(πx / 2).
			sine := computeSine(math.Pi / 2 * factor)
			factor = min(sine*sine, 1)
		}
	}
	return max(update.Optimizer.LearningRate*factor, minPositiveValue)
}

// computeSine sums the Taylor series of an angle from 0 to π/2. Unlike math.Sin, it gives the same bits on every architecture.
func computeSine(angle float64) float64 {
	sum, term := 0.0, angle
	for power := 1.0; power < 24; power += 2 {
		sum, term = sum+term, -term*angle*angle/((power+1)*(power+2))
	}
	return sum
}

// ComputeNextVersion is [Optimizer.ComputeNextVersion] under the update's schedule and averaging.
func (update Update) ComputeNextVersion(last Version, sum quantization.Sum, noiseDeviation float64) (Version, error) {
	mean, optimizerState, err := splitAveragingState(last.OptimizerState, last.Weights.GetParameterCount())
	if err != nil {
		return Version{}, err
	}
	optimizer := update.Optimizer
	optimizer.LearningRate, last.OptimizerState = update.ComputeLearningRate(), optimizerState
	next, err := optimizer.ComputeNextVersion(last, sum, noiseDeviation)
	remainingCount := update.StepCount + 1 - update.Step
	if err != nil || update.AverageStepCount <= 1 || remainingCount > update.AverageStepCount {
		return next, err
	}
	if mean.versionCount > update.AverageStepCount-remainingCount {
		// AverageStepCount has been lowered, and a mean cannot forget its oldest versions.
		mean = runningMean{}
	}
	mean.addWeights(next.Weights.weights)
	if remainingCount > 1 {
		next.OptimizerState = mean.encodeState(next.OptimizerState)
		return next, nil
	}
	next.File, next.Step = next.Weights.replaceWeights(mean.weights).EncodeSafetensors(), nil
	next.Weights, err = ViewSafetensors(next.File)
	return next, err
}

// While versions are being averaged, the optimizer's state follows a prefix:
//
//	1 byte    averagingStateVersion
//	8 bytes   the number of versions in the mean, little-endian
//	then      the mean, as a little-endian float32 for each parameter
const (
	averagingStateVersion = 3
	averagingHeaderSize   = 9
)

type runningMean struct {
	versionCount uint64
	weights      []float32
}

func (mean *runningMean) addWeights(weights []float32) {
	if mean.versionCount++; mean.versionCount == 1 {
		mean.weights = slices.Clone(weights)
		return
	}
	for index, weight := range weights {
		previous := float64(mean.weights[index])
		mean.weights[index] = float32(previous + (float64(weight)-previous)/float64(mean.versionCount))
	}
}

func (mean *runningMean) encodeState(optimizerState []byte) []byte {
	header := binary.LittleEndian.AppendUint64([]byte{averagingStateVersion}, mean.versionCount)
	return append(appendFloats(header, mean.weights), optimizerState...)
}

// splitAveragingState returns an empty mean, and encoded itself, for a state without the prefix.
func splitAveragingState(encoded []byte, parameterCount int) (mean runningMean, optimizerState []byte, err error) {
	if len(encoded) == 0 || encoded[0] != averagingStateVersion {
		return runningMean{}, encoded, nil
	}
	prefixSize := averagingHeaderSize + float32Size*parameterCount
	if len(encoded) <= prefixSize {
		return runningMean{}, nil, fmt.Errorf("%w: size is %d bytes, expected more than %d", ErrCorruptState, len(encoded), prefixSize)
	}
	mean = runningMean{binary.LittleEndian.Uint64(encoded[1:]), decodeFloats(encoded[averagingHeaderSize:prefixSize])}
	if index := findNonFinite(mean.weights); index >= 0 {
		return runningMean{}, nil, fmt.Errorf("%w: mean %d is %v", ErrCorruptState, index, mean.weights[index])
	}
	return mean, encoded[prefixSize:], nil
}
