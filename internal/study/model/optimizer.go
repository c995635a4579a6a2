package model

import (
	"fmt"
	"math"

	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
)

// Algorithm identifies a server optimizer. The values are part of the durable state format.
type Algorithm uint8

// The algorithms, with g the round's gradient sum over the divisor and t the step count.
const (
	// SGD is v = Momentum*v + g; w -= LearningRate*v.
	SGD Algorithm = 1
	// Adam is m = Beta1*m + (1-Beta1)*g; v = Beta2*v + (1-Beta2)*g²;
	// w -= LearningRate * m/(1-Beta1^t) / (sqrt(v/(1-Beta2^t)) + Epsilon).
	Adam Algorithm = 2
)

// The customary settings of Adam. Optimizer does not apply them by itself.
const (
	DefaultBeta1   = 0.9
	DefaultBeta2   = 0.999
	DefaultEpsilon = 1e-8
)

// Optimizer is a study's server optimizer. Fields of the other algorithm are ignored.
type Optimizer struct {
	Algorithm    Algorithm
	LearningRate float64
	// Momentum belongs to SGD. With 0, the state holds no vector.
	Momentum float64
	// Beta1, Beta2 and Epsilon belong to Adam.
	Beta1, Beta2, Epsilon float64
	// FixedDivisor, if not 0, divides the gradient sum instead of the noised count.
	// The exact count is never available here, so the divisor cannot leak it.
	FixedDivisor float64
	// WeightDecay multiplies w by 1 - LearningRate*WeightDecay before the step. It does not enter the moments.
	WeightDecay float64
}

// Validate returns an error that names the first invalid field.
func (optimizer Optimizer) Validate() error {
	if err := validatePositive("learning_rate", optimizer.LearningRate); err != nil {
		return err
	}
	if optimizer.FixedDivisor != 0 {
		if err := validatePositive("divisor", optimizer.FixedDivisor); err != nil {
			return err
		}
	}
	if !(optimizer.WeightDecay >= 0 && optimizer.computeRetention() > 0) {
		return fmt.Errorf("weight_decay is %v, expected at least 0 and less than 1 / learning_rate, which is %v",
			optimizer.WeightDecay, 1/optimizer.LearningRate)
	}
	switch optimizer.Algorithm {
	case SGD:
		return validateDecay("momentum", optimizer.Momentum)
	case Adam:
		if err := validateDecay("beta1", optimizer.Beta1); err != nil {
			return err
		}
		if err := validateDecay("beta2", optimizer.Beta2); err != nil {
			return err
		}
		return validatePositive("epsilon", optimizer.Epsilon)
	default:
		return fmt.Errorf("optimizer algorithm is %d, expected %d (SGD) or %d (Adam)", optimizer.Algorithm, SGD, Adam)
	}
}

// The range of a setting that must be positive.
const minPositiveValue, maxPositiveValue = 1e-30, 1e30

func validatePositive(field string, value float64) error {
	if !(value >= minPositiveValue && value <= maxPositiveValue) {
		return fmt.Errorf("optimizer %s is %v, expected %v to %v", field, value, minPositiveValue, maxPositiveValue)
	}
	return nil
}

func validateDecay(field string, value float64) error {
	if !(value >= 0 && value < 1) {
		return fmt.Errorf("optimizer %s is %v, expected at least 0 and less than 1", field, value)
	}
	return nil
}

// ApplyUpdate takes one descent step along sum and returns the next model and
// the next serialized state. encodedState is empty for the first step, and
// afterwards the previous result. The arguments are not modified.
//
// The round is already charged when this runs, so a value that overflows
// float32 saturates instead of failing the round.
func (optimizer Optimizer) ApplyUpdate(model *Model, encodedState []byte, sum quantization.Sum) (*Model, []byte, error) {
	stored, err := optimizer.checkUpdate(model, encodedState, sum)
	if err != nil {
		return nil, nil, err
	}
	weights := make([]float32, len(model.weights))
	state, err := optimizer.updateRange(weights, nil, model, stored, sum, 0)
	if err != nil {
		return nil, nil, err
	}
	return model.replaceWeights(weights), state.encode(), nil
}

// checkUpdate makes the checks that precede updateRange.
func (optimizer Optimizer) checkUpdate(model *Model, encodedState []byte, sum quantization.Sum) (storedState, error) {
	if err := optimizer.Validate(); err != nil {
		return storedState{}, err
	}
	if len(sum.Gradient) != len(model.weights) {
		return storedState{}, fmt.Errorf("gradient length is %d, expected parameter_count %d", len(sum.Gradient), len(model.weights))
	}
	if divisor := optimizer.computeDivisor(sum); !(divisor <= math.MaxFloat64) {
		return storedState{}, fmt.Errorf("divisor is %v, expected a finite value", divisor)
	}
	return optimizer.parseState(encodedState, len(model.weights))
}

