package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// A leader records in the membership the voters that no other voter can reach. Such an absent voter is counted in no
// quorum until a later membership readmits it, so a recovery need not await it.
//
// A quorum is still a majority of all voters, and now consists of present ones. A minority of old disks therefore cannot
// hide an entry or a vote from a recovery that hears every present voter, and that includes a readmission. Both directions
// take the cautious side of an unfinished change:
//
//   - A replica stops counting a voter once its log has the absence, and counts it again once it has applied the readmission.
//   - A recovery omits a voter only if it is absent from the committed membership and from the latest one.
//
// The price is that an absent voter cannot replace a present one that fails before the readmission. So a voter that may still
// be running is recorded only after maxSilence. And any voter is recorded only once the others have stored a new entry without it:
// one that is catching up or has a stalled disk answers probes too, and an absence that cannot commit would still bar its voter.
// spec/recovery.pml is the model, and journal/absent-voters.md has the proofs.

const (
	// maxSilence is how long a voter that may be running can be unreachable before it is recorded as absent.
	maxSilence         = 30 * time.Second
	probeIntervalTicks = ticksPerSecond / 5
	// probeTimeoutTicks is how long a voter must ignore probes to be reported as silent.
	probeTimeoutTicks = 2 * probeIntervalTicks
	// probeExpiryTicks is the age at which a probe or a report no longer describes the present.
	probeExpiryTicks = ticksPerSecond
)

// probeState is what a replica knows from probes about one peer.
type probeState struct {
	// The peer has answered none of the probes that were sent since unansweredTick. That is known until unansweredEndTick.
	unansweredTick, unansweredEndTick int64
	// silentIDs is from the peer's last response, which counts until responseEndTick.
	silentIDs       []uint64
	responseEndTick int64
}

// pendingAbsence is a leader's decision to record silentIDs, once the remaining voters have stored the empty entry at position.
type pendingAbsence struct {
	silentIDs []uint64
	position  wire.Position
}

// listAbsentVoters returns the absent voters of membership, or none while excuses leave the present ones no majority. Every
// voter then counts and is awaited, so that the absent ones can take the place of an excused one.
//
// Raft may still use the voters of applied, an earlier membership, or those from before a removal. Each needs its majority.
func (replica *Replica) listAbsentVoters(membership, applied wire.Membership) []uint64 {
	if len(membership.Absent) == 0 || !replica.hasExcusedPresentVoter(membership) {
		return membership.Absent
	}
	isUncounted := func(nodeID uint64) bool {
		return slices.Contains(membership.Absent, nodeID) || replica.environment.IsExcused(nodeID)
	}
	for _, voterIDs := range [][]uint64{membership.Voters, listPossibleVoters(membership), applied.Voters} {
		if len(slices.DeleteFunc(slices.Clone(voterIDs), isUncounted)) <= len(voterIDs)/2 {
			return nil
		}
	}
	return membership.Absent
}

// listPossibleVoters returns the voters of membership, with the one whose removal is unfinished.
func listPossibleVoters(membership wire.Membership) []uint64 {
	return excludeNodeID(mergeNodeIDs(membership.Voters, []uint64{membership.RemovedVoter}), 0)
}

func (replica *Replica) hasExcusedPresentVoter(membership wire.Membership) bool {
	isExcusedAndPresent := func(nodeID uint64) bool {
		return !slices.Contains(membership.Absent, nodeID) && replica.environment.IsExcused(nodeID)
	}
	return slices.ContainsFunc(membership.Voters, isExcusedAndPresent) || membership.RemovedVoter != 0 && isExcusedAndPresent(membership.RemovedVoter)
}

// isAbsent reports whether this replica must count nodeID, which may be its own, in no quorum.
func (replica *Replica) isAbsent(nodeID uint64) bool {
	for _, membership := range replica.log.memberships[replica.log.countMemberships(replica.applied.Index)-1:] {
		if slices.Contains(membership.Absent, nodeID) && slices.Contains(replica.listAbsentVoters(membership, replica.getAppliedMembership()), nodeID) {
			return true
		}
	}
	return false
}

// isBarredByAbsence reports whether message would count an absent voter in a quorum. The requests of such a voter
// pass, because it may lead after a readmission that this replica has not received.
func (replica *Replica) isBarredByAbsence(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		return !message.GetReject() && replica.isAbsent(message.GetFrom())
	case raftpb.MsgTimeoutNow:
		return replica.isAbsent(replica.nodeID)
	}
	return false
}

// isLost reports whether this replica has a reason to record nodeID as absent.
func (replica *Replica) isLost(nodeID uint64) bool {
	if replica.environment.IsExcused(nodeID) || replica.environment.GetRoundTrip(nodeID) >= maxSilence {
		return true
	}
	// The successor of a process that has ended needs a quorum of the others to recover, and the quorum that records it can
	// readmit it. So an early record costs little, unless a stop notice or a boot record would let it recover with fewer.
	return replica.environment.IsStopped(nodeID) && !replica.mayHaveUsableNotice(nodeID) && replica.bootStore == nil
}

// IsAbsenceDue reports whether the leader should be about to record a voter as absent, and the others could commit that.
// A clean stop first waits for it, because the group's next recovery would otherwise await that voter.
func (replica *Replica) IsAbsenceDue() bool {
	if replica.softState.Lead == 0 || replica.environment.GetClusterVersion() < clusterversion.Fourth {
		return false
	}
	membership := replica.getAppliedMembership()
	otherIDs := excludeNodeID(membership.ListPresentVoters(), replica.nodeID)
	runningIDs := slices.DeleteFunc(slices.Clone(otherIDs), func(nodeID uint64) bool {
		return replica.environment.IsStopped(nodeID) || replica.isLost(nodeID)
	})
	return slices.ContainsFunc(otherIDs, replica.isLost) && 1+len(runningIDs) > len(membership.Voters)/2
}

