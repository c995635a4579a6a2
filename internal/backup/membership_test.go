package backup_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestNodeAppliesAgainOnlyBeforeTheClusterServes(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, localcluster.Topology{ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: localcluster.NoAggregators})
	peers, emptied := cluster.LedgerNodes[:2], cluster.LedgerNodes[2]
	cluster.destroyLedger()
	restoreID := testutil.Must(cluster.prepareRestore()).RestoreID
	for _, node := range cluster.LedgerNodes {
		testutil.RequireNoError(t, cluster.applyRestore(node))
	}
	requireRefusal := func() {
		t.Helper()
		cluster.eraseDisks(emptied)
		testutil.RequireErrorText(t, cluster.applyRestore(emptied), "roll the ledger back")
	}
	cluster.startProcesses(peers[0])
	requireRefusal()
	cluster.startProcesses(peers[1])
	configuration := clustertest.LoadConfig(t, cluster.Cluster, emptied.Name)
	configuration.Ledger.RestoreID = restoreID
	testutil.WaitUntil(t, "both peers answer", func() bool { return ledgeridentity.IsAwaitedByPeers(configuration) })
	cluster.restoreNodes([]*localcluster.Process{emptied})
	cluster.killProcesses(emptied)
	requireRefusal()

	// The emptied node learns its restore from the archive, and without the archive from its peers.
	_, err := cluster.runCommand(emptied.Name, "ledger", "init")
	testutil.RequireErrorText(t, err, "the cluster is not new")
	configuration.Ledger.RestoreID, configuration.Ledger.Archive.Locations = "", []string{t.TempDir()}
	if err := ledger.ResolveRestoreID(t.Context(), configuration); err != nil || configuration.Ledger.RestoreID != restoreID {
		t.Errorf("the restore ID is %q, %v; expected the peers' %q", configuration.Ledger.RestoreID, err, restoreID)
	}
	cluster.startProcesses(emptied)
	cluster.waitForRecovery()
}

// prepareLostNodes prepares a restore, and returns the nodes that it records.
func (cluster *fixture) prepareLostNodes() []*pomonav1.LedgerNode {
	testutil.Must(cluster.prepareRestore())
	configuration := clustertest.LoadConfig(cluster.t, cluster.Cluster, "ledger-1")
	return testutil.Must(ledger.FindNewestRecord(cluster.t.Context(), configuration)).Restore.LostNodes
}

func startWithAddedNode(t *testing.T) *fixture {
	topology := singleNodeTopology
	topology.StandbyNodeCount = 1
	cluster := startFixture(t, topology)
	testutil.Must(cluster.runCommand("admin", "node", "add", "2="+cluster.LedgerNodes[1].Address))
	return cluster
}

func TestRemovedNodeOutlivesARestore(t *testing.T) {
	t.Parallel()
	cluster := startWithAddedNode(t)
	testutil.Must(cluster.runCommand("admin", "node", "remove", "2"))
	cluster.destroyLedger()
	testutil.Must(cluster.prepareRestore())
	cluster.restoreNodes(cluster.LedgerNodes[:1])
	cluster.createPolicy("later")
	cluster.killProcesses(cluster.LedgerNodes[0])
	if nodes := cluster.prepareLostNodes(); len(nodes) != 2 || nodes[0].Id != 1 || nodes[1].Id != 2 || nodes[1].State != placement.Removed {
		t.Errorf("lost_nodes is %v, expected node 1 and the removed node 2", nodes)
	}
}

func TestDrainedNodeIsNoMemberOfARestore(t *testing.T) {
	t.Parallel()
	cluster := startWithAddedNode(t)
	testutil.Must(cluster.runCommand("admin", "node", "drain", "1"))
	cluster.destroyLedger()
	testutil.Must(cluster.prepareRestore())
	testutil.RequireErrorText(t, cluster.applyRestore(cluster.LedgerNodes[0]), "node 1 was not a member")
	cluster.restoreNodes(cluster.LedgerNodes[1:])
	cluster.createPolicy("later")
	cluster.killProcesses(cluster.LedgerNodes[1])
	if nodes := cluster.prepareLostNodes(); len(nodes) != 2 || nodes[1].Id != 1 || nodes[1].State != placement.Removed {
		t.Errorf("lost_nodes of the second restore is %v, expected node 1 to stay removed", nodes)
	}
}

func TestSecondRestoreOmitsANodeThatTheFirstLeftOut(t *testing.T) {
	t.Parallel()
	cluster := startWithAddedNode(t)
	cluster.destroyLedger()
	if nodes := cluster.prepareLostNodes(); len(nodes) != 2 {
		t.Errorf("lost_nodes is %v, expected the added node too", nodes)
	}
	cluster.restoreNodes(cluster.LedgerNodes[:1])
	cluster.createPolicy("later")
	cluster.killProcesses(cluster.LedgerNodes[0])
	if nodes := cluster.prepareLostNodes(); len(nodes) != 1 || nodes[0].Id != 1 {
		t.Errorf("lost_nodes is %v, expected only node 1", nodes)
	}
}

func TestSecondRestoreKnowsTheAddressesOfTheFirst(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	node := cluster.LedgerNodes[0]
	cluster.destroyLedger()
	movedAddress := cluster.changeAddress(node, node.ConfigPath)
	testutil.Must(cluster.prepareRestore())
	testutil.RequireNoError(t, cluster.applyRestore(node))
	if nodes := cluster.prepareLostNodes(); len(nodes) != 1 || nodes[0].Address != movedAddress {
		t.Errorf("lost_nodes is %v, expected node 1 at %s", nodes, movedAddress)
	}
}

func TestApplyAsRootKeepsTheOwnerOfTheDataDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can change the owner of a file")
	}
	const ownerID = 65534
	cluster := startFixture(t, singleNodeTopology)
	node := cluster.LedgerNodes[0]
	cluster.destroyLedger()
	testutil.Must(cluster.prepareRestore())
	directory := cluster.getDataDirectory(node)
	testutil.RequireNoError(t, errors.Join(os.Mkdir(directory, 0o700), os.Chown(directory, ownerID, ownerID)))
	testutil.RequireNoError(t, cluster.applyRestore(node))
	testutil.RequireNoError(t, filepath.Walk(directory, func(path string, info os.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != ownerID {
			t.Errorf("%s does not belong to user ID %d", path, ownerID)
		}
		return err
	}))
}

// changeAddress replaces the address of node in each of configPaths, and returns the new one.
func (cluster *fixture) changeAddress(node *localcluster.Process, configPaths ...string) string {
	address, releaseAddress, err := loopback.ReserveAddress()
	testutil.RequireNoError(cluster.t, err)
	cluster.t.Cleanup(releaseAddress)
	for _, path := range configPaths {
		changed := bytes.ReplaceAll(testutil.Must(os.ReadFile(path)), []byte(node.Address), []byte(address))
		testutil.RequireNoError(cluster.t, os.WriteFile(path, changed, 0o600))
	}
	return address
}
