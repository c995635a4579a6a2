package budget

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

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

// sumMergedUnits returns what state, which may be nil, adds to a patient's prior spend.
func sumMergedUnits(state *statev1.MergeState) uint64 {
	if state != nil && !state.Finished {
		return math.MaxUint64
	}
	spentUnits := accounting.AddUnits(state.GetSpendUnits(), state.GetOverlapUnits())
	return accounting.AddUnits(spentUnits, state.GetWithheldUnits())
}

// joinMergeStates is commutative and idempotent. stored may be nil.
func joinMergeStates(stored, received *statev1.MergeState) *statev1.MergeState {
	switch {
	case received.TokenCount > stored.GetTokenCount():
		return received
	case received.TokenCount < stored.TokenCount || !received.Finished:
		return stored
	case !stored.Finished:
		return received
	}
	// Each value of the overlap bounds it. The duplicates' spend rises through a restore, and in version 2 through prior spend.
	joined := &statev1.MergeState{
		TokenCount: stored.TokenCount, Finished: true,
		SpendUnits:    max(stored.SpendUnits, received.SpendUnits),
		OverlapUnits:  min(stored.OverlapUnits, received.OverlapUnits),
		WithheldUnits: max(stored.WithheldUnits, received.WithheldUnits),
	}
	switch {
	case len(stored.Duplicates) < len(received.Duplicates):
		// The SpendUnits of version 2 include the declarations that Duplicates lists.
		joined.SpendUnits, joined.Duplicates = received.SpendUnits, received.Duplicates
	case len(stored.Duplicates) > len(received.Duplicates):
		joined.SpendUnits, joined.Duplicates = stored.SpendUnits, stored.Duplicates
	default:
		for position, duplicate := range stored.Duplicates {
			duplicate = proto.CloneOf(duplicate)
			duplicate.RequiresEqualValue = duplicate.RequiresEqualValue || received.Duplicates[position].RequiresEqualValue
			for _, value := range received.Duplicates[position].Values {
				duplicate.Values = addPriorValue(duplicate.Values, value, duplicate.UnattributedUnits)
			}
			joined.Duplicates = append(joined.Duplicates, duplicate)
		}
	}
	return joined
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
// needs its policy, its prior_spend and a statement with the direct transactions.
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
		state.Duplicates = append(state.Duplicates, duplicate.PriorSpend)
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
	var record *statev1.PriorSpendRecord
	auditedIndexes := command.PatientIndexes
	if shard.hasThirdVersion() {
		record, auditedIndexes = shard.readConvertedPriorSpend(index), append(auditedIndexes, index)
	} else {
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
	record.Merge = joinMergeStates(record.Merge, command.State)
	record.OverlapSearch = joinOverlapSearches(record.OverlapSearch, command.OverlapSearch)
	if search := record.OverlapSearch; record.Merge.Finished &&
		search.GetTokenCount() == record.Merge.TokenCount && search.OverlapUnits == math.MaxUint64 {
		// The access log shows a shared sampled transaction, which refutes any lower value.
		record.Merge.OverlapUnits = math.MaxUint64
	}
	shard.writePriorSpend(index, record)
	return &statev1.ShardResult{}
}

// isSameKeptToken reports whether a token of version 3 is a duplicate, and command leaves its kept token unchanged.
func isSameKeptToken(record *statev1.PriorSpendRecord, command *statev1.UpdateMerge) bool {
	keptDigest := record.Merge.GetKeptDigest()
	return record.PriorSpend != nil && len(keptDigest) > 0 && bytes.Equal(keptDigest, command.State.KeptDigest)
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
	if balance.PriorSpend, balance.OverlapSearch = record.PriorSpend, record.OverlapSearch; record.PriorSpend == nil {
		balance.DeclaredPriorSpendUnits, _ = sumPriorSpend(record)
		balance.PriorSpend = shard.readConvertedPriorSpend(balance.PatientIndex).PriorSpend
		return
	}
	balance.DeclaredPriorSpendUnits = sumRecordPriorSpend(record).getUpperBound()
	balance.DuplicatePriorSpendUnits = sumPersonPriorSpend(record.Merge.Duplicates, 0).units
}

// loadDuplicates reads only the records of patients with an excess, because every duplicate has one.
func (shard *Shard) loadDuplicates() error {
	shard.duplicates, shard.tokenCounts = patient.NewSet(), map[patient.Index]uint8{}
	for _, index := range shard.withExcess.ToArray() {
		var record statev1.PriorSpendRecord
		encoded, _ := shard.store.Get(makePriorSpendKey(index))
		if err := proto.Unmarshal(encoded, &record); err != nil {
			return fmt.Errorf("decode the prior spend of index %d: %w", index, err)
		}
		shard.indexDuplicate(index, &record)
	}
	return nil
}

func (shard *Shard) indexDuplicate(index patient.Index, record *statev1.PriorSpendRecord) {
	if len(record.Merge.GetKeptDigest()) > 0 {
		shard.duplicates.Add(index)
		shard.tokenCounts[index] = uint8(record.Merge.TokenCount)
	} else {
		shard.duplicates.Remove(index)
		delete(shard.tokenCounts, index)
	}
}

// readKeptDigest returns nil unless the patient is a duplicate.
func (shard *Shard) readKeptDigest(index patient.Index) []byte {
	if !shard.duplicates.Contains(index) {
		return nil
	}
	return shard.readPriorSpend(index).Merge.GetKeptDigest()
}
