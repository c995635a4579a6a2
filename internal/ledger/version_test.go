package ledger_test

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	"github.com/pomona-consortium/pomona/api/pomona/peer/v1/peerv1connect"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/cachefile"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// dialAsVersion returns the HTTP client of a process of another version, and the URL of node 1.
func dialAsVersion(t *testing.T, cluster *ledgertest.Cluster, principal string, version uint32) (*http.Client, string) {
	dialer := transport.NewDialer(identitytest.IssueIdentity(t, cluster.Deployment, principal), nil)
	httpClient := dialer.WithVersion(version).NewControlClient(transport.ExpectLedgerNode(1))
	t.Cleanup(httpClient.CloseIdleConnections)
	return httpClient, transport.FormatURL(cluster.Addresses[0])
}

func TestCallersOfOtherVersionsWorkOrAreRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	newClient := func(principal string, version uint32) pomonav1connect.LedgerServiceClient {
		return pomonav1connect.NewLedgerServiceClient(dialAsVersion(t, f.Cluster, principal, version))
	}
	const refusal = "has version 1, but this ledger node has version 5"
	_, err := newClient("aggregator/old", 1).RenewLease(f.ctx, &pomonav1.RenewLeaseRequest{Incarnation: 1})
	checkError(t, err, apierror.Unavailable, refusal)
	oldNode := peerv1connect.NewPeerServiceClient(dialAsVersion(t, f.Cluster, "ledger/2", 1))
	checkError(t, getError(oldNode.ListReplicas(f.ctx, &peerv1.ListReplicasRequest{})), apierror.Unavailable, refusal)
	oldStandby := peerv1connect.NewPeerServiceClient(dialAsVersion(t, f.Cluster, "ledger/9", 4))
	checkError(t, getError(oldStandby.ListReplicas(f.ctx, &peerv1.ListReplicasRequest{})), apierror.Unavailable, "ledger/9 has version 4")
	for principal, expectedReason := range map[string]pomonav1.ErrorReason{
		"aggregator/second": apierror.Unavailable, "trustee/hospital-0/trustee-0": apierror.Unavailable,
		"client/hospital-0/second": apierror.InvalidArgument, "operator/second": apierror.InvalidArgument,
	} {
		checkError(t, getError(newClient(principal, 2).GetLayout(f.ctx, &pomonav1.GetLayoutRequest{})), expectedReason,
			principal+" has version 2, but this ledger node has version 5")
	}
	checkError(t, getError(newClient("relay/hospital-0/old", 1).GetManifest(f.ctx, &pomonav1.GetManifestRequest{})), apierror.Unavailable, refusal)
	testutil.Must(newClient("aggregator/third", 3).RenewLease(f.ctx, &pomonav1.RenewLeaseRequest{Incarnation: 1}))
	// A caller of the API announces no version.
	testutil.Must(newClient("client/hospital-0/script", 1).ListPolicies(f.ctx, &pomonav1.ListPoliciesRequest{}))

	status := testutil.Must(f.NewClient("operator/admin", 2).GetStatus(f.ctx, &pomonav1.GetStatusRequest{}))
	versions := map[string]uint32{"cluster": status.ClusterVersion, "node": status.Nodes[0].Version}
	for _, server := range status.ServerVersions {
		versions[server.Principal] = server.Version
	}
	expected := map[string]uint32{
		"cluster": 5, "node": 5, "aggregator/old": 1, "aggregator/second": 2, "aggregator/third": 3,
		"relay/hospital-0/old": 1, "trustee/hospital-0/trustee-0": 2, "ledger/9": 4,
	}
	checkEqual(t, "versions", versions, expected)

	request, laterOperator := newPolicyRequest("later", capacityUnits), newClient("operator/admin", 6)
	testutil.Must(laterOperator.CreatePolicy(f.ctx, request))
	request.ProtoReflect().SetUnknown(unknownField)
	_, err = laterOperator.CreatePolicy(f.ctx, request)
	checkError(t, err, apierror.InvalidArgument, "version 6, and this ledger node has version 5: unknown field 99")
}

var unknownField = append(protowire.AppendTag(nil, 99, protowire.VarintType), 1)

func TestUnknownFieldOfCallerNeverReachesLog(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	defer f.startStudy(newStudyRequest("study", 10))()
	attempt := f.openAttempt("study", 1)
	f.reserveAttempt(attempt, f.indexes...)
	request := newCommitRequest(attempt, 10)
	request.Certificate.ProtoReflect().SetUnknown(unknownField)
	checkError(t, getError(f.aggregator.CommitAttempt(f.ctx, request)), apierror.InvalidArgument, "unknown field 99")
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, newCommitRequest(attempt, 10)))
}

// serveAsFirstVersion listens as a node that, like the first release, serves no path under router.PeerPathPrefix.
func serveAsFirstVersion(t *testing.T, cluster *ledgertest.Cluster, nodeID uint64) *transport.Server {
	configuration := cluster.Configs[nodeID-1]
	server := testutil.Must(transport.Listen(configuration.Server.ListenAddress, transport.ServerOptions{
		Identity:    configuration.Identity,
		Handler:     http.NotFoundHandler(),
		Permissions: transport.Permissions{"/pomona.peer.v1.PeerService/": {identity.RoleLedger}},
	}))
	t.Cleanup(server.Close)
	go func() { _ = server.Serve(t.Context()) }()
	return server
}

