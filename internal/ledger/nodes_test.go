package ledger_test

import (
	"fmt"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// updateNodes changes the nodes through operator, and waits until the replicas have moved.
func updateNodes(t *testing.T, operator *ledgerclient.Client, request *pomonav1.UpdateNodesRequest) {
	response := testutil.Must(operator.UpdateNodes(t.Context(), request))
	testutil.WaitUntil(t, "the replicas have moved", func() bool {
		status := testutil.Must(operator.GetStatus(t.Context(), &pomonav1.GetStatusRequest{}))
		return ledgerclient.CheckRebalanced(status, response.PlacementVersion) == nil
	})
}

func TestNodeRecoversAfterItsConfiguredPeersAreReplaced(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, localcluster.Topology{StandbyNodeCount: 2, ShardCount: 1, DecisionGroupCount: 1})
	updateNodes(t, cluster.NewClient("operator/admin", 3), &pomonav1.UpdateNodesRequest{
		AddedNodes:     []*pomonav1.LedgerNode{{Id: 4, Address: cluster.Addresses[3]}, {Id: 5, Address: cluster.Addresses[4]}},
		RemovedNodeIds: []uint64{1, 2},
	})
	cluster.StopNodes(1, 2, 3)
	lost := cluster.Configs[2]
	lost.Ledger.Nodes = lost.Ledger.Nodes[:3]
	deleteNodeFiles(t, lost)
	cluster.StartNodes(3)
	cluster.WaitForLeaders()
}

func TestIdleClientFollowsNodesThatAnotherOfItsProcessHasLearned(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, smallTopology)
	dialer := transport.NewDialer(identitytest.IssueIdentity(t, cluster.Deployment, "operator/admin"), nil)
	polling, idle := ledgerclient.New(dialer, cluster.Addresses[:1]), ledgerclient.New(dialer, cluster.Addresses[:1])
	defer polling.Close()
	defer idle.Close()
	testutil.Must(polling.GetManifest(t.Context(), &pomonav1.GetManifestRequest{}))
	cluster.StopNodes(1)
	testutil.Must(idle.GetLayout(t.Context(), &pomonav1.GetLayoutRequest{}))
}

// No first node has the standby's address, so none can send it a datagram.
func TestStandbyReportsLeadersAtItsFirstCall(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Initialize(t, localcluster.Topology{StandbyNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	for _, first := range cluster.Configs[:3] {
		first.Ledger.Nodes = first.Ledger.Nodes[:3]
	}
	cluster.StartNodes(1, 2, 3)
	cluster.WaitForLeaders()
	cluster.StartNodes(4)
	operator := cluster.NewClient("operator/admin", 4)
	testutil.WaitUntil(t, "the standby has the placement", func() bool {
		return testutil.Must(operator.GetLayout(t.Context(), &pomonav1.GetLayoutRequest{})).ClusterVersion > 1
	})
	for _, group := range testutil.Must(operator.GetStatus(t.Context(), &pomonav1.GetStatusRequest{})).Groups {
		if group.LeaderNodeId == 0 {
			t.Errorf("group is %v, expected a leader", group)
		}
	}
}

func TestChangedAddressOverridesConfiguredOne(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Initialize(t, localcluster.Topology{StandbyNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	cluster.StartNodes(1, 2, 3)
	cluster.WaitForLeaders()
	cluster.StopNodes(3)
	// The standby never runs, so its address is free.
	cluster.Addresses[2], cluster.Configs[2].Server.ListenAddress = cluster.Addresses[3], cluster.Configs[3].Server.ListenAddress
	cluster.StartNodes(3)
	updateNodes(t, cluster.NewClient("operator/admin", 1),
		&pomonav1.UpdateNodesRequest{AddedNodes: []*pomonav1.LedgerNode{{Id: 3, Address: cluster.Addresses[2]}}})
	cluster.WaitForLeaders()
}

func TestAddedNodeNeedsZoneIfOthersHaveOne(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, localcluster.Topology{StandbyNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	operator := cluster.NewClient("operator/admin", 1)
	makeNodes := func(nodeID uint64, zone string) []*pomonav1.LedgerNode {
		return []*pomonav1.LedgerNode{{Id: nodeID, Address: cluster.Addresses[nodeID-1], Zone: zone}}
	}
	updateNodes(t, operator, &pomonav1.UpdateNodesRequest{AddedNodes: makeNodes(3, "a")})
	_, err := operator.UpdateNodes(t.Context(), &pomonav1.UpdateNodesRequest{AddedNodes: makeNodes(4, "")})
	checkError(t, err, apierror.InvalidArgument, "node 4 has no zone")

	// A known node keeps its zone when it replaces another.
	updateNodes(t, operator, &pomonav1.UpdateNodesRequest{AddedNodes: makeNodes(4, "b")})
	updateNodes(t, operator, &pomonav1.UpdateNodesRequest{AddedNodes: makeNodes(4, ""), RemovedNodeIds: []uint64{3}})
	nodes := testutil.Must(operator.GetStatus(t.Context(), &pomonav1.GetStatusRequest{})).Nodes
	checkEqual(t, "zone", nodes[len(nodes)-1].Zone, "b")
}

func TestMajorityResumesAfterCleanRestartsWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	f.StopNodes(3)
	for nodeID := uint64(1); nodeID <= 2; nodeID++ {
		f.chargeTokens(fmt.Sprint("key-", nodeID), 1, f.tokens[0])
		f.StopWithWitnesses(nodeID)
		f.StartNodes(nodeID)
		f.WaitForLeaders()
	}
	f.checkBudget(0, 2*costUnits, 0)
}
