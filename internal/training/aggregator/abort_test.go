package aggregator

import (
	"context"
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
