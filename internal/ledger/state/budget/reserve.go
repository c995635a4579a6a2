package budget

import (
	"math"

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

	// maxFilteredCount is the size up to which a hold has a useful filter.
	maxFilteredCount = 16
)

// hold is the allowance that one transaction has reserved on the shard.
type hold struct {
	// record is the Reserve command, with the admitted patients as its set.
	record   *statev1.Reserve
	admitted patient.PackedSet
	// filter has the bit of each admitted patient, and possibly others. A budget
	// read visits every hold, and most are of a few patients.
	filter uint64
}

func getFilterBit(index patient.Index) uint64 { return 1 << (index % 64) }

func newHold(record *statev1.Reserve, admitted patient.PackedSet) *hold {
	created := &hold{record: record, admitted: admitted, filter: math.MaxUint64}
	if admitted.CountMembers() <= maxFilteredCount {
		created.filter = 0
		buffer := make([]patient.Index, 0, maxFilteredCount)
		for batch := range admitted.IterateBatches(&buffer) {
			for _, index := range batch {
				created.filter |= getFilterBit(index)
			}
		}
	}
	return created
}

func (held *hold) containsPatient(index patient.Index) bool {
	return held.filter&getFilterBit(index) != 0 && held.admitted.Contains(index)
}

func makeHoldKey(decisionGroup uint32, sequence uint64) uint64 {
	return uint64(decisionGroup)<<sequenceBitCount | sequence
}

// reserve holds the cost on each named patient who has room for it, and
// returns those patients.
func (shard *Shard) reserve(command *statev1.Reserve) *statev1.ShardResult {
	decisionGroup, sequence := command.Id.GetDecisionGroup(), command.Id.GetSequence()
	if decisionGroup >= MaxDecisionGroupCount || sequence > maxSequence {
		return reject(apierror.InvalidArgument, "decision_group %d or sequence %d is out of range", decisionGroup, sequence)
	}
	key := makeHoldKey(decisionGroup, sequence)
	if existing := shard.holds.Get(key); existing != nil {
		return &statev1.ShardResult{AdmittedPatientSet: existing.record.PatientSet}
	}
	// No decision will ever arrive for a hold that is taken after its decision.
	if shard.getCursor(decisionGroup).isDecided(sequence) {
		return reject(apierror.Stale, "transaction %d of decision group %d is already decided", sequence, decisionGroup)
	}
	named, err := patient.ParsePackedSet(command.PatientSet)
	if err != nil {
		return reject(apierror.InvalidArgument, "patient_set: %v", err)
	}
	if !named.IsWithinShard(shard.id) || !named.IsEmpty() && int(patient.GetSlot(named.GetMaximum())) >= len(shard.remainingUnits) {
		unknown := named.Unpack()
		firstIndex := uint64(patient.MakeIndex(shard.id, 0))
		unknown.RemoveRange(firstIndex, firstIndex+uint64(len(shard.remainingUnits)))
		return reject(apierror.UnknownPatient, "patient_set has index %d, which is not enrolled on shard %d", unknown.Minimum(), shard.id)
	}

	// The hold's set shares memory with its record.
	held := named
	if admitted := shard.debit(named.Subtract(shard.withdrawn), command.CostUnits); admitted.CountMembers() != named.CountMembers() {
		command.PatientSet = admitted.Encode()
		held = patient.OpenPackedSet(command.PatientSet)
	}
	shard.holds.Set(key, newHold(command, held))
	return &statev1.ShardResult{AdmittedPatientSet: command.PatientSet}
}
