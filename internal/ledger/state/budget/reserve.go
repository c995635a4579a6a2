package budget

import (
	"github.com/RoaringBitmap/roaring/v2"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const (
	// MaxDecisionGroupCount and maxSequence let a hold's ID fit in 64 bits. At a
	// million transactions a second, a group's sequence numbers last 570 years.
	MaxDecisionGroupCount = 1 << 10
	sequenceBitCount      = 54
	maxSequence           = 1<<sequenceBitCount - 1
)

// hold is the allowance that one transaction has reserved on the shard.
type hold struct {
	// record is the Reserve command, with the admitted patients as its set.
	record   *statev1.Reserve
	admitted patient.PackedSet
	// admittedSHA256 is the hash of record.PatientSet, if record.StoresDelta is set.
	admittedSHA256 []byte
	// deferredDebit is set if a prepayment has listed the hold's debit.
	deferredDebit *balanceChange
	// indexPosition belongs to the shard's holdIndex.
	indexPosition int
}

func newHold(record *statev1.Reserve, admitted patient.PackedSet) *hold {
	return &hold{record: record, admitted: admitted}
}

func (held *hold) getKey() uint64 {
	return makeHoldKey(held.record.Id.GetDecisionGroup(), held.record.Id.GetSequence())
}

func makeHoldKey(decisionGroup uint32, sequence uint64) uint64 {
	return uint64(decisionGroup)<<sequenceBitCount | sequence
}

// reserveBudget holds the cost on each named patient whose budget covers it, and
// returns those patients.
func (shard *Shard) reserveBudget(command *statev1.Reserve) *statev1.ShardResult {
	held, result := shard.addHold(command)
	if held != nil {
		result = held.describeAdmitted()
	}
	return result
}

// addHold returns the command's hold, which may exist already, or else the result of a command that changed nothing.
func (shard *Shard) addHold(command *statev1.Reserve) (*hold, *statev1.ShardResult) {
	decisionGroup, sequence := command.Id.GetDecisionGroup(), command.Id.GetSequence()
	if decisionGroup >= MaxDecisionGroupCount || sequence > maxSequence {
		return nil, reject(apierror.InvalidArgument, "decision_group %d or sequence %d is out of range", decisionGroup, sequence)
	}
	key := makeHoldKey(decisionGroup, sequence)
	if existing := shard.holds.Get(key); existing != nil {
		return existing, nil
	}
	// No decision will ever arrive for a hold that is taken after its decision.
	if shard.getCursor(decisionGroup).isDecided(sequence) {
		return nil, reject(apierror.Stale, "transaction %d of decision group %d is already decided", sequence, decisionGroup)
	}
	buffer := namedSetBuffers.Get().(*[]byte)
	defer namedSetBuffers.Put(buffer)
	named, result := shard.decodeNamedSet(command, buffer)
	if result != nil {
		return nil, result
	}
	if !named.IsWithinShard(shard.id) || !named.IsEmpty() && int(patient.GetSlot(named.GetMaximum())) >= len(shard.remainingUnits) {
		unknown := named.Unpack()
		firstIndex := uint64(patient.MakeIndex(shard.id, 0))
		unknown.RemoveRange(firstIndex, firstIndex+uint64(len(shard.remainingUnits)))
		return nil, reject(apierror.UnknownPatient, "patient_set has index %d, which is not enrolled on shard %d", unknown.Minimum(), shard.id)
	}

	if rejection := shard.supersedeOtherTry(command); rejection != nil {
		return nil, rejection
	}

	allExcluded := shard.selectExcludedPatients(command.CostUnits)
	added, excluded := newHold(command, named), named.ListCommonMembers(allExcluded)
	if named.HasRuns() {
		// The library decides which runs remain, and the admitted set's bytes are part of the log's outcome.
		added.admitted = named.Subtract(allExcluded)
	} else if len(excluded) > 0 {
		added.admitted = patient.OpenPackedSet(named.EncodeWithout(excluded))
	}
	if belowFloor := shard.listBelowFloor(added); len(belowFloor) > 0 {
		added.admitted, excluded = patient.OpenPackedSet(added.admitted.EncodeWithout(belowFloor)), append(excluded, belowFloor...)
	}
	denied := shard.debitHold(added)
	if command.FloorUnits, command.FloorBillionths = nil, nil; command.CountsExhausted {
		lacking := shard.omitDuplicates(denied)
		command.ExhaustedCount = shard.countExhausted(lacking, named.CountMembers(), command.CostUnits)
		if shard.hasFifthVersion() {
			command.HeldCount = uint64(len(lacking)) - command.ExhaustedCount
			command.ExhaustedCount += shard.countAwaitingPatients(excluded)
		}
	}
	// The hold's set shares memory with its record, and never with buffer.
	if command.StoresDelta || len(excluded)+len(denied) > 0 {
		command.PatientSet = added.admitted.EncodeWithout(denied)
		named = patient.OpenPackedSet(command.PatientSet)
	}
	if added.admitted = named; added.deferredDebit != nil {
		added.deferredDebit.held = named
	}
	shard.holds.Set(key, added)
	shard.holdIndex.addHold(added, &shard.batchBuffer)
	if shard.observeHold != nil {
		shard.observeHold(command)
	}
	if command.StoresDelta {
		if len(excluded) > 0 {
			denied = roaring.Or(patient.NewSet(denied...), patient.NewSet(excluded...)).ToArray()
		}
		shard.addRoundHold(added, denied)
	}
	return added, nil
}

// supersedeOtherTry keeps the tries of one direct transaction from competing for a patient's allowance. The
// decision group binds a transaction to one sequence number for good, and a command that is not speculative
// carries that number. So the group has decided that a hold under any other is never charged.
func (shard *Shard) supersedeOtherTry(command *statev1.Reserve) (rejection *statev1.ShardResult) {
	switch size := len(command.TransactionDigest); {
	case size == 0:
		return nil
	case size != TransactionDigestSize:
		return reject(apierror.InvalidArgument, "transaction_digest has %d bytes, expected %d", size, TransactionDigestSize)
	}
	other := shard.holdIndex.byTransaction[transactionDigest(command.TransactionDigest)]
	if other != nil && command.Speculative {
		return reject(apierror.Conflict, "the transaction has a hold with sequence %d", other.record.Id.GetSequence())
	}
	shard.releaseHold(other)
	return nil
}
