package budget

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// This file has the passes over the balances, which take one block of slots at a time.

// minStreamedCount is the number of patients in one block from which a vector pass is faster than a loop over them.
const minStreamedCount = blockSlotCount / 8

// debitHold subtracts the cost of added from each of its patients where it is positive and fits. It returns the other
// patients in ascending order, in a buffer that the next call reuses.
func (shard *Shard) debitHold(added *hold) (denied []patient.Index) {
	shard.markDirty(added.admitted)
	shard.adviseColumns(added.admitted)
	var costs kernel.CostTable
	copy(costs[:], added.record.CostUnits)
	denied = shard.deniedBuffer[:0]
	for firstIndex, members := range added.admitted.SplitByBlock() {
		var deferred *patient.Bitmap
		if members.CountMembers() >= shard.MinDeferredCount {
			deferred = shard.deferDebit(added, getBlock(firstIndex), &costs)
		}
		denied = shard.debitBlock(members, deferred, &costs, denied)
	}
	shard.deniedBuffer = denied
	return denied
}

// deferDebit lists the debit of added in the block's prepayment, and returns the patients whom that covers, if any.
func (shard *Shard) deferDebit(added *hold, block uint32, costs *kernel.CostTable) *patient.Bitmap {
	prepaid := shard.coverDebit(block, costs)
	if prepaid == nil {
		return nil
	}
	if added.deferredDebit == nil {
		added.deferredDebit = &balanceChange{held: added.admitted}
		for policyID, units := range costs {
			added.deferredDebit.heldUnits[policyID] = -units
		}
	}
	prepaid.changes = append(prepaid.changes, added.deferredDebit)
	return &prepaid.members
}

// selectImmediate returns the members, which are of one block, that are not in deferred, which may be nil. They are
// in one of the shard's buffers: a bitmap if they are many, and otherwise a list.
func (shard *Shard) selectImmediate(members patient.PackedSet, deferred *patient.Bitmap) ([]uint16, *patient.Bitmap) {
	deferred = cmp.Or(deferred, &emptyBitmap)
	encodedOffsets, bitmap := members.GetBlockData()
	if bitmap == nil {
		shard.offsetBuffer = patient.AppendOffsetsExcept(shard.offsetBuffer[:0], encodedOffsets, deferred)
		return shard.offsetBuffer, nil
	}
	count := shard.bitmapBuffer.SetDifference(bitmap, deferred)
	if count >= minStreamedCount {
		return nil, &shard.bitmapBuffer
	}
	shard.offsetBuffer = kernel.AppendSetBits(shard.offsetBuffer[:0], shard.bitmapBuffer[:], count)
	return shard.offsetBuffer, nil
}

var emptyBitmap patient.Bitmap

// debitBlock debits the members, which are of one block, except those in deferred, and appends the denied ones to denied.
func (shard *Shard) debitBlock(
	members patient.PackedSet, deferred *patient.Bitmap, costs *kernel.CostTable, denied []patient.Index,
) []patient.Index {
	firstIndex := members.GetFirstBlockIndex()
	balances, policyIDs := shard.getMutableBlock(getBlock(firstIndex))
	offsets, bitmap := shard.selectImmediate(members, deferred)
	if bitmap != nil {
		shard.offsetBuffer = debitBitmap(balances, policyIDs, costs, bitmap, shard.offsetBuffer[:0])
		offsets = shard.offsetBuffer
	} else {
		preloadColumns(balances, policyIDs, offsets)
		offsets = debitOffsets(balances, policyIDs, costs, offsets)
	}
	// A prepaid patient was denied for only a lower bound of the balance.
	if deferred == nil && slices.ContainsFunc(offsets, func(offset uint16) bool {
		return shard.isPrepaid(firstIndex+patient.Index(offset)) && costs[policyIDs[offset]] > 0
	}) {
		shard.endPrepayment(getBlock(firstIndex))
		offsets = debitOffsets(balances, policyIDs, costs, offsets)
	}
	for _, offset := range offsets {
		denied = append(denied, firstIndex+patient.Index(offset))
	}
	return denied
}

