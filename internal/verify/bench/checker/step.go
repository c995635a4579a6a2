package checker

import (
	"math"

	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// maxStepErrorShare bounds the variance that a step's rounding adds, as a share of the noise's.
const maxStepErrorShare = 0.002

// subtractStep returns the bits that the product's rounding gives. checkRounding bounds them without the product's code.
func subtractStep(weights []float32, attempt *history.Attempt, decoded quantization.Sum) ([]float32, error) {
	last, err := model.New([]model.Tensor{{Name: "weights", Shape: []int{len(weights)}, Values: weights}})
	if err != nil {
		return nil, err
	}
	survivorCount := 0
	for index := range attempt.Clients {
		if attempt.Clients[index].IsSurvivor {
			survivorCount++
		}
	}
	optimizer := model.Optimizer{Algorithm: model.SGD, LearningRate: 1, FixedDivisor: 1}
	next, err := optimizer.ComputeNextVersion(model.Version{Weights: last}, decoded,
		model.ComputeNoiseDeviation(attempt.Parameters, decoded, survivorCount))
	if err != nil {
		return nil, err
	}
	return next.Weights.GetWeights(), nil
}

// checkRounding checks each coordinate of next against last less decoded. An error that is uniform within the bound has
// maxStepErrorShare of the variance of the survivors' noise.
func (checker modelChecker) checkRounding(attempt *history.Attempt, last, next []float32, decoded []float64) {
	var variance float64
	for index := range attempt.Clients {
		if client := &attempt.Clients[index]; client.IsSurvivor {
			variance += float64(client.Sigma) * float64(client.Sigma)
		}
	}
	maxError := math.Sqrt(3*maxStepErrorShare*variance) * maxPatientNorm / float64(attempt.Parameters.Scale)
	for coordinate, value := range decoded {
		exact := float64(last[coordinate]) - value
		if distance := math.Abs(float64(next[coordinate]) - exact); !(distance <= maxError+(math.Abs(exact)+math.Abs(value))*0x1p-22) {
			checker.addAttemptViolation(CheckSum, attempt.ID, "the step rounds coordinate %d by %v, expected at most %v",
				coordinate, distance, maxError)
			return
		}
	}
}
