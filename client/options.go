package client

import "github.com/pomona-consortium/pomona/internal/training/agent"

// RunOption is an optional argument of [Agent.Run].
type RunOption struct{ apply func(*agent.RunOptions) }

// WithEvaluator takes part in evaluation rounds with the given patients, who may differ from those of
// training rounds. evaluator calls [Update.AddEvaluations], or [Update.AddEvaluation] for each of update.GetPatients.
func WithEvaluator(patients []PatientIndex, evaluator Trainer) RunOption {
	return RunOption{func(options *agent.RunOptions) {
		options.EvaluationPatients, options.Evaluator = patients, evaluator.adaptToAgent
	}}
}

// WithTiming replaces Config.Timing for this study.
func WithTiming(timing Timing) RunOption {
	return RunOption{func(options *agent.RunOptions) { options.Timing = new(agent.Timing(timing)) }}
}

func collectRunOptions(options []RunOption) (collected agent.RunOptions) {
	for _, option := range options {
		option.apply(&collected)
	}
	return collected
}