// updateRange fills nextWeights with the weights from start on, and returns their next state, which may use the memory of
// momentBuffer. The range must split no block of a step.
func (optimizer Optimizer) updateRange(
	nextWeights, momentBuffer []float32, model *Model, stored storedState, sum quantization.Sum, start int,
) (optimizerState, error) {
	end := start + len(nextWeights)
	state := stored.readRange(momentBuffer, start, end)
	if err := state.checkMoments(start, end); err != nil {
		return optimizerState{}, err
	}
	weights, gradient := model.weights[start:end], sum.Gradient[start:end]
	for index, value := range gradient {
		if !(math.Abs(value) <= math.MaxFloat32) {
			return optimizerState{}, fmt.Errorf("gradient is %v at index %d, expected a value in the range of float32", value, start+index)
		}
	}
	state.stepCount++
	if optimizer.Algorithm == Adam {
		optimizer.stepAdam(nextWeights, weights, state, gradient, optimizer.computeDivisor(sum))
	} else {
		optimizer.stepSGD(nextWeights, weights, state, gradient, optimizer.computeDivisor(sum))
	}
	return state, nil
}

// computeDivisor floors the noised count at its own standard deviation. A count
// that is mostly noise can be near zero or negative, which would blow up or
// reverse the step; with the floor, the noise per coordinate is at most C/8.
func (optimizer Optimizer) computeDivisor(sum quantization.Sum) float64 {
	if optimizer.FixedDivisor != 0 {
		return optimizer.FixedDivisor
	}
	return max(sum.NoisedCount, sum.CountStandardDeviation, 1)
}

// computeRetention returns the factor by which WeightDecay multiplies a weight. Without decay it is 1, which changes no bit.
func (optimizer Optimizer) computeRetention() float64 {
	return 1 - float64(optimizer.LearningRate*optimizer.WeightDecay)
}

// In stepSGD and stepAdam, the float64 conversion around each product forbids a fused multiply-add.

func (optimizer Optimizer) stepSGD(nextWeights, weights []float32, state optimizerState, gradientSum []float64, divisor float64) {
	velocities, retention := state.moments, optimizer.computeRetention()
	for index, weight := range weights {
		velocity := gradientSum[index] / divisor
		if len(velocities) > 0 {
			velocity += float64(optimizer.Momentum * float64(velocities[index]))
			velocities[index] = saturateToFloat32(velocity)
		}
		nextWeights[index] = saturateToFloat32(float64(retention*float64(weight)) - float64(optimizer.LearningRate*velocity))
	}
}

func (optimizer Optimizer) stepAdam(nextWeights, weights []float32, state optimizerState, gradientSum []float64, divisor float64) {
	firstMoments, secondMoments := state.moments[:len(weights)], state.moments[len(weights):]
	beta1, beta2, retention := optimizer.Beta1, optimizer.Beta2, optimizer.computeRetention()
	stepSize, secondCorrection := optimizer.computeAdamCorrections(state.stepCount)
	for index, weight := range weights {
		gradient := gradientSum[index] / divisor
		first := float64(beta1*float64(firstMoments[index])) + float64((1-beta1)*gradient)
		second := float64(beta2*float64(secondMoments[index])) + float64((1-beta2)*gradient*gradient)
		firstMoments[index], secondMoments[index] = saturateToFloat32(first), saturateToFloat32(second)
		step := stepSize * first / (math.Sqrt(second/secondCorrection) + optimizer.Epsilon)
		nextWeights[index] = saturateToFloat32(float64(retention*float64(weight)) - step)
	}
}

// computeAdamCorrections returns the factors that remove the moments' bias toward their initial zeros.
func (optimizer Optimizer) computeAdamCorrections(stepCount uint64) (stepSize, secondCorrection float64) {
	return optimizer.LearningRate / (1 - computePower(optimizer.Beta1, stepCount)), 1 - computePower(optimizer.Beta2, stepCount)
}

// computePower returns base^exponent by repeated squaring. Unlike math.Pow, it
// is specified to give the same bits on every architecture.
func computePower(base float64, exponent uint64) float64 {
	power := 1.0
	for ; exponent > 0; exponent /= 2 {
		if exponent%2 == 1 {
			power = float64(power * base)
		}
		base *= base
	}
	return power
}

func saturateToFloat32(value float64) float32 {
	if math.Abs(value) > math.MaxFloat32 {
		value = math.Copysign(math.MaxFloat32, value)
	}
	return float32(value)
}
