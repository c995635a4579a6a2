package budget

import (
	"math"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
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
	// The duplicates' spend can still rise through prior spend. Their overlap cannot, and each value bounds it.
	return &statev1.MergeState{
		TokenCount: stored.TokenCount, Finished: true,
		SpendUnits:    max(stored.SpendUnits, received.SpendUnits),
		OverlapUnits:  min(stored.OverlapUnits, received.OverlapUnits),
		WithheldUnits: max(stored.WithheldUnits, received.WithheldUnits),
	}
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
	record := shard.readPriorSpend(index)
	if command.State.TokenCount > record.Merge.GetTokenCount() {
		access := &pomonav1.AccessRecord{Kind: pomonav1.AccessKind_ACCESS_KIND_MERGE}
		shard.recordAccess(command.Caller, access, command.PatientIndexes...)
	}
	if command.ConsentWithdrawn {
		shard.withdrawn.Add(index)
	}
	record.Merge = joinMergeStates(record.Merge, command.State)
	shard.writePriorSpend(index, record)
	return &statev1.ShardResult{}
}

// addMergeState completes the balance of a merged token.
func (shard *Shard) addMergeState(balance *statev1.Balance) {
	if balance == nil || !shard.itemized.Contains(balance.PatientIndex) {
		return
	}
	record := shard.readPriorSpend(balance.PatientIndex)
	if balance.Merge = record.Merge; record.Merge != nil {
		balance.DeclaredPriorSpendUnits, _ = sumPriorSpend(record)
		balance.ChargedPriorSpendUnits = shard.priorSpendUnits[patient.GetSlot(balance.PatientIndex)]
	}
}

// readKeptDigest returns nil unless the patient is a duplicate.
func (shard *Shard) readKeptDigest(index patient.Index) []byte {
	if !shard.withExcess.Contains(index) {
		return nil
	}
	return shard.readPriorSpend(index).Merge.GetKeptDigest()
}

// ReplayMerge applies one of [ListMergeSuspensions] to a backup, at once or when the patient is enrolled. It reports
// whether the token's merge is finished, which it no longer is if isOutdated is set.
func (shard *Shard) ReplayMerge(suspension *statev1.UpdateMerge, isOutdated bool, caller *statev1.Caller) bool {
	digest := patient.Digest(suspension.TokenDigest)
	index, found := shard.findPatient(digest, "")
	if !found {
		record := shard.readLostPatient(digest)
		record.Merge = joinMergeStates(record.Merge, suspension.State)
		shard.store.Set(makeLostPatientKey(digest), statestore.Marshal(record))
		return false
	}
	shard.updateMerge(&statev1.UpdateMerge{
		TokenDigest: digest[:], State: suspension.State, Caller: caller, PatientIndexes: []patient.Index{index},
	})
	record := shard.readPriorSpend(index)
	if isOutdated {
		record.Merge = suspension.State
		shard.writePriorSpend(index, record)
	}
	return record.Merge.Finished
}
