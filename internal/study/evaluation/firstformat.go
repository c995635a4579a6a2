package evaluation

import (
	"cmp"
	"fmt"
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
)

// This file is frozen. It has the evaluation of a specification of format_version 1, whose sum may have agents of earlier
// releases in it. The vector replaces a gradient, with the same length, clip norm, noise and sampling rate.
//
// In units of half the clip norm, a patient's vector is the mean over their rows of:
//
//	coordinate 0            1
//	coordinate 1            the loss, with [0, max_loss] mapped to [-1, 1]
//	coordinate 2            1 for a correct prediction, and otherwise -1
//	2 × score_bin_count     one-hot: the bin of the predicted probability, for label 0 and then label 1
//	the rest                0
//
// Each of the four parts has a norm of at most 1, so the vector is within the clip norm.

const firstFormatScoreBinCount = 16

const (
	countCoordinate = iota
	lossCoordinate
	accuracyCoordinate
	firstBinCoordinate
)

// applyFirstFormatDefaults gives a small model as many bins as fit in its parameters.
func applyFirstFormatDefaults(settings *pomonav1.EvaluationSpec, parameterCount int) {
	if settings.Task == binaryTask {
		fittingCount := max((parameterCount-firstBinCoordinate)/2, minScoreBinCount)
		settings.ScoreBinCount = cmp.Or(settings.ScoreBinCount, uint32(min(fittingCount, firstFormatScoreBinCount)))
	}
}

func validateFirstFormat(settings *pomonav1.EvaluationSpec, parameterCount int) error {
	if settings.NoiseMultiplier != 0 || settings.ScoreScale != 0 || len(settings.GroupBy) > 0 {
		return fmt.Errorf("evaluation.noise_multiplier, score_scale and group_by require format_version %d", FormatVersion)
	}
	if length := countFirstFormatCoordinates(settings); length > parameterCount {
		return fmt.Errorf("evaluation with score_bin_count %d needs a model of at least %d parameters, but this one has %d",
			settings.ScoreBinCount, length, parameterCount)
	}
	return nil
}

// countFirstFormatCoordinates returns the length of a patient's vector without its trailing zeros.
func countFirstFormatCoordinates(settings *pomonav1.EvaluationSpec) int {
	return firstBinCoordinate + 2*int(settings.GetScoreBinCount())
}

// encodeFirstFormat returns the vector of one patient's rows, without its trailing zeros.
func encodeFirstFormat(spec *pomonav1.StudySpec, rows []Row) []float32 {
	settings := spec.GetEvaluation()
	binCount := int(settings.GetScoreBinCount())
	sums := make([]float64, countFirstFormatCoordinates(settings))
	for _, row := range rows {
		sums[countCoordinate]++
		sums[lossCoordinate] += 2*clampToUnit(float64(row.Loss)/settings.GetMaxLoss()) - 1
		isCorrect := row.Label == row.Prediction
		if settings.GetTask() == binaryTask {
			isValid := (row.Label == 0 || row.Label == 1) && !math.IsNaN(float64(row.Prediction))
			isCorrect = isValid && (row.Prediction > 0.5) == (row.Label == 1)
			if isValid {
				bin := min(int(clampToUnit(float64(row.Prediction))*float64(binCount)), binCount-1)
				sums[firstBinCoordinate+int(row.Label)*binCount+bin]++
			}
		}
		switch {
		case settings.GetTask() == regressionTask:
		case isCorrect:
			sums[accuracyCoordinate]++
		default:
			sums[accuracyCoordinate]--
		}
	}
	vector := make([]float32, len(sums))
	for coordinate, sum := range sums {
		vector[coordinate] = float32(sum / float64(max(len(rows), 1)) * spec.GetClipNorm() / 2)
	}
	return vector
}

// clampToUnit returns the nearest value in [0, 1], and 1 for NaN.
func clampToUnit(value float64) float64 {
	if !(value < 1) {
		return 1
	}
	return max(value, 0)
}

// decodeFirstFormat converts the sum of an evaluation round. As in package quantization, a float64 conversion
// around each product forbids a fused multiply-add, so every aggregator computes the same bits.
func decodeFirstFormat(spec *pomonav1.StudySpec, sum quantization.Sum) *pomonav1.Evaluation {
	settings := spec.GetEvaluation()
	values := make([]float64, countFirstFormatCoordinates(settings))
	for coordinate := range values {
		values[coordinate] = 2 * sum.Gradient[coordinate] / spec.GetClipNorm()
	}
	// Coordinate 0 has a quarter of the noise of the count that every round carries.
	patientCount := max(values[countCoordinate], 1)
	decodeMean := func(coordinate int) float64 { return clampToUnit((values[coordinate]/patientCount + 1) / 2) }
	metrics := &pomonav1.Evaluation{
		Loss:         decodeMean(lossCoordinate) * settings.GetMaxLoss(),
		PatientCount: patientCount,
	}
	if settings.GetTask() != regressionTask {
		metrics.Accuracy = new(decodeMean(accuracyCoordinate))
	}
	metrics.Noise = computeNoiseFactor(settings, metrics) * sum.GetCoordinateDeviation() / patientCount
	bins := values[firstBinCoordinate:]
	metrics.Auroc = computeFirstFormatAUROC(bins[:len(bins)/2], bins[len(bins)/2:], computeMinLabelCount(spec))
	return metrics
}

