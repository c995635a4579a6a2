package daemon

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/agent"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
)

const (
	// approvalPollInterval bounds how long a revocation takes to interrupt a wait or an upload.
	approvalPollInterval = 250 * time.Millisecond
	awaitErrorDelay      = time.Second
	// limitPollInterval is how often a session that has used its approved rounds asks whether the last one is over.
	limitPollInterval = 2 * time.Second
)

var (
	errSessionClosed  = errors.New("the training program disconnected")
	errRoundAbandoned = errors.New("the training program skipped the attempt")
	// errPatientsUnfinished leaves the attempt to the agent's rule at the deadline.
	errPatientsUnfinished = errors.New("the training program finished without reporting every patient")
)

// runner takes part in one study's attempts on behalf of one session.
type runner struct {
	approvals                            *approval.Store
	approved                             approval.Record
	study                                *client.Study
	ledger                               *client.Ledger
	trainingPatients, evaluationPatients []client.PatientIndex
	placeholders                         *placeholderTable
	protocolVersion                      int
	logger                               *slog.Logger
	sessionCtx                           context.Context

	// requests is ready to receive from while the session waits in "next".
	requests chan struct{}
	offers   chan *offer
	// misses buffers the error of one missed attempt that the session has not reported.
	misses chan error
	// result is set before stopped is closed.
	result  error
	stopped chan struct{}
}

// offer is a joined attempt that waits for the session's gradients.
type offer struct {
	// ctx ends when the update takes no more gradients.
	ctx          context.Context
	model        *client.Model
	update       *client.Update
	isEvaluation bool
	// result buffers the session's one answer. Nil uploads the update.
	result chan error
}

// runAttempts always returns an error, which says why it stopped.
func (runner *runner) runAttempts(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for transport.Sleep(ctx, approvalPollInterval) == nil {
			if err := runner.checkApproval(); err != nil {
				cancel(err)
			}
		}
	}()
	// The end of the session stops the next attempt, but not one whose sample is drawn.
	idleCtx, cancelIdle := context.WithCancelCause(ctx)
	defer cancelIdle(nil)
	defer context.AfterFunc(runner.sessionCtx, func() { cancelIdle(errSessionClosed) })()
	go func() {
		for transport.Sleep(idleCtx, limitPollInterval) == nil {
			if err := runner.checkRoundLimit(idleCtx); err != nil {
				cancelIdle(err)
			}
		}
	}()
	go func() {
		if err := runner.placeholders.resolveRemaining(idleCtx, runner.ledger.ResolveAvailableTokens); err != nil {
			cancelIdle(err)
		}
	}()

	for needsRequest := true; ; {
		if needsRequest {
			select {
			case <-runner.requests:
			case <-idleCtx.Done():
				return context.Cause(idleCtx)
			}
		}
		attempt, err := runner.study.AwaitAttempt(idleCtx)
		if idleCtx.Err() != nil {
			return context.Cause(idleCtx)
		}
		if err == nil {
			if err := runner.approvals.CheckRound(runner.approved.Study, runner.approved.Hash, attempt.GetID().GetRound()); err != nil {
				return err
			}
			var isComplete bool
			isComplete, err = runner.contributeUpdate(ctx, attempt)
			// The time of the next request can depend on a secret sample, or on an unfinished patient whom the upload has hidden.
			// The next join must not show either.
			needsRequest = !attempt.IsSampleVisible() && (isComplete || err != nil)
			if runner.protocolVersion == 1 && !attempt.IsSampleVisible() && errors.Is(err, client.ErrTrainerTooSlow) {
				// Such a program has declared no deadline, and cannot. The default grows to the whole window.
				err = errors.Join(err, runner.study.SetTiming(client.Timing{SkipUnsampled: true}))
			}
		}
		switch {
		case err == nil:
			uploadCounter.Inc()
			runner.logger.Info("uploaded", "round", attempt.GetID().GetRound(), "attempt", attempt.GetID().GetAttempt())
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, client.ErrStudyEnded), errors.Is(err, client.ErrTrainerFailing), agent.IsPermanent(err):
			return err
		default:
			countAttemptFailure(err)
			agent.LogAttemptFailure(runner.logger, err)
			select {
			case runner.misses <- err:
			default:
			}
			if attempt == nil {
				_ = transport.Sleep(idleCtx, awaitErrorDelay)
			}
		}
	}
}

