package replica

import (
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

const (
	// HeartbeatTicks is the interval between a leader's heartbeats, and so between the ticks of its RawNode.
	HeartbeatTicks = 2
	// checkQuorumTicks is how long a leader waits for a quorum's responses, and
	// for a leadership transfer. It exceeds electionTicks because a round trip
	// must fit in it.
	checkQuorumTicks = 30
	// inflightMessageCount and inflightSizeFactor, a multiple of MessageBytes,
	// bound the unacknowledged appends to one follower.
	inflightMessageCount = 256
	inflightSizeFactor   = 16
	// maxPendingResponseCount bounds the responses that wait for a stalled disk.
	maxPendingResponseCount = 4096
)

// logWrite accumulates Raft's writes while the previous ones are being synced.
type logWrite struct {
	isNeeded bool
	// entries are the last ones of the log.
	entries []*raftpb.Entry
	// responses may be delivered once this and all earlier writes are durable.
	responses []*raftpb.Message
}

// raftLogger keeps only the panics of the Raft library: the replica logs the
// events that matter to an operator.
type raftLogger struct{ raft.Logger }

func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warningf(string, ...any) {}

func newRaftLogger(logger *slog.Logger) raft.Logger {
	errorLog := slog.NewLogLogger(logger.Handler(), slog.LevelError)
	return raftLogger{&raft.DefaultLogger{Logger: errorLog}}
}

func (replica *Replica) startRaft() {
	// A transfer that began before the divergence was found can still finish.
	if replica.comparison.isDiverged {
		return
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        replica.nodeID,
		ElectionTick:              checkQuorumTicks / HeartbeatTicks,
		HeartbeatTick:             1,
		Storage:                   raftStorage{replica},
		Applied:                   replica.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             replica.limits.MessageBytes,
		MaxCommittedSizePerReady:  inflightSizeFactor * replica.limits.MessageBytes,
		MaxInflightMsgs:           inflightMessageCount,
		MaxInflightBytes:          inflightSizeFactor * replica.limits.MessageBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(replica.logger),
	})
	requireSuccess(err)
	replica.node, replica.handover.isReplaying = node, true
	replica.saveBootRecord(replica.hardState.Term, replica.log.getLast())
	replica.startElectionTimer()
	replica.processReady()
}

func (replica *Replica) stopRaft() {
	// The next RawNode delivers the deferred entries again.
	replica.node, replica.deferredApply = nil, deferredApply{}
	replica.setSoftState(raft.SoftState{})
}

// requireSuccess panics on an error that this package's own checks rule out.
func requireSuccess(err error) {
	if err != nil {
		panic(fmt.Sprintf("unexpected error from Raft: %v", err))
	}
}

func (replica *Replica) stepRaft(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgSnap:
		position := wire.Position{Index: message.GetIndex(), Term: message.GetLogTerm()}
		if message.GetTerm() >= replica.hardState.Term && position.Index > replica.hardState.CommitIndex &&
			!replica.log.contains(position) {
			replica.stopRaft()
			replica.startCatchUp(message.GetFrom(), position)
		}
		return
	case raftpb.MsgPreVote:
		replica.abandonStoppedLeader(0)
		replica.adoptCommitIndex(message)
		replica.notePreVote(message)
	case raftpb.MsgPreVoteResp:
		replica.adoptCommitIndex(message)
		if replica.isYielding() {
			return
		}
	case raftpb.MsgHeartbeatResp:
		if len(message.GetContext()) > 0 {
			replica.handleConfirmation(message)
			return
		}
	case raftpb.MsgAppResp:
		replica.noteAppendResponse(message)
	case raftpb.MsgApp:
		replica.noteAppender(message.GetFrom())
		if replica.hasBacklog() || len(replica.pendingWrite.responses) >= maxPendingResponseCount {
			return
		}
	}
	// The only possible error is for a response from a node that is no member.
	_ = replica.node.Step(message)
	replica.processReady()
	if isFromLeader := message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat; isFromLeader &&
		message.GetTerm() == replica.hardState.Term {
		replica.noteLeaderContact()
	}
}

