package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A voter with a stalled disk or a long backlog still answers heartbeats and confirms reads. So a leader times each
// voter's acknowledgement of one entry after another, and the status shows whether a command could commit.

// awaitedEntry was the leader's last entry at startTick, when the voter was active and had acknowledged the previous one.
type awaitedEntry struct {
	index     uint64
	startTick int64
	// previousTickCount is how long the previous one took. A voter that falls ever further behind would otherwise have
	// no delay just after each of them.
	previousTickCount int64
}

func (replica *Replica) tickAcknowledgements() {
	if !replica.isLeader() || replica.tickCount%commitSampleTicks != 0 {
		return
	}
	replica.node.WithProgress(func(nodeID uint64, progressType raft.ProgressType, progress tracker.Progress) {
		awaited, isActive := replica.awaitedEntries[nodeID], nodeID == replica.nodeID || replica.isActive(nodeID)
		if progressType == raft.ProgressTypeLearner || isActive && progress.Match >= awaited.index {
			replica.awaitedEntries[nodeID] = awaitedEntry{replica.log.getLast().Index, replica.tickCount, replica.countAwaitedTicks(awaited)}
		}
	})
}

func (replica *Replica) countAwaitedTicks(awaited awaitedEntry) int64 {
	return replica.tickCount - max(awaited.startTick, replica.handover.termStartTick)
}

func (replica *Replica) measureAcknowledgementDelays() map[uint64]time.Duration {
	delays := map[uint64]time.Duration{}
	for _, nodeID := range replica.getAppliedMembership().Voters {
		awaited := replica.awaitedEntries[nodeID]
		delays[nodeID] = time.Duration(max(replica.countAwaitedTicks(awaited), awaited.previousTickCount)) * TickInterval
	}
	return delays
}