// setCachedClusterVersion makes new data directories look like those of another release, which have no init record.
func setCachedClusterVersion(t *testing.T, cluster *ledgertest.Cluster, version uint32) {
	for _, configuration := range cluster.Configs {
		record := readPlacementRecord(t, configuration)
		record.Placement.ClusterVersion, record.Placement.RequiresNaming, record.Placement.Archive = version, false, nil
		testutil.RequireNoError(t, cachefile.Write(getPlacementPath(configuration), record))
		testutil.RequireNoError(t, os.Remove(filepath.Join(configuration.Server.DataDirectory, "init.record")))
	}
}

func TestDirectoryOfLaterClusterVersionIsRefused(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.InitializeUnnamed(t, localcluster.Topology{LedgerNodeCount: 1})
	setCachedClusterVersion(t, cluster, 6)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	testutil.RequireErrorText(t, ledger.RunWithLogger(ctx, cluster.Configs[0], slog.New(slog.DiscardHandler)),
		"is at cluster version 6, and this binary has version 5")
}

func TestClusterVersionAwaitsNoDrainedNodeThatIsDown(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.InitializeUnnamed(t, localcluster.Topology{LedgerNodeCount: 4, ReplicaCount: 3, ShardCount: 1, DecisionGroupCount: 1})
	setCachedClusterVersion(t, cluster, 0)
	cluster.StartNodes(1, 2, 3)
	operator := cluster.NewClient("operator/admin", 1)
	// The first recovery awaits node 4. Below version 4, a node that was still starting learns of no excuse from its peers.
	testutil.WaitUntil(t, "every running node has the excuse", func() bool {
		return len(testutil.Must(operator.ExcuseNode(t.Context(), &pomonav1.ExcuseNodeRequest{NodeId: 4})).InformedNodeIds) == 3
	})
	testutil.Must(operator.UpdateNodes(t.Context(), &pomonav1.UpdateNodesRequest{DrainedNodeIds: []uint64{4}, BaseVersion: 1}))
	testutil.WaitUntil(t, "the cluster version rises", func() bool {
		return testutil.Must(operator.GetLayout(t.Context(), &pomonav1.GetLayoutRequest{})).ClusterVersion == clusterversion.Current
	})
}

func TestClusterVersionAwaitsEveryNode(t *testing.T) {
	t.Parallel()
	for name, isRemoved := range map[string]bool{"node upgraded": false, "node removed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			topology := localcluster.Topology{LedgerNodeCount: 4, ReplicaCount: 3, ShardCount: 1, DecisionGroupCount: 1}
			cluster, ctx := ledgertest.InitializeUnnamed(t, topology), t.Context()
			setCachedClusterVersion(t, cluster, 0)
			oldNode := serveAsFirstVersion(t, cluster, 4)
			cluster.StartNodes(1, 2, 3)
			operator := cluster.NewClient("operator/admin", 1)
			unretried := pomonav1connect.NewLedgerServiceClient(dialAsVersion(t, cluster, "operator/admin", 3))
			waitForRefusal := func(awaited string) {
				expected := "the call needs cluster version 3, but node 1 knows version 1; " +
					"upgrade, start or remove ledger nodes " + awaited
				testutil.WaitUntil(t, expected, func() bool {
					_, err := unretried.CreatePolicy(ctx, newPolicyRequest("early", capacityUnits))
					return apierror.IsRetryable(err) && apierror.GetDetail(err).GetMessage() == expected
				})
			}
			waitForRefusal("4 (version 1)")
			excuse := &pomonav1.ExcuseNodeRequest{NodeId: 4}
			checkError(t, getError(operator.ExcuseNode(ctx, excuse)), apierror.InvalidArgument, "node 4 answers")
			oldNode.Close()
			waitForRefusal("4 (unreachable)")

			if isRemoved {
				testutil.Must(operator.ExcuseNode(ctx, excuse))
				testutil.Must(operator.ListStudies(ctx, &pomonav1.ListStudiesRequest{}))
				// Only now has the catalog a leader, which tries to raise the version every 200 ms.
				const observationTime = 1500 * time.Millisecond
				time.Sleep(observationTime)
				waitForRefusal("4 (unreachable)")
				oldNode = serveAsFirstVersion(t, cluster, 4)
				time.Sleep(observationTime)
				waitForRefusal("4 (version 1)")
				oldNode.Close()
				testutil.Must(operator.UpdateNodes(ctx, &pomonav1.UpdateNodesRequest{RemovedNodeIds: []uint64{4}, BaseVersion: 1}))
			} else {
				cluster.StartNodes(4)
			}
			policy := testutil.Must(operator.CreatePolicy(ctx, newPolicyRequest("standard", capacityUnits))).Policy
			checkEqual(t, "ID of the first policy that was not refused", policy.Id, 0)
			testutil.Must(cluster.NewClient("researcher/alice").CreateStudy(ctx, newStudyRequest("study", 10)))
			status := testutil.Must(operator.GetStatus(ctx, &pomonav1.GetStatusRequest{}))
			checkEqual(t, "cluster_version", status.ClusterVersion, 5)
			hasNode := slices.ContainsFunc(status.Nodes, func(node *pomonav1.NodeStatus) bool { return node.Id == 4 })
			checkEqual(t, "whether node 4 is listed", hasNode, !isRemoved)
		})
	}
}
