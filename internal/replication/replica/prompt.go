package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// This file spares the followers that a quorum does not need. Each message that a follower receives by itself costs it a
// wake-up and a sync, and a leader with a majority waits for no other follower. So the leader sends at once only to its
// prompt followers, which make a majority with it. Each of the others gets its small appends as one, at the next tick.
//
// Only the time of sending changes, so no choice of followers is unsafe. If a prompt follower is late,
// [Replica.HedgeRequests] involves the others. journal/prompt-followers.md has the measurements.

const (
	// HedgeInterval is how often [Replica.HedgeRequests] should be called while [Replica.CanHedge] is true.
	HedgeInterval = 3 * time.Millisecond
	// Followers whose latencies are in the same multiple of promptLatencyStep count as equally fast.
	promptLatencyStep = 10 * time.Millisecond
)

// hedgeState has the newest entry and read at the last call of HedgeRequests.
type hedgeState struct {
	lastIndex, lastReadID uint64
	// sentReadID is the newest read that every voter has been asked to confirm.
	sentReadID uint64
}

// tickPromptFollowers sends what was deferred, and chooses the followers for the next tick. The ranking decides among equals,
// so that all groups of a node choose the same ones, and the successor has the whole log.
func (replica *Replica) tickPromptFollowers() {
	if !replica.isLeader() {
		return
	}
	replica.stopDeferring()
	if len(replica.reads.unconfirmed) > 0 {
		// The request or its response may have been lost.
		replica.requestConfirmations(true)
	}
	voters := replica.listSuccessors()
	promptCount := len(replica.getAppliedMembership().Voters) / 2
	if len(voters) <= promptCount || replica.isHandingOver() {
		return
	}
	for _, voter := range voters {
		voter.appends.latencyStep = max(voter.latency, replica.environment.GetRoundTrip(voter.nodeID)) / promptLatencyStep
	}
	slices.SortStableFunc(voters, func(left, right *peer) int {
		return cmp.Or(cmp.Compare(left.appends.latencyStep, right.appends.latencyStep), replica.compareRanks(left, right))
	})
	for _, voter := range voters[promptCount:] {
		voter.appends.isDeferring = true
	}
}

// deferAppend reports whether it has kept message for later. If not, it has sent the earlier appends.
func (replica *Replica) deferAppend(follower *peer, message *raftpb.Message, dataBytes int) bool {
	appends := &follower.appends
	isEligible := appends.isDeferring && appends.isAccepting && appends.lastBulkIndex == 0 && dataBytes < minBulkBytes
	if deferred := appends.deferred; deferred != nil && isEligible && appends.deferredBytes+dataBytes < minBulkBytes &&
		deferred.GetIndex()+uint64(len(deferred.Entries)) == message.GetIndex() {
		deferred.Entries, deferred.Commit = append(deferred.Entries, message.Entries...), message.Commit
		appends.deferredBytes += dataBytes
		return true
	}
	if replica.sendDeferredAppend(follower); isEligible {
		message.Entries = slices.Clip(message.Entries)
		appends.deferred, appends.deferredBytes = message, dataBytes
	}
	return isEligible
}

func (replica *Replica) sendDeferredAppend(follower *peer) {
	if deferred := follower.appends.deferred; deferred != nil {
		follower.appends.deferred = nil
		replica.send(follower.nodeID, deferred)
	}
}

func (replica *Replica) sendDeferredAppends() {
	for _, peer := range replica.peers {
		replica.sendDeferredAppend(peer)
	}
}

// stopDeferring makes every follower prompt until the next tick.
func (replica *Replica) stopDeferring() {
	replica.sendDeferredAppends()
	for _, peer := range replica.peers {
		peer.appends.isDeferring = false
	}
}

// discardDeferredAppends handles the loss of leadership, so that no append is merged with one of another term.
func (replica *Replica) discardDeferredAppends() {
	for _, peer := range replica.peers {
		peer.appends.isDeferring, peer.appends.deferred = false, nil
	}
}

// CanHedge reports whether this leader waits for followers, and has not yet asked all of them.
func (replica *Replica) CanHedge() bool {
	if len(replica.reads.unconfirmed) > 0 && replica.hedge.sentReadID < replica.reads.lastID {
		return true
	}
	return replica.hardState.CommitIndex < replica.log.getLast().Index &&
		slices.ContainsFunc(replica.peers, func(peer *peer) bool { return peer.appends.deferred != nil })
}

// HedgeRequests sends to all followers the entries and reads that were already waiting at its previous call.
func (replica *Replica) HedgeRequests() {
	hedge, reads := &replica.hedge, &replica.reads
	if replica.hardState.CommitIndex < hedge.lastIndex {
		replica.sendDeferredAppends()
	}
	if len(reads.unconfirmed) > 0 && reads.unconfirmed[0].id <= hedge.lastReadID && hedge.sentReadID < reads.lastID {
		replica.requestConfirmations(true)
	}
	hedge.lastIndex, hedge.lastReadID = replica.log.getLast().Index, reads.lastID
}
