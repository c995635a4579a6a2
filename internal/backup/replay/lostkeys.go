package replay

import (
	"bytes"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
)

// minPrunedHoldCount keeps a short list of holds from being pruned at every addition.
const minPrunedHoldCount = 1024

// directHold is a hold of a direct transaction that a shard's replay has seen. It may have been settled since.
type directHold struct {
	sequence      uint64
	decisionGroup uint32
	digest        [budget.TransactionDigestSize]byte
}

// observeHolds makes the replay of shard collect the holds whose openings the decision groups' logs may lack.
func (ledger *Ledger) observeHolds(shard *group, machine *budget.Shard) {
	pruningCount := minPrunedHoldCount
	machine.ObserveDirectHolds(func(id *statev1.HoldID, digest []byte) {
		if int(id.GetDecisionGroup()) >= len(ledger.decisionGroups) {
			return
		}
		shard.directHolds = append(shard.directHolds, directHold{id.GetSequence(), id.GetDecisionGroup(), [budget.TransactionDigestSize]byte(digest)})
		if len(shard.directHolds) >= pruningCount {
			shard.directHolds = slices.DeleteFunc(shard.directHolds, func(held directHold) bool {
				return held.sequence < ledger.decisionGroups[held.decisionGroup].floorSequence.Load()
			})
			pruningCount = max(minPrunedHoldCount, 2*len(shard.directHolds))
		}
	})
}

// listLostKeyDigests returns, in ascending order, the digests of the transactions that only the shards' logs have. It must
// precede the RestoreGroup commands.
func (ledger *Ledger) listLostKeyDigests() (digests [][]byte) {
	for _, shard := range ledger.shards {
		for _, held := range shard.directHolds {
			if ledger.decisionGroups[held.decisionGroup].recovery.IsUnopened(held.sequence) {
				digests = append(digests, held.digest[:])
			}
		}
	}
	slices.SortFunc(digests, bytes.Compare)
	return slices.CompactFunc(digests, bytes.Equal)
}
