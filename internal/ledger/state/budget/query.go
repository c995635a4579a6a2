package budget

import (
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// maxListedSlotCount bounds one answer to ListBudgets to about 3 MB.
const maxListedSlotCount = 1 << 18

func (shard *Shard) resolveDigests(query *statev1.Resolve) *statev1.ShardResult {
	digests, err := splitDigests(query.TokenDigests)
	if err != nil {
		return reject(apierror.InvalidArgument, "%v", err)
	}
	response := &pomonav1.ResolvePatientsResponse{PatientIndexes: make([]patient.Index, len(digests))}
	for position, digest := range digests {
		var found bool
		if response.PatientIndexes[position], found = shard.findPatient(digest, query.Hospital); !found {
			response.UnknownPositions = append(response.UnknownPositions, uint32(position))
		}
	}
	return &statev1.ShardResult{Resolution: response}
}

func (shard *Shard) getBalance(query *statev1.GetBalance) *statev1.ShardResult {
	index, rejection := shard.findOnePatient(query.TokenDigest, query.Hospital)
	if rejection != nil {
		return rejection
	}
	slot := patient.GetSlot(index)
	policyID := shard.policyIDs[slot]
	balance := &statev1.Balance{
		PatientIndex:     index,
		Policy:           shard.policies[policyID],
		RemainingUnits:   shard.readBalance(index),
		ConsentWithdrawn: shard.withdrawn.Contains(index),

		UnrestatedHospitals: shard.listUnrestatedHospitals(index),
	}
	for _, held := range shard.holdIndex.listHolds(index) {
		balance.Holds = append(balance.Holds,
			&statev1.PatientHold{Id: held.record.Id, HeldUnits: held.record.CostUnits[policyID], Study: held.record.Study})
	}
	balance.ExcessPriorSpendUnits, balance.PriorSpendUnbounded = shard.readExcess(index)
	if query.IncludeStatement {
		// Every charge is at least one unit, so a patient who has only prior spend is in no study's charge log.
		var studies []*statev1.ChargingStudyRecord
		if balance.RemainingUnits+shard.priorSpendUnits[slot] != balance.Policy.CapacityUnits {
			studies = shard.studies.SelectAll()
		}
		balance.Statement, balance.UnreadStudies = shard.readStatement(index, studies)
		balance.Statement.RestoreUnits, balance.UnchargedRestoreUnits = shard.sumRestoreUnits(slot), shard.readUnchargedShare(slot)
	}
	return &statev1.ShardResult{Balance: balance}
}

func (shard *Shard) listBudgets(query *pomonav1.ListBudgetsRequest) *statev1.ShardResult {
	patientCount := uint32(len(shard.remainingUnits))
	slotCount := query.SlotCount
	if slotCount == 0 || slotCount > maxListedSlotCount {
		slotCount = maxListedSlotCount
	}
	firstSlot := min(query.FirstSlot, patientCount)
	endSlot := min(firstSlot+slotCount, patientCount)

	heldUnits := make([]uint64, endSlot-firstSlot)
	for held := range shard.holds.IterateUnordered() {
		iterator := held.admitted.Unpack().Iterator()
		iterator.AdvanceIfNeeded(patient.MakeIndex(shard.id, min(firstSlot, patient.MaxSlotCount-1)))
		for iterator.HasNext() {
			slot := patient.GetSlot(iterator.Next())
			if slot < firstSlot || slot >= endSlot {
				break
			}
			heldUnits[slot-firstSlot] += held.record.CostUnits[shard.policyIDs[slot]]
		}
	}
	remainingUnits := shard.readBalances(int(firstSlot), int(endSlot))
	shard.visitUnrestatedSlots(firstSlot, endSlot, func(slot uint32) {
		heldUnits[slot-firstSlot], remainingUnits[slot-firstSlot] = heldUnits[slot-firstSlot]+remainingUnits[slot-firstSlot], 0
	})
	withdrawn, firstIndex := patient.NewSet(), uint64(patient.MakeIndex(shard.id, 0))
	withdrawn.AddRange(firstIndex+uint64(firstSlot), firstIndex+uint64(endSlot))
	withdrawn.And(shard.withdrawn)
	return &statev1.ShardResult{Budgets: &pomonav1.ListBudgetsResponse{
		PolicyIds:      shard.policyIDs[firstSlot:endSlot],
		RemainingUnits: remainingUnits,
		HeldUnits:      heldUnits,
		PatientCount:   patientCount,
		HoldCount:      uint32(shard.holds.Len()),

		WithdrawnPatientSet: patient.EncodeSet(withdrawn),
		RetiredPatientSet:   shard.encodeRetiredSet(firstSlot, endSlot),
	}}
}
