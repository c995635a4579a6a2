package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	// requestTimeout is how long a sandboxed program may take to ask for the next attempt.
	requestTimeout = time.Minute
	// exitTimeout is how long it may run on after it has closed its session.
	exitTimeout = 5 * time.Second
)

var (
	errSessionClosed  = errors.New("the training program disconnected")
	errRoundAbandoned = errors.New("the training program skipped the attempt")
	// errPatientsUnfinished leaves the attempt to the agent's rule at the deadline.
	errPatientsUnfinished = errors.New("the training program finished without reporting every patient")
)

// participant takes part in one study's attempts on behalf of one session.
type participant struct {
	approvals                            *approval.Store
	approved                             approval.Record
	study                                *client.Study
	ledger                               *client.Ledger
	trainingPatients, evaluationPatients []client.PatientIndex
	placeholders                         *placeholderTable
	logger                               *slog.Logger
	sessionCtx                           context.Context
	board                                *statusBoard
	// cohort is set for a statistics study, which has no program.
	cohort *client.Cohort
	// These are as in session.
	program      *program
	cohortValues []client.PatientIndex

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
	// patients are those whom the program computes, and coins says which of them are sampled.
	patients []client.PatientIndex
	coins    []bool
	// result buffers the session's one answer. Nil uploads the update.
	result chan error
}

// runAttempts always returns an error, which says why it stopped.
func (participant *participant) runAttempts(ctx context.Context, recountStudy func(context.Context, approval.Record) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go cancelOnRevocation(ctx, cancel, participant.approvals, participant.approved)
	// The end of the session stops the next attempt, but not one whose sample is drawn.
	idleCtx, cancelIdle := context.WithCancelCause(ctx)
	defer cancelIdle(nil)
	defer context.AfterFunc(participant.sessionCtx, func() { cancelIdle(errSessionClosed) })()
	if participant.program != nil {
		if err := participant.finishLoading(idleCtx, participant.ledger.ResolveAvailableTokens); err != nil {
			return err
		}
	}
	if err := recountStudy(idleCtx, participant.approved); err != nil {
		return cmp.Or(context.Cause(idleCtx), err)
	}
	go func() {
		for transport.Sleep(idleCtx, limitPollInterval) == nil {
			if err := participant.checkRoundLimit(idleCtx); err != nil {
				cancelIdle(err)
			}
		}
	}()
	go func() {
		if err := participant.placeholders.resolveRemaining(idleCtx, participant.ledger.ResolveAvailableTokens); err != nil {
			cancelIdle(err)
		}
	}()

	for needsRequest := true; ; {
		if needsRequest {
			if err := participant.waitForRequest(idleCtx); err != nil {
				return err
			}
		}
		attempt, err := participant.study.AwaitAttempt(idleCtx)
		if idleCtx.Err() != nil {
			return context.Cause(idleCtx)
		}
		if err == nil {
			if err := participant.approvals.CheckRound(participant.approved.Study, participant.approved.Hash, attempt.GetID().GetRound()); err != nil {
				return err
			}
			var run *trainerRun
			if run, err = participant.contributeUpdate(ctx, attempt); run != nil {
				needsRequest = !attempt.IsSampleVisible() && run.isEndPublic(err)
			}
		}
		switch {
		case err == nil:
			uploadCounter.Inc()
			participant.board.recordAttempt(participant.approved.Study, nil)
			participant.logger.Info("uploaded", "round", attempt.GetID().GetRound(), "attempt", attempt.GetID().GetAttempt())
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, client.ErrStudyEnded), errors.Is(err, client.ErrTrainerFailing), agent.IsPermanent(err):
			return err
		default:
			countAttemptFailure(err)
			participant.board.recordAttempt(participant.approved.Study, err)
			agent.LogAttemptFailure(participant.logger, err)
			select {
			case participant.misses <- err:
			default:
			}
			if attempt == nil {
				_ = transport.Sleep(idleCtx, awaitErrorDelay)
			}
		}
	}
}

func (participant *participant) reportStart() {
	participant.board.updateStatus(participant.approved.Study, func(status *StudyStatus) {
		if status.State = StateRunning; status.FailureCount == 0 {
			status.Cause = ""
		}
	})
	if program := participant.program; program != nil {
		program.encodedTable.Store(nil)
		program.markStarted()
	}
}

// reportEnd requires result. A program that has closed its session is about to exit, which has the more useful cause.
func (participant *participant) reportEnd() {
	idleState, cause := describeIdleState(participant.result), ""
	switch {
	case participant.cohort != nil:
		// The supervisor gets the result.
	case participant.program == nil:
		if idleState == "" {
			cause = participant.result.Error()
		}
		participant.board.setState(participant.approved.Study, cmp.Or(idleState, StateNoProgram), cause)
	case errors.Is(participant.result, errSessionClosed):
		time.AfterFunc(exitTimeout, func() { participant.program.stop(participant.result) })
	default:
		participant.program.stop(participant.result)
	}
}

