package budget

import (
	"math"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// This file has the declarations of prior spend below version 3, whose result depends on their order. Logs must replay
// as they did, and a stored record keeps its total until [Shard.readConvertedPriorSpend] converts it for a command.

// declareSecondVersionValue applies the positive value at position of command.
func (batch *declarationBatch) declareSecondVersionValue(
	position int, slot uint32, declarer *hospital, command *statev1.Enroll,
) (isConflict bool) {
	shard, response := batch.shard, batch.result.Enrollment
	isUnbounded := command.Policy.Order < shard.policies[shard.policyIDs[slot]].Order
	if isUnbounded {
		response.UnboundedPositions = append(response.UnboundedPositions, uint32(position))
	}
	declared := shard.declarePriorSpend(declarer, slot, command.PriorSpendUnits[position], isUnbounded, command.SharesPriorSpend)
	batch.result.KeptDigests = append(batch.result.KeptDigests, declared.keptDigest...)
	return batch.recordRise(position, declared.isRaised) || declared.isBelowEarlier
}

// declarationResult is the effect of one declaration of prior spend.
type declarationResult struct {
	// isRaised reports that the patient's total rose, and isBelowEarlier that the hospital has declared a higher value.
	isRaised, isBelowEarlier bool
	// keptDigest is set if the patient is a duplicate.
	keptDigest []byte
}

// declarePriorSpend merges a positive value into the patient's prior spend.
func (shard *Shard) declarePriorSpend(declarer *hospital, slot uint32, units uint64, isUnbounded, isShared bool) declarationResult {
	index := patient.MakeIndex(shard.id, slot)
	chargedUnits, isSingleValue := shard.priorSpendUnits[slot], !isUnbounded && !shard.itemized.Contains(index)
	if isSingleValue && chargedUnits == units {
		if !declarer.patients.Contains(index) && shard.isOnlySource(declarer, index) {
			declarer.patients.Add(index)
		}
		if isShared || declarer.patients.Contains(index) {
			return declarationResult{}
		}
	}
	defer declarer.patients.Add(index)
	if isSingleValue && chargedUnits == 0 && units <= *shard.getMutableBalance(slot) {
		shard.chargePriorSpend(index, units)
		return declarationResult{isRaised: true}
	}

	record := shard.readPriorSpend(index)
	previousUnits, _ := sumPriorSpend(record)
	mergeDeclaration(record, isShared, &statev1.PriorSpendDeclaration{
		Hospital: declarer.name, Units: units, Unbounded: isUnbounded,
		RepeatsUnattributed: units == record.UnattributedUnits && shard.mayHaveEnrolled(declarer.name, index),
	})
	shard.writePriorSpend(index, record)
	totalUnits, _ := sumPriorSpend(record)
	isBelowEarlier := slices.ContainsFunc(record.Declarations, func(earlier *statev1.PriorSpendDeclaration) bool {
		return earlier.Hospital == declarer.name && earlier.Units > units
	})
	return declarationResult{totalUnits > previousUnits, isBelowEarlier, record.Merge.GetKeptDigest()}
}

// isOnlySource reports whether no other hospital can have stated the patient's single value.
func (shard *Shard) isOnlySource(declarer *hospital, index patient.Index) bool {
	isOtherRow := func(row *hospital) bool { return row.name != declarer.name && row.patients.Contains(index) }
	return shard.mayHaveEnrolled(declarer.name, index) &&
		len(shard.declarers.Select(isOtherRow)) == 0 && len(shard.hospitals.Select(isOtherRow)) == 0
}

// mergeDeclaration keeps the higher of latest and the same hospital's earlier value.
func mergeDeclaration(record *statev1.PriorSpendRecord, isShared bool, latest *statev1.PriorSpendDeclaration) {
	position := slices.IndexFunc(record.Declarations, func(earlier *statev1.PriorSpendDeclaration) bool {
		return earlier.Hospital == latest.Hospital
	})
	isEqual := func(other *statev1.PriorSpendDeclaration) bool { return other.Units == latest.Units }
	isRepeat := latest.Units == record.UnattributedUnits || slices.ContainsFunc(record.Declarations, isEqual)
	if position >= 0 {
		earlier := record.Declarations[position]
		earlier.Units, earlier.Unbounded = max(earlier.Units, latest.Units), latest.Unbounded
	} else if !isShared || !isRepeat || latest.Unbounded {
		record.Declarations = append(record.Declarations, latest)
	}
}

// sumPriorSpend saturates at math.MaxUint64, which is also the total of an unbounded spend.
func sumPriorSpend(record *statev1.PriorSpendRecord) (totalUnits uint64, isUnbounded bool) {
	unattributedUnits := record.UnattributedUnits
	for _, declaration := range record.Declarations {
		if declaration.Unbounded {
			return math.MaxUint64, true
		}
		// A hospital that raises its value must not replace one that may be another's.
		if declaration.RepeatsUnattributed && declaration.Units == record.UnattributedUnits {
			unattributedUnits = 0
		}
		totalUnits = accounting.AddUnits(totalUnits, declaration.Units)
	}
	return accounting.AddUnits(totalUnits, unattributedUnits), false
}