// computeMinLabelCount returns the least noised count of each label for which AUROC is released. It depends only on spec, so
// that an omission does not reveal the roster.
func computeMinLabelCount(spec *pomonav1.StudySpec) float64 {
	binDeviation := 2 * estimateEvenDeviation(spec)
	return max(1, minLabelDeviationCount*binDeviation*math.Sqrt(float64(spec.GetEvaluation().GetScoreBinCount())))
}

// computeNoiseFactor returns how much the division by a noised count raises the standard deviation of the accuracy or of
// the loss, whichever is more. It is from 1 to √2, and depends only on those two values.
func computeNoiseFactor(settings *pomonav1.EvaluationSpec, metrics *pomonav1.Evaluation) float64 {
	offset := math.Abs(metrics.GetLoss()/settings.GetMaxLoss() - 0.5)
	if metrics.Accuracy != nil {
		offset = max(offset, math.Abs(metrics.GetAccuracy()-0.5))
	}
	return math.Sqrt(1 + float64(4*offset*offset))
}

const (
	// maxBinningError bounds the estimated difference between a released AUROC and that of the unbinned predictions.
	maxBinningError = 0.04
	// maxHiddenFraction bounds the estimated fraction of AUROC's distance from 0.5 that the bins hide.
	maxHiddenFraction = 0.5
	// A label's count must be minLabelDeviationCount standard deviations of its noise, or the noise decides both estimates.
	minLabelDeviationCount = 4
)

// computeFirstFormatAUROC counts a pair in one bin as half. It keeps negative bins, because clamping them would
// add mass to every empty bin and pull the result toward 0.5. It returns nil if the bins are too coarse for the predictions.
func computeFirstFormatAUROC(negativeBins, positiveBins []float64, minLabelCount float64) *float64 {
	var negativeCount, positiveCount, orderedPairCount float64
	for bin, positives := range positiveBins {
		orderedPairCount += float64(positives * (negativeCount + negativeBins[bin]/2))
		negativeCount += negativeBins[bin]
		positiveCount += positives
	}
	if negativeCount < minLabelCount || positiveCount < minLabelCount {
		return nil
	}
	auroc := clampToUnit(orderedPairCount / (negativeCount * positiveCount))
	// A bin hides the order of its pairs, and a model separates them about in proportion to the bin's larger share of a label.
	var hiddenFraction float64
	for bin := range positiveBins {
		negativeShare, positiveShare := negativeBins[bin]/negativeCount, positiveBins[bin]/positiveCount
		hiddenFraction += float64(negativeShare * positiveShare * max(negativeShare, positiveShare))
	}
	if hiddenFraction > maxHiddenFraction || math.Abs(auroc-0.5)*hiddenFraction/(1-hiddenFraction) > maxBinningError {
		return nil
	}
	return &auroc
}

// HideFirstFormatRoster removes the roster's size from metrics. The stored noise times patient_count is an exact function
// of that size, and the low bits of every value are multiples of the encoding's step, which depends on it too.
func HideFirstFormatRoster(spec *pomonav1.StudySpec, metrics *pomonav1.Evaluation) {
	roundFraction := func(value float64) float64 { return math.Round(value*1e6) / 1e6 }
	maxLoss := spec.GetEvaluation().GetMaxLoss()
	metrics.Loss = roundFraction(metrics.Loss/maxLoss) * maxLoss
	for _, fraction := range []*float64{metrics.Accuracy, metrics.Auroc} {
		if fraction != nil {
			*fraction = roundFraction(*fraction)
		}
	}
	metrics.PatientCount = max(math.Round(metrics.PatientCount), 1)
	metrics.Noise = computeNoiseFactor(spec.GetEvaluation(), metrics) * estimateEvenDeviation(spec) / metrics.PatientCount
}

// estimateEvenDeviation returns the noise of one coordinate, in clip norms, if each client has a hospital of its own.
func estimateEvenDeviation(spec *pomonav1.StudySpec) float64 {
	settings := quantization.Settings{NoiseMultiplier: spec.GetNoiseMultiplier(), MaxDropout: spec.GetMaxDropout()}
	return settings.EstimateCoordinateDeviation(int(spec.GetClientCount()))
}
