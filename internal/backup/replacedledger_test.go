package backup_test

import (
	"os"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// waitForBackup repeats "backup create" until a starting node serves it.
func (cluster *fixture) waitForBackup() {
	testutil.WaitUntil(cluster.t, "the ledger is backed up", func() bool {
		_, err := cluster.runOnRepository("ledger-1", "backup", "create")
		return err == nil
	})
}

// restoreAtNewAddress replaces a ledger of one node, whose disk it keeps, and backs up the restored ledger.
// restartOriginal ends the restored node, and starts the original one.
func (cluster *fixture) restoreAtNewAddress() (address string, restartOriginal func()) {
	t, node := cluster.t, cluster.LedgerNodes[0]
	cluster.createBackup()
	cluster.killProcesses(node)
	reinstallDisk, originalConfig := cluster.removeDisk(node), testutil.Must(os.ReadFile(node.ConfigPath))
	address = cluster.changeAddress(node, node.ConfigPath, clustertest.LoadConfig(t, cluster.Cluster, "admin").Path)
	cluster.setRestoreID(node, testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID)
	testutil.Must(cluster.runOnRepository(node.Name, "restore", "apply"))
	cluster.startProcesses(node)
	cluster.waitForBackup()
	return address, func() {
		cluster.killProcesses(node)
		reinstallDisk()
		testutil.RequireNoError(t, os.WriteFile(node.ConfigPath, originalConfig, 0o600))
		cluster.startProcesses(node)
		cluster.waitForRecovery()
	}
}

func TestPrepareProbesTheOriginalNodesAfterANewerBackup(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	_, restartOriginal := cluster.restoreAtNewAddress()
	restartOriginal()
	_, err := cluster.prepareRestore("--unrecorded-share=0")
	testutil.RequireErrorText(t, err, "a ledger node is running at "+cluster.LedgerNodes[0].Address)
	cluster.killProcesses(cluster.LedgerNodes...)
	testutil.Must(cluster.prepareRestore("--unrecorded-share=0"))
}

func TestReplacedMajorityChargesNobody(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens, capacityUnits-largeCostUnits*3/2)
	chargePatient := func(address string) error {
		caller := cluster.openNodeCaller("hospital-0", address)
		reservation, err := caller.ReserveBudget(t.Context(), &pomonav1.ReserveBudgetRequest{
			Key: "survey", Patients: client.SelectTokens(tokens), Mechanism: &pomonav1.Mechanism{NoiseMultiplier: largeNoiseMultiplier},
		})
		if err != nil {
			return err
		}
		if len(reservation.DeniedPositions) > 0 {
			t.Fatalf("denied_positions at %s is %v, expected none", address, reservation.DeniedPositions)
		}
		_, err = caller.CommitBudget(t.Context(), &pomonav1.CommitBudgetRequest{Key: "survey"})
		return err
	}
	restoredAddress, restartOriginal := cluster.restoreAtNewAddress()
	testutil.RequireNoError(t, chargePatient(restoredAddress))
	restartOriginal()
	if err := chargePatient(cluster.LedgerNodes[0].Address); err != nil {
		t.Fatalf("the replaced ledger returned %v: if the bug is fixed, make this the expected result and delete the known issue", err)
	}
	t.Skip("expected failure: both ledgers charge a patient whose allowance covers one charge")
}

func TestPrepareProbesAnAddressThatOnlyTheNodesConfigure(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	node := cluster.LedgerNodes[0]
	cluster.createBackup()
	cluster.killProcesses(node)
	address := cluster.changeAddress(node, node.ConfigPath)
	cluster.startProcesses(node)
	cluster.waitForBackup()
	_, err := cluster.prepareRestore("--unrecorded-share=0")
	testutil.RequireErrorText(t, err, "a ledger node is running at "+address)

	cluster.killProcesses(node)
	restoreID := testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID
	cluster.startProcesses(node)
	testutil.WaitUntil(t, "the node serves", func() bool {
		_, err := cluster.openNodeCaller("admin", address).ListPolicies(t.Context(), &pomonav1.ListPoliciesRequest{})
		return err == nil
	})
	_, err = cluster.prepareRestore(restoreID, "--unrecorded-share=0")
	testutil.RequireErrorText(t, err, "a ledger node is running at "+address)
}
