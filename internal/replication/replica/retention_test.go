package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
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

func TestLogKeptForSnapshotReceiverGrowsWithSnapshot(t *testing.T) {
	const valueBytes, keyCount = 1000, 200
	group := newScriptedGroup(t)
	group.limits.CheckpointBytes = 2 * (valueBytes + entryOverheadBytes)
	group.electReplica()
	writeValues := func(count int) {
		for index := range count {
			group.Propose(fmt.Appendf(nil, "%d=%s", index%keyCount, strings.Repeat("v", valueBytes)), func(Outcome) {})
			group.runTasks()
			group.acknowledgeLog(2)
			group.trimDiskLog()
			group.runTasks()
		}
	}
	writeValues(keyCount)
	chunk := findBody[wire.TransferChunk](group.deliver(3, &wire.TransferRequest{TransferID: 1}), 3)
	if len(chunk.Pairs) < keyCount*9/10 {
		t.Fatalf("the first chunk has %d pairs, expected about %d", len(chunk.Pairs), keyCount)
	}
	// The first count is six times diskRetentionFactor checkpoint limits.
	for _, isKept := range []bool{true, false} {
		writeValues(keyCount)
		if start := group.retention.getDiskStart(); start.Index <= chunk.Previous.Index != isKept {
			t.Errorf("the log starts after index %d, and the snapshot is at index %d; expected it to be kept: %t",
				start.Index, chunk.Previous.Index, isKept)
		}
		writeValues(keyCount / 2)
	}
}