// waitForRequest has no timeout for a hospital's own program, which nothing would start again.
func (participant *participant) waitForRequest(ctx context.Context) error {
	var timeout <-chan time.Time
	if participant.program != nil {
		timeout = time.After(requestTimeout)
	}
	select {
	case <-participant.requests:
		return nil
	case <-timeout:
		return fmt.Errorf("the program has not asked for the next round in %v", requestTimeout)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (participant *participant) checkApproval() error {
	_, err := participant.approvals.CheckApproval(participant.approved.Study, participant.approved.Hash)
	return err
}

// checkRoundLimit fails once no retry of the last approved round can follow. The next announcement, which would show
// that too, may be a whole period away.
func (participant *participant) checkRoundLimit(ctx context.Context) error {
	name, hash := participant.approved.Study, participant.approved.Hash
	record, err := participant.approvals.CheckApproval(name, hash)
	if err == nil && record.UsedRoundCount >= record.RoundLimit && record.LastRound < participant.study.GetSpec().GetRoundCount() {
		// After a failure the response is nil, and the next poll repeats the call.
		response, _ := participant.ledger.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: name})
		if round := response.GetStudy().GetCurrentRound(); round > record.LastRound {
			return participant.approvals.CheckRound(name, hash, round)
		}
	}
	return err
}

// attemptGuard implements agent.Guard for one attempt.
type attemptGuard struct {
	participant *participant
	round       uint64
	// detachSession keeps the end of the session from canceling the attempt. It reports false if it already has.
	detachSession func() bool
}

func (guard attemptGuard) CheckAdmission() error {
	if !guard.detachSession() {
		return errSessionClosed
	}
	approved := guard.participant.approved
	return guard.participant.approvals.UseRound(approved.Study, approved.Hash, guard.round)
}

func (guard attemptGuard) CheckUpload() error { return guard.participant.checkApproval() }

// trainerRun is the program's part of one attempt. err is errPatientsUnfinished until the program has answered.
type trainerRun struct{ err error }

// isEndPublic reports whether the next join may wait for the program's request, after an attempt with the result attemptErr. The time
// of that request can depend on an unfinished patient whom the agent has hidden, or show how far the program was when the attempt
// failed. So the program must have finished, or have caused a dropout, which the service has seen.
func (run trainerRun) isEndPublic(attemptErr error) bool {
	isDropout := errors.Is(attemptErr, agent.ErrTrainerTooSlow) || run.err != nil && errors.Is(attemptErr, run.err)
	return (run.err == nil || isDropout) && !errors.Is(attemptErr, agent.ErrAttemptEnded)
}

// contributeUpdate returns no run if the attempt has failed before the program's turn.
func (participant *participant) contributeUpdate(ctx context.Context, attempt *client.Attempt) (*trainerRun, error) {
	if err := participant.approvals.CheckWritable(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	detachSession := context.AfterFunc(participant.sessionCtx, cancel)
	defer detachSession()
	ctx = agent.WithGuard(ctx, attemptGuard{participant, attempt.GetID().GetRound(), detachSession})
	if participant.cohort != nil {
		return nil, attempt.ContributeStatistics(ctx, participant.cohort)
	}

	isEvaluation, contribute, patients := attempt.IsEvaluation(), attempt.ContributeUpdate, participant.trainingPatients
	if isEvaluation {
		contribute, patients = attempt.ContributeEvaluation, participant.evaluationPatients
	}
	listed := patients
	if participant.program != nil {
		patients = participant.cohortValues
	}
	indexes := participant.placeholders.convertToIndexes(patients)
	if isEvaluation && len(indexes) == 0 && len(patients) > 0 {
		// An aggregator skips an evaluation round whose clients name no patients.
		return nil, errors.New("every evaluation patient is on an unavailable shard")
	}
	var run atomic.Pointer[trainerRun]
	err := contribute(ctx, indexes, func(ctx context.Context, model *client.Model, update *client.Update) error {
		run.Store(&trainerRun{errPatientsUnfinished})
		err := participant.runTrainer(&offer{ctx: ctx, model: model, update: update, isEvaluation: isEvaluation, result: make(chan error, 1)}, listed)
		if ctx.Err() == nil {
			run.Store(&trainerRun{err})
		}
		return err
	})
	return run.Load(), err
}

// runTrainer is the trainer of an attempt. listed has the program's values of its patients for that kind of round.
func (participant *participant) runTrainer(offered *offer, listed []client.PatientIndex) (err error) {
	_, deadline := offered.update.GetDeadlines()
	queueTime, releaseCores := time.Now(), func() {}
	if participant.program == nil {
		offered.patients, offered.coins = offered.update.GetPatients(), offered.update.GetSamplingCoins()
	} else if offered.patients, offered.coins, err = omitUnlistedPatients(offered.update, participant.placeholders.convertToIndexes(listed)); err == nil {
		releaseCores, err = participant.program.cores.acquireTurn(offered.ctx, deadline)
	}
	startTime := time.Now()
	if err == nil {
		err = participant.waitForProgram(offered)
	}
	releaseCores()
	zeroedCount := offered.update.CountZeroedPatients()
	participant.board.updateStatus(participant.approved.Study, func(status *StudyStatus) {
		status.PatientCount, status.ZeroedCount = len(offered.patients), zeroedCount
		status.AllowedSeconds, status.QueuedSeconds = deadline.Sub(queueTime).Seconds(), startTime.Sub(queueTime).Seconds()
		status.UsedSeconds = time.Since(startTime).Seconds()
		status.TotalUsedSeconds += status.UsedSeconds
	})
	if errors.Is(err, errPatientsUnfinished) {
		<-offered.ctx.Done()
	}
	return err
}

// waitForProgram hands offered to the session, and returns the answer.
func (participant *participant) waitForProgram(offered *offer) error {
	for offers := participant.offers; ; offers = nil {
		select {
		case offers <- offered:
		case err := <-offered.result:
			return err
		case <-offered.ctx.Done():
			return offered.ctx.Err()
		case <-participant.sessionCtx.Done():
			// A program may disconnect as soon as it has finished the attempt.
			if len(offered.result) == 0 {
				return errSessionClosed
			}
		}
	}
}
