package aggregator

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// abortLosingLedger fails every commit, and the first two aborts.
type abortLosingLedger struct {
	pomonav1connect.LedgerServiceClient
	abortCount atomic.Int32
}

func (*abortLosingLedger) CommitAttempt(context.Context, *pomonav1.CommitAttemptRequest) (*pomonav1.CommitAttemptResponse, error) {
	return nil, apierror.New(apierror.Unavailable, "the link is cut")
}

func (ledger *abortLosingLedger) AbortAttempt(
	ctx context.Context, request *pomonav1.AbortAttemptRequest,
) (*pomonav1.AbortAttemptResponse, error) {
	if ledger.abortCount.Add(1) <= 2 {
		return nil, apierror.New(apierror.Unavailable, "the link is cut")
	}
	return ledger.LedgerServiceClient.AbortAttempt(ctx, request)
}

func TestLostAbortIsRepeated(t *testing.T) {
	t.Parallel()
	cluster, ledger := startCluster(t), &abortLosingLedger{}
	cluster.startAggregator(t, "first", func(started *aggregator) { ledger.LedgerServiceClient, started.ledger = started.ledger, ledger })
	study := cluster.createStudy(t, "study", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.UploadTimeout = durationpb.New(time.Hour)
	})
	failed, _ := study.runAttempt(nil)
	if outcome := study.waitForOutcome(failed.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED); outcome.Reason != reasonInterrupted {
		t.Errorf("reason is %q, expected %q", outcome.Reason, reasonInterrupted)
	}
	study.waitForSpend("shared", 0)
}

func TestAggregatorWhoseCommitsTimeOutGivesItsStudyUp(t *testing.T) {
	for name, testCase := range map[string]struct {
		cause            error
		isLeaseConfirmed bool
		expectedDelay    time.Duration
	}{
		"timeout":             {context.DeadlineExceeded, true, ledgerStallTimeout + time.Second},
		"silent node":         {apierror.New(apierror.Unavailable, "no answer"), true, ledgerStallTimeout + time.Second},
		"outage of the group": {context.DeadlineExceeded, false, maxStallTimeout},
		"ended attempt":       {apierror.New(apierror.Stale, "the study is paused"), true, maxStallTimeout},
	} {
		delay := findStallDelay(t, func(t *testing.T, runner *studyRunner) {
			id := &pomonav1.AttemptID{Study: "study", Round: 1, Attempt: 1}
			runner.aggregator.stalls.recordClientCall("study", time.Now())
			runner.broadcaster.setLeaseConfirmed(testCase.isLeaseConfirmed)
			failed := &attempt{id: id, log: newStageLog(slog.New(slog.DiscardHandler), id, time.Now()), ended: make(chan struct{})}
			runner.failAttempt(t.Context(), failed, fmt.Errorf("commit: %w", testCase.cause))
		})
		if delay != testCase.expectedDelay {
			t.Errorf("%s: the study is reported after %v, expected %v", name, delay, testCase.expectedDelay)
		}
	}
}
