package budget

import (
	"slices"
	"sort"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// This file has the passes over the balances. A dense block's bitmap is read in the same loop as
// its balances, so that decoding it overlaps the waits for memory, which bound the pass.

func makeCostTable(costUnits []uint64) (table kernel.CostTable) {
	copy(table[:], costUnits)
	return table
}

// debit subtracts each patient's cost where it is positive and fits, and returns those patients.
func (shard *Shard) debit(patients patient.PackedSet, costUnits []uint64) patient.PackedSet {
	costs, denied := makeCostTable(costUnits), shard.deniedBuffer[:0]
	for batch := range patients.OmitBitmaps().IterateBatches(&shard.batchBuffer) {
		denied = debitBatch(shard.remainingUnits, shard.policyIDs, &costs, batch, denied)
		shard.markDirty(batch)
	}
	patients = patients.FilterBitmaps(func(firstIndex patient.Index, bitmap *patient.Bitmap) {
		// Sharing the outer table would move it to the heap for every small set too.
		costs := makeCostTable(costUnits)
		remainingUnits, policyIDs := shard.modifyBlock(firstIndex)
		kernel.DebitBalances(remainingUnits, policyIDs, &costs, bitmap[:])
	})
	// Subtract comes last because it can turn a run container, which is already debited, into a bitmap.
	if shard.deniedBuffer = denied; len(denied) > 0 {
		patients = patients.Subtract(patient.NewSet(denied...))
	}
	return patients
}

// debitBatch appends the denied patients to denied. Like the other loops over patients,
// it is a function of its own so that its variables stay in registers.
//
//go:noinline
func debitBatch(
	remainingUnits []uint64, policyIDs []uint8, costs *kernel.CostTable, batch, denied []patient.Index,
) []patient.Index {
	deniedCount := len(denied)
	denied = slices.Grow(denied, len(batch))[:deniedCount+len(batch)]
	policyIDs = policyIDs[:len(remainingUnits)]
	for _, index := range batch {
		slot := patient.GetSlot(index)
		denied[deniedCount] = index
		deniedCount += int(1 - kernel.DebitBalance(&remainingUnits[slot], costs[policyIDs[slot]]))
	}
	return denied[:deniedCount]
}

// credit returns part or all of an earlier debit.
func (shard *Shard) credit(patients patient.PackedSet, refunds *kernel.CostTable) {
	for batch := range patients.OmitBitmaps().IterateBatches(&shard.batchBuffer) {
		policyIDs, remainingUnits := shard.policyIDs, shard.remainingUnits
		for _, index := range batch {
			slot := patient.GetSlot(index)
			remainingUnits[slot] += refunds[policyIDs[slot]]
		}
		shard.markDirty(batch)
	}
	for firstIndex, bitmap := range patients.IterateBitmaps() {
		remainingUnits, policyIDs := shard.modifyBlock(firstIndex)
		kernel.CreditBalances(remainingUnits, policyIDs, refunds, bitmap[:])
	}
}

// modifyBlock marks the pages of the block that starts at firstIndex, and returns its columns.
func (shard *Shard) modifyBlock(firstIndex patient.Index) (remainingUnits []uint64, policyIDs []uint8) {
	firstSlot := int(patient.GetSlot(firstIndex))
	endSlot := min(firstSlot+blockSlotCount, len(shard.remainingUnits))
	for slot := firstSlot; slot < endSlot; slot += pageSlotCount {
		shard.dirtyPages[slot/pageSlotCount] = true
	}
	return shard.remainingUnits[firstSlot:endSlot], shard.policyIDs[firstSlot:endSlot]
}

// markDirty marks the pages of batch, which is ascending. It skips from page to page.
func (shard *Shard) markDirty(batch []patient.Index) {
	for len(batch) > 0 {
		shard.dirtyPages[patient.GetSlot(batch[0])/pageSlotCount] = true
		lastIndex := batch[0] | (pageSlotCount - 1)
		batch = batch[sort.Search(len(batch), func(position int) bool { return batch[position] > lastIndex }):]
	}
}
