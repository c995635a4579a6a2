package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

const (
	// maxBusyTicks bounds the time to replay the log after a restart, which its
	// size does not: a small command can take milliseconds.
	maxBusyTicks = 2 * ticksPerSecond
	// backlogFactor, a multiple of CheckpointBytes, bounds the committed log
	// after the checkpoint when applying or checkpointing cannot keep up.
	backlogFactor = 8
	// The memory keeps entries before the checkpoint, up to a multiple of
	// CheckpointBytes, so that a follower that restarts needs no snapshot, and
	// one that receives a snapshot under load needs no second one.
	inactiveRetentionFactor = 2
	activeRetentionFactor   = 16
	// tailDivisor sets the fraction of CheckpointBytes that every replica keeps,
	// for the followers it would have as leader.
	tailDivisor = 8
)

// checkpointer measures what has been applied since the last checkpoint began.
type checkpointer struct {
	isRunning     bool
	bufferedBytes uint64
	// busyTickCount counts the ticks at which QueueApply had work.
	busyTickCount int64
}

func (replica *Replica) hasBacklog() bool {
	return replica.log.countBytes(replica.checkpoint.Position.Index, replica.hardState.CommitIndex) >
		backlogFactor*replica.limits.CheckpointBytes
}

func (replica *Replica) tickCheckpointer() {
	if replica.node != nil && replica.taskCounts[QueueApply] > 0 {
		replica.checkpointer.busyTickCount++
	}
	if replica.tickCount%ticksPerSecond == 0 {
		replica.trimMemoryLog()
	}
}

func (replica *Replica) isCheckpointDue() bool {
	previousIndex, lastIndex := replica.checkpoint.Position.Index, replica.applied.Index
	return lastIndex > previousIndex && (lastIndex-previousIndex >= replica.limits.CheckpointEntryCount ||
		max(replica.log.countBytes(previousIndex, lastIndex), replica.checkpointer.bufferedBytes) >= replica.dueBytes ||
		replica.checkpointer.busyTickCount >= maxBusyTicks)
}

func (replica *Replica) flushCheckpoint() {
	if replica.node == nil || replica.checkpointer.isRunning || !replica.isCheckpointDue() {
		return
	}
	replica.checkpointer.isRunning = true
	var buffer []byte
	replica.submit(QueueCheckpoint, func() { buffer = replica.allocateFlushBuffer() }, func() {
		// A snapshot transfer that has begun meanwhile replaces the checkpoint.
		if replica.checkpointer.isRunning = replica.node != nil; replica.checkpointer.isRunning {
			replica.writeCheckpoint(buffer)
		}
	})
}

// allocateFlushBuffer returns the state machine's buffer with its page faults already taken.
func (replica *Replica) allocateFlushBuffer() []byte {
	const minPageBytes = 4 << 10
	byteCount := 0
	replica.ReadMachine(func(machine statestore.StateMachine) {
		if flusher, isBuffered := machine.(statestore.BufferedFlusher); isBuffered {
			byteCount = flusher.GetFlushBytes()
		}
	})
	buffer := make([]byte, byteCount)
	for offset := 0; offset < byteCount; offset += minPageBytes {
		buffer[offset] = 1
	}
	return buffer
}

// writeCheckpoint freezes the buffered writes between two entries, and then
// writes them while later entries are applied. The same atomic write saves the
// applied index, and the log on disk is truncated no earlier than that.
func (replica *Replica) writeCheckpoint(buffer []byte) {
	var store *storage.BufferedStore
	var position wire.Position
	replica.submit(QueueApply, func() {
		applier := &replica.applier
		applier.runExclusively(func() {
			if flusher, isBuffered := applier.machine.(statestore.BufferedFlusher); isBuffered {
				flusher.FlushWithBuffer(buffer)
			} else {
				applier.machine.Flush()
			}
			applier.store.Freeze()
		})
		store, position = applier.store, applier.applied
	}, func() {
		replica.checkpointer = checkpointer{isRunning: true}
		checkpoint := storage.Checkpoint{
			Position: position, Membership: replica.log.getMembership(position.Index), Generation: replica.checkpoint.Generation,
		}
		var batch storage.Batch
		replica.group.SetCheckpoint(&batch, checkpoint)
		// A crash may have lost the previous truncation, so this one starts at the beginning.
		replica.group.DeleteEntries(&batch, 0, position.Index)
		replica.submit(QueueCheckpoint, func() { store.WriteFrozen(replica.disk, batch) }, func() {
			replica.checkpoint, replica.checkpointer.isRunning = checkpoint, false
			replica.counters.Checkpoints++
			replica.trimMemoryLog()
		})
	})
}

func (replica *Replica) trimMemoryLog() {
	checkpointIndex, unitBytes := replica.checkpoint.Position.Index, replica.limits.CheckpointBytes
	trimIndex := replica.log.findTail(checkpointIndex, unitBytes/tailDivisor)
	retain := func(neededAfterIndex, factor uint64) {
		if neededAfterIndex >= replica.log.findTail(checkpointIndex, factor*unitBytes) {
			trimIndex = min(trimIndex, neededAfterIndex)
		}
	}
	for _, peer := range replica.peers {
		if peer.source != nil {
			retain(peer.source.header.Last.Index, activeRetentionFactor)
		}
	}
	if replica.isLeader() {
		replica.node.WithProgress(func(nodeID uint64, _ raft.ProgressType, progress tracker.Progress) {
			switch {
			case nodeID == replica.nodeID:
			case replica.isActive(nodeID):
				retain(progress.Match, activeRetentionFactor)
			default:
				retain(progress.Match, inactiveRetentionFactor)
			}
		})
	}
	replica.log.discardPrefix(trimIndex)
}
