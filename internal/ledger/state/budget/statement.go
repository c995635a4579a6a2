package budget

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// A statement needs each patient's spend in each study, which is too much for
// memory and too costly to rewrite at every round. So it lives in the store, in
// two levels: totals, and the rounds that are not yet folded into them. Those are
// in the charge log of chargelog.go. A round that was reserved at cluster version 1
// instead appends its charged set, cut into blocks of slots, as recent charges. Every
// foldInterval such rounds of a study, a block's recent charges are folded.
//
//	"r" study number:4 block:2 round number:8   RecentChargeRecord
//	"t" study number:4 segment:2                for each slot with a charge, as varints:
//	                                            slots skipped, units, round count
const (
	recentChargePrefix = 'r'
	totalsPrefix       = 't'

	blockSlotCount   = patient.BlockSlotCount
	segmentSlotCount = 1 << 12
	segmentsPerBlock = blockSlotCount / segmentSlotCount
	foldInterval     = 32
)

// studyTotal is one patient's spend in one study.
type studyTotal struct{ units, roundCount uint64 }

func makeStudyKey(prefix byte, study *statev1.ChargingStudyRecord, part uint32) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32([]byte{prefix}, study.Number), uint16(part))
}

// getChargingStudy returns the study's record, or a new one that the caller must store.
func (shard *Shard) getChargingStudy(studyName string) *statev1.ChargingStudyRecord {
	if study := shard.studies.Get(studyName); study != nil {
		return study
	}
	return &statev1.ChargingStudyRecord{Study: studyName, Number: uint32(shard.studies.Len())}
}

// recordStudyCharge attributes the charge of a settled round without stores_delta to its study.
func (shard *Shard) recordStudyCharge(studyName string, admitted patient.PackedSet, decision *statev1.ShardDecision) {
	uncharged, err := patient.DecodeSet(decision.UnchargedPatientSet)
	if err != nil {
		panic(fmt.Sprintf("a validated patient set is corrupt: %v", err))
	}
	study := shard.getChargingStudy(studyName)
	study.RoundCount++
	shard.studies.Set(studyName, study)

	for firstIndex, members := range admitted.Subtract(uncharged).SplitByBlock() {
		key := statestore.AppendIntegerKey(makeStudyKey(recentChargePrefix, study, patient.GetSlot(firstIndex)/blockSlotCount),
			study.RoundCount)
		shard.store.Set(key, statestore.Marshal(&statev1.RecentChargeRecord{CostUnits: decision.CostUnits, PatientSet: members.Encode()}))
	}
	for block := uint32(0); int(block)*blockSlotCount < len(shard.remainingUnits); block++ {
		if isFoldDue(study, block) {
			shard.foldBlock(study, block)
		}
	}
}

// isFoldDue reports whether the study's latest round folds block.
func isFoldDue(study *statev1.ChargingStudyRecord, block uint32) bool {
	return study.RoundCount >= foldInterval && (study.RoundCount+uint64(block))%foldInterval == 0
}

// recentCharge is one round's charge on one block.
type recentCharge struct {
	key       []byte
	charged   *patient.Bitmap
	costUnits []uint64
}

// foldBlock moves a block's recent charges into the totals of its segments. It
// finishes one segment at a time, so that the totals stay in the cache.
func (shard *Shard) foldBlock(study *statev1.ChargingStudyRecord, block uint32) {
	var charges []recentCharge
	firstSlot := block * blockSlotCount
	shard.visitRecentCharges(study, block, func(key []byte, charged patient.PackedSet, costUnits []uint64) {
		charges = append(charges, recentCharge{key, charged.GetBitmap(patient.MakeIndex(shard.id, firstSlot)), costUnits})
	})
	for _, charge := range charges {
		shard.store.Delete(charge.key)
	}
	totals, stored := new([segmentSlotCount]studyTotal), shard.readBlockTotals(study, block)
	for slot := firstSlot; slot < min(firstSlot+blockSlotCount, uint32(len(shard.policyIDs))); slot += segmentSlotCount {
		hasCharge := false
		for _, charge := range charges {
			hasCharge = addCharge(totals, charge.charged[(slot-firstSlot)/8:], shard.policyIDs[slot:], charge.costUnits) || hasCharge
		}
		if hasCharge {
			shard.moveTotalsToStore(study, slot/segmentSlotCount, stored, totals)
		}
	}
}

// blockTotals has the encoded totals of each segment of a block.
type blockTotals [segmentsPerBlock][]byte

