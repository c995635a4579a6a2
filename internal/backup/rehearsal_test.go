package backup_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// rehearseRestore runs makeCalls on a ledger that is restored from a copy of the repository, with the production
// ledger's receipt_directory. It then restarts the production ledger.
func (cluster *fixture) rehearseRestore(makeCalls func()) {
	t, node, productionDirectory := cluster.t, cluster.LedgerNodes[0], cluster.workDirectory
	cluster.killProcesses(node)
	reinstallDisk := cluster.removeDisk(node)
	cluster.workDirectory = t.TempDir()
	testutil.RequireNoError(t, exec.CommandContext(t.Context(), "cp", "-Rp", productionDirectory+"/.", cluster.workDirectory).Run())
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, node)
	makeCalls()
	cluster.killProcesses(node)
	cluster.operator.Close()
	cluster.hospital.Close()

	reinstallDisk()
	cluster.workDirectory = productionDirectory
	cluster.setRestoreID(node, "")
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(cluster.Directory, "*.ledger"))) {
		testutil.RequireNoError(t, os.Remove(path))
	}
	cluster.startProcesses(node)
	cluster.operator, cluster.hospital = cluster.openLedger("admin"), cluster.openLedger("hospital-0")
	cluster.waitForRecovery()
}

// runRestoreAfterRehearsal returns the restored ledger. The rehearsal has enrolled both patients and withdrawn the second,
// and production has then enrolled and charged them.
func runRestoreAfterRehearsal(t *testing.T) *fixture {
	cluster := startFixture(t, singleNodeTopology)
	cluster.createBackup()
	cluster.rehearseRestore(func() {
		cluster.enrollTokens("standard", rehearsedTokens)
		cluster.withdrawConsent(rehearsedTokens[1])
	})
	cluster.enrollTokens("standard", rehearsedTokens)
	cluster.chargeLargeCost("charge", rehearsedTokens)
	flags := cluster.exportLogs()
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore(flags...)).RestoreID, cluster.LedgerNodes...)
	return cluster
}

var rehearsedTokens = makeTokens("rehearsed", 2)

func TestRestoreKeepsChargesOfAPatientWhomARehearsalEnrolled(t *testing.T) {
	t.Parallel()
	if units := runRestoreAfterRehearsal(t).getBudget(rehearsedTokens[0]).CommittedUnits; units < largeCostUnits {
		t.Errorf("committed_units is %d, expected at least %d", units, largeCostUnits)
	}
}

// This test shows an open bug, and is expected to fail: a receipt does not name the ledger that answered.
func TestRestoreIgnoresARehearsalsWithdrawal(t *testing.T) {
	t.Parallel()
	if !runRestoreAfterRehearsal(t).getBudget(rehearsedTokens[1]).ConsentWithdrawn {
		t.Fatal("the patient is not withdrawn: the bug is fixed, so make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: the restore applies the rehearsal's withdrawal")
}

// The rehearsal and production each had a person of two tokens, so a receipt's count does not identify the tokens.
func TestRehearsalsMergeHidesNoPriorSpend(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 3)
	mergeTokens := func(kept, duplicate int) (committedUnits uint64) {
		return testutil.Must(cluster.operator.MergePatients(t.Context(), newMergeRequest(tokens[kept], tokens[duplicate]))).Budget.CommittedUnits
	}
	cluster.enrollTokens("standard", tokens, 0, 30, 0)
	cluster.createBackup()
	cluster.rehearseRestore(func() { mergeTokens(0, 1) })
	// Only the access log has this merge.
	testutil.Must(cluster.operator.LedgerServiceClient.MergePatients(t.Context(), newMergeRequest(tokens[0], tokens[2])))
	cluster.enrollTokens("standard", tokens[:1], 30)
	lostUnits, flags := mergeTokens(0, 1), cluster.exportLogs()
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore(flags...)).RestoreID, cluster.LedgerNodes...)
	if units := mergeTokens(0, 1); lostUnits != 60 || units != lostUnits {
		t.Errorf("committed_units was %d and is %d, expected 60", lostUnits, units)
	}
}

// A real restore from a copy of the repository leaves the same evidence as a rehearsal, if that copy is then lost.
func TestRestoreKeepsAWithdrawalAtALedgerThatTheRepositoryLacks(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	cluster.createBackup()
	copyDirectory := t.TempDir()
	testutil.RequireNoError(t, exec.CommandContext(t.Context(), "cp", "-Rp", cluster.workDirectory+"/.", copyDirectory).Run())
	restoreLedger := func() {
		cluster.destroyLedger()
		cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	}
	restoreLedger()
	cluster.enrollTokens("standard", tokens)
	cluster.withdrawConsent(tokens[0])
	cluster.workDirectory = copyDirectory
	restoreLedger()
	if !cluster.getBudget(tokens[0]).ConsentWithdrawn {
		t.Error("the patient is not withdrawn")
	}
}
