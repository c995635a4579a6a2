package noisedsum

import (
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

const (
	// IntervalDeviations is the 97.5% quantile of Student's t with NoiseCoordinateCount degrees of freedom, because the
	// noise's deviation is itself estimated from that many coordinates.
	IntervalDeviations = 2.037
	// minDenominatorDeviations is how far a denominator must be above zero. Pure noise passes with probability 0.0007, so a
	// figure that no patient reported is almost never given a value.
	minDenominatorDeviations = 3.5
)

// Sum is a sum over patients, and the variance of its Gaussian noise.
type Sum struct{ Value, Variance float64 }

// AddIndependent adds a sum whose noise is independent.
func (sum Sum) AddIndependent(other Sum) Sum {
	return Sum{sum.Value + other.Value, sum.Variance + other.Variance}
}

// IsPositive reports whether the sum is so far above its noise that it can be a denominator.
func (sum Sum) IsPositive() bool { return sum.Value > minDenominatorDeviations*math.Sqrt(sum.Variance) }

// Range is the range of a figure's exact value.
type Range struct{ Lower, Upper float64 }

// Common ranges.
var (
	UnitRange        = Range{0, 1}
	SignedRange      = Range{-1, 1}
	NonnegativeRange = Range{0, math.Inf(1)}
)

// ClampEstimate moves value to the nearest possible one, and the interval with it. That cannot lower the coverage, and an
// impossible value then does not give an interval without width, which would look certain.
func (bounds Range) ClampEstimate(value, lower, upper float64) *pomonav1.Estimate {
	clamp := func(value float64) float64 { return min(max(value, bounds.Lower), bounds.Upper) }
	shift := clamp(value) - value
	return &pomonav1.Estimate{Value: clamp(value), Lower: clamp(lower + min(shift, 0)), Upper: clamp(upper + max(shift, 0))}
}

// EstimateCount returns the interval of a sum that cannot be negative.
func EstimateCount(count Sum) *pomonav1.Estimate {
	halfWidth := IntervalDeviations * math.Sqrt(count.Variance)
	return NonnegativeRange.ClampEstimate(count.Value, count.Value-halfWidth, count.Value+halfWidth)
}

// EstimateRatio returns Fieller's interval: the ratios r for which numerator - r × denominator could be noise. Unlike a
// symmetric interval, it is also right if the denominator is only a few times its noise.
func EstimateRatio(numerator, denominator Sum, covariance float64, bounds Range) *pomonav1.Estimate {
	deviation := math.Sqrt(denominator.Variance)
	ratio := numerator.Value / max(denominator.Value, deviation, math.SmallestNonzeroFloat32)
	if !denominator.IsPositive() {
		return bounds.ClampEstimate(ratio, bounds.Lower, bounds.Upper)
	}
	// The bounds are ratio + offset, at the roots of quadratic × offset² - 2 × linear × offset - constant.
	const squaredQuantile = IntervalDeviations * IntervalDeviations
	quadratic := denominator.Value*denominator.Value - squaredQuantile*denominator.Variance
	linear := squaredQuantile * (ratio*denominator.Variance - covariance)
	constant := squaredQuantile * max(numerator.Variance-2*ratio*covariance+ratio*ratio*denominator.Variance, 0)
	root := math.Sqrt(linear*linear + quadratic*constant)
	return bounds.ClampEstimate(ratio, ratio+(linear-root)/quadratic, ratio+(linear+root)/quadratic)
}

// EstimateFraction returns part divided by the sum of part and rest.
func EstimateFraction(part, rest Sum) *pomonav1.Estimate {
	return EstimateRatio(part, part.AddIndependent(rest), part.Variance, UnitRange)
}

// EstimateDeviation returns the standard deviation that the interval's longer side implies, since the other may be clamped.
func EstimateDeviation(estimate *pomonav1.Estimate) float64 {
	return max(estimate.Upper-estimate.Value, estimate.Value-estimate.Lower) / IntervalDeviations
}

// ScaleEstimate returns offset + factor × estimate, for a positive factor.
func ScaleEstimate(estimate *pomonav1.Estimate, factor, offset float64) *pomonav1.Estimate {
	return &pomonav1.Estimate{
		Value: offset + factor*estimate.Value, Lower: offset + factor*estimate.Lower, Upper: offset + factor*estimate.Upper,
	}
}
