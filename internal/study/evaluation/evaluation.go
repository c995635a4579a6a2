// Package evaluation maps a patient's losses and predictions to a vector that takes the place of a
// gradient, and maps the noised sum of such vectors to metrics. The vector is clipped, noised, masked
// and charged like a gradient, so the privacy guarantee does not depend on this package.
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
package evaluation

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"math"
	"strings"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
)

// Defaults and limits of an EvaluationSpec.
const (
	DefaultMaxLoss       = 4
	DefaultScoreBinCount = 16
	MinScoreBinCount     = 2
	MaxScoreBinCount     = 1024
)

const (
	countCoordinate = iota
	lossCoordinate
	accuracyCoordinate
	firstBinCoordinate
)

const (
	binaryTask     = pomonav1.EvaluationTask_EVALUATION_TASK_BINARY
	multiclassTask = pomonav1.EvaluationTask_EVALUATION_TASK_MULTICLASS
	regressionTask = pomonav1.EvaluationTask_EVALUATION_TASK_REGRESSION
)

// MinSkipDuration is the least time that an aggregator spends on a round before it skips it. A restore relies on it.
const MinSkipDuration = 2 * time.Minute

// SkipReason is the reason of the aborted attempt that ends an evaluation round without a version. Verifiers of the
// audit log recognize it, so it is a durable format.
const SkipReason = "the evaluation round was skipped, because too few hospitals have an admitted patient for it"

const taskPrefix = "EVALUATION_TASK_"

// FormatTask returns a task's name in a study file, such as "binary".
func FormatTask(task pomonav1.EvaluationTask) string {
	return strings.ToLower(strings.TrimPrefix(task.String(), taskPrefix))
}

// ParseTask is the inverse of FormatTask, in either letter case. It returns 0 for an unknown name.
func ParseTask(name string) pomonav1.EvaluationTask {
	return pomonav1.EvaluationTask(pomonav1.EvaluationTask_value[taskPrefix+strings.ToUpper(name)])
}

// ApplyDefaults fills the zero fields of spec.Evaluation, which must be set. By default only the last
// round evaluates, and a small model gets as many bins as fit in its parameters.
func ApplyDefaults(spec *pomonav1.StudySpec, parameterCount int) {
	settings := spec.Evaluation
	settings.Interval = cmp.Or(settings.Interval, spec.GetRoundCount())
	settings.Task = cmp.Or(settings.Task, binaryTask)
	settings.MaxLoss = cmp.Or(settings.MaxLoss, DefaultMaxLoss)
	if settings.Task == binaryTask && settings.ScoreBinCount == 0 {
		settings.ScoreBinCount = uint32(min(max((parameterCount-firstBinCoordinate)/2, MinScoreBinCount), DefaultScoreBinCount))
	}
}

// ValidateSpec checks spec.Evaluation, which may be unset.
func ValidateSpec(spec *pomonav1.StudySpec, parameterCount int) error {
	settings := spec.GetEvaluation()
	task, binCount := settings.GetTask(), int(settings.GetScoreBinCount())
	switch {
	case settings == nil:
		return nil
	case settings.Interval < 1 || settings.Interval > spec.GetRoundCount():
		return fmt.Errorf("evaluation.interval is %d, expected 1 to round_count %d", settings.Interval, spec.GetRoundCount())
	case task != binaryTask && task != multiclassTask && task != regressionTask:
		return fmt.Errorf("evaluation.task is %v, expected binary, multiclass or regression", task)
	case !(settings.MaxLoss > 0 && settings.MaxLoss <= math.MaxFloat32):
		return fmt.Errorf("evaluation.max_loss is %v, expected a positive float32", settings.MaxLoss)
	case task != binaryTask && binCount != 0:
		return fmt.Errorf("evaluation.score_bin_count is %d, but applies only to the binary task", binCount)
	case task == binaryTask && (binCount < MinScoreBinCount || binCount > MaxScoreBinCount):
		return fmt.Errorf("evaluation.score_bin_count is %d, expected %d to %d", binCount, MinScoreBinCount, MaxScoreBinCount)
	case CountCoordinates(settings) > parameterCount:
		return fmt.Errorf("evaluation with score_bin_count %d needs a model of at least %d parameters, but this one has %d",
			binCount, CountCoordinates(settings), parameterCount)
	}
	return nil
}

