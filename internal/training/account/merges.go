package account

import (
	"cmp"
	"fmt"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// As in the ledger, a merge is final: the duplicate is never selected again, and the kept token bears the spend of both.
// A release that had both tokens cost more than their two charges. Only the ledger knows that overlap, so the account
// takes it from there.

func (state *state) applyMerges(record *statev1.AccountRecord) error {
	if len(record.KeptIndexes) != len(record.DuplicateIndexes) {
		return fmt.Errorf("kept_indexes has %d values, expected one for each of %d duplicate_indexes",
			len(record.KeptIndexes), len(record.DuplicateIndexes))
	}
	for position, duplicate := range record.DuplicateIndexes {
		state.keptIndexes[duplicate] = record.KeptIndexes[position]
		if position < len(record.OverlapUnits) {
			state.overlapUnits[duplicate] = record.OverlapUnits[position]
		}
	}
	return nil
}

// addNewMerges adds to record the merges of response that state lacks.
func (state *state) addNewMerges(record *statev1.AccountRecord, response *pomonav1.GetPatientPoliciesResponse) {
	duplicates, keptIndexes := response.GetDuplicateIndexes(), response.GetKeptIndexes()
	for position := range min(len(duplicates), len(keptIndexes)) {
		duplicate := duplicates[position]
		// A ledger node of version 3 states no overlap.
		overlapUnits := state.overlapUnits[duplicate]
		if position < len(response.OverlapUnits) {
			overlapUnits = response.OverlapUnits[position]
		}
		if recorded, found := state.keptIndexes[duplicate]; !found || recorded != keptIndexes[position] || overlapUnits != state.overlapUnits[duplicate] {
			record.DuplicateIndexes = append(record.DuplicateIndexes, duplicate)
			record.KeptIndexes = append(record.KeptIndexes, keptIndexes[position])
			record.OverlapUnits = append(record.OverlapUnits, overlapUnits)
		}
	}
}

// groupDuplicates returns the entries of the duplicates, by kept token.
func (state *state) groupDuplicates() map[patient.Index][]*entry {
	groups := map[patient.Index][]*entry{}
	for duplicate, kept := range state.keptIndexes {
		if stored := state.entries.findEntry(duplicate); stored != nil && !stored.isRetired {
			groups[kept] = append(groups[kept], stored)
		}
	}
	return groups
}

// findPersonEntries returns the entry whose policy binds a person, and the person's other entries. Without an entry for
// keptIndex, the first is that of duplicates with the lowest order. duplicates must not be empty.
func (state *state) findPersonEntries(keptIndex patient.Index, duplicates []*entry) (kept *entry, others []*entry) {
	if kept = state.entries.findEntry(keptIndex); kept != nil && !kept.isRetired {
		return kept, duplicates
	}
	sorted := slices.SortedFunc(slices.Values(duplicates), func(left, right *entry) int {
		return cmp.Or(cmp.Compare(state.policies[left.policyID].Order, state.policies[right.policyID].Order), cmp.Compare(left.index, right.index))
	})
	return sorted[0], sorted[1:]
}

// combineEntries returns kept with the spend and the holds of duplicates, and their overlap. A cost at one order bounds that
// at a lower order. Without such a bound it returns false.
func (state *state) combineEntries(kept entry, duplicates []*entry) (combined entry, isBounded bool) {
	overlapUnits := state.overlapUnits[kept.index]
	for _, duplicate := range duplicates {
		overlapUnits = max(overlapUnits, state.overlapUnits[duplicate.index])
		if state.policies[duplicate.policyID].Order < state.policies[kept.policyID].Order &&
			(duplicate.settled.MaxUnits > 0 || duplicate.heldUnits > 0) {
			return entry{}, false
		}
		kept.settled.addSpend(duplicate.settled)
		kept.heldUnits = addUnits(kept.heldUnits, duplicate.heldUnits)
	}
	kept.settled.addSpend(Spend{MaxUnits: overlapUnits, WorstCaseUnits: overlapUnits})
	return kept, true
}
