package studyspec

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/model"
)

// scheduleNames has the name of each pomonav1.LearningRateSchedule, by its number.
var scheduleNames = []string{"constant", "linear", "cosine"}

// ParseSchedule accepts a schedule's name in any letter case.
func ParseSchedule(name string) (schedule pomonav1.LearningRateSchedule, isValid bool) {
	index := slices.Index(scheduleNames, strings.ToLower(name))
	return pomonav1.LearningRateSchedule(index), index >= 0
}

// FormatSchedule returns the name of schedule, or its number if this version does not define it.
func FormatSchedule(schedule pomonav1.LearningRateSchedule) string {
	if schedule < 0 || int(schedule) >= len(scheduleNames) {
		return schedule.String()
	}
	return scheduleNames[schedule]
}

// CountTrainingRounds returns how many of the rounds from 1 to lastRound sum gradients.
func (spec *Spec) CountTrainingRounds(lastRound uint64) uint64 {
	if spec.IsStatistics() {
		return 0
	}
	return lastRound - evaluation.CountRounds(spec.StudySpec, lastRound)
}

// GetUpdate returns the rule of a training round. tuning may be nil, and must have passed [Spec.ValidateTuning].
func (spec *Spec) GetUpdate(tuning *pomonav1.Tuning, round uint64) model.Update {
	optimizer, tuning := spec.GetModelOptimizer(), spec.CompleteTuning(tuning)
	optimizer.LearningRate, optimizer.WeightDecay = tuning.LearningRate, tuning.WeightDecay
	return model.Update{
		Optimizer:        optimizer,
		Schedule:         model.Schedule(tuning.GetSchedule()),
		Step:             spec.CountTrainingRounds(round),
		StepCount:        spec.CountTrainingRounds(spec.GetRoundCount()),
		WarmupStepCount:  tuning.GetWarmupRoundCount(),
		AverageStepCount: tuning.GetAveragedVersionCount(),
	}
}

// CompleteTuning returns a copy of tuning, which may be nil, with a default in each zero field that has one.
func (spec *Spec) CompleteTuning(tuning *pomonav1.Tuning) *pomonav1.Tuning {
	return &pomonav1.Tuning{
		LearningRate:         cmp.Or(tuning.GetLearningRate(), spec.GetOptimizer().GetLearningRate()),
		Schedule:             tuning.GetSchedule(),
		WarmupRoundCount:     tuning.GetWarmupRoundCount(),
		WeightDecay:          tuning.GetWeightDecay(),
		AveragedVersionCount: max(tuning.GetAveragedVersionCount(), 1),
	}
}

// ValidateTuning returns an error that names the first field of tuning that the study cannot use. tuning may be nil.
func (spec *Spec) ValidateTuning(tuning *pomonav1.Tuning) error {
	update := spec.GetUpdate(tuning, spec.GetRoundCount())
	if update.StepCount == 0 {
		return errors.New("tuning applies to training rounds, and the study has none")
	}
	return cmp.Or(
		checkKnownFields("tuning", tuning),
		update.Optimizer.Validate(),
		checkRange("schedule", int(tuning.GetSchedule()), 0, len(scheduleNames)-1),
		checkRange("warmup_round_count", update.WarmupStepCount, 0, update.StepCount),
		checkRange("averaged_version_count", update.AverageStepCount, 1, update.StepCount),
	)
}
