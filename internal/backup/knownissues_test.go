package backup_test

import (
	"encoding/hex"
	"encoding/json"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/backup/frozen/receipt"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// replaceWithdrawalReceipts makes every receipt of a withdrawal name token. The calls that they named then have no receipt,
// and token has one as after a withdrawal that failed, or that a rehearsal received.
func (cluster *fixture) replaceWithdrawalReceipts(token client.Token) {
	digest := token.GetDigest()
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(cluster.Directory, "receipts", "*", "*.json"))) {
		var stored receipt.Receipt
		if testutil.RequireNoError(cluster.t, json.Unmarshal(testutil.Must(os.ReadFile(path)), &stored)); stored.IsWithdrawal {
			stored.Digests, stored.Checksum = digest[:], 0
			stored.Checksum = crc32.ChecksumIEEE(testutil.Must(json.Marshal(stored)))
			testutil.RequireNoError(cluster.t, os.WriteFile(path, testutil.Must(json.Marshal(stored)), 0o600))
		}
	}
}

// This test shows open bugs, and is expected to fail: call receipts record what was requested, and not what the ledger did.
func TestRestoreOfAnEarlierBackupMatchesTheLostLedger(t *testing.T) {
	t.Parallel()
	cluster, truth := openReleasedBackup(t, 2)
	var tokens, withdrawnTokens, unusedTokens []client.Token
	for _, budget := range truth.Budgets {
		token := client.Token(testutil.Must(hex.DecodeString(budget.Token)))
		if budget.IsWithdrawn {
			withdrawnTokens = append(withdrawnTokens, token)
		} else if tokens = append(tokens, token); budget.RemainingUnits == capacityUnits {
			unusedTokens = append(unusedTokens, token)
		}
	}
	cluster.replaceWithdrawalReceipts(tokens[0])
	testutil.Must(cluster.prepareReleasedBackup(truth))
	cluster.restoreNodes(cluster.LedgerNodes, "--repository=repository", "--key=key")
	cluster.checkNobodyIsUnrestated()
	// The lost ledger had every patient under the policy "standard".
	cluster.createPolicy("other")
	cluster.enrollTokens("other", slices.Concat(tokens, withdrawnTokens))

	t.Run("lost receipt", func(t *testing.T) {
		isUndone := slices.ContainsFunc(withdrawnTokens, func(token client.Token) bool { return !cluster.getBudget(token).ConsentWithdrawn })
		testutil.ExpectFailure(t, isUndone, "the restore has undone a withdrawal: %t, expected false", isUndone)
	})
	t.Run("receipt of a failed call", func(t *testing.T) {
		isWithdrawn := cluster.getBudget(tokens[0]).ConsentWithdrawn
		testutil.ExpectFailure(t, isWithdrawn, "consent_withdrawn is %t, expected false", isWithdrawn)
	})
	t.Run("policy of a gap patient", func(t *testing.T) {
		position := slices.IndexFunc(tokens, func(token client.Token) bool { return cluster.getBudget(token).Policy.Name != "standard" })
		testutil.ExpectFailure(t, position >= 0, "the first patient under another policy has position %d, expected none", position)
	})
	t.Run("merge after the restore", func(t *testing.T) {
		request := &pomonav1.MergePatientsRequest{KeptToken: unusedTokens[1][:], DuplicateToken: unusedTokens[2][:]}
		budget := testutil.Must(cluster.operator.MergePatients(t.Context(), request)).Budget
		testutil.ExpectFailure(t, budget.Merge.OverlapUnbounded, "remaining_units is %d, expected a bounded overlap of two tokens without spend", budget.RemainingUnits)
	})
}
