package evaluation

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
)

// Limits of an EvaluationSpec.
const (
	MaxScoreBinCount = 1024
	minScoreBinCount = 2
)

const (
	defaultMaxLoss       = 4
	defaultScoreBinCount = 512
	// defaultCostRatio is the cost of all evaluation rounds divided by that of all training rounds.
	defaultCostRatio = 0.5
)

const (
	binaryTask     = pomonav1.EvaluationTask_EVALUATION_TASK_BINARY
	multiclassTask = pomonav1.EvaluationTask_EVALUATION_TASK_MULTICLASS
	regressionTask = pomonav1.EvaluationTask_EVALUATION_TASK_REGRESSION

	logitScale       = pomonav1.ScoreScale_SCORE_SCALE_LOGIT
	probabilityScale = pomonav1.ScoreScale_SCORE_SCALE_PROBABILITY

	taskPrefix  = "EVALUATION_TASK_"
	scalePrefix = "SCORE_SCALE_"
)

// FormatTask returns a task's name in a study file, such as "binary".
func FormatTask(task pomonav1.EvaluationTask) string {
	return strings.ToLower(strings.TrimPrefix(task.String(), taskPrefix))
}

// ParseTask is the inverse of FormatTask, in either letter case. It returns 0 for an unknown name.
func ParseTask(name string) pomonav1.EvaluationTask {
	return pomonav1.EvaluationTask(pomonav1.EvaluationTask_value[taskPrefix+strings.ToUpper(name)])
}

// FormatScoreScale returns a scale's name in a study file, such as "logit".
func FormatScoreScale(scale pomonav1.ScoreScale) string {
	return strings.ToLower(strings.TrimPrefix(scale.String(), scalePrefix))
}

// ParseScoreScale is the inverse of FormatScoreScale, in either letter case. It returns 0 for an unknown name.
func ParseScoreScale(name string) pomonav1.ScoreScale {
	return pomonav1.ScoreScale(pomonav1.ScoreScale_value[scalePrefix+strings.ToUpper(name)])
}

// ApplyDefaults fills the zero fields of spec.Evaluation, which must be set, and sorts its attributes. By default only the
// last round evaluates.
func ApplyDefaults(spec *pomonav1.StudySpec, parameterCount int) {
	settings := spec.Evaluation
	settings.Interval = cmp.Or(settings.Interval, spec.GetRoundCount())
	settings.Task = cmp.Or(settings.Task, binaryTask)
	settings.MaxLoss = cmp.Or(settings.MaxLoss, defaultMaxLoss)
	if !HasOwnSum(spec) {
		applyFirstFormatDefaults(settings, parameterCount)
		return
	}
	settings.NoiseMultiplier = cmp.Or(settings.NoiseMultiplier, computeDefaultNoiseMultiplier(spec))
	if settings.Task == binaryTask {
		settings.ScoreBinCount = cmp.Or(settings.ScoreBinCount, defaultScoreBinCount)
		settings.ScoreScale = cmp.Or(settings.ScoreScale, logitScale)
	}
	noisedsum.SortGroups(settings.GroupBy)
}

// computeDefaultNoiseMultiplier makes the evaluations together cost defaultCostRatio of the training rounds, and each at least
// as much as one of those. It compares costs at order 2. At a policy's higher order a sampled round costs relatively more,
// so the evaluations never exceed that ratio. It returns 0 for settings that validation refuses.
func computeDefaultNoiseMultiplier(spec *pomonav1.StudySpec) float64 {
	const order = 2
	trainingCost, err := accounting.ComputeCost(spec.GetNoiseMultiplier(), cmp.Or(spec.GetSamplingRate(), 1), order)
	evaluationCount := CountRounds(spec, spec.GetRoundCount())
	if err != nil || evaluationCount == 0 {
		return 0
	}
	cost := trainingCost * max(1, defaultCostRatio*float64(spec.GetRoundCount()-evaluationCount)/float64(evaluationCount))
	// The value is in the study's hash, so it is rounded to hide the last bits of the machine's logarithm.
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(math.Sqrt(order/(2*cost)), 'g', 4, 64), 64)
	return max(rounded, accounting.MinNoiseMultiplier)
}

// ValidateSpec checks spec.Evaluation, which may be unset.
func ValidateSpec(spec *pomonav1.StudySpec, parameterCount int) error {
	settings := spec.GetEvaluation()
	task, binCount, scale := settings.GetTask(), int(settings.GetScoreBinCount()), settings.GetScoreScale()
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
	case task == binaryTask && (binCount < minScoreBinCount || binCount > MaxScoreBinCount):
		return fmt.Errorf("evaluation.score_bin_count is %d, expected %d to %d", binCount, minScoreBinCount, MaxScoreBinCount)
	case !HasOwnSum(spec):
		return validateFirstFormat(settings, parameterCount)
	case binCount%2 != 0:
		return fmt.Errorf("evaluation.score_bin_count is %d, expected an even number", binCount)
	case task != binaryTask && scale != 0:
		return fmt.Errorf("evaluation.score_scale is %s, but applies only to the binary task", FormatScoreScale(scale))
	case task == binaryTask && scale != logitScale && scale != probabilityScale:
		return fmt.Errorf("evaluation.score_scale is %v, expected logit or probability", scale)
	}
	if err := accounting.ValidateNoiseMultiplier(settings.NoiseMultiplier); err != nil {
		return fmt.Errorf("evaluation.%w", err)
	}
	if err := noisedsum.ValidateGroups(settings.GroupBy); err != nil {
		return fmt.Errorf("evaluation.%w", err)
	}
	return nil
}
