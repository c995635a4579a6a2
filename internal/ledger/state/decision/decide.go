package decision

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// admitPatients records shards' answers to Reserve. A shard always repeats its first
// answer, so concurrent coordinators of one transaction cannot disagree on it.
func (group *Group) admitPatients(command *statev1.Admit) *statev1.DecisionResult {
	group.applyReport(command.Subject, command.Report)
	key := makeSubjectKey(command.Subject)
	transaction := group.transactions.Get(key)
	if transaction == nil {
		return group.rejectEnded(command.Subject)
	}
	outcome, reservation := transaction.Outcome, transaction.Reservation
	if command.Final && len(command.AnsweredShards) < len(reservation.Presumed) {
		return reject(apierror.Unavailable, "%s may be reserved on shards %v, of which only %v answered",
			describeSubject(outcome), reservation.Shards, command.AnsweredShards)
	}
	if outcome.State == stateOpen {
		patientCounts, rejection := countAdmitted(command.Admitted, reservation.Shards)
		if rejection != nil {
			return rejection
		}
		for offset, answer := range command.Admitted {
			if position, found := findShardPatients(reservation.Admitted, answer.Shard); !found {
				reservation.Admitted = slices.Insert(reservation.Admitted, position, answer)
				outcome.AdmittedCount += patientCounts[offset]
			}
		}
		if command.Final {
			outcome.State, outcome.NamedCount, reservation.Presumed = stateReserved, command.NamedCount, nil
		}
		group.transactions.Set(key, transaction)
		if command.Final && group.pauseIfDepleted(transaction, command.Exhaustion) {
			return group.rejectEnded(command.Subject)
		}
	}
	if !command.Final {
		return &statev1.DecisionResult{}
	}
	if len(command.AnsweredShards) > 0 && slices.EqualFunc(reservation.Admitted, command.AnsweredShards, isOfShard) {
		return &statev1.DecisionResult{Outcome: outcome, AdmittedAsAnswered: true}
	}
	return describeTransaction(transaction)
}

// countAdmitted validates the shards' answers and returns the size of each.
func countAdmitted(answers []*statev1.ShardPatients, openedShards []uint32) ([]uint64, *statev1.DecisionResult) {
	patientCounts := make([]uint64, len(answers))
	for offset, answer := range answers {
		if _, found := slices.BinarySearch(openedShards, answer.Shard); !found {
			return nil, reject(apierror.InvalidArgument, "shard %d is not among the transaction's shards %v", answer.Shard, openedShards)
		}
		if IsAdmittedByHash(answer) {
			if rejection := validateHashedAnswer(answer); rejection != nil {
				return nil, rejection
			}
			patientCounts[offset] = answer.PatientCount
			continue
		}
		admitted, err := patient.ParsePackedSet(answer.PatientSet)
		if err != nil {
			return nil, reject(apierror.InvalidArgument, "patient_set of shard %d: %v", answer.Shard, err)
		}
		if !admitted.IsWithinShard(answer.Shard) {
			return nil, reject(apierror.InvalidArgument, "patient_set of shard %d has patients of other shards", answer.Shard)
		}
		patientCounts[offset] = admitted.CountMembers()
	}
	return patientCounts, nil
}

func findShardPatients(sorted []*statev1.ShardPatients, shard uint32) (position int, found bool) {
	return slices.BinarySearchFunc(sorted, shard, func(element *statev1.ShardPatients, shard uint32) int {
		return cmp.Compare(element.Shard, shard)
	})
}

