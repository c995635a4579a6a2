// Package noisedsum has what evaluation and statistics share: both sum a vector with a norm of at most 1 for each patient,
// and derive values with 95% intervals from the noised sum alone.
//
//	noisedsum.go  the coordinates that measure the noise
//	interval.go   the intervals of a sum, and of a ratio of sums
//	basis.go      the basis in which an ordered histogram is summed
//	groups.go     the limits of group_by
package noisedsum

import "math"

// ClipNorm is the bound on the norm of one patient's whole vector.
const ClipNorm = 1

// NoiseCoordinateCount is the number of zeros with which every patient's vector starts. Their sums measure the noise, which
// depends on the roster and on the dropouts. A researcher may learn neither, so an interval must not be computed from them.
const NoiseCoordinateCount = 32

// MeasureVariance returns the variance of the noise in each coordinate of sum.
func MeasureVariance(sum []float64) float64 {
	noise := sum[:NoiseCoordinateCount]
	return ComputeDotProduct(noise, noise) / NoiseCoordinateCount
}

// ComputeDotProduct gives the same result on every machine.
func ComputeDotProduct(left, right []float64) (sum float64) {
	for index, value := range left {
		sum = math.FMA(value, right[index], sum)
	}
	return sum
}
