package replica

import (
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

const (
	// maxBusyTicks bounds the time to replay the log after a restart, which its
	// size does not: a small command can take milliseconds.
	// The ticks also include queries and waits for a core, so the replay is several times shorter.
	maxBusyTicks = 6 * ticksPerSecond
	// The buffered large values are spilled when they reach CheckpointBytes divided by spillDivisor.
	spillDivisor = 32
	// backlogFactor, a multiple of CheckpointBytes, bounds the committed log
	// after the checkpoint when applying or checkpointing cannot keep up.
	backlogFactor = 8
)

// checkpointer measures what has been applied since the last checkpoint began.
type checkpointer struct {
	// isRunning is set during a checkpoint or a spill.
	isRunning                     bool
	bufferedBytes, spillableBytes uint64
	// busyTickCount counts the ticks at which QueueApply had work.
	busyTickCount int64
	// isOld is set once the node's log has gone too many segments beyond the checkpoint.
	isOld bool
}

func (replica *Replica) hasBacklog() bool {
	return replica.countBytesSinceCheckpoint(replica.hardState.CommitIndex) > backlogFactor*replica.limits.CheckpointBytes
}

func (replica *Replica) tickCheckpointer() {
	if replica.node != nil && replica.taskCounts[QueueApply] > 0 {
		replica.checkpointer.busyTickCount++
	}
	if replica.tickCount%trimTicks == 0 {
		segmentCount := replica.storage.Log.GetSegmentNumber() - replica.retention.checkpoint.segmentNumber
		replica.checkpointer.isOld = !replica.checkpointer.isRunning &&
			replica.hasReached(segmentCount, replica.limits.CheckpointSegmentCount)
		replica.trimDiskLog()
		replica.trimMemoryLog(replica.retention.nextTrimIndex)
		replica.retention.nextTrimIndex = replica.applied.Index
	}
}

// hasReached compares value with limit, after adding the replica's jitter to that.
func (replica *Replica) hasReached(value, limit uint64) bool {
	return value >= limit+limit*replica.jitterPercent/100
}

func (replica *Replica) isCheckpointDue() bool {
	checkpointer, lastIndex := &replica.checkpointer, replica.applied.Index
	entryCount := lastIndex - replica.checkpoint.Position.Index
	byteCount := max(replica.countBytesSinceCheckpoint(lastIndex), checkpointer.bufferedBytes)
	return entryCount > 0 && (checkpointer.isOld ||
		replica.hasReached(entryCount, replica.limits.CheckpointEntryCount) ||
		replica.hasReached(byteCount, replica.limits.CheckpointBytes) ||
		replica.hasReached(uint64(checkpointer.busyTickCount), uint64(maxBusyTicks)))
}

func (replica *Replica) flushCheckpoint() {
	switch {
	case replica.node == nil || replica.checkpointer.isRunning:
	case replica.isCheckpointDue():
		replica.checkpointer.isRunning = true
		replica.writeCheckpoint()
	case replica.hasReached(spillDivisor*replica.checkpointer.spillableBytes, replica.limits.CheckpointBytes):
		replica.checkpointer.isRunning = true
		replica.spillValues()
	}
}

// spillValues moves the store's large values from memory to disk, while later entries are applied.
func (replica *Replica) spillValues() {
	var store *storage.BufferedStore
	replica.submit(QueueApply, func() {
		store = replica.applier.store
		store.StartSpill()
	}, func() {
		replica.submit(QueueCheckpoint, store.WriteSpill, func() {
			replica.submit(QueueApply, func() { replica.applier.runExclusively(store.FinishSpill) }, func() {
				replica.checkpointer.isRunning, replica.checkpointer.spillableBytes = false, 0
			})
		})
	})
}

// writeCheckpoint freezes the buffered writes between two entries, and then
// writes them while later entries are applied. The same atomic write saves the
// applied index, and the log on disk is truncated no earlier than that.
func (replica *Replica) writeCheckpoint() {
	var store *storage.BufferedStore
	var position wire.Position
	replica.submit(QueueApply, func() {
		applier := &replica.applier
		applier.runExclusively(func() {
			applier.machine.Flush()
			applier.store.Freeze()
		})
		store, position = applier.store, applier.applied
	}, func() {
		mark := replica.makeMark(position)
		replica.checkpointer = checkpointer{isRunning: true}
		checkpoint := storage.Checkpoint{
			Position: position, Membership: replica.log.getMembership(position.Index), Generation: replica.checkpoint.Generation,
		}
		var batch storage.Batch
		replica.group.SetCheckpoint(&batch, checkpoint)
		replica.submit(QueueCheckpoint, func() { store.WriteFrozen(batch) }, func() {
			replica.checkpoint, replica.checkpointer.isRunning = checkpoint, false
			replica.counters.Checkpoints++
			replica.retention.checkpoint = mark
			replica.trimDiskLog()
			replica.trimMemoryLog(0)
		})
	})
}
