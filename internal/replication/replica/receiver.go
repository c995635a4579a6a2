package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// transferTimeoutTicks is how long a receiver waits for an answer, during which
// it asks three times. It doubles after each timeout, up to maxTransferBackoff
// times, so that a slow link makes progress too.
//
// A transfer that has run for longer waits for as long as it has run, up to maxResumeTicks. It so continues after an outage
// of the link, and a source that is gone for good costs at most as much again as the restart does.
const (
	transferTimeoutTicks = 3 * ticksPerSecond
	maxTransferBackoff   = 3
	maxResumeTicks       = 60 * ticksPerSecond
)

// receiver copies a peer's log outside Raft, with a snapshot if that log no
// longer reaches back far enough. It serves both recovery and a follower that
// has fallen behind. Replacing a log with one that is at least as up to date
// never drops an entry that is or can become committed.
//
// The snapshot is staged in the unused generation of the key space, and the
// entries in memory. Nothing else changes until the copy is complete. One atomic write
// then installs the snapshot, and another the entries; see [storage.Engine.LoadLog].
type receiver struct {
	sourceID uint64
	// target is the least that the source's log must reach.
	target  wire.Position
	request wire.TransferRequest
	// sourceToken is the IssuedToken of the first answer.
	sourceToken uint64
	// header is chunk zero, or nil before it arrives or if there is nothing to copy.
	header  *wire.TransferChunk
	entries []*raftpb.Entry
	// parts is the start of the awaited chunk's encoding.
	parts []byte
	// waitedTicks counts the ticks since request was first sent.
	waitedTicks int64
	// answerTicks is how long the last answer took.
	answerTicks, startTick              int64
	isWaiting, isComplete, isInstalling bool
	// continued is nil unless the source is that of the previous transfer, and no longer leads.
	continued *finishedTransfer
}

// finishedTransfer describes a transfer whose source still keeps the entries that were logged during it.
type finishedTransfer struct {
	sourceID           uint64
	endTick, tickCount int64
}

// startCatchUp starts the transfer that the leader has asked for. A node that became leader during the previous transfer has not
// kept the entries after it, and would send another snapshot. So those come from the previous source, which may send no snapshot.
func (replica *Replica) startCatchUp(leaderID uint64, target wire.Position) {
	previous := replica.lastTransfer
	if replica.lastTransfer = nil; previous == nil || previous.sourceID == leaderID ||
		replica.tickCount >= previous.endTick+sourceIdleTicks || replica.isLinkDown(previous.sourceID) {
		replica.startTransfer(leaderID, target)
		return
	}
	replica.startTransfer(previous.sourceID, target)
	replica.receiver.continued = previous
}

// recordFinishedTransfer offers the source for the next transfer, unless the continued ones have stopped getting shorter.
func (replica *Replica) recordFinishedTransfer(receiver *receiver) {
	if tickCount := replica.tickCount - receiver.startTick; receiver.continued == nil || 4*tickCount < 3*receiver.continued.tickCount {
		replica.lastTransfer = &finishedTransfer{receiver.sourceID, replica.tickCount, tickCount}
	}
}

func (replica *Replica) startTransfer(sourceID uint64, target wire.Position) {
	last := replica.log.getLast()
	if target.IsBefore(last) {
		target = last
	}
	replica.receiver = &receiver{sourceID: sourceID, target: target, startTick: replica.tickCount, request: wire.TransferRequest{
		TransferID: replica.environment.DrawRandom(), CommitIndex: replica.hardState.CommitIndex, Last: last,
	}}
}

// startEmptyTransfer makes the replica run Raft with its own log.
func (replica *Replica) startEmptyTransfer() { replica.receiver = &receiver{isComplete: true} }

func (replica *Replica) sendTransferRequest() {
	request := replica.receiver.request
	request.Offset = uint64(len(replica.receiver.parts))
	replica.sendThroughRelay(replica.findTransferRelay(replica.receiver.sourceID), replica.receiver.sourceID, &request)
}

