package aggregator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	// The delay after a failed attempt doubles from minRetryDelay to maxRetryDelay, and ends no
	// later than the next slot's start. With a period below minRetryPeriod, it doubles to minRetryPeriod instead.
	minRetryDelay  = 50 * time.Millisecond
	maxRetryDelay  = 30 * time.Second
	minRetryPeriod = time.Second
	// ledgerPollInterval is the delay after any other failure, and while the study is not running.
	ledgerPollInterval = 250 * time.Millisecond
	// maxFailureDelay bounds its doubling. Each retry of a release reads the whole sum again.
	maxFailureDelay = 2 * time.Second
	// maxScheduleSleep bounds how long a forward jump of the wall clock goes unnoticed.
	maxScheduleSleep  = 10 * time.Second
	finalStateTimeout = 500 * time.Millisecond
)

// studyRunner runs one study's rounds while the lease covers it.
type studyRunner struct {
	aggregator  *aggregator
	name        string
	logger      *slog.Logger
	broadcaster *statusBroadcaster
	cancel      context.CancelFunc
	startTime   time.Time
	// lastRequestTime is when a client last named the study, or nil. requestArrived has a value if that has changed.
	lastRequestTime atomic.Pointer[time.Time]
	requestArrived  chan struct{}
	// assignmentNumber is the study's when the runner started. The runner ends once it changes.
	assignmentNumber uint64
	// isReleaseDelayed is set while the study has a round that the step which charged it did not release.
	isReleaseDelayed atomic.Bool
	// probeAddresses is from the latest renewal, for the announcements. It may be nil.
	probeAddresses atomic.Pointer[[]string]
	// nextAttemptTime is a time before which no attempt opens. It may be nil.
	nextAttemptTime atomic.Pointer[time.Time]

	// Only runStudy's goroutine uses the fields below.

	definition *studyDefinition
	// record is the study as it was read before the current step.
	record *pomonav1.Study
	// latestModel caches the version that the current round trains from.
	latestModel *modelVersion
	// cachedModelBytes is the runner's part of aggregator.modelMemory. While it is 0, latestModel lasts for one step.
	cachedModelBytes int64
	// excludedClients sealed bad shares in an earlier attempt of the current round.
	excludedClients map[identity.Principal]bool
	// evaluationRefusalCount attempts of refusedEvaluationRound, from firstRefusalTime on, had lacksHospitals.
	refusedEvaluationRound uint64
	evaluationRefusalCount int
	firstRefusalTime       time.Time
	retryDelay             time.Duration
	backoff                *slotBackoff
	// pendingAbort is set from an attempt's failure until confirmAbort.
	pendingAbort *pomonav1.AbortAttemptRequest
	// shedRequest is the memory of a shed round, which the next one takes over unless memoryExpiry has released it.
	shedRequest  *memoryRequest
	memoryExpiry *time.Timer
	// rosterCounts has each hospital's number of clients in the last accepted roster.
	rosterCounts map[string]int
	// acceptingNonces has, by trustee index, the nonce with which the trustee has accepted the study.
	acceptingNonces map[int]secagg.Nonce
	// prefersLocalEpoch is an input of selectEpoch.
	prefersLocalEpoch bool
	// earlyCloseDeadline is the upload deadline of the latest attempt that closed without its overdue clients.
	earlyCloseDeadline time.Time
	// takeoverDeadline is no earlier than the upload deadline of any attempt that opened before startTime. It is zero if none did.
	takeoverDeadline time.Time
	// committedLog belongs to the latest attempt that this runner committed.
	committedLog *stageLog
	// lastCommit summarizes that attempt. Clients settle their accounts from it, without a call of their own.
	lastCommit *pomonav1.CommitSummary
}

// studyDefinition is a study's specification in the forms that the stages need. It is immutable.
type studyDefinition struct {
	spec     *studyspec.Spec
	schedule schedule
}

