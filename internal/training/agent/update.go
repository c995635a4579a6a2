package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/noise"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/account"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// With a secret sample, these fractions of the time from admission to the upload deadline fix the
// schedule. The gap after training absorbs sealing; the random send time spreads a round's uploads.
const (
	trainingEndFraction = 0.65
	sendStartFraction   = 0.75
	sendSpreadFraction  = 0.1
)

var errUpdateClosed = errors.New("the update is already trained or sealed")

// Trainer adds the gradients of update's sampled patients, taken at model.
type Trainer func(ctx context.Context, model *model.Model, update *Update) error

// Update is one join's contribution. It is safe for concurrent use.
//
// With a secret sample, nothing that leaves the process may depend on the sample. So the schedule
// is fixed before the coins are drawn, and no failure of the trainer reaches Seal or Send.
type Update struct {
	// hasEvaluationWarning limits that warning to one for each update.
	hasEvaluationWarning atomic.Bool

	attempt           *Attempt
	session           *secagg.Session
	assignment        *secagg.Assignment
	hold              account.Hold
	admitted, sampled []patient.Index
	isSampleSecret    bool
	// maxSampleSize is a likely bound on len(sampled) that does not depend on the sample.
	maxSampleSize int
	// sendTime is zero unless the sample is secret.
	trainingDeadline, sendTime time.Time

	mutex sync.Mutex // guards the fields below
	stage updateStage
	// accumulator is nil until it is needed, so that a waiting client holds no vector.
	accumulator *quantization.Accumulator
	// added marks the positions in sampled whose gradient is in the sum.
	added roundwire.PositionMask
	// hasTrainer is false if the caller only calls AddGradient and the like, and so sees each failure itself.
	hasTrainer atomic.Bool
	// rehearsedCalls is set by AddGradients or AddEvaluations in a rehearsal.
	rehearsedCalls callTimes
}

type updateStage int

const (
	stageOpen updateStage = iota
	stageTrained
	stageSealed
)

func newUpdate(
	attempt *Attempt,
	session *secagg.Session,
	assignment *secagg.Assignment,
	admitted []patient.Index,
	uploadDeadline time.Time,
) (*Update, error) {
	if err := assignment.Context.Parameters.CheckCohortSize(len(admitted)); err != nil {
		return nil, err
	}
	update := &Update{attempt: attempt, session: session, assignment: assignment, trainingDeadline: uploadDeadline}
	spec := attempt.feed.spec
	if attempt.getMechanism().SamplingRate < 1 {
		now := time.Now()
		// Otherwise the aggregator could shorten the window until the sample's size decides the result.
		timeLeft, minTimeLeft := uploadDeadline.Sub(now), (spec.GetUploadTimeout().AsDuration()-spec.GetJoinTimeout().AsDuration())/2
		if timeLeft < minTimeLeft {
			return nil, fmt.Errorf("upload_time_left is %v, expected at least %v with a secret sample", timeLeft, minTimeLeft)
		}
		window := float64(timeLeft)
		update.isSampleSecret = true
		update.trainingDeadline = now.Add(time.Duration(window * trainingEndFraction))
		update.sendTime = now.Add(time.Duration(window * (sendStartFraction + sendSpreadFraction*rand.Float64())))
	}
	var err error
	if update.hold, err = attempt.holdAllowance(assignment, admitted); err != nil {
		return nil, err
	}
	update.admitted, update.sampled = update.hold.Patients, update.hold.Patients
	update.maxSampleSize = computeMaxSampleSize(len(update.admitted), attempt.getMechanism().SamplingRate)
	update.attempt = attempt.scaleTiming(update.maxSampleSize)
	if err = update.checkTrainingWindow(update.attempt.trainingTime); err == nil && update.isSampleSecret {
		update.sampled, err = noise.SelectPoissonSample(update.admitted, attempt.getMechanism().SamplingRate)
	}
	if err != nil {
		update.discardUnsealed()
		return nil, err
	}
	update.added = roundwire.NewPositionMask(len(update.sampled))
	return update, nil
}

// discardUnsealed closes an update that was not sealed, and releases its hold. It does nothing for a nil update.
func (update *Update) discardUnsealed() {
	if update == nil {
		return
	}
	update.mutex.Lock()
	stage := update.stage
	update.stage = stageSealed
	update.mutex.Unlock()
	if stage == stageSealed {
		return
	}
	if err := update.hold.Release(); err != nil {
		update.attempt.getLogger().Warn("cannot release the account's hold", "error", err)
	}
}

// GetAttempt returns the attempt that was joined.
func (update *Update) GetAttempt() *Attempt { return update.attempt }

// GetAssignment returns the verified assignment, which the caller must not modify.
func (update *Update) GetAssignment() *secagg.Assignment { return update.assignment }

// GetAdmittedPatients returns the admitted patients in ascending order.
func (update *Update) GetAdmittedPatients() []patient.Index { return update.admitted }

// GetSampledPatients returns the sampled patients in ascending order.
func (update *Update) GetSampledPatients() []patient.Index { return update.sampled }

