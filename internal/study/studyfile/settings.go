package studyfile

import (
	"fmt"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// Defaults that a study file adds to those of package studyspec.
const (
	DefaultMaxCohortSize = 100_000
	DefaultLearningRate  = 0.1
)

const (
	optimizerTable    = "optimizer"
	evaluationTable   = "evaluation"
	dataTable         = "data"
	statisticsKey     = "statistics"
	kindKey           = "kind"
	algorithmKey      = "optimizer.algorithm"
	initialWeightsKey = "initial_weights"

	algorithmSGD  = "sgd"
	algorithmAdam = "adam"

	kindTraining   = "training"
	kindStatistics = "statistics"
)

// constraint is a check that only the file can make, because a StudySpec does not tell zero from absent.
type constraint int

const (
	optional constraint = iota
	required
	// nonzero refuses a stated 0, which would silently select the default.
	nonzero
)

// binding ties a dotted key to the field that it sets.
type binding struct {
	key        string
	target     any
	constraint constraint
}

// assign stores a decoded TOML value. On failure it returns what was expected.
func (bound binding) assign(value any) (expected string) {
	if expected = assignValue(bound.target, value); expected == "" && bound.constraint == nonzero && (value == int64(0) || value == 0.0) {
		return "more than 0"
	}
	return expected
}

// bindSettings returns the keys of spec in documented order. Unless spec has statistics, it must have an optimizer algorithm.
func bindSettings(spec *pomonav1.StudySpec, algorithm *string) []binding {
	isStatistics := len(spec.Statistics) > 0
	bindings := []binding{
		{"name", &spec.Name, required},
		{"description", (*optionalText)(&spec.Description), optional},
		{"round_count", &spec.RoundCount, nonzero},
		{"client_count", &spec.ClientCount, required},
		{"min_client_count", (*optionalCount)(&spec.MinClientCount), nonzero},
		{"noise_multiplier", &spec.NoiseMultiplier, nonzero},
	}
	if !isStatistics {
		bindings[2].constraint = required
		bindings = append(bindings, binding{"clip_norm", &spec.ClipNorm, required}, binding{"sampling_rate", &spec.SamplingRate, nonzero})
	}
	bindings = append(bindings, []binding{
		{"max_allowance_share", &spec.MaxAllowanceShare, nonzero},
		{"max_cohort_size", &spec.MaxCohortSize, optional},
		{"max_dropout", &spec.MaxDropout, optional},
		{"period", &spec.Period, optional},
		{"start_time", &spec.StartTime, optional},
		{"join_timeout", &spec.JoinTimeout, optional},
		{"upload_timeout", &spec.UploadTimeout, optional},
		{"retained_version_count", &spec.RetainedVersionCount, nonzero},
	}...)
	if data := spec.Data; data != nil {
		bindings = append(bindings,
			binding{"data.table", &data.Table, required},
			binding{"data.columns", &data.Columns, optional},
			binding{"data.where", (*optionalText)(&data.Where), optional})
	}
	if isStatistics {
		return bindings
	}
	return append(bindings, bindTrainingTables(spec, algorithm)...)
}

func bindTrainingTables(spec *pomonav1.StudySpec, algorithm *string) []binding {
	bindings := []binding{
		{algorithmKey, algorithm, optional},
		{"optimizer.learning_rate", &spec.Optimizer.LearningRate, optional},
		{"optimizer.divisor", &spec.Optimizer.Divisor, optional},
	}
	if adam := spec.Optimizer.GetAdam(); adam != nil {
		bindings = append(bindings,
			binding{"optimizer.beta1", &adam.Beta1, optional},
			binding{"optimizer.beta2", &adam.Beta2, optional},
			binding{"optimizer.epsilon", &adam.Epsilon, nonzero})
	} else {
		bindings = append(bindings, binding{"optimizer.momentum", &spec.Optimizer.GetSgd().Momentum, optional})
	}
	if evaluation := spec.Evaluation; evaluation != nil {
		bindings = append(bindings,
			binding{"evaluation.interval", &evaluation.Interval, nonzero},
			binding{"evaluation.task", &evaluation.Task, optional},
			binding{"evaluation.max_loss", &evaluation.MaxLoss, nonzero},
			binding{"evaluation.score_bin_count", &evaluation.ScoreBinCount, optional},
			binding{"evaluation.score_scale", &evaluation.ScoreScale, optional},
			binding{"evaluation.noise_multiplier", (*optionalNumber)(&evaluation.NoiseMultiplier), nonzero},
			binding{"evaluation.group_by", &evaluation.GroupBy, optional})
	}
	return bindings
}

// Setting is one key of a study file, with a string, a number, an array, [GroupValues] or [StatisticSettings].
type Setting struct {
	// Key is dotted for the keys of a table, as in "optimizer.momentum".
	Key   string
	Value any
}

// ListSettings returns the fields of a valid spec as a study file states them, defaults included.
func ListSettings(spec *pomonav1.StudySpec) []Setting {
	algorithm := algorithmSGD
	if spec.GetOptimizer().GetAdam() != nil {
		algorithm = algorithmAdam
	}
	var settings []Setting
	if len(spec.Statistics) > 0 {
		settings = append(settings, Setting{kindKey, kindStatistics})
	}
	for _, bound := range bindSettings(spec, &algorithm) {
		if value := loadValue(bound.target); value != nil {
			settings = append(settings, Setting{bound.key, value})
		}
	}
	for index, statistic := range spec.Statistics {
		settings = append(settings, Setting{fmt.Sprintf("%s.%d", statisticsKey, index+1), ListStatisticSettings(statistic)})
	}
	return settings
}
