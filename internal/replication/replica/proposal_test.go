package replica

import "testing"

// Each command has its own flush, which is the worst case for sharing. No tick passes.
func TestCommandsBehindAFullPipelineShareOneEntry(t *testing.T) {
	const commandCount = 500
	group := newScriptedGroup(t)
	group.electReplica()
	firstIndex, successCount := group.log.getLast().Index, 0
	for range commandCount {
		group.Propose([]byte("key=value"), func(outcome Outcome) {
			if outcome.Err == nil {
				successCount++
			}
		})
		group.runTasks()
	}
	group.acknowledgeLog(2)
	group.acknowledgeLog(2)
	if entryCount := group.log.getLast().Index - firstIndex; entryCount != pipelineEntryCount+1 || successCount != commandCount {
		t.Errorf("%d commands succeeded in %d entries, expected %d in %d", successCount, entryCount, commandCount, pipelineEntryCount+1)
	}
}
