package backup_test

import (
	"bytes"
	"errors"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestNodeAppliesAgainOnlyBeforeTheClusterServes(t *testing.T) {
	cluster := startFixture(t, localcluster.Topology{ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: localcluster.NoAggregators})
	peers, emptied := cluster.LedgerNodes[:2], cluster.LedgerNodes[2]
	cluster.createBackup()
	cluster.destroyLedger()
	restoreID := testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID
	for _, node := range cluster.LedgerNodes {
		cluster.setRestoreID(node, restoreID)
		testutil.Must(cluster.runOnRepository(node.Name, "restore", "apply"))
	}
	requireRefusal := func() {
		t.Helper()
		cluster.eraseDisks(emptied)
		_, err := cluster.runOnRepository(emptied.Name, "restore", "apply")
		testutil.RequireErrorText(t, err, "could roll the ledger back")
	}
	cluster.startProcesses(peers[0])
	requireRefusal()
	cluster.startProcesses(peers[1])
	configuration := clustertest.LoadConfig(t, cluster.Cluster, emptied.Name)
	testutil.WaitUntil(t, "both peers answer", func() bool { return ledgeridentity.IsAwaitedByPeers(configuration) })
	cluster.restoreNodes(restoreID, emptied)
	cluster.killProcesses(emptied)
	requireRefusal()
}

func TestRemovedNodeOutlivesARestoreAndItsRepository(t *testing.T) {
	topology := singleNodeTopology
	topology.StandbyNodeCount = 1
	ctx, cluster := t.Context(), startFixture(t, topology)
	testutil.Must(cluster.runCommand("admin", "node", "add", "2="+cluster.LedgerNodes[1].Address))
	testutil.Must(cluster.runCommand("admin", "node", "remove", "2"))
	cluster.createBackup()
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes[0])
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.workDirectory, "repository")))
	cluster.createBackup()
	cluster.killProcesses(cluster.LedgerNodes[0])
	restoreID := testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID
	nodes := testutil.Must(cluster.openRepository().ReadIndex(ctx, restoreID)).LostNodes
	if len(nodes) != 2 || nodes[0].Id != 1 || nodes[1].Id != 2 || nodes[1].State != placement.Removed {
		t.Errorf("lost_nodes is %v, expected node 1 and the removed node 2", nodes)
	}
}

// prepareAfterNodeAddition adds node 2 in the gap, and prepares a restore without the receipts of lostParties.
func prepareAfterNodeAddition(t *testing.T, lostParties ...string) backup.Report {
	topology := singleNodeTopology
	topology.StandbyNodeCount = 1
	cluster := startFixture(t, topology)
	cluster.createBackup()
	testutil.Must(cluster.runCommand("admin", "node", "add", "2="+cluster.LedgerNodes[1].Address))
	cluster.destroyLedger()
	for _, party := range lostParties {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.Directory, "receipts", party)))
	}
	return testutil.Must(cluster.prepareRestore("--unrecorded-share=0"))
}

func TestPrepareAsksWhetherARestoreOfSecondVersionWasApplied(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), startFixture(t, singleNodeTopology)
	backupID := cluster.createBackup()
	cluster.destroyLedger()
	source := cluster.openRepository()
	index := testutil.Must(source.ReadIndex(ctx, testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID))
	// Version 2 wrote neither these fields nor a record of the nodes that applied a restore.
	index.Manifest, index.LostNodes = nil, nil
	testutil.Must(source.NewWriter(index, nil).Commit(ctx))
	for _, sourceID := range []string{index.Id, backupID} {
		_, err := cluster.prepareRestore("--unrecorded-share=0")
		testutil.RequireErrorText(t, err, "version 2 prepared the restore "+index.Id)
		report := testutil.Must(cluster.prepareRestore(sourceID, "--unrecorded-share=0"))
		if report.BackupID != sourceID || report.PrecedesNodeReceipts != (sourceID == index.Id) {
			t.Errorf("report is %+v, expected source %s, and precedes_node_receipts only for the restore", report, sourceID)
		}
	}
}

func TestPrepareRefusesAPausedNode(t *testing.T) {
	cluster := startFixture(t, singleNodeTopology)
	cluster.createBackup()
	cluster.destroyLedger()
	// The kernel completes connections to a socket whose process accepts none.
	listener := testutil.Must(net.Listen("tcp", cluster.LedgerNodes[0].Address))
	defer listener.Close()
	_, err := cluster.prepareRestore("--unrecorded-share=0")
	testutil.RequireErrorText(t, err, "accepted a connection but did not answer")
}

