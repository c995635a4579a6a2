package noisedsum

import "math"

// HarmonicBasis encodes each of B bins as a unit vector of B coordinates, such that the noise of a cumulative count grows with
// log B. With one coordinate for each bin it would grow with √B, and the empty bins would decide a quantile or an AUROC.
//
// Coordinates 2k and 2k+1 of bin b are the cosine and sine of (2k+1)πb/B, times an amplitude proportional to 1/√(2k+1). Those
// are the harmonics of a square wave, and so of the comparison of two scores. The rows of the matrix are orthogonal.
type HarmonicBasis struct {
	binCount int
	// inverseAmplitudes are the factors of the inverse matrix.
	amplitudes, inverseAmplitudes []float64
	// cosines and sines are of the multiples of π/B below 2π.
	cosines, sines []float64
}

// NewHarmonicBasis returns the basis of an even number of bins.
func NewHarmonicBasis(binCount int) HarmonicBasis {
	basis := HarmonicBasis{binCount: binCount}
	var squaredNorm float64
	for harmonic := 1; harmonic < binCount; harmonic += 2 {
		squaredNorm += 1 / float64(harmonic)
	}
	for harmonic := 1; harmonic < binCount; harmonic += 2 {
		amplitude := 1 / math.Sqrt(float64(harmonic)*squaredNorm)
		basis.amplitudes, basis.inverseAmplitudes = append(basis.amplitudes, amplitude), append(basis.inverseAmplitudes, 2/(float64(binCount)*amplitude))
	}
	for step := range 2 * binCount {
		sine, cosine := math.Sincos(math.Pi * float64(step) / float64(binCount))
		basis.cosines, basis.sines = append(basis.cosines, cosine), append(basis.sines, sine)
	}
	return basis
}

// visitHarmonics calls visit with each coordinate pair's index, and its cosine and sine at bin.
func (basis HarmonicBasis) visitHarmonics(bin int, visit func(pair int, cosine, sine float64)) {
	step := bin
	for pair := range basis.amplitudes {
		visit(pair, basis.cosines[step], basis.sines[step])
		if step += 2 * bin; step >= len(basis.cosines) {
			step -= len(basis.cosines)
		}
	}
}

// AddBin adds weight times the unit vector of bin to coordinates.
func (basis HarmonicBasis) AddBin(coordinates []float64, bin int, weight float64) {
	basis.visitHarmonics(bin, func(pair int, cosine, sine float64) {
		coordinates[2*pair] += weight * basis.amplitudes[pair] * cosine
		coordinates[2*pair+1] += weight * basis.amplitudes[pair] * sine
	})
}

// DecodeCounts returns the histogram whose encoding is coordinates.
func (basis HarmonicBasis) DecodeCounts(coordinates []float64) []float64 {
	counts := make([]float64, basis.binCount)
	for bin := range counts {
		basis.visitHarmonics(bin, func(pair int, cosine, sine float64) {
			counts[bin] += (coordinates[2*pair]*cosine + coordinates[2*pair+1]*sine) * basis.inverseAmplitudes[pair]
		})
	}
	return counts
}

// ComputeGradient returns the derivative of Σ factors[bin] × DecodeCounts(coordinates)[bin] with respect to each coordinate.
func (basis HarmonicBasis) ComputeGradient(factors []float64) []float64 {
	gradient := make([]float64, basis.binCount)
	for bin, factor := range factors {
		basis.AddBinGradient(gradient, bin, factor)
	}
	return gradient
}

// AddBinGradient adds the derivative of factor × DecodeCounts(coordinates)[bin] to gradient.
func (basis HarmonicBasis) AddBinGradient(gradient []float64, bin int, factor float64) {
	basis.visitHarmonics(bin, func(pair int, cosine, sine float64) {
		gradient[2*pair] += factor * cosine * basis.inverseAmplitudes[pair]
		gradient[2*pair+1] += factor * sine * basis.inverseAmplitudes[pair]
	})
}
