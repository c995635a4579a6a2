package budget

import (
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// This file converts one token's prior spend of versions 1 to 3 into entries. No converted total is below the true one.
//
//   - A value whose hospital and token are known gets the ID that an import gives it today, so repeating that import
//     changes nothing.
//   - Any other value becomes an entry of its own, and is added to the rest. An import of the same value by a possible
//     source is its repetition, and moves it under that import's ID. See [addImportedEntry].
//   - A value whose Rényi order is uncertain is unbounded, so the person is denied until it is restated or corrected.
//
// The second rule may count a spend twice. Such entries have may_repeat, so that the operator can list and correct them.

// earlierState is what a shard has stored of one patient outside the columns and the PriorSpendRecord.
type earlierState struct {
	// These are the names of the rows that have the patient.
	hospitals, declarers, sharers []string
	// lostUnits is the total that a restore of version 2 kept for the token. An enrollment with a higher value hid it.
	lostUnits uint64
}

// convertColumnValue returns the record of a patient who has one positive value and is not itemized.
func (shard *Shard) convertColumnValue(index patient.Index, earlier earlierState) *statev1.PriorSpendRecord {
	slot := patient.GetSlot(index)
	token, units := &statev1.TokenPriorSpend{Order: shard.getOrder(slot), MinTotalUnits: earlier.lostUnits}, shard.priorSpendUnits[slot]
	for position, name := range slices.Concat(earlier.declarers, earlier.sharers) {
		token.Values = append(token.Values,
			&statev1.PriorSpendValue{Hospital: name, Units: units, Order: token.Order, Shared: position >= len(earlier.declarers)})
	}
	if len(token.Values) == 0 {
		token.UnattributedUnits, token.SourceHospitals = units, append([]string{""}, earlier.hospitals...)
	}
	return &statev1.PriorSpendRecord{SpendEntries: convertToken(index, token)}
}

// convertRecord returns the record of an itemized patient.
func (shard *Shard) convertRecord(index patient.Index, earlier earlierState) *statev1.PriorSpendRecord {
	isSecondVersion := shard.readPriorSpend(index).PriorSpend == nil
	record := shard.readConvertedPriorSpend(index)
	if order := record.PriorSpend.Order; shard.hasPolicyBelowOrder(order) {
		// Version 2 kept a hospital's highest value, but the order of its latest one. Version 3 left no trace of converting
		// such a value, so the order of every value that could be one is unknown.
		for _, value := range record.PriorSpend.Values {
			if slices.Contains(earlier.declarers, value.Hospital) && value.Order == order && value.DuplicateCount == 0 && !value.Shared {
				value.Order = 0
			}
		}
	}
	record.PriorSpend.MinTotalUnits = max(record.PriorSpend.MinTotalUnits, earlier.lostUnits)
	set := convertToken(index, record.PriorSpend)
	for _, value := range record.ValuesAfterMerge {
		entry := convertValue(originHospital, index, value)
		addImportedEntry(set, entry)
		// A restore replays a value between two merges as if it preceded both, so the entry may have it already.
		findEntry(set, entry).MayRepeat = true
	}
	// A kept token of version 3 has a copy of its duplicates' values, which a restore may have lost on their own shards.
	for _, duplicate := range record.Merge.GetDuplicates() {
		for _, value := range duplicate.Values {
			addEntry(set, convertValue(originUnmatched, index, value))
		}
	}
	if state := record.Merge; state != nil {
		if len(state.Duplicates) == 0 {
			// Version 2 did not store whether a value preceded the merge. Its SpendUnits include the duplicates' values,
			// so the UpdateMerge that brings their entries computes that amount again.
			for _, entry := range set.Entries {
				entry.MayRepeat = entry.MayRepeat || isSecondVersion || state.Finished
			}
			state.SpendUnits = 0
		}
		state.Duplicates = nil
	}
	return &statev1.PriorSpendRecord{
		SpendEntries: set, Merge: record.Merge, OverlapSearch: record.OverlapSearch, HasMergeAccessRecord: record.HasMergeAccessRecord,
	}
}

// hasPolicyBelowOrder reports whether any import to the shard has named a policy with a lower Rényi order.
func (shard *Shard) hasPolicyBelowOrder(order uint32) bool {
	return slices.ContainsFunc(shard.policies[:], func(policy *pomonav1.Policy) bool { return policy != nil && policy.Order < order })
}

// migrateLostPatient gives a new patient the prior spend and the merge that a restore of version 2 or 3 kept for the token.
func (shard *Shard) migrateLostPatient(index patient.Index, lost *statev1.LostPatientRecord) {
	token := &statev1.TokenPriorSpend{
		Order: shard.getOrder(patient.GetSlot(index)), Values: lost.PriorSpendValues, MinTotalUnits: lost.PriorSpendUnits,
	}
	shard.writePriorSpend(index, &statev1.PriorSpendRecord{SpendEntries: convertToken(index, token), Merge: lost.Merge})
}

func convertToken(index patient.Index, token *statev1.TokenPriorSpend) *statev1.SpendEntrySet {
	set := &statev1.SpendEntrySet{Order: token.Order, TokenCount: 1}
	if token.UnattributedUnits > 0 {
		entry := convertValue(originFirstVersion, index, &statev1.PriorSpendValue{Units: token.UnattributedUnits, Order: token.Order})
		entry.SourceHospitals = token.SourceHospitals
		addEntry(set, entry)
	}
	if token.MinTotalUnits > 0 && token.MinTotalUnits != sumMinTotals([]*statev1.TokenPriorSpend{{Values: token.Values}}) {
		addEntry(set, convertValue(originRestored, index, &statev1.PriorSpendValue{Units: token.MinTotalUnits, Order: token.Order}))
	}
	for _, value := range token.Values {
		if value.DuplicateCount == 0 {
			addImportedEntry(set, convertValue(originHospital, index, value))
		}
	}
	for _, value := range token.Values {
		if value.DuplicateCount > 0 {
			addEntry(set, convertValue(originUnmatched, index, value))
		}
	}
	return set
}

func convertValue(origin statev1.SpendOrigin, index patient.Index, value *statev1.PriorSpendValue) *statev1.SpendEntry {
	return &statev1.SpendEntry{
		Origin: origin, Hospital: value.Hospital, PatientIndex: index, MayRepeat: origin != originHospital,
		Values: []*statev1.SpendValue{{Units: value.Units, Order: value.Order, Shared: value.Shared}},
	}
}

// addImportedEntry is [addEntry] for a value that an import states. The value replaces each
// migrated entry without an ID that it repeats. So the result does not depend on the order of imports either.
func addImportedEntry(set *statev1.SpendEntrySet, added *statev1.SpendEntry) {
	set.Entries = slices.DeleteFunc(set.Entries, func(entry *statev1.SpendEntry) bool { return replaceRepeatedEntry(entry, added) })
	addEntry(set, added)
}

// replaceRepeatedEntry reports whether imported, which has a value, repeats entry. It then gives imported the values that
// corrections of entry have replaced, and the caller must delete entry.
func replaceRepeatedEntry(entry, imported *statev1.SpendEntry) (isRepeated bool) {
	value := imported.Values[0]
	if isRepeated = mayBeSameImport(entry, imported) && getEntryUnits(entry) == value.Units && entry.Values[0].Order <= value.Order; isRepeated {
		imported.ReplacedUnits = sortDistinct(append(imported.ReplacedUnits, entry.ReplacedUnits...))
	}
	return isRepeated
}

// deleteRestatedEntries precedes [absorbEntries], and modifies duplicates. A value that set has for a token that it has not
// absorbed was forwarded during the merge, perhaps after the merge read that token's entries. It replaces those that it repeats,
// as it would have after the merge. Unmatched entries name no token, and are left to [deleteMatchedValues].
func deleteRestatedEntries(set *statev1.SpendEntrySet, duplicates []*statev1.SpendEntrySet) {
	for position, duplicate := range duplicates {
		if isAbsorbed := position+1 < int(set.TokenCount); isAbsorbed {
			continue
		}
		duplicate.Entries = slices.DeleteFunc(duplicate.Entries, func(entry *statev1.SpendEntry) bool {
			return entry.Origin != originUnmatched && slices.ContainsFunc(set.Entries, func(forwarded *statev1.SpendEntry) bool {
				return len(forwarded.Values) > 0 && replaceRepeatedEntry(entry, forwarded)
			})
		})
	}
}

// mayBeSameImport reports whether entry was migrated without an ID, and may be from the same row as imported. No earlier
// version had spend IDs, so a value with one is another spend.
func mayBeSameImport(entry, imported *statev1.SpendEntry) bool {
	isOfToken := entry.Origin == originUnmatched ||
		(entry.Origin == originFirstVersion || entry.Origin == originRestored) && entry.PatientIndex == imported.PatientIndex
	return imported.Origin == originHospital && isOfToken && mayHaveStated(entry, imported.Hospital)
}

// isSameImport is [mayBeSameImport], but false if another hospital may be the source of entry. A correction of such an
// entry must not hide an equal value, which may be a separate spend.
func isSameImport(entry, imported *statev1.SpendEntry) bool {
	isOtherHospital := func(name string) bool { return name != "" && name != imported.Hospital }
	return mayBeSameImport(entry, imported) && entry.Origin != originRestored && !slices.ContainsFunc(entry.SourceHospitals, isOtherHospital)
}

// deleteMatchedValues follows the absorption of duplicates. Version 3 stored a value for a merged person both at the
// token that it named and, without that name, at the kept token. The second copy is deleted if the first is in set.
func deleteMatchedValues(set *statev1.SpendEntrySet) {
	isMatched := func(hospitalName string, value *statev1.SpendValue) bool {
		return slices.ContainsFunc(set.Entries, func(other *statev1.SpendEntry) bool {
			return other.Origin == originHospital && other.Hospital == hospitalName && getEntryUnits(other) >= value.Units ||
				other.Origin == originFirstVersion && mayHaveStated(other, hospitalName) && getEntryUnits(other) == value.Units
		})
	}
	set.Entries = slices.DeleteFunc(slices.Clone(set.Entries), func(entry *statev1.SpendEntry) bool {
		// An entry without may_repeat has been reviewed by the operator.
		return entry.Origin == originUnmatched && entry.MayRepeat && isMatched(entry.Hospital, entry.Values[0])
	})
}
