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

	// A prepayment that still lists the debit gets netChange in its place, and any other gets listedRefund.
	var netChange, listedRefund *balanceChange
	if ended.deferredDebit != nil {
		netChange, listedRefund = new(refund), new(refund)
		for policyID, units := range refund.unchargedUnits[:] {
			netChange.heldUnits[policyID] = -units
		}
	}
	for firstIndex, members := range ended.admitted.SplitByBlock() {
		var deferred *patient.Bitmap
		if prepaid := shard.prepayments[getBlock(firstIndex)]; prepaid != nil && ended.deferredDebit != nil {
			if index := slices.Index(prepaid.changes, ended.deferredDebit); index >= 0 {
				prepaid.changes[index], deferred = netChange, &prepaid.members
			} else if len(prepaid.changes) < getChangeLimit(getBlock(firstIndex)) {
				prepaid.changes, deferred = append(prepaid.changes, listedRefund), &prepaid.members
			}
		}
		if !isChargedInFull {
			shard.creditBlock(members, deferred, &refund.heldUnits)
		}
		shard.creditBlock(uncharged.SelectBlock(firstIndex), deferred, &refund.unchargedUnits)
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
