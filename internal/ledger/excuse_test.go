package ledger_test

import (
	"slices"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestExcuseThatLeavesNoMajorityIsRefused(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, smallTopology)
	cluster.StopNodes(2, 3)
	operator := cluster.NewClient("operator/admin", 1)
	for range 2 {
		testutil.Must(operator.ExcuseNode(t.Context(), &pomonav1.ExcuseNodeRequest{NodeId: 3}))
	}
	_, err := operator.ExcuseNode(t.Context(), &pomonav1.ExcuseNodeRequest{NodeId: 2})
	if apierror.GetReason(err) != apierror.InvalidArgument || !strings.Contains(err.Error(), "no majority") {
		t.Errorf("the second node's excuse returned %v, expected a refusal", err)
	}
}

// The catalog keeps its quorum, and plans a move that the other group cannot begin.
func TestExcuseCountsTheVotersOfAnUnfinishedMove(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, localcluster.Topology{LedgerNodeCount: 5, ReplicaCount: 3, ShardCount: 4, DecisionGroupCount: 2})
	operator := cluster.NewClient("operator/admin")
	getStatus := func() *pomonav1.GetStatusResponse {
		return testutil.Must(operator.GetStatus(t.Context(), &pomonav1.GetStatusRequest{}))
	}
	findReplica := func(group *pomonav1.GroupStatus, nodeID uint64) *pomonav1.ReplicaStatus {
		if index := slices.IndexFunc(group.Replicas, func(replica *pomonav1.ReplicaStatus) bool { return replica.NodeId == nodeID }); index >= 0 {
			return group.Replicas[index]
		}
		return nil
	}
	var catalog *pomonav1.GroupStatus
	testutil.WaitUntil(t, "the cluster has this version and no move", func() bool {
		status := getStatus()
		catalog = status.Groups[0]
		return status.ClusterVersion == clusterversion.Current && !status.Rebalancing
	})
	lostIDs := slices.DeleteFunc(cluster.ListNodeIDs(), func(nodeID uint64) bool { return findReplica(catalog, nodeID) != nil })
	cluster.StopNodes(lostIDs...)
	testutil.Must(operator.UpdateNodes(t.Context(), &pomonav1.UpdateNodesRequest{DrainedNodeIds: lostIDs[:1]}))
	operator = cluster.NewClient("operator/admin", catalog.Replicas[0].NodeId)
	testutil.WaitUntil(t, "every group of both nodes is moving", func() bool {
		return !slices.ContainsFunc(getStatus().Groups, func(group *pomonav1.GroupStatus) bool {
			drained := findReplica(group, lostIDs[0])
			return drained != nil && !drained.Leaving && findReplica(group, lostIDs[1]) != nil
		})
	})

	_, err := operator.ExcuseNode(t.Context(), &pomonav1.ExcuseNodeRequest{NodeId: lostIDs[0], NextNodeIds: lostIDs[1:]})
	testutil.RequireErrorText(t, err, "are no majority")
	if nodes := getStatus().Nodes; slices.ContainsFunc(nodes, (*pomonav1.NodeStatus).GetExcused) {
		t.Fatalf("nodes are %v after the refusal, expected no excused one", nodes)
	}
	testutil.Must(operator.ExcuseNode(t.Context(), &pomonav1.ExcuseNodeRequest{NodeId: lostIDs[0]}))
	_, err = operator.ExcuseNode(t.Context(), &pomonav1.ExcuseNodeRequest{NodeId: lostIDs[1]})
	testutil.RequireErrorText(t, err, "are no majority")
}
