package client

import "github.com/pomona-consortium/pomona/internal/training/agent"

// RunOption is an optional argument of [Agent.Run].
type RunOption struct{ apply func(*agent.RunOptions) }

// WithEvaluator takes part in evaluation rounds with the given patients, who may differ from those of
// training rounds. evaluator calls [Update.AddEvaluation] for each of update.GetSampledPatients.
func WithEvaluator(patients []PatientIndex, evaluator Trainer) RunOption {
	return RunOption{func(options *agent.RunOptions) {
		options.EvaluationPatients, options.Evaluator = patients, evaluator.adaptToAgent
	}}
}

// WithRehearsal makes Run call [Study.RehearseTraining] before it joins, and return its error.
func WithRehearsal(rehearsal Trainer) RunOption {
	return RunOption{func(options *agent.RunOptions) { options.Rehearsal = rehearsal.adaptToAgent }}
}

// WithEvaluationRehearsal makes Run call [Study.RehearseEvaluation] before it joins, and return its error.
func WithEvaluationRehearsal(rehearsal Trainer) RunOption {
	return RunOption{func(options *agent.RunOptions) { options.EvaluationRehearsal = rehearsal.adaptToAgent }}
}

func collectRunOptions(options []RunOption) (collected agent.RunOptions) {
	for _, option := range options {
		option.apply(&collected)
	}
	return collected
}
