package replica

import (
	"maps"
	"slices"

	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

const (
	recoveryRetryTicks = ticksPerSecond / 5
	// recoverySilenceTicks is how long a recovery awaits a peer that it can do without.
	recoverySilenceTicks = 3 * recoveryRetryTicks
)

// recovery finds a log and a term that cover every acknowledgement and vote of
// this replica's earlier incarnations, which its disk may have lost. Any of
// four conditions suffices:
//
//   - Every other voter has replied in two consecutive rounds, as the same
//     incarnation. Whoever counted an acknowledgement or a vote is among them
//     and counts no more. One round is not enough: a leader could commit with
//     this replica's old acknowledgement and a voter that has already replied,
//     and then lose its own disk before it replies. An absent voter (absence.go) need
//     not reply. Nor need an excused one, if the others that have a disk are a majority.
//   - A leader has committed a barrier without this replica. No candidate that
//     holds an old vote can then win, and the barrier's log covers every entry
//     that can still be committed.
//   - The previous incarnation stopped cleanly, and its witnesses say so (witness.go).
//   - The disk covers the record that the earlier incarnations left in the machine's memory (boot.go).
type recovery struct {
	// round is zero until the first tick.
	round uint64
	// responses are from this round, and previousNonces from the one before.
	responses      map[uint64]*wire.RecoveryResponse
	previousNonces map[uint64]uint64
	// The fields below cover all rounds.
	maxTerm uint64
	// responseTicks has the time of each peer's last response.
	responseTicks map[uint64]int64
	// committed is the newest committed membership.
	committed wire.Membership
	// maxLast is the end of the most up-to-date log, and latest its last membership.
	maxLast wire.Position
	latest  wire.Membership
	// pathCounter is the element of Counters for the condition that was met.
	pathCounter *uint64
}

// noteMemberships records the memberships of a log that ends at last.
//
// A promoted node can lead once its promotion is committed, which no surviving
// commit index may show. The most up-to-date log then contains that promotion.
// Another log may end in an overwritten one, whatever its index, whose voters
// have since deleted their replicas and never reply.
func (recovery *recovery) noteMemberships(committed, latest wire.Membership, last wire.Position) {
	if committed.Index > recovery.committed.Index {
		recovery.committed = committed
	}
	if !last.IsBefore(recovery.maxLast) {
		recovery.maxLast, recovery.latest = last, latest
	}
}

// listMemberships returns the memberships that can be in effect.
func (recovery *recovery) listMemberships() []wire.Membership {
	if recovery.latest.Index > recovery.committed.Index {
		return []wire.Membership{recovery.committed, recovery.latest}
	}
	return []wire.Membership{recovery.committed}
}

// listPossibleLeaders returns the other nodes that could be counting on this one.
func (replica *Replica) listPossibleLeaders() []uint64 {
	var nodeIDs []uint64
	// An empty disk knows no membership, and the first peer to reply may know only
	// an old one in which this node was a voter. The seeds are the current members.
	if replica.log.getLatestMembership().Index == 0 {
		nodeIDs = slices.Clone(replica.seedPeers)
	}
	for _, membership := range replica.recovery.listMemberships() {
		nodeIDs = mergeNodeIDs(nodeIDs, membership.Voters, []uint64{membership.RemovedVoter})
	}
	return excludeNodeID(excludeNodeID(nodeIDs, 0), replica.nodeID)
}

// isSilentInRecovery reports whether nodeID has had the time to reply, and has not.
func (replica *Replica) isSilentInRecovery(nodeID uint64) bool {
	responseTick, hasResponded := replica.recovery.responseTicks[nodeID]
	return replica.tickCount-responseTick > recoverySilenceTicks || !hasResponded && replica.environment.IsStopped(nodeID)
}

// listOmittedPeers returns the silent voters that are absent from every membership that can be in effect. One that
// answers is awaited, since its log can still repair a group with more old disks than a minority.
func (replica *Replica) listOmittedPeers() []uint64 {
	return slices.DeleteFunc(slices.Clone(replica.recovery.committed.Absent), func(nodeID uint64) bool {
		return nodeID == replica.nodeID || replica.environment.IsExcused(nodeID) || !replica.isSilentInRecovery(nodeID) ||
			slices.ContainsFunc(replica.recovery.listMemberships(), func(membership wire.Membership) bool {
				canLead := membership.HasVoter(nodeID) || membership.RemovedVoter == nodeID
				// A node of version 4 counts the absent voters after any excuse.
				isCountedByVersion4 := replica.environment.GetClusterVersion() < clusterversion.Fifth && replica.hasExcusedPresentVoter(membership)
				return canLead && (isCountedByVersion4 || !slices.Contains(replica.listAbsentVoters(membership, replica.recovery.committed), nodeID))
			})
	})
}

func (replica *Replica) listRequiredPeers() []uint64 {
	omittedIDs := replica.listOmittedPeers()
	return slices.DeleteFunc(replica.listPossibleLeaders(), func(nodeID uint64) bool {
		return replica.environment.IsExcused(nodeID) || slices.Contains(omittedIDs, nodeID)
	})
}

// hasStoredMajority reports whether this replica, the peers that have replied and those of omittedIDs, without those whose disks
// are empty, are a majority of each membership. Otherwise a whole quorum may have committed an entry that none of them has.
func (replica *Replica) hasStoredMajority(omittedIDs []uint64) bool {
	recovery := replica.recovery
	for _, membership := range recovery.listMemberships() {
		storedCount := 0
		for _, nodeID := range membership.Voters {
			response := recovery.responses[nodeID]
			if nodeID == replica.nodeID && replica.log.getLast().Index != 0 || response != nil && response.Last.Index != 0 ||
				response == nil && slices.Contains(omittedIDs, nodeID) {
				storedCount++
			}
		}
		if storedCount <= len(membership.Voters)/2 {
			return false
		}
	}
	return true
}

func (replica *Replica) listAwaitedPeers() []uint64 {
	return slices.DeleteFunc(replica.listRequiredPeers(), func(nodeID uint64) bool { return replica.recovery.responses[nodeID] != nil })
}

func (replica *Replica) tickRecovery() {
	if replica.recovery.round == 0 {
		replica.recovery.noteMemberships(replica.log.getMembership(replica.hardState.CommitIndex), replica.log.getLatestMembership(),
			replica.log.getLast())
		replica.startRecoveryRound(nil)
	} else if replica.tickCount%recoveryRetryTicks == 0 {
		replica.sendRecoveryRequests()
		if replica.evaluateRecovery(); replica.receiver == nil {
			replica.evaluateWitnesses()
		}
		if replica.receiver == nil {
			replica.evaluateBootRecord()
		}
	}
	if replica.tickCount%(10*ticksPerSecond) == 0 && replica.receiver == nil {
		replica.logger.Warn("recovery is waiting for peers: start each awaited node, or run 'pomona node excuse NODE --fenced' "+
			"if it will never run again", "awaited", replica.listAwaitedPeers(), "seeds", replica.seedPeers)
	}
}

func (replica *Replica) startRecoveryRound(previousNonces map[uint64]uint64) {
	recovery := replica.recovery
	recovery.round++
	recovery.responses, recovery.previousNonces = map[uint64]*wire.RecoveryResponse{}, previousNonces
	replica.sendRecoveryRequests()
}

// sendRecoveryRequests includes the peers that have replied, since any of them
// may have become leader.
func (replica *Replica) sendRecoveryRequests() {
	request := &wire.RecoveryRequest{Nonce: replica.nonce, Round: replica.recovery.round}
	recipientIDs := mergeNodeIDs(replica.listRequiredPeers(), replica.listOmittedPeers(), replica.seedPeers)
	for _, nodeID := range excludeNodeID(recipientIDs, replica.nodeID) {
		replica.sendOnEveryRoute(nodeID, recipientIDs, request)
	}
}

func (replica *Replica) handleRecoveryResponse(from uint64, response *wire.RecoveryResponse) {
	recovery := replica.recovery
	if recovery == nil || replica.receiver != nil || replica.announcement != nil || recovery.round == 0 ||
		response.Request != (wire.RecoveryRequest{Nonce: replica.nonce, Round: recovery.round}) {
		return
	}
	recovery.responses[from], recovery.responseTicks[from] = response, replica.tickCount
	recovery.maxTerm = max(recovery.maxTerm, response.Term)
	recovery.noteMemberships(response.Committed, response.Latest, response.Last)
	if response.HasBarrier {
		recovery.pathCounter = &replica.counters.BarrierRecoveries
		replica.startTransfer(from, response.Last)
		return
	}
	replica.evaluateRecovery()
}

func (replica *Replica) evaluateRecovery() {
	recovery := replica.recovery
	if recovery.committed.Index == 0 || len(replica.listAwaitedPeers()) > 0 {
		return
	}
	requiredPeers, omittedIDs := replica.listRequiredPeers(), replica.listOmittedPeers()
	isPartial := len(requiredPeers) < len(replica.listPossibleLeaders())
	if isPartial && !replica.hasStoredMajority(omittedIDs) {
		return
	}
	nonces := map[uint64]uint64{}
	for _, nodeID := range requiredPeers {
		nonces[nodeID] = recovery.responses[nodeID].Nonce
	}
	if !maps.Equal(nonces, recovery.previousNonces) {
		replica.startRecoveryRound(nonces)
		return
	}
	switch {
	case len(omittedIDs) > 0:
		recovery.pathCounter = &replica.counters.PresentRecoveries
	case isPartial:
		recovery.pathCounter = &replica.counters.ExcusedRecoveries
	default:
		recovery.pathCounter = &replica.counters.FullRecoveries
	}
	replica.copyLog(replica.findBestLog())
}

// findBestLog returns the most up-to-date log among this replica's and those of this round's responders.
func (replica *Replica) findBestLog() (sourceID uint64, target wire.Position) {
	sourceID, target = replica.nodeID, replica.log.getLast()
	for _, nodeID := range slices.Sorted(maps.Keys(replica.recovery.responses)) {
		if last := replica.recovery.responses[nodeID].Last; target.IsBefore(last) {
			sourceID, target = nodeID, last
		}
	}
	return sourceID, target
}

func (replica *Replica) copyLog(sourceID uint64, target wire.Position) {
	if sourceID == replica.nodeID {
		replica.startEmptyTransfer()
		return
	}
	// The leader of the target's term has the target too, and keeps the entries
	// that this replica will need next.
	for _, nodeID := range slices.Sorted(maps.Keys(replica.recovery.responses)) {
		if response := replica.recovery.responses[nodeID]; response.IsLeader && response.Term == target.Term {
			sourceID = nodeID
		}
	}
	replica.startTransfer(sourceID, target)
}

// handleRecoveryRequest answers in every phase, so that a group restarts
// unattended when all of its replicas are recovering.
func (replica *Replica) handleRecoveryRequest(sender *peer, request wire.RecoveryRequest) {
	if request.Nonce != sender.recoveryRequest.Nonce {
		sender.issuedToken = replica.environment.DrawRandom()
		sender.barrier, sender.activeUntilTick, sender.stateHash = wire.Position{}, 0, StateHash{}
		if replica.isLeader() {
			replica.node.ReportUnreachable(sender.nodeID)
			replica.processReady()
		}
	}
	sender.recoveryRequest = request
	sender.noteIncarnation(request.Nonce, false)
	sender.needsBarrier = replica.isLeader() && !replica.hasBarrier(sender)
	replica.sendRecoveryResponse(sender)
}

func (replica *Replica) hasBarrier(peer *peer) bool {
	return replica.isLeader() && peer.barrier.Term == replica.hardState.Term && peer.barrier.Index <= replica.hardState.CommitIndex
}

func (replica *Replica) sendRecoveryResponse(recipient *peer) {
	replica.sendThroughRelay(recipient.requestRelayID, recipient.nodeID, &wire.RecoveryResponse{
		Request:    recipient.recoveryRequest,
		Nonce:      replica.nonce,
		Term:       replica.hardState.Term,
		Last:       replica.log.getLast(),
		Committed:  replica.log.getMembership(replica.hardState.CommitIndex),
		Latest:     replica.log.getLatestMembership(),
		IsLeader:   replica.isLeader(),
		HasBarrier: replica.hasBarrier(recipient),
		StopNotice: replica.findValidNotice(recipient),
	})
}

// flushBarriers proposes a barrier for each recovering peer, and tells the peer
// when it is committed. A recovering peer acknowledges nothing, so the commit
// is without it.
func (replica *Replica) flushBarriers() {
	// Proposing can insert into replica.peers.
	for index := 0; index < len(replica.peers); index++ {
		switch peer := replica.peers[index]; {
		case !peer.needsBarrier:
		case replica.hasBarrier(peer):
			peer.needsBarrier = false
			replica.sendRecoveryResponse(peer)
		case peer.barrier.Term != replica.hardState.Term && !replica.isHandingOver():
			peer.barrier = replica.proposeEntry(nil)
		}
	}
}
