package budget

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/pomona-consortium/pomona/internal/patient"
)

// This file has the passes over the balances. A dense block's bitmap is read in the same loop as
// its balances, so that decoding it overlaps the waits for memory, which bound the pass.

// costTable is indexed by policy ID. Its fixed length removes the bounds check
// from the loops over patients.
type costTable [MaxPolicyCount]uint64

func makeCostTable(costUnits []uint64) (table costTable) {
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
		debitBitmap(remainingUnits, policyIDs, &costs, bitmap)
	})
	// Subtract comes last because it can turn a run container, which is already debited, into a bitmap.
	if shard.deniedBuffer = denied; len(denied) > 0 {
		patients = patients.Subtract(patient.NewSet(denied...))
	}
	return patients
}

// debitBalance subtracts cost and returns 1, or returns 0 if cost is zero or does not fit. It has no
// branch: a mispredicted one would discard the loads in flight, and nearly every load misses the cache.
func debitBalance(remaining *uint64, cost uint64) (isAdmitted uint64) {
	// A zero cost wraps around to the maximum.
	_, isAdmitted = bits.Sub64(cost-1, *remaining, 0)
	*remaining -= cost & -isAdmitted
	return isAdmitted
}

// debitBatch appends the denied patients to denied. Like the other loops over patients,
// it is a function of its own so that its variables stay in registers.
//
//go:noinline
func debitBatch(remainingUnits []uint64, policyIDs []uint8, costs *costTable, batch, denied []patient.Index) []patient.Index {
	deniedCount := len(denied)
	denied = slices.Grow(denied, len(batch))[:deniedCount+len(batch)]
	policyIDs = policyIDs[:len(remainingUnits)]
	for _, index := range batch {
		slot := patient.GetSlot(index)
		denied[deniedCount] = index
		deniedCount += int(1 - debitBalance(&remainingUnits[slot], costs[policyIDs[slot]]))
	}
	return denied[:deniedCount]
}

// debitBitmap clears the bits of the denied patients. The columns start at the bitmap's first slot.
//
//go:noinline
func debitBitmap(remainingUnits []uint64, policyIDs []uint8, costs *costTable, bitmap *patient.Bitmap) {
	policyIDs = policyIDs[:len(remainingUnits)]
	for offset := 0; offset < len(bitmap); offset += 8 {
		var admittedBits uint64
		for word := binary.LittleEndian.Uint64(bitmap[offset:]); word != 0; word &= word - 1 {
			slot := 8*offset + bits.TrailingZeros64(word)
			admittedBits |= word & -word & -debitBalance(&remainingUnits[slot], costs[policyIDs[slot]])
		}
		binary.LittleEndian.PutUint64(bitmap[offset:], admittedBits)
	}
}

// credit returns part or all of an earlier debit.
func (shard *Shard) credit(patients patient.PackedSet, refunds *costTable) {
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
		creditBitmap(remainingUnits, policyIDs, refunds, bitmap)
	}
}

//go:noinline
func creditBitmap(remainingUnits []uint64, policyIDs []uint8, refunds *costTable, bitmap *patient.Bitmap) {
	policyIDs = policyIDs[:len(remainingUnits)]
	for offset := 0; offset < len(bitmap); offset += 8 {
		for word := binary.LittleEndian.Uint64(bitmap[offset:]); word != 0; word &= word - 1 {
			slot := 8*offset + bits.TrailingZeros64(word)
			remainingUnits[slot] += refunds[policyIDs[slot]]
		}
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
