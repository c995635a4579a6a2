package budget

import (
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

// This file has the parts of a merge that differ below version 4. See frozen_declaration.go.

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

// addMergedDeclarations is the end of [Shard.addMergeState] for a record of version 2 or 3.
func (shard *Shard) addMergedDeclarations(balance *statev1.Balance, record *statev1.PriorSpendRecord) {
	if balance.PriorSpend = record.PriorSpend; record.PriorSpend == nil {
		balance.DeclaredPriorSpendUnits, _ = sumPriorSpend(record)
		balance.PriorSpend = shard.readConvertedPriorSpend(balance.PatientIndex).PriorSpend
		return
	}
	balance.DeclaredPriorSpendUnits = sumRecordPriorSpend(record).getUpperBound()
	balance.DuplicatePriorSpendUnits = sumPersonPriorSpend(record.Merge.Duplicates, 0).units
}
