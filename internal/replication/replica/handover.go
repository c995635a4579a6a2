package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A leader hands over after slowTicks during which its latency is at least
	// slowLatency and slowFactor times the recent peak of each voter of a quorum. The comparison
	// is relative, so a group whose replicas are all slow keeps its leader.
	slowLatency = 200 * time.Millisecond
	slowFactor  = 3
	slowTicks   = ticksPerSecond / 2
	// A peak falls to 1/e in peakDecayTicks. Saturated disks stall in turn, so at any instant some
	// follower is much faster than the leader, although none is over a few seconds.
	peakDecayTicks = 10 * ticksPerSecond
	// After sustainedSlowTicks the leader is compared with current latencies instead. A follower's peak
	// after a partition is the partition's duration, which would otherwise keep a slow leader for a minute.
	sustainedSlowTicks = 3 * ticksPerSecond
	// Successors whose latencies differ by less than latencyTolerance count as equal.
	latencyTolerance = slowLatency / 8
	// A preferred leader takes over after preferredTicks during which its
	// latency is at most half of what would make it hand over again.
	preferredTicks = 3 * ticksPerSecond
	// A voter whose steal time exceeds the voters' median by more than a margin ranks after all others. The leader's margin
	// is the wider one, so that leadership does not return at once. The median leaves a majority of the voters to share the groups.
	leaderStealMarginPercent, successorStealMarginPercent = 15, 8
	// These are added to a rank. stolenRank exceeds the length of any ranking.
	stolenRank, impairedRank = 1 << 16, 1 << 17
	// A group may change its leader once in leaderChangeTicks, and twice in a row. Each further change
	// doubles slowTicks and preferredTicks, up to maxBackoffShift times. Under overload a node is slow
	// because it leads, so leadership would otherwise move every few seconds.
	leaderChangeTicks = 10 * ticksPerSecond
	maxBackoffShift   = 3
	// commitSampleTicks is the interval between samples of the commit index.
	commitSampleTicks = ticksPerSecond / 2
)

// handoverState decides when a leader transfers leadership.
type handoverState struct {
	// rankings has the order of the preferred leaders for each spread level.
	rankings [][]uint64
	// preferred is the result of findPreferredLeader during the last preferredTickCount ticks.
	preferred *peer
	// spreadLevel is the highest that a voter's node asks for.
	spreadLevel int
	// urgentTickCount falls from preferredTicks after a rise of spreadLevel.
	urgentTickCount int64
	// latency is how long a command takes on this replica, and minLatency the least that it can take (latency.go).
	latency, minLatency time.Duration
	sample              commandSample
	penalty             latencyPenalty
	// isReplaying is set from the end of a recovery or a transfer until a sample is shorter than maxCaughtUpTicks.
	isReplaying bool
	// slowHandoverTick is when this leader last began to hand over because it was slow, or zero.
	slowHandoverTick int64
	// followsSlowLeader is set if a voter reported a slow sample just after termStartTick, as a slow predecessor does.
	termStartTick     int64
	followsSlowLeader bool
	// roundTrip is the round trip to the nearest quorum.
	roundTrip time.Duration
	// peakLatencies maps a node ID to the decaying maximum of the latencies that it reported to this leader.
	peakLatencies map[uint64]time.Duration
	// slowTickCount and preferredTickCount count the consecutive ticks at which
	// a transfer was warranted.
	slowTickCount, preferredTickCount int64
	// sustainedSlowTickCount is like slowTickCount, for the voters' current latencies instead of their peaks.
	sustainedSlowTickCount int64
	// churnTickCount grows by leaderChangeTicks at each change of leader, and falls by one at each tick.
	churnTickCount int64
	// A follower is caught up if it has reached olderCommitIndex, the sample
	// before newerCommitIndex.
	olderCommitIndex, newerCommitIndex uint64
}

func (state *handoverState) noteLeaderChange() {
	state.churnTickCount = min(state.churnTickCount+leaderChangeTicks, (maxBackoffShift+2)*leaderChangeTicks-1)
}

func (state *handoverState) resetTickCounts() {
	state.slowTickCount, state.sustainedSlowTickCount, state.preferredTickCount = 0, 0, 0
}