func newStudyRunner(aggregator *aggregator, name string, cancel context.CancelFunc) *studyRunner {
	return &studyRunner{
		requestArrived:  make(chan struct{}, 1),
		acceptingNonces: map[int]secagg.Nonce{},
		aggregator:      aggregator,
		name:            name,
		logger:          slog.With("study", name),
		broadcaster:     newStatusBroadcaster(),
		cancel:          cancel,
		startTime:       time.Now(),
	}
}

// runStudy runs rounds until ctx ends. Once drainCtx has ended, it opens no further attempt.
func (runner *studyRunner) runStudy(ctx, drainCtx context.Context) {
	runner.logger.Info("study acquired")
	runner.aggregator.prefetchEnrollment()
	runner.backoff = runner.aggregator.overload.addStudy()
	defer runner.backoff.removeStudy()
	// idleCtx is for the waits that nothing is lost by interrupting.
	idleCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(drainCtx, cancel)()

	for failureDelay := ledgerPollInterval; idleCtx.Err() == nil; {
		if err := runner.advanceStudy(ctx, idleCtx); err != nil && idleCtx.Err() == nil {
			runner.logger.Warn("study cannot advance", "error", err)
			if missing, isMissing := errors.AsType[*missingSignersError](err); isMissing {
				runner.waitForSigners(idleCtx, missing)
			}
			_ = transport.Sleep(idleCtx, failureDelay)
			failureDelay = min(2*failureDelay, maxFailureDelay)
		} else {
			failureDelay = ledgerPollInterval
		}
	}
	runner.evictModel()
	if runner.shedRequest != nil {
		runner.shedRequest.releaseBytes()
	}

	// Waiting clients learn whether the study has ended or only moved. If this read fails, they ask
	// the ledger themselves.
	if drainCtx.Err() == nil {
		stateCtx, cancel := context.WithTimeout(drainCtx, finalStateTimeout)
		defer cancel()
		_, _ = runner.readStudy(stateCtx)
	}
	runner.broadcaster.updateStatus(func(status *studyStatus) { status.hasRunnerStopped = true })
	runner.logger.Info("study relinquished")
}

// advanceStudy reads the study from the ledger and takes the one step that its state calls for.
// Starting from the ledger every time resolves each call whose outcome was unknown, and makes a
// takeover the same as any other step.
func (runner *studyRunner) advanceStudy(ctx, idleCtx context.Context) error {
	study, err := runner.readStudy(idleCtx)
	if err != nil {
		return err
	}
	runner.isReleaseDelayed.Store(study.GetReleasePending())
	if study.GetState() != pomonav1.StudyState_STUDY_STATE_RUNNING && !study.GetReleasePending() {
		return transport.Sleep(idleCtx, ledgerPollInterval)
	}
	if !study.GetReleasePending() && !runner.hasRecentRequest() {
		// A study without clients holds no model. The next step reads the study again.
		runner.evictModel()
		select {
		case <-runner.requestArrived:
		case <-idleCtx.Done():
		}
		return nil
	}
	runner.record = study
	if err := runner.loadDefinition(study); err != nil {
		return err
	}
	if openTime := runner.findEvaluationOpenTime(idleCtx); time.Now().Before(openTime) {
		runner.nextAttemptTime.Store(&openTime)
		return transport.Sleep(idleCtx, min(time.Until(openTime), maxFailureDelay))
	}
	now := time.Now()
	_, attemptDelay := runner.definition.schedule.planAttempt(now, study.GetChargedSlot())
	runner.nextAttemptTime.Store(new(now.Add(attemptDelay)))
	if runner.reserveModelMemory() || study.GetReleasePending() {
		if err := runner.loadModel(idleCtx, study.GetLatestVersion()); err != nil {
			return err
		}
		if study.GetReleasePending() {
			return runner.resumeRound(ctx, study.GetCurrentRound())
		}
		runner.publishModel(study.GetChargedSlot())
	} else {
		runner.evictModel()
	}

	planned, err := runner.waitForSlot(idleCtx, study.GetChargedSlot())
	if errors.Is(err, errNoClient) {
		return nil
	} else if err != nil {
		return err
	}
	memory, err := runner.admitRound(idleCtx, planned)
	if shed, isShed := errors.AsType[overloadError](err); isShed {
		return runner.shedSlot(idleCtx, planned, shed)
	} else if err != nil {
		return err
	}
	defer memory.releaseBytes()
	if err := runner.loadModel(idleCtx, study.GetLatestVersion()); err != nil {
		return err
	}
	attempt, err := runner.openAttempt(ctx, planned, study.GetChargedSlot())
	if err != nil {
		runner.logger.Warn("attempt did not open", "slot", planned.slot, "error", err)
		memory.releaseBytes()
		runner.evictUncachedModel()
		runner.confirmAbort(ctx)
		if retryDelay := apierror.GetRetryDelay(err); retryDelay > 0 {
			// The ledger has shed the slot, and recorded the reason.
			return transport.Sleep(idleCtx, runner.limitShedDelay(retryDelay))
		}
		return runner.waitBeforeRetry(idleCtx, planned)
	}
	committed, err := runner.runAttempt(ctx, attempt)
	if err != nil {
		runner.failAttempt(ctx, attempt, err)
		memory.releaseBytes()
		runner.evictUncachedModel()
		runner.confirmAbort(ctx)
		return runner.waitBeforeRetry(idleCtx, attempt.plan)
	}
	err = runner.releaseRound(ctx, committed)
	runner.isReleaseDelayed.Store(err != nil)
	return err
}