// commitTransaction charges the admitted patients, less the uncharged ones, at a cost no
// higher than the reserved one. It cannot name a patient outside the holds.
func (group *Group) commitTransaction(command *statev1.Commit) *statev1.DecisionResult {
	group.applyReport(command.Subject, command.Report)
	transaction := group.transactions.Get(makeSubjectKey(command.Subject))
	if transaction == nil {
		return group.repeatCommit(command)
	}
	outcome, reservation := transaction.Outcome, transaction.Reservation
	if outcome.State != stateReserved {
		rejection := reject(apierror.Stale, "%s has no reservation to commit", describeSubject(outcome))
		if len(reservation.Presumed) > 0 {
			rejection.Outcome, rejection.Reservation = outcome, reservation
		}
		return rejection
	}
	if (outcome.GetAttempt() != nil) != (command.Round != nil) {
		return reject(apierror.InvalidArgument, "round must be set for an attempt, and only for an attempt")
	}
	if rejection := group.checkRoundManifest(command.Round); rejection != nil {
		return rejection
	}
	if rejection := group.checkCommitPolicies(command.CostUnits, reservation.CostUnits); rejection != nil {
		return rejection
	}
	costUnits, rejection := getActualCosts(command.CostUnits, reservation.CostUnits)
	if rejection != nil {
		return rejection
	}
	blobs := append(getSealedSumBlobs(command.Round), command.Round.GetSurvivors(), command.StagedUnchargedPatientSet)
	if rejection := group.checkStaged(blobs...); rejection != nil {
		return rejection
	}
	encodedUncharged := command.UnchargedPatientSet
	if !isEmptyBlob(command.StagedUnchargedPatientSet) {
		encodedUncharged = group.readBlob(command.StagedUnchargedPatientSet)
	}
	unchargedByShard, unchargedCount, rejection := splitUncharged(encodedUncharged, reservation, command.CheckedSets)
	if rejection != nil {
		return rejection
	}
	if unchargedCount > 0 && command.Round == nil && (transaction.Sampled || command.Sampled) && group.hasThirdVersion() {
		return reject(apierror.InvalidArgument, "uncharged_patients is not empty, and sampling_rate is below 1: "+
			"the lower cost holds only if every admitted patient pays it, sampled or not; commit again without uncharged patients")
	}

	// Every check has passed.
	group.claimBlobs(blobs...)
	group.deleteBlobs(command.StagedUnchargedPatientSet)
	outcome.State = stateCommitted
	outcome.CostUnits = costUnits
	outcome.ChargedCount = outcome.AdmittedCount - unchargedCount
	outcome.ChargesSha256 = hashCharges(reservation.Admitted, unchargedByShard)
	if round := command.Round; round != nil {
		outcome.Certificate, outcome.RosterClientCount, outcome.SurvivorCount = round.Certificate, round.RosterClientCount, round.SurvivorCount
		group.recordRoundCommit(group.studies.Get(outcome.GetAttempt().Study), round, costUnits)
	}
	group.recordDecision(transaction, unchargedByShard, command.RequestDigest)
	group.recordAccess(transaction, unchargedByShard, command)
	return &statev1.DecisionResult{Outcome: outcome}
}

// repeatCommit answers a commit of a transaction that is not undecided.
func (group *Group) repeatCommit(command *statev1.Commit) *statev1.DecisionResult {
	record := group.findHistory(command.Subject)
	if !IsCharged(record.GetOutcome().GetState()) {
		return group.rejectEnded(command.Subject)
	}
	if !group.matchesDigest(command.Subject, record.CommitDigest, command.RequestDigest) {
		return reject(apierror.Conflict, "%s was already committed with a different request", describeSubject(command.Subject))
	}
	return &statev1.DecisionResult{Outcome: record.Outcome}
}

// getActualCosts returns one cost for each reserved cost. A policy that was
// denied stays at zero, and one that was admitted is never charged zero.
func getActualCosts(requestedUnits, reservedUnits []uint64) ([]uint64, *statev1.DecisionResult) {
	actualUnits := slices.Clone(reservedUnits)
	for policyID, reserved := range reservedUnits {
		requested := accounting.GetUnits(requestedUnits, policyID)
		if reserved == 0 || requested == 0 {
			continue
		}
		if requested > reserved {
			return nil, reject(apierror.InvalidArgument, "mechanism costs %d units under policy %d, above the reserved %d",
				requested, policyID, reserved)
		}
		actualUnits[policyID] = requested
	}
	return actualUnits, nil
}

// splitUncharged divides a patient set by shard, and checks that it was admitted.
func splitUncharged(
	encoded []byte, reservation *statev1.Reservation, checkedSets []*statev1.ShardPatients,
) (map[uint32][]byte, uint64, *statev1.DecisionResult) {
	uncharged, err := patient.ParsePackedSet(encoded)
	if err != nil {
		return nil, 0, reject(apierror.InvalidArgument, "uncharged patients: %v", err)
	}
	unchargedByShard := map[uint32][]byte{}
	for shard, shardUncharged := range uncharged.SplitByShard() {
		if rejection := checkUncharged(shard, shardUncharged, reservation.Admitted, checkedSets); rejection != nil {
			return nil, 0, rejection
		}
		unchargedByShard[shard] = shardUncharged.Encode()
	}
	return unchargedByShard, uncharged.CountMembers(), nil
}

