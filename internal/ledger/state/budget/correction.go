package budget

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// This file lets the operator read and correct a person's entries, which are at the kept token. Because a correction can
// lower any entry, every other command may choose the higher total when it is in doubt.
//
//	"#correction" request ID:8   one byte, for each correction that was applied below version 5
//
// From version 5 the ID is in the person's entries, so that a merge takes it to the kept token's shard.
const (
	correctionPrefix = "#correction"
	// withheldEntryID names MergeState.WithheldUnits, which is listed and corrected like an entry.
	withheldEntryID      = "stricter-policy"
	maxListedPersonCount = 256
)

// findPerson returns the index of a kept or unmerged token. For any other it returns the answer instead: an error, or the
// kept token of a duplicate.
func (shard *Shard) findPerson(reference *statev1.ShardPatient) (index patient.Index, answer *statev1.ShardResult) {
	if answer = shard.checkMigration(); answer != nil {
		return 0, answer
	}
	if index = reference.GetPatientIndex(); len(reference.GetTokenDigest()) > 0 {
		index, answer = shard.findOnePatient(reference.TokenDigest, "")
	} else if slot := patient.GetSlot(index); patient.GetShard(index) != shard.id || int(slot) >= shard.CountSlots() ||
		shard.encodeRetiredSet(slot, slot+1) != nil {
		answer = reject(apierror.UnknownPatient, "patient_index %d names no enrolled patient", index)
	}
	if answer == nil && shard.duplicates.Contains(index) {
		answer = &statev1.ShardResult{KeptDigests: shard.readKeptDigest(index)}
	}
	return index, answer
}

func (shard *Shard) getPriorSpend(query *statev1.ShardPatient) *statev1.ShardResult {
	index, answer := shard.findPerson(query)
	if answer != nil {
		return answer
	}
	return &statev1.ShardResult{PriorSpend: shard.describePriorSpend(index)}
}

func (shard *Shard) describePriorSpend(index patient.Index) *pomonav1.PersonPriorSpend {
	record := shard.readPriorSpend(index)
	set := record.SpendEntries
	person := &pomonav1.PersonPriorSpend{
		PatientIndex: index, Policy: shard.policies[shard.policyIDs[patient.GetSlot(index)]], MergePending: isMergePending(record.Merge, set),
		UnrestatedHospitals: shard.listUnrestatedHospitals(index),
	}
	person.TotalUnits, _ = sumEntries(set)
	for position, entry := range set.Entries {
		person.Entries = append(person.Entries, &pomonav1.PriorSpendEntry{
			Id: formatEntryID(entry), Units: getEntryUnits(entry), ReplacedUnits: entry.ReplacedUnits,
			Unbounded: isEntryUnbounded(entry, set.Order), MayRepeat: mayRepeatAnother(set, entry), Uncounted: !isEntryCounted(set, position),
		})
	}
	if units := record.Merge.GetWithheldUnits(); units > 0 {
		person.Entries = append(person.Entries, &pomonav1.PriorSpendEntry{Id: withheldEntryID, Units: units})
		person.TotalUnits = accounting.AddUnits(person.TotalUnits, units)
	}
	return person
}

func (shard *Shard) correctPriorSpend(command *statev1.CorrectPriorSpend) *statev1.ShardResult {
	index, answer := shard.findPerson(command.Patient)
	if answer != nil {
		if len(answer.KeptDigests) > 0 && shard.hasFifthVersion() {
			answer.ForwardedNamedIndexes = []patient.Index{index}
		}
		return answer
	}
	requestKey := statestore.AppendIntegerKey([]byte(correctionPrefix), command.RequestId)
	record, policy := shard.readPriorSpend(index), shard.policies[shard.policyIDs[patient.GetSlot(index)]]
	set := record.SpendEntries
	if _, isRetry := shard.store.Get(requestKey); isRetry || slices.Contains(set.CorrectionIds, command.RequestId) {
		return &statev1.ShardResult{PriorSpend: shard.describePriorSpend(index)}
	}
	position := slices.IndexFunc(set.Entries, func(entry *statev1.SpendEntry) bool { return formatEntryID(entry) == command.EntryId })
	correction := &pomonav1.PriorSpendCorrection{EntryId: command.EntryId, Units: command.Units}
	switch {
	case isMergePending(record.Merge, set):
		return reject(apierror.Conflict, "the person's merge is unfinished, so entries may be missing: repeat the merge first")
	case command.Units > policy.CapacityUnits:
		return reject(apierror.InvalidArgument, "units is %d, expected at most capacity_units %d of policy %q",
			command.Units, policy.CapacityUnits, policy.Name)
	case position >= 0:
		correction.PreviousUnits = getEntryUnits(set.Entries[position])
		correctEntry(set, set.Entries[position], command.Units)
	case command.EntryId == withheldEntryID && record.Merge != nil:
		correction.PreviousUnits, record.Merge.WithheldUnits = record.Merge.WithheldUnits, command.Units
	default:
		// The error omits entry_id, which may be a misplaced token.
		return reject(apierror.NotFound, "entry_id names none of the %d entries of patient index %d", len(set.Entries), index)
	}
	if command.RequestId != 0 && shard.hasFifthVersion() {
		set.CorrectionIds = sortDistinct(append(set.CorrectionIds, command.RequestId))
	} else if command.RequestId != 0 {
		shard.store.Set(requestKey, []byte{1})
	}
	shard.writePriorSpend(index, record)
	access := &pomonav1.AccessRecord{Kind: pomonav1.AccessKind_ACCESS_KIND_PRIOR_SPEND_CORRECTION, Correction: correction}
	shard.recordAccess(command.Caller, access, append(command.NamedIndexes, index)...)
	return &statev1.ShardResult{PriorSpend: shard.describePriorSpend(index)}
}