func (replica *Replica) tickReceiver() {
	receiver := replica.receiver
	if !receiver.isWaiting {
		return
	}
	receiver.waitedTicks++
	// A request that is repeated while its answer is on the way takes a share of the link from every transfer.
	timeoutTicks := max(transferTimeoutTicks<<min(replica.abortedTransferCount, maxTransferBackoff),
		min(6*receiver.answerTicks, transferTimeoutTicks<<maxTransferBackoff))
	progressTicks := replica.tickCount - receiver.startTick - receiver.waitedTicks
	if receiver.waitedTicks >= max(timeoutTicks, min(progressTicks, maxResumeTicks)) {
		replica.abortedTransferCount++
		replica.abortTransfer("timeout")
	} else if receiver.waitedTicks%(timeoutTicks/3) == 0 {
		replica.sendTransferRequest()
	}
}

func (replica *Replica) abortTransfer(reason string) {
	replica.logger.Warn("log transfer aborted", "source", replica.receiver.sourceID, "reason", reason)
	replica.counters.AbortedTransfers++
	if replica.recovery == nil {
		replica.startEmptyTransfer()
		return
	}
	replica.receiver = nil
	replica.startRecoveryRound(nil)
}

// isAwaiting accepts a nil receiver.
func (receiver *receiver) isAwaiting(transferID, sequence uint64) bool {
	return receiver != nil && receiver.isWaiting && transferID == receiver.request.TransferID && sequence == receiver.request.Sequence
}

// acceptAnswer reports whether a chunk or part is awaited, and from the source of the earlier ones. A repeated first request can
// open a second source, also after a restart. That one cuts other chunks, or copies another log, so a mixture would lack keys.
func (replica *Replica) acceptAnswer(transferID, sequence, issuedToken uint64) bool {
	receiver := replica.receiver
	if !receiver.isAwaiting(transferID, sequence) {
		return false
	}
	if receiver.header == nil && len(receiver.parts) == 0 {
		receiver.sourceToken = issuedToken
	} else if issuedToken != receiver.sourceToken {
		replica.abortTransfer("the source has opened the transfer again")
		return false
	}
	return true
}

func (receiver *receiver) recordAnswer() {
	receiver.answerTicks, receiver.waitedTicks = receiver.waitedTicks, 0
}

// handleTransferPart keeps every new byte, also of the late answer to an earlier request.
func (replica *Replica) handleTransferPart(part *wire.TransferPart) {
	receiver := replica.receiver
	receivedBytes := uint64(len(receiver.parts))
	if part.Offset > receivedBytes || part.Offset+uint64(len(part.Data)) <= receivedBytes {
		return
	}
	receiver.parts = append(slices.Grow(receiver.parts, int(part.ChunkBytes-receivedBytes)), part.Data[receivedBytes-part.Offset:]...)
	if receiver.recordAnswer(); uint64(len(receiver.parts)) < part.ChunkBytes {
		replica.sendTransferRequest()
	} else if chunk, err := wire.DecodeChunk(receiver.parts); err != nil || !receiver.isAwaiting(chunk.TransferID, chunk.Sequence) {
		replica.abortTransfer("a chunk's parts do not fit together")
	} else {
		replica.handleTransferChunk(chunk)
	}
}

func (replica *Replica) handleTransferChunk(chunk *wire.TransferChunk) {
	receiver := replica.receiver
	if receiver.parts = nil; receiver.waitedTicks > 0 {
		receiver.recordAnswer()
	}
	var batch storage.Batch
	stagingGeneration := 1 - replica.checkpoint.Generation
	if chunk.Sequence == 0 {
		receiver.header = chunk
		if chunk.SnapshotMembership.Index != 0 {
			replica.group.DeleteKeySpace(&batch, stagingGeneration)
		}
	}
	if reason := replica.findChunkDefect(chunk); reason != "" {
		replica.abortTransfer(reason)
		return
	}
	receiver.entries = append(receiver.entries, chunk.Entries...)
	receiver.request.Sequence++
	receiver.isWaiting, receiver.isComplete = false, chunk.IsFinal
	if len(batch) > 0 || len(chunk.Pairs) > 0 {
		replica.submit(QueueLog, func() {
			replica.group.SetPairs(&batch, stagingGeneration, chunk.Pairs)
			replica.disk.Write(batch, false)
		}, func() {})
	}
}

