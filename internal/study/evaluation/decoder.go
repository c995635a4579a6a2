package evaluation

import (
	"math"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
)

// DecodeSum converts the sum of an evaluation round. The report is nil unless HasOwnSum is true.
//
// The noise depends on the roster and on the dropouts, which a researcher may not learn. So the intervals use only
// sum.Gradient, in which the noise is measured. They are right for every roster, and show no more of it than the
// noised histograms do.
func DecodeSum(spec *pomonav1.StudySpec, sum quantization.Sum) (*pomonav1.Evaluation, *pomonav1.EvaluationReport) {
	if !HasOwnSum(spec) {
		return decodeFirstFormat(spec, sum), nil
	}
	decoder := newDecoder(spec.Evaluation, noisedsum.MeasureVariance(sum.Gradient))
	report := &pomonav1.EvaluationReport{ScoreBinEdges: listScoreBinEdges(spec.Evaluation)}
	appendGroup := func(attribute, value string) {
		group := decoder.decodeBlock(sum.Gradient[decoder.layout.getBlockOffset(len(report.Groups)):])
		group.Attribute, group.Value = attribute, value
		report.Groups = append(report.Groups, group)
	}
	appendGroup("", "")
	for _, attribute := range spec.Evaluation.GroupBy {
		for _, value := range attribute.Values {
			appendGroup(attribute.Attribute, value)
		}
	}

	figures := report.Groups[0].Figures
	metrics := &pomonav1.Evaluation{Loss: figures.Loss.Value, PatientCount: max(figures.PatientCount.Value, 1), Figures: figures}
	// A reader that uses no intervals must not take these values for exact ones.
	metrics.Noise = noisedsum.EstimateDeviation(figures.Loss) / spec.Evaluation.MaxLoss
	if figures.Accuracy != nil {
		metrics.Accuracy, metrics.Noise = new(figures.Accuracy.Value), max(metrics.Noise, noisedsum.EstimateDeviation(figures.Accuracy))
	}
	if figures.Auroc != nil && figures.Auroc.Upper-figures.Auroc.Lower < 1 {
		metrics.Auroc = new(figures.Auroc.Value)
	}
	return metrics, report
}

type decoder struct {
	settings *pomonav1.EvaluationSpec
	layout   layout
	basis    noisedsum.HarmonicBasis
	// variance is that of the noise in each coordinate.
	variance float64
	// correctionShares add up to 1. They divide a change of a histogram's total among its bins, in proportion to each bin's
	// covariance with the total.
	correctionShares []float64
}

func newDecoder(settings *pomonav1.EvaluationSpec, variance float64) *decoder {
	layout := newLayout(settings)
	basis := noisedsum.NewHarmonicBasis(layout.binCount)
	totalGradient := basis.ComputeGradient(slices.Repeat([]float64{1}, layout.binCount))
	shares := basis.DecodeCounts(totalGradient)
	totalVariance := noisedsum.ComputeDotProduct(totalGradient, totalGradient)
	for bin := range shares {
		shares[bin] /= totalVariance
	}
	return &decoder{settings: settings, layout: layout, basis: basis, variance: variance, correctionShares: shares}
}

func (decoder *decoder) readScalar(block []float64, index scalar) noisedsum.Sum {
	weight := decoder.layout.scalarWeights[index]
	return noisedsum.Sum{Value: block[index] / weight, Variance: decoder.variance / (weight * weight)}
}

func (decoder *decoder) decodeBlock(block []float64) *pomonav1.EvaluationGroup {
	read := func(index scalar) noisedsum.Sum { return decoder.readScalar(block, index) }
	count := read(countScalar)
	figures := &pomonav1.EvaluationFigures{
		PatientCount:        noisedsum.EstimateCount(count),
		Loss:                noisedsum.ScaleEstimate(noisedsum.EstimateRatio(read(lossScalar), count, 0, noisedsum.SignedRange), decoder.settings.MaxLoss, 0),
		ClampedLossFraction: noisedsum.EstimateRatio(read(clampedLossScalar), count, 0, noisedsum.UnitRange),
		ClippedFraction:     noisedsum.EstimateFraction(read(clippedScalar), read(unclippedScalar)),
	}
	group := &pomonav1.EvaluationGroup{Figures: figures}
	if decoder.settings.Task != regressionTask {
		figures.Accuracy = noisedsum.ScaleEstimate(noisedsum.EstimateRatio(read(accuracyScalar), count, 0, noisedsum.SignedRange), 0.5, 0.5)
	}
	if decoder.settings.Task == binaryTask {
		negatives, positives := decoder.decodeHistogram(block, 0), decoder.decodeHistogram(block, 1)
		figures.Auroc = decoder.estimateAUROC(negatives, positives)
		figures.ObservedRisk = noisedsum.EstimateFraction(positives.total, negatives.total)
		figures.PredictedRisk = noisedsum.EstimateRatio(read(predictionScalar), positives.total.AddIndependent(negatives.total), 0, noisedsum.UnitRange)
		figures.Calibration = noisedsum.EstimateRatio(read(predictionScalar), positives.total, 0, noisedsum.NonnegativeRange)
		for bin := range negatives.counts {
			group.NegativeCounts = append(group.NegativeCounts, float32(negatives.counts[bin]))
			group.PositiveCounts = append(group.PositiveCounts, float32(positives.counts[bin]))
		}
	}
	return group
}

