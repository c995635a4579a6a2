package budget

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// To a shard, a merge is prior spend. That of a duplicate is unbounded for good, and that of a kept token is unbounded
// until the merge is finished. Both then have a balance of zero, so a reservation denies them with no further check.
// Package coordinator has the protocol.

// isMergePending reports whether a token's spend is not known yet. A merge that finished before version 4 is pending
// from the migration until entries has absorbed those of the duplicates. state and entries may be nil.
func isMergePending(state *statev1.MergeState, entries *statev1.SpendEntrySet) bool {
	return state != nil && (!state.Finished || entries != nil && entries.TokenCount < state.TokenCount)
}

// IsMergePending reports whether a merge denies the token of balance.
func IsMergePending(balance *statev1.Balance) bool {
	return isMergePending(balance.GetMerge(), balance.GetSpendEntries())
}

// sumMergedUnits returns what a finished merge adds to a patient's prior spend.
func sumMergedUnits(state *statev1.MergeState) uint64 {
	return accounting.AddUnits(accounting.AddUnits(state.SpendUnits, state.OverlapUnits), state.WithheldUnits)
}

// joinOverlapSearches returns the search that is further ahead. Either may be nil.
func joinOverlapSearches(stored, received *statev1.OverlapSearch) *statev1.OverlapSearch {
	if cmp.Or(
		cmp.Compare(received.GetTokenCount(), stored.GetTokenCount()),
		cmp.Compare(received.GetDecisionGroup(), stored.GetDecisionGroup()), bytes.Compare(received.GetCursor(), stored.GetCursor()),
	) > 0 {
		return received
	}
	return stored
}

// DescribeDuplicates returns the finished state of a kept token with policy, except for the overlap. Each of duplicates
// needs its policy, a statement with the direct transactions and, below version 4, its prior_spend.
func DescribeDuplicates(policy *pomonav1.Policy, duplicates []*statev1.Balance) *statev1.MergeState {
	state := &statev1.MergeState{TokenCount: uint32(1 + len(duplicates)), Finished: true}
	for _, duplicate := range duplicates {
		units := duplicate.Statement.DirectTransactionUnits
		for _, spend := range duplicate.Statement.Studies {
			units = accounting.AddUnits(units, spend.CommittedUnits)
		}
		// Rényi divergence never decreases with the order, so a value bounds the spend at its own order and below only.
		if units > 0 && duplicate.Policy.Order < policy.Order {
			units = math.MaxUint64
		}
		state.SpendUnits = accounting.AddUnits(state.SpendUnits, units)
		state.WithheldUnits = max(state.WithheldUnits, ComputeWithheldUnits(policy, duplicate.Policy))
		if duplicate.PriorSpend != nil {
			state.Duplicates = append(state.Duplicates, duplicate.PriorSpend)
		}
	}
	return state
}

// ComputeWithheldUnits returns the part of kept's capacity that the epsilon and delta of duplicate do not allow.
func ComputeWithheldUnits(kept, duplicate *pomonav1.Policy) uint64 {
	allowedUnits := duplicate.CapacityUnits
	if duplicate.Order != kept.Order && allowedUnits > 0 {
		var err error
		if allowedUnits, err = accounting.ComputeCapacityUnits(duplicate.Epsilon, duplicate.Delta, int(kept.Order)); err != nil {
			return kept.CapacityUnits
		}
	}
	return kept.CapacityUnits - min(kept.CapacityUnits, allowedUnits)
}

// ListMergeSuspensions returns, for each token of person, the command that denies it unless the merge is finished.
func ListMergeSuspensions(person *statev1.PersonRecord) []*statev1.UpdateMerge {
	commands := make([]*statev1.UpdateMerge, len(person.TokenDigests))
	for position, digest := range person.TokenDigests {
		state := &statev1.MergeState{TokenCount: uint32(len(commands))}
		if position > 0 {
			state.KeptDigest = person.TokenDigests[0]
		}
		commands[position] = &statev1.UpdateMerge{TokenDigest: digest, State: state}
	}
	return commands
}

func (shard *Shard) updateMerge(command *statev1.UpdateMerge) *statev1.ShardResult {
	if tokenCount := command.State.GetTokenCount(); tokenCount < 2 {
		return reject(apierror.InvalidArgument, "token_count is %d, expected at least 2", tokenCount)
	}
	index, rejection := shard.findOnePatient(command.TokenDigest, "")
	if rejection != nil {
		return rejection
	}
	if command.State.Finished && shard.isMigrated(index) != (len(command.DuplicateEntries) == int(command.State.TokenCount)-1) {
		// The coordinator read the tokens before the migration converted this one. Its retry reads them again.
		return reject(apierror.Unavailable, "duplicate_entries has %d values, which do not match the format of the kept token's prior spend",
			len(command.DuplicateEntries))
	}
	var record *statev1.PriorSpendRecord
	auditedIndexes := command.PatientIndexes
	switch {
	case shard.isMigrated(index):
		record, auditedIndexes = shard.readPriorSpend(index), append(auditedIndexes, index)
	case shard.hasThirdVersion():
		record, auditedIndexes = shard.readConvertedPriorSpend(index), append(auditedIndexes, index)
	default:
		record = shard.readPriorSpend(index)
	}
	// A concurrent merge of the same person may have raised the count, so a merge's own call is recorded separately.
	if command.State.TokenCount > record.Merge.GetTokenCount() && !isSameKeptToken(record, command) ||
		command.NamedDuplicate && !record.HasMergeAccessRecord {
		access := &pomonav1.AccessRecord{Kind: pomonav1.AccessKind_ACCESS_KIND_MERGE}
		shard.recordAccess(command.Caller, access, auditedIndexes...)
	}
	record.HasMergeAccessRecord = record.HasMergeAccessRecord || command.NamedDuplicate
	if command.ConsentWithdrawn {
		shard.withdrawn.Add(index)
	}
	shard.addDuplicatePolicies(index, command.DuplicatePolicyIds)
	if record.SpendEntries != nil {
		absorbedCount := record.SpendEntries.TokenCount
		if shard.hasFifthVersion() {
			deleteRestatedEntries(record.SpendEntries, command.DuplicateEntries)
		}
		if joinMerge(record, command); record.SpendEntries.TokenCount > absorbedCount && shard.hasFifthVersion() {
			markMovedEntries(record.SpendEntries, index)
		}
	} else {
		record.Merge = joinMergeStates(record.Merge, command.State)
	}
	record.OverlapSearch = joinOverlapSearches(record.OverlapSearch, command.OverlapSearch)
	if search := record.OverlapSearch; record.Merge.Finished &&
		search.GetTokenCount() == record.Merge.TokenCount && search.OverlapUnits == math.MaxUint64 {
		// The access log shows a shared sampled transaction, which refutes any lower value.
		record.Merge.OverlapUnits = math.MaxUint64
	}
	shard.writePriorSpend(index, record)
	return &statev1.ShardResult{}
}

