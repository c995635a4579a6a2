package evaluation

import (
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

const (
	// intervalDeviations is the 97.5% quantile of Student's t with noiseCoordinateCount degrees of freedom, because the
	// noise's deviation is itself estimated from that many coordinates.
	intervalDeviations = 2.037
	// minDenominatorDeviations is how far a denominator must be above zero. Pure noise passes with probability 0.0007, so a
	// figure that no patient reported is almost never given a value.
	minDenominatorDeviations = 3.5
)

// noisedSum is a sum over patients, and the variance of its Gaussian noise.
type noisedSum struct{ value, variance float64 }

// addIndependent adds a sum whose noise is independent.
func (sum noisedSum) addIndependent(other noisedSum) noisedSum {
	return noisedSum{sum.value + other.value, sum.variance + other.variance}
}

// valueRange is the range of a figure's exact value.
type valueRange struct{ lower, upper float64 }

var (
	unitRange        = valueRange{0, 1}
	signedRange      = valueRange{-1, 1}
	nonnegativeRange = valueRange{0, math.Inf(1)}
)

// clampEstimate moves value to the nearest possible one, and the interval with it. That cannot lower the coverage, and an
// impossible value then does not give an interval without width, which would look certain.
func (bounds valueRange) clampEstimate(value, lower, upper float64) *pomonav1.Estimate {
	clamp := func(value float64) float64 { return min(max(value, bounds.lower), bounds.upper) }
	shift := clamp(value) - value
	return &pomonav1.Estimate{Value: clamp(value), Lower: clamp(lower + min(shift, 0)), Upper: clamp(upper + max(shift, 0))}
}

func estimateCount(count noisedSum) *pomonav1.Estimate {
	halfWidth := intervalDeviations * math.Sqrt(count.variance)
	return nonnegativeRange.clampEstimate(count.value, count.value-halfWidth, count.value+halfWidth)
}

// estimateRatio returns Fieller's interval: the ratios r for which numerator - r × denominator could be noise. Unlike a
// symmetric interval, it is also right if the denominator is only a few times its noise.
func estimateRatio(numerator, denominator noisedSum, covariance float64, bounds valueRange) *pomonav1.Estimate {
	deviation := math.Sqrt(denominator.variance)
	ratio := numerator.value / max(denominator.value, deviation, math.SmallestNonzeroFloat32)
	if denominator.value <= minDenominatorDeviations*deviation {
		return bounds.clampEstimate(ratio, bounds.lower, bounds.upper)
	}
	// The bounds are ratio + offset, at the roots of quadratic × offset² - 2 × linear × offset - constant.
	const squaredQuantile = intervalDeviations * intervalDeviations
	quadratic := denominator.value*denominator.value - squaredQuantile*denominator.variance
	linear := squaredQuantile * (ratio*denominator.variance - covariance)
	constant := squaredQuantile * max(numerator.variance-2*ratio*covariance+ratio*ratio*denominator.variance, 0)
	root := math.Sqrt(linear*linear + quadratic*constant)
	return bounds.clampEstimate(ratio, ratio+(linear-root)/quadratic, ratio+(linear+root)/quadratic)
}

// estimateFraction returns part divided by the sum of part and rest.
func estimateFraction(part, rest noisedSum) *pomonav1.Estimate {
	return estimateRatio(part, part.addIndependent(rest), part.variance, unitRange)
}

// estimateDeviation returns the standard deviation that the interval's longer side implies, since the other may be clamped.
func estimateDeviation(estimate *pomonav1.Estimate) float64 {
	return max(estimate.Upper-estimate.Value, estimate.Value-estimate.Lower) / intervalDeviations
}

// scaleEstimate returns offset + factor × estimate, for a positive factor.
func scaleEstimate(estimate *pomonav1.Estimate, factor, offset float64) *pomonav1.Estimate {
	return &pomonav1.Estimate{
		Value: offset + factor*estimate.Value, Lower: offset + factor*estimate.Lower, Upper: offset + factor*estimate.Upper,
	}
}
