package decision

import (
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// When a command applies, the logical clock is behind by the time since the last AdvanceClock, which after an
// election is the whole outage. So from version 3, the timeout of a transaction, lease or staged blob, and from
// version 4 that of a grant, starts only at the next step of the clock. Until then its record has awaits_clock.

// advanceClock is the only cause of expiry, which makes expiry an ordinary
// entry of the log, ordered against every commit.
func (group *Group) advanceClock(command *statev1.AdvanceClock) *statev1.DecisionResult {
	if command.NowMs > group.nowMs && group.hasThirdVersion() {
		group.startTimeouts(command.NowMs - group.nowMs)
		stallMs := command.NowMs - group.nowMs
		if group.versionCache.HasEntered(group.store, clusterversion.Fourth) {
			// The step may include idle time from before the queued decisions.
			stallMs = min(stallMs, maxStallStepMs)
		}
		group.extendStalls(stallMs)
	}
	group.nowMs = max(group.nowMs, command.NowMs)
	group.expireLeases()
	group.expireTransactions()
	group.expireGrants()
	group.expireStagedBlobs()
	return &statev1.DecisionResult{}
}

// NeedsStep reports whether an AdvanceClock to nowMs has a purpose: to start or end a timeout, or to age a transaction
// or a queue of decisions. A leader proposes no other, so the clock of an idle group stands still, and then catches up.
func (group *Group) NeedsStep(nowMs uint64) bool {
	for shard := range group.queues {
		if len(group.queues[shard].decisions) > 0 {
			return true
		}
	}
	// Before version 4, some timeouts start at the clock's current value.
	return !group.versionCache.HasEntered(group.store, clusterversion.Fourth) || group.transactions.Len() > 0 ||
		hasDueTimeout(group.grants, nowMs) || hasDueTimeout(group.leases, nowMs) || hasDueTimeout(group.stagedBlobs, nowMs)
}

type timedRecord interface {
	GetAwaitsClock() bool
	GetDeadlineMs() uint64
}

func hasDueTimeout[Record timedRecord](table *statestore.Table[uint64, Record], nowMs uint64) bool {
	for record := range table.IterateUnordered() {
		if record.GetAwaitsClock() || record.GetDeadlineMs() <= nowMs {
			return true
		}
	}
	return false
}

func (group *Group) hasThirdVersion() bool {
	return group.versionCache.HasEntered(group.store, clusterversion.Third)
}

// startTimeouts adds stepMs to each deadline that awaits the clock.
func (group *Group) startTimeouts(stepMs uint64) {
	for _, transaction := range group.transactions.Select((*statev1.TransactionRecord).GetAwaitsClock) {
		transaction.OpenMs, transaction.DeadlineMs, transaction.AwaitsClock = transaction.OpenMs+stepMs, transaction.DeadlineMs+stepMs, false
		group.transactions.Set(makeSubjectKey(transaction.Outcome), transaction)
	}
	for _, grant := range group.grants.Select((*statev1.SequenceGrant).GetAwaitsClock) {
		grant.DeadlineMs, grant.AwaitsClock = grant.DeadlineMs+stepMs, false
		group.grants.Set(grant.FirstSequence, grant)
	}
	for _, lease := range group.leases.Select((*statev1.LeaseRecord).GetAwaitsClock) {
		lease.DeadlineMs, lease.AwaitsClock = lease.DeadlineMs+stepMs, false
		group.leases.Set(lease.Incarnation, lease)
	}
	for _, staged := range group.stagedBlobs.Select((*statev1.StagedBlobRecord).GetAwaitsClock) {
		staged.DeadlineMs, staged.AwaitsClock = staged.DeadlineMs+stepMs, false
		group.stagedBlobs.Set(staged.Blob.Id, staged)
	}
}

// hasFifthVersion reports whether commands have the logic of cluster version 5.
func (group *Group) hasFifthVersion() bool {
	return group.versionCache.HasEntered(group.store, clusterversion.Fifth)
}
