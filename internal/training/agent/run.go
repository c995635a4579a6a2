package agent

import (
	"context"
	"errors"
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

// Run takes part in every attempt of a study until it ends. It returns once no call of trainer is
// in progress.
func (agent *Agent) Run(ctx context.Context, name string, approvedHash secagg.Hash, patients []patient.Index, trainer Trainer) error {
	study, err := agent.OpenStudy(ctx, name, approvedHash)
	if err != nil {
		return err
	}
	patients = sortPatients(patients)
	// After a failure, each connection is opened by its first request.
	_ = study.Connect(ctx)

	// With a secret sample a late trainer outlives its attempt. The next join must not wait for
	// it, so the next call of trainer does.
	trainerSlot := semaphore.NewWeighted(1)
	defer func() { _ = trainerSlot.Acquire(context.WithoutCancel(ctx), 1) }()
	exclusiveTrainer := func(ctx context.Context, model *model.Model, update *Update) error {
		if err := trainerSlot.Acquire(ctx, 1); err != nil {
			return err
		}
		defer trainerSlot.Release(1)
		return trainer(ctx, model, update)
	}

	for {
		attempt, err := study.AwaitAttempt(ctx)
		if err == nil {
			err = attempt.ContributeUpdate(ctx, patients, exclusiveTrainer)
		}
		switch {
		case err == nil:
			continue
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, ErrStudyEnded):
			return nil
		case IsPermanent(err):
			return err
		}
		agent.logger.Warn("missed an attempt", "error", err)
		if attempt == nil {
			// The next AwaitAttempt reports a canceled ctx.
			_ = transport.Sleep(ctx, awaitErrorDelay)
		}
	}
}

// IsPermanent reports whether the service refuses this client or its patients in every attempt.
func IsPermanent(err error) bool {
	reason := apierror.GetReason(err)
	return reason == apierror.PermissionDenied || reason == apierror.UnknownPatient
}

// ContributeUpdate runs every stage of the attempt.
func (attempt *Attempt) ContributeUpdate(ctx context.Context, patients []patient.Index, trainer Trainer) error {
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
	if err := update.Train(ctx, weights, trainer); err != nil {
		return err
	}
	upload, err := update.Seal(ctx, nil)
	if err != nil {
		return err
	}
	defer upload.Close()
	return upload.Send(ctx)
}
