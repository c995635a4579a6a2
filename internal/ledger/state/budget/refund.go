package budget

import (
	"slices"

	"github.com/pomona-consortium/pomona/internal/patient"
)

// refundHold returns to each held patient what was reserved and is not charged.
func (shard *Shard) refundHold(ended *hold, actualCostUnits []uint64, uncharged patient.PackedSet) {
	hasExcessPatient := shard.takeExcessCheck(ended)
	isChargedInFull := slices.Equal(ended.record.CostUnits, actualCostUnits)
	if isChargedInFull && uncharged.IsEmpty() {
		return
	}
	refund := balanceChange{held: ended.admitted, uncharged: uncharged}
	copy(refund.heldUnits[:], ended.record.CostUnits)
	for policyID := range copy(refund.unchargedUnits[:], actualCostUnits) {
		refund.heldUnits[policyID] -= actualCostUnits[policyID]
	}
	shard.markDirty(ended.admitted)

	// A small refund allocates nothing, so prepayments list a copy.
	var deferredRefund *balanceChange
	for firstIndex, members := range ended.admitted.SplitByBlock() {
		var deferred *patient.Bitmap
		switch prepaid := shard.prepayments[getBlock(firstIndex)]; {
		case prepaid == nil:
		case ended.deferredDebit != nil && slices.Contains(prepaid.changes, ended.deferredDebit):
			deferred = &prepaid.members
		case members.CountMembers() >= shard.MinDeferredCount && len(prepaid.changes) < getChangeLimit(getBlock(firstIndex)):
			if deferredRefund == nil {
				deferredRefund = new(refund)
			}
			prepaid.changes, deferred = append(prepaid.changes, deferredRefund), &prepaid.members
		}
		if !isChargedInFull {
			shard.creditBlock(members, deferred, &refund.heldUnits)
		}
		shard.creditBlock(uncharged.SelectBlock(firstIndex), deferred, &refund.unchargedUnits)
	}
	// Wherever the debit is still listed, it now includes the refund.
	if debit := ended.deferredDebit; debit != nil {
		debit.uncharged, debit.unchargedUnits = uncharged, refund.unchargedUnits
		for policyID, units := range refund.heldUnits[:] {
			debit.heldUnits[policyID] += units
		}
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
