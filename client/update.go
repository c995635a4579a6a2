package client

import (
	"context"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/training/agent"
)

// Update is one client's contribution to one attempt. It is safe for concurrent use.
type Update struct{ update *agent.Update }

// GetAttemptID returns the study, round and attempt number.
func (update *Update) GetAttemptID() *pomonav1.AttemptID { return update.update.GetAttempt().GetID() }

// GetAdmittedPatients returns, in ascending order, the named patients who have allowance left and
// were assigned to this client. All are charged if the upload is accepted and the round commits.
// The caller must not modify the slice.
func (update *Update) GetAdmittedPatients() []PatientIndex {
	return update.update.GetAdmittedPatients()
}

// GetPatients returns, in ascending order, the patients whom the trainer must compute. The caller must not modify the slice.
//
// These are all admitted patients, and the library adds only the results of those that it has sampled. With
// Timing.SkipUnsampled they are the sampled ones, and the slice and its length are secret.
func (update *Update) GetPatients() []PatientIndex { return update.update.GetPatients() }

// GetSampledPatients returns GetPatients.
//
// Deprecated: Use GetPatients. The result includes unsampled patients unless Timing.SkipUnsampled is set.
func (update *Update) GetSampledPatients() []PatientIndex { return update.GetPatients() }

// GetSamplingCoins returns, for each of GetPatients, whether the patient is sampled. It is for [Update.AddClippedBatch].
// The coins are secret, and the trainer must take equally long for either value.
func (update *Update) GetSamplingCoins() []bool { return update.update.GetSamplingCoins() }

// GetDeadlines returns the middle and the end of the training time. [Update.Train] says how they apply.
func (update *Update) GetDeadlines() (marginTime, deadline time.Time) {
	return update.update.GetDeadlines()
}

// CountUnfinishedPatients returns the number of GetPatients that have neither a result nor a failure.
func (update *Update) CountUnfinishedPatients() int { return update.update.CountUnfinishedPatients() }

// CountZeroedPatients returns the number of GetPatients that have failed or have no finite result. It must not leave the hospital.
func (update *Update) CountZeroedPatients() int { return update.update.CountZeroedPatients() }

// AddGradient clips the gradient over all of one patient's records, and adds it if the patient is sampled. gradient has
// the layout of the model's GetWeights, and is not retained. One that is not finite is left out of the sum and its count.
// A patient who is not in GetPatients, or was already added, is an error, as is a call after the deadline.
func (update *Update) AddGradient(patient PatientIndex, gradient []float32) error {
	return update.update.AddGradient(patient, gradient)
}

// OmitPatients takes patients out of the trainer's work. They stay admitted and charged, and add nothing to the sum. Use it to
// train on patients whom a record selects: the operator sees which patients a client names, but not which it omits. They do not
// count toward [ErrTrainerFailing], so check CountZeroedPatients if you omit most patients.
func (update *Update) OmitPatients(patients []PatientIndex) error {
	return update.update.OmitPatients(patients)
}

// AddFailures reports patients who have no result. They are finished, and count as zero, or in an evaluation as incorrect with
// max_loss. Never report a patient for being late, which another patient may have caused.
func (update *Update) AddFailures(patients []PatientIndex) error {
	return update.update.AddFailures(patients)
}

// AddNonFiniteResults reports patients whose result has a NaN or an infinity, for a trainer that clips its own batches. They are
// finished, and count as for [Update.AddFailures].
func (update *Update) AddNonFiniteResults(patients []PatientIndex) error {
	return update.update.AddNonFiniteResults(patients)
}

// AddGradients calls computeGradient for each of GetPatients that is unfinished, from at least 16 and at least GOMAXPROCS goroutines, and
// adds the results. A patient whose call fails, panics or returns the wrong length counts as zero, and is counted in the log. One whose
// call returns a timeout is unfinished: [context.DeadlineExceeded], or an error whose Timeout method reports true. Wrap one of them around
// any other error that another patient may have caused, such as a busy database's.
//
// No call has a timeout of its own. AddGradients returns by the deadline, with [ErrTrainerTooSlow] if the rule of [Update.Train] is
// not met, and abandons the calls in progress. A patient's next call starts only once the abandoned one has returned.
func (update *Update) AddGradients(
	ctx context.Context, computeGradient func(ctx context.Context, patient PatientIndex) ([]float32, error),
) error {
	return update.update.AddGradients(ctx, computeGradient)
}

// EvaluationRow is the model's result on one record: a struct with the float32 fields Loss, Label and
// Prediction. For the binary task, Label is 0 or 1 and Prediction is the probability of 1. For the
// multiclass task both are class indexes. The regression task ignores them.
type EvaluationRow = evaluation.Row

