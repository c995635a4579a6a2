package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// After the source has sent chunk 1, it gets a delayed duplicate of request 0 and a repeated request 1.
func TestReopenedSourceOmitsNoSnapshotKeys(t *testing.T) {
	for name, loseSource := range map[string]func(source *scriptedGroup){
		"control":          nil,
		"another transfer": func(source *scriptedGroup) { source.deliver(3, &wire.TransferRequest{TransferID: 1}) },
		"restart": func(source *scriptedGroup) {
			source.closeSource(source.getPeer(3))
			*source.getPeer(3) = peer{nodeID: 3, issuedToken: source.DrawRandom()}
		},
	} {
		t.Run(name, func(t *testing.T) {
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
			expectedAbortCount := uint64(0)
			for attemptCount := 0; !receiver.HasRecovered() && attemptCount < 2; attemptCount++ {
				receiver.startTransfer(2, source.log.getLast())
				receiver.recovery.pathCounter = &receiver.counters.FullRecoveries
				receiver.runTasks()
				firstRequest := receiver.receiver.request
				for stepCount := 0; receiver.receiver != nil && stepCount < 100; stepCount++ {
					request := receiver.receiver.request
					budget.isExhausted = request.Sequence == 1
					chunk := findBody[wire.TransferChunk](source.deliver(3, &request), 3)
					answer := &wire.Message{From: 2, To: 1, IssuedToken: source.getPeer(3).issuedToken, Body: chunk}
					if budget.isExhausted = false; request.Sequence == 1 && attemptCount == 0 && loseSource != nil {
						expectedAbortCount++
						loseSource(source)
						source.deliver(3, &firstRequest)
						source.deliver(3, &request)
					}
					receiver.Step(answer)
					receiver.runTasks()
				}
			}
			missingCount := 0
			for index := range keyCount * 9 / 10 {
				if value, _ := receiver.applier.store.Get(fmt.Appendf(nil, "value/%d", index)); len(value) == 0 {
					missingCount++
				}
			}
			if counters := receiver.counters; missingCount > 0 || counters.SnapshotInstalls != 1 || counters.AbortedTransfers != expectedAbortCount {
				t.Errorf("%d keys are missing after %d installations and %d aborts, expected 0 after 1 and %d",
					missingCount, counters.SnapshotInstalls, counters.AbortedTransfers, expectedAbortCount)
			}
		})
	}
}

func TestPartsOfTwoSourcesFormNoChunk(t *testing.T) {
	for secondToken, expectedAbortCount := range []uint64{0, 1} {
		group := newScriptedGroup(t)
		last := group.log.getLast()
		group.startTransfer(2, last)
		group.recovery.pathCounter = &group.counters.FullRecoveries
		group.runTasks()
		transferID := group.receiver.request.TransferID
		encoded := wire.EncodeChunk(&wire.TransferChunk{TransferID: transferID, Term: 1, Last: last, Previous: last, IsFinal: true})
		deliverPart := func(start, end int, issuedToken uint64) {
			group.Step(&wire.Message{From: 2, To: 1, IssuedToken: issuedToken, Body: &wire.TransferPart{
				TransferID: transferID, Offset: uint64(start), ChunkBytes: uint64(len(encoded)), Data: encoded[start:end],
			}})
			group.runTasks()
		}
		deliverPart(0, 1, 0)
		deliverPart(1, len(encoded), uint64(secondToken))
		if counters := group.counters; counters.AbortedTransfers != expectedAbortCount || counters.LogCopies != 1-expectedAbortCount {
			t.Errorf("tokens 0 and %d give %d aborts and %d copies, expected %d and %d",
				secondToken, counters.AbortedTransfers, counters.LogCopies, expectedAbortCount, 1-expectedAbortCount)
		}
	}
}
