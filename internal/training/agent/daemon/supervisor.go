package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/agent"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
)

const (
	// recordPollInterval bounds how long a new approval waits for its study to start.
	recordPollInterval = time.Second
	// The delay before a program's next start doubles from firstRestartDelay with each failure since its last upload.
	firstRestartDelay = time.Second
	maxRestartDelay   = 10 * time.Minute
	blockedRetryDelay = 3 * time.Second
	// idleRetryDelay follows a study that needs nothing of the daemon. A restore of the ledger can reopen one that has ended.
	idleRetryDelay = time.Hour
	// endedPollInterval is long because ended studies accumulate.
	endedPollInterval = time.Minute
)

// errNoProgram is the result of a study that the daemon does not run itself.
var errNoProgram = errors.New("the hospital starts this study's program")

// programFailure is the end of a program by its own fault, or by a signal.
type programFailure struct {
	cause error
	// lastLine may quote a record, so it is not part of the error's text, which the agent logs.
	lastLine string
}

func (failure *programFailure) Error() string { return failure.cause.Error() }

// superviseStudies follows each study that has an approval record, until ctx ends.
func (daemon *daemon) superviseStudies(ctx context.Context) {
	for isSupervised := map[string]bool{}; ctx.Err() == nil; _ = transport.Sleep(ctx, recordPollInterval) {
		// 'pomona agent check' reports an unreadable directory.
		names, _ := daemon.approvals.ListStudies()
		for _, name := range names {
			if !isSupervised[name] {
				isSupervised[name] = true
				daemon.goroutines.Go(func() { daemon.superviseStudy(ctx, name) })
			}
		}
	}
}

// superviseStudy runs a study whenever it is approved, until ctx ends.
func (daemon *daemon) superviseStudy(ctx context.Context, name string) {
	for ctx.Err() == nil {
		delay := idleRetryDelay
		approved, err := daemon.approvals.FindApproval(name)
		if err == nil {
			var load loadSchedule
			if err = daemon.runStudy(ctx, approved, &load); ctx.Err() != nil {
				return
			}
			delay = daemon.recordEnd(name, err, load.computeRemainingTime())
		}
		if errors.Is(err, approval.ErrNotApproved) {
			// The next approval may equal the revoked one.
			approved = approval.Record{}
		}
		daemon.waitForApproval(ctx, name, approved, err, delay)
	}
}

// waitForApproval returns once the study's approval differs from previous, which is zero if it had none, or after timeout.
// If cause is a program's failure, any new 'pomona agent approve' ends the wait.
func (daemon *daemon) waitForApproval(ctx context.Context, name string, previous approval.Record, cause error, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	pollInterval, writeTime := recordPollInterval, daemon.approvals.GetWriteTime(name)
	if errors.Is(cause, client.ErrStudyEnded) {
		pollInterval = endedPollInterval
	}
	_, hasFailed := errors.AsType[*programFailure](cause)
	for transport.Sleep(ctx, pollInterval) == nil {
		current, _ := daemon.approvals.FindApproval(name)
		isRewritten := hasFailed && !daemon.approvals.GetWriteTime(name).Equal(writeTime)
		if current.Hash != previous.Hash || current.RoundLimit != previous.RoundLimit || isRewritten {
			return
		}
	}
}

// fetchUnfinishedSpec returns the approved specification of a study that has a round left for this agent.
func (daemon *daemon) fetchUnfinishedSpec(ctx context.Context, approved approval.Record) (*studyspec.Spec, error) {
	response, err := daemon.ledger.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: approved.Study})
	if err != nil {
		return nil, err
	}
	study := response.GetStudy()
	if hash := client.ComputeSpecHash(study); hash != approved.Hash {
		return nil, fmt.Errorf("the ledger's study has the hash %x, but the approved hash is %x: review it again", hash, approved.Hash)
	}
	if state := study.GetState(); state == pomonav1.StudyState_STUDY_STATE_STOPPED || state == pomonav1.StudyState_STUDY_STATE_COMPLETE {
		return nil, client.ErrStudyEnded
	}
	if err := daemon.approvals.CheckRound(approved.Study, approved.Hash, study.GetCurrentRound()); err != nil {
		return nil, err
	}
	return studyspec.Parse(study.GetSpec())
}

