package ledger_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const windowRecordCount = 16

// startWithShortWindow runs separatedTopology with two locations, so that old records leave the nodes.
func startWithShortWindow(t *testing.T) *fixture {
	cluster, locations := ledgertest.Initialize(t, separatedTopology), []string{t.TempDir(), t.TempDir()}
	// The nodes must stop before the locations are deleted.
	t.Cleanup(func() { cluster.StopNodes(cluster.ListNodeIDs()...) })
	for _, loaded := range cluster.Configs {
		settings := loaded.Ledger.Archive
		settings.Locations, settings.WindowRecords, settings.WindowMinAgeS = locations, windowRecordCount, 1
	}
	cluster.StartNodes(cluster.ListNodeIDs()...)
	cluster.WaitForLeaders()
	return newFixture(t, cluster)
}

// appendRecords moves every earlier record out of the window's count, with transactions on a shard that never stops.
func (f *fixture) appendRecords(keyPrefix string) {
	for number := range 3 * windowRecordCount {
		key := fmt.Sprint(keyPrefix, number)
		testutil.Must(f.hospital.ReserveBudget(f.ctx, newReserveRequest(key, selectIndexes(f.indexes[f.findPatient(0)]))))
		testutil.Must(f.hospital.ReleaseBudget(f.ctx, &pomonav1.ReleaseBudgetRequest{Key: key}))
	}
}

func (f *fixture) waitUntilDropped(recordCount uint64) {
	testutil.WaitUntil(f.t, "the records have left the nodes", func() bool {
		return slices.ContainsFunc(testutil.Must(f.operator.GetStatus(f.ctx, &pomonav1.GetStatusRequest{})).Nodes, func(node *pomonav1.NodeStatus) bool {
			groups := node.GetArchive().GetHistory().GetGroups()
			return len(groups) > 0 && groups[0].DroppedCount >= recordCount
		})
	})
}

func TestRetriesAfterTheWindowFindTheCommit(t *testing.T) {
	t.Parallel()
	f := startWithShortWindow(t)
	charged, unused := f.findPatient(1), f.findPatient(2)
	reserve := newReserveRequest("key", selectTokens(f.tokens[charged], f.tokens[unused]))
	commit := &pomonav1.CommitBudgetRequest{Key: "key", UnchargedPatients: selectTokens(f.tokens[unused])}
	testutil.Must(f.hospital.ReserveBudget(f.ctx, reserve))
	testutil.Must(f.hospital.CommitBudget(f.ctx, commit))
	f.appendRecords("later-")
	// The record of the policy precedes that of the key, and can be dropped before the shards have settled the latter.
	f.waitUntilDropped(windowRecordCount)
	checkError(t, getError(f.hospital.ReserveBudget(f.ctx, reserve)), apierror.Stale, "before the ledger's window of keys")
	f.checkBudget(charged, costUnits, 0)

	// The restart empties the node's cache of tokens.
	f.StopNodes(shardNodeID, catalogNodeID)
	f.StartNodes(catalogNodeID)
	checkError(t, getError(f.NewClient("hospital/hospital-0/admin", catalogNodeID).CommitBudget(f.ctx, commit)), apierror.Stale, "has ended: committed")
}

func TestLostHistoryIsSealedAgainFromTheNodes(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Initialize(t, localcluster.Topology{LedgerNodeCount: 1, ReplicaCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	settings := cluster.Configs[0].Ledger.Archive
	settings.WindowRecords, settings.SnapshotIntervalS = windowRecordCount, 1
	cluster.StartNodes(1)
	cluster.WaitForLeaders()
	f := newFixture(t, cluster)
	f.appendRecords("key-")
	pattern := filepath.Join(filepath.Dir(cluster.Configs[0].Path), "archive", "history-*", "decision-0.segment.000000000000.*")
	waitUntilSealed := func() {
		testutil.WaitUntil(t, "the location has the first segment, and the history is sealed without a loss", func() bool {
			groups := testutil.Must(f.operator.GetStatus(f.ctx, &pomonav1.GetStatusRequest{})).Nodes[0].GetArchive().GetHistory().GetGroups()
			return len(testutil.Must(filepath.Glob(pattern))) > 0 && len(groups) > 0 && groups[0].SealedCount == 3*windowRecordCount && groups[0].Loss == ""
		})
	}
	waitUntilSealed()
	for _, path := range testutil.Must(filepath.Glob(pattern)) {
		testutil.RequireNoError(t, os.Remove(path))
	}
	waitUntilSealed()
}
