package agent

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/internal/patient"
)

// computeFraction is the share of the training window that AddGradients divides among the patients.
// The rest is for clipping and adding.
const computeFraction = 0.8

// GradientFunction returns the gradient over all of one patient's records.
type GradientFunction = func(ctx context.Context, index patient.Index) ([]float32, error)

// AddGradients adds the result of computeGradient for each sampled patient. Every call has the same
// timeout, which does not depend on the sample, and all timeouts together fit in the training window. So
// a patient whose call fails or is late loses their own gradient, and nobody else's.
func (update *Update) AddGradients(ctx context.Context, computeGradient GradientFunction) error {
	if err := update.attempt.checkRoundKind(false); err != nil {
		return err
	}
	// Only a rehearsal can refuse a computeGradient that fails for everybody: the count of failures depends on records. With a
	// secret sample it is too late to refuse, and the update of a rehearsal has no session.
	if update.attempt.trainingTime == 0 && !update.isSampleSecret && update.session != nil {
		return fmt.Errorf("AddGradients has the patients charged even if every call fails: %w", ErrRehearsalRequired)
	}
	workerCount := runtime.GOMAXPROCS(0)
	callsPerWorker := max(1, (update.maxSampleSize+workerCount-1)/workerCount)
	timeout := time.Duration(computeFraction * float64(time.Until(update.trainingDeadline)) / float64(callsPerWorker))

	var failedCount, lateCount atomic.Int64
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	for _, index := range update.sampled {
		workers.Go(func() error {
			gradient, err := callWithTimeout(ctx, timeout, index, computeGradient)
			switch {
			case ctx.Err() != nil:
				return ctx.Err()
			case errors.Is(err, context.DeadlineExceeded):
				lateCount.Add(1)
			case err != nil || len(gradient) != update.attempt.feed.spec.ParameterCount:
				failedCount.Add(1)
			default:
				return update.AddGradient(index, gradient)
			}
			return nil
		})
	}
	err := workers.Wait()
	if failedCount.Load()+lateCount.Load() > 0 {
		// The errors are omitted, because they may quote records. A blocked log must not delay the upload.
		go update.attempt.getLogger().Warn("patients were left out of the sum",
			"failed_count", failedCount.Load(), "late_count", lateCount.Load(), "timeout", timeout)
	}
	return err
}

// callWithTimeout abandons a call that outlasts timeout, and starts none once ctx has ended.
func callWithTimeout(
	ctx context.Context, timeout time.Duration, index patient.Index, computeGradient GradientFunction,
) ([]float32, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var gradient []float32
	select {
	case err := <-startCall(func() (err error) { gradient, err = computeGradient(ctx, index); return err }):
		return gradient, err
	case <-ctx.Done():
		return nil, ctx.Err()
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