// processReady must follow every call that changes the RawNode, so that the
// replica's own view of the log and the term is never behind Raft's.
func (replica *Replica) processReady() {
	for replica.node.HasReady() {
		ready := replica.node.Ready()
		replica.recordWrite(ready)
		if ready.SoftState != nil {
			replica.setSoftState(*ready.SoftState)
		}
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				replica.pendingWrite.responses = append(replica.pendingWrite.responses, message.GetResponses()...)
			case raftpb.MsgStorageApply:
				replica.queueApply(message)
			case raftpb.MsgSnap:
				position := message.GetSnapshot().GetMetadata()
				replica.send(message.GetTo(), &raftpb.Message{
					Type: message.Type, From: message.From, To: message.To, Term: message.Term,
					Index: position.Index, LogTerm: position.Term,
				})
				// Raft now probes at that position, which succeeds once the follower
				// has finished its transfer, and otherwise repeats the notice.
				replica.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
			case raftpb.MsgApp:
				replica.sendAppend(message)
			default:
				replica.send(message.GetTo(), message)
			}
		}
	}
}

func (replica *Replica) setSoftState(state raft.SoftState) {
	wasLeader := replica.isLeader()
	if state.Lead != replica.softState.Lead && state.Lead != 0 {
		replica.logger.Info("leader changed", "leader", state.Lead, "term", replica.hardState.Term)
		replica.handover.noteLeaderChange()
	}
	replica.softState = state
	switch {
	case replica.isLeader() && !wasLeader:
		replica.resetHandover()
		replica.awaitedEntries = map[uint64]awaitedEntry{}
		replica.retention.electionMemoryIndex = replica.log.previous.Index
		replica.retention.electionDiskIndex = replica.retention.getDiskStart().Index
	case wasLeader && !replica.isLeader():
		replica.noteLeaderContact()
		replica.discardDeferredAppends()
		replica.failUnproposed()
		replica.failReads()
		replica.failMembershipChanges()
	}
}

func (replica *Replica) recordWrite(ready raft.Ready) {
	write := &replica.pendingWrite
	if len(ready.Entries) > 0 {
		firstIndex := ready.Entries[0].GetIndex()
		replica.log.replaceSuffix(firstIndex-1, ready.Entries)
		for len(write.entries) > 0 && write.entries[len(write.entries)-1].GetIndex() >= firstIndex {
			write.entries = write.entries[:len(write.entries)-1]
		}
		write.entries = append(write.entries, ready.Entries...)
		write.isNeeded = true
	}
	if ready.HardState == nil {
		return
	}
	previous := replica.hardState
	replica.hardState = raftlog.HardState{Term: ready.GetTerm(), Vote: ready.GetVote(), CommitIndex: ready.GetCommit()}
	if replica.hardState.Term != previous.Term || replica.hardState.Vote != previous.Vote {
		replica.noteElection(replica.hardState.Term != previous.Term)
		write.isNeeded = true
	}
	// A commit index is otherwise saved only with other writes. Saving it here
	// keeps recovery from waiting for a voter whose removal is committed.
	if replica.log.getMembership(replica.hardState.CommitIndex).Index > previous.CommitIndex {
		write.isNeeded = true
	}
}

// flushLogWrite starts the next write, unless one is in progress.
func (replica *Replica) flushLogWrite() {
	for replica.taskCounts[QueueLog] == 0 && (replica.pendingWrite.isNeeded || len(replica.pendingWrite.responses) > 0) {
		write, node := replica.pendingWrite, replica.node
		replica.pendingWrite = logWrite{}
		if !write.isNeeded {
			replica.deliverResponses(node, write.responses)
			continue
		}
		record := raftlog.Record{GroupID: uint32(replica.group), Entries: write.entries, State: raftlog.State{
			HardState: replica.hardState, Previous: replica.retention.getDiskStart(), LastIndex: replica.log.getLast().Index,
		}}
		term, last := replica.hardState.Term, replica.log.getLast()
		done := func() {
			replica.saveBootRecord(term, last)
			replica.deliverResponses(node, write.responses)
		}
		if slices.ContainsFunc(write.entries, replica.storage.Log.IsSeparate) {
			// The other groups must not wait while these entries are written to the value store.
			replica.submit(QueueLog, func() { replica.storage.WriteLog(record) }, done)
		} else {
			replica.environment.WriteLog(record, replica.countTask(QueueLog, done))
		}
	}
}

// deliverResponses drops the responses of a node that has since been stopped.
func (replica *Replica) deliverResponses(node *raft.RawNode, responses []*raftpb.Message) {
	if node == nil || node != replica.node {
		return
	}
	for _, response := range responses {
		if response.GetTo() == replica.nodeID {
			// The only possible error is for a node that has been removed.
			_ = node.Step(response)
		} else {
			replica.send(response.GetTo(), response)
		}
	}
	replica.processReady()
}
