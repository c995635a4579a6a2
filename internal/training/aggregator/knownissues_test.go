package aggregator

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
)

// committedRoundCounter counts the reads of a charged round, of which each retry of its release makes one.
type committedRoundCounter struct {
	pomonav1connect.LedgerServiceClient
	readCount atomic.Int64
}

func (ledger *committedRoundCounter) GetCommittedRound(
	ctx context.Context, request *pomonav1.GetCommittedRoundRequest,
) (*pomonav1.GetCommittedRoundResponse, error) {
	ledger.readCount.Add(1)
	return ledger.LedgerServiceClient.GetCommittedRound(ctx, request)
}

// This test shows an open bug, and is expected to fail: no call ends a charged round whose signers never answer.
func TestStoppingAStudyEndsTheRetriesOfItsRelease(t *testing.T) {
	t.Parallel()
	ledger := &committedRoundCounter{}
	cluster, _, attempt, _ := startUnrevealedRound(t, func(started *aggregator) {
		ledger.LedgerServiceClient, started.ledger = started.ledger, ledger
	})
	name := attempt.GetAttempt().GetStudy()
	requireValue(cluster.admin.SetStudyState(t.Context(),
		&pomonav1.SetStudyStateRequest{Study: name, State: pomonav1.StudyState_STUDY_STATE_STOPPED}))(t)
	// One retry may have read the study before it stopped.
	expectedCount := ledger.readCount.Load() + 3
	pollUntil(t, func(context.Context) error {
		if readCount := ledger.readCount.Load(); readCount < expectedCount {
			return fmt.Errorf("the retries ended after %d reads: if the bug is fixed, make this the expected result and delete the known issue", readCount)
		}
		return nil
	})
	study := requireValue(cluster.admin.GetStudy(t.Context(), &pomonav1.GetStudyRequest{Study: name}))(t).GetStudy()
	if study.GetState() != pomonav1.StudyState_STUDY_STATE_STOPPED || !study.GetReleasePending() {
		t.Fatalf("state is %s and release_pending is %t, expected STOPPED and true", study.GetState(), study.GetReleasePending())
	}
	t.Skip("expected failure: the aggregator still retries the release of a stopped study")
}
