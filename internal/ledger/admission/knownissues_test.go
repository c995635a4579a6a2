package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// This test shows an open bug, and is expected to fail: the direct transactions of all groups share one pool.
func TestSlowDecisionGroupKeepsTheLimitOfOtherTransactions(t *testing.T) {
	var initialLimit, finalLimit float64
	synctest.Test(t, func(t *testing.T) {
		const commitDelay = 1500 * time.Millisecond
		controller := newControllerForCores(2)
		initialLimit = controller.smallPool.limit.value
		for range 20 {
			finishCall, err := controller.AdmitCall(t.Context(), Request{Tenant: "north", Priority: PriorityNew, Cost: 1})
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(commitDelay)
			finishCall()
			controller.UpdateLimit(Backlog{DelaysBySlowGroup: map[sharding.GroupID]time.Duration{sharding.MakeDecisionGroupID(1): commitDelay}})
		}
		finalLimit = controller.smallPool.limit.value
	})
	if finalLimit >= initialLimit {
		t.Fatalf("the limit is %v: the bug is fixed, so make this the expected result and delete the known issue", finalLimit)
	}
	t.Skipf("expected failure: the limit of all groups fell from %v to %v", initialLimit, finalLimit)
}
