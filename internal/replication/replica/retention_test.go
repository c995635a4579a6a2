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
	// The chunk after the header then has the whole snapshot.
	group.limits.MessageBytes *= minAnswerDivisor
	group.deliver(3, &wire.TransferRequest{TransferID: 1})
	chunk := findBody[wire.TransferChunk](group.deliver(3, &wire.TransferRequest{TransferID: 1, Sequence: 1}), 3)
	if len(chunk.Pairs) < keyCount*9/10 {
		t.Fatalf("the second chunk has %d pairs, expected about %d", len(chunk.Pairs), keyCount)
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

func TestReplicasOfANodeShareOneRetentionLimit(t *testing.T) {
	const valueBytes, checkpointEntryCount, groupCount = 1000, 2, 8
	const checkpointBytes = checkpointEntryCount * (valueBytes + entryOverheadBytes)
	var total RetentionTotal
	var keptCount int
	for range groupCount {
		group := newScriptedGroup(t)
		group.limits.CheckpointBytes, group.retentionTotal = checkpointBytes, &total
		group.electReplica()
		group.acknowledgeLog(3)
		followerIndex := group.log.getLast().Index
		// Node 3 stays active, and lags by less than one group's limit.
		for range (diskRetentionFactor - 2) * checkpointEntryCount {
			group.Propose([]byte("key="+strings.Repeat("v", valueBytes-4)), func(Outcome) {})
			group.runTasks()
			group.acknowledgeLog(2)
			group.trimDiskLog()
			group.runTasks()
		}
		if group.retention.getDiskStart().Index <= followerIndex {
			keptCount++
		}
		defer func() {
			retainedBytes, totalBytes := group.retainedBytes, total.bytes.Load()
			if group.Close(); total.bytes.Load() != totalBytes-retainedBytes {
				t.Error("a closed replica still counts in the node's total")
			}
		}()
	}
	if totalBytes := total.bytes.Load(); keptCount < 4 || keptCount == groupCount || totalBytes > nodeRetentionFactor*checkpointBytes {
		t.Errorf("%d of %d groups keep their follower's entries, in %d bytes; expected at least 4 but not all, in at most %d bytes",
			keptCount, groupCount, totalBytes, nodeRetentionFactor*checkpointBytes)
	}
}

func TestLeaderKeepsAMissingVotersEntriesWithinItsLimits(t *testing.T) {
	const commandBytes, checkpointCount = 1000, 10
	const checkpointBytes = checkpointCount * (commandBytes + entryOverheadBytes)
	for name, testCase := range map[string]struct {
		commandCount                 int
		outageTicks                  int64
		otherGroupsBytes             uint64
		expectsMemory, expectsOnDisk bool
	}{
		"short outage":          {commandCount: checkpointCount, expectsMemory: true, expectsOnDisk: true},
		"full node":             {commandCount: checkpointCount, otherGroupsBytes: nodeMemoryFactor * checkpointBytes, expectsOnDisk: true},
		"beyond the memory":     {commandCount: 6 * checkpointCount, expectsOnDisk: true},
		"beyond a backlog":      {commandCount: (backlogFactor + 3) * checkpointCount},
		"beyond maxOutageTicks": {commandCount: 6 * checkpointCount, outageTicks: maxOutageTicks},
	} {
		group := newScriptedGroup(t)
		group.limits.CheckpointBytes = checkpointBytes
		group.retentionTotal.outageBytes.Add(testCase.otherGroupsBytes)
		group.electReplica()
		group.acknowledgeLog(3)
		lastIndex := group.log.getLast().Index
		group.tickCount += electionTicks + testCase.outageTicks
		for range testCase.commandCount {
			group.Propose([]byte("key="+strings.Repeat("v", commandBytes-4)), func(Outcome) {})
			group.runTasks()
			group.acknowledgeLog(2)
			group.trimDiskLog()
			group.trimMemoryLog(group.applied.Index)
			group.runTasks()
		}
		isInMemory, isOnDisk := group.log.previous.Index <= lastIndex, group.retention.getDiskStart().Index <= lastIndex
		if isInMemory != testCase.expectsMemory || isOnDisk != testCase.expectsOnDisk {
			t.Errorf("%s: the entries are in memory: %t, and on disk: %t; expected %+v", name, isInMemory, isOnDisk, testCase)
		}
	}
}
