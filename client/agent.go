package client

import (
	"context"
	"runtime"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/training/agent"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
)

// ErrStudyEnded means that the study is complete or stopped, and starts no further attempt.
var ErrStudyEnded = agent.ErrStudyEnded

// ErrRevoked means that 'pomona agent revoke' has revoked the study for the configuration that [LoadConfig] read.
var ErrRevoked = approval.ErrRevoked

// ErrTrainerTooSlow means that the trainer did not finish by its deadline. The error's text says by how much.
var ErrTrainerTooSlow = agent.ErrTrainerTooSlow

// ErrTrainerFailing means that the trainer failed or was late in five consecutive attempts, or that most sampled patients
// had no finite result in three or more charged rounds.
var ErrTrainerFailing = agent.ErrTrainerFailing

// Timing is what a hospital declares about its trainer. The zero value is safe.
//
// The service sees when an upload arrives, so the agent fixes that time before the trainer starts.
type Timing struct {
	// TrainingTime is the time from the start of the trainer to its deadline, up to [Study.GetTrainingWindow]. The upload leaves 15% to
	// 30% of it later, however early the trainer returns. Declare three times what a round needs, measured on synthetic records.
	//
	// If it is 0, an evaluation or a sampling rate below 1 gets the whole window. Training at a rate of 1 gets 2 s, a third of the
	// window once the trainer has been late, and all of it once that has happened twice.
	TrainingTime time.Duration
	// SkipUnsampled gives the trainer only the sampled patients, which divides its work by about 1 / sampling_rate. It is off by
	// default, because lateness then depends on the secret sample: a trainer that fails or is late cannot drop out, so the agent
	// uploads noise, and its patients are charged. Turn it on if the training window is too short for all admitted patients.
	// See journal/fixed-send-time.md.
	SkipUnsampled bool
	// SendImmediately uploads as soon as the trainer returns, and lets it run until uploads close, which saves the rest of
	// TrainingTime in each round. It is off by default, because the upload's arrival then reveals how long the patients' records
	// took. Turn it on only for synthetic patients. See journal/fixed-send-time.md. A TrainingTime then only limits how long a
	// round waits for this client if its process or network has gone silent.
	SendImmediately bool
}

// Agent is one training client. It is safe for concurrent use, and can take part in any number of
// studies at once. Run at most one Agent for each client certificate.
type Agent struct {
	agent         *agent.Agent
	storeManifest func()
}

// NewAgent returns the agent of a certificate with the role "client". It makes no connection yet.
//
// If GOMAXPROCS is 1, it sets it to 2. The agent's calls would otherwise wait about 10 ms for a trainer's goroutine, and so show
// the service whether one patient is still being computed.
func NewAgent(config Config) (*Agent, error) {
	if runtime.GOMAXPROCS(0) == 1 {
		runtime.GOMAXPROCS(2)
	}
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

// Trainer computes one attempt's gradients. It calls update.AddGradients, or for each of update.GetPatients calls
// update.AddGradient with the gradient at model over all of that patient's records. ctx ends at the deadline.
type Trainer func(ctx context.Context, model *Model, update *Update) error

// Run takes part in every attempt of the approved study with the given patients. It returns nil when
// the study is complete or stopped. It outlasts pauses, refused attempts, unreachable servers and a
// change of aggregator, and returns an error only if ctx ends or no retry can succeed.
//
// If trainer fails or is late, the error is logged and the agent drops out of that attempt, uncharged. [Update.Train] has the
// rule. Calls of trainer never overlap. If trainer keeps failing, as a whole or for most patients, Run returns [ErrTrainerFailing].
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
// The stages of an attempt are AwaitAttempt, [Attempt.Join], [Attempt.FetchModel],
// [Update.AddGradient], [Update.Seal] and [Upload.Send]. To drop out, stop at any of them. Each
// retries transient failures by itself, until its context or its stage of the attempt ends.
type Study struct{ study *agent.Study }

// Close frees the study's cached model once all of the hospital's handles on it are closed. AwaitAttempt also
// frees it when it returns ErrStudyEnded.
func (study *Study) Close() { study.study.Close() }

// GetSpec returns the approved specification, which the caller must not modify.
func (study *Study) GetSpec() *pomonav1.StudySpec { return study.study.GetSpec() }

// GetTrainingWindow returns the most training time that an attempt allows if joining lasts until join_timeout, and if it
// closes at once.
func (study *Study) GetTrainingWindow() (shortest, longest time.Duration) {
	return study.study.GetTrainingWindow()
}

// SetTiming replaces Config.Timing, for the trainer and the evaluator, in the attempts that AwaitAttempt returns afterwards.
func (study *Study) SetTiming(timing Timing) error {
	return study.study.SetTiming(agent.Timing(timing))
}

// Connect creates the agent's daily key and opens its connections to the study's relay or aggregator,
// so that neither uses up the first attempt's join window. It is optional, and makes one try.
func (study *Study) Connect(ctx context.Context) error { return study.study.Connect(ctx) }

// AwaitAttempt blocks until an attempt that this Study has not returned before is open for joining.
// It follows the study from one aggregator to the next and waits while it is paused. It fails with [ErrStudyEnded]
// after the last round, and with [ErrTrainerFailing].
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

// IsSampleVisible reports whether the round has a secret sample and Timing.SkipUnsampled is set. The client then does not drop out
// over its trainer, and whether it joins the next attempt must not depend on the trainer either.
func (attempt *Attempt) IsSampleVisible() bool { return attempt.attempt.IsSampleVisible() }

// GetScheduledStart returns the start of the attempt's slot, which its retries share, by the
// aggregator's clock. For a study without a period it is when the attempt opened.
func (attempt *Attempt) GetScheduledStart() time.Time { return attempt.attempt.GetScheduledStart() }

// GetJoinDeadline returns the local time at which joining closes, at the latest.
func (attempt *Attempt) GetJoinDeadline() time.Time { return attempt.attempt.GetJoinDeadline() }

// GetUploadDeadline returns the local time at which uploads close, at the latest.
func (attempt *Attempt) GetUploadDeadline() time.Time { return attempt.attempt.GetUploadDeadline() }

// FetchModel returns the version that the attempt trains from, verified against the hash to which
// the upload will be bound. After Join it returns at once. Before Join, a slow download makes the client miss the attempt.
func (attempt *Attempt) FetchModel(ctx context.Context) (*Model, error) {
	return attempt.attempt.FetchModel(ctx)
}

// Join names the patients of whom this client has records, and blocks until joining has closed and
// their allowance is reserved. patients may be empty or in any order; ascending order saves a sort.
// It downloads the model meanwhile. The training time starts when it returns.
func (attempt *Attempt) Join(ctx context.Context, patients []PatientIndex) (*Update, error) {
	update, err := attempt.attempt.Join(ctx, patients)
	if err != nil {
		return nil, err
	}
	return &Update{update}, nil
}

// ContributeUpdate runs all the stages of this attempt, as [Agent.Run] does for each. A late
// trainer may still be running when it returns.
func (attempt *Attempt) ContributeUpdate(ctx context.Context, patients []PatientIndex, trainer Trainer) error {
	return attempt.attempt.ContributeUpdate(ctx, patients, trainer.adaptToAgent)
}

// ContributeEvaluation is ContributeUpdate for an evaluation round.
func (attempt *Attempt) ContributeEvaluation(ctx context.Context, patients []PatientIndex, evaluator Trainer) error {
	return attempt.attempt.ContributeEvaluation(ctx, patients, evaluator.adaptToAgent)
}
