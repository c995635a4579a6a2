package budget

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// The charge log has each study's rounds that are not yet in its totals, as deltas from round to round.
//
// A round appends one record for the whole shard. When pageLength rounds are complete, they are rewritten as one
// page for each block, so that a statement and a fold read only their own block. Every pageFoldInterval rounds, a
// block's pages are folded into its totals. Each study, shard and block takes these steps at a different round.
//
//	"u" study number:4 0:2 position:8   DeltaChargeRecord, for the rounds of the latest page
//	"v" study number:4 block:2 page:8   ChargePageRecord
//
// A round's page is its position divided by pageLength. Positions start within page zero, which can be short.
const (
	roundChargePrefix = 'u'
	chargePagePrefix  = 'v'

	pageLength       = 16
	pageFoldInterval = 128
	// A fold's cost follows the blocks, so a shard with few of them can afford a shorter interval. Its pages are then
	// half as large, and its totals reach their size in a third of the rounds.
	shortFoldInterval      = pageFoldInterval / 2
	maxShortFoldBlockCount = 4
	// blockFoldStride is coprime to pageFoldInterval, and spreads the folds of a few blocks over it.
	blockFoldStride = 37
)

func (shard *Shard) getPhase(study *statev1.ChargingStudyRecord) uint64 {
	return uint64(study.Number) + uint64(shard.id)
}

// getEndPosition returns the position of the study's next round.
func (shard *Shard) getEndPosition(study *statev1.ChargingStudyRecord) uint64 {
	return pageLength - 1 - shard.getPhase(study)%pageLength + study.DeltaRoundCount
}

// countRoundsToFold returns the further rounds after which block is due, which is zero if the latest round made it so.
func (shard *Shard) countRoundsToFold(study *statev1.ChargingStudyRecord, block uint32) uint64 {
	return (2 + shard.getPhase(study) + blockFoldStride*uint64(block) - study.DeltaRoundCount) % getFoldInterval(study)
}

func getFoldInterval(study *statev1.ChargingStudyRecord) uint64 {
	if study.HasShortFoldInterval {
		return shortFoldInterval
	}
	return pageFoldInterval
}

// appendCharge attributes a settled round's charge to its study.
func (shard *Shard) appendCharge(charged *hold, costUnits []uint64, uncharged patient.PackedSet) {
	study := shard.getChargingStudy(charged.record.Study)
	position, admittedDelta := shard.getEndPosition(study), charged.record.PatientSetDelta
	if position%pageLength == 0 {
		shard.writePages(study, position/pageLength-1)
		admittedDelta = patient.EncodeDelta(patient.PackedSet{}, charged.admitted)
	} else if len(admittedDelta) == 0 {
		admittedDelta = patient.EncodeDelta(shard.getLatestSet(study), charged.admitted)
	}
	key := statestore.AppendIntegerKey(makeStudyKey(roundChargePrefix, study, 0), position)
	shard.store.Set(key, statestore.Marshal(&statev1.DeltaChargeRecord{
		CostUnits: costUnits, AdmittedDelta: admittedDelta,
		UnchargedDelta: patient.EncodeDelta(patient.PackedSet{}, uncharged),
	}))
	study.DeltaRoundCount, study.AdmittedSha256 = study.DeltaRoundCount+1, charged.admittedSHA256
	blockCount := uint32(len(shard.remainingUnits)+blockSlotCount-1) / blockSlotCount
	study.HasShortFoldInterval = blockCount <= maxShortFoldBlockCount
	shard.studies.Set(study.Study, study)
	shard.cacheLatestSet(study, charged.admitted)
	for _, held := range shard.holdsByStudy[study.Study] {
		held.record.PatientSetDelta = nil
		shard.holds.Set(makeHoldKey(held.record.Id.GetDecisionGroup(), held.record.Id.GetSequence()), held)
	}

	// The totals of a few rounds are larger than their pages, which matters only on a large shard.
	if study.DeltaRoundCount >= pageFoldInterval/2 || study.HasShortFoldInterval {
		for block := range blockCount {
			if shard.countRoundsToFold(study, block) == 0 {
				shard.foldPages(study, block)
			}
		}
	}
}

