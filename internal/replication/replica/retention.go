package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

const (
	// trimTicks is the usual time for which the memory keeps an applied entry,
	// for the followers that this replica would have as leader.
	trimTicks = ticksPerSecond / 2
	// For a peer that is catching up, the memory and the disk keep further entries,
	// up to these multiples of CheckpointBytes.
	memoryRetentionFactor = 2
	diskRetentionFactor   = 16
)

// logMark is a position in the log, with the total size of the entries up to it.
type logMark struct {
	wire.Position
	offset uint64
	// segmentNumber is the segment that the node's log had reached.
	segmentNumber uint64
}

// retention decides how much of the log is kept. A follower that needs entries
// which have left the memory copies them from a peer's disk, and needs a snapshot
// only if they have left that too.
type retention struct {
	// checkpoints has the latest checkpoints, oldest first. The log on disk starts at the first.
	checkpoints []logMark
	// nextTrimIndex is the applied index at the last trim.
	nextTrimIndex uint64
}

func (retention *retention) getDiskStart() wire.Position { return retention.checkpoints[0].Position }

func (retention *retention) getLatest() logMark {
	return retention.checkpoints[len(retention.checkpoints)-1]
}

// countBytesSinceCheckpoint returns the size of the entries after the checkpoint, up to lastIndex.
func (replica *Replica) countBytesSinceCheckpoint(lastIndex uint64) uint64 {
	return replica.log.getOffset(lastIndex) - replica.retention.getLatest().offset
}

// visitFollowerIndexes calls visit with the last index of each active follower, if this replica leads.
func (replica *Replica) visitFollowerIndexes(visit func(lastIndex uint64)) {
	if replica.isLeader() {
		replica.node.WithProgress(func(nodeID uint64, _ raft.ProgressType, progress tracker.Progress) {
			if nodeID != replica.nodeID && replica.isActive(nodeID) {
				visit(progress.Match)
			}
		})
	}
}

// trimMemoryLog discards the entries up to trimIndex that no peer needs, and any beyond the memory's limit.
func (replica *Replica) trimMemoryLog(trimIndex uint64) {
	minIndex := replica.log.findTail(replica.applied.Index, memoryRetentionFactor*replica.limits.CheckpointBytes)
	trimIndex = max(trimIndex, minIndex)
	retainAfter := func(index uint64) {
		if index >= minIndex {
			trimIndex = min(trimIndex, index)
		}
	}
	replica.visitFollowerIndexes(retainAfter)
	for _, peer := range replica.peers {
		if peer.source != nil {
			retainAfter(peer.source.header.Last.Index)
		}
	}
	replica.log.discardPrefix(trimIndex)
}

// trimDiskLog keeps what peers still need. It also keeps the log since the previous checkpoint, so that
// a follower that restarts needs no snapshot, unless that would keep too many segments in use.
func (replica *Replica) trimDiskLog() {
	// The installation of a transfer must be the only write to the log.
	if replica.receiver != nil {
		return
	}
	checkpoints, keptCount := replica.retention.checkpoints, 1
	previous := checkpoints[max(0, len(checkpoints)-2)]
	if replica.storage.Log.GetSegmentNumber()-previous.segmentNumber < 2*replica.limits.CheckpointSegmentCount {
		keptCount = 2
	}
	droppedCount, lastOffset := max(0, len(checkpoints)-keptCount), replica.retention.getLatest().offset
	retainAfter := func(index uint64) {
		for position, start := range checkpoints[:droppedCount] {
			if index >= start.Index && index < checkpoints[position+1].Index &&
				lastOffset-start.offset <= diskRetentionFactor*replica.limits.CheckpointBytes {
				droppedCount = position
			}
		}
	}
	replica.visitFollowerIndexes(retainAfter)
	for _, peer := range replica.peers {
		if peer.source != nil {
			retainAfter(peer.source.startIndex)
		}
	}
	if droppedCount > 0 {
		replica.retention.checkpoints, replica.pendingWrite.isNeeded = checkpoints[droppedCount:], true
	}
}
