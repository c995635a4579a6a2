package budget

import (
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// enrollBeforeFourthVersion is [declarationBatch.enrollDigests] for a shard below version 4. See frozen_declaration.go.
func (batch *declarationBatch) enrollBeforeFourthVersion(command *statev1.Enroll, digests []patient.Digest) {
	shard, policy, response := batch.shard, command.Policy, batch.result.Enrollment
	isThirdVersion := shard.hasThirdVersion()
	hasPriorSpend := len(command.PriorSpendUnits) > 0
	var declarer *hospital
	if command.MergesPriorSpend && hasPriorSpend && !isThirdVersion {
		declarer = modifyHospital(shard.declarers, command.Hospital)
	}
	gapUnits, isRestored := shard.computeGapUnits(policy)
	_, hasEarlyWithdrawals := shard.store.Get([]byte(earlyWithdrawalKey))
	for position, digest := range digests {
		// From version 3, a hospital's prior spend is in value, and priorSpendUnits is zero.
		var priorSpendUnits uint64
		var value *statev1.PriorSpendValue
		if hasPriorSpend {
			priorSpendUnits = command.PriorSpendUnits[position]
		}
		if isThirdVersion && command.MergesPriorSpend && priorSpendUnits > 0 {
			value, priorSpendUnits = &statev1.PriorSpendValue{
				Hospital: command.Hospital, Units: priorSpendUnits, Order: policy.Order, Shared: command.SharesPriorSpend,
			}, 0
		}
		slot, found := shard.directory.findSlot(digest)
		if !found {
			slot = shard.addSlot(digest, policy, priorSpendUnits)
			response.EnrolledCount++
			if declarer != nil && priorSpendUnits > 0 {
				declarer.patients.Add(patient.MakeIndex(shard.id, slot))
			}
			var lostValues []*statev1.PriorSpendValue
			if isRestored {
				lostValues = shard.readLostPatient(digest).PriorSpendValues
			}
			shard.declareFirstValues(patient.MakeIndex(shard.id, slot), value, lostValues)
			if isRestored || hasEarlyWithdrawals {
				shard.coverNewPatient(slot, digest, gapUnits)
			}
		} else if isThirdVersion {
			shard.recordSourceHospitals(patient.MakeIndex(shard.id, slot), command.Hospital)
		}
		isConflict := shard.policyIDs[slot] != uint8(policy.Id)
		switch {
		case !command.MergesPriorSpend:
			isConflict = isConflict || hasPriorSpend && shard.priorSpendUnits[slot] != priorSpendUnits
		case value != nil:
			isConflict = batch.recordValueAfterMerge(position, slot, value) || isConflict
			isConflict = batch.declareValue(position, slot, value) || isConflict
		case priorSpendUnits > 0:
			isConflict = batch.declareSecondVersionValue(position, slot, declarer, command) || isConflict
		}
		if isConflict {
			response.ConflictPositions = append(response.ConflictPositions, uint32(position))
		}
		response.PatientIndexes[position] = patient.MakeIndex(shard.id, slot)
	}
}

// coverNewPatient applies the gaps to a patient who has just been given a slot.
func (shard *Shard) coverNewPatient(slot uint32, digest patient.Digest, gapUnits uint64) {
	lost, index := shard.readLostPatient(digest), patient.MakeIndex(shard.id, slot)
	if lost.Withdrawn {
		for _, caller := range append(lost.LaterCallers, lost.Caller) {
			shard.withdrawConsent(&statev1.WithdrawConsent{TokenDigest: digest[:], Caller: caller})
		}
	}
	undeclaredUnits := lost.PriorSpendUnits - min(lost.PriorSpendUnits, shard.priorSpendUnits[slot])
	if undeclaredUnits > 0 && shard.hasThirdVersion() {
		// The values' hospitals will declare them again, which must not add to a charge of the gap.
		record := shard.readConvertedPriorSpend(index)
		record.PriorSpend.MinTotalUnits, undeclaredUnits = lost.PriorSpendUnits, 0
		shard.writePriorSpend(index, record)
	}
	shard.chargeGap(slot, accounting.AddUnits(gapUnits, undeclaredUnits))
	if lost.Merge != nil && shard.hasThirdVersion() {
		record := shard.readConvertedPriorSpend(index)
		record.Merge = lost.Merge
		shard.writePriorSpend(index, record)
	} else if lost.Merge != nil {
		// The enrollment's own prior spend is declared next.
		shard.writePriorSpend(index, &statev1.PriorSpendRecord{Merge: lost.Merge})
	}
}
