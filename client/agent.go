package client

import (
	"context"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/training/agent"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
)

// ErrStudyEnded means that the study is complete or stopped, and starts no further attempt.
var ErrStudyEnded = agent.ErrStudyEnded

// ErrRevoked means that 'pomona agent revoke' has revoked the study for the configuration that [LoadConfig] read.
var ErrRevoked = approval.ErrRevoked

// ErrTrainerTooSlow means that the trainer cannot finish before the study's deadline. Nobody was charged.
var ErrTrainerTooSlow = agent.ErrTrainerTooSlow

// ErrRehearsalRequired means that an unchecked trainer or evaluator could have its patients charged for no result.
// Nobody was charged.
var ErrRehearsalRequired = agent.ErrRehearsalRequired

// ErrTrainerFailing means that the trainer failed or was late in five consecutive attempts, from which the agent dropped out
// uncharged, or that most sampled patients had no finite result in three or more charged rounds.
var ErrTrainerFailing = agent.ErrTrainerFailing

// Agent is one training client. It is safe for concurrent use, and can take part in any number of
// studies at once. Run at most one Agent for each client certificate.
type Agent struct {
	agent         *agent.Agent
	storeManifest func()
}

// NewAgent returns the agent of a certificate with the role "client". It makes no connection yet.
func NewAgent(config Config) (*Agent, error) {
	options, err := config.buildAgentOptions()
	if err != nil {
		return nil, err
	}
	created, err := agent.New(options)
	if err != nil {
		return nil, err
	}
	return &Agent{created, config.storeManifest}, nil
}

// Close closes the agent's connections. Cancel the contexts of its calls first.
func (agent *Agent) Close() {
	agent.agent.Close()
	agent.storeManifest()
}

// Approval is a hospital's consent to one study, after it has reviewed the specification.
type Approval struct {
	Study string
	// SpecHash is the [ComputeSpecHash] of the reviewed study.
	SpecHash [32]byte
}

// Trainer computes one attempt's gradients. For each of update.GetSampledPatients it calls
// update.AddGradient, with the gradient at model over all of that patient's records. ctx ends when
// the result can no longer be uploaded.
type Trainer func(ctx context.Context, model *Model, update *Update) error

// Run takes part in every attempt of the approved study with the given patients. It returns nil when
// the study is complete or stopped. It outlasts pauses, refused attempts, unreachable servers and a
// change of aggregator, and returns an error only if ctx ends or no retry can succeed.
//
// If trainer fails or is late, the error is logged and the agent drops out of that attempt. If the
// study's sampling rate is below 1 it uploads noise instead, because a dropout could reveal who was
// sampled. Calls of trainer never overlap. If trainer keeps failing,
// as a whole or for most patients, Run returns [ErrTrainerFailing].
//
// A late trainer's patients are charged at a sampling rate below 1. So such a study requires [WithRehearsal], and an evaluator
// requires [WithEvaluationRehearsal], unless the shortest training window leaves a second for each patient of the largest
// likely sample. Otherwise Run returns [ErrRehearsalRequired] before it joins. No check reads a patient's records.
//
// Evaluation rounds require [WithEvaluator]. Without it Run fails before it joins, unless only the last
// round evaluates: it then returns nil after the training rounds.
func (agent *Agent) Run(
	ctx context.Context, approval Approval, patients []PatientIndex, trainer Trainer, options ...RunOption,
) error {
	collected := collectRunOptions(options)
	return agent.agent.Run(ctx, approval.Study, approval.SpecHash, patients, trainer.adaptToAgent, collected)
}

func (trainer Trainer) adaptToAgent(ctx context.Context, model *Model, update *agent.Update) error {
	return trainer(ctx, model, &Update{update})
}

// OpenStudy is the start of the staged alternative to Run. It fails unless the ledger's
// specification has the approved hash.
func (agent *Agent) OpenStudy(ctx context.Context, approval Approval) (*Study, error) {
	study, err := agent.agent.OpenStudy(ctx, approval.Study, approval.SpecHash)
	if err != nil {
		return nil, err
	}
	return &Study{study}, nil
}

// Study is one agent's handle on an approved study. It is safe for concurrent use.
//
// The stages of an attempt are AwaitAttempt, [Attempt.FetchModel], [Attempt.Join],
// [Update.AddGradient], [Update.Seal] and [Upload.Send]. To drop out, stop at any of them. Each
// retries transient failures by itself, until its context or its stage of the attempt ends.
type Study struct{ study *agent.Study }

// Close frees the study's cached model once all of the hospital's handles on it are closed. AwaitAttempt also
// frees it when it returns ErrStudyEnded.
func (study *Study) Close() { study.study.Close() }

// GetSpec returns the approved specification, which the caller must not modify.
func (study *Study) GetSpec() *pomonav1.StudySpec { return study.study.GetSpec() }

