package studyspec

import (
	"math"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func buildEvaluatingSpec(parameterCount int, interval uint64) *Spec {
	return &Spec{ParameterCount: parameterCount, StudySpec: ApplyDefaults(&pomonav1.StudySpec{
		RoundCount: 12, Evaluation: &pomonav1.EvaluationSpec{Interval: interval},
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 2, Algorithm: &pomonav1.OptimizerSpec_Adam{Adam: &pomonav1.AdamSpec{}}},
	})}
}

func TestScheduleSkipsEvaluationRounds(t *testing.T) {
	tuning := &pomonav1.Tuning{Schedule: pomonav1.LearningRateSchedule_LEARNING_RATE_SCHEDULE_LINEAR}
	for round, expected := range map[uint64]float64{1: 2, 5: 1.2, 7: 1, 11: 0.2} {
		if rate := buildEvaluatingSpec(1, 6).GetUpdate(tuning, round).ComputeLearningRate(); rate != expected {
			t.Errorf("round %d has the learning rate %v, expected %v", round, rate, expected)
		}
	}
}

func TestValidateTuningNamesField(t *testing.T) {
	spec := buildEvaluatingSpec(1, 6)
	if err := spec.ValidateTuning(&pomonav1.Tuning{WeightDecay: 0.49, WarmupRoundCount: 10, AveragedVersionCount: 10}); err != nil {
		t.Error(err)
	}
	for _, testCase := range []struct {
		spec     *Spec
		tuning   *pomonav1.Tuning
		expected string
	}{
		{spec, &pomonav1.Tuning{LearningRate: -1}, "learning_rate is -1"},
		{spec, &pomonav1.Tuning{WeightDecay: 0.5}, "weight_decay is 0.5"},
		{spec, &pomonav1.Tuning{WeightDecay: math.NaN()}, "weight_decay is NaN"},
		{spec, &pomonav1.Tuning{Schedule: 3}, "schedule is 3"},
		{spec, &pomonav1.Tuning{WarmupRoundCount: 11}, "warmup_round_count is 11, expected 0 to 10"},
		{spec, &pomonav1.Tuning{AveragedVersionCount: 11}, "averaged_version_count is 11, expected 1 to 10"},
		{buildEvaluatingSpec(1, 1), nil, "the study has none"},
	} {
		if err := testCase.spec.ValidateTuning(testCase.tuning); err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("error is %v, expected %q", err, testCase.expected)
		}
	}
}