// histogram has one label's noised counts, which add up to total. Negative counts are kept, because clamping would add
// patients to every empty bin.
type histogram struct {
	counts []float64
	total  noisedsum.Sum
}

// decodeHistogram corrects the counts to the label's own coordinate, which has less noise than their sum.
func (decoder *decoder) decodeHistogram(block []float64, label int) histogram {
	result := histogram{
		counts: decoder.basis.DecodeCounts(block[decoder.layout.getHistogramOffset(label):]),
		total:  decoder.readScalar(block, negativeScalar+scalar(label)),
	}
	correction := result.total.Value
	for bin := range result.counts {
		result.counts[bin] /= decoder.layout.histogramWeight
		correction -= result.counts[bin]
	}
	for bin, share := range decoder.correctionShares {
		result.counts[bin] += share * correction
	}
	return result
}

// computeMargins returns, for each bin, the count in lower bins minus the count in higher bins.
func (histogram histogram) computeMargins() []float64 {
	margins, lowerCount := make([]float64, len(histogram.counts)), 0.0
	for bin, count := range histogram.counts {
		margins[bin] = 2*lowerCount + count - histogram.total.Value
		lowerCount += count
	}
	return margins
}

// propagateNoise returns the variance of Σ factors[bin] × counts[bin], and that sum's covariance with the total.
func (decoder *decoder) propagateNoise(histogram histogram, factors []float64) (variance, covariance float64) {
	totalFactor := noisedsum.ComputeDotProduct(factors, decoder.correctionShares)
	centered := make([]float64, len(factors))
	for bin, factor := range factors {
		centered[bin] = (factor - totalFactor) / decoder.layout.histogramWeight
	}
	gradient := decoder.basis.ComputeGradient(centered)
	covariance = totalFactor * histogram.total.Variance
	return decoder.variance*noisedsum.ComputeDotProduct(gradient, gradient) + totalFactor*covariance, covariance
}

// estimateAUROC uses that 2 × AUROC - 1 is the concordant pairs less the discordant ones, divided by all pairs of a negative
// and a positive. A pair in one bin is neither.
func (decoder *decoder) estimateAUROC(negatives, positives histogram) *pomonav1.Estimate {
	negativeCount, positiveCount := negatives.total, positives.total
	if min(negativeCount.Value, positiveCount.Value) <= 0 {
		return noisedsum.UnitRange.ClampEstimate(0.5, 0, 1)
	}
	negativeMargins := negatives.computeMargins()
	positiveVariance, positiveCovariance := decoder.propagateNoise(positives, negativeMargins)
	// The numerator falls as a negative's margin over the positives rises, so this covariance has the opposite sign.
	negativeVariance, negativeCovariance := decoder.propagateNoise(negatives, positives.computeMargins())
	pairCount := noisedsum.Sum{
		Value:    negativeCount.Value * positiveCount.Value,
		Variance: negativeCount.Value*negativeCount.Value*positiveCount.Variance + positiveCount.Value*positiveCount.Value*negativeCount.Variance,
	}
	auroc := noisedsum.ScaleEstimate(noisedsum.EstimateRatio(
		noisedsum.Sum{Value: noisedsum.ComputeDotProduct(positives.counts, negativeMargins), Variance: positiveVariance + negativeVariance}, pairCount,
		negativeCount.Value*positiveCovariance-positiveCount.Value*negativeCovariance, noisedsum.SignedRange,
	), 0.5, 0.5)
	// Any order of the pairs that share a bin moves the AUROC by at most half their fraction. The usual error is a small part of
	// that, so it is added like an independent one. Without noise the interval is then a certain bound.
	binningError := max(noisedsum.ComputeDotProduct(negatives.counts, positives.counts), 0) / (2 * pairCount.Value)
	return noisedsum.UnitRange.ClampEstimate(auroc.Value,
		auroc.Value-math.Hypot(auroc.Value-auroc.Lower, binningError), auroc.Value+math.Hypot(auroc.Upper-auroc.Value, binningError))
}