// tickAbsence makes a leader readmit the absent voters that answer, and otherwise prepare to record those that no present voter
// reaches. One entry never does both, so the voters that are present in two consecutive memberships are a majority.
func (replica *Replica) tickAbsence() {
	if replica.tickCount%probeIntervalTicks != 0 {
		return
	}
	silentIDs, pending := replica.probeVoters(), &replica.pendingAbsence
	if len(silentIDs) == 0 {
		*pending = pendingAbsence{}
	} else if !slices.Equal(silentIDs, pending.silentIDs) || pending.position.Term != replica.hardState.Term {
		*pending = pendingAbsence{silentIDs, replica.proposeEntry(nil)}
	}
}

// flushAbsence proposes the pending absence as soon as the voters that it leaves have shown that they can commit it.
func (replica *Replica) flushAbsence() {
	pending := replica.pendingAbsence
	if pending.position.Term != replica.hardState.Term || !replica.canChangeAbsence() {
		return
	}
	membership, storedCount := replica.getAppliedMembership(), 0
	absentIDs := mergeNodeIDs(membership.Absent, pending.silentIDs)
	replica.node.WithProgress(func(nodeID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if membership.HasVoter(nodeID) && !slices.Contains(absentIDs, nodeID) && progress.Match >= pending.position.Index {
			storedCount++
		}
	})
	if storedCount > len(membership.Voters)/2 {
		replica.counters.Absences++
		replica.proposeAbsence(absentIDs)
	}
}

// probeVoters returns the lost voters that every other present and running one has reported as silent. It sends nothing unless a voter
// is lost or absent.
func (replica *Replica) probeVoters() (silentIDs []uint64) {
	if !replica.canChangeAbsence() {
		return nil
	}
	membership := replica.getAppliedMembership()
	var suspectIDs, reporterIDs []uint64
	for _, nodeID := range membership.Voters {
		switch {
		case nodeID == replica.nodeID:
		case slices.Contains(membership.Absent, nodeID):
			replica.sendOnEveryRoute(nodeID, membership.Voters, &wire.ProbeRequest{})
		case replica.isLost(nodeID):
			suspectIDs = append(suspectIDs, nodeID)
		case !replica.environment.IsStopped(nodeID):
			reporterIDs = append(reporterIDs, nodeID)
		}
	}
	if slices.Contains(membership.Absent, replica.nodeID) {
		replica.readmitVoter(replica.nodeID)
		return nil
	}
	if len(suspectIDs) == 0 || 1+len(reporterIDs) <= len(membership.Voters)/2 {
		return nil
	}
	silentIDs = slices.Clone(suspectIDs)
	for _, nodeID := range reporterIDs {
		replica.send(nodeID, &wire.ProbeRequest{Suspects: suspectIDs})
		probes := &replica.getPeer(nodeID).probes
		silentIDs = slices.DeleteFunc(silentIDs, func(suspectID uint64) bool {
			return replica.tickCount >= probes.responseEndTick || !slices.Contains(probes.silentIDs, suspectID)
		})
	}
	return silentIDs
}

func (replica *Replica) canChangeAbsence() bool {
	return replica.canProposeMembership() && replica.getAppliedMembership().RemovedVoter == 0 &&
		replica.environment.GetClusterVersion() >= clusterversion.Fourth
}

// readmitVoter does not wait for the voter to catch up: a present voter may lag too.
func (replica *Replica) readmitVoter(nodeID uint64) {
	if absentIDs := replica.getAppliedMembership().Absent; slices.Contains(absentIDs, nodeID) && replica.canChangeAbsence() {
		replica.counters.Readmissions++
		replica.proposeAbsence(excludeNodeID(absentIDs, nodeID))
	}
}

func (replica *Replica) proposeAbsence(absentIDs []uint64) {
	for _, peer := range replica.peers {
		peer.probes.silentIDs = nil
	}
	membership := replica.getAppliedMembership()
	membership.Absent = absentIDs
	replica.proposeMembership(raftpb.ConfChangeUpdateNode, raft.None, membership)
}

func (replica *Replica) handleProbeRequest(sender *peer, request *wire.ProbeRequest, relayID uint64) {
	response := &wire.ProbeResponse{}
	for _, nodeID := range request.Suspects {
		if nodeID == replica.nodeID || !replica.log.getLatestMembership().HasVoter(nodeID) {
			continue
		}
		probes := &replica.getPeer(nodeID).probes
		if replica.tickCount >= probes.unansweredEndTick {
			probes.unansweredTick = replica.tickCount
		}
		probes.unansweredEndTick = replica.tickCount + probeExpiryTicks
		replica.send(nodeID, &wire.ProbeRequest{})
		if replica.tickCount-probes.unansweredTick >= probeTimeoutTicks {
			response.Silent = append(response.Silent, nodeID)
		}
	}
	replica.sendThroughRelay(relayID, sender.nodeID, response)
}

func (replica *Replica) handleProbeResponse(sender *peer, response *wire.ProbeResponse) {
	sender.probes = probeState{silentIDs: response.Silent, responseEndTick: replica.tickCount + probeExpiryTicks}
	replica.readmitVoter(sender.nodeID)
}
