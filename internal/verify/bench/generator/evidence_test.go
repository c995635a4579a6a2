package generator

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history/historytest"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var (
	firstAttemptID = &pomonav1.AttemptID{Study: FormatStudyName(0), Round: 1, Attempt: 1}
	errOverloaded  = apierror.New(apierror.Overloaded, "refused")
	errNotFound    = apierror.New(apierror.NotFound, "no such version")
)

// stubLedger has one committed attempt. Each field makes some of its reads fail.
type stubLedger struct {
	pomonav1connect.LedgerServiceClient
	listDelay                     time.Duration
	listErr, fileErr, metadataErr error
	latestVersion                 uint64
}

func (stub stubLedger) ListAttempts(
	ctx context.Context, _ *pomonav1.ListAttemptsRequest,
) (*pomonav1.ListAttemptsResponse, error) {
	if time.Sleep(stub.listDelay); ctx.Err() != nil {
		return nil, ctx.Err()
	} else if stub.listErr != nil {
		return nil, stub.listErr
	}
	outcome := &pomonav1.Outcome{
		Subject: &pomonav1.Outcome_Attempt{Attempt: firstAttemptID}, State: pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED,
	}
	return &pomonav1.ListAttemptsResponse{Attempts: []*pomonav1.Outcome{outcome}}, nil
}

func (stub stubLedger) GetModel(
	_ context.Context, request *pomonav1.GetModelRequest,
) (*pomonav1.GetModelResponse, error) {
	response := &pomonav1.GetModelResponse{Model: &pomonav1.ModelVersion{Version: stub.latestVersion}}
	switch {
	case request.Version == nil:
		return response, nil
	case request.GetMetadataOnly():
		return response, stub.metadataErr
	default:
		return response, stub.fileErr
	}
}

func (stubLedger) GetBudget(context.Context, *pomonav1.GetBudgetRequest) (*pomonav1.GetBudgetResponse, error) {
	return nil, errOverloaded
}

func newStubStudy(stub stubLedger) *study {
	definition := testutil.Must(workload.Parse([]byte(historytest.WorkloadJSON)))
	generator := &Generator{
		Options: Options{Workload: definition, Logger: slog.New(slog.DiscardHandler)},
		auditor: &client.Ledger{LedgerServiceClient: stub}, startTime: time.Now(), errorCounts: map[string]int{},
	}
	created := newStudy(generator, population.ListModels(definition)[0])
	generator.studiesByName = map[string]*study{created.name: created}
	return created
}

func TestRevealWithoutLedgerReadIsUnread(t *testing.T) {
	for name, stub := range map[string]stubLedger{
		"answered": {}, "failed": {listErr: errOverloaded}, "slow": {listDelay: commitCheckTimeout + time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			study := newStubStudy(stub)
			study.generator.ObserveReveal(t.Context(), 0, &pomonav1.RevealSharesRequest{Attempt: firstAttemptID})(nil)
			if reveal := study.record.Reveals[0]; reveal.IsCommitUnread != (name != "answered") || reveal.IsUncommitted {
				t.Errorf("%s: reveal is %+v, expected IsCommitUnread exactly if the read failed", name, reveal)
			}
		})
	}
}

func TestFailedBudgetReadIsRecorded(t *testing.T) {
	generator := newStubStudy(stubLedger{}).generator
	generator.enrollment = historytest.Enroll(t, generator.Workload)
	generator.tokens = population.NewTokens(population.NewPatients(generator.Workload))
	generator.readBudget(t.Context(), generator.auditor, 0)
	if len(generator.reads) != 0 || len(generator.failedReadTimes) != 1 {
		t.Errorf("reads are %v and failed reads %v, expected one failed read", generator.reads, generator.failedReadTimes)
	}
}

