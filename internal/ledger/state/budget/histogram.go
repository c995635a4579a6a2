package budget

import (
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// HistogramBinCount is the length of AllowanceHistogram.patient_counts.
const HistogramBinCount = 100

// policyTally counts the patients of one policy.
type policyTally struct {
	binUnits, thresholdUnits            uint64
	belowThresholdCount, withdrawnCount uint64
	patientCounts                       [HistogramBinCount]uint64
}

// classifyBalance returns the bin of a balance, and 1 if it is below the threshold or else 0.
func (tally *policyTally) classifyBalance(remainingUnits uint64) (bin, belowThresholdCount uint64) {
	if remainingUnits < tally.thresholdUnits {
		belowThresholdCount = 1
	}
	return min(remainingUnits/tally.binUnits, HistogramBinCount-1), belowThresholdCount
}

func (tally *policyTally) addPatient(remainingUnits uint64) {
	bin, belowThresholdCount := tally.classifyBalance(remainingUnits)
	tally.patientCounts[bin]++
	tally.belowThresholdCount += belowThresholdCount
}

// markWithdrawn moves a patient whom addPatient counted to withdrawnCount.
func (tally *policyTally) markWithdrawn(remainingUnits uint64) {
	bin, belowThresholdCount := tally.classifyBalance(remainingUnits)
	tally.patientCounts[bin]--
	tally.belowThresholdCount -= belowThresholdCount
	tally.withdrawnCount++
}

// getAllowanceHistogram makes one pass over the balances, or over those of one study's cohort. It omits
// the duplicates of merges, whose kept tokens stand for them.
func (shard *Shard) getAllowanceHistogram(query *pomonav1.GetAllowanceHistogramRequest) *statev1.ShardResult {
	var tallies [MaxPolicyCount]*policyTally
	for id, policy := range shard.policies {
		if policy == nil {
			continue
		}
		// Rounding the width up never puts a patient in too high a bin.
		tallies[id] = &policyTally{binUnits: max(1, (policy.CapacityUnits+HistogramBinCount-1)/HistogramBinCount)}
		if id < len(query.ThresholdUnits) {
			tallies[id].thresholdUnits = query.ThresholdUnits[id]
		}
	}
	balances := shard.readBalances(0, len(shard.remainingUnits))
	shard.visitUnrestatedSlots(0, uint32(len(balances)), func(slot uint32) { balances[slot] = 0 })
	isDuplicate := func(slot uint32) bool {
		return balances[slot] == 0 && shard.duplicates.Contains(patient.MakeIndex(shard.id, slot))
	}
	if query.Study == "" {
		for slot := range shard.iteratePatientSlots {
			if !isDuplicate(slot) {
				tallies[shard.policyIDs[slot]].addPatient(balances[slot])
			}
		}
		for iterator := shard.withdrawn.Iterator(); iterator.HasNext(); {
			if slot := patient.GetSlot(iterator.Next()); !isDuplicate(slot) {
				tallies[shard.policyIDs[slot]].markWithdrawn(balances[slot])
			}
		}
	} else if study := shard.studies.Get(query.Study); study != nil {
		shard.visitLatestCohort(study, func(slot uint32) {
			if isDuplicate(slot) {
				return
			}
			tally := tallies[shard.policyIDs[slot]]
			tally.addPatient(balances[slot])
			if shard.withdrawn.Contains(patient.MakeIndex(shard.id, slot)) {
				tally.markWithdrawn(balances[slot])
			}
		})
	}
	response := &pomonav1.GetAllowanceHistogramResponse{}
	for id, tally := range tallies {
		if tally != nil {
			response.Histograms = append(response.Histograms, &pomonav1.AllowanceHistogram{
				PolicyId: uint32(id), PatientCounts: tally.patientCounts[:],
				BelowThresholdCount: tally.belowThresholdCount, WithdrawnCount: tally.withdrawnCount,
			})
		}
	}
	return &statev1.ShardResult{AllowanceHistograms: response}
}

// visitLatestCohort visits each slot that the study's latest settled round charged. In a block that a round of
// cluster version 1 has just folded only the totals remain, so there it visits the slots that any round charged.
func (shard *Shard) visitLatestCohort(study *statev1.ChargingStudyRecord, visit func(slot uint32)) {
	var buffer []patient.Index
	visitMembers := func(charged patient.PackedSet) {
		for batch := range charged.IterateBatches(&buffer) {
			for _, index := range batch {
				visit(patient.GetSlot(index))
			}
		}
	}
	if study.DeltaRoundCount > 0 {
		admitted, uncharged := shard.readLatestSets(study)
		visitMembers(admitted.Subtract(uncharged.Unpack()))
		return
	}
	for block := uint32(0); int(block)*blockSlotCount < len(shard.remainingUnits); block++ {
		key := statestore.AppendIntegerKey(makeStudyKey(recentChargePrefix, study, block), study.RoundCount)
		if encoded, found := shard.store.Get(key); found {
			charged, _ := shard.decodeRecentCharge(key, encoded)
			visitMembers(charged)
		} else if isFoldDue(study, block) {
			shard.visitFoldedSlots(study, block, visit)
		}
	}
}

func (shard *Shard) visitFoldedSlots(study *statev1.ChargingStudyRecord, block uint32, visit func(slot uint32)) {
	for firstSlot := block * blockSlotCount; firstSlot < (block+1)*blockSlotCount; firstSlot += segmentSlotCount {
		var totals [segmentSlotCount]studyTotal
		shard.addStoredTotals(study, firstSlot/segmentSlotCount, &totals)
		for offset := range uint32(segmentSlotCount) {
			if totals[offset].roundCount > 0 {
				visit(firstSlot + offset)
			}
		}
	}
}
