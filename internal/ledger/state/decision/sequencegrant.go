package decision

import (
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/sequenceset"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// A coordinator with a grant of sequence numbers reserves a small direct transaction on the shards first. One command
// then opens the transaction and records its admitted set, which saves one commit in sequence.
//
// Every hold gets a decision, even if its opening is lost: a granted number is undecided, and so holds the floor,
// until an opening names it or the grant expires. No caller sees a hold before the group has recorded it, so the
// group may abort an unopened number at any time.

const (
	// GrantDurationMs is the longest life of a hold whose opening is lost.
	GrantDurationMs = 10_000
	// MaxGrantedCount bounds the sequence numbers of one grant.
	MaxGrantedCount = 8192
	// maxUnopenedCount bounds the sequence numbers of all grants.
	maxUnopenedCount = 1 << 20
)

func (group *Group) grantSequences(command *statev1.GrantSequences) *statev1.DecisionResult {
	count := command.SequenceCount
	if count == 0 || count%8 != 0 || count > MaxGrantedCount || command.ShardCount > patient.MaxShardCount {
		return reject(apierror.InvalidArgument,
			"sequence_count is %d and shard_count %d, expected a multiple of 8 up to %d and at most %d",
			count, command.ShardCount, MaxGrantedCount, patient.MaxShardCount)
	}
	if unopenedCount := len(group.undecided) - group.transactions.Len(); unopenedCount >= maxUnopenedCount {
		return reject(apierror.Overloaded, "decision group %d has %d unopened sequence numbers", group.id, unopenedCount)
	}
	grant := &statev1.SequenceGrant{
		FirstSequence:  group.nextSequence,
		UnopenedBitmap: slices.Repeat([]byte{0xff}, int(count/8)),
		DeadlineMs:     group.nowMs + GrantDurationMs,
		AwaitsClock:    group.versionCache.HasEntered(group.store, clusterversion.Fourth),
	}
	for shard := range command.ShardCount {
		if !group.queues[shard].isFull() {
			grant.Shards = append(grant.Shards, shard)
		}
	}
	for range count {
		group.allocateSequence()
	}
	group.grants.Set(grant.FirstSequence, grant)
	return &statev1.DecisionResult{Grant: grant}
}

func (group *Group) allocateSequence() uint64 {
	group.undecided[group.nextSequence] = struct{}{}
	group.nextSequence++
	return group.nextSequence - 1
}

// findGrant returns the grant in which sequence is unopened, or nil.
func (group *Group) findGrant(sequence uint64) *statev1.SequenceGrant {
	// At most one grant matches, so the order has no effect.
	for grant := range group.grants.IterateUnordered() {
		if sequenceset.Contains(grant.FirstSequence, grant.UnopenedBitmap, sequence) {
			return grant
		}
	}
	return nil
}

// claimSequence removes sequence from its grant, and reports whether a grant had it. The caller must then open
// or abort it.
func (group *Group) claimSequence(sequence uint64) bool {
	grant := group.findGrant(sequence)
	if grant == nil {
		return false
	}
	sequenceset.Remove(grant.FirstSequence, grant.UnopenedBitmap, sequence)
	group.grants.Set(grant.FirstSequence, grant)
	if isExhausted(grant) {
		group.grants.Delete(grant.FirstSequence)
	}
	return true
}

// isExhausted starts from the end, because a coordinator uses a grant in ascending order.
func isExhausted(grant *statev1.SequenceGrant) bool {
	for _, bits := range slices.Backward(grant.UnopenedBitmap) {
		if bits != 0 {
			return false
		}
	}
	return true
}

// openGranted applies an OpenTransaction command that has a GrantedOpening.
func (group *Group) openGranted(command *statev1.DecisionCommand) *statev1.DecisionResult {
	open := command.GetOpenTransaction()
	if rejection := validateShards(open.Shards); rejection != nil {
		return rejection
	}
	sequence, admit := open.Granted.Sequence, open.Granted.Admit
	isClaimed, result := group.claimSequence(sequence), group.checkPolicyVersion(command)
	if result == nil {
		result = group.checkOpening(open)
	}
	switch {
	case result != nil && isClaimed:
		group.abortSequence(sequence, open.Shards)
		return result
	case result != nil:
		return result
	case !isClaimed:
		return describeTransaction(group.addDirectTransaction(open, group.newReservation(open.Shards)))
	}
	// A shard whose queue has filled since the grant may have a hold, so it stays in the reservation.
	transaction := group.addDirectTransaction(open, &statev1.Reservation{Sequence: sequence, Shards: open.Shards})
	if admit == nil {
		return describeTransaction(transaction)
	}
	admit.Subject = MakeTransactionSubject(open.Id)
	transaction.Reservation.Admitted = make([]*statev1.ShardPatients, 0, len(admit.Admitted))
	return group.admitPatients(admit)
}

// abortSequence releases the holds that shards may have under a claimed sequence number.
func (group *Group) abortSequence(sequence uint64, shards []uint32) {
	group.releaseOnShards(shards, &statev1.ShardDecision{Sequence: sequence})
	group.markDecided(sequence)
}

func (group *Group) releaseOnShards(shards []uint32, release *statev1.ShardDecision) {
	for _, shard := range shards {
		group.queues[shard].addDecision(release)
	}
}

func (group *Group) expireGrants() {
	isExpired := func(grant *statev1.SequenceGrant) bool { return grant.DeadlineMs <= group.nowMs }
	for _, grant := range group.grants.Select(isExpired) {
		release := &statev1.ShardDecision{Sequence: grant.FirstSequence, AbortedBitmap: grant.UnopenedBitmap}
		group.releaseOnShards(grant.Shards, release)
		for sequence := range sequenceset.Iterate(grant.FirstSequence, grant.UnopenedBitmap) {
			group.markDecided(sequence)
		}
		group.grants.Delete(grant.FirstSequence)
	}
}
