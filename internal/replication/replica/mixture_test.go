package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This test shows an open bug, and is expected to fail.
//
// The source restarts after it has sent chunk 1. A delayed duplicate of request 0 and a repeated request 1 reach the new incarnation.
func TestRestartedSourceOmitsNoSnapshotKeys(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		const keyCount = 100
		source, receiver, budget := newScriptedGroup(t), newScriptedGroup(t), &scriptedBudget{}
		source.limits.CheckpointBytes, source.transferBudget = 100, budget
		source.electReplica()
		for index := range keyCount {
			source.Propose(fmt.Appendf(nil, "%d=%s", index, strings.Repeat("v", 1000)), func(Outcome) {})
			source.runTasks()
			source.acknowledgeLog(2)
			source.acknowledgeLog(3)
			source.trimDiskLog()
			source.runTasks()
		}
		receiver.startTransfer(2, source.log.getLast())
		receiver.recovery.pathCounter = &receiver.counters.FullRecoveries
		receiver.runTasks()
		firstRequest := receiver.receiver.request
		for stepCount := 0; !receiver.HasRecovered() && receiver.receiver != nil && stepCount < 100; stepCount++ {
			request := receiver.receiver.request
			budget.isExhausted = request.Sequence == 1
			chunk := findBody[wire.TransferChunk](source.deliver(3, &request), 3)
			if budget.isExhausted = false; request.Sequence == 1 && isRestarted {
				source.closeSource(source.getPeer(3))
				source.getPeer(3).servedTransferIDs = nil
				source.deliver(3, &firstRequest)
				source.deliver(3, &request)
			}
			receiver.deliver(2, chunk)
		}
		missingCount := 0
		for index := range keyCount * 9 / 10 {
			if value, _ := receiver.applier.store.Get(fmt.Appendf(nil, "value/%d", index)); len(value) == 0 {
				missingCount++
			}
		}
		if isRestarted {
			testutil.ExpectFailure(t, missingCount > 0, "the installed snapshot lacks %d keys", missingCount)
		} else if missingCount > 0 || receiver.counters.SnapshotInstalls != 1 {
			t.Errorf("%d keys are missing after %d installations, expected 0 after 1", missingCount, receiver.counters.SnapshotInstalls)
		}
	}
}
