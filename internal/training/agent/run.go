package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// awaitErrorDelay follows an unexpected failure to await an attempt, such as an invalid announcement.
const awaitErrorDelay = time.Second

// RunOptions are the optional arguments of Run.
type RunOptions struct {
	// Evaluator and EvaluationPatients serve evaluation rounds.
	Evaluator          Trainer
	EvaluationPatients []patient.Index
	// Rehearsal is the trainer on synthetic records.
	Rehearsal Trainer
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
	// Without an evaluator, training can finish only if it all precedes the first evaluation round.
	spec := study.GetSpec()
	interval := spec.GetEvaluation().GetInterval()
	if options.Evaluator == nil && interval != 0 && interval < max(spec.GetRoundCount(), 2) {
		return fmt.Errorf("study %q has evaluation.interval %d, which requires client.WithEvaluator", name, interval)
	}
	patients, evaluationPatients := sortPatients(patients), sortPatients(options.EvaluationPatients)

	// With a secret sample a late trainer outlives its attempt. The next join must not wait for
	// it, so the next call of trainer does.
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

	var check *trainerCheck
	if options.Rehearsal == nil {
		check = newTrainerCheck(study, makeExclusive(trainer))
	}
	if options.Rehearsal != nil {
		err = study.RehearseTraining(ctx, len(patients), makeExclusive(options.Rehearsal))
	} else if spec.GetSamplingRate() < 1 && interval != 1 {
		// The empty sample is the only synthetic input that every trainer has records for.
		err = study.RehearseTraining(ctx, 0, ignoreFailure(makeExclusive(trainer)))
	}
	if err != nil {
		return fmt.Errorf("study %q: %w", name, err)
	}
	// After a failure, each connection is opened by its first request.
	_ = study.Connect(ctx)

	for {
		attempt, err := study.AwaitAttempt(ctx)
		switch {
		case err != nil:
		case !attempt.IsEvaluation():
			err = attempt.runStages(ctx, patients, makeExclusive(trainer), check)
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
		case IsPermanent(err), check != nil && check.refusal != nil:
			return err
		}
		agent.logger.Warn("missed an attempt", "error", err)
		if attempt == nil {
			// The next AwaitAttempt reports a canceled ctx.
			_ = transport.Sleep(ctx, awaitErrorDelay)
		}
	}
}

// ignoreFailure keeps only the duration of trainer, which may rightly refuse an empty sample.
func ignoreFailure(trainer Trainer) Trainer {
	return func(ctx context.Context, model *model.Model, update *Update) error {
		<-startCall(func() error { return trainer(ctx, model, update) })
		return nil
	}
}

// IsPermanent reports whether the service refuses this client or its patients in every attempt.
func IsPermanent(err error) bool {
	reason := apierror.GetReason(err)
	return reason == apierror.PermissionDenied || reason == apierror.UnknownPatient
}

// ContributeUpdate runs every stage of a training round's attempt.
func (attempt *Attempt) ContributeUpdate(ctx context.Context, patients []patient.Index, trainer Trainer) error {
	if err := attempt.checkRoundKind(false); err != nil {
		return err
	}
	return attempt.runStages(ctx, patients, trainer, nil)
}

// runStages accepts a nil check.
func (attempt *Attempt) runStages(
	ctx context.Context, patients []patient.Index, trainer Trainer, check *trainerCheck,
) error {
	// The download overlaps the join, so that a slow link cannot make the client miss the roster.
	var weights *model.Model
	var update *Update
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		weights, err = attempt.FetchModel(groupCtx)
		return err
	})
	group.Go(func() (err error) {
		update, err = attempt.Join(groupCtx, patients)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if err := check.checkTrainer(ctx, weights, update); err != nil {
		return attempt.wrapError("train", err)
	}
	// The download may have used up the window.
	if err := update.checkTrainingWindow(attempt.trainingTime); err != nil {
		return attempt.wrapError("train", err)
	}
	if err := update.runTrainer(ctx, weights, trainer); err != nil {
		return err
	}
	if err := check.checkUpdate(update); err != nil {
		return attempt.wrapError("train", err)
	}
	upload, err := update.Seal(ctx, nil)
	if err != nil {
		return err
	}
	defer upload.Close()
	return upload.Send(ctx)
}
