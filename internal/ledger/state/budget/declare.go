package budget

import (
	"math"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// This file adds the values of an import to the patients' entries.
//
// A value for a duplicate is stored at that token, and the coordinator forwards it to the kept token before it answers.
// The merge may read the duplicate before or after that. Either way the kept token gets the value, under the same ID.

// spendSource is what all values of one command have in common.
type spendSource struct {
	hospital, spendID string
	order             uint32
	isShared          bool
	// templateNumber is zero until the command's first use of the column.
	templateNumber uint16
}

func newSpendSource(hospitalName, spendID string, order uint32, isShared bool) *spendSource {
	return &spendSource{hospital: hospitalName, spendID: spendID, order: order, isShared: isShared && spendID == ""}
}

// makeEntry returns the entry for a value that was stated for the token at namedIndex.
func (source *spendSource) makeEntry(namedIndex patient.Index, units uint64) *statev1.SpendEntry {
	values := []*statev1.SpendValue{{Units: units, Order: source.order, Shared: source.isShared}}
	if source.spendID != "" {
		return &statev1.SpendEntry{Origin: originSpendID, SpendId: source.spendID, Values: values}
	}
	return &statev1.SpendEntry{Hospital: source.hospital, PatientIndex: namedIndex, Values: values}
}

// declarationEffect is the result of one value.
type declarationEffect struct {
	// keptDigest is set for a duplicate, whose other fields are not.
	keptDigest []byte
	// isRaised reports that the person's total rose, and isUnbounded that the value's entry is unbounded.
	isRaised, isUnbounded bool
	// isConflict reports that the entry has another value, or that the person is overspent. Unlike isRaised, it is the
	// same for a retry.
	isConflict bool
	// isReplaced reports that the value does not count, because a correction has replaced it with a lower one.
	isReplaced bool
}

// declareColumnEntry is [Shard.declareEntry] for the rows that make up most of an import: a patient's first entry, its
// repetition, and another hospital's statement of it as shared. It changes nothing for any other, and needs no record.
func (shard *Shard) declareColumnEntry(index patient.Index, source *spendSource, units uint64) (_ declarationEffect, isDeclared bool) {
	slot, column := patient.GetSlot(index), &shard.entryColumn
	if source.order < shard.getOrder(slot) || shard.itemized.Contains(index) {
		return declarationEffect{}, false
	}
	if source.templateNumber == 0 {
		if source.templateNumber = column.internTemplate(shard.store, source.makeEntry(index, units)); source.templateNumber == 0 {
			return declarationEffect{}, false
		}
	}
	numbers := column.appendNumbers(make([]uint16, 0, 8), slot)
	switch {
	case len(numbers) == 0 && units <= *shard.getMutableBalance(slot):
		column.setNumbers(slot, append(numbers, source.templateNumber))
		shard.chargePriorSpend(index, units)
		return declarationEffect{isRaised: true}, true
	case len(numbers) == 0 || units != shard.priorSpendUnits[slot]:
		return declarationEffect{}, false
	case slices.Contains(numbers, source.templateNumber):
		return declarationEffect{}, true
	case source.isShared && column.areOfOtherHospitals(numbers, source.templateNumber) && shard.hasFifthVersion():
		// The value equals that of each other entry, so the total stays.
		column.setNumbers(slot, append(numbers, source.templateNumber))
		return declarationEffect{}, true
	}
	return declarationEffect{}, false
}

// declareEntry adds positive units, which were stated for the token at namedIndex, to the token at index.
func (shard *Shard) declareEntry(index patient.Index, source *spendSource, namedIndex patient.Index, units uint64) declarationEffect {
	if namedIndex == index {
		if effect, isDeclared := shard.declareColumnEntry(index, source, units); isDeclared {
			return effect
		}
	}
	return shard.declareRecordEntry(index, source, namedIndex, units)
}

// declareRecordEntry is [Shard.declareEntry] for any value.
func (shard *Shard) declareRecordEntry(index patient.Index, source *spendSource, namedIndex patient.Index, units uint64) declarationEffect {
	record := shard.readPriorSpend(index)
	set, added := record.SpendEntries, source.makeEntry(namedIndex, units)
	previousUnits, wasUnbounded := sumEntries(set)
	stored := findEntry(set, added)
	isReplaced := slices.ContainsFunc(set.Entries, func(entry *statev1.SpendEntry) bool {
		return slices.Contains(entry.ReplacedUnits, units) && (entry == stored || isSameImport(entry, added))
	})
	if !isReplaced {
		// After a merge, hospitals list the kept token in place of the duplicate, often with the duplicate's value.
		added.MayRepeat = record.Merge != nil && added.Origin == originHospital
		entryCount, isStored := len(set.Entries), slices.ContainsFunc(stored.GetValues(), func(value *statev1.SpendValue) bool {
			return value.Units == units && value.Order == source.order && value.Shared == source.isShared
		})
		// Hospitals repeat whole files, so a repeated value writes nothing.
		if addImportedEntry(set, added); !isStored || len(set.Entries) != entryCount {
			shard.writePriorSpend(index, record)
		}
	}
	if keptDigest := record.Merge.GetKeptDigest(); len(keptDigest) > 0 {
		return declarationEffect{keptDigest: keptDigest}
	}
	totalUnits, isUnbounded := sumEntries(set)
	entry := findEntry(set, added)
	return declarationEffect{
		isRaised: totalUnits > previousUnits || isUnbounded && !wasUnbounded, isUnbounded: isEntryUnbounded(entry, set.Order),
		isConflict: getEntryUnits(entry) != units || isUnbounded || shard.exceedsAllowance(index, record),
		isReplaced: isReplaced && getEntryUnits(entry) < units,
	}
}

// exceedsAllowance reports whether the person is overspent even if every hold is released, or a merge has no bound.
func (shard *Shard) exceedsAllowance(index patient.Index, record *statev1.PriorSpendRecord) bool {
	excessUnits, _ := shard.readExcess(index)
	if excessUnits > 0 {
		for _, held := range shard.holdIndex.listHolds(index) {
			excessUnits -= min(excessUnits, held.record.CostUnits[shard.policyIDs[patient.GetSlot(index)]])
		}
	}
	return excessUnits > 0 || record.Merge.GetSpendUnits() == math.MaxUint64 || record.Merge.GetOverlapUnits() == math.MaxUint64
}

// recordEffect adds to the result the effect of the value at position, which was stated for the token at namedIndex.
func (batch *declarationBatch) recordEffect(position int, namedIndex patient.Index, effect declarationEffect) (isConflict bool) {
	result := batch.result
	if batch.forwardValue(position, &statev1.MergeState{KeptDigest: effect.keptDigest}) {
		result.ForwardedNamedIndexes = append(result.ForwardedNamedIndexes, namedIndex)
	}
	if effect.isUnbounded {
		result.Enrollment.UnboundedPositions = append(result.Enrollment.UnboundedPositions, uint32(position))
	}
	if effect.isReplaced {
		result.Enrollment.ReplacedPositions = append(result.Enrollment.ReplacedPositions, uint32(position))
	}
	return batch.recordRise(position, effect.isRaised) || effect.isConflict
}

// declareForwardedEntries executes a DeclarePriorSpend.
func (shard *Shard) declareForwardedEntries(command *statev1.DeclarePriorSpend) *statev1.ShardResult {
	digests, err := splitDigests(command.TokenDigests)
	switch {
	case err != nil:
		return reject(apierror.InvalidArgument, "%v", err)
	case len(command.PriorSpendUnits) != len(digests) || slices.Contains(command.PriorSpendUnits, 0):
		return reject(apierror.InvalidArgument, "prior_spend_units has %d values, expected a positive one for each of %d tokens",
			len(command.PriorSpendUnits), len(digests))
	case len(command.NamedIndexes) != len(digests):
		return reject(apierror.Unavailable, "named_indexes has %d values for %d tokens: a duplicate's shard has not entered version 4 yet",
			len(command.NamedIndexes), len(digests))
	}
	if rejection := shard.checkMigration(); rejection != nil {
		return rejection
	}
	batch, source := shard.newDeclarationBatch(), newSpendSource(command.Hospital, command.SpendId, command.Order, command.SharesPriorSpend)
	response := batch.result.Enrollment
	for position, digest := range digests {
		var effect declarationEffect
		if index, found := shard.findPatient(digest, ""); found {
			effect = shard.declareEntry(index, source, command.NamedIndexes[position], command.PriorSpendUnits[position])
		} else {
			// An earlier version's restore has lost this token. Once it is enrolled, its merge reads the value at the duplicate.
			effect.keptDigest = shard.readLostPatient(digest).Merge.GetKeptDigest()
		}
		if batch.recordEffect(position, command.NamedIndexes[position], effect) {
			response.ConflictPositions = append(response.ConflictPositions, uint32(position))
		}
	}
	batch.recordRequest(command.RequestId, len(digests))
	return batch.result
}
