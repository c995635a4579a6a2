package budget

import (
	"encoding/binary"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const (
	// maxStatementReadBytes is the amount after which a query starts no further study. No command runs during a query.
	maxStatementReadBytes = 1 << 20
	// minStudyReadBytes accounts for the lookups of a study that has little data.
	minStudyReadBytes = 16 << 10
)

// readStatement returns a patient's prior spend and settled spend in the first of studies, and the other studies.
func (shard *Shard) readStatement(
	index patient.Index, studies []*statev1.ChargingStudyRecord,
) (statement *pomonav1.Statement, unread []*statev1.ChargingStudyRecord) {
	statement = &pomonav1.Statement{PriorSpendUnits: shard.priorSpendUnits[patient.GetSlot(index)]}
	for readBytes := 0; len(studies) > 0 && readBytes < maxStatementReadBytes; studies = studies[1:] {
		total, sizeBytes := shard.readStudyTotal(index, studies[0])
		if readBytes += max(sizeBytes, minStudyReadBytes); total.roundCount > 0 {
			statement.Studies = append(statement.Studies, &pomonav1.StudySpend{
				Study: studies[0].Study, CommittedUnits: total.units, RoundCount: total.roundCount,
			})
		}
	}
	return statement, studies
}

// getStudySpends ignores the rounds that were settled after the query's records were read. It fails if one of
// those may be in the totals.
func (shard *Shard) getStudySpends(query *statev1.GetStudySpends) *statev1.ShardResult {
	slot := patient.GetSlot(query.PatientIndex)
	if patient.GetShard(query.PatientIndex) != shard.id || int(slot) >= len(shard.remainingUnits) {
		return reject(apierror.UnknownPatient, "patient_index %d is not on shard %d", query.PatientIndex, shard.id)
	}
	for _, earlier := range query.Studies {
		current := shard.studies.Get(earlier.Study)
		if current == nil {
			return reject(apierror.NotFound, "study %q has charged no patient of shard %d", earlier.Study, shard.id)
		}
		roundsSinceFold := -shard.countRoundsToFold(current, slot/blockSlotCount) % pageFoldInterval
		laterRoundCount := current.DeltaRoundCount - earlier.DeltaRoundCount
		if current.RoundCount != earlier.RoundCount || laterRoundCount > roundsSinceFold {
			return reject(apierror.Unavailable, "the charges of study %q were folded during the read", earlier.Study)
		}
	}
	statement, unread := shard.readStatement(query.PatientIndex, query.Studies)
	return &statev1.ShardResult{Balance: &statev1.Balance{Statement: statement, UnreadStudies: unread}}
}

// readStudyTotal returns the patient's spend in the rounds that study counts, and the bytes read.
func (shard *Shard) readStudyTotal(index patient.Index, study *statev1.ChargingStudyRecord) (studyTotal, int) {
	slot := patient.GetSlot(index)
	block, policyID := slot/blockSlotCount, shard.policyIDs[slot]
	var totals [segmentSlotCount]studyTotal
	readBytes := shard.addStoredTotals(study, slot/segmentSlotCount, &totals)
	total := totals[slot%segmentSlotCount]
	if study.RoundCount > 0 {
		shard.visitRecentCharges(study, block, func(_ []byte, charged patient.PackedSet, costUnits []uint64) {
			if charged.Contains(index) {
				total = studyTotal{total.units + costUnits[policyID], total.roundCount + 1}
			}
		})
	}

	addRounds := func(rounds []*statev1.DeltaChargeRecord, firstPosition uint64) {
		isAdmitted := false
		for offset, round := range rounds {
			admitted := patient.DeltaBlock(round.AdmittedDelta)
			isAdmitted = admitted.HasOffset(uint16(slot)) != (isAdmitted && admitted.IsDifference())
			isCounted := firstPosition+uint64(offset) < shard.getEndPosition(study)
			if isAdmitted && isCounted && !patient.DeltaBlock(round.UnchargedDelta).HasOffset(uint16(slot)) {
				total = studyTotal{total.units + round.CostUnits[policyID], total.roundCount + 1}
			}
		}
	}
	keys, pages, pageBytes := scanRecords[statev1.ChargePageRecord](shard, makeStudyKey(chargePagePrefix, study, block))
	for position, page := range pages {
		addRounds(page.Rounds, (getKeySuffix(keys[position])+1)*pageLength-uint64(len(page.Rounds)))
	}
	keys, rounds, roundBytes := scanRecords[statev1.DeltaChargeRecord](shard, makeStudyKey(roundChargePrefix, study, 0))
	if len(rounds) > 0 {
		addRounds(shard.splitRounds(rounds)[block].GetRounds(), getKeySuffix(keys[0]))
	}
	return total, readBytes + pageBytes + roundBytes
}

// getKeySuffix returns the position or page number in a key of the charge log.
func getKeySuffix(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }
