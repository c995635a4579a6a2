package replica

import (
	"maps"
	"slices"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// A replica that stops cleanly leaves its final term and log position with witnesses, who with it are a majority. Its
// next incarnation then needs only them to recover, whatever its disk holds. That is safe if no incarnation in between
// has recovered, and each way of recovering makes some witness drop the notice:
//
//   - With replies from all present voters, or with this notice: every witness is present, and sees that incarnation's request.
//   - With a barrier: its leader is a witness, and sees the request, or its quorum includes a witness that accepts
//     an append from a leader that is no witness.
//   - In a later membership: the quorum of that change includes a witness. One that only changes the absence of other
//     voters leaves every witness present, so the first two cases still apply. The stopping replica may have acknowledged
//     such a change, and so takes no voter as a witness that is absent anywhere in its uncommitted log.
//
// A recovery with a boot record need not reach a witness, so a replica that keeps one leaves no notice.
//
// An incarnation that stops cleanly before it has recovered says so, and the witnesses then disregard its requests. It has
// cast no vote and acknowledged nothing, and never will, so the order of those messages does not matter.
//
// A witness keeps the notice only in memory. It must have been watching since before the next incarnation started, which
// the stopping one proves by echoing a challenge. journal/bugs/known-majority-waits-for-dead-node.md has the limits.

const (
	// leaderReceiptTicks bounds a stopping replica's wait for a leader that may be down.
	leaderReceiptTicks = ticksPerSecond / 4
	// unrecoveredStopTicks is how long an unrecovered replica repeats that it stops. It may be unable to receive a receipt.
	unrecoveredStopTicks = ticksPerSecond / 4
	// maxSuccessorCount bounds the later incarnations that a witness remembers. At one more, it drops the notice.
	maxSuccessorCount = 1024
)

// stopAnnouncement is the state of a replica that has left Raft for good.
type stopAnnouncement struct {
	// notice has Witnesses once enough voters have sent a challenge.
	notice wire.StopNotice
	// membership is that of notice, with the absent voters of the uncommitted ones too. An installation may since have replaced it in the log.
	membership wire.Membership
	// leaderID is zero, or the voter that must be a witness because its appends would otherwise void the notice.
	// The replica stops waiting for it at leaderEndTick.
	leaderID      uint64
	leaderEndTick int64
	receiptsByID  map[uint64]wire.StopReceipt
	// unrecoveredEndTick is when the announcement of a replica that has not recovered ends.
	unrecoveredEndTick int64
	// done is nil once it has been called.
	done func()
}

// witnessedStop is what a replica knows of the clean stop of a peer's incarnation.
type witnessedStop struct {
	notice    wire.StopNotice
	challenge uint64
	// appenderIDs has the leaders whose appends this replica has received since it drew challenge.
	appenderIDs []uint64
	// isUnrecoveredByNonce has the later incarnations, and is true for those that have stopped without recovering.
	isUnrecoveredByNonce map[uint64]bool
}

// AnnounceStop makes the replica leave Raft for good. It calls done once its witnesses have confirmed its notice and
// its log is durable, which may be never, or at once if it can leave no notice. Every voter must know these messages.
func (replica *Replica) AnnounceStop(done func()) {
	if replica.recovery != nil {
		replica.cancelTransfer()
		replica.announcement = &stopAnnouncement{done: done, unrecoveredEndTick: replica.tickCount + unrecoveredStopTicks}
		replica.sendStopNotices()
		return
	}
	membership := replica.log.getMembership(replica.hardState.CommitIndex)
	absentIDs, hasSameMembers := replica.listLaterAbsences(membership.Index)
	if replica.announcement != nil || replica.comparison.isDiverged || !membership.HasVoter(replica.nodeID) || len(membership.Voters) == 1 ||
		membership.RemovedVoter != 0 || !hasSameMembers || replica.bootStore != nil {
		done()
		return
	}
	membership.Absent = mergeNodeIDs(membership.Absent, absentIDs)
	replica.announcement = &stopAnnouncement{
		notice: wire.StopNotice{
			Nonce: replica.nonce, Term: replica.hardState.Term, Last: replica.log.getLast(), MembershipIndex: membership.Index,
		},
		membership: membership, receiptsByID: map[uint64]wire.StopReceipt{}, done: done, leaderEndTick: replica.tickCount + leaderReceiptTicks,
	}
	if leaderID := replica.softState.Lead; leaderID != replica.nodeID && membership.HasVoter(leaderID) {
		replica.announcement.leaderID = leaderID
	}
	replica.cancelTransfer()
	replica.stopRaft()
	replica.sendStopNotices()
}

// cancelTransfer leaves an installation to finish, which starts no Raft once the stop is announced.
func (replica *Replica) cancelTransfer() {
	if replica.receiver != nil && !replica.receiver.isInstalling {
		replica.receiver = nil
	}
}

// listLaterAbsences returns the voters that are absent in any membership after the one at index. hasSameMembers is
// true if the log has that one, it is committed, and the later ones differ from it only in their absent voters.
func (replica *Replica) listLaterAbsences(index uint64) (absentIDs []uint64, hasSameMembers bool) {
	memberships := replica.log.memberships
	position := slices.IndexFunc(memberships, func(membership wire.Membership) bool { return membership.Index == index })
	if position < 0 || replica.hardState.CommitIndex < index {
		return nil, false
	}
	first := memberships[position]
	for _, later := range memberships[position+1:] {
		if !slices.Equal(later.Voters, first.Voters) || !slices.Equal(later.Learners, first.Learners) || later.RemovedVoter != first.RemovedVoter {
			return nil, false
		}
		absentIDs = mergeNodeIDs(absentIDs, later.Absent)
	}
	return absentIDs, true
}

func (replica *Replica) sendStopNotices() {
	if replica.recovery != nil {
		for _, peer := range replica.peers {
			replica.send(peer.nodeID, &wire.UnrecoveredStop{Nonce: replica.nonce})
		}
		return
	}
	announcement := replica.announcement
	recipientIDs := announcement.notice.Witnesses
	if recipientIDs == nil {
		recipientIDs = excludeNodeID(announcement.membership.ListPresentVoters(), replica.nodeID)
	}
	for _, nodeID := range recipientIDs {
		notice := announcement.notice
		if notice.Witnesses != nil {
			notice.Challenge = announcement.receiptsByID[nodeID].Challenge
		}
		if !announcement.receiptsByID[nodeID].IsConfirmed {
			replica.send(nodeID, &notice)
		}
	}
}

func (replica *Replica) handleStopReceipt(from uint64, receipt wire.StopReceipt) {
	announcement := replica.announcement
	if announcement == nil || replica.recovery != nil || receipt.Nonce != replica.nonce || announcement.receiptsByID[from].IsConfirmed {
		return
	}
	announcement.receiptsByID[from] = receipt
	// All witnesses must run at the next start, so there are as few as possible. They never change.
	witnessCount := len(announcement.membership.Voters) / 2
	witnessIDs := slices.Sorted(maps.Keys(announcement.receiptsByID))
	leaderIndex := slices.Index(witnessIDs, announcement.leaderID)
	isLeaderAwaited := announcement.leaderID != 0 && leaderIndex < 0 && replica.tickCount < announcement.leaderEndTick
	if announcement.notice.Witnesses != nil || len(witnessIDs) < witnessCount || isLeaderAwaited {
		return
	}
	if leaderIndex > 0 {
		witnessIDs[0], witnessIDs[leaderIndex] = witnessIDs[leaderIndex], witnessIDs[0]
	}
	announcement.notice.Witnesses = witnessIDs[:witnessCount]
	replica.sendStopNotices()
}

func (replica *Replica) flushAnnouncement() {
	if announcement := replica.announcement; announcement != nil && announcement.done != nil && replica.isStopAnnounced() {
		announcement.done()
		announcement.done = nil
	}
}

func (replica *Replica) isStopAnnounced() bool {
	announcement := replica.announcement
	if replica.recovery != nil {
		return replica.tickCount >= announcement.unrecoveredEndTick
	}
	return announcement.notice.Witnesses != nil && replica.taskCounts[QueueLog] == 0 && !replica.pendingWrite.isNeeded &&
		!slices.ContainsFunc(announcement.notice.Witnesses, func(nodeID uint64) bool { return !announcement.receiptsByID[nodeID].IsConfirmed })
}

// handleStopNotice answers only while this replica runs Raft, so its log has every entry that it has acknowledged.
func (replica *Replica) handleStopNotice(sender *peer, notice wire.StopNotice) {
	if replica.node == nil {
		return
	}
	if sender.stop == nil || sender.stop.notice.Nonce != notice.Nonce {
		sender.stop = &witnessedStop{
			notice: wire.StopNotice{Nonce: notice.Nonce}, challenge: replica.environment.DrawRandom() | 1, isUnrecoveredByNonce: map[uint64]bool{},
		}
	}
	if notice.Challenge == sender.stop.challenge {
		sender.stop.notice = notice
	}
	replica.send(sender.nodeID,
		&wire.StopReceipt{Nonce: notice.Nonce, Challenge: sender.stop.challenge, IsConfirmed: sender.stop.notice.Challenge != 0})
}

func (replica *Replica) noteAppender(leaderID uint64) {
	for _, peer := range replica.peers {
		if stop := peer.stop; stop != nil && peer.nodeID != leaderID && !slices.Contains(stop.appenderIDs, leaderID) {
			stop.appenderIDs = append(stop.appenderIDs, leaderID)
		}
	}
}

// noteIncarnation records a later incarnation than that of the peer's notice. isUnrecovered is true if it has stopped without
// recovering, which none of its delayed requests undoes.
func (peer *peer) noteIncarnation(nonce uint64, isUnrecovered bool) {
	if stop := peer.stop; stop != nil && nonce != stop.notice.Nonce {
		stop.isUnrecoveredByNonce[nonce] = stop.isUnrecoveredByNonce[nonce] || isUnrecovered
		if len(stop.isUnrecoveredByNonce) > maxSuccessorCount {
			peer.stop = nil
		}
	}
}

// isOnlySuccessor reports whether nonce is that of a later incarnation, and no other one can have recovered.
func (stop *witnessedStop) isOnlySuccessor(nonce uint64) bool {
	candidates := maps.Clone(stop.isUnrecoveredByNonce)
	maps.DeleteFunc(candidates, func(_ uint64, isUnrecovered bool) bool { return isUnrecovered })
	_, found := candidates[nonce]
	return found && len(candidates) == 1
}

// mayHaveUsableNotice reports whether nodeID has stopped cleanly, and this replica knows of nothing that has voided its notice.
func (replica *Replica) mayHaveUsableNotice(nodeID uint64) bool {
	stop := replica.getPeer(nodeID).stop
	switch {
	case stop == nil || len(stop.isUnrecoveredByNonce) > 0:
		return false
	case stop.notice.Challenge == 0:
		// This replica is no witness, so its appends void the notice.
		return !replica.isLeader()
	}
	return slices.Contains(stop.notice.Witnesses, replica.softState.Lead) && !slices.ContainsFunc(stop.notice.Witnesses, replica.environment.IsStopped)
}

// findValidNotice returns nil unless this replica is a witness for the incarnation of peer's last recovery request.
func (replica *Replica) findValidNotice(peer *peer) *wire.StopNotice {
	stop := peer.stop
	if stop == nil || stop.notice.Challenge == 0 || !stop.isOnlySuccessor(peer.recoveryRequest.Nonce) ||
		slices.ContainsFunc(stop.appenderIDs, func(nodeID uint64) bool { return !slices.Contains(stop.notice.Witnesses, nodeID) }) {
		return nil
	}
	absentIDs, hasSameMembers := replica.listLaterAbsences(stop.notice.MembershipIndex)
	if !hasSameMembers || slices.ContainsFunc(absentIDs, func(nodeID uint64) bool { return slices.Contains(stop.notice.Witnesses, nodeID) }) {
		return nil
	}
	return new(stop.notice)
}

// evaluateWitnesses ends the wait for peers if all witnesses of a notice have returned it, and a log reaches its position.
func (replica *Replica) evaluateWitnesses() {
	recovery := replica.recovery
	for _, nodeID := range slices.Sorted(maps.Keys(recovery.responses)) {
		notice := recovery.responses[nodeID].StopNotice
		if notice == nil || slices.ContainsFunc(notice.Witnesses, func(witnessID uint64) bool {
			response := recovery.responses[witnessID]
			return response == nil || response.StopNotice == nil || response.StopNotice.Nonce != notice.Nonce
		}) {
			continue
		}
		if sourceID, target := replica.findBestLog(); !target.IsBefore(notice.Last) {
			recovery.maxTerm, recovery.pathCounter = max(recovery.maxTerm, notice.Term), &replica.counters.WitnessedRecoveries
			replica.copyLog(sourceID, target)
			return
		}
	}
}