// readBlockTotals uses one scan, whose reads overlap.
func (shard *Shard) readBlockTotals(study *statev1.ChargingStudyRecord, block uint32) *blockTotals {
	stored := new(blockTotals)
	start, end := makeStudyKey(totalsPrefix, study, block*segmentsPerBlock), makeStudyKey(totalsPrefix, study, (block+1)*segmentsPerBlock)
	shard.store.Scan(start, end, func(key, encoded []byte) bool {
		stored[key[len(key)-1]%segmentsPerBlock] = encoded
		return true
	})
	return stored
}

// moveTotalsToStore adds totals to the stored ones of the segment, and clears them.
func (shard *Shard) moveTotalsToStore(
	study *statev1.ChargingStudyRecord, segment uint32, stored *blockTotals, totals *[segmentSlotCount]studyTotal,
) {
	previous := stored[segment%segmentsPerBlock]
	shard.checkTotals(study, segment, addEncodedTotals(totals, previous))
	encoded := appendTotals(make([]byte, 0, len(previous)+len(previous)/8), totals)
	shard.store.Set(makeStudyKey(totalsPrefix, study, segment), encoded)
	clear(totals[:])
}

// addCharge adds one round to a segment's totals, and reports whether it charged any
// slot. bitmap and policyIDs start at the segment's first slot.
func addCharge(totals *[segmentSlotCount]studyTotal, bitmap []byte, policyIDs []uint8, costUnits []uint64) (hasCharge bool) {
	for firstOffset := 0; firstOffset < segmentSlotCount; firstOffset += 64 {
		for word := binary.LittleEndian.Uint64(bitmap[firstOffset/8:]); word != 0; word &= word - 1 {
			offset := firstOffset + bits.TrailingZeros64(word)
			totals[offset].units += costUnits[policyIDs[offset]]
			totals[offset].roundCount++
			hasCharge = true
		}
	}
	return hasCharge
}

func (shard *Shard) visitRecentCharges(
	study *statev1.ChargingStudyRecord, block uint32, visit func(key []byte, charged patient.PackedSet, costUnits []uint64),
) {
	prefix := makeStudyKey(recentChargePrefix, study, block)
	shard.store.Scan(prefix, statestore.GetPrefixEnd(prefix), func(key, encoded []byte) bool {
		charged, costUnits := shard.decodeRecentCharge(key, encoded)
		visit(key, charged, costUnits)
		return true
	})
}

func (shard *Shard) decodeRecentCharge(key, encoded []byte) (charged patient.PackedSet, costUnits []uint64) {
	var record statev1.RecentChargeRecord
	err := proto.Unmarshal(encoded, &record)
	charged, setError := patient.ParsePackedSet(record.PatientSet)
	if err != nil || setError != nil {
		panic(fmt.Sprintf("budget shard %d: the charge at key %q is corrupt", shard.id, key))
	}
	return charged, record.CostUnits
}

func appendTotals(encoded []byte, totals *[segmentSlotCount]studyTotal) []byte {
	var skippedCount uint64
	for _, total := range totals {
		if total.roundCount == 0 {
			skippedCount++
			continue
		}
		encoded = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(encoded, skippedCount), total.units), total.roundCount)
		skippedCount = 0
	}
	return encoded
}

func (shard *Shard) addStoredTotals(
	study *statev1.ChargingStudyRecord, segment uint32, totals *[segmentSlotCount]studyTotal,
) (storedBytes int) {
	encoded, _ := shard.store.Get(makeStudyKey(totalsPrefix, study, segment))
	shard.checkTotals(study, segment, addEncodedTotals(totals, encoded))
	return len(encoded)
}

func (shard *Shard) checkTotals(study *statev1.ChargingStudyRecord, segment uint32, isWellFormed bool) {
	if !isWellFormed {
		panic(fmt.Sprintf("budget shard %d: the totals of study %q in segment %d are corrupt", shard.id, study.Study, segment))
	}
}

// addEncodedTotals adds an appendTotals result to totals, and reports whether it was well formed.
func addEncodedTotals(totals *[segmentSlotCount]studyTotal, encoded []byte) bool {
	return visitTotals(encoded, func(offset uint64, stored studyTotal) bool {
		totals[offset] = studyTotal{totals[offset].units + stored.units, totals[offset].roundCount + stored.roundCount}
		return true
	})
}

// visitTotals decodes an appendTotals result until visit returns false, and reports whether that part was well formed.
func visitTotals(encoded []byte, visit func(offset uint64, stored studyTotal) bool) bool {
	for offset := uint64(0); len(encoded) > 0; offset++ {
		var values [3]uint64
		for position := range values {
			var length int
			if values[position], length = binary.Uvarint(encoded); length <= 0 {
				return false
			}
			encoded = encoded[length:]
		}
		if values[0] >= segmentSlotCount-offset {
			return false
		}
		if offset += values[0]; !visit(offset, studyTotal{values[1], values[2]}) {
			break
		}
	}
	return true
}
