package budget

import (
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// Version 4 could release the hold of a committed direct transaction, whose decision the shard then rejects. These queries
// let the decision group's leader charge it as prior spend instead; see coordinator/erasedhold.go.

// findErasedHolds returns the sequence of each decision of settle that is not applied yet, and charges a missing hold.
func (shard *Shard) findErasedHolds(settle *statev1.Settle) *statev1.ShardResult {
	result, position := &statev1.ShardResult{}, shard.getCursor(settle.DecisionGroup).position
	for offset, decision := range settle.Decisions {
		if settle.FirstPosition+uint64(offset) >= position && len(decision.CostUnits) > 0 &&
			shard.holds.Get(makeHoldKey(settle.DecisionGroup, decision.Sequence)) == nil {
			result.ErasedSequences = append(result.ErasedSequences, decision.Sequence)
		}
	}
	return result
}

// describeCharge returns one declaration, without a hospital, for each policy under which query charges a patient.
func (shard *Shard) describeCharge(query *statev1.DescribeCharge) *statev1.ShardResult {
	result, declarationsByPolicy := &statev1.ShardResult{}, map[uint8]*statev1.DeclarePriorSpend{}
	for _, index := range query.PatientIndexes {
		slot := patient.GetSlot(index)
		if patient.GetShard(index) != shard.id || int(slot) >= shard.CountSlots() {
			return reject(apierror.UnknownPatient, "patient_indexes has %d, which is not enrolled on shard %d", index, shard.id)
		}
		policyID := shard.policyIDs[slot]
		units := accounting.GetUnits(query.CostUnits, int(policyID))
		if units == 0 {
			continue
		}
		declaration := declarationsByPolicy[policyID]
		if declaration == nil {
			declaration = &statev1.DeclarePriorSpend{Order: shard.getOrder(slot)}
			declarationsByPolicy[policyID], result.Declarations = declaration, append(result.Declarations, declaration)
		}
		declaration.TokenDigests = append(declaration.TokenDigests, shard.directory.digests[slot][:]...)
		declaration.PriorSpendUnits, declaration.NamedIndexes = append(declaration.PriorSpendUnits, units), append(declaration.NamedIndexes, index)
	}
	return result
}