func (runner *runner) checkApproval() error {
	_, err := runner.approvals.CheckApproval(runner.approved.Study, runner.approved.Hash)
	return err
}

// checkRoundLimit fails once no retry of the last approved round can follow. The next announcement, which would show
// that too, may be a whole period away.
func (runner *runner) checkRoundLimit(ctx context.Context) error {
	name, hash := runner.approved.Study, runner.approved.Hash
	record, err := runner.approvals.CheckApproval(name, hash)
	if err == nil && record.UsedRoundCount >= record.RoundLimit && record.LastRound < runner.study.GetSpec().GetRoundCount() {
		// After a failure the response is nil, and the next poll repeats the call.
		response, _ := runner.ledger.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: name})
		if round := response.GetStudy().GetCurrentRound(); round > record.LastRound {
			return runner.approvals.CheckRound(name, hash, round)
		}
	}
	return err
}

// attemptGuard implements agent.Guard for one attempt.
type attemptGuard struct {
	runner *runner
	round  uint64
	// detachSession keeps the end of the session from canceling the attempt. It reports false if it already has.
	detachSession func() bool
}

func (guard attemptGuard) CheckAdmission() error {
	if !guard.detachSession() {
		return errSessionClosed
	}
	approved := guard.runner.approved
	return guard.runner.approvals.UseRound(approved.Study, approved.Hash, guard.round)
}

func (guard attemptGuard) CheckUpload() error { return guard.runner.checkApproval() }

// contributeUpdate also reports whether the program finished every patient.
func (runner *runner) contributeUpdate(ctx context.Context, attempt *client.Attempt) (isComplete bool, err error) {
	if err := runner.approvals.CheckWritable(); err != nil {
		return false, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	detachSession := context.AfterFunc(runner.sessionCtx, cancel)
	defer detachSession()
	ctx = agent.WithGuard(ctx, attemptGuard{runner, attempt.GetID().GetRound(), detachSession})

	isEvaluation, contribute, patients := attempt.IsEvaluation(), attempt.ContributeUpdate, runner.trainingPatients
	if isEvaluation {
		contribute, patients = attempt.ContributeEvaluation, runner.evaluationPatients
	}
	indexes := runner.placeholders.convertToIndexes(patients)
	if isEvaluation && len(indexes) == 0 && len(patients) > 0 {
		// An aggregator skips an evaluation round whose clients name no patients.
		return false, errors.New("every evaluation patient is on an unavailable shard")
	}
	var hasSucceeded atomic.Bool
	err = contribute(ctx, indexes, func(ctx context.Context, model *client.Model, update *client.Update) error {
		err := runner.waitForProgram(&offer{ctx, model, update, isEvaluation, make(chan error, 1)})
		hasSucceeded.Store(err == nil)
		return err
	})
	return hasSucceeded.Load(), err
}

// waitForProgram is the trainer of an attempt: it hands offered to the session, and returns the answer.
func (runner *runner) waitForProgram(offered *offer) error {
	for offers := runner.offers; ; offers = nil {
		select {
		case offers <- offered:
		case err := <-offered.result:
			if errors.Is(err, errPatientsUnfinished) {
				<-offered.ctx.Done()
			}
			return err
		case <-offered.ctx.Done():
			return offered.ctx.Err()
		case <-runner.sessionCtx.Done():
			// A program may disconnect as soon as it has finished the attempt.
			if len(offered.result) == 0 {
				return errSessionClosed
			}
		}
	}
}
