package operator

import (
	"regexp"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/ops/health"
)

func TestPrintStatusFailsWhenNotReady(t *testing.T) {
	var stdout strings.Builder
	status := &pomonav1.GetStatusResponse{ClusterVersion: clusterversion.Current, Groups: []*pomonav1.GroupStatus{
		{Kind: pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD, Index: 2, Replicas: []*pomonav1.ReplicaStatus{
			{NodeId: 1, Reachable: true, AppliedIndex: 90}, {NodeId: 2, Reachable: true, AppliedIndex: 83}, {NodeId: 3},
		}},
		{Kind: pomonav1.GroupKind_GROUP_KIND_DECISION, LeaderNodeId: 1},
	}}
	err := (&application{&common.Application{Stdout: &stdout}}).printStatus(health.NewReport(status))
	if expected := "the cluster is not ready\n  shard 2 has no leader\n  decision group 0 has no aggregator"; err == nil ||
		err.Error() != expected {
		t.Errorf("error %v, expected %q", err, expected)
	}
	if expected := regexp.MustCompile(`shard 2 +none +1:0 2:7 3:unreachable`); !expected.MatchString(stdout.String()) {
		t.Errorf("output %q does not match %q", stdout.String(), expected)
	}
}

func TestPrintStatusNamesUnreachableNodeOfReadyCluster(t *testing.T) {
	var stdout strings.Builder
	err := (&application{&common.Application{Stdout: &stdout}}).printStatus(health.NewReport(&pomonav1.GetStatusResponse{
		Ready: true, ClusterVersion: clusterversion.Current,
		Nodes:  []*pomonav1.NodeStatus{{Id: 1, Reachable: true, Version: clusterversion.Current}, {Id: 2}, {Id: 3, Address: "c:1"}},
		Groups: []*pomonav1.GroupStatus{{LeaderNodeId: 1, Replicas: []*pomonav1.ReplicaStatus{{NodeId: 1, Reachable: true}, {NodeId: 3}}}},
	}))
	if output := stdout.String(); err != nil || strings.Count(output, "is unreachable") != 1 ||
		!strings.Contains(output, "node 3 at c:1 is unreachable:") {
		t.Errorf("error %v, output %q; expected no error, and a line for node 3 alone", err, output)
	}
}
