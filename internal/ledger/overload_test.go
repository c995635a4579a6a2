package ledger_test

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/admission"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestShedRoundReachesItsResearcherAndTheStatus(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	f.StopNodes(1)
	controller := admission.NewController()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := ledger.RunNode(f.ctx, f.Configs[0], slog.New(slog.DiscardHandler), controller, ledger.Timing{ReadClock: f.Clock.ReadTime}); err != nil {
			t.Error(err)
		}
	})
	f.startStudyInRealTime(newStudyRequest("study", 10))
	f.runRound("study", 1)

	f.startStudyInRealTime(newStudyRequest("opened", 10))
	earlierOpen := &pomonav1.OpenAttemptRequest{Study: "opened", Incarnation: incarnation, RequestId: 1}
	testutil.Must(f.aggregator.OpenAttempt(f.ctx, earlierOpen))

	// These calls never finish, so the last one waits, and the measured capacity is zero.
	for range 3 {
		running.Go(func() {
			ctx, cancel := context.WithTimeout(f.ctx, time.Hour)
			defer cancel()
			_, _ = controller.AdmitCall(ctx, admission.Request{Priority: admission.PriorityRound, Cost: 1e9})
		})
	}
	request := &pomonav1.OpenAttemptRequest{RequestId: 1}
	testutil.WaitUntil(t, "a round is refused with a retry delay, and its researcher sees why", func() bool {
		ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
		defer cancel()
		request = &pomonav1.OpenAttemptRequest{Study: "study", Incarnation: incarnation, RequestId: request.RequestId + 1}
		if _, err := f.aggregator.OpenAttempt(ctx, request); apierror.GetRetryDelay(err) == 0 {
			time.Sleep(500 * time.Millisecond)
			return false
		}
		attempts := testutil.Must(f.researcher.ListAttempts(f.ctx, &pomonav1.ListAttemptsRequest{Study: "study"})).Attempts
		return slices.ContainsFunc(attempts, func(attempt *pomonav1.Outcome) bool {
			return strings.HasPrefix(attempt.Reason, "the ledger is overloaded and shed the round; the bottleneck is ")
		})
	})
	// A repeated call does not shed the round that its first copy has opened.
	for range 2 {
		testutil.Must(f.aggregator.OpenAttempt(f.ctx, earlierOpen))
	}
	shedWork := testutil.Must(f.operator.GetStatus(f.ctx, &pomonav1.GetStatusRequest{})).Nodes[0].ShedWork
	if len(shedWork) != 1 || shedWork[0].Method != "OpenAttempt" || shedWork[0].Tenant != "study" {
		t.Errorf("shed_work is %v, expected the rounds of the study", shedWork)
	}
	testutil.Must(f.hospital.ReserveBudget(f.ctx, newReserveRequest("unaffected", selectTokens(f.tokens[1]))))
	f.checkBudget(0, costUnits, 0)
}
