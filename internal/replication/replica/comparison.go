package replica

import (
	"slices"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// hashRepeatTicks is the interval at which a replica sends its latest hash again, since messages can be lost.
const hashRepeatTicks = 10 * ticksPerSecond

// A comparison follows a replica's start after at least startHashTicks, and up to startHashSpreadTicks more.
const (
	startHashTicks       = 2 * ticksPerSecond
	startHashSpreadTicks = 8 * ticksPerSecond
)

// comparison finds a replica whose state differs from its peers' although it
// has applied the same log, as after a memory error or a nondeterministic defect.
//
// The leader proposes a hash entry periodically, and after any member's start, when a
// disk is first read. Each replica captures its key space at that entry, hashes it on
// QueueHash, and sends the digest to the other members. Any difference is reported in
// [Status]. A replica stops only when a majority of the voters agrees on another digest. It
// then answers recovery requests and serves its log, which is sound, but never its state.
type comparison struct {
	// elapsedTicks counts from the last hash entry. Followers count too, so that elections do not delay the next one.
	elapsedTicks int64
	// hasProposed is set once this incarnation has proposed a hash entry.
	hasProposed bool
	// uncomparedTicks counts the ticks since then at which this replica led a member that no hash entry has followed.
	uncomparedTicks int64
	latest          StateHash
	// membership is the one at latest.Index.
	membership wire.Membership
	nextKeys   [][]byte
	// isMismatched is true if a peer has another digest at latest.Index.
	isMismatched bool
	isDiverged   bool
}

// capturedState is a key space as it was at a hash entry.
type capturedState struct {
	snapshot storage.Snapshot
	scope    hashScope
}

// GetStateHash returns the last hash that this replica computed.
func (replica *Replica) GetStateHash() StateHash { return replica.comparison.latest }

func (replica *Replica) tickComparison() {
	comparison := &replica.comparison
	comparison.elapsedTicks++
	// The groups' intervals differ by up to a quarter, so that a node does not hash them all at once.
	intervalTicks, phase := int64(replica.limits.HashInterval/TickInterval), int64(replica.group%64*37%64)
	intervalTicks += intervalTicks * phase / 256
	if replica.isReadyLeader() {
		if !comparison.hasProposed || slices.ContainsFunc(replica.peers, replica.needsComparison) {
			comparison.uncomparedTicks++
		}
		if comparison.elapsedTicks >= intervalTicks || comparison.uncomparedTicks >= startHashTicks+startHashSpreadTicks*phase/64 {
			replica.proposeComparison()
		}
	}
	if replica.tickCount%hashRepeatTicks == 0 {
		replica.sendStateHash()
	}
}

// needsComparison reports whether peer has started and recovered since this replica last proposed a hash entry for it.
func (replica *Replica) needsComparison(peer *peer) bool {
	return peer.comparedNonce != peer.recoveryRequest.Nonce && replica.isActive(peer.nodeID)
}

func (replica *Replica) proposeComparison() {
	comparison := &replica.comparison
	comparison.elapsedTicks, comparison.uncomparedTicks, comparison.hasProposed = 0, 0, true
	for _, peer := range replica.peers {
		if replica.needsComparison(peer) {
			peer.comparedNonce = peer.recoveryRequest.Nonce
		}
	}
	replica.proposals.add(proposal{kind: proposalHash, done: func(Outcome) {}})
}

// captureState runs on QueueApply. It copies no value, so later entries need not wait for the hash.
func (applier *applier) captureState(startKeys [][]byte) (captured *capturedState) {
	applier.runExclusively(func() {
		applier.machine.Flush()
		captured = &capturedState{applier.store.OpenSnapshot(), hashScope{startKeys: startKeys}}
		if lister, isLister := applier.machine.(statestore.CriticalTableLister); isLister {
			captured.scope.wholeTables = lister.ListCriticalTables()
		}
		applier.captured = append(applier.captured, captured)
	})
	return captured
}

// releaseCaptured closes the oldest count captured states.
func (applier *applier) releaseCaptured(count int) {
	applier.mutex.Lock()
	defer applier.mutex.Unlock()
	for _, captured := range removePrefix(&applier.captured, count) {
		captured.snapshot.Close()
	}
}

func (replica *Replica) submitHash(index uint64, captured *capturedState) {
	comparison := &replica.comparison
	comparison.elapsedTicks = 0
	captured.scope.tableBytes = replica.limits.HashTableBytes
	hash, membership := StateHash{Index: index}, replica.log.getMembership(index)
	var nextKeys [][]byte
	replica.submit(QueueHash, func() {
		hash.Digest, nextKeys = captured.scope.computeDigest(captured.snapshot)
		replica.applier.releaseCaptured(1)
	}, func() {
		comparison.latest, comparison.membership, comparison.nextKeys = hash, membership, nextKeys
		comparison.isMismatched = false
		replica.counters.StateHashes++
		replica.sendStateHash()
		replica.compareStateHashes()
	})
}

func (replica *Replica) sendStateHash() {
	membership := replica.comparison.membership
	for _, nodeID := range excludeNodeID(mergeNodeIDs(membership.Voters, membership.Learners), replica.nodeID) {
		replica.send(nodeID, new(replica.comparison.latest))
	}
}

func (replica *Replica) handleStateHash(sender *peer, hash StateHash) {
	if hash.Index >= sender.stateHash.Index {
		sender.stateHash = hash
		replica.compareStateHashes()
	}
}

func (replica *Replica) compareStateHashes() {
	comparison := &replica.comparison
	voterCounts := map[StateHash]int{}
	for _, peer := range replica.peers {
		if peer.stateHash.Index != comparison.latest.Index || peer.stateHash == comparison.latest {
			continue
		}
		if !comparison.isMismatched {
			comparison.isMismatched = true
			replica.counters.StateMismatches++
			replica.logger.Error("replica state differs from a peer's", "peer", peer.nodeID, "index", peer.stateHash.Index)
		}
		if comparison.membership.HasVoter(peer.nodeID) {
			voterCounts[peer.stateHash]++
		}
		if voterCounts[peer.stateHash] > len(comparison.membership.Voters)/2 && !comparison.isDiverged {
			replica.stopDiverged()
		}
	}
}

func (replica *Replica) stopDiverged() {
	replica.comparison.isDiverged = true
	replica.stopRaft()
	replica.logDivergence()
	var batch storage.Batch
	replica.group.MarkDiverged(&batch)
	replica.submit(QueueCheckpoint, func() { replica.disk.Write(batch, true) }, func() {})
}

func (replica *Replica) logDivergence() {
	replica.logger.Error("replica is stopped because a majority of its group has another state; " +
		"stop the node, move its data directory aside and restart it, or replace the node")
}
