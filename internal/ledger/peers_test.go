package ledger_test

import (
	"net/http"
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/replication/network"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// A server with node 3's identity and address records the header of the first request for a Raft connection.
func TestRaftConnectionHasLedgerHeader(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, smallTopology)
	cluster.StopNodes(3)
	stopped, headers := cluster.Configs[2], make(chan http.Header, 1)
	server := testutil.Must(transport.Listen(stopped.Server.ListenAddress, transport.ServerOptions{
		Identity: stopped.Identity, Permissions: transport.Permissions{network.Path: {identity.RoleLedger}},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			select {
			case headers <- request.Header.Clone():
			default:
			}
			writer.WriteHeader(http.StatusServiceUnavailable)
		}),
	}))
	defer server.Close()
	go func() { _ = server.Serve(t.Context()) }()
	testutil.WaitUntil(t, "a peer requests a Raft connection", func() bool { return len(headers) > 0 })
	expected := identity.LedgerID(readPlacementRecord(t, stopped).Placement.LedgerId).String()
	if actual := (<-headers).Get("Pomona-Ledger"); actual != expected {
		t.Errorf("Pomona-Ledger is %q, expected %q", actual, expected)
	}
}

func TestPlannerRedirectsMovesFromUnreachableNode(t *testing.T) {
	t.Parallel()
	const removedID, unreachableID = 1, 5
	cluster := ledgertest.Start(t, localcluster.Topology{LedgerNodeCount: 5, ShardCount: 3, DecisionGroupCount: 1})
	cluster.StopNodes(unreachableID)
	testutil.Must(cluster.NewClient("operator/admin", 2).UpdateNodes(t.Context(),
		&pomonav1.UpdateNodesRequest{RemovedNodeIds: []uint64{removedID}}))
	readPlacement := func() *statev1.Placement { return readPlacementRecord(t, cluster.Configs[1]).Placement }
	testutil.WaitUntil(t, "the first plan moves a replica to the unreachable node", func() bool {
		return slices.ContainsFunc(readPlacement().Groups, func(group *statev1.GroupPlacement) bool { return group.Incoming == unreachableID })
	})
	testutil.WaitUntil(t, "the removal finishes", func() bool {
		return placement.FindNode(readPlacement().Nodes, removedID).State == placement.Removed
	})
}
