package ledger_test

import (
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestReportOfAStoppedPeerEndsItsAttemptBeforeItsLeaseExpires(t *testing.T) {
	t.Parallel()
	const clockStep, maxElapsedTime = 5 * time.Millisecond, decision.LeaseDurationMs*time.Millisecond - time.Second
	topology := smallTopology
	topology.DecisionGroupCount = 1
	f := startFixture(t, topology)
	defer f.Clock.PauseTime()()
	testutil.Must(f.researcher.CreateStudy(f.ctx, newStudyRequest("study", 4)))
	testutil.Must(f.aggregator.RenewLease(f.ctx, &pomonav1.RenewLeaseRequest{Incarnation: incarnation}))
	f.openAttempt("study", 1)
	// The group ignores the report of a caller without a lease.
	peer := f.NewClient("aggregator/second")
	testutil.Must(peer.RenewLease(f.ctx, &pomonav1.RenewLeaseRequest{Incarnation: incarnation + 1}))
	testutil.Must(peer.RenewLease(f.ctx, &pomonav1.RenewLeaseRequest{Incarnation: incarnation + 1, StoppedIncarnations: []uint64{incarnation}}))

	var elapsedTime time.Duration
	testutil.WaitUntil(t, "the attempt has expired", func() bool {
		if elapsedTime += clockStep; elapsedTime <= maxElapsedTime {
			f.Clock.AdvanceTime(clockStep)
		}
		attempts := testutil.Must(f.operator.ListAttempts(f.ctx, &pomonav1.ListAttemptsRequest{Study: "study"})).Attempts
		return len(attempts) == 1 && attempts[0].State == pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED
	})
}