// AddGradient clips and adds the gradient of a sampled patient, at most once for each.
func (update *Update) AddGradient(index patient.Index, gradient []float32) error {
	if err := update.attempt.checkRoundKind(false); err != nil {
		return err
	}
	return update.addPatient(index, func(sum *quantization.Accumulator) error { return sum.AddGradient(gradient) })
}

// addPatient calls add for a sampled patient who is not yet in the sum. Its errors omit the index,
// which would put a sampling coin in a log.
func (update *Update) addPatient(index patient.Index, add func(*quantization.Accumulator) error) error {
	position, isSampled := slices.BinarySearch(update.sampled, index)
	if !isSampled {
		return errors.New("patient is not among the sampled patients")
	}
	return update.addPatients(1, func(accumulator *quantization.Accumulator) error {
		if update.added.HasPosition(position) {
			return errors.New("patient was already added: sum the gradients of all of a patient's records, and add them once")
		}
		if err := add(accumulator); err != nil {
			return err
		}
		update.added.AddPosition(position)
		return nil
	})
}

// AddClippedSum adds the sum of patientCount gradients that the caller has clipped.
func (update *Update) AddClippedSum(gradientSum []float64, patientCount int) error {
	if err := update.attempt.checkRoundKind(false); err != nil {
		return err
	}
	return update.addPatients(patientCount, func(accumulator *quantization.Accumulator) error {
		return accumulator.AddClippedSum(gradientSum, patientCount)
	})
}

// AddClippedSumAt is AddClippedSum for a sum that is zero outside a range of coordinates.
func (update *Update) AddClippedSumAt(offset int, gradientSum []float64, patientCount int) error {
	if err := update.attempt.checkRoundKind(false); err != nil {
		return err
	}
	return update.addPatients(patientCount, func(accumulator *quantization.Accumulator) error {
		return accumulator.AddClippedSumAt(offset, gradientSum, patientCount)
	})
}

func (update *Update) addPatients(patientCount int, add func(*quantization.Accumulator) error) error {
	update.mutex.Lock()
	defer update.mutex.Unlock()
	if update.stage != stageOpen {
		return errUpdateClosed
	}
	if err := update.acquireAccumulator(); err != nil {
		return err
	}
	if patientCount > len(update.sampled)-update.accumulator.GetPatientCount() {
		return errors.New("the update would hold more patients than were sampled")
	}
	return add(update.accumulator)
}

// acquireAccumulator requires mutex.
func (update *Update) acquireAccumulator() (err error) {
	if update.accumulator == nil {
		update.accumulator, err = update.attempt.getBuffers().takeAccumulator()
	}
	return err
}

// Train calls trainer. With a secret sample it returns at the training deadline, whatever trainer
// does, and keeps the gradients only if trainer has succeeded by then.
func (update *Update) Train(ctx context.Context, model *model.Model, trainer Trainer) error {
	if err := update.attempt.checkRoundKind(false); err != nil {
		return err
	}
	return update.runTrainer(ctx, model, trainer)
}

func (update *Update) runTrainer(ctx context.Context, model *model.Model, trainer Trainer) error {
	update.hasTrainer.Store(true)
	trainerCtx, cancel := context.WithDeadline(ctx, update.trainingDeadline)
	defer cancel()
	if !update.isSampleSecret {
		isWindowShort := time.Until(update.trainingDeadline) < update.attempt.computeSufficientWindow()
		startTime := time.Now()
		err := trainer(trainerCtx, model, update)
		isLate := !time.Now().Before(update.trainingDeadline) || errors.Is(err, ErrTrainerTooSlow)
		// AddGradients requires all of a declared time, of which the trainer may already have used any part.
		isWithinDeclaredTime := errors.Is(err, ErrTrainerTooSlow) && update.attempt.rehearsedSampleSize == 0 &&
			time.Since(startTime) <= update.attempt.trainingTime
		if ctx.Err() == nil && !isWithinDeclaredTime && (!isLate || !isWindowShort) {
			update.attempt.trainer.failures.recordTrainerResult(cmp.Or(err, trainerCtx.Err()))
		}
		if err != nil && update.attempt.agent.isAccountStrict {
			update.discardUnsealed()
		}
		return update.attempt.wrapError("train", err)
	}

	earlierCall, _ := update.attempt.stall.getCall()
	returned, isDelayed := make(chan struct{}), isCallRunning(earlierCall)
	result := startCall(func() error {
		defer close(returned)
		return trainer(trainerCtx, model, update)
	})
	if err := transport.Sleep(ctx, time.Until(update.trainingDeadline)); err != nil {
		return err
	}
	trainerErr := context.DeadlineExceeded
	select {
	case trainerErr = <-result:
	default:
	}
	update.attempt.stall.recordDeadline(returned, trainerErr == nil, isDelayed)

	update.mutex.Lock()
	defer update.mutex.Unlock()
	if update.stage != stageOpen {
		return errUpdateClosed
	}
	update.stage = stageTrained
	if trainerErr != nil {
		if update.accumulator != nil {
			update.accumulator.Reset()
		}
		// A blocked log must not delay the upload.
		go update.attempt.agent.logger.Error("uploading noise only, for which the patients are charged",
			"error", update.attempt.wrapError("train", trainerErr))
	}
	return nil
}