// joinMerge combines the state and the entries of command with those of record. It is commutative and idempotent.
func joinMerge(record *statev1.PriorSpendRecord, command *statev1.UpdateMerge) {
	stored, received := record.Merge, command.State
	switch {
	case received.TokenCount > stored.GetTokenCount():
		record.Merge = received
	case received.TokenCount < stored.TokenCount || !received.Finished:
		return
	case !stored.Finished:
		record.Merge = received
	default:
		if isMergePending(stored, record.SpendEntries) {
			// Otherwise the operator may have corrected this amount, which depends only on the policies.
			stored.WithheldUnits = max(stored.WithheldUnits, received.WithheldUnits)
		}
		// Each value of the overlap bounds it, and the duplicates' spend rises through a restore.
		stored.SpendUnits, stored.OverlapUnits = max(stored.SpendUnits, received.SpendUnits), min(stored.OverlapUnits, received.OverlapUnits)
	}
	if received.Finished {
		absorbEntries(record.SpendEntries, command.DuplicateEntries)
	}
}

// isSameKeptToken reports whether a token is a duplicate, and command leaves its kept token unchanged. It is false
// below version 3.
func isSameKeptToken(record *statev1.PriorSpendRecord, command *statev1.UpdateMerge) bool {
	keptDigest := record.Merge.GetKeptDigest()
	return (record.SpendEntries != nil || record.PriorSpend != nil) && len(keptDigest) > 0 && bytes.Equal(keptDigest, command.State.KeptDigest)
}

// addMergeState completes the balance of a merged token.
func (shard *Shard) addMergeState(balance *statev1.Balance) {
	if balance == nil || !shard.itemized.Contains(balance.PatientIndex) {
		return
	}
	record := shard.readPriorSpend(balance.PatientIndex)
	if balance.Merge = record.Merge; record.Merge == nil {
		return
	}
	balance.ChargedPriorSpendUnits = shard.priorSpendUnits[patient.GetSlot(balance.PatientIndex)]
	if balance.SpendEntries, balance.OverlapSearch = record.SpendEntries, record.OverlapSearch; record.SpendEntries == nil {
		shard.addMergedDeclarations(balance, record)
		return
	}
	units, isUnbounded := sumEntries(record.SpendEntries)
	ownUnits, _ := sumEntries(&statev1.SpendEntrySet{
		Entries: slices.DeleteFunc(slices.Clone(record.SpendEntries.Entries), func(entry *statev1.SpendEntry) bool {
			return entry.Origin != originSpendID && entry.PatientIndex != balance.PatientIndex
		}),
	})
	if balance.DeclaredPriorSpendUnits, balance.DuplicatePriorSpendUnits = units, units-ownUnits; isUnbounded {
		balance.DeclaredPriorSpendUnits = math.MaxUint64
	}
}

// loadMerges reads only the records of patients with an excess, because every token that [Shard.indexMerge] lists has one.
func (shard *Shard) loadMerges() error {
	shard.duplicates, shard.awaitingEntries, shard.tokenCounts = patient.NewSet(), patient.NewSet(), map[patient.Index]uint8{}
	for _, index := range shard.withExcess.ToArray() {
		var record statev1.PriorSpendRecord
		encoded, _ := shard.store.Get(makePriorSpendKey(index))
		if err := proto.Unmarshal(encoded, &record); err != nil {
			return fmt.Errorf("decode the prior spend of index %d: %w", index, err)
		}
		shard.indexMerge(index, &record)
	}
	return nil
}

func (shard *Shard) indexMerge(index patient.Index, record *statev1.PriorSpendRecord) {
	if len(record.Merge.GetKeptDigest()) > 0 {
		shard.duplicates.Add(index)
		shard.tokenCounts[index] = uint8(record.Merge.TokenCount)
	} else {
		shard.duplicates.Remove(index)
		delete(shard.tokenCounts, index)
	}
	setMember(shard.awaitingEntries, index, record.Merge.GetFinished() && isMergePending(record.Merge, record.SpendEntries))
}

func setMember(set *patient.Set, index patient.Index, isMember bool) {
	if isMember {
		set.Add(index)
	} else {
		set.Remove(index)
	}
}

// readKeptDigest returns nil unless the patient is a duplicate.
func (shard *Shard) readKeptDigest(index patient.Index) []byte {
	if !shard.duplicates.Contains(index) {
		return nil
	}
	return shard.readPriorSpend(index).Merge.GetKeptDigest()
}