// correctEntry sets entry, which is in set, to units at the person's order. It remembers the higher values that it
// replaces, because hospitals repeat their imports, and the same wrong row must not undo the correction.
func correctEntry(set *statev1.SpendEntrySet, entry *statev1.SpendEntry, units uint64) {
	for _, value := range entry.Values {
		entry.ReplacedUnits = append(entry.ReplacedUnits, value.Units)
	}
	entry.ReplacedUnits = slices.DeleteFunc(sortDistinct(entry.ReplacedUnits), func(replacedUnits uint64) bool { return replacedUnits <= units })
	isShared := len(entry.Values) > 0 && entry.Values[0].Shared
	if entry.Values = nil; units > 0 {
		entry.Values = []*statev1.SpendValue{{Units: units, Order: set.Order, Shared: isShared}}
	}
	for _, reviewed := range set.Entries {
		reviewed.MayRepeat = false
	}
}

// indexReview keeps the sets of persons to review consistent with record.
func (shard *Shard) indexReview(index patient.Index, record *statev1.PriorSpendRecord) {
	var isUnbounded, mayRepeat bool
	if set := record.SpendEntries; set != nil && len(record.Merge.GetKeptDigest()) == 0 {
		_, isUnbounded = sumEntries(set)
		mayRepeat = slices.ContainsFunc(set.Entries, func(entry *statev1.SpendEntry) bool { return mayRepeatAnother(set, entry) })
	}
	setMember(shard.withUnboundedEntry, index, isUnbounded)
	setMember(shard.withPossibleRepeat, index, mayRepeat && !isUnbounded)
}

func (shard *Shard) listPriorSpendReviews(query *pomonav1.ListPriorSpendReviewsRequest) *statev1.ShardResult {
	response := &pomonav1.ListPriorSpendReviewsResponse{
		UnboundedCount: uint32(shard.withUnboundedEntry.GetCardinality()), MayRepeatCount: uint32(shard.withPossibleRepeat.GetCardinality()),
		UnmigratedCount: shard.countUnmigratedSlots() + uint32(shard.awaitingEntries.GetCardinality()),
		UnrestatedCount: shard.countUnrestated(shard.withUnrestated), UnrestatedCounts: shard.countUnrestatedByHospital(),
	}
	var indexes []patient.Index
	indexes, response.NextSlot = shard.listPage(roaring.Or(shard.withUnboundedEntry, shard.withPossibleRepeat), query.FirstSlot)
	for _, index := range indexes {
		response.Persons = append(response.Persons, shard.describePriorSpend(index))
	}
	return &statev1.ShardResult{PriorSpendReviews: response}
}

// listPage returns at most maxListedPersonCount members of set from firstSlot on. nextSlot is zero if there are no more.
func (shard *Shard) listPage(set *patient.Set, firstSlot uint32) (indexes []patient.Index, nextSlot uint32) {
	if firstSlot >= patient.MaxSlotCount {
		return nil, 0
	}
	iterator := set.Iterator()
	for iterator.AdvanceIfNeeded(patient.MakeIndex(shard.id, firstSlot)); iterator.HasNext(); indexes = append(indexes, iterator.Next()) {
		if len(indexes) == maxListedPersonCount {
			return indexes, patient.GetSlot(iterator.PeekNext())
		}
	}
	return indexes, 0
}