func (state *handoverState) applyBackoff(tickCount int64) int64 {
	return tickCount << max(state.churnTickCount/leaderChangeTicks-1, 0)
}

// SetLeaderRankings makes this replica, when it leads, hand over to the first healthy voter of a ranking. There is one
// ranking for each spread level, and the last one also applies to higher levels. A voter that it omits ranks last.
func (replica *Replica) SetLeaderRankings(rankings ...[]uint64) { replica.handover.rankings = rankings }

// tickSpreadLevel runs on followers too, so that they campaign in the order of the ranking that is in use.
func (replica *Replica) tickSpreadLevel() {
	state, level := &replica.handover, 0
	for _, nodeID := range replica.getAppliedMembership().Voters {
		level = max(level, replica.environment.GetSpreadLevel(nodeID))
	}
	if level > state.spreadLevel {
		state.urgentTickCount = preferredTicks
	}
	state.spreadLevel = level
}

// getPreferredTicks is short after a rise of the spread level, because the saturated leader's queue grows during the wait.
func (state *handoverState) getPreferredTicks() int64 {
	if state.urgentTickCount > 0 {
		return slowTicks
	}
	return preferredTicks
}

// getRank returns zero for the most preferred leader. If all nodes are impaired, their order is the usual one.
func (replica *Replica) getRank(nodeID uint64) (rank int) {
	if replica.environment.IsNodeImpaired(nodeID) {
		rank = impairedRank
	}
	if len(replica.handover.rankings) == 0 {
		return rank
	}
	ranking := replica.handover.rankings[min(replica.handover.spreadLevel, len(replica.handover.rankings)-1)]
	if index := slices.Index(ranking, nodeID); index >= 0 {
		return rank + index
	}
	return rank + len(ranking)
}

func (replica *Replica) compareRanks(left, right *peer) int {
	return cmp.Compare(replica.getRank(left.nodeID), replica.getRank(right.nodeID))
}

// findPreferredLeader returns the best successor that ranks before this leader and would not hand over again, or nil.
// It waits for the successor's other groups, whose replay would delay this one's commands. The groups then move together.
func (replica *Replica) findPreferredLeader() (preferred *peer) {
	if replica.environment.IsNodeImpaired(replica.nodeID) {
		return replica.findSubstitute()
	}
	bestRank, getSteal := replica.getRank(replica.nodeID), replica.environment.GetStealPercent
	if bestRank == 0 && getSteal(replica.nodeID) <= leaderStealMarginPercent {
		return nil
	}
	voters := replica.listCaughtUpMembers(raft.ProgressTypePeer)
	stealPercents := append(make([]int, 0, 8), getSteal(replica.nodeID))
	for _, voter := range voters {
		stealPercents = append(stealPercents, getSteal(voter.nodeID))
	}
	slices.Sort(stealPercents)
	medianPercent := stealPercents[len(stealPercents)/2]
	if getSteal(replica.nodeID) > medianPercent+leaderStealMarginPercent {
		// Its index in the ranking is dropped, so that it never hands over to a voter with the same defects.
		bestRank += stolenRank - bestRank%stolenRank
	}
	for _, voter := range voters {
		rank := replica.getRank(voter.nodeID)
		if getSteal(voter.nodeID) > medianPercent+successorStealMarginPercent {
			rank += stolenRank
		}
		if rank < bestRank && !isMuchSlower(2*voter.latency, replica.handover.latency) && !replica.environment.IsNodeCatchingUp(voter.nodeID) {
			preferred, bestRank = voter, rank
		}
	}
	return preferred
}

// findSubstitute returns the best voter that has shown that it is not impaired, however slow it is, or nil. Silence is no
// evidence: if all nodes are impaired, a new leader would only fail the calls that this one can still answer.
func (replica *Replica) findSubstitute() *peer {
	voters := slices.DeleteFunc(replica.listCaughtUpMembers(raft.ProgressTypePeer), func(voter *peer) bool {
		return !replica.environment.IsNodeSubstitute(voter.nodeID)
	})
	if len(voters) == 0 {
		return nil
	}
	return slices.MinFunc(voters, replica.compareRanks)
}