// runStudy always returns an error, which says why the daemon takes no further part.
func (daemon *daemon) runStudy(daemonCtx context.Context, approved approval.Record, load *loadSchedule) error {
	ctx, cancel := context.WithCancelCause(daemonCtx)
	defer cancel(nil)
	go cancelOnRevocation(ctx, cancel, daemon.approvals, approved)
	spec, err := daemon.fetchUnfinishedSpec(ctx, approved)
	switch {
	case err != nil:
	case spec.IsStatistics():
		daemon.markStarting(approved.Study)
		err = daemon.runStatistics(ctx, approved, spec, load)
	case daemon.isRunByRunner(spec.StudySpec):
		daemon.markStarting(approved.Study)
		err = daemon.runProgram(ctx, daemonCtx, approved, spec, load)
	case spec.GetCode() != nil:
		err = fmt.Errorf("%w, because the configuration has no table [runner]", errNoProgram)
	default:
		err = errNoProgram
	}
	return cmp.Or(context.Cause(ctx), err)
}

// markStarting keeps a failure visible until it is resolved.
func (daemon *daemon) markStarting(name string) {
	daemon.board.updateStatus(name, func(status *StudyStatus) {
		if status.State != StateFailing && status.State != StateBlocked {
			status.State, status.Cause = StateStarting, ""
		}
	})
}

func (daemon *daemon) isRunByRunner(spec *pomonav1.StudySpec) bool {
	return daemon.runner != nil && spec.GetCode() != nil
}

// cancelOnRevocation returns when ctx ends.
func cancelOnRevocation(ctx context.Context, cancel context.CancelCauseFunc, approvals *approval.Store, approved approval.Record) {
	for transport.Sleep(ctx, approvalPollInterval) == nil {
		if _, err := approvals.CheckApproval(approved.Study, approved.Hash); err != nil {
			cancel(err)
		}
	}
}

// describeIdleState returns the state after err if that is no failure, and otherwise "".
func describeIdleState(err error) State {
	switch {
	case errors.Is(err, client.ErrStudyEnded):
		return StateEnded
	case errors.Is(err, approval.ErrRoundLimit):
		return StateRoundLimit
	case errors.Is(err, errNoProgram), errors.Is(err, approval.ErrNotApproved):
		return StateNoProgram
	default:
		return ""
	}
}

// recordEnd takes the result of runStudy, and returns the delay before the next call. After a failure that includes
// remainingLoadTime, because the service sees the next call, and could otherwise tell how far the load got.
func (daemon *daemon) recordEnd(name string, err error, remainingLoadTime time.Duration) (delay time.Duration) {
	isRepeated, idleState := false, describeIdleState(err)
	failure, isProgramFailure := errors.AsType[*programFailure](err)
	daemon.board.updateStatus(name, func(status *StudyStatus) {
		isRepeated, status.ProcessID = status.State == StateBlocked && status.Cause == err.Error(), 0
		switch {
		case errors.Is(err, errNoProgram):
			// A session of the hospital's own program reports its state.
			if delay = idleRetryDelay; status.State != StateRunning {
				status.State, status.Cause = idleState, cmp.Or(status.Cause, err.Error())
			}
		case idleState != "":
			status.State, status.Cause, status.FailureCount, delay = idleState, "", 0, idleRetryDelay
		case isProgramFailure && errors.Is(failure.cause, agent.ErrChargedFailures):
			status.State, status.FailureCount, delay = StateFailing, status.FailureCount+1, math.MaxInt64
			status.Cause = err.Error() + "; it starts again when you repeat the command that approved the study"
		case isProgramFailure:
			delay = remainingLoadTime + min(firstRestartDelay<<min(status.FailureCount, 20), maxRestartDelay)
			status.State, status.Cause, status.FailureCount, status.RetryTime = StateFailing, err.Error(), status.FailureCount+1, time.Now().Add(delay)
			if failure.lastLine != "" {
				status.Cause += "; its last output was: " + failure.lastLine
			}
		default:
			status.State, status.Cause, delay = StateBlocked, err.Error(), remainingLoadTime+blockedRetryDelay
		}
	})
	if idleState == "" && !isRepeated {
		slog.Warn("cannot run a study; 'pomona agent status' has the details", "study", name, "error", err)
	}
	return delay
}
