package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

const (
	// electionTicks is the silence after which a follower gives up its leader.
	electionTicks = ticksPerSecond
	// leaseSkewTicks covers the difference between the times at which two followers do so.
	leaseSkewTicks = 2
	// campaignStepTicks separates the campaigns of two voters that are next to each other in the ranking.
	campaignStepTicks = 3
)

// electionTimer replaces Raft's own timer, which draws from crypto/rand and so
// cannot be replayed. Only a leader's RawNode is ever ticked.
type electionTimer struct {
	// leaseEndTick is when a follower starts to answer other candidates.
	leaseEndTick int64
	campaignTick int64
	// termCount counts the terms since the last contact with a leader.
	termCount int
	// Until yieldEndTick, the replica leaves the election after yieldedTerm to
	// another candidate.
	yieldEndTick int64
	yieldedTerm  uint64
}

// drawTicks returns a value in [minimum, minimum+spread).
func (replica *Replica) drawTicks(minimum, spread int64) int64 {
	return minimum + int64(replica.environment.DrawRandom()%uint64(spread))
}

// startElectionTimer campaigns early: a pre-vote does not disturb a live
// leader, and after a full restart there is none to wait for.
func (replica *Replica) startElectionTimer() {
	replica.election = electionTimer{campaignTick: replica.tickCount + 1}
	if (replica.handover.rankings == nil || replica.getRank(replica.nodeID) != 0) && len(replica.getAppliedMembership().Voters) > 1 {
		replica.election.campaignTick += replica.drawTicks(electionTicks/4, electionTicks/2)
	}
}

func (replica *Replica) noteLeaderContact() {
	replica.election = electionTimer{
		leaseEndTick: replica.tickCount + electionTicks,
		campaignTick: replica.tickCount + replica.drawTicks(electionTicks, electionTicks/2),
	}
}

// noteElection gives an election time to finish. The time doubles with each
// term that finds no leader, so that slow replicas elect one too.
func (replica *Replica) noteElection(isNewTerm bool) {
	if isNewTerm {
		replica.election.termCount++
	}
	backoffShift := min(max(replica.election.termCount-1, 0), 2)
	replica.election.campaignTick = replica.tickCount + replica.drawTicks(electionTicks,
		electionTicks/2)<<backoffShift + replica.estimateElectionTicks()
}

// estimateElectionTicks returns the time for two round trips, which is zero for
// a healthy replica.
func (replica *Replica) estimateElectionTicks() int64 {
	return int64(2 * min(replica.handover.minLatency, time.Second) / TickInterval)
}

// notePreVote breaks the tie between two pre-candidates, in favor of the better
// log and then of the lower ID. When messages take longer than the timeouts
// differ, both would otherwise win the pre-vote and split the vote. A replica
// yields once per term, in case the other cannot receive.
func (replica *Replica) notePreVote(request *raftpb.Message) {
	timer := &replica.election
	ownLast, otherLast := replica.log.getLast(), wire.Position{Index: request.GetIndex(), Term: request.GetLogTerm()}
	isOtherFavored := ownLast.IsBefore(otherLast) || ownLast == otherLast && request.GetFrom() < replica.nodeID
	if isOtherFavored && replica.softState.Lead == 0 && request.GetTerm() > replica.hardState.Term &&
		timer.yieldedTerm != replica.hardState.Term {
		timer.yieldedTerm, timer.yieldEndTick = replica.hardState.Term, replica.tickCount+2+replica.estimateElectionTicks()
	}
}

// getPreVoteSenderTerm returns the term in which a pre-vote request or rejection
// was created, and zero for any other message. A grant has only the request's term.
func getPreVoteSenderTerm(message *raftpb.Message) uint64 {
	switch {
	case message.GetType() == raftpb.MsgPreVote && message.GetTerm() > 0:
		return message.GetTerm() - 1
	case message.GetType() == raftpb.MsgPreVoteResp && message.GetReject():
		return message.GetTerm()
	}
	return 0
}