func TestApplyAsRootKeepsTheOwnerOfTheDataDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can change the owner of a file")
	}
	const ownerID = 65534
	cluster := startFixture(t, singleNodeTopology)
	node := cluster.LedgerNodes[0]
	cluster.createBackup()
	cluster.destroyLedger()
	cluster.setRestoreID(node, testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID)
	directory := cluster.getDataDirectory(node)
	testutil.RequireNoError(t, errors.Join(os.Mkdir(directory, 0o700), os.Chown(directory, ownerID, ownerID)))
	testutil.Must(cluster.runOnRepository(node.Name, "restore", "apply"))
	testutil.RequireNoError(t, filepath.Walk(directory, func(path string, info os.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != ownerID {
			t.Errorf("%s does not belong to user ID %d", path, ownerID)
		}
		return err
	}))
}

func TestPrepareRefusesOnePausedNodeOfAnUnreplicatedLedger(t *testing.T) {
	t.Parallel()
	topology := singleNodeTopology
	topology.StandbyNodeCount = 1
	cluster := startFixture(t, topology)
	testutil.Must(cluster.runCommand("admin", "node", "add", "2="+cluster.LedgerNodes[1].Address))
	cluster.createBackup()
	cluster.destroyLedger()
	listener := testutil.Must(net.Listen("tcp", cluster.LedgerNodes[0].Address))
	defer listener.Close()
	_, err := cluster.prepareRestore("--unrecorded-share=0")
	testutil.RequireErrorText(t, err, "accepted a connection but did not answer")
}

func TestSecondRestoreOmitsANodeThatTheFirstLeftOut(t *testing.T) {
	t.Parallel()
	topology := singleNodeTopology
	topology.StandbyNodeCount = 1
	cluster := startFixture(t, topology)
	testutil.Must(cluster.runCommand("admin", "node", "add", "2="+cluster.LedgerNodes[1].Address))
	cluster.createBackup()
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes[0])
	cluster.killProcesses(cluster.LedgerNodes[0])
	restoreID := testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID
	if nodes := testutil.Must(cluster.openRepository().ReadIndex(t.Context(), restoreID)).LostNodes; len(nodes) != 1 || nodes[0].Id != 1 {
		t.Errorf("lost_nodes is %v, expected only node 1", nodes)
	}
}

func TestSecondRestoreKnowsTheAddressesOfTheFirst(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	node := cluster.LedgerNodes[0]
	cluster.createBackup()
	cluster.destroyLedger()
	movedAddress := cluster.changeAddress(node, node.ConfigPath)
	cluster.setRestoreID(node, testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID)
	testutil.Must(cluster.runOnRepository(node.Name, "restore", "apply"))
	restoreID := testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID
	if nodes := testutil.Must(cluster.openRepository().ReadIndex(t.Context(), restoreID)).LostNodes; len(nodes) != 1 || nodes[0].Address != movedAddress {
		t.Errorf("lost_nodes is %v, expected node 1 at %s", nodes, movedAddress)
	}
}

func TestRepeatedPrepareProbesTheOriginalNodes(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	node := cluster.LedgerNodes[0]
	cluster.createBackup()
	cluster.destroyLedger()
	cluster.changeAddress(node, node.ConfigPath, clustertest.LoadConfig(t, cluster.Cluster, "admin").Path)
	// The second restore's index no longer has the original address.
	for range 2 {
		cluster.eraseDisks(node)
		cluster.setRestoreID(node, testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID)
		testutil.Must(cluster.runOnRepository(node.Name, "restore", "apply"))
		listener := testutil.Must(net.Listen("tcp", node.Address))
		_, err := cluster.prepareRestore("--unrecorded-share=0")
		testutil.RequireNoError(t, listener.Close())
		testutil.RequireErrorText(t, err, node.Address+" accepted a connection")
	}
	unappliedID := testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID
	listener := testutil.Must(net.Listen("tcp", node.Address))
	defer listener.Close()
	_, err := cluster.prepareRestore(unappliedID, "--unrecorded-share=0")
	testutil.RequireErrorText(t, err, node.Address+" accepted a connection")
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
