package backup_test

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ops/localcluster"
	"github.com/pomona-consortium/pomona/internal/ops/localcluster/clustertest"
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

// listNodesOfSecondRestore returns the lost nodes of a cluster's second restore. Node 9 was removed before the first.
func listNodesOfSecondRestore(t *testing.T, replacesRepository bool) []*pomonav1.LedgerNode {
	ctx, cluster := t.Context(), startFixture(t, singleNodeTopology)
	target := cluster.openRepository()
	cluster.createBackup()
	cluster.destroyLedger()
	first := testutil.Must(target.ReadIndex(ctx, testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID))
	first.LostNodes = append(first.LostNodes, &pomonav1.LedgerNode{Id: 9, Address: "127.0.0.1:1", State: placement.Removed})
	testutil.Must(target.NewWriter(first, nil).Commit(ctx))
	cluster.restoreNodes(first.Id, cluster.LedgerNodes...)
	if replacesRepository {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.workDirectory, "repository")))
	}
	for range 2 {
		testutil.Must(backup.Create(ctx, target, clustertest.LoadConfig(t, cluster.Cluster, "ledger-1"), 1))
	}
	cluster.destroyLedger()
	return testutil.Must(target.ReadIndex(ctx, testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID)).LostNodes
}

// This test shows an open bug, and is expected to fail: the restored placement has no removed nodes.
func TestRemovedNodeOutlivesARestoreAndItsRepository(t *testing.T) {
	if nodes := listNodesOfSecondRestore(t, true); len(nodes) != 1 {
		t.Fatalf("lost_nodes is %v: if the bug is fixed, make this the expected result and delete the known issue", nodes)
	}
	t.Skip("expected failure: node 9 is forgotten, so the restored cluster awaits it if ledger.nodes still lists it")
}

func TestRemovedNodeOutlivesARestore(t *testing.T) {
	if nodes := listNodesOfSecondRestore(t, false); len(nodes) != 2 || nodes[0].Id != 1 || nodes[1].Id != 9 || nodes[1].State != placement.Removed {
		t.Errorf("lost_nodes is %v, expected node 1 and the removed node 9", nodes)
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

// This test shows an open bug, and is expected to fail: only the operator has the receipt of 'node add'.
func TestRestoreReportsAnAddedNodeWithoutTheOperatorsReceipts(t *testing.T) {
	if nodeIDs := prepareAfterNodeAddition(t, "_ledger-2", "_operator").NodesWithoutReceipts; len(nodeIDs) > 0 {
		t.Fatalf("nodes_without_receipts is %v: if the bug is fixed, make this the expected result and delete the known issue", nodeIDs)
	}
	t.Skip("expected failure: with --no-receipts-from _operator, nothing warns about node 2")
}

func TestRestoreReportsAnAddedNodeWithoutReceipts(t *testing.T) {
	report := prepareAfterNodeAddition(t, "_ledger-2")
	if !slices.Equal(report.NodesWithoutReceipts, []uint64{2}) || report.PrecedesNodeReceipts {
		t.Errorf("report is %+v, expected a warning about node 2 alone", report)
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
	testutil.RequireErrorText(t, err, "accepts connections but does not answer")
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
