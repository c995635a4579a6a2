package backup

import (
	"bytes"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/receipt"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// replayedToken is one token of a merged person.
type replayedToken struct {
	suspension *statev1.UpdateMerge
	// isOutdated is set for a kept token whose duplicates may have prior spend that it was not charged in the backup.
	isOutdated bool
}

// loadMerges adds the receipts' merges to the catalog, and lists every merged token for its shard, because the groups
// of a backup may each have captured another step of a merge. A duplicate's withdrawal is copied to its kept token.
func (state *preparation) loadMerges(restored *catalog.Catalog, receipts []receipt.Receipt) {
	for _, acknowledged := range receipts {
		if digests := acknowledged.Digests; acknowledged.IsMerge {
			restored.JoinPersons(&statev1.RecordMerge{
				KeptDigest: digests[:patient.DigestSize], DuplicateDigest: digests[patient.DigestSize:],
			})
		}
	}
	state.mergedByShard = map[uint32][]*replayedToken{}
	keptByDuplicate := map[patient.Digest]*replayedToken{}
	for _, person := range restored.ListPersons() {
		var kept *replayedToken
		for _, suspension := range budget.ListMergeSuspensions(person) {
			token, digest := &replayedToken{suspension: suspension}, patient.Digest(suspension.TokenDigest)
			shard := digest.GetShard(int(state.backup.index.ShardCount))
			state.mergedByShard[shard] = append(state.mergedByShard[shard], token)
			if kept == nil {
				kept = token
			} else {
				keptByDuplicate[digest] = kept
			}
		}
	}
	for _, acknowledged := range receipts {
		for position := range acknowledged.GetPatientCount() {
			switch kept := keptByDuplicate[acknowledged.GetDigest(position)]; {
			case kept == nil || acknowledged.IsMerge:
			case acknowledged.IsWithdrawal:
				state.addReceipt(receipt.Receipt{IsWithdrawal: true, Digests: bytes.Clone(kept.suspension.TokenDigest)})
			default:
				kept.isOutdated = true
			}
		}
	}
}

// replayMerges returns the number of the shard's kept tokens that are denied until their merge is repeated.
func (state *preparation) replayMerges(number uint32, shard *budget.Shard) (unfinishedCount int) {
	for _, token := range state.mergedByShard[number] {
		isFinished := shard.ReplayMerge(token.suspension, token.isOutdated, state.caller)
		if !isFinished && token.suspension.State.KeptDigest == nil {
			unfinishedCount++
		}
	}
	return unfinishedCount
}
