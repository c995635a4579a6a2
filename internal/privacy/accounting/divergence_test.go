package accounting

import (
	"math"
	"testing"
)

// computeSummedNoise returns the probability mass function of a sum of
// clientCount discrete Gaussians, each cut off at 25 sigma.
func computeSummedNoise(sigma, clientCount int) []float64 {
	single, total := make([]float64, 50*sigma+1), 0.0
	for index := range single {
		deviations := float64(index-25*sigma) / float64(sigma)
		single[index] = math.Exp(-deviations * deviations / 2)
		total += single[index]
	}
	masses := []float64{1}
	for range clientCount {
		next := make([]float64, len(masses)+len(single)-1)
		for index, mass := range masses {
			for offset, weight := range single {
				next[index+offset] += mass * weight / total
			}
		}
		masses = next
	}
	return masses
}

// The cost formula was derived for one continuous Gaussian. This test computes
// both divergences by definition for the real noise, at the smallest sigma.
func TestCostBoundsBothDivergencesOfSummedDiscreteGaussians(t *testing.T) {
	const sigma = 16
	for _, clientCount := range []int{1, 2, 3} {
		masses := computeSummedNoise(sigma, clientCount)
		for _, shift := range []int{1, 5, 16} {
			for _, samplingRate := range []float64{0.01, 0.5, 0.99, 1} {
				for _, order := range []int{2, 3, 12} {
					forwardMoment, reverseMoment := 0.0, 0.0
					for index := shift; index < len(masses); index++ {
						if masses[index] > 1e-250 && masses[index-shift] > 1e-250 {
							ratio := 1 - samplingRate + samplingRate*masses[index-shift]/masses[index]
							forwardMoment += masses[index] * math.Pow(ratio, float64(order))
							reverseMoment += masses[index] * math.Pow(ratio, float64(1-order))
						}
					}
					forward, reverse := math.Log(forwardMoment)/float64(order-1), math.Log(reverseMoment)/float64(order-1)
					noiseMultiplier := sigma * math.Sqrt(float64(clientCount)) / float64(shift)
					cost := requireValue[float64](t)(ComputeCost(noiseMultiplier, samplingRate, order))
					const summationError = 1e-14
					if max(forward, reverse) > cost+summationError || forward < cost*(1-referenceTolerance)-summationError {
						t.Errorf("%d clients, shift %d, rate %v, order %d: divergences are %v and %v, expected %v and at most that",
							clientCount, shift, samplingRate, order, forward, reverse, cost)
					}
				}
			}
		}
	}
}
