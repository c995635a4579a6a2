package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestLongestWaitIncludesCallsBehindANewerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, _ := startBlockedController(t)
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Second)
		defer cancel()
		enqueueCall := func(stage RoundStage) {
			go func() { _, _ = controller.AdmitCall(ctx, Request{Priority: PriorityRound, Stage: stage, Cost: 4000}) }()
			synctest.Wait()
		}
		const expectedWait = 5 * time.Second
		enqueueCall(StageReserve)
		time.Sleep(expectedWait)
		enqueueCall(StageRelease)
		controller.mutex.Lock()
		defer controller.mutex.Unlock()
		if longestWait := controller.roundPool.getLongestWait(); longestWait != expectedWait {
			t.Errorf("longestWait is %v, expected %v", longestWait, expectedWait)
		}
	})
}

func TestWaitingCallsOfOneSenderRefuseNoOther(t *testing.T) {
	pool := newPool(costLimit{}, 1)
	addTicket := func(sender string) bool {
		return pool.addTicket(&ticket{Request: Request{Sender: sender, Priority: PriorityRound, Stage: StageCommit, Cost: 4000}})
	}
	// The first call starts, and the others wait.
	for range 1 + maxFlowLength {
		addTicket("first")
	}
	if isFirstAdded, isSecondAdded := addTicket("first"), addTicket("second"); isFirstAdded || !isSecondAdded {
		t.Errorf("isFirstAdded is %t and isSecondAdded is %t, expected false and true", isFirstAdded, isSecondAdded)
	}
}
