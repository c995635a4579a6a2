package health

import (
	"slices"
	"strings"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestDivergedReplicaFailsStatusButNotRounds(t *testing.T) {
	report := NewReport(&pomonav1.GetStatusResponse{Ready: true, ClusterVersion: 4, Groups: []*pomonav1.GroupStatus{{
		Kind: pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD, Index: 2, LeaderNodeId: 1,
		Replicas: []*pomonav1.ReplicaStatus{{NodeId: 3, Reachable: true, Recovering: true, Diverged: true}},
	}}})
	isNamed := strings.Contains(strings.Join(report.Problems, ""), "shard 2 on node 3 has diverged")
	if report.IsReady || !isNamed || len(report.RoundProblems) > 0 {
		t.Errorf("report is %+v, expected a problem that names the replica, and no round problem", report)
	}
}

func TestEachAggregatorNeedsItsOwnQuorum(t *testing.T) {
	newAggregator := func(name string, availableCount uint32, errorText string) *pomonav1.AggregatorStatus {
		return &pomonav1.AggregatorStatus{Name: name, Health: &pomonav1.GetAggregatorHealthResponse{
			TrusteeQuorum: 3, AvailableTrusteeCount: availableCount,
			TrusteeProcesses: []*pomonav1.TrusteeProcessHealth{
				{Trustee: "a", Error: errorText}, {Trustee: "b", Error: errorText}, {Trustee: "c"}, {Trustee: "d"},
			},
		}}
	}
	report := NewReport(&pomonav1.GetStatusResponse{Ready: true, ClusterVersion: 4, Aggregators: []*pomonav1.AggregatorStatus{
		newAggregator("connected", 4, ""), newAggregator("partitioned", 2, "timeout"), {Name: "previous-release"},
	}})
	expected := []string{"fewer than the required 3 trustees are available to partitioned (failed: a, b)"}
	if report.IsReady || !slices.Equal(report.RoundProblems, expected) || len(report.Trustees) != 4 {
		t.Errorf("report is %+v, expected 4 trustees and the round problems %q", report, expected)
	}
	if state := report.Aggregators[2].State; state != ServerUnchecked {
		t.Errorf("state of an aggregator without health is %q, expected %q", state, ServerUnchecked)
	}
}

func TestBlockedSettlementIsAProblem(t *testing.T) {
	group := &pomonav1.GroupStatus{Kind: pomonav1.GroupKind_GROUP_KIND_DECISION, LeaderNodeId: 1, Aggregators: []string{"first"}}
	status := &pomonav1.GetStatusResponse{Ready: true, ClusterVersion: 4, Groups: []*pomonav1.GroupStatus{group}}
	before := NewReportWithoutTrustees(status)
	group.BlockedShards = []uint32{2}
	after := NewReportWithoutTrustees(status)
	if !before.IsReady || after.IsReady || !strings.Contains(strings.Join(after.Problems, ""), "shards [2] settle no decision") {
		t.Errorf("problems are %q before and %q after, expected only the blocked shard", before.Problems, after.Problems)
	}
}

func TestNodeReplicaCountIncludesLeavingReplicas(t *testing.T) {
	report := NewReportWithoutTrustees(&pomonav1.GetStatusResponse{
		Nodes: []*pomonav1.NodeStatus{{Id: 3}},
		Groups: []*pomonav1.GroupStatus{
			{Kind: pomonav1.GroupKind_GROUP_KIND_CATALOG, Replicas: []*pomonav1.ReplicaStatus{{NodeId: 3}}},
			{Kind: pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD, Replicas: []*pomonav1.ReplicaStatus{{NodeId: 3, Leaving: true}}},
		},
	})
	if replicaCount := report.Nodes[0].ReplicaCount; replicaCount != 2 {
		t.Errorf("ReplicaCount is %d, expected 2", replicaCount)
	}
}

func TestBlockedAdditionOfGroupsNamesItsNode(t *testing.T) {
	added := &statev1.GroupPlacement{GroupId: uint32(sharding.MakeDecisionGroupID(1)), Voters: []uint64{1, 3, 4}, IsNew: true}
	// Node 4 is excused, and node 5 is a voter only of an earlier group.
	current := &statev1.Placement{IsGrowing: true, Groups: []*statev1.GroupPlacement{{Voters: []uint64{5}}, added}}
	status := &pomonav1.GetStatusResponse{Ready: true, Rebalancing: true, ClusterVersion: 4, Nodes: []*pomonav1.NodeStatus{
		{Id: 1, Reachable: true}, {Id: 3}, {Id: 4, Excused: true}, {Id: 5},
	}}
	status.GroupAddition = placement.DescribeAddition(current, status.Nodes)
	report := NewReportWithoutTrustees(status)
	if !report.IsReady || report.FinalGroupCount != 2 || !strings.Contains(strings.Join(report.Warnings, ""), "'pomona node excuse 3 --fenced'") {
		t.Errorf("report is %+v, expected a ready cluster, a final count of 2 and a warning that names node 3", report)
	}
	testutil.RequireErrorText(t, ledgerclient.CheckRebalanced(status, 0), "wait for the ledger nodes [3]")
}
