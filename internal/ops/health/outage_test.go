package health

import (
	"slices"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

type replicaStatuses = []*pomonav1.ReplicaStatus

// makeCatalogStatus returns the status of a ledger with one group and no leader.
func makeCatalogStatus(replicas replicaStatuses, cutOffIDs ...uint64) *pomonav1.GetStatusResponse {
	status := &pomonav1.GetStatusResponse{Ready: true, ClusterVersion: clusterversion.Current, Groups: []*pomonav1.GroupStatus{
		{Kind: pomonav1.GroupKind_GROUP_KIND_CATALOG, Replicas: replicas},
	}}
	for _, replica := range replicas {
		status.Nodes = append(status.Nodes, &pomonav1.NodeStatus{
			Id: replica.NodeId, Reachable: replica.Reachable, CutOff: slices.Contains(cutOffIDs, replica.NodeId), Version: clusterversion.Current,
		})
	}
	return status
}

func TestAdviceForAGroupWithoutALeader(t *testing.T) {
	const restore, network = "run 'pomona restore'", "repair the network"
	for name, testCase := range map[string]struct {
		replicas       replicaStatuses
		cutOffIDs      []uint64
		expectedAdvice string
	}{
		"two of three are down":     {replicaStatuses{{NodeId: 1, Reachable: true}, {NodeId: 2}, {NodeId: 3}}, nil, restore},
		"one of the two is cut off": {replicaStatuses{{NodeId: 1, Reachable: true}, {NodeId: 2}, {NodeId: 3}}, []uint64{2}, network},
		"the awaited node is cut off": {replicaStatuses{
			{NodeId: 1, Reachable: true, Recovering: true, AwaitedNodeIds: []uint64{3}}, {NodeId: 2, Reachable: true}, {NodeId: 3},
		}, []uint64{3}, network},
		"two are down, and their successors are empty": {replicaStatuses{
			{NodeId: 1, Reachable: true},
			{NodeId: 2, Leaving: true},
			{NodeId: 3, Leaving: true},
			{NodeId: 4, Reachable: true, Recovering: true, AwaitedNodeIds: []uint64{2, 3}},
			{NodeId: 5, Reachable: true, Recovering: true, AwaitedNodeIds: []uint64{2, 3}},
		}, nil, restore},
		"an absent node needs the one that is down": {replicaStatuses{
			{NodeId: 1, Reachable: true, AbsentNodeIds: []uint64{2}}, {NodeId: 2, Reachable: true}, {NodeId: 3},
		}, nil, "run 'pomona node excuse 3 --fenced'"},
		"one of two absent nodes has restarted": {replicaStatuses{
			{NodeId: 1, Reachable: true, AbsentNodeIds: []uint64{4, 5}},
			{NodeId: 2, Reachable: true},
			{NodeId: 3},
			{NodeId: 4, Reachable: true, Recovering: true, AwaitedNodeIds: []uint64{3}},
			{NodeId: 5},
		}, nil, "run 'pomona node excuse 3 5 --fenced'"},
		"three present voters are electing": {replicaStatuses{
			{NodeId: 1, Reachable: true, AbsentNodeIds: []uint64{5}}, {NodeId: 2, Reachable: true}, {NodeId: 3, Reachable: true}, {NodeId: 4}, {NodeId: 5},
		}, nil, "catalog has no leader"},
	} {
		problems := NewReport(makeCatalogStatus(testCase.replicas, testCase.cutOffIDs...)).Problems
		if len(problems) > 2 || !strings.Contains(problems[len(problems)-1], testCase.expectedAdvice) {
			t.Errorf("%s: problems are %q, expected no advice but %q", name, problems, testCase.expectedAdvice)
		}
	}
}

func TestStalledReplicaFailsTheWaitAndAStalledQuorumFailsTheStatus(t *testing.T) {
	status := makeCatalogStatus(replicaStatuses{
		{NodeId: 1, Reachable: true}, {NodeId: 2, Reachable: true}, {NodeId: 3, Reachable: true, WriteDelayMs: 30_000},
	})
	group := status.Groups[0]
	group.LeaderNodeId = 1
	if report := NewReport(status); !report.IsReady || !strings.Contains(strings.Join(report.Warnings, ""), "node 3 answers, but has not stored") {
		t.Errorf("report is %+v, expected a ready cluster and a warning about node 3", report)
	}
	testutil.RequireErrorText(t, ledgerclient.CheckRecovered(status), "catalog on node 3 takes 30s")

	group.Replicas[1].WriteDelayMs, group.CommitDelayMs = 9000, 9000
	expected := []string{"catalog cannot commit: it waits for the ledger nodes 2 3 to store its entries"}
	if report := NewReport(status); report.IsReady || !slices.Equal(report.RoundProblems, expected) {
		t.Errorf("report is %+v, expected the round problems %q", report, expected)
	}
}

// This test shows an open bug, and is expected to fail: a leader of version 4 reports no delay of its followers.
func TestLaggingReplicaFailsTheWaitUnderAnEarlierLeader(t *testing.T) {
	status := makeCatalogStatus(replicaStatuses{
		{NodeId: 1, Reachable: true, AppliedIndex: 100_000}, {NodeId: 2, Reachable: true, AppliedIndex: 100_000}, {NodeId: 3, Reachable: true},
	})
	status.Groups[0].LeaderNodeId = 1
	err := ledgerclient.CheckRecovered(status)
	testutil.ExpectFailure(t, err == nil, "the wait has error %v for a replica that lacks 100,000 entries", err)
}