// scanRecords returns the keys and values that have prefix, and the size of the values.
func scanRecords[Record any, Pointer interface {
	*Record
	proto.Message
}](shard *Shard, prefix []byte) (keys [][]byte, records []Pointer, sizeBytes int) {
	shard.store.Scan(prefix, statestore.GetPrefixEnd(prefix), func(key, encoded []byte) bool {
		record := Pointer(new(Record))
		shard.checkChargeLog(proto.Unmarshal(encoded, record))
		keys, records, sizeBytes = append(keys, key), append(records, record), sizeBytes+len(encoded)
		return true
	})
	return keys, records, sizeBytes
}

func (shard *Shard) checkChargeLog(err error) {
	if err != nil {
		panic(fmt.Sprintf("budget shard %d: the charge log is corrupt: %v", shard.id, err))
	}
}

func (shard *Shard) splitStoredDelta(delta []byte) []patient.DeltaBlock {
	blocks, err := patient.SplitDelta(delta)
	shard.checkChargeLog(err)
	return blocks
}

func getBlockNumber(part patient.DeltaBlock) uint32 {
	return patient.GetSlot(part.GetFirstIndex()) / blockSlotCount
}

// readLatestSets returns the sets of the study's latest round in the charge log. study may be nil.
func (shard *Shard) readLatestSets(study *statev1.ChargingStudyRecord) (admitted, uncharged patient.PackedSet) {
	if study.GetDeltaRoundCount() == 0 {
		return admitted, uncharged
	}
	_, rounds, _ := scanRecords[statev1.DeltaChargeRecord](shard, makeStudyKey(roundChargePrefix, study, 0))
	uncharged, err := patient.ApplyDelta(patient.PackedSet{}, rounds[len(rounds)-1].UnchargedDelta)
	shard.checkChargeLog(err)
	for _, round := range rounds {
		admitted, err = patient.ApplyDelta(admitted, round.AdmittedDelta)
		shard.checkChargeLog(err)
	}
	return admitted, uncharged
}

// splitRounds returns the page of each block in which rounds admitted a patient.
func (shard *Shard) splitRounds(rounds []*statev1.DeltaChargeRecord) map[uint32]*statev1.ChargePageRecord {
	pages := map[uint32]*statev1.ChargePageRecord{}
	for offset, round := range rounds {
		for _, part := range shard.splitStoredDelta(round.AdmittedDelta) {
			page := cmp.Or(pages[getBlockNumber(part)], &statev1.ChargePageRecord{})
			for len(page.Rounds) < len(rounds) {
				page.Rounds = append(page.Rounds, &statev1.DeltaChargeRecord{})
			}
			page.Rounds[offset].CostUnits, page.Rounds[offset].AdmittedDelta = round.CostUnits, part
			pages[getBlockNumber(part)] = page
		}
		for _, part := range shard.splitStoredDelta(round.UnchargedDelta) {
			pages[getBlockNumber(part)].Rounds[offset].UnchargedDelta = part
		}
	}
	return pages
}

// writePages replaces the records of the study's rounds, which are those of pageNumber, by pages.
func (shard *Shard) writePages(study *statev1.ChargingStudyRecord, pageNumber uint64) {
	keys, rounds, _ := scanRecords[statev1.DeltaChargeRecord](shard, makeStudyKey(roundChargePrefix, study, 0))
	for block, page := range shard.splitRounds(rounds) {
		key := statestore.AppendIntegerKey(makeStudyKey(chargePagePrefix, study, block), pageNumber)
		shard.store.Set(key, statestore.Marshal(page))
	}
	for _, key := range keys {
		shard.store.Delete(key)
	}
}

// pageAccumulator sums the pages of one block.
type pageAccumulator struct {
	totals  [blockSlotCount]studyTotal
	offsets []uint16
}

