package budget

import (
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// listBelowFloor returns, in ascending order, the patients of added who cannot pay its cost and keep its floors.
func (shard *Shard) listBelowFloor(added *hold) (denied []patient.Index) {
	if len(added.record.FloorUnits) == 0 {
		return nil
	}
	for batch := range added.admitted.IterateBatches(&shard.batchBuffer) {
		for _, index := range batch {
			costUnits := accounting.GetUnits(added.record.CostUnits, int(shard.policyIDs[patient.GetSlot(index)]))
			if shard.readBalance(index) < accounting.AddUnits(costUnits, shard.computeFloorUnits(index, added.record)) {
				denied = append(denied, index)
			}
		}
	}
	return denied
}

// omitDuplicates returns those of denied who lack allowance. A duplicate's person takes part through the kept token.
func (shard *Shard) omitDuplicates(denied []patient.Index) []patient.Index {
	if shard.duplicates.IsEmpty() || !shard.hasFifthVersion() {
		return denied
	}
	return slices.DeleteFunc(slices.Clone(denied), shard.duplicates.Contains)
}

// samplesPerCohort bounds the patients whose holds one Reserve looks up. A round of 3 million patients can deny 100,000 while
// 100 holds exist, and a lookup for each pair costs far more than the reservation. See journal/depleted-cohorts.md.
const samplesPerCohort = 256

// countExhausted returns how many of denied, out of namedCount patients, could not pay costUnits even if every hold were
// released. That includes the patients of a policy without a cost, under which the study has reached its limit.
//
// It extrapolates from evenly spaced patients, each of whom stands for 1/samplesPerCohort of namedCount. That is exact for
// a small cohort, and whenever holds cause all of the denials or none.
func (shard *Shard) countExhausted(denied []patient.Index, namedCount uint64, costUnits []uint64) uint64 {
	deniedCount := uint64(len(denied))
	if deniedCount == 0 {
		return 0
	}
	sampleCount := min(deniedCount, 1+samplesPerCohort*deniedCount/namedCount)
	var payers []patient.Index
	var exhaustedCount uint64
	for position := range sampleCount {
		index := denied[(2*position+1)*deniedCount/(2*sampleCount)]
		policyID, priorSpendUnits := shard.policyIDs[patient.GetSlot(index)], shard.priorSpendUnits[patient.GetSlot(index)]
		// No release returns prior spend, so that case needs no search of the holds, whose number grows with the studies.
		if units := accounting.GetUnits(costUnits, int(policyID)); units == 0 || shard.policies[policyID].CapacityUnits-priorSpendUnits < units {
			exhaustedCount++
		} else {
			payers = append(payers, index)
		}
	}
	// A denied patient's balance is below the cost. The search for one ends as soon as the holds make up the difference.
	unheldUnits := make([]uint64, len(payers))
	for position, index := range payers {
		unheldUnits[position] = shard.readBalance(index)
	}
	isExhausted := func(position int) bool {
		return unheldUnits[position] < costUnits[shard.policyIDs[patient.GetSlot(payers[position])]]
	}
	shard.holdIndex.visitHolds(payers, func(position int, held *hold) bool {
		unheldUnits[position] += accounting.GetUnits(held.record.CostUnits, int(shard.policyIDs[patient.GetSlot(payers[position])]))
		return isExhausted(position)
	})
	for position := range payers {
		if isExhausted(position) {
			exhaustedCount++
		}
	}
	return exhaustedCount * deniedCount / sampleCount
}

func (shard *Shard) countWithdrawn(encodedSet []byte) *statev1.ShardResult {
	requested, err := patient.ParsePackedSet(encodedSet)
	if err != nil {
		return reject(apierror.InvalidArgument, "count_withdrawn: %v", err)
	}
	return &statev1.ShardResult{WithdrawnCount: uint64(len(requested.ListCommonMembers(shard.withdrawn)))}
}
