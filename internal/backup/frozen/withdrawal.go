package frozen

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pomona-consortium/pomona/internal/backup/frozen/receipt"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// maxReceiptAge is how much older than the backup a receipt may be, by its writer's clock, and still be of the gap.
const maxReceiptAge = time.Hour

func (state *preparation) isRecentReceipt(stored receipt.Receipt) bool {
	return stored.Time.After(state.getBackupTime().Add(-maxReceiptAge))
}

func (state *preparation) addWithdrawal(digest patient.Digest) {
	state.getShardEvidence(digest).withdrawn[digest] = true
}

func (state *preparation) addWithdrawalReceipt(party string, stored receipt.Receipt) {
	isRecent := state.isRecentReceipt(stored)
	for position := range stored.GetPatientCount() {
		if state.addWithdrawal(stored.GetDigest(position)); isRecent {
			state.recentWithdrawals[party] = append(state.recentWithdrawals[party], stored.GetDigest(position))
		}
	}
}

// loadWithdrawals adds the withdrawals that no receipt has. It fails if the access log shows some that nothing names.
func (state *preparation) loadWithdrawals(restored *catalog.Catalog, suppliedDigests []patient.Digest) error {
	for _, digest := range suppliedDigests {
		state.addWithdrawal(digest)
	}
	for _, index := range state.access.withdrawn.ToArray() {
		if digest, found := state.findDigest(index); found {
			state.addWithdrawal(digest)
		}
	}
	var descriptions []string
	for _, party := range slices.Sorted(maps.Keys(state.access.withdrawalsByParty)) {
		logged := state.access.withdrawalsByParty[party]
		if !state.explainsWithdrawals(restored, logged, slices.Concat(suppliedDigests, state.recentWithdrawals[party])) {
			descriptions = append(descriptions, fmt.Sprintf("%s (from %s)", party, logged.firstTime.UTC().Format(time.RFC3339)))
		}
	}
	if len(descriptions) > 0 {
		return fmt.Errorf("withdrawals could be undone, because the access log shows some without a receipt by %s: "+
			"add their tokens with --withdrawals", strings.Join(descriptions, ", "))
	}
	return nil
}

// explainsWithdrawals reports whether digests has a distinct token, on the right shard, for each logged patient whose
// token is unknown. The log has only indexes, so it cannot show more.
func (state *preparation) explainsWithdrawals(restored *catalog.Catalog, logged *loggedWithdrawals, digests []patient.Digest) bool {
	if logged.hasUnenrolledToken && len(digests) == 0 {
		return false
	}
	missingCounts := make([]int, len(state.shards))
	for _, index := range logged.patients.ToArray() {
		if _, found := state.findDigest(index); !found && state.isInGap(index) {
			missingCounts[patient.GetShard(index)]++
		}
	}
	isCounted := map[patient.Digest]bool{}
	for _, named := range digests {
		for _, digest := range []patient.Digest{named, patient.Digest(restored.ReadPerson(named[:]).TokenDigests[0])} {
			if !isCounted[digest] && !state.hasKnownIndex(digest) {
				isCounted[digest] = true
				missingCounts[digest.GetShard(len(state.shards))]--
			}
		}
	}
	return slices.Max(missingCounts) <= 0
}
