package backup_test

import (
	"encoding/hex"
	"encoding/json"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/backup/frozen/receipt"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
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

// This test shows an open bug, and is expected to fail: without a disk, a backup or --lost-at, nothing shows that a log is incomplete.
func TestRestoreFromARecentCopyOfTheArchiveUndoesNoCall(t *testing.T) {
	t.Parallel()
	location, olderCopy := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "copy")
	cluster, tokens := startFixture(t, singleNodeTopology, location), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	cluster.waitForCompleteArchive()
	testutil.RequireNoError(t, cluster.LedgerNodes[0].Stop())
	testutil.RequireNoError(t, exec.CommandContext(t.Context(), "cp", "-Rp", location, olderCopy).Run())
	cluster.startProcesses(cluster.LedgerNodes...)
	cluster.waitForRecovery()
	cluster.withdrawConsent(tokens[0])
	cluster.destroyLedger()
	testutil.RequireNoError(t, os.RemoveAll(location))
	testutil.RequireNoError(t, os.Rename(olderCopy, location))

	report := cluster.restoreLedger()
	isWithdrawn := cluster.getBudget(tokens[0]).ConsentWithdrawn
	testutil.ExpectFailure(t, !isWithdrawn && len(report.Missing) == 0,
		"consent_withdrawn is %t and missing is %q, expected the withdrawal or a report of the gap", isWithdrawn, report.Missing)
}

// This test shows an open bug, and is expected to fail: the restore of a backup of version 2 or 3 fences nothing. The old nodes
// here are another copy of the deployment. Like nodes of those versions, they share no archive with the restored ledger, and
// the restore cannot reach them.
func TestOldNodesServeNoHospitalAfterTheRestoreOfAnEarlierBackup(t *testing.T) {
	t.Parallel()
	tokens := makeTokens("patient of both ledgers", 1)
	startLedger := func() *fixture {
		cluster, truth := openReleasedBackup(t, 3)
		testutil.Must(cluster.prepareReleasedBackup(truth))
		cluster.restoreNodes(cluster.LedgerNodes, "--repository=repository", "--key=key")
		cluster.enrollTokens("standard", tokens)
		return cluster
	}
	old, restored := startLedger(), startLedger()
	restored.withdrawConsent(tokens[0])

	// The hospital has the restored ledger's manifest, and still has the old addresses.
	configuration := testutil.Must(client.LoadConfig(restored.GetConfigPath("hospital-0")))
	configuration.LedgerAddresses = clustertest.LoadConfig(t, old.Cluster, "hospital-0").LedgerAddresses
	old.hospital = testutil.Must(client.NewLedger(configuration))
	t.Cleanup(old.hospital.Close)
	response := testutil.Must(old.reserveLargeCost("after the withdrawal", tokens))
	testutil.ExpectFailure(t, len(response.DeniedPositions) == 0, "denied_positions is %v at the old nodes, expected a refusal or the withdrawn patient", response.DeniedPositions)
}