// hashCharges returns the SHA-256 of, for each admitted shard in order: the
// shard, the lengths of its admitted and uncharged sets (each 4 bytes,
// big-endian), and the two sets. A set that is admitted by hash has the length
// zero, and its hash stands for it.
func hashCharges(admitted []*statev1.ShardPatients, unchargedByShard map[uint32][]byte) []byte {
	hash := sha256.New()
	for _, answer := range admitted {
		uncharged := unchargedByShard[answer.Shard]
		var header [12]byte
		binary.BigEndian.PutUint32(header[0:], answer.Shard)
		binary.BigEndian.PutUint32(header[4:], uint32(len(answer.PatientSet)))
		binary.BigEndian.PutUint32(header[8:], uint32(len(uncharged)))
		hash.Write(header[:])
		hash.Write(answer.PatientSet)
		hash.Write(answer.PatientSetSha256)
		hash.Write(uncharged)
	}
	return hash.Sum(nil)
}

func (group *Group) abortTransaction(command *statev1.Abort) *statev1.DecisionResult {
	transaction, found := group.findTransaction(command.Subject)
	if !found || IsCharged(transaction.Outcome.State) {
		return group.rejectEnded(command.Subject)
	}
	if transaction.Reservation != nil {
		transaction.Outcome.Detail = command.Detail
		group.endWithoutCharge(transaction, stateAborted, command.Reason)
		group.recordAccess(transaction, nil, command)
	}
	return &statev1.DecisionResult{Outcome: transaction.Outcome}
}

func (group *Group) expireTransactions() {
	isExpired := func(transaction *statev1.TransactionRecord) bool { return transaction.DeadlineMs <= group.nowMs }
	for _, transaction := range group.transactions.Select(isExpired) {
		group.endWithoutCharge(transaction, stateExpired, "the deadline passed")
		group.recordAccess(transaction, nil, nil)
	}
}

func (group *Group) endWithoutCharge(transaction *statev1.TransactionRecord, state pomonav1.OutcomeState, reason string) {
	if len(transaction.Reservation.Presumed) > 0 {
		// The caller may have seen the presumed set, so the access log must have it.
		admitPresumed(transaction)
	}
	transaction.Outcome.State, transaction.Outcome.Reason = state, reason
	group.recordFailure(transaction.Outcome)
	group.recordDecision(transaction, nil, nil)
}

// recordDecision makes the transaction's outcome final, and queues it for every shard
// that may have a hold. Only a shard in the admitted set of a commit charges.
func (group *Group) recordDecision(transaction *statev1.TransactionRecord, unchargedByShard map[uint32][]byte, commitDigest []byte) {
	outcome, reservation := transaction.Outcome, transaction.Reservation
	fullCharge := &statev1.ShardDecision{Sequence: reservation.Sequence, CostUnits: outcome.CostUnits}
	for _, shard := range reservation.Shards {
		decision := fullCharge
		if _, isAdmitted := findShardPatients(reservation.Admitted, shard); !isAdmitted || outcome.State != stateCommitted {
			decision = &statev1.ShardDecision{Sequence: reservation.Sequence}
		} else if uncharged := unchargedByShard[shard]; uncharged != nil {
			decision = &statev1.ShardDecision{Sequence: reservation.Sequence, CostUnits: outcome.CostUnits, UnchargedPatientSet: uncharged}
		}
		group.queues[shard].addDecision(decision)
	}
	record := &pomonav1.AuditRecord{Outcome: outcome, RequestDigest: transaction.RequestDigest, CommitDigest: commitDigest}
	subject := outcome.Subject
	group.redactKey(outcome)
	group.appendHistory(group.saltDigests(record))
	outcome.Subject = subject
	group.removeTransaction(transaction)
}

func (group *Group) removeTransaction(transaction *statev1.TransactionRecord) {
	group.transactions.Delete(makeSubjectKey(transaction.Outcome))
	group.addUndecidedCount(transaction.Outcome, -1)
	group.markDecided(transaction.Reservation.Sequence)
}

func (group *Group) markDecided(sequence uint64) {
	delete(group.undecided, sequence)
	for group.floorSequence < group.nextSequence && !group.isUndecided(group.floorSequence) {
		group.floorSequence++
	}
}

func (group *Group) isUndecided(sequence uint64) bool {
	_, found := group.undecided[sequence]
	return found
}
