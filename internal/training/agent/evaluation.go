package agent

import (
	"context"
	"errors"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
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

// getMechanism returns the length, clip norm, noise and sampling rate of this kind of round.
func (attempt *Attempt) getMechanism() studyspec.Mechanism {
	if attempt.isEvaluation {
		return attempt.feed.spec.GetEvaluationMechanism()
	}
	return attempt.feed.spec.GetTrainingMechanism()
}

func (attempt *Attempt) getBuffers() *bufferPool {
	return getBufferPool(attempt.getMechanism().Settings)
}

func (attempt *Attempt) checkRoundKind(isEvaluation bool) error {
	switch {
	case attempt.feed.spec.IsStatistics():
		return attempt.wrapError("train", ErrStatisticsStudy)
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

// AddEvaluation is AddEvaluatedPatient for a patient with no group and no gradient norm.
func (update *Update) AddEvaluation(index patient.Index, rows []evaluation.Row) error {
	return update.AddEvaluatedPatient(index, evaluation.Patient{Rows: rows})
}

// AddEvaluatedPatient clips and adds the vector of all of one patient's records, at most once for each.
func (update *Update) AddEvaluatedPatient(index patient.Index, evaluated evaluation.Patient) error {
	if err := update.attempt.checkRoundKind(true); err != nil {
		return err
	}
	if len(evaluated.Rows) == 0 {
		return update.OmitPatients([]patient.Index{index})
	}
	if evaluated.HasFailed() {
		return update.reportFailures([]patient.Index{index}, outcomeFailed, evaluated.Groups)
	}
	encoder := update.attempt.feed.encoder
	if warning := encoder.FindWarning(evaluated); warning != "" && !update.hasEvaluationWarning.Swap(true) {
		// A blocked log must not delay the upload.
		go update.attempt.getLogger().Warn(warning)
	}
	segments := encoder.EncodePatient(evaluated)
	return update.addPatient(index, func(sum *quantization.Accumulator) error { return sum.AddSegments(segments) })
}
