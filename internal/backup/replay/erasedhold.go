package replay

import (
	"fmt"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// ListErasedHolds describes each committed transaction whose hold version 4 has erased on a shard, and which [Ledger.Restore]
// therefore does not charge. It must precede that call.
//
// A shard also lacks a hold that its archived log ends before, which the restore's share covers. Version 4 erased a hold
// only after it had dropped the transaction's record, and only for a later transaction, which the shard has therefore seen.
func (ledger *Ledger) ListErasedHolds() (erased []error) {
	for _, decisionGroup := range ledger.decisionGroups {
		index := decisionGroup.id.GetIndex()
		for _, shard := range ledger.shards {
			for _, charge := range decisionGroup.recovery.ListDroppedCharges(shard.id.GetIndex(), shard.queuePositions[index].Load()) {
				if charge.Sequence >= shard.references.NextSequences[index] || slices.ContainsFunc(shard.references.Holds, func(id *statev1.HoldID) bool {
					return id.GetDecisionGroup() == index && id.GetSequence() == charge.Sequence
				}) {
					continue
				}
				var share float64
				for _, policy := range shard.references.Policies {
					// A cost above a policy's capacity has admitted none of its patients.
					if units := accounting.GetUnits(charge.CostUnits, int(policy.Id)); units > 0 && units <= policy.CapacityUnits {
						share = max(share, float64(units)/float64(policy.CapacityUnits))
					}
				}
				erased = append(erased, fmt.Errorf("version 4 has erased the hold of the committed transaction %d of %s on %s, which only the upgrade "+
					"of a running ledger repairs: in a restore, add %v to --unrecorded-share", charge.Sequence, decisionGroup.id, shard.id, share))
			}
		}
	}
	return erased
}