// accumulatorPool has accumulators whose totals are zero.
var accumulatorPool = sync.Pool{New: func() any { return new(pageAccumulator) }}

// foldPages moves a block's pages, and its recent charges of cluster version 1, into the totals of its segments.
func (shard *Shard) foldPages(study *statev1.ChargingStudyRecord, block uint32) {
	if study.RoundCount > 0 {
		shard.foldBlock(study, block)
	}
	keys, pages, _ := scanRecords[statev1.ChargePageRecord](shard, makeStudyKey(chargePagePrefix, study, block))
	if len(pages) == 0 {
		return
	}
	sums, stored := accumulatorPool.Get().(*pageAccumulator), shard.readBlockTotals(study, block)
	for index, page := range pages {
		shard.checkChargeLog(sums.addPage(page, shard.policyIDs[block*blockSlotCount:]))
		shard.store.Delete(keys[index])
	}
	for offset := uint32(0); offset < blockSlotCount; offset += segmentSlotCount {
		totals := (*[segmentSlotCount]studyTotal)(sums.totals[offset:])
		if slices.ContainsFunc(totals[:], func(total studyTotal) bool { return total.roundCount > 0 }) {
			shard.moveTotalsToStore(study, (block*blockSlotCount+offset)/segmentSlotCount, stored, totals)
		}
	}
	accumulatorPool.Put(sums)
}

// addPage takes time in proportion to the changes between rounds, not to their members. A run is a round that lists
// its members, and the following rounds that list differences. A patient who enters a run is charged for all of its
// remaining rounds, and one who leaves is refunded those.
func (sums *pageAccumulator) addPage(page *statev1.ChargePageRecord, policyIDs []uint8) (err error) {
	var members patient.Bitmap
	var remainingUnits kernel.CostTable
	var remainingCount uint64
	for index, round := range page.Rounds {
		admitted := patient.DeltaBlock(round.AdmittedDelta)
		if !admitted.IsDifference() {
			clear(members[:])
			remainingUnits, remainingCount = sumRun(page.Rounds[index:])
		}
		if sums.offsets, err = admitted.AppendOffsets(sums.offsets[:0]); err != nil {
			return err
		}
		sums.invertMembers(&members, policyIDs, &remainingUnits, remainingCount)
		if sums.offsets, err = patient.DeltaBlock(round.UnchargedDelta).AppendOffsets(sums.offsets[:0]); err != nil {
			return err
		}
		for _, offset := range sums.offsets {
			sums.totals[offset].units -= round.CostUnits[policyIDs[offset]]
			sums.totals[offset].roundCount--
		}
		for policyID, units := range round.CostUnits[:min(len(round.CostUnits), MaxPolicyCount)] {
			remainingUnits[policyID] -= units
		}
		remainingCount--
	}
	return nil
}

// invertMembers charges the patients at sums.offsets who are not in members, and refunds those who are.
func (sums *pageAccumulator) invertMembers(
	members *patient.Bitmap, policyIDs []uint8, units *kernel.CostTable, count uint64,
) {
	for _, offset := range sums.offsets {
		sign := 1 - 2*uint64(members[offset/8]>>(offset%8)&1)
		members[offset/8] ^= 1 << (offset % 8)
		sums.totals[offset].units += sign * units[policyIDs[offset]]
		sums.totals[offset].roundCount += sign * count
	}
}

// sumRun returns the total cost and the length of the run that rounds start with.
func sumRun(rounds []*statev1.DeltaChargeRecord) (totalUnits kernel.CostTable, roundCount uint64) {
	for index, round := range rounds {
		if index > 0 && !patient.DeltaBlock(round.AdmittedDelta).IsDifference() {
			break
		}
		for policyID, units := range round.CostUnits[:min(len(round.CostUnits), MaxPolicyCount)] {
			totalUnits[policyID] += units
		}
		roundCount++
	}
	return totalUnits, roundCount
}
