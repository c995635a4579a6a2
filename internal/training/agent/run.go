package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// awaitErrorDelay follows an unexpected failure to await an attempt, such as an invalid announcement.
const awaitErrorDelay = time.Second

// RunOptions are the optional arguments of Run.
type RunOptions struct {
	// Evaluator and EvaluationPatients serve evaluation rounds.
	Evaluator          Trainer
	EvaluationPatients []patient.Index
	// Timing, if set, replaces the agent's.
	Timing *Timing
}

// Run takes part in every attempt of a study until it ends. It returns once no call of trainer is
// in progress.
func (agent *Agent) Run(
	ctx context.Context, name string, approvedHash secagg.Hash, patients []patient.Index, trainer Trainer,
	options RunOptions,
) error {
	study, err := agent.OpenStudy(ctx, name, approvedHash)
	if err != nil {
		return err
	}
	defer study.Close()
	if study.feed.spec.IsStatistics() {
		return fmt.Errorf("study %q: %w", name, ErrStatisticsStudy)
	}
	if err := study.SetTiming(*cmp.Or(options.Timing, &agent.timing)); err != nil {
		return err
	}
	// Without an evaluator, training can finish only if it all precedes the first evaluation round.
	spec := study.GetSpec()
	interval := spec.GetEvaluation().GetInterval()
	if options.Evaluator == nil && interval != 0 && interval < max(spec.GetRoundCount(), 2) {
		return fmt.Errorf("study %q has evaluation.interval %d, which requires client.WithEvaluator", name, interval)
	}
	patients, evaluationPatients := sortPatients(patients), sortPatients(options.EvaluationPatients)

	// A late trainer outlives the call that started it.
	trainerLock := semaphore.NewWeighted(1)
	defer func() { _ = trainerLock.Acquire(context.WithoutCancel(ctx), 1) }()
	makeExclusive := func(trainer Trainer) Trainer {
		return func(ctx context.Context, model *model.Model, update *Update) error {
			if err := trainerLock.Acquire(ctx, 1); err != nil {
				return err
			}
			defer trainerLock.Release(1)
			return trainer(ctx, model, update)
		}
	}

	// After a failure, each connection is opened by its first request.
	_ = study.Connect(ctx)

	for {
		attempt, err := study.AwaitAttempt(ctx)
		switch {
		case err != nil:
		case !attempt.IsEvaluation():
			err = attempt.ContributeUpdate(ctx, patients, makeExclusive(trainer))
		case options.Evaluator != nil:
			err = attempt.ContributeEvaluation(ctx, evaluationPatients, makeExclusive(options.Evaluator))
		default:
			attempt.getLogger().Warn("leaving before the last round, which evaluates and requires client.WithEvaluator")
			return nil
		}
		switch {
		case err == nil:
			continue
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, ErrStudyEnded):
			return nil
		case IsPermanent(err), errors.Is(err, errUnweightedSum), errors.Is(err, ErrTrainerFailing):
			return err
		}
		LogAttemptFailure(agent.logger, err)
		if attempt == nil {
			// The next AwaitAttempt reports a canceled ctx.
			_ = transport.Sleep(ctx, awaitErrorDelay)
		}
	}
}

// LogAttemptFailure logs an error after which the client waits for the next attempt.
func LogAttemptFailure(logger *slog.Logger, err error) {
	if errors.Is(err, ErrUploadUnconfirmed) {
		logger.Warn("the outcome of an upload is unknown", "error", err)
	} else {
		logger.Warn("missed an attempt", "error", err)
	}
}

// IsPermanent reports whether the service refuses this client or its patients in every attempt, or the study is revoked.
func IsPermanent(err error) bool {
	reason := apierror.GetReason(err)
	return reason == apierror.PermissionDenied || reason == apierror.UnknownPatient || errors.Is(err, approval.ErrRevoked)
}

// ContributeUpdate runs every stage of a training round's attempt.
func (attempt *Attempt) ContributeUpdate(ctx context.Context, patients []patient.Index, trainer Trainer) error {
	if err := attempt.checkRoundKind(false); err != nil {
		return err
	}
	return attempt.runStages(ctx, patients, trainer)
}

func (attempt *Attempt) runStages(ctx context.Context, patients []patient.Index, trainer Trainer) error {
	update, weights, err := attempt.joinWithModel(ctx, patients)
	if err != nil {
		return err
	}
	defer update.discardUnsealed()
	if err := update.runTrainer(ctx, weights, trainer); err != nil {
		return err
	}
	upload, err := update.Seal(ctx, nil)
	if err != nil {
		return err
	}
	defer upload.Close()
	return upload.Send(ctx)
}
