package replica

import (
	"cmp"
	"slices"
	"sync/atomic"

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
	// nodeRetentionFactor, also a multiple of CheckpointBytes, bounds the sum of those entries on a node's disk.
	nodeRetentionFactor = 64
	// The disk also keeps snapshotRetentionFactor times the size of a snapshot. If the link is faster than the log
	// grows, less than that size is logged during the snapshot, and less again while those entries are copied.
	snapshotRetentionFactor = 2
	// A leader also keeps the entries of a voter that has been missing for less than maxOutageTicks. All groups share the log's
	// segments, so reading one group's small entries back costs as much as reading those of all. The memory of a node keeps
	// up to nodeMemoryFactor times CheckpointBytes for that. The disk keeps a backlog, which the receiver holds in its memory.
	maxOutageTicks   = 120 * ticksPerSecond
	nodeMemoryFactor = 16
	// Otherwise the disk keeps windowFactor times each checkpoint limit, and advances by 1/markDivisor of a limit.
	windowFactor = 2
	markDivisor  = 16
)

// logMark is a position in the log, with the total size of the entries up to it.
type logMark struct {
	wire.Position
	offset uint64
	// segmentNumber is the segment that the node's log had reached.
	segmentNumber uint64
}

// RetentionTotal sums what a node's replicas keep for their peers. It is safe for concurrent use.
type RetentionTotal struct {
	// bytes is on disk, and outageBytes in memory for missing voters.
	bytes, outageBytes atomic.Uint64
}

// setOutageBytes replaces this replica's part of the node's total.
func (replica *Replica) setOutageBytes(outageBytes uint64) {
	replica.retentionTotal.outageBytes.Add(outageBytes - replica.outageBytes)
	replica.outageBytes = outageBytes
}

// setRetainedBytes replaces this replica's part of the node's total.
func (replica *Replica) setRetainedBytes(retainedBytes uint64) {
	// The difference wraps around if it is negative.
	replica.retentionTotal.bytes.Add(retainedBytes - replica.retainedBytes)
	replica.retainedBytes = retainedBytes
}

// computeRetentionLimit returns how far before the checkpoint the log may start, apart from the allowance for a snapshot.
func (replica *Replica) computeRetentionLimit() uint64 {
	nodeLimit, otherBytes := nodeRetentionFactor*replica.limits.CheckpointBytes, replica.retentionTotal.bytes.Load()-replica.retainedBytes
	return min(diskRetentionFactor*replica.limits.CheckpointBytes, nodeLimit-min(nodeLimit, otherBytes))
}

// retention decides how much of the log is kept. A follower that needs entries
// which have left the memory copies them from a peer's disk, and needs a snapshot
// only if they have left that too.
type retention struct {
	// marks has the applied positions at which the log on disk may start, oldest first. It starts at the first.
	marks []logMark
	// checkpoint is the latest durable checkpoint, which the log on disk must reach back to.
	checkpoint logMark
	// nextTrimIndex is the applied index at the last trim.
	nextTrimIndex uint64
	// archiveReadIndex precedes the entries that the archiver last asked for, or is zero.
	archiveReadIndex uint64
	// electionMemoryIndex and electionDiskIndex precede the entries that this replica had when it last became leader.
	electionMemoryIndex, electionDiskIndex uint64
}

func (retention *retention) getDiskStart() wire.Position { return retention.marks[0].Position }

