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
			backlog.LedGroups = []sharding.GroupID{slow.TransactionGroup, other.TransactionGroup}
			initialLimit := controller.smallPool.limit.value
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

func makeTransactionRequest(groupIndex uint32) Request {
	return Request{Tenant: "north", Priority: PriorityNew, Cost: 1, TransactionGroup: sharding.MakeDecisionGroupID(groupIndex)}
}

// The node leads only the other group, which has no call that could show that the node itself is prompt.
func TestForwardedTransactionsOfASlowGroupKeepTheLimitOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, led, slow, forwarded := newControllerForCores(2), makeTransactionRequest(0), makeTransactionRequest(1), makeTransactionRequest(2)
		backlog := Backlog{LedGroups: []sharding.GroupID{led.TransactionGroup}}
		controller.UpdateLimit(backlog)
		initialLimit, forwardedLimit := controller.selectPool(led).limit.value, controller.selectPool(forwarded).limit.value
		for range 40 {
			finishCall := testutil.Must(controller.AdmitCall(t.Context(), slow))
			time.Sleep(3 * targetCallDuration)
			finishCall()
			controller.UpdateLimit(backlog)
		}
		for request, expected := range map[Request]float64{slow: minCostLimit, led: initialLimit, forwarded: forwardedLimit, {}: initialLimit} {
			if limit := controller.selectPool(request).limit.value; limit != expected {
				t.Errorf("the limit of %s is %v, expected %v", request.TransactionGroup, limit, expected)
			}
		}
		controller.UpdateLimit(Backlog{LedGroups: []sharding.GroupID{led.TransactionGroup, slow.TransactionGroup, forwarded.TransactionGroup}})
		if len(controller.groupLanes) > 0 {
			t.Errorf("%d groups keep their own limits at their prompt leader, expected none", len(controller.groupLanes))
		}
	})
}
