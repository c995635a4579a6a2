package noise

import (
	"math/bits"
	"math/rand/v2"
)

// referenceSampler is the exact sampler of Canonne, Kamath and Steinke
// (arXiv:2004.00010), for integer sigma. It shares no code with AddGaussian.
type referenceSampler struct{ random *rand.Rand }

// drawExponentialCoin returns true with probability exp(-numerator/denominator).
func (sampler referenceSampler) drawExponentialCoin(numerator, denominator uint64) bool {
	for ; numerator > denominator; numerator -= denominator {
		if !sampler.drawExponentialCoin(1, 1) {
			return false
		}
	}
	step := uint64(1)
	for sampler.random.Uint64N(denominator) < numerator && sampler.random.Uint64N(step) == 0 {
		step++
	}
	return step%2 == 1
}

// drawGaussian proposes from a discrete Laplace of scale sigma, and accepts with
// probability exp(-(|x| - sigma)²/(2 sigma²)).
func (sampler referenceSampler) drawGaussian(sigma uint64) int64 {
	for {
		magnitude := sampler.random.Uint64N(sigma)
		if !sampler.drawExponentialCoin(magnitude, sigma) {
			continue
		}
		for sampler.drawExponentialCoin(1, 1) {
			magnitude += sigma
		}
		sign := 1 - 2*sampler.random.Int64N(2)
		distance := max(magnitude, sigma) - min(magnitude, sigma)
		// An overflow needs 17 sigma, where the acceptance probability is below e^-128.
		overflow, squaredDistance := bits.Mul64(distance, distance)
		if (magnitude > 0 || sign > 0) && overflow == 0 && sampler.drawExponentialCoin(squaredDistance, 2*sigma*sigma) {
			return sign * int64(magnitude)
		}
	}
}