// AddEvaluation adds the results on all of one patient's records, in an evaluation round. No
// value in rows is an error. A patient who is not in GetPatients, or was already added, is one.
func (update *Update) AddEvaluation(patient PatientIndex, rows []EvaluationRow) error {
	return update.update.AddEvaluation(patient, rows)
}

// AddEvaluations is [Update.AddGradients] for an evaluation round. evaluatePatient returns one row for each of the
// patient's labeled records. A patient without any affects no metric.
func (update *Update) AddEvaluations(
	ctx context.Context, evaluatePatient func(ctx context.Context, patient PatientIndex) ([]EvaluationRow, error),
) error {
	return update.AddEvaluatedPatients(ctx, func(ctx context.Context, patient PatientIndex) (EvaluatedPatient, error) {
		rows, err := evaluatePatient(ctx, patient)
		return EvaluatedPatient{Rows: rows}, err
	})
}

// EvaluatedPatient is a struct with all that an evaluation can use of one patient:
//   - Rows, as for [Update.AddEvaluation].
//   - GradientNorm, a *float64: the L2 norm of the patient's gradient before clipping. It gives the clipped fraction, and may be nil.
//   - Groups, a map[string]string: the patient's value of each attribute of the study's group_by. A patient with no declared value
//     counts only in the overall figures.
type EvaluatedPatient = evaluation.Patient

// AddEvaluatedPatient is [Update.AddEvaluation] with the patient's groups and gradient norm.
func (update *Update) AddEvaluatedPatient(patient PatientIndex, evaluated EvaluatedPatient) error {
	return update.update.AddEvaluatedPatient(patient, evaluated)
}

// AddEvaluatedPatients is [Update.AddEvaluations] with each patient's groups and gradient norm.
func (update *Update) AddEvaluatedPatients(
	ctx context.Context, evaluatePatient func(ctx context.Context, patient PatientIndex) (EvaluatedPatient, error),
) error {
	return update.update.AddEvaluatedPatients(ctx, evaluatePatient)
}

// AddClippedBatch reports patients as finished, and adds the sum of the gradients of those of them whose [Update.GetSamplingCoins]
// value is true. The caller must have clipped each to the study's clip norm: the library can check only the norm of the sum.
func (update *Update) AddClippedBatch(patients []PatientIndex, gradientSum []float64) error {
	return update.update.AddClippedBatch(patients, gradientSum)
}

// AddClippedSum is AddClippedBatch for any patientCount of GetPatients. It requires that all are sampled: that the sampling rate is 1,
// or that Timing.SkipUnsampled is set.
func (update *Update) AddClippedSum(gradientSum []float64, patientCount int) error {
	return update.update.AddClippedSum(gradientSum, patientCount)
}

// AddClippedSumAt is AddClippedSum for gradients that are zero outside the len(gradientSum)
// coordinates from offset on, as when the other tensors are frozen. Each patient's whole gradient
// must be in one call.
func (update *Update) AddClippedSumAt(offset int, gradientSum []float64, patientCount int) error {
	return update.update.AddClippedSumAt(offset, gradientSum, patientCount)
}

// Train calls trainer, and returns by the deadline. The update is kept if trainer returns nil before then. It is also kept if at the
// deadline all patients have finished, or all but one had by the middle of the training time. That one counts as zero.
//
// Otherwise the client drops out uncharged and Train returns the cause. No number of failed patients causes that.
// With Timing.SkipUnsampled at a sampling rate below 1, Train is required before Seal, and it empties the update instead, without an error.
//
// A trainer that returns nil has skipped its remaining patients, as by [Update.OmitPatients]. So one that stops for lack of time must
// return an error.
func (update *Update) Train(ctx context.Context, model *Model, trainer Trainer) error {
	return update.update.Train(ctx, model, trainer.adaptToAgent)
}

// Evaluate is Train for an evaluation round.
func (update *Update) Evaluate(ctx context.Context, model *Model, evaluator Trainer) error {
	return update.update.Evaluate(ctx, model, evaluator.adaptToAgent)
}

// Seal waits for the deadline, and then encodes the sum, adds this client's noise and masks the result. It succeeds at most once.
// Without an earlier Train, it first applies Train's rule.
func (update *Update) Seal(ctx context.Context) (*Upload, error) {
	return update.SealWithTrace(ctx, nil)
}

// SealWithTrace is Seal, and copies the vector at each step into trace unless trace is nil.
func (update *Update) SealWithTrace(ctx context.Context, trace *Trace) (*Upload, error) {
	return wrapUpload(update.update.Seal(ctx, (*agent.Trace)(trace)))
}

