package decision

import (
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/sequenceset"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// For a small direct transaction, a coordinator of version 2 takes steps 1 and 2 of the package comment in parallel,
// and omits step 3. Its commands are in stored logs, and arrive during a rolling upgrade.
//
// Its coordinator has a grant of sequence numbers, so it can reserve before the transaction is open. A granted
// number is undecided, and so holds the floor, until an opening names it or the grant expires. Every hold
// therefore gets a decision, even if its opening is lost.
//
// The opening records a presumption: that every shard admits every named patient. If all do, the coordinator
// answers the caller, and confirms the presumption with a later command. Until then the group does not know
// whether the holds exist, so it accepts no commit; nor whether the caller has seen the presumed set, so it
// accepts no Admit that leaves a shard out. Only the coordinator that presumed may retract.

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

// claimSequence removes sequence from its grant, and reports whether a grant had it. The caller must then open
// or abort it.
func (group *Group) claimSequence(sequence uint64) bool {
	// At most one grant matches, so the order has no effect.
	for grant := range group.grants.IterateUnordered() {
		if sequenceset.Contains(grant.FirstSequence, grant.UnopenedBitmap, sequence) {
			sequenceset.Remove(grant.FirstSequence, grant.UnopenedBitmap, sequence)
			group.grants.Set(grant.FirstSequence, grant)
			if isExhausted(grant) {
				group.grants.Delete(grant.FirstSequence)
			}
			return true
		}
	}
	return false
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

// openPresumed handles an opening whose sequence number it has claimed.
func (group *Group) openPresumed(command *statev1.OpenTransaction) *statev1.DecisionResult {
	sequence := command.Presumption.Sequence
	if result := group.checkOpening(command); result != nil {
		group.releaseOnShards(command.Shards, &statev1.ShardDecision{Sequence: sequence})
		group.markDecided(sequence)
		return result
	}
	transaction := group.addDirectTransaction(command, &statev1.Reservation{
		Sequence: sequence, Shards: command.Shards, Presumed: command.Presumption.Patients,
	})
	return &statev1.DecisionResult{Outcome: transaction.Outcome, OpenedAsPresumed: true}
}

func validatePresumption(command *statev1.OpenTransaction) *statev1.DecisionResult {
	if len(command.Shards) == 0 || !slices.EqualFunc(command.Presumption.Patients, command.Shards, isOfShard) {
		return reject(apierror.InvalidArgument, "presumption needs one patient set for each of shards %v", command.Shards)
	}
	if rejection := validateShards(command.Shards); rejection != nil {
		return rejection
	}
	_, rejection := countAdmitted(command.Presumption.Patients, command.Shards)
	return rejection
}

func isOfShard(patients *statev1.ShardPatients, shard uint32) bool { return patients.Shard == shard }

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

func (group *Group) reportPresumptions(command *statev1.ReportPresumptions) *statev1.DecisionResult {
	for _, report := range command.Reports {
		group.applyReport(MakeTransactionSubject(report.Id), report)
	}
	return &statev1.DecisionResult{}
}

// applyReport ignores a nil report, and one whose presumption does not stand.
func (group *Group) applyReport(named subject, report *statev1.PresumptionReport) {
	if report == nil {
		return
	}
	key := makeSubjectKey(named)
	transaction := group.transactions.Get(key)
	if len(transaction.GetReservation().GetPresumed()) == 0 || transaction.Reservation.Sequence != report.Sequence {
		return
	}
	if report.Confirmed {
		admitPresumed(transaction)
	}
	transaction.Reservation.Presumed = nil
	group.transactions.Set(key, transaction)
}

// admitPresumed makes the presumed set the admitted one.
func admitPresumed(transaction *statev1.TransactionRecord) {
	outcome, reservation := transaction.Outcome, transaction.Reservation
	var patientCount uint64
	for _, presumed := range reservation.Presumed {
		patientCount += patient.OpenPackedSet(presumed.PatientSet).CountMembers()
	}
	outcome.State, outcome.NamedCount, outcome.AdmittedCount = stateReserved, patientCount, patientCount
	reservation.Admitted, reservation.Presumed = reservation.Presumed, nil
}
