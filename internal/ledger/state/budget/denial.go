package budget

import (
	"slices"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// listBelowFloor returns, in ascending order, the patients of added who cannot pay its cost and keep its floor_units.
func (shard *Shard) listBelowFloor(added *hold) (denied []patient.Index) {
	if len(added.record.FloorUnits) == 0 {
		return nil
	}
	neededUnits := accounting.AddUnitLists(added.record.CostUnits, added.record.FloorUnits)
	for batch := range added.admitted.IterateBatches(&shard.batchBuffer) {
		for _, index := range batch {
			if shard.readBalance(index) < accounting.GetUnits(neededUnits, int(shard.policyIDs[patient.GetSlot(index)])) {
				denied = append(denied, index)
			}
		}
	}
	return denied
}

// countExhausted returns how many of denied could not pay costUnits even if every hold were released. That includes the
// patients of a policy without a cost, under which the study has reached its limit. It costs nothing if denied is empty.
func (shard *Shard) countExhausted(denied []patient.Index, costUnits []uint64) uint64 {
	if len(denied) == 0 {
		return 0
	}
	getPolicyID := func(index patient.Index) int { return int(shard.policyIDs[patient.GetSlot(index)]) }
	// unheldUnits corresponds to denied. A sum does not depend on the order of the holds, which differs between replicas.
	unheldUnits, deniedSet := make([]uint64, len(denied)), patient.NewSet(denied...)
	for _, held := range shard.holdIndex.holds {
		for _, index := range held.admitted.ListCommonMembers(deniedSet) {
			position, _ := slices.BinarySearch(denied, index)
			unheldUnits[position] += accounting.GetUnits(held.record.CostUnits, getPolicyID(index))
		}
	}
	var exhaustedCount uint64
	for position, index := range denied {
		if units := accounting.GetUnits(costUnits, getPolicyID(index)); units == 0 || shard.readBalance(index)+unheldUnits[position] < units {
			exhaustedCount++
		}
	}
	return exhaustedCount
}
