package agent

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
)

const (
	// ComputeFraction is the share of the training window that AddGradients divides among the patients.
	// The rest is for clipping and adding.
	ComputeFraction = 0.8
	// A call that ignores its context cannot be stopped, and competes with the others. With minWorkerCount concurrent
	// calls, even on one processor, it slows them by at most a sixteenth. callTimeMargin absorbs four such calls.
	minWorkerCount = 16
	callTimeMargin = 1.25
)

// callTimes describes one run of addEachPatient.
type callTimes struct {
	// requiredTime is the window in which 99% of the calls have callTimeMargin times their duration.
	requiredTime, elapsedTime time.Duration
	// lateCount calls exceeded callTimeout.
	lateCount   int
	callTimeout time.Duration
}

// GradientFunction returns the gradient over all of one patient's records.
type GradientFunction = func(ctx context.Context, index patient.Index) ([]float32, error)

// AddGradients adds the result of computeGradient for each sampled patient. Every call has the same
// timeout, which does not depend on the sample, and all timeouts together fit in the training window. So
// a patient whose call fails or is late loses their own gradient, and nobody else's.
func (update *Update) AddGradients(ctx context.Context, computeGradient GradientFunction) error {
	if err := update.attempt.checkRoundKind(false); err != nil {
		return err
	}
	hasFullLength := func(gradient []float32) bool { return len(gradient) == update.attempt.feed.spec.ParameterCount }
	return addEachPatient(ctx, update, computeGradient, hasFullLength, update.AddGradient)
}

// AddEvaluations is AddGradients for an evaluation round.
func (update *Update) AddEvaluations(
	ctx context.Context, evaluatePatient func(context.Context, patient.Index) ([]evaluation.Row, error),
) error {
	if err := update.attempt.checkRoundKind(true); err != nil {
		return err
	}
	var emptyCount atomic.Int64
	isValid := func(rows []evaluation.Row) bool {
		// The update of a rehearsal has no session, and its synthetic patients must have rows.
		if len(rows) > 0 || update.session == nil {
			return len(rows) > 0
		}
		emptyCount.Add(1)
		return true
	}
	err := addEachPatient(ctx, update, evaluatePatient, isValid, update.AddEvaluation)
	if emptyCount.Load() > 0 {
		// A blocked log must not delay the upload.
		go update.attempt.getLogger().Warn("patients have no evaluated row; this count must not leave the hospital",
			"empty_count", emptyCount.Load())
	}
	return err
}

func addEachPatient[Result any](
	ctx context.Context,
	update *Update,
	computeResult func(context.Context, patient.Index) (Result, error),
	isValid func(Result) bool,
	addResult func(patient.Index, Result) error,
) error {
	// Only a rehearsal can refuse, uncharged, a computeResult that fails for everybody: the count of failures depends on
	// records. With a secret sample it is too late to refuse, and the update of a rehearsal has no session.
	if !update.attempt.isPatientTimeKnown() && !update.isSampleSecret && update.session != nil && len(update.admitted) > 0 {
		return fmt.Errorf("the patients would be charged even if the call for each one failed: %w", ErrRehearsalRequired)
	}
	startTime, timeLeft := time.Now(), time.Until(update.trainingDeadline)
	// With a secret sample, checkTrainingWindow has made this check before the sample was drawn.
	if requiredTime := update.attempt.patientCallTime; timeLeft < requiredTime && !update.isSampleSecret {
		return fmt.Errorf("%v is left for the patients' calls, expected at least %v: %w", timeLeft, requiredTime, ErrTrainerTooSlow)
	}
	update.hasTrainer.Store(true)
	workerCount, callsPerWorker := planWorkers(update.maxSampleSize, runtime.GOMAXPROCS(0))
	timeout := time.Duration(ComputeFraction * float64(timeLeft) / float64(callsPerWorker))

	var failedCount, lateCount atomic.Int64
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	durations := make([]time.Duration, len(update.sampled))
	for position, index := range update.sampled {
		workers.Go(func() error {
			callTime := time.Now()
			result, err := callWithTimeout(ctx, timeout, &update.attempt.trainer.runningPatients, index, computeResult)
			durations[position] = time.Since(callTime)
			switch {
			case ctx.Err() != nil:
				return ctx.Err()
			case errors.Is(err, context.DeadlineExceeded):
				lateCount.Add(1)
			case err != nil || !isValid(result):
				failedCount.Add(1)
			default:
				return addResult(index, result)
			}
			return nil
		})
	}
	err := workers.Wait()
	if update.session == nil && len(durations) > 0 {
		slices.Sort(durations)
		requiredTime := callTimeMargin / ComputeFraction * float64(callsPerWorker) * float64(durations[len(durations)*99/100])
		update.mutex.Lock()
		update.rehearsedCalls = callTimes{time.Duration(requiredTime), time.Since(startTime), int(lateCount.Load()), timeout}
		update.mutex.Unlock()
	}
	if failedCount.Load()+lateCount.Load() > 0 {
		// The errors are omitted, because they may quote records. A blocked log must not delay the upload.
		go update.attempt.getLogger().Warn("patients were left out of the sum; these counts must not leave the hospital",
			"failed_count", failedCount.Load(), "late_count", lateCount.Load(), "timeout", timeout)
	}
	return err
}

// planWorkers divides callCount calls evenly among at least minWorkerCount workers, if there are that many calls.
func planWorkers(callCount, processorCount int) (workerCount, callsPerWorker int) {
	callsPerWorker = max(1, callCount/max(processorCount, minWorkerCount))
	return max(1, (callCount+callsPerWorker-1)/callsPerWorker), callsPerWorker
}

// callWithTimeout abandons a call that outlasts timeout. It starts none once ctx has ended, or while runningPatients has
// an earlier call for index, so that one patient's abandoned calls cannot accumulate.
func callWithTimeout[Result any](
	ctx context.Context, timeout time.Duration, runningPatients *sync.Map, index patient.Index,
	computeResult func(context.Context, patient.Index) (Result, error),
) (zero Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := ctx.Err(); err != nil {
		return zero, err
	}
	if _, isRunning := runningPatients.LoadOrStore(index, nil); isRunning {
		return zero, context.DeadlineExceeded
	}
	var result Result
	call := func() (err error) {
		defer runningPatients.Delete(index)
		// The timeout assumes that the workers share the processors evenly. Without a yield, a worker's short calls inherit one time
		// slice, and the call that is preempted at its end waits for a whole slice of every other worker.
		runtime.Gosched()
		result, err = computeResult(ctx, index)
		return err
	}
	select {
	case err := <-startCall(call):
		return result, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

// startCall runs the user's code in a goroutine, and converts its panic to an error.
func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() {
		defer func() {
			if value := recover(); value != nil {
				result <- fmt.Errorf("trainer panicked: %v", value)
			}
		}()
		result <- call()
	}()
	return result
}
