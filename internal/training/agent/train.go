package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/study/model"
)

var errInterrupted = fmt.Errorf("%w: the context of AddGradients or AddEvaluatedPatients ended with unfinished patients", ErrTrainerTooSlow)

// Trainer adds the gradients of update's patients, taken at model.
type Trainer func(ctx context.Context, model *model.Model, update *Update) error

// trainerState is what a Study knows about its trainer, or about its evaluator. It is safe for concurrent use.
type trainerState struct {
	// lateCount is the number of dropouts that have raised the default training time.
	lateCount atomic.Int32
	// dropoutDeadline is the upload deadline of the last attempt that the trainer made the client drop out of, or nil.
	dropoutDeadline atomic.Pointer[time.Time]
	attempts        attemptMonitor
	failures        *failureMonitor
	// runningCalls maps a patient.Index to a chan struct{}, which is closed when the patient's call of AddGradients or
	// AddEvaluatedPatients returns.
	runningCalls sync.Map
}

func (study *Study) selectTrainer(isEvaluation bool) *trainerState {
	if isEvaluation {
		return &study.evaluator
	}
	return &study.trainer
}

// Train calls trainer, and returns by the deadline whatever trainer does. An error means that the client has dropped out.
func (update *Update) Train(ctx context.Context, model *model.Model, trainer Trainer) error {
	if err := update.attempt.checkRoundKind(false); err != nil {
		return err
	}
	return update.runTrainer(ctx, model, trainer)
}

func (update *Update) runTrainer(ctx context.Context, model *model.Model, trainer Trainer) error {
	update.hasTrainer.Store(true)
	ctx, release := update.attempt.bindLifetime(ctx)
	defer release()
	trainerCtx, cancel := context.WithDeadline(ctx, update.schedule.deadline)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- recoverPanic(func() error { return trainer(trainerCtx, model, update) }) }()
	var trainerErr error
	select {
	case trainerErr = <-result:
	case <-trainerCtx.Done():
	}
	if err := context.Cause(ctx); err != nil {
		update.discardUnsealed()
		return update.attempt.wrapError("train", err)
	}
	return update.endTraining(trainerErr, !time.Now().Before(update.schedule.deadline))
}

// recoverPanic calls the user's code, and converts its panic to an error.
func recoverPanic(call func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("trainer panicked: %v", value)
		}
	}()
	return call()
}

// endTraining closes the update to results, and decides what it uploads. After an error the update is discarded.
func (update *Update) endTraining(trainerErr error, isLate bool) error {
	attempt := update.attempt
	update.mutex.Lock()
	if update.stage != stageOpen {
		update.mutex.Unlock()
		return errUpdateClosed
	}
	update.stage = stageTrained
	switch unfinishedCount := update.progress.countUnfinished(); {
	case isLate:
		// What the trainer returns after the deadline says nothing.
		trainerErr = update.progress.checkDeadline(update.schedule)
	case update.progress.isInterrupted && unfinishedCount > 0:
		trainerErr = cmp.Or(trainerErr, errInterrupted)
	case trainerErr == nil:
		// A trainer that returns in time has skipped the remaining patients on purpose.
		update.progress.outcomes.changeOutcome(outcomeUnfinished, outcomeSkipped, unfinishedCount)
		update.sampledOutcomes.changeOutcome(outcomeUnfinished, outcomeSkipped, update.sampledOutcomes[outcomeUnfinished])
	}
	if trainerErr != nil && update.accumulator != nil {
		update.accumulator.Reset()
		update.sampledOutcomes.changeOutcome(outcomeResult, outcomeFailed, update.sampledOutcomes[outcomeResult])
	}
	progress := update.progress
	update.mutex.Unlock()

	err := attempt.wrapError("train", update.recordResult(trainerErr, isLate))
	// Each entry is logged in the background, because a blocked log must not delay the upload.
	switch {
	case err != nil && !attempt.IsSampleVisible():
		if update.declaration != nil {
			attempt.trainer.dropoutDeadline.Store(&update.uploadDeadline)
		}
		update.discardUnsealed()
		return err
	case err != nil:
		go attempt.agent.logger.Error("uploading noise only, for which the patients are charged", "error", err)
	case progress.countZeroed()+progress.countUnfinished() > 0 || progress.outcomes[outcomeResult] == 0 && progress.outcomes[outcomeSkipped] > 0:
		go attempt.getLogger().Warn("patients count as zero, or in an evaluation as incorrect if they failed; these counts must not leave the hospital",
			"failed_count", progress.outcomes[outcomeFailed], "non_finite_count", progress.outcomes[outcomeNonFinite],
			"unfinished_count", progress.countUnfinished(), "skipped_count", progress.outcomes[outcomeSkipped])
	}
	return nil
}

// recordResult counts the attempt toward ErrTrainerFailing, and returns trainerErr with the remedy for lateness.
func (update *Update) recordResult(trainerErr error, isLate bool) error {
	attempt := update.attempt
	if trainerErr != nil && attempt.followsDropout {
		return trainerErr
	}
	if !isLate || !errors.Is(trainerErr, ErrTrainerTooSlow) {
		attempt.trainer.attempts.recordTrainerResult(trainerErr)
		return trainerErr
	}
	_, longest := attempt.feed.computeTrainingWindow()
	err := fmt.Errorf("%w; set Timing.TrainingTime or training_seconds, which the study's upload_timeout limits to %v", trainerErr, longest)
	switch {
	case attempt.timing.TrainingTime == 0 && update.schedule.requestedTime < longest:
		attempt.trainer.lateCount.Add(1)
		// The late call must end before the next attempt, or that would be lost too. The next send_delay shows the lateness anyway.
		update.declaration.keepTimer()
		return fmt.Errorf("%w; the next attempt has up to %v", err, attempt.selectTrainingTime())
	case attempt.IsSampleVisible() || !attempt.isShortened(update.schedule):
		attempt.trainer.attempts.recordTrainerResult(err)
	}
	return err
}
