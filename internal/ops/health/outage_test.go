package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

// A leader of version 4 reports no delay of its followers. The group applies 1,000 entries a second.
func TestLaggingReplicaFailsTheWaitUnderAnEarlierLeader(t *testing.T) {
	for _, testCase := range []struct {
		pollInterval  time.Duration
		lagEntryCount uint64
		expectsPass   bool
	}{
		{250 * time.Millisecond, 0, true},
		{250 * time.Millisecond, 2500, true},
		{250 * time.Millisecond, 3500, false},
		{250 * time.Millisecond, 100_000, false},
		{5 * time.Second, 100, true},
		{5 * time.Second, 6000, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var check ledgerclient.RecoveryCheck
			hasPassed := false
			for index := uint64(100_000); index < 160_000; index += uint64(testCase.pollInterval.Milliseconds()) {
				status := makeCatalogStatus(replicaStatuses{
					{NodeId: 1, Reachable: true, AppliedIndex: index},
					{NodeId: 2, Reachable: true, AppliedIndex: index},
					{NodeId: 3, Reachable: true, AppliedIndex: index - testCase.lagEntryCount},
				})
				status.Groups[0].LeaderNodeId = 1
				if err := check.CheckStatus(status); err != nil {
					testutil.RequireErrorText(t, err, fmt.Sprintf("catalog on node 3 is %d entries behind", testCase.lagEntryCount))
				} else {
					hasPassed = true
				}
				time.Sleep(testCase.pollInterval)
			}
			if hasPassed != testCase.expectsPass {
				t.Errorf("%+v: hasPassed is %t", testCase, hasPassed)
			}
		})
	}
}