func (replica *Replica) isImpaired(voter *peer) bool {
	return replica.environment.IsNodeImpaired(voter.nodeID)
}

// TransferLeadership starts a transfer to the voter nodeID, which Raft abandons
// after checkQuorumTicks. New proposals wait meanwhile.
func (replica *Replica) TransferLeadership(nodeID uint64) error {
	if !replica.isLeader() {
		return replica.newNotLeaderError()
	}
	if voters := replica.getAppliedMembership().Voters; !slices.Contains(voters, nodeID) {
		return fmt.Errorf("transfer leadership of group %d: node %d is not among the voters %v", replica.group, nodeID, voters)
	}
	replica.startHandover(nodeID)
	return nil
}

// ResignLeadership starts a transfer to the best successor. It reports false if
// this replica does not lead, or no other voter has caught up.
func (replica *Replica) ResignLeadership() bool {
	if !replica.isLeader() {
		return false
	}
	successor := replica.findSuccessor()
	if successor != nil {
		replica.startHandover(successor.nodeID)
	}
	return successor != nil
}

func (replica *Replica) startHandover(nodeID uint64) {
	replica.handover.resetTickCounts()
	replica.stopDeferring()
	replica.node.TransferLeader(nodeID)
	replica.processReady()
}

// forceHandover makes the successor campaign although it lacks uncommitted entries. Raft would first send it those, which is
// what a slow leader cannot do. The successor wins unless a majority has one of them, and their proposals then fail.
//
// The successor of a slow leader never does this. If all links are slow, each leader would otherwise abandon the same command.
func (replica *Replica) forceHandover() {
	if replica.handover.followsSlowLeader {
		return
	}
	status := replica.node.Status()
	if successorID := status.LeadTransferee; successorID != 0 && status.Progress[successorID].Match >= replica.hardState.CommitIndex {
		replica.send(successorID, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), Term: new(replica.hardState.Term)})
	}
}

func (replica *Replica) isHandingOver() bool { return replica.node.BasicStatus().LeadTransferee != 0 }

// resetHandover starts a term as leader.
func (replica *Replica) resetHandover() {
	state := &replica.handover
	state.resetTickCounts()
	state.peakLatencies, state.slowHandoverTick = map[uint64]time.Duration{}, 0
	state.sample, state.termStartTick, state.followsSlowLeader = commandSample{startTick: replica.tickCount}, replica.tickCount, false
	state.olderCommitIndex, state.newerCommitIndex = replica.hardState.CommitIndex, replica.hardState.CommitIndex
}

// listCaughtUpMembers returns the other members that answer and have applied
// all but the last moments of the log. Only a leader may call it.
func (replica *Replica) listCaughtUpMembers(memberType raft.ProgressType) []*peer {
	var members []*peer
	replica.node.WithProgress(func(nodeID uint64, progressType raft.ProgressType, progress tracker.Progress) {
		if nodeID == replica.nodeID || progressType != memberType {
			return
		}
		member := replica.getPeer(nodeID)
		if replica.isActive(nodeID) && min(progress.Match, member.appliedIndex) >= replica.handover.olderCommitIndex {
			members = append(members, member)
		}
	})
	return members
}

// listSuccessors returns the caught-up voters. A voter that has just gone silent is left
// out: a transfer that cannot finish would only delay this leader's check of its quorum.
func (replica *Replica) listSuccessors() []*peer {
	return slices.DeleteFunc(replica.listCaughtUpMembers(raft.ProgressTypePeer), func(voter *peer) bool {
		return voter.activeUntilTick-replica.tickCount <= electionTicks-slowTicks
	})
}

// findSuccessor returns one of the successors with the lowest latency, or nil. The ranking selects among equals.
func (replica *Replica) findSuccessor() *peer {
	successors := replica.listSuccessors()
	if len(successors) == 0 {
		return nil
	}
	if unimpaired := slices.DeleteFunc(slices.Clone(successors), replica.isImpaired); len(unimpaired) > 0 {
		successors = unimpaired
	}
	fastest := slices.MinFunc(successors, func(left, right *peer) int { return cmp.Compare(left.latency, right.latency) })
	successors = slices.DeleteFunc(successors, func(voter *peer) bool {
		return voter.latency >= fastest.latency+latencyTolerance
	})
	return slices.MinFunc(successors, replica.compareRanks)
}