func (replica *Replica) findChunkDefect(chunk *wire.TransferChunk) string {
	receiver := replica.receiver
	header := receiver.header
	getEnd := func(previous wire.Position, entries []*raftpb.Entry) wire.Position {
		if len(entries) == 0 {
			return previous
		}
		return wire.GetPosition(entries[len(entries)-1])
	}
	switch {
	case chunk.Last != header.Last || chunk.Last.IsBefore(receiver.target):
		return "the source's log has changed"
	case receiver.continued != nil && header.SnapshotMembership.Index != 0:
		return "the previous source has dropped the entries"
	case header.Previous.Index < replica.hardState.CommitIndex:
		return "the copy would replace committed entries"
	case header.SnapshotMembership.Index == 0 && !replica.log.contains(header.Previous):
		return "the first chunk does not continue the local log"
	case chunk.Previous != getEnd(header.Previous, receiver.entries):
		return "a chunk does not continue the previous one"
	case chunk.IsFinal && getEnd(chunk.Previous, chunk.Entries) != header.Last:
		return "the last chunk ends early"
	}
	return ""
}

func (replica *Replica) flushReceiver() {
	receiver := replica.receiver
	switch {
	case receiver == nil || receiver.isWaiting || receiver.isInstalling:
	case !receiver.isComplete:
		// One chunk is written while the next is fetched.
		if replica.taskCounts[QueueLog] <= 1 {
			receiver.isWaiting, receiver.waitedTicks = true, 0
			replica.sendTransferRequest()
		}
	case replica.taskCounts[QueueLog]+replica.taskCounts[QueueApply]+replica.taskCounts[QueueCheckpoint] == 0 &&
		!replica.pendingWrite.isNeeded:
		replica.installTransfer()
	}
}

// installTransfer saves the copy and the term, and starts Raft.
func (replica *Replica) installTransfer() {
	receiver := replica.receiver
	receiver.isInstalling = true
	state, checkpoint := replica.hardState, replica.checkpoint
	header := receiver.header
	if header != nil {
		state.Term, state.CommitIndex = max(state.Term, header.Term), max(state.CommitIndex, header.CommitIndex)
	}
	if replica.recovery != nil {
		state.Term = max(state.Term, replica.recovery.maxTerm)
	}
	// An earlier incarnation may have voted in this term. A vote for itself
	// keeps this one from voting again.
	if state.Term != replica.hardState.Term || replica.recovery != nil && state.Vote == 0 {
		state.Vote = replica.nodeID
	}
	var batch storage.Batch
	record := raftlog.Record{GroupID: uint32(replica.group), Entries: receiver.entries, State: raftlog.State{
		HardState: state, Previous: replica.retention.getDiskStart(), LastIndex: replica.log.getLast().Index,
	}}
	if header != nil {
		record.State.LastIndex = header.Last.Index
	}
	hasSnapshot := header != nil && header.SnapshotMembership.Index != 0
	if hasSnapshot {
		record.State.Previous = header.Previous
		replica.group.DeleteKeySpace(&batch, checkpoint.Generation)
		checkpoint = storage.Checkpoint{
			Position:   header.Previous,
			Membership: header.SnapshotMembership,
			Generation: 1 - checkpoint.Generation,
		}
		replica.group.SetCheckpoint(&batch, checkpoint)
		replica.abandonProposals(len(replica.proposals.proposed))
	} else {
		// An aborted transfer may have left part of a snapshot.
		replica.group.DeleteKeySpace(&batch, 1-checkpoint.Generation)
	}
	replica.submit(QueueApply, func() {
		if hasSnapshot {
			replica.applier.load(checkpoint, batch)
		} else {
			replica.disk.Write(batch, false)
		}
		replica.storage.WriteLog(record)
	}, func() {
		if hasSnapshot {
			replica.resetToCheckpoint(checkpoint)
			replica.counters.SnapshotInstalls++
			replica.logger.Info("snapshot installed", "source", receiver.sourceID, "index", checkpoint.Position.Index)
		}
		if header != nil {
			replica.log.replaceSuffix(header.Previous.Index, receiver.entries)
			replica.counters.LogCopies++
			replica.abortedTransferCount = 0
			replica.recordFinishedTransfer(receiver)
		}
		if replica.announcement != nil {
			// The announcement covers every vote and acknowledgement of this incarnation only if Raft never starts.
			replica.hardState, replica.receiver = state, nil
			return
		}
		if replica.recovery != nil {
			*replica.recovery.pathCounter++
			replica.logger.Info("replica recovered", "term", state.Term, "last_index", replica.log.getLast().Index)
		}
		replica.hardState, replica.recovery, replica.receiver = state, nil, nil
		replica.startRaft()
	})
}
