package admission

import (
	"sync"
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

// runTransactions makes one call at a time for each decision group, for 20 s. A group's calls take its element of durations.
func runTransactions(t *testing.T, controller *Controller, durations ...time.Duration) {
	var callers sync.WaitGroup
	endTime := time.Now().Add(20 * time.Second)
	for index, duration := range durations {
		callers.Go(func() {
			for time.Now().Before(endTime) {
				finishCall := testutil.Must(controller.AdmitCall(t.Context(), makeTransactionRequest(uint32(index))))
				time.Sleep(duration)
				finishCall()
			}
		})
	}
	for time.Now().Before(endTime) {
		time.Sleep(UpdateInterval)
		controller.UpdateLimit(Backlog{})
	}
	callers.Wait()
}

func makeTransactionRequest(groupIndex uint32) Request {
	return Request{Tenant: "north", Priority: PriorityNew, Cost: 1, TransactionGroup: sharding.MakeDecisionGroupID(groupIndex)}
}

// The node leads no group. Eight callers of the slow group finish more calls in each update than the other group's one.
func TestGroupThatIsSlowBesideAPromptOneGetsItsOwnLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, other, slow := newControllerForCores(2), makeTransactionRequest(0), makeTransactionRequest(1)
		initialLimit := controller.selectPool(other).limit.value
		for range 40 {
			var finishCalls []func()
			for range 8 {
				finishCalls = append(finishCalls, testutil.Must(controller.AdmitCall(t.Context(), slow)))
			}
			time.Sleep(3 * targetCallDuration)
			for _, finishCall := range append(finishCalls, testutil.Must(controller.AdmitCall(t.Context(), other))) {
				finishCall()
			}
			controller.UpdateLimit(Backlog{})
		}
		if slowLimit, limit := controller.selectPool(slow).limit.value, controller.selectPool(other).limit.value; slowLimit != minCostLimit || limit != initialLimit {
			t.Errorf("the slow group's limit is %v and the other's %v, expected %v and %v", slowLimit, limit, minCostLimit, initialLimit)
		}
		if runTransactions(t, controller, time.Millisecond, time.Millisecond); len(controller.slowLanes) > 0 {
			t.Error("the group has its own limit after it has recovered")
		}
	})
}

func TestGroupsThatAreAllSlowShareOneLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newControllerForCores(2)
		runTransactions(t, controller, time.Millisecond, 2*targetCallDuration)
		if runTransactions(t, controller, targetCallDuration/2, targetCallDuration/2); len(controller.slowLanes) > 0 {
			t.Error("a group keeps its own limit although it is no slower than the other")
		}
		if runTransactions(t, controller, targetCallDuration/2, 2*targetCallDuration, 3*targetCallDuration); len(controller.slowLanes) > 0 {
			t.Errorf("%d groups have their own limits, expected none", len(controller.slowLanes))
		}
	})
}

// This test shows an open bug, and is expected to fail: without a call of another group, the node may be the slow one.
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