// countBytesSinceCheckpoint returns the size of the entries after the checkpoint, up to lastIndex.
func (replica *Replica) countBytesSinceCheckpoint(lastIndex uint64) uint64 {
	return replica.log.getOffset(lastIndex) - replica.retention.checkpoint.offset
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

// visitMissingIndexes is like visitFollowerIndexes for the voters that have recently gone missing. It passes electionIndex for
// one that has not answered this leader.
func (replica *Replica) visitMissingIndexes(electionIndex uint64, visit func(lastIndex uint64)) {
	if !replica.isLeader() {
		return
	}
	replica.node.WithProgress(func(nodeID uint64, progressType raft.ProgressType, progress tracker.Progress) {
		if nodeID != replica.nodeID && progressType == raft.ProgressTypePeer && !replica.isActive(nodeID) &&
			replica.tickCount < max(replica.getPeer(nodeID).activeUntilTick, replica.handover.termStartTick)+maxOutageTicks {
			visit(cmp.Or(progress.Match, electionIndex))
		}
	})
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
	if index := replica.retention.archiveReadIndex; index > 0 && replica.isLeader() {
		retainAfter(max(index, replica.GetArchiveMark().CoveredIndex))
	}
	replica.setOutageBytes(0)
	neededIndex := trimIndex
	if replica.retentionTotal.outageBytes.Load() < nodeMemoryFactor*replica.limits.CheckpointBytes {
		replica.visitMissingIndexes(replica.retention.electionMemoryIndex, retainAfter)
	}
	if trimIndex < neededIndex {
		replica.setOutageBytes(replica.log.countBytes(trimIndex, neededIndex))
	}
	replica.log.discardPrefix(trimIndex)
}

// makeMark returns the mark of a position that is in memory.
func (replica *Replica) makeMark(position wire.Position) logMark {
	return logMark{position, replica.log.getOffset(position.Index), replica.storage.Log.GetSegmentNumber()}
}

// measureDistance returns the log from start to end in units of 1/markDivisor of the checkpoint limit that it is nearest to.
func (replica *Replica) measureDistance(start, end logMark) uint64 {
	return max(
		markDivisor*(end.offset-start.offset)/replica.limits.CheckpointBytes,
		markDivisor*(end.Index-start.Index)/replica.limits.CheckpointEntryCount,
		markDivisor*(end.segmentNumber-start.segmentNumber)/replica.limits.CheckpointSegmentCount,
	)
}

// trimDiskLog keeps what the checkpoint, the peers and the archive still need. It also keeps a window of the latest entries, so
// that a follower that restarts needs no snapshot. The window slides, instead of advancing at each checkpoint, because
// the node's files keep their recent peak: they would grow whenever more groups' logs than before were at their longest together.
func (replica *Replica) trimDiskLog() {
	// The installation of a transfer must be the only write to the log.
	if replica.receiver != nil {
		replica.setRetainedBytes(0)
		return
	}
	retention, applied := &replica.retention, replica.makeMark(replica.applied)
	if last := retention.marks[len(retention.marks)-1]; applied.Index > last.Index && replica.measureDistance(last, applied) > 0 {
		retention.marks = append(retention.marks, applied)
	}
	marks, droppedCount := retention.marks, 0
	for droppedCount+1 < len(marks) && marks[droppedCount+1].Index <= retention.checkpoint.Index &&
		replica.measureDistance(marks[droppedCount], applied) >= windowFactor*markDivisor {
		droppedCount++
	}
	var snapshotBytes uint64
	for _, peer := range replica.peers {
		snapshotBytes = max(snapshotBytes, peer.snapshotBytes)
	}
	windowStart, maxRetainedBytes := marks[droppedCount], replica.computeRetentionLimit()+snapshotRetentionFactor*snapshotBytes
	retainAfter := func(index uint64) {
		for position, start := range marks[:droppedCount] {
			if index >= start.Index && index < marks[position+1].Index &&
				retention.checkpoint.offset-start.offset <= maxRetainedBytes {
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
	// The bound on segments matters to a quiet group, whose few entries would keep every other group's bytes on disk.
	if index := replica.GetArchiveMark().CoveredIndex; index > 0 && index < applied.Index {
		if position := slices.IndexFunc(marks, func(mark logMark) bool { return mark.Index > index }); position > 0 &&
			applied.segmentNumber-marks[position].segmentNumber <= archiveSegmentFactor*replica.limits.CheckpointSegmentCount {
			retainAfter(index)
		}
	}
	maxRetainedBytes = min(maxRetainedBytes, backlogFactor*replica.limits.CheckpointBytes)
	replica.visitMissingIndexes(retention.electionDiskIndex, retainAfter)
	replica.setRetainedBytes(windowStart.offset - marks[droppedCount].offset)
	if droppedCount > 0 {
		retention.marks, replica.pendingWrite.isNeeded = marks[droppedCount:], true
	}
}
