package budget

import (
	"cmp"
	"fmt"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// A person's prior spend is a set of entries, each with an ID:
//
//   - Within an ID the highest value stands, and the total is the sum over IDs.
//   - A merge is the union of two sets.
//
// Both operations are commutative and idempotent, so neither the order nor the repetition of imports and merges affects
// the total. Only the operator's correction lowers an entry.
//
// Rényi divergence never decreases with the order, so a value at a lower order than the person's is only a lower bound.
// Its entry is unbounded until it has at least that value at the person's order or above.
//
// The functions of this file are pure. declare.go, merge.go, correction.go and migration.go apply them to a shard.

const (
	originHospital     = statev1.SpendOrigin_SPEND_ORIGIN_UNSPECIFIED
	originSpendID      = statev1.SpendOrigin_SPEND_ORIGIN_SPEND_ID
	originFirstVersion = statev1.SpendOrigin_SPEND_ORIGIN_FIRST_VERSION
	originRestored     = statev1.SpendOrigin_SPEND_ORIGIN_RESTORED
	originUnmatched    = statev1.SpendOrigin_SPEND_ORIGIN_UNMATCHED
)

// formatEntryID returns pomonav1.PriorSpendEntry.id.
func formatEntryID(entry *statev1.SpendEntry) string {
	switch {
	case entry.Origin == originSpendID:
		return "spend:" + entry.SpendId
	case entry.Origin == originFirstVersion:
		return fmt.Sprintf("version-1:%d", entry.PatientIndex)
	case entry.Origin == originRestored:
		return fmt.Sprintf("restored:%d", entry.PatientIndex)
	case entry.Origin == originUnmatched:
		return fmt.Sprintf("unmatched:%s:%d", entry.Hospital, entry.PatientIndex)
	case entry.Hospital == "":
		return fmt.Sprintf("operator:%d", entry.PatientIndex)
	default:
		return fmt.Sprintf("hospital:%s:%d", entry.Hospital, entry.PatientIndex)
	}
}

func compareEntryIDs(first, second *statev1.SpendEntry) int {
	return cmp.Or(cmp.Compare(first.Origin, second.Origin), cmp.Compare(first.SpendId, second.SpendId),
		cmp.Compare(first.Hospital, second.Hospital), cmp.Compare(first.PatientIndex, second.PatientIndex))
}

// findEntry returns the entry of set that has the ID of sought, or nil.
func findEntry(set *statev1.SpendEntrySet, sought *statev1.SpendEntry) *statev1.SpendEntry {
	if position, found := slices.BinarySearchFunc(set.Entries, sought, compareEntryIDs); found {
		return set.Entries[position]
	}
	return nil
}

// getEntryUnits returns the value that stands, which is zero for a void or nil entry.
func getEntryUnits(entry *statev1.SpendEntry) uint64 {
	if len(entry.GetValues()) == 0 {
		return 0
	}
	return entry.Values[0].Units
}

func isEntryUnbounded(entry *statev1.SpendEntry, order uint32) bool {
	return len(entry.GetValues()) > 0 && entry.Values[0].Order < order
}

// addEntry makes set the union of itself and added, of which it takes ownership.
func addEntry(set *statev1.SpendEntrySet, added *statev1.SpendEntry) {
	position, found := slices.BinarySearchFunc(set.Entries, added, compareEntryIDs)
	if !found {
		set.Entries = slices.Insert(set.Entries, position, added)
		return
	}
	entry := set.Entries[position]
	entry.MayRepeat = entry.MayRepeat || added.MayRepeat && getEntryUnits(added) > getEntryUnits(entry)
	entry.Values = selectStrongestValues(slices.Concat(entry.Values, added.Values))
	entry.ReplacedUnits = sortDistinct(slices.Concat(entry.ReplacedUnits, added.ReplacedUnits))
}

// selectStrongestValues sorts values as in SpendEntry, and deletes each one that another implies. Of two that are
// otherwise equal it keeps the unshared one, which gives the higher total.
func selectStrongestValues(values []*statev1.SpendValue) (strongest []*statev1.SpendValue) {
	slices.SortFunc(values, func(first, second *statev1.SpendValue) int {
		return cmp.Or(cmp.Compare(second.Units, first.Units), cmp.Compare(second.Order, first.Order), compareBools(first.Shared, second.Shared))
	})
	for _, value := range values {
		if len(strongest) == 0 || value.Order > strongest[len(strongest)-1].Order {
			strongest = append(strongest, value)
		}
	}
	return strongest
}

// compareBools orders false before true.
func compareBools(first, second bool) int {
	switch {
	case first == second:
		return 0
	case second:
		return -1
	default:
		return 1
	}
}

func sortDistinct(units []uint64) []uint64 {
	slices.Sort(units)
	return slices.Compact(units)
}

// absorbEntries adds to the set of a kept token those of its duplicates, which are in the catalog's order.
//
// Each token is absorbed once, so that a repeated merge does not undo a correction. Later imports reach the kept token
// by forwarding. A duplicate that was once a kept token stands for the tokens that it had absorbed, which follow it.
func absorbEntries(set *statev1.SpendEntrySet, duplicates []*statev1.SpendEntrySet) {
	if int(set.TokenCount) > len(duplicates) {
		return
	}
	for int(set.TokenCount) <= len(duplicates) {
		duplicate := duplicates[set.TokenCount-1]
		for _, entry := range duplicate.Entries {
			addEntry(set, entry)
		}
		set.CorrectionIds = sortDistinct(append(set.CorrectionIds, duplicate.CorrectionIds...))
		set.TokenCount += max(1, duplicate.TokenCount)
	}
	deleteMatchedValues(set)
}

// markMovedEntries follows [absorbEntries]. A hospital that has stated values for the kept token and for a duplicate may have
// moved one spend before the merge, just as it may afterwards.
func markMovedEntries(set *statev1.SpendEntrySet, keptIndex patient.Index) {
	for _, entry := range set.Entries {
		if entry.Origin == originHospital && entry.PatientIndex == keptIndex {
			entry.MayRepeat = entry.MayRepeat || slices.ContainsFunc(set.Entries, func(other *statev1.SpendEntry) bool {
				return other != entry && other.Origin == originHospital && other.Hospital == entry.Hospital && len(other.Values) > 0
			})
		}
	}
}

// sumEntries returns the total of set. If isUnbounded is set, it is a lower bound.
func sumEntries(set *statev1.SpendEntrySet) (totalUnits uint64, isUnbounded bool) {
	for position, entry := range set.Entries {
		if isUnbounded = isUnbounded || isEntryUnbounded(entry, set.Order); isEntryCounted(set, position) {
			totalUnits = accounting.AddUnits(totalUnits, getEntryUnits(entry))
		}
	}
	return totalUnits, isUnbounded
}

// isEntryCounted implements shares_prior_spend: a shared value is not counted if another entry for the same token has
// the same value, and is unshared or precedes it.
func isEntryCounted(set *statev1.SpendEntrySet, position int) bool {
	entry := set.Entries[position]
	if len(entry.Values) == 0 || !entry.Values[0].Shared {
		return true
	}
	for otherPosition, other := range set.Entries {
		if other.Origin != originSpendID && other.PatientIndex == entry.PatientIndex && getEntryUnits(other) == getEntryUnits(entry) &&
			(!other.Values[0].Shared || otherPosition < position) {
			return false
		}
	}
	return true
}

// mayRepeatAnother reports whether entry may be the same spend as another entry of set, which is then counted twice.
func mayRepeatAnother(set *statev1.SpendEntrySet, entry *statev1.SpendEntry) bool {
	return entry.MayRepeat && len(entry.Values) > 0 && slices.ContainsFunc(set.Entries, func(other *statev1.SpendEntry) bool {
		if !isEntryCounted(set, slices.Index(set.Entries, other)) {
			return false
		}
		hasHospital := other.Origin == originHospital || other.Origin == originUnmatched
		return other != entry && len(other.Values) > 0 &&
			(!hasHospital || mayHaveStated(entry, other.Hospital) || entry.Origin == originFirstVersion && getEntryUnits(other) == getEntryUnits(entry))
	})
}

// mayHaveStated reports whether the hospital may be the source of entry.
func mayHaveStated(entry *statev1.SpendEntry, hospitalName string) bool {
	switch entry.Origin {
	case originHospital, originUnmatched:
		return entry.Hospital == hospitalName
	case originFirstVersion:
		return slices.Contains(entry.SourceHospitals, hospitalName)
	default:
		return true
	}
}