// GetTrainingWindow returns the time that a trainer has if joining lasts until join_timeout, and if it
// closes at once.
func (study *Study) GetTrainingWindow() (shortest, longest time.Duration) {
	return study.study.GetTrainingWindow()
}

// SetTrainingTime declares how long the trainer and the evaluator each need, by a measurement that uses no
// patient's records and no secret sample. It fails with [ErrTrainerTooSlow] if no attempt leaves a quarter more than that.
// So does each later attempt that leaves less, in Join if the sampling rate is below 1 and otherwise in AddGradients,
// and nobody is charged.
func (study *Study) SetTrainingTime(trainingTime time.Duration) error {
	return study.study.SetTrainingTime(trainingTime)
}

// RehearseTraining calls rehearsal, which must do the trainer's work on synthetic records, and makes its
// duration, with a margin, the training time of training rounds. The model has synthetic weights, and the update is of round 0, with
// the largest likely sample of patientCount patients. Their indexes count from 0, and identify nobody.
// It fails unless rehearsal adds a finite gradient for each of them in time.
func (study *Study) RehearseTraining(ctx context.Context, patientCount int, rehearsal Trainer) error {
	return study.study.RehearseTraining(ctx, patientCount, rehearsal.adaptToAgent)
}

// RehearseEvaluation is RehearseTraining for the evaluator and evaluation rounds.
func (study *Study) RehearseEvaluation(ctx context.Context, patientCount int, rehearsal Trainer) error {
	return study.study.RehearseEvaluation(ctx, patientCount, rehearsal.adaptToAgent)
}

// Connect creates the agent's daily key and opens its connections to the study's relay or aggregator,
// so that neither uses up the first attempt's join window. It is optional, and makes one try.
func (study *Study) Connect(ctx context.Context) error { return study.study.Connect(ctx) }

// AwaitAttempt blocks until an attempt that this Study has not returned before is open for joining.
// It follows the study from one aggregator to the next and waits while it is paused. It also waits for a trainer
// that has been stalled for several rounds to return. It fails with [ErrStudyEnded] after the last round, and with [ErrTrainerFailing].
func (study *Study) AwaitAttempt(ctx context.Context) (*Attempt, error) {
	attempt, err := study.study.AwaitAttempt(ctx)
	if err != nil {
		return nil, err
	}
	return &Attempt{attempt}, nil
}

// Attempt is one try at one round.
type Attempt struct{ attempt *agent.Attempt }

// GetID returns the study, round and attempt number.
func (attempt *Attempt) GetID() *pomonav1.AttemptID { return attempt.attempt.GetID() }

// IsEvaluation reports whether the round releases metrics. Such a round refuses every call that takes
// gradients or a trainer, and any other round refuses those that take an evaluation or an evaluator.
func (attempt *Attempt) IsEvaluation() bool { return attempt.attempt.IsEvaluation() }

// GetScheduledStart returns the start of the attempt's slot, which its retries share, by the
// aggregator's clock. For a study without a period it is when the attempt opened.
func (attempt *Attempt) GetScheduledStart() time.Time { return attempt.attempt.GetScheduledStart() }

// GetJoinDeadline returns the local time at which joining closes, at the latest.
func (attempt *Attempt) GetJoinDeadline() time.Time { return attempt.attempt.GetJoinDeadline() }

// GetUploadDeadline returns the local time at which uploads close, at the latest.
func (attempt *Attempt) GetUploadDeadline() time.Time { return attempt.attempt.GetUploadDeadline() }

// FetchModel returns the version that the attempt trains from, verified against the hash to which
// the upload will be bound. It may be called before, during or after Join.
func (attempt *Attempt) FetchModel(ctx context.Context) (*Model, error) {
	return attempt.attempt.FetchModel(ctx)
}

// Join names the patients of whom this client has records, and blocks until joining has closed and
// their allowance is reserved. patients may be empty or in any order; ascending order saves a sort.
// Where [Agent.Run] requires a rehearsal, Join fails with [ErrRehearsalRequired] unless the Study had a
// training time for this kind of round when it returned the attempt.
func (attempt *Attempt) Join(ctx context.Context, patients []PatientIndex) (*Update, error) {
	update, err := attempt.attempt.Join(ctx, patients)
	if err != nil {
		return nil, err
	}
	return &Update{update}, nil
}

// ContributeUpdate runs all the stages of this attempt, as [Agent.Run] does for each. With a sampling
// rate below 1, a late trainer may still be running when it returns.
func (attempt *Attempt) ContributeUpdate(ctx context.Context, patients []PatientIndex, trainer Trainer) error {
	return attempt.attempt.ContributeUpdate(ctx, patients, trainer.adaptToAgent)
}

// ContributeEvaluation is ContributeUpdate for an evaluation round.
func (attempt *Attempt) ContributeEvaluation(ctx context.Context, patients []PatientIndex, evaluator Trainer) error {
	return attempt.attempt.ContributeEvaluation(ctx, patients, evaluator.adaptToAgent)
}
