package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestSlowDecisionGroupKeepsTheLimitOfOtherTransactions(t *testing.T) {
	for _, cost := range []float64{1, 2 * maxSmallCost} {
		synctest.Test(t, func(t *testing.T) {
			const commitDelay = 1500 * time.Millisecond
			controller := newControllerForCores(2)
			slow := Request{Tenant: "north", Priority: PriorityNew, Cost: cost, TransactionGroup: sharding.MakeDecisionGroupID(1)}
			other := slow
			other.TransactionGroup = sharding.MakeDecisionGroupID(0)
			backlog := Backlog{DelaysBySlowGroup: map[sharding.GroupID]time.Duration{slow.TransactionGroup: commitDelay}}
			initialLimit := controller.selectPool(other).limit.value
			controller.UpdateLimit(backlog)
			for range 20 {
				finishCall := testutil.Must(controller.AdmitCall(t.Context(), slow))
				time.Sleep(commitDelay)
				finishCall()
				controller.UpdateLimit(backlog)
			}
			slowLimit, otherLimit := controller.selectPool(slow).limit.value, controller.selectPool(other).limit.value
			if slowLimit != minCostLimit || otherLimit != initialLimit {
				t.Errorf("at cost %v, the slow group's limit is %v and the other's %v, expected %v and %v",
					cost, slowLimit, otherLimit, minCostLimit, initialLimit)
			}
		})
	}
}

// This test shows an open bug, and is expected to fail: only a group's leader lists it as slow.
func TestForwardedTransactionsOfASlowGroupKeepTheLimitOfOthers(t *testing.T) {
	controller, other := newControllerForCores(2), Request{Cost: 1, TransactionGroup: sharding.MakeDecisionGroupID(0)}
	initialLimit := controller.selectPool(other).limit.value
	controller.selectPool(Request{Cost: 1, TransactionGroup: sharding.MakeDecisionGroupID(1)}).limit.recordCall(1, 3*targetCallDuration)
	controller.UpdateLimit(Backlog{})
	if limit := controller.selectPool(other).limit.value; limit >= initialLimit {
		t.Fatalf("the limit is %v: the bug is fixed, so make this the expected result and delete the known issue", limit)
	}
	t.Skip("expected failure: a slow call of another group lowered the limit")
}
