package budget

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// This file has the passes over the balances, which take one block of slots at a time.

// debit subtracts each patient's cost where it is positive and fits, and returns those patients.
func (shard *Shard) debit(patients patient.PackedSet, costUnits []uint64) patient.PackedSet {
	shard.markDirty(patients)
	shard.adviseColumns(patients)
	named := patients
	if patients.HasBitmaps() {
		patients = patients.FilterBitmaps(func(firstIndex patient.Index, bitmap *patient.Bitmap) {
			var costs kernel.CostTable
			copy(costs[:], costUnits)
			firstSlot := patient.GetSlot(firstIndex)
			shard.creditDeferredBlock(firstIndex, shard.remainingUnits[firstSlot:])
			kernel.DebitBalances(shard.remainingUnits[firstSlot:], shard.policyIDs[firstSlot:], &costs, bitmap[:])
		})
		shard.finishDeferredRefunds(named)
	}

	var costs kernel.CostTable
	copy(costs[:], costUnits)
	denied := shard.deniedBuffer[:0]
	for batch := range named.OmitBitmaps().IterateBatches(&shard.batchBuffer) {
		denied = shard.debitBatch(&costs, batch, denied)
	}
	if slices.ContainsFunc(denied, func(index patient.Index) bool { return shard.getDeferredUnits(index) > 0 }) {
		shard.applyDeferredRefunds()
		denied = shard.debitBatch(&costs, denied, nil)
	}
	shard.deniedBuffer = denied
	return patients.RemoveMembers(denied)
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

// debitBatch appends the denied patients to denied. A separate loop collects them, because a store whose address
// depended on a balance would keep the processor from loading the following balances in parallel.
func (shard *Shard) debitBatch(costs *kernel.CostTable, batch, denied []patient.Index) []patient.Index {
	var deniedWords [16]uint64
	for group := range slices.Chunk(batch, 64*len(deniedWords)) {
		preloadColumns(shard.remainingUnits, shard.policyIDs, group)
		debitIndexes(shard.remainingUnits, shard.policyIDs, costs, group, &deniedWords)
		for wordIndex, word := range deniedWords[:(len(group)+63)/64] {
			for ; word != 0; word &= word - 1 {
				denied = append(denied, group[64*wordIndex+bits.TrailingZeros64(word)])
			}
		}
	}
	return denied
}

// preloadColumns brings the patients' columns into the cache. Its short loops keep more misses in flight than the
// debit's would. The result only keeps the compiler from removing the loads.
//
//go:noinline
func preloadColumns(balances []uint64, policyIDs []uint8, indexes []patient.Index) (sum uint64) {
	for _, index := range indexes {
		sum += balances[patient.GetSlot(index)]
	}
	for _, index := range indexes {
		sum += uint64(policyIDs[patient.GetSlot(index)])
	}
	return sum
}

// debitIndexes sets the bit at the position of each denied patient. It is a function of its own so that its
// variables stay in registers.
//
//go:noinline
func debitIndexes(
	balances []uint64, policyIDs []uint8, costs *kernel.CostTable, indexes []patient.Index, deniedWords *[16]uint64,
) {
	policyIDs = policyIDs[:len(balances)]
	for start := 0; start < len(indexes); start += 64 {
		var deniedBits uint64
		for position, index := range indexes[start:min(start+64, len(indexes))] {
			slot := patient.GetSlot(index)
			deniedBits |= (1 - kernel.DebitBalance(&balances[slot], costs[policyIDs[slot]])) << (uint(position) % 64)
		}
		deniedWords[start/64] = deniedBits
	}
}

// creditMembers adds units to the members, which are of one block. The columns start at its first slot.
func creditMembers(members patient.PackedSet, balances []uint64, policyIDs []uint8, units *kernel.CostTable) {
	offsets, bitmap := members.GetBlockData()
	if bitmap != nil {
		kernel.CreditBalances(balances, policyIDs, units, bitmap[:])
	}
	policyIDs = policyIDs[:len(balances)]
	for start := 0; start+2 <= len(offsets); start += 2 {
		offset := binary.LittleEndian.Uint16(offsets[start : start+2])
		balances[offset] += units[policyIDs[offset]]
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