// updatePeakLatencies may be called only by a leader.
func (replica *Replica) updatePeakLatencies() {
	peaks := replica.handover.peakLatencies
	for _, nodeID := range replica.getAppliedMembership().Voters {
		if nodeID != replica.nodeID && replica.isActive(nodeID) {
			peaks[nodeID] = max(replica.getPeer(nodeID).latency, peaks[nodeID]-peaks[nodeID]/time.Duration(peakDecayTicks))
			if peaks[nodeID] >= minSlowSample && replica.tickCount < replica.handover.termStartTick+2*ticksPerSecond {
				replica.handover.followsSlowLeader = true
			}
		}
	}
}

// hasFasterQuorum reports whether successors could commit much faster without this leader.
func (replica *Replica) hasFasterQuorum(getLatency func(voter *peer) time.Duration) bool {
	if replica.handover.latency < slowLatency {
		return false
	}
	// A slow leader is better than an impaired one.
	fasterCount, hasSuccessor := 0, replica.environment.IsNodeImpaired(replica.nodeID)
	for _, voter := range replica.listSuccessors() {
		if isMuchSlower(replica.handover.latency, getLatency(voter)) {
			fasterCount, hasSuccessor = fasterCount+1, hasSuccessor || !replica.isImpaired(voter)
		}
	}
	return hasSuccessor && fasterCount > len(replica.getAppliedMembership().Voters)/2
}

func (replica *Replica) isCaughtUp(nodeID uint64, memberType raft.ProgressType) bool {
	return slices.ContainsFunc(replica.listCaughtUpMembers(memberType), func(member *peer) bool { return member.nodeID == nodeID })
}

func isMuchSlower(latency, otherLatency time.Duration) bool {
	return latency >= max(slowLatency, slowFactor*otherLatency)
}

func (replica *Replica) tickHandover() {
	state := &replica.handover
	state.churnTickCount, state.urgentTickCount = max(state.churnTickCount-1, 0), max(state.urgentTickCount-1, 0)
	if !replica.isLeader() {
		return
	}
	if replica.tickCount%commitSampleTicks == 0 {
		state.olderCommitIndex, state.newerCommitIndex = state.newerCommitIndex, replica.hardState.CommitIndex
	}
	replica.updatePeakLatencies()
	state.slowTickCount++
	if !replica.hasFasterQuorum(func(voter *peer) time.Duration { return state.peakLatencies[voter.nodeID] }) {
		state.slowTickCount = 0
	}
	state.sustainedSlowTickCount++
	if !replica.hasFasterQuorum(func(voter *peer) time.Duration { return voter.latency }) {
		state.sustainedSlowTickCount = 0
	}
	isSlow := state.slowTickCount >= state.applyBackoff(slowTicks) ||
		state.sustainedSlowTickCount >= state.applyBackoff(sustainedSlowTicks)
	state.preferredTickCount++
	preferred := replica.findPreferredLeader()
	if preferred == nil || preferred != state.preferred {
		state.preferred, state.preferredTickCount = preferred, 0
	}
	switch {
	case isSlow && !replica.isHandingOver():
		successor := replica.findSuccessor()
		replica.logger.Warn("leader is slow and hands over", "latency", state.latency, "successor", successor.nodeID)
		replica.counters.SlowHandovers++
		state.slowHandoverTick = replica.tickCount
		replica.startPenalty()
		replica.startHandover(successor.nodeID)
	case state.slowHandoverTick != 0 && replica.tickCount == state.slowHandoverTick+slowTicks:
		replica.forceHandover()
	case state.preferredTickCount >= state.applyBackoff(state.getPreferredTicks()) && !replica.isHandingOver():
		replica.counters.PreferredHandovers++
		replica.startHandover(preferred.nodeID)
	}
}