// attachCommitIndex adds the last committed position to a pre-vote request or
// rejection, in Commit and RejectHint, which Raft leaves unused there. It skips a
// rejection whose term ended while it waited for a sync.
func (replica *Replica) attachCommitIndex(message *raftpb.Message) {
	if senderTerm := getPreVoteSenderTerm(message); senderTerm != 0 && senderTerm == replica.hardState.Term {
		committed, _ := replica.log.getPosition(replica.hardState.CommitIndex)
		message.Commit, message.RejectHint = new(committed.Index), new(committed.Term)
	}
}

// adoptCommitIndex lets a replica without a leader learn of a committed membership
// change. A leader can commit its own removal, which its predecessor proposed, and
// step down before the others receive the commit index. They would then need its
// vote indefinitely, which it refuses if its log is longer.
func (replica *Replica) adoptCommitIndex(message *raftpb.Message) {
	committed := wire.Position{Index: message.GetCommit(), Term: message.GetRejectHint()}
	if replica.softState.Lead != 0 || !replica.log.contains(committed) ||
		replica.log.getMembership(committed.Index).Index <= replica.hardState.CommitIndex {
		return
	}
	// Raft acknowledges its commit index to any leader of its term without comparing
	// entries. Adopting the sender's term excludes the leaders from before the commit.
	term := max(replica.hardState.Term, getPreVoteSenderTerm(message))
	// Raft accepts a commit index only from a leader. The heartbeat has no Context,
	// so its response confirms no ReadIndex request.
	requireSuccess(replica.node.Step(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: message.From, To: message.To, Term: new(term), Commit: message.Commit,
	}))
	requireSuccess(replica.node.ForgetLeader())
	replica.processReady()
}

func (replica *Replica) isYielding() bool { return replica.tickCount < replica.election.yieldEndTick }

// abandonLeader makes a follower answer candidates, and campaign after delayTicks and after the voters that rank before it.
// Groups with the same ranking thus elect the same node. A follower that is wrong disturbs nobody: a pre-vote fails unless a
// majority has abandoned the leader, and the next heartbeat restores it.
func (replica *Replica) abandonLeader(delayTicks int64) {
	ownRank := replica.getRank(replica.nodeID)
	for _, nodeID := range replica.getAppliedMembership().Voters {
		if cmp.Or(cmp.Compare(replica.getRank(nodeID), ownRank), cmp.Compare(nodeID, replica.nodeID)) < 0 &&
			nodeID != replica.softState.Lead && !replica.isAbsent(nodeID) && !replica.environment.IsStopped(nodeID) {
			delayTicks += campaignStepTicks + replica.estimateElectionTicks()
		}
	}
	replica.election.campaignTick = replica.tickCount + delayTicks
	requireSuccess(replica.node.ForgetLeader())
	replica.processReady()
}

// abandonStoppedLeader spares the election timeout if the leader's process has ended. recoveringID is zero, or a node whose
// new incarnation has asked to recover, which can precede the refusal of any dial.
func (replica *Replica) abandonStoppedLeader(recoveringID uint64) {
	if leaderID := replica.softState.Lead; leaderID != 0 && !replica.isLeader() &&
		(leaderID == recoveringID || replica.environment.IsStopped(leaderID)) {
		replica.abandonLeader(0)
	}
}

func (replica *Replica) tickElection() {
	if replica.abandonStoppedLeader(0); replica.softState.Lead != 0 && replica.tickCount >= replica.election.leaseEndTick {
		replica.abandonLeader(leaseSkewTicks)
	}
	if replica.tickCount >= replica.election.campaignTick && !replica.isYielding() && !replica.isAbsent(replica.nodeID) {
		// A pre-vote changes no term, so it is repeated quickly.
		replica.election.campaignTick = replica.tickCount + replica.drawTicks(electionTicks/4, electionTicks/4)
		requireSuccess(replica.node.Campaign())
	}
	replica.processReady()
}
