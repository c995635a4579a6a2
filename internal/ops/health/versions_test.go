package health

import (
	"slices"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestUnfinishedUpgradeIsReported(t *testing.T) {
	report := NewReport(&pomonav1.GetStatusResponse{
		Ready: true, ClusterVersion: 1,
		Nodes: []*pomonav1.NodeStatus{{Id: 1, Reachable: true, Version: 4}, {Id: 2, Reachable: true, Version: 1}, {Id: 3}},
		ServerVersions: []*pomonav1.ServerVersion{
			{Principal: "aggregator/a", Version: 1}, {Principal: "relay/hospital-0/r", Version: 1},
		},
	})
	if report.IsReady || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], "cluster version is 1") {
		t.Errorf("IsReady is %t with problems %q, expected the cluster version as a problem", report.IsReady, report.Problems)
	}
	expectedWarnings := []string{
		"Server ledger/2 has version 1 and is refused: upgrade it to version 3.",
		"Server aggregator/a has version 1 and is refused: upgrade it to version 3.",
		"Server relay/hospital-0/r has version 1 and is refused: upgrade it to version 3.",
		"The archive is incomplete: the cluster version is 1, and the ledger archives nothing until every ledger node is upgraded and running. " +
			"Keep taking backups.",
	}
	if !slices.Equal(report.Warnings, expectedWarnings) {
		t.Errorf("warnings are %q, expected %q", report.Warnings, expectedWarnings)
	}
	expectedVersions := []ServerVersion{{"ledger/1", 4}, {"ledger/2", 1}, {"aggregator/a", 1}, {"relay/hospital-0/r", 1}}
	if !slices.Equal(report.ServerVersions, expectedVersions) {
		t.Errorf("versions are %v, expected %v", report.ServerVersions, expectedVersions)
	}
}

func TestUpgradeThatAwaitsANodeNamesIt(t *testing.T) {
	status := &pomonav1.GetStatusResponse{Ready: true, ClusterVersion: 4, Nodes: []*pomonav1.NodeStatus{
		{Id: 1, Reachable: true, Version: 5},
		{Id: 2, Reachable: true, Version: 4},
		{Id: 3, State: pomonav1.NodeState_NODE_STATE_ACTIVE},
		{Id: 4, State: pomonav1.NodeState_NODE_STATE_DRAINING},
	}}
	testutil.RequireNoError(t, NewReport(status).CheckUpgrade())
	status.Nodes[1].Version = 5
	report := NewReport(status)
	testutil.RequireErrorText(t, report.CheckUpgrade(), "'pomona node remove 3'")
	if !report.IsReady || !strings.Contains(strings.Join(report.Warnings, ""), "Upgrade no aggregator yet") {
		t.Errorf("report is %+v, expected a ready cluster with a warning", report)
	}
	status.ClusterVersion = 5
	testutil.RequireNoError(t, NewReport(status).CheckUpgrade())
}
