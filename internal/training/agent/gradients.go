package agent

import (
	"context"
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
)

// minWorkerCount concurrent calls let the other patients finish beside a call that blocks or keeps computing, even on one processor.
const minWorkerCount = 16

// GradientFunction returns the gradient over all of one patient's records.
type GradientFunction = func(ctx context.Context, index patient.Index) ([]float32, error)

// AddGradients adds the result of computeGradient for each of GetPatients that is unfinished. It returns by the deadline, and
// no call has a timeout of its own.
func (update *Update) AddGradients(ctx context.Context, computeGradient GradientFunction) error {
	if err := update.attempt.checkRoundKind(false); err != nil {
		return err
	}
	computeValidGradient := func(ctx context.Context, index patient.Index) ([]float32, error) {
		gradient, err := computeGradient(ctx, index)
		if err == nil && len(gradient) != update.attempt.feed.spec.ParameterCount {
			return nil, errors.New("the gradient has the wrong length")
		}
		return gradient, err
	}
	return addEachPatient(ctx, update, computeValidGradient, update.AddGradient)
}

// AddEvaluatedPatients is AddGradients for an evaluation round.
func (update *Update) AddEvaluatedPatients(
	ctx context.Context, evaluatePatient func(context.Context, patient.Index) (evaluation.Patient, error),
) error {
	if err := update.attempt.checkRoundKind(true); err != nil {
		return err
	}
	return addEachPatient(ctx, update, evaluatePatient, update.AddEvaluatedPatient)
}

// addEachPatient returns nil before the deadline only if every patient has finished, because the remaining patients of a trainer
// that returns in time count as skipped on purpose.
func addEachPatient[Result any](
	ctx context.Context,
	update *Update,
	computeResult func(context.Context, patient.Index) (Result, error),
	addResult func(patient.Index, Result) error,
) error {
	update.hasTrainer.Store(true)
	ctx, cancel := context.WithDeadline(ctx, update.schedule.deadline)
	defer cancel()
	// The caller may ignore the error, for example after a timeout of its own.
	defer func() {
		update.mutex.Lock()
		defer update.mutex.Unlock()
		update.progress.isInterrupted = update.progress.countUnfinished() > 0
	}()
	patients := update.listUnreportedPatients()
	var nextPosition atomic.Int64
	var workers errgroup.Group
	for range min(len(patients), max(minWorkerCount, runtime.GOMAXPROCS(0))) {
		workers.Go(func() error {
			for ctx.Err() == nil {
				position := int(nextPosition.Add(1)) - 1
				if position >= len(patients) {
					break
				}
				index := patients[position]
				result, err := callExclusively(ctx, &update.attempt.trainer.runningCalls, index, computeResult)
				switch {
				case ctx.Err() != nil || isTimeout(err):
					// A timeout of the call's own is lateness too, which another patient may have caused.
					continue
				case err != nil:
					// The error is dropped, because it may quote records.
					err = update.AddFailures([]patient.Index{index})
				default:
					err = addResult(index, result)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	// A call that ignores ctx cannot be stopped, and is abandoned.
	result := make(chan error, 1)
	go func() { result <- workers.Wait() }()
	select {
	case err := <-result:
		if time.Now().Before(update.schedule.deadline) && (err != nil || update.CountUnfinishedPatients() == 0) {
			return err
		}
		<-ctx.Done()
	case <-ctx.Done():
	}
	if time.Now().Before(update.schedule.deadline) {
		return ctx.Err()
	}
	update.mutex.Lock()
	defer update.mutex.Unlock()
	return update.progress.checkDeadline(update.schedule)
}

// isTimeout recognizes context.DeadlineExceeded, os.ErrDeadlineExceeded and the timeouts of package net.
func isTimeout(err error) bool {
	var timeout interface{ Timeout() bool }
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded) || errors.As(err, &timeout) && timeout.Timeout()
}

// callExclusively first waits for an earlier attempt's call for index, so that one patient's abandoned calls cannot accumulate.
func callExclusively[Result any](
	ctx context.Context, runningCalls *sync.Map, index patient.Index, computeResult func(context.Context, patient.Index) (Result, error),
) (result Result, err error) {
	returned := make(chan struct{})
	for {
		earlier, isRunning := runningCalls.LoadOrStore(index, returned)
		if !isRunning {
			break
		}
		select {
		case <-earlier.(chan struct{}):
		case <-ctx.Done():
			return result, ctx.Err()
		}
	}
	defer close(returned)
	defer runningCalls.Delete(index)
	err = recoverPanic(func() (err error) {
		result, err = computeResult(ctx, index)
		return err
	})
	return result, err
}
