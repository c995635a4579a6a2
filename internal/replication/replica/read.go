package replica

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	maxPendingReadCount = 1 << 16
	// With pipelineReadCount ReadIndex rounds unconfirmed, reads wait and share
	// the next round.
	pipelineReadCount = 1
)

type readBatch struct {
	// id increases with each batch of an incarnation. index is the commit index when the batch started.
	id, index uint64
	callbacks []func(error)
}

// readQueue holds reads in order: queued, then unconfirmed until a quorum has
// acknowledged the leader, then confirmed until their index is applied.
//
// This is Raft's ReadIndex. A voter that answers a heartbeat with a batch's ID, in the leader's term, had not voted in a later
// term when the batch started. If a majority has, no later leader had committed anything by then. The replica sends those
// heartbeats itself, because RawNode would send each to all followers, and answer the responses with appends.
type readQueue struct {
	queued                 []func(error)
	unconfirmed, confirmed []readBatch
	pendingCount           int
	lastID                 uint64
}

// RequestRead calls done exactly once, on the replica's thread. Without an
// error, the state machine then holds every command that was committed before
// the request. done must not call the replica, except for ReadMachine.
func (replica *Replica) RequestRead(done func(error)) {
	switch {
	case !replica.isLeader():
		done(replica.newNotLeaderError())
	case replica.reads.pendingCount >= maxPendingReadCount:
		done(fmt.Errorf("group %d has %d pending reads: %w", replica.group, replica.reads.pendingCount, ErrOverloaded))
	default:
		replica.reads.queued = append(replica.reads.queued, done)
		replica.reads.pendingCount++
	}
}

func (replica *Replica) flushReads() {
	queue := &replica.reads
	// Until its first entry is committed, a leader's commit index can be lower than its predecessor's.
	if len(queue.queued) == 0 || uint64(len(queue.unconfirmed)) >= pipelineReadCount+replica.countPipelineSteps() || !replica.isReadyLeader() {
		return
	}
	queue.lastID++
	queue.unconfirmed = append(queue.unconfirmed, readBatch{id: queue.lastID, index: replica.hardState.CommitIndex, callbacks: queue.queued})
	queue.queued = nil
	replica.requestConfirmations(false)
	replica.confirmReads()
}

// requestConfirmations asks the prompt followers, or all voters, to confirm the newest batch, and with it the earlier ones.
func (replica *Replica) requestConfirmations(includesAll bool) {
	id := replica.reads.lastID
	// A message is immutable, and its recipient is not encoded, so the voters share one.
	request := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(replica.hardState.Term), Context: binary.BigEndian.AppendUint64(nil, id)}
	hasOmittedVoter := false
	for _, nodeID := range replica.getAppliedMembership().Voters {
		if nodeID == replica.nodeID {
			continue
		}
		if voter := replica.getPeer(nodeID); voter.appends.isDeferring && !includesAll {
			hasOmittedVoter = true
		} else if voter.confirmedReadID < id {
			replica.send(nodeID, request)
		}
	}
	if !hasOmittedVoter {
		replica.hedge.sentReadID = id
	}
}

// handleConfirmation handles the response to a heartbeat of requestConfirmations.
func (replica *Replica) handleConfirmation(response *raftpb.Message) {
	if replica.isLeader() && response.GetTerm() == replica.hardState.Term {
		voter := replica.getPeer(response.GetFrom())
		voter.confirmedReadID = max(voter.confirmedReadID, binary.BigEndian.Uint64(response.GetContext()))
		replica.confirmReads()
	}
}

func (replica *Replica) isConfirmedByQuorum(readID uint64) bool {
	voters, confirmedCount := replica.getAppliedMembership().Voters, 0
	for _, nodeID := range voters {
		if nodeID == replica.nodeID || replica.getPeer(nodeID).confirmedReadID >= readID && !replica.isAbsent(nodeID) {
			confirmedCount++
		}
	}
	return confirmedCount > len(voters)/2
}

func (replica *Replica) confirmReads() {
	queue := &replica.reads
	for len(queue.unconfirmed) > 0 && replica.isConfirmedByQuorum(queue.unconfirmed[0].id) {
		queue.confirmed = append(queue.confirmed, removePrefix(&queue.unconfirmed, 1)...)
	}
	replica.releaseReads()
}

func (replica *Replica) releaseReads() {
	queue := &replica.reads
	for len(queue.confirmed) > 0 && queue.confirmed[0].index <= replica.applied.Index {
		queue.finish(removePrefix(&queue.confirmed, 1)[0].callbacks, nil)
	}
}

// requeueReads restarts the unconfirmed reads after a membership change:
// confirmations are counted only when one arrives, and none may be left to come.
func (queue *readQueue) requeueReads() {
	for _, batch := range queue.unconfirmed {
		queue.queued = append(queue.queued, batch.callbacks...)
	}
	queue.unconfirmed = nil
}

func (replica *Replica) failReads() {
	queue := &replica.reads
	queue.requeueReads()
	for _, batch := range queue.confirmed {
		queue.finish(batch.callbacks, replica.newNotLeaderError())
	}
	queue.finish(queue.queued, replica.newNotLeaderError())
	queue.queued, queue.confirmed = nil, nil
}

func (queue *readQueue) finish(callbacks []func(error), err error) {
	queue.pendingCount -= len(callbacks)
	for _, done := range callbacks {
		done(err)
	}
}