// CountCoordinates returns the length of a patient's vector without its trailing zeros.
func CountCoordinates(settings *pomonav1.EvaluationSpec) int {
	return firstBinCoordinate + 2*int(settings.GetScoreBinCount())
}

// IsEvaluationRound reports whether a round, numbered from 1, evaluates instead of training.
func IsEvaluationRound(spec *pomonav1.StudySpec, round uint64) bool {
	interval := spec.GetEvaluation().GetInterval()
	return interval != 0 && round%interval == 0
}

// IsSkippableRound reports whether round is an evaluation round of a study that also trains.
func IsSkippableRound(spec *pomonav1.StudySpec, round uint64) bool {
	return IsEvaluationRound(spec, round) && spec.GetEvaluation().GetInterval() > 1
}

// Row is a model's result on one record.
type Row struct {
	Loss float32
	// For the binary task, Label is 0 or 1 and Prediction is the probability of 1. For the multiclass
	// task both are class indexes. The regression task ignores them.
	Label, Prediction float32
}

// EncodePatient writes the vector of one patient's rows to the start of vector, which has at least
// CountCoordinates values. No value in rows is an error: a loss of NaN counts as
// max_loss, and a label or prediction of NaN as incorrect and in no bin.
func EncodePatient(vector []float32, spec *pomonav1.StudySpec, rows []Row) {
	settings := spec.GetEvaluation()
	binCount := int(settings.GetScoreBinCount())
	sums := make([]float64, CountCoordinates(settings))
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
	for coordinate, sum := range sums {
		vector[coordinate] = float32(sum / float64(max(len(rows), 1)) * spec.GetClipNorm() / 2)
	}
}

// clampToUnit returns the nearest value in [0, 1], and 1 for NaN.
func clampToUnit(value float64) float64 {
	if !(value < 1) {
		return 1
	}
	return max(value, 0)
}

// DecodeMetrics converts the sum of an evaluation round. As in package quantization, a float64 conversion
// around each product forbids a fused multiply-add, so every aggregator computes the same bits.
func DecodeMetrics(spec *pomonav1.StudySpec, sum quantization.Sum) *pomonav1.Evaluation {
	settings := spec.GetEvaluation()
	values := make([]float64, CountCoordinates(settings))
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
	metrics.Noise = ComputeNoiseFactor(settings, metrics) * sum.GetCoordinateDeviation() / patientCount
	bins := values[firstBinCoordinate:]
	metrics.Auroc = computeAUROC(bins[:len(bins)/2], bins[len(bins)/2:], computeMinLabelCount(spec))
	return metrics
}

// computeMinLabelCount returns the least noised count of each label for which AUROC is released. It depends only on spec, so
// that an omission does not reveal the roster.
func computeMinLabelCount(spec *pomonav1.StudySpec) float64 {
	settings := quantization.Settings{NoiseMultiplier: spec.GetNoiseMultiplier(), MaxDropout: spec.GetMaxDropout()}
	binDeviation := 2 * settings.EstimateCoordinateDeviation(int(spec.GetClientCount()))
	return max(1, minLabelDeviationCount*binDeviation*math.Sqrt(float64(spec.GetEvaluation().GetScoreBinCount())))
}

// ComputeNoiseFactor returns how much the division by a noised count raises the standard deviation of the accuracy or of
// the loss, whichever is more. It is from 1 to √2, and depends only on those two values.
func ComputeNoiseFactor(settings *pomonav1.EvaluationSpec, metrics *pomonav1.Evaluation) float64 {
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

// computeAUROC counts a pair in one bin as half. It keeps negative bins, because clamping them would
// add mass to every empty bin and pull the result toward 0.5. It returns nil if the bins are too coarse for the predictions.
func computeAUROC(negativeBins, positiveBins []float64, minLabelCount float64) *float64 {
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

// HashClientName returns the element of earlier_survivor_hashes for a survivor's "hospital/name".
func HashClientName(name string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return hash.Sum64()
}