// SealWithObserver is a faster SealWithTrace that keeps no copy of the whole vector. It calls observe
// with copies of consecutive blocks, each of which starts at coordinate offset and is valid only
// during the call. observe may be nil, and must not call the methods of update.
func (update *Update) SealWithObserver(ctx context.Context, observe func(offset int, block Trace)) (*Upload, error) {
	if observe == nil {
		return update.Seal(ctx)
	}
	return wrapUpload(update.update.SealWithObserver(ctx, func(offset int, block agent.Trace) { observe(offset, Trace(block)) }))
}

func wrapUpload(upload *agent.Upload, err error) (*Upload, error) {
	if err != nil {
		return nil, err
	}
	return &Upload{upload}, nil
}

// Trace holds copies of a client's own vector, for audits; changing them has no effect on the
// upload. SealWithTrace reuses the capacity of each slice. Encoded and Noised are as sensitive as
// the gradients.
type Trace struct {
	// Encoded is the rotated and rounded sum, modulo 2^32: one coordinate for each parameter, and
	// one for the patient count.
	Encoded []uint32
	// Noised is Encoded plus this client's noise and RoundingError. The survivors' Noised add up to the round's sum.
	Noised []uint32
	// Masked is the vector as uploaded: Noised, then the check coordinates, plus the masks.
	Masked []uint32
	// RoundingError is what rounding the masked coordinates to the upload's width added to them. It is zero for 32 bits.
	RoundingError []uint32
}

// Parameters are the public constants of one attempt. The agent derives them itself, from the
// approved specification and the size of the roster.
type Parameters struct {
	// ClientCount is the size of the roster, and ClientIndex this client's position in it.
	ClientCount, ClientIndex int
	// NeighborCount is the number of clients with which this one shares a pairwise mask.
	NeighborCount int
	// MinHonestSurvivors is the fewest survivors outside the largest surviving hospital.
	MinHonestSurvivors int
	// Scale is the encoded L2 norm of one patient's largest contribution.
	Scale uint32
	// Sensitivity is Scale plus the bounds on rounding and arithmetic error.
	Sensitivity uint32
	// Sigma is the parameter of the discrete Gaussian that each client adds to each coordinate.
	Sigma uint32
	// RotationSeed determines the attempt's Hadamard rotation.
	RotationSeed [32]byte
}

// GetParameters returns the attempt's encoding and noise parameters.
func (update *Update) GetParameters() Parameters {
	assignment := update.update.GetAssignment()
	context := &assignment.Context
	return Parameters{
		ClientIndex:        int(assignment.ClientIndex),
		NeighborCount:      len(assignment.Neighbors),
		ClientCount:        context.Parameters.ClientCount,
		MinHonestSurvivors: context.Parameters.MinHonestSurvivors,
		Scale:              context.Parameters.Scale,
		Sensitivity:        context.Parameters.Sensitivity,
		Sigma:              context.Parameters.Sigma,
		RotationSeed:       context.DeriveRotationSeed(),
	}
}

// EncodeAssignment returns the verified assignment in its wire form, for audits: the attempt's
// context, the proof of this client's entry in the roster, and its neighbors' key IDs.
func (update *Update) EncodeAssignment() []byte { return update.update.GetAssignment().EncodeBytes() }

// Upload is a sealed update. It is safe for concurrent use.
type Upload struct{ upload *agent.Upload }

// Send uploads the update, and returns nil once the aggregator has it in the sum. Every call sends
// the same bytes, which are added at most once. A call after the deadline still makes one try. Send
// first waits for the send time, which was fixed before training. After an error, an
// earlier try may still be in the sum: GetUploadCharge of [Ledger] reports whether it was charged,
// for as long as the round's model version is retained.
func (upload *Upload) Send(ctx context.Context) error { return upload.upload.Send(ctx) }

// Submit is the first half of Send, for a caller that cannot keep the upload until a relay has
// forwarded it. It returns a Receipt if a relay has taken the update, and nil if the aggregator has
// it in the sum. Without a later Send, the update is lost if that relay fails.
func (upload *Upload) Submit(ctx context.Context) (*Receipt, error) {
	receipt, err := upload.upload.Submit(ctx)
	if receipt == nil {
		return nil, err
	}
	return &Receipt{receipt}, nil
}

// Close lets other uploads reuse this one's memory. It is optional, and Send fails after it.
func (upload *Upload) Close() { upload.upload.Close() }

// Receipt shows that a relay has added an update to a sum of its own. It outlives Upload.Close.
type Receipt struct{ receipt *agent.Receipt }

// GetSumID identifies the relay's sum, which the aggregator adds whole or not at all.
func (receipt *Receipt) GetSumID() uint64 { return receipt.receipt.GetSumID() }

// AwaitConfirmation returns nil once the aggregator has the update in the sum.
func (receipt *Receipt) AwaitConfirmation(ctx context.Context) error {
	return receipt.receipt.AwaitConfirmation(ctx)
}
