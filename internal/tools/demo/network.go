package demo

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/pomona-consortium/pomona/client"
)

// The network is a perceptron with one hidden ReLU layer and a softmax output.
const (
	featureCount   = 384
	hiddenCount    = 256
	diagnosisCount = 4
	parameterCount = hiddenCount*(featureCount+1) + diagnosisCount*(hiddenCount+1)
)

// network is a view of a flat vector of weights, or of their gradient. Matrices are row-major.
type network struct{ hiddenBias, hiddenWeights, outputBias, outputWeights []float32 }

// viewNetwork splits flat, whose tensors are in order of name.
func viewNetwork(flat []float32) network {
	hidden, output := flat[:hiddenCount*(featureCount+1)], flat[hiddenCount*(featureCount+1):]
	return network{hidden[:hiddenCount], hidden[hiddenCount:], output[:diagnosisCount], output[diagnosisCount:]}
}

func newInitialModel(random *rand.Rand) (*client.Model, error) {
	return client.NewModel([]client.Tensor{
		{Name: "hidden.bias", Shape: []int{hiddenCount}},
		{
			Name:   "hidden.weight",
			Shape:  []int{hiddenCount, featureCount},
			Values: drawNormalVector(random, hiddenCount*featureCount, 0.5/math.Sqrt(featureCount)),
		},
		{Name: "output.bias", Shape: []int{diagnosisCount}},
		{
			Name:   "output.weight",
			Shape:  []int{diagnosisCount, hiddenCount},
			Values: drawNormalVector(random, diagnosisCount*hiddenCount, 1/math.Sqrt(hiddenCount)),
		},
	})
}

// computeForward returns the hidden activations and the probability of each diagnosis.
func (weights network) computeForward(features []float32) (hidden [hiddenCount]float32, probabilities [diagnosisCount]float32) {
	for unit := range hidden {
		hidden[unit] = max(0, weights.hiddenBias[unit]+computeDotProduct(getRow(weights.hiddenWeights, unit, featureCount), features))
	}
	var logits [diagnosisCount]float32
	for diagnosis := range logits {
		logits[diagnosis] = weights.outputBias[diagnosis] + computeDotProduct(getRow(weights.outputWeights, diagnosis, hiddenCount),
			hidden[:])
	}
	var total float32
	for diagnosis, logit := range logits {
		probabilities[diagnosis] = float32(math.Exp(float64(logit - slices.Max(logits[:]))))
		total += probabilities[diagnosis]
	}
	for diagnosis := range probabilities {
		probabilities[diagnosis] /= total
	}
	return hidden, probabilities
}

// computeGradient overwrites flatGradient with the gradient of the example's cross-entropy loss.
func (weights network) computeGradient(flatGradient []float32, example record) {
	clear(flatGradient)
	gradient := viewNetwork(flatGradient)
	hidden, outputErrors := weights.computeForward(example.features)
	outputErrors[example.diagnosis]--

	var hiddenErrors [hiddenCount]float32
	for diagnosis, outputError := range outputErrors {
		gradient.outputBias[diagnosis] = outputError
		addScaled(getRow(gradient.outputWeights, diagnosis, hiddenCount), hidden[:], outputError)
		addScaled(hiddenErrors[:], getRow(weights.outputWeights, diagnosis, hiddenCount), outputError)
	}
	for unit, hiddenError := range hiddenErrors {
		if hidden[unit] > 0 {
			gradient.hiddenBias[unit] = hiddenError
			addScaled(getRow(gradient.hiddenWeights, unit, featureCount), example.features, hiddenError)
		}
	}
}

// computeAccuracy returns the fraction of examples whose most probable diagnosis is the true one.
func (weights network) computeAccuracy(examples []record) float64 {
	correctCount := 0
	for _, example := range examples {
		_, probabilities := weights.computeForward(example.features)
		if slices.Index(probabilities[:], slices.Max(probabilities[:])) == example.diagnosis {
			correctCount++
		}
	}
	return float64(correctCount) / float64(len(examples))
}

func getRow(matrix []float32, row, columnCount int) []float32 {
	return matrix[row*columnCount:][:columnCount]
}

// computeDotProduct requires a length that is a multiple of 4. Its four sums are independent, so
// the processor overlaps their additions.
func computeDotProduct(first, second []float32) float32 {
	var sum0, sum1, sum2, sum3 float32
	for ; len(first) >= 4 && len(second) >= 4; first, second = first[4:], second[4:] {
		sum0 += first[0] * second[0]
		sum1 += first[1] * second[1]
		sum2 += first[2] * second[2]
		sum3 += first[3] * second[3]
	}
	return sum0 + sum1 + sum2 + sum3
}

func addScaled(sum, addend []float32, factor float32) {
	for index, value := range addend[:len(sum)] {
		sum[index] += factor * value
	}
}
