package evaluation

import (
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// maxLogit bounds the equal bins of the logit scale. It is a probability of 1 in 22,000.
const maxLogit = 10

// findScoreBin returns the bin of a probability from 0 to 1.
func findScoreBin(settings *pomonav1.EvaluationSpec, probability float64) int {
	position, binCount := probability, int(settings.GetScoreBinCount())
	if settings.GetScoreScale() == logitScale {
		position = (math.Log(probability/(1-probability)) + maxLogit) / (2 * maxLogit)
	}
	return min(int(clampToUnit(position)*float64(binCount)), binCount-1)
}

// listScoreBinEdges returns the probabilities that bound the bins, from 0 to 1.
func listScoreBinEdges(settings *pomonav1.EvaluationSpec) []float64 {
	binCount := int(settings.GetScoreBinCount())
	if binCount == 0 {
		return nil
	}
	edges := make([]float64, binCount+1)
	for index := range edges {
		edges[index] = float64(index) / float64(binCount)
		if settings.GetScoreScale() == logitScale && index > 0 && index < binCount {
			edges[index] = 1 / (1 + math.Exp(maxLogit*(1-2*edges[index])))
		}
	}
	return edges
}

// harmonicBasis encodes each of B bins as a unit vector of B coordinates, such that the noise of a cumulative count grows with
// log B. With one coordinate for each bin it would grow with √B, and the empty bins would decide a rare outcome's AUROC.
//
// Coordinates 2k and 2k+1 of bin b are the cosine and sine of (2k+1)πb/B, times an amplitude proportional to 1/√(2k+1). Those
// are the harmonics of a square wave, and so of the comparison of two scores. The rows of the matrix are orthogonal.
type harmonicBasis struct {
	binCount   int
	amplitudes []float64
	// cosines and sines are of the multiples of π/B below 2π.
	cosines, sines []float64
}

func newHarmonicBasis(binCount int) harmonicBasis {
	basis := harmonicBasis{binCount: binCount}
	var squaredNorm float64
	for harmonic := 1; harmonic < binCount; harmonic += 2 {
		squaredNorm += 1 / float64(harmonic)
	}
	for harmonic := 1; harmonic < binCount; harmonic += 2 {
		basis.amplitudes = append(basis.amplitudes, 1/math.Sqrt(float64(harmonic)*squaredNorm))
	}
	for step := range 2 * binCount {
		sine, cosine := math.Sincos(math.Pi * float64(step) / float64(binCount))
		basis.cosines, basis.sines = append(basis.cosines, cosine), append(basis.sines, sine)
	}
	return basis
}

// visitHarmonics calls visit with each coordinate pair's index, and its cosine and sine at bin.
func (basis harmonicBasis) visitHarmonics(bin int, visit func(pair int, cosine, sine float64)) {
	step := bin
	for pair := range basis.amplitudes {
		visit(pair, basis.cosines[step], basis.sines[step])
		if step += 2 * bin; step >= len(basis.cosines) {
			step -= len(basis.cosines)
		}
	}
}

// addBin adds weight times the unit vector of bin to coordinates.
func (basis harmonicBasis) addBin(coordinates []float64, bin int, weight float64) {
	basis.visitHarmonics(bin, func(pair int, cosine, sine float64) {
		coordinates[2*pair] += weight * basis.amplitudes[pair] * cosine
		coordinates[2*pair+1] += weight * basis.amplitudes[pair] * sine
	})
}

// decodeCounts returns the histogram whose encoding is coordinates.
func (basis harmonicBasis) decodeCounts(coordinates []float64) []float64 {
	counts := make([]float64, basis.binCount)
	for bin := range counts {
		basis.visitHarmonics(bin, func(pair int, cosine, sine float64) {
			counts[bin] += (coordinates[2*pair]*cosine + coordinates[2*pair+1]*sine) * basis.getInverseAmplitude(pair)
		})
	}
	return counts
}

// computeGradient returns the derivative of Σ factors[bin] × decodeCounts(coordinates)[bin] with respect to each coordinate.
func (basis harmonicBasis) computeGradient(factors []float64) []float64 {
	gradient := make([]float64, basis.binCount)
	for bin, factor := range factors {
		basis.visitHarmonics(bin, func(pair int, cosine, sine float64) {
			gradient[2*pair] += factor * cosine * basis.getInverseAmplitude(pair)
			gradient[2*pair+1] += factor * sine * basis.getInverseAmplitude(pair)
		})
	}
	return gradient
}

func (basis harmonicBasis) getInverseAmplitude(pair int) float64 {
	return 2 / (float64(basis.binCount) * basis.amplitudes[pair])
}