// minAdvisedCount is the size from which a debit has enough TLB misses to call [Shard.AdviseColumns].
const minAdvisedCount = 4096

// adviseColumns waits for a large debit, so that an enrollment does not pay for each reallocation of the columns.
func (shard *Shard) adviseColumns(debited patient.PackedSet) {
	capacity := cap(shard.remainingUnits) + cap(shard.policyIDs)
	if shard.AdviseColumns != nil && capacity != shard.advisedCapacity && debited.CountMembers() >= minAdvisedCount {
		shard.advisedCapacity = capacity
		shard.AdviseColumns(shard.remainingUnits, shard.policyIDs)
	}
}

// debitBitmap appends the denied offsets to denied.
func debitBitmap(balances []uint64, policyIDs []uint8, costs *kernel.CostTable, named *patient.Bitmap, denied []uint16) []uint16 {
	bitmap := *named
	kernel.DebitBalances(balances, policyIDs, costs, bitmap[:])
	deniedCount := bitmap.SetDifference(named, &bitmap)
	return kernel.AppendSetBits(denied, bitmap[:], deniedCount)
}

// preloadColumns brings the patients' columns into the cache. Its short loop keeps more misses in flight than a
// debit's would. The result only keeps the compiler from removing the loads.
//
//go:noinline
func preloadColumns(balances []uint64, policyIDs []uint8, offsets []uint16) (sum uint64) {
	policyIDs = policyIDs[:len(balances)]
	for _, offset := range offsets {
		sum += balances[offset] + uint64(policyIDs[offset])
	}
	return sum
}

// debitOffsets returns the denied offsets, in the memory of offsets.
//
//go:noinline
func debitOffsets(balances []uint64, policyIDs []uint8, costs *kernel.CostTable, offsets []uint16) []uint16 {
	policyIDs = policyIDs[:len(balances)]
	var deniedCount uint64
	for _, offset := range offsets {
		offsets[deniedCount] = offset
		deniedCount += 1 - kernel.DebitBalance(&balances[offset], costs[policyIDs[offset]])
	}
	return offsets[:deniedCount]
}

// creditBlock adds units to the members, which are of at most one block, except those in deferred.
func (shard *Shard) creditBlock(members patient.PackedSet, deferred *patient.Bitmap, units *kernel.CostTable) {
	if members.IsEmpty() {
		return
	}
	balances, policyIDs := shard.getMutableBlock(getBlock(members.GetFirstBlockIndex()))
	offsets, bitmap := shard.selectImmediate(members, deferred)
	if bitmap != nil {
		kernel.CreditBalances(balances, policyIDs, bitmap[:], kernel.Credit{Bitmap: bitmap[:], Units: units})
	}
	for _, offset := range offsets {
		balances[offset] += units[policyIDs[offset]]
	}
}

// creditSelected adds units at the little-endian 16-bit offsets that are in selected.
//
//go:noinline
func creditSelected(offsets []byte, selected *patient.Bitmap, balances []uint64, policyIDs []uint8, units *kernel.CostTable) {
	policyIDs = policyIDs[:len(balances)]
	for start := 0; start+2 <= len(offsets); start += 2 {
		offset := binary.LittleEndian.Uint16(offsets[start : start+2])
		balances[offset] += units[policyIDs[offset]] & -selected.GetBit(offset)
	}
}

// markDirty marks the balance pages of patients.
func (shard *Shard) markDirty(patients patient.PackedSet) {
	for firstIndex, members := range patients.SplitByBlock() {
		// A block has two pages.
		shard.dirtyPages[patient.GetSlot(members.GetMaximum())/pageSlotCount] = true
		if offsets, _ := members.GetBlockData(); len(offsets) > 0 {
			firstIndex += patient.Index(binary.LittleEndian.Uint16(offsets))
		}
		shard.dirtyPages[patient.GetSlot(firstIndex)/pageSlotCount] = true
	}
}
