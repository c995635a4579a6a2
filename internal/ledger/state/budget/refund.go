package budget

import (
	"slices"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// A pass over the balances is bound by memory bandwidth. So the refund of a dense set is deferred until the next
// debit of a dense set, which credits each block just before it debits it, while the block is in the cache.
//
// A patient's balance is Shard.remainingUnits plus the patient's part of Shard.deferredRefunds. No result and no
// stored byte depends on which refunds are deferred: queries add them, a debit applies them before it denies one of
// their patients, and Flush and all commands but Reserve and Settle apply them first.

const (
	// A dense set has more than one member in denseSlotCount slots, at which a full block becomes a bitmap.
	denseSlotCount = 16
	// maxDeferredRefundCount bounds the sets that are kept in memory, and the time to apply them.
	maxDeferredRefundCount = 4
)

// refund returns excessUnits to each held patient, and actualUnits in addition to each uncharged one.
type refund struct {
	held, uncharged          patient.PackedSet
	excessUnits, actualUnits kernel.CostTable
	hasExcess                bool
}

// refundHold returns to each held patient what was reserved and is not charged.
func (shard *Shard) refundHold(ended *hold, actualCostUnits []uint64, uncharged patient.PackedSet) {
	returned := refund{
		held: ended.admitted, uncharged: uncharged, hasExcess: !slices.Equal(ended.record.CostUnits, actualCostUnits),
	}
	copy(returned.excessUnits[:], ended.record.CostUnits)
	for policyID := range copy(returned.actualUnits[:], actualCostUnits) {
		returned.excessUnits[policyID] -= actualCostUnits[policyID]
	}
	hasExcessPatient := shard.takeExcessCheck(ended)
	if !returned.hasExcess && uncharged.IsEmpty() {
		return
	}
	shard.markDirty(ended.admitted)
	isDense := denseSlotCount*int(ended.admitted.CountMembers()) > len(shard.remainingUnits)
	if isDense && !hasExcessPatient {
		shard.deferredRefunds = append(shard.deferredRefunds, returned)
		if len(shard.deferredRefunds) > maxDeferredRefundCount {
			shard.applyDeferredRefunds()
		}
		return
	}
	for firstIndex := range ended.admitted.SplitByBlock() {
		returned.creditBlock(firstIndex, shard.remainingUnits[patient.GetSlot(firstIndex):], shard.policyIDs)
	}
	if hasExcessPatient {
		shard.chargeExcess(ended.admitted)
	}
}

// takeExcessCheck reports whether the refund of ended may have to pay for excess prior spend, and forgets the hold. A
// patient with an excess has no balance, and so is in no later hold. Such a hold, the usual one, costs one lookup.
func (shard *Shard) takeExcessCheck(ended *hold) bool {
	if shard.withExcess.IsEmpty() {
		shard.earlierHolds = nil
		return false
	}
	if shard.earlierHolds == nil {
		shard.earlierHolds = map[*hold]bool{ended: true}
		for held := range shard.holds.IterateUnordered() {
			shard.earlierHolds[held] = true
		}
	}
	defer delete(shard.earlierHolds, ended)
	return shard.earlierHolds[ended] && ended.admitted.Unpack().Intersects(shard.withExcess)
}

// creditBlock adds the refund of one block to balances, which start at its first slot. policyIDs is the whole column.
func (returned *refund) creditBlock(firstIndex patient.Index, balances []uint64, policyIDs []uint8) {
	policyIDs = policyIDs[patient.GetSlot(firstIndex):]
	if returned.hasExcess {
		creditMembers(returned.held.SelectBlock(firstIndex), balances, policyIDs, &returned.excessUnits)
	}
	creditMembers(returned.uncharged.SelectBlock(firstIndex), balances, policyIDs, &returned.actualUnits)
}

// creditDeferredBlock adds every deferred refund of one block to balances, which start at its first slot.
func (shard *Shard) creditDeferredBlock(firstIndex patient.Index, balances []uint64) {
	for position := range shard.deferredRefunds {
		shard.deferredRefunds[position].creditBlock(firstIndex, balances, shard.policyIDs)
	}
}

func (shard *Shard) applyDeferredRefunds() { shard.finishDeferredRefunds(patient.PackedSet{}) }

// finishDeferredRefunds applies the deferred refunds, except in the blocks in which credited has a bitmap.
func (shard *Shard) finishDeferredRefunds(credited patient.PackedSet) {
	if len(shard.deferredRefunds) == 0 {
		return
	}
	for firstSlot := 0; firstSlot < len(shard.remainingUnits); firstSlot += blockSlotCount {
		if firstIndex := patient.MakeIndex(shard.id, uint32(firstSlot)); !credited.SelectBlock(firstIndex).HasBitmaps() {
			shard.creditDeferredBlock(firstIndex, shard.remainingUnits[firstSlot:])
		}
	}
	shard.deferredRefunds = slices.Delete(shard.deferredRefunds, 0, len(shard.deferredRefunds))
}

// getDeferredUnits returns the patient's part of the deferred refunds.
func (shard *Shard) getDeferredUnits(index patient.Index) (units uint64) {
	for position := range shard.deferredRefunds {
		if returned := &shard.deferredRefunds[position]; returned.held.Contains(index) {
			policyID := shard.policyIDs[patient.GetSlot(index)]
			if units += returned.excessUnits[policyID]; returned.uncharged.Contains(index) {
				units += returned.actualUnits[policyID]
			}
		}
	}
	return units
}

// readBalances returns the balances from firstSlot up to, and not including, endSlot. They are read-only.
func (shard *Shard) readBalances(firstSlot, endSlot int) []uint64 {
	if len(shard.deferredRefunds) == 0 {
		return shard.remainingUnits[firstSlot:endSlot]
	}
	start, end := firstSlot/blockSlotCount*blockSlotCount, (endSlot+blockSlotCount-1)/blockSlotCount*blockSlotCount
	balances := slices.Clone(shard.remainingUnits[start:min(end, len(shard.remainingUnits))])
	for offset := 0; offset < len(balances); offset += blockSlotCount {
		shard.creditDeferredBlock(patient.MakeIndex(shard.id, uint32(start+offset)), balances[offset:])
	}
	return balances[firstSlot-start : endSlot-start]
}
