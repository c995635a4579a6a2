package budget

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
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
		roundsSinceFold := -shard.countRoundsToFold(current, slot/blockSlotCount) % getFoldInterval(current)
		laterRoundCount := current.DeltaRoundCount - earlier.DeltaRoundCount
		if current.RoundCount != earlier.RoundCount || getFoldInterval(current) != getFoldInterval(earlier) ||
			laterRoundCount > roundsSinceFold {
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
	total, readBytes := shard.readStoredTotal(study, slot)
	if study.RoundCount > 0 {
		shard.visitRecentCharges(study, block, func(_ []byte, charged patient.PackedSet, costUnits []uint64) {
			if charged.Contains(index) {
				total = studyTotal{total.units + costUnits[policyID], total.roundCount + 1}
			}
		})
	}

	// The records are read in place. Decoding them would take most of a statement's time, and more with each round.
	isAdmitted, endPosition := false, shard.getEndPosition(study)
	addRound := func(encoded []byte, position uint64) {
		round, err := viewRoundCharge(encoded)
		shard.checkChargeLog(err)
		admitted := shard.findStoredBlock(round.admittedDelta, index)
		isAdmitted = admitted.HasOffset(uint16(slot)) != (isAdmitted && position%pageLength != 0 && admitted.IsDifference())
		if isAdmitted && position < endPosition && !shard.findStoredBlock(round.unchargedDelta, index).HasOffset(uint16(slot)) {
			costUnits, err := round.findCostUnits(policyID)
			shard.checkChargeLog(err)
			total = studyTotal{total.units + costUnits, total.roundCount + 1}
		}
	}
	prefix := makeStudyKey(chargePagePrefix, study, block)
	shard.store.Scan(prefix, statestore.GetPrefixEnd(prefix), func(key, page []byte) bool {
		rounds := make([][]byte, 0, pageLength)
		shard.checkChargeLog(visitFields(page, func(_ protowire.Number, round []byte) { rounds = append(rounds, round) }))
		for offset, round := range rounds {
			addRound(round, (getKeySuffix(key)+1)*pageLength-uint64(len(rounds)-offset))
		}
		readBytes += len(page)
		return true
	})
	// The scan starts at the latest page, after the tombstones of all earlier rounds.
	prefix = makeStudyKey(roundChargePrefix, study, 0)
	endKey := statestore.GetPrefixEnd(prefix)
	startKey := statestore.AppendIntegerKey(prefix, (max(endPosition, 1)-1)/pageLength*pageLength)
	shard.store.Scan(startKey, endKey, func(key, round []byte) bool {
		addRound(round, getKeySuffix(key))
		readBytes += len(round)
		return true
	})
	return total, readBytes
}

// readStoredTotal returns the folded part of a patient's spend in study, and the bytes read.
func (shard *Shard) readStoredTotal(study *statev1.ChargingStudyRecord, slot uint32) (studyTotal, int) {
	encoded, _ := shard.store.Get(makeStudyKey(totalsPrefix, study, slot/segmentSlotCount))
	var total studyTotal
	expectedOffset := uint64(slot % segmentSlotCount)
	shard.checkTotals(study, slot/segmentSlotCount, visitTotals(encoded, func(offset uint64, stored studyTotal) bool {
		if offset == expectedOffset {
			total = stored
		}
		return offset < expectedOffset
	}))
	return total, len(encoded)
}

func (shard *Shard) findStoredBlock(delta []byte, index patient.Index) patient.DeltaBlock {
	block, err := patient.FindDeltaBlock(delta, index)
	shard.checkChargeLog(err)
	return block
}

// roundChargeView holds the fields of an encoded DeltaChargeRecord, and shares its memory.
type roundChargeView struct{ packedCostUnits, admittedDelta, unchargedDelta []byte }

var errMalformedCharge = errors.New("a record has a truncated or unexpected field")

func viewRoundCharge(encoded []byte) (view roundChargeView, err error) {
	const costUnitsField, admittedDeltaField, unchargedDeltaField = 1, 2, 3
	err = visitFields(encoded, func(number protowire.Number, value []byte) {
		switch number {
		case costUnitsField:
			view.packedCostUnits = value
		case admittedDeltaField:
			view.admittedDelta = value
		case unchargedDeltaField:
			view.unchargedDelta = value
		}
	})
	return view, err
}

func (view roundChargeView) findCostUnits(policyID uint8) (costUnits uint64, err error) {
	packed := view.packedCostUnits
	for range int(policyID) + 1 {
		var length int
		if costUnits, length = protowire.ConsumeVarint(packed); length < 0 {
			return 0, errMalformedCharge
		}
		packed = packed[length:]
	}
	return costUnits, nil
}

// visitFields calls visit for each field of a message whose fields are all length-delimited.
func visitFields(message []byte, visit func(number protowire.Number, value []byte)) error {
	for len(message) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(message)
		if tagLength < 0 || wireType != protowire.BytesType {
			return errMalformedCharge
		}
		value, valueLength := protowire.ConsumeBytes(message[tagLength:])
		if valueLength < 0 {
			return errMalformedCharge
		}
		visit(number, value)
		message = message[tagLength+valueLength:]
	}
	return nil
}

// getKeySuffix returns the position or page number in a key of the charge log.
func getKeySuffix(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }
