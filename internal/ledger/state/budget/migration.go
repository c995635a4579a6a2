package budget

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// After a shard has entered version 4, its leader converts the prior spend of versions 1 to 3 into entries, in two steps:
//
//  1. MigratePriorSpend commands convert the slots in ascending order. A slot has exactly one format, which
//     migratedSlotCount determines, so the migration may stop after any command. Imports and corrections are refused as
//     UNAVAILABLE until the last one. Reservations, settlement, withdrawals and merges continue.
//  2. A converted kept token is denied until an UpdateMerge has brought it its duplicates' entries, which may be on other
//     shards. Package coordinator proposes those.
//
// migrationrules.go has the conversion of one token.
const (
	// These bound one command to some tens of milliseconds.
	maxMigratedSlotCount   = 1 << 13
	maxMigratedRecordCount = 1 << 9
)

// isMigrated reports whether the patient's prior spend has the format of version 4.
func (shard *Shard) isMigrated(index patient.Index) bool {
	return patient.GetSlot(index) < shard.migratedSlotCount
}

func (shard *Shard) countUnmigratedSlots() uint32 {
	slotCount := uint32(shard.CountSlots())
	return slotCount - min(slotCount, shard.migratedSlotCount)
}

// checkMigration returns a rejection unless every slot has the format of version 4.
func (shard *Shard) checkMigration() (rejection *statev1.ShardResult) {
	if slotCount := shard.countUnmigratedSlots(); slotCount > 0 {
		return reject(apierror.Unavailable, "shard %d is converting the prior spend of %d patients to cluster version %d",
			shard.id, slotCount, clusterversion.Fourth)
	}
	return nil
}

func (shard *Shard) migratePriorSpend() *statev1.ShardResult {
	firstSlot := shard.migratedSlotCount
	endSlot := firstSlot + min(shard.countUnmigratedSlots(), maxMigratedSlotCount)
	hospitals := shard.listRowsBySlot(shard.hospitals, firstSlot, endSlot)
	declarers, sharers := shard.listRowsBySlot(shard.declarers, firstSlot, endSlot), shard.listRowsBySlot(shard.sharers, firstSlot, endSlot)
	isRestored := len(shard.readGaps()) > 0
	for recordCount := 0; shard.migratedSlotCount < endSlot && recordCount < maxMigratedRecordCount; shard.migratedSlotCount++ {
		slot := shard.migratedSlotCount
		index, offset := patient.MakeIndex(shard.id, slot), slot-firstSlot
		isItemized := shard.itemized.Contains(index)
		if !isItemized && shard.priorSpendUnits[slot] == 0 {
			continue
		}
		earlier := earlierState{hospitals: hospitals[offset], declarers: declarers[offset], sharers: sharers[offset]}
		if isRestored {
			earlier.lostUnits = shard.readLostPatient(shard.directory.digests[slot]).PriorSpendUnits
		}
		if isItemized {
			recordCount++
			shard.writePriorSpend(index, shard.convertRecord(index, earlier))
		} else {
			shard.writePriorSpend(index, shard.convertColumnValue(index, earlier))
		}
	}
	if shard.countUnmigratedSlots() == 0 {
		shard.migratedSlotCount = patient.MaxSlotCount
		for _, table := range []*statestore.Table[string, *hospital]{shard.declarers, shard.sharers} {
			for _, row := range table.SelectAll() {
				table.Delete(row.name)
			}
		}
	}
	return &statev1.ShardResult{MigrationProgress: &statev1.MigrationProgress{RemainingSlotCount: shard.countUnmigratedSlots()}}
}

// listRowsBySlot returns, for each slot from firstSlot to endSlot, the sorted names of the rows that have it. It visits
// each row once, so a slot's cost does not depend on the number of hospitals.
func (shard *Shard) listRowsBySlot(table *statestore.Table[string, *hospital], firstSlot, endSlot uint32) [][]string {
	names, firstIndex := make([][]string, endSlot-firstSlot), uint64(patient.MakeIndex(shard.id, 0))+uint64(firstSlot)
	slots := patient.NewSet()
	slots.AddRange(firstIndex, firstIndex+uint64(len(names)))
	for _, row := range table.SelectAll() {
		for _, index := range roaring.And(slots, row.patients).ToArray() {
			offset := patient.GetSlot(index) - firstSlot
			names[offset] = append(slices.Clip(names[offset]), row.name)
		}
	}
	return names
}

func (shard *Shard) getMigrationProgress(query *statev1.GetMigrationProgress) *statev1.ShardResult {
	progress := &statev1.MigrationProgress{
		RemainingSlotCount: shard.countUnmigratedSlots(), UnrestatedDuplicateDigests: shard.listUnrestatedDuplicates(), HasFifthVersion: shard.hasFifthVersion(),
		UnrestatedPolicyIds: shard.listUnrestatedPolicyIDs(), HasUncheckedMerges: shard.unrestated.Get(uncheckedMergesName) != nil,
	}
	var indexes []patient.Index
	indexes, progress.NextSlot = shard.listPage(shard.awaitingEntries, query.FirstSlot)
	for _, index := range indexes {
		progress.AwaitingDigests = append(progress.AwaitingDigests, shard.directory.digests[patient.GetSlot(index)][:]...)
	}
	return &statev1.ShardResult{MigrationProgress: progress}
}