// readStudy reads the study from the ledger, and publishes its state.
func (runner *studyRunner) readStudy(ctx context.Context) (*pomonav1.Study, error) {
	response, err := runner.aggregator.ledger.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: runner.name})
	if err != nil {
		return nil, fmt.Errorf("read the study: %w", err)
	}
	runner.broadcaster.updateStatus(func(status *studyStatus) { status.state = response.GetStudy().GetState() })
	return response.GetStudy(), nil
}

func (runner *studyRunner) loadDefinition(study *pomonav1.Study) error {
	if runner.definition != nil {
		return nil
	}
	spec, err := studyspec.Parse(study.GetSpec())
	if err != nil {
		return err
	}
	runner.definition = &studyDefinition{
		spec:     spec,
		schedule: newSchedule(spec),
	}
	if study.GetCurrentRound() > 1 || study.GetLatestAttempt() > 0 {
		runner.takeoverDeadline = runner.startTime.Add(runner.definition.schedule.uploadTimeout)
	}
	return nil
}

var errNoClient = errors.New("no client is waiting for an attempt")

// waitForSlot returns once an attempt may open and some client is waiting for one, or with errNoClient after
// idleModelTimeout without a client.
func (runner *studyRunner) waitForSlot(ctx context.Context, chargedSlot uint64) (plan, error) {
	for {
		waitCtx, cancel := context.WithTimeout(ctx, idleModelTimeout)
		err := runner.broadcaster.waitForClient(waitCtx)
		if cancel(); err != nil {
			return plan{}, cmp.Or(ctx.Err(), errNoClient)
		}
		now, aligned := time.Now(), *runner.definition
		aligned.schedule.alignSlots(now, chargedSlot)
		runner.definition = &aligned
		planned, delay := aligned.schedule.planAttempt(now, chargedSlot)
		if delay == 0 {
			return planned, nil
		}
		if err := transport.Sleep(ctx, min(delay, maxScheduleSleep)); err != nil {
			return plan{}, err
		}
	}
}

// waitBeforeRetry backs off, so that a study whose attempts keep being refused writes few of them.
func (runner *studyRunner) waitBeforeRetry(ctx context.Context, failed plan) error {
	runner.retryDelay = min(max(2*runner.retryDelay, minRetryDelay), maxRetryDelay)
	delay := runner.retryDelay
	if runner.definition.schedule.hasShortPeriod() {
		delay = min(delay, minRetryPeriod)
	} else if !failed.nextSlotStart.IsZero() {
		delay = min(delay, time.Until(failed.nextSlotStart))
	}
	return transport.Sleep(ctx, delay)
}
