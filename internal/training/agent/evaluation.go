package agent

import (
	"context"
	"errors"
	"slices"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/model"
)

// The service cannot tell a masked gradient from masked metrics, so only the agent can keep each out of
// the other's rounds.
var (
	errEvaluationRound = errors.New(
		"the round evaluates, and takes no gradients: use ContributeEvaluation, Evaluate and AddEvaluation")
	errTrainingRound = errors.New(
		"the round trains, and takes no evaluation: use ContributeUpdate, Train and AddGradient")
)

// IsEvaluation reports whether the approved specification makes this round release metrics.
func (attempt *Attempt) IsEvaluation() bool { return attempt.isEvaluation }

func (attempt *Attempt) checkRoundKind(isEvaluation bool) error {
	switch {
	case attempt.IsEvaluation() == isEvaluation:
		return nil
	case isEvaluation:
		return attempt.wrapError("evaluate", errTrainingRound)
	default:
		return attempt.wrapError("train", errEvaluationRound)
	}
}

// ContributeEvaluation is ContributeUpdate for an evaluation round.
func (attempt *Attempt) ContributeEvaluation(ctx context.Context, patients []patient.Index, evaluator Trainer) error {
	if err := attempt.checkRoundKind(true); err != nil {
		return err
	}
	return attempt.runStages(ctx, patients, evaluator)
}

// Evaluate is Train for an evaluation round.
func (update *Update) Evaluate(ctx context.Context, model *model.Model, evaluator Trainer) error {
	if err := update.attempt.checkRoundKind(true); err != nil {
		return err
	}
	return update.runTrainer(ctx, model, evaluator)
}

// AddEvaluation adds the model's results on all of one sampled patient's records, at most once for each.
func (update *Update) AddEvaluation(index patient.Index, rows []evaluation.Row) error {
	if err := update.attempt.checkRoundKind(true); err != nil {
		return err
	}
	if slices.ContainsFunc(rows, func(row evaluation.Row) bool { return row.Loss < 0 }) && !update.hasNegativeLoss.Swap(true) {
		// A blocked log must not delay the upload.
		go update.attempt.getLogger().Warn("a negative loss counts as 0: add a constant to the loss function")
	}
	spec := update.attempt.feed.spec
	vector := make([]float32, evaluation.CountCoordinates(spec.GetEvaluation()))
	evaluation.EncodePatient(vector, spec.StudySpec, rows)
	return update.addPatient(index, func(sum *quantization.Accumulator) error { return sum.AddGradientPrefix(vector) })
}
