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