func TestFailedDownloadDiffersFromWrongFile(t *testing.T) {
	type evidence struct{ isFileUnread, areSurvivorsUnread, isLost bool }
	for name, testCase := range map[string]struct {
		stub     stubLedger
		expected evidence
	}{
		"invalid file":     {stubLedger{}, evidence{}},
		"refused download": {stubLedger{fileErr: errOverloaded}, evidence{true, false, false}},
		"deleted":          {stubLedger{fileErr: errNotFound, latestVersion: 4}, evidence{true, true, false}},
		"deleted early":    {stubLedger{fileErr: errNotFound, latestVersion: 3}, evidence{true, true, true}},
	} {
		study, version := newStubStudy(testCase.stub), convertVersion(&pomonav1.ModelVersion{Version: 1}, 1)
		_ = study.recordRelease(t.Context(), &version) // The error is the stub's.
		attempt := study.getAttempt(convertAttemptID(firstAttemptID))
		recorded := evidence{version.IsFileUnread, attempt.record.AreSurvivorsUnread, version.IsLost}
		if recorded != testCase.expected || !attempt.isResolved {
			t.Errorf("%s: recorded %+v with isResolved %t, expected %+v", name, recorded, attempt.isResolved, testCase.expected)
		}
	}
}

// slowLedger answers each GetTransaction after a second, with the next of states.
type slowLedger struct {
	stubLedger
	states []pomonav1.OutcomeState
}

func (stub *slowLedger) GetTransaction(context.Context, *pomonav1.GetTransactionRequest) (*pomonav1.GetTransactionResponse, error) {
	time.Sleep(time.Second)
	outcome := &pomonav1.Outcome{State: stub.states[0]}
	stub.states = stub.states[1:]
	return &pomonav1.GetTransactionResponse{Transaction: outcome}, nil
}

func TestQueuedPollRecordsItsSendTime(t *testing.T) {
	const queueDelay = 623 * time.Second
	const reserved, expired = pomonav1.OutcomeState_OUTCOME_STATE_RESERVED, pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED
	for _, testCase := range []struct {
		states                                      []pomonav1.OutcomeState
		expectedUndecidedTime, expectedDecisionTime time.Duration
	}{
		{[]pomonav1.OutcomeState{expired}, 0, queueDelay + time.Second},
		{[]pomonav1.OutcomeState{reserved, expired}, queueDelay, queueDelay + retryDelay + 2*time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			polled := &transaction{
				generator: newStubStudy(stubLedger{}).generator, pollSemaphore: make(chan struct{}, 1),
				owner: &client.Ledger{LedgerServiceClient: &slowLedger{states: testCase.states}},
			}
			polled.pollSemaphore <- struct{}{}
			time.AfterFunc(queueDelay, func() { <-polled.pollSemaphore })
			polled.waitForDecision(t.Context())
			if polled.UndecidedTime != testCase.expectedUndecidedTime || polled.DecisionTime != testCase.expectedDecisionTime {
				t.Errorf("UndecidedTime is %v and DecisionTime %v, expected those of %+v", polled.UndecidedTime, polled.DecisionTime, testCase)
			}
		})
	}
}

func (stubLedger) GetTransaction(context.Context, *pomonav1.GetTransactionRequest) (*pomonav1.GetTransactionResponse, error) {
	return nil, errOverloaded
}

func TestFinalPollFailsTheRunUnlessItOnlyWaitedInTheQueue(t *testing.T) {
	for queueDelay, expectedFailureCount := range map[time.Duration]int{0: 1, 2 * settleTimeout: 0} {
		synctest.Test(t, func(t *testing.T) {
			polled := &transaction{
				generator: newStubStudy(stubLedger{}).generator, pollSemaphore: make(chan struct{}, 1),
				owner: &client.Ledger{LedgerServiceClient: stubLedger{}}, pollErr: errOverloaded,
			}
			polled.pollSemaphore <- struct{}{}
			time.AfterFunc(queueDelay, func() { <-polled.pollSemaphore })
			polled.readFinalDecision(t.Context())
			if failures := polled.generator.failures; len(failures) != expectedFailureCount {
				t.Errorf("with queueDelay %v, the failures are %q, expected %d", queueDelay, failures, expectedFailureCount)
			}
		})
	}
}
