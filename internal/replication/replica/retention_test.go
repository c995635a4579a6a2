package replica

import (
	"strings"
	"testing"
)

func TestLogOnDiskKeepsAConstantLength(t *testing.T) {
	const commandBytes, expectedCount = 1000, 100
	group := newScriptedGroup(t)
	group.limits.CheckpointBytes = expectedCount / 2 * (commandBytes + entryOverheadBytes)
	group.jitterPercent = 50
	group.electReplica()
	for commandIndex := range 5 * expectedCount {
		group.Propose([]byte("key="+strings.Repeat("v", commandBytes-4)), func(Outcome) {})
		group.runTasks()
		group.acknowledgeLog(2)
		group.acknowledgeLog(3)
		group.trimDiskLog()
		group.runTasks()
		state := group.storage.Log.GetState(0)
		if count := state.LastIndex - state.Previous.Index; commandIndex > expectedCount && (count < 90 || count > 110) {
			t.Fatalf("the log has %d entries after command %d, expected %d within 10%%", count, commandIndex, expectedCount)
		}
	}
}
