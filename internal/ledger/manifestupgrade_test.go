package ledger_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/identity/rotation"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// recordRevocationDigest proposes the command with which version 2 published a manifest. The nodes' files remain the first manifest.
func recordRevocationDigest(t *testing.T, cluster *ledgertest.Cluster) *identity.Manifest {
	second := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada"))
	firstDigest, secondDigest := cluster.Deployment.GetManifest().GetDigest(), second.GetDigest()
	command := statestore.Marshal(&statev1.CatalogCommand{Operation: &statev1.CatalogCommand_RecordManifest{
		RecordManifest: &statev1.RecordManifest{Digests: [][]byte{firstDigest[:], secondDigest[:]}},
	}})
	testutil.WaitUntil(t, "the digest is recorded", func() bool {
		return callLeader(t, cluster, sharding.Catalog, peerv1.CallKind_CALL_KIND_PROPOSE, command, &statev1.CatalogResult{}) != nil
	})
	return second
}

// restartWithoutCopies restarts nodes together, without the copy of the manifest that version 2 did not write.
func restartWithoutCopies(t *testing.T, cluster *ledgertest.Cluster, nodeIDs ...uint64) {
	cluster.StopNodes(nodeIDs...)
	for _, nodeID := range nodeIDs {
		testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.Configs[nodeID-1].Server.DataDirectory, "manifest.cache")))
	}
	cluster.StartNodes(nodeIDs...)
}

func listPoliciesBriefly(t *testing.T, cluster *ledgertest.Cluster, principal string, nodeID uint64) error {
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	client := cluster.NewClient(principal, nodeID)
	defer client.Close()
	return getError(client.ListPolicies(ctx, &pomonav1.ListPoliciesRequest{}))
}

func TestUpgradeWithAnEarlierManifestFileKeepsTheRevocation(t *testing.T) {
	t.Parallel()
	for name, supplyManifest := range map[string]func(*testing.T, *ledgertest.Cluster, *identity.Manifest) error{
		"poll": func(t *testing.T, cluster *ledgertest.Cluster, manifest *identity.Manifest) error {
			return rotation.Follower{Manifests: identity.NewManifestStore(manifest)}.FetchManifest(t.Context(), cluster.NewClient("operator/admin"))
		},
		"publication": func(t *testing.T, cluster *ledgertest.Cluster, manifest *identity.Manifest) error {
			return publishManifest(t, cluster, manifest)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := ledgertest.Start(t, localcluster.Topology{ShardCount: 1, DecisionGroupCount: 1})
			second := recordRevocationDigest(t, cluster)
			checkRefusals := func() {
				for _, nodeID := range cluster.ListNodeIDs() {
					testutil.WaitUntil(t, "the node reports the missing manifest", func() bool {
						err := listPoliciesBriefly(t, cluster, "researcher/ada", nodeID)
						if err == nil {
							t.Fatalf("node %d served a principal that the catalog's latest manifest revokes", nodeID)
						}
						return strings.Contains(err.Error(), "the catalog records manifest 2")
					})
				}
			}
			restartWithoutCopies(t, cluster, 1, 2, 3)
			checkRefusals()
			cluster.StopNodes(1)
			cluster.StartNodes(1)
			checkRefusals()

			testutil.WaitUntil(t, "the ledger has manifest 2", func() bool {
				return supplyManifest(t, cluster, second) == nil && getManifestSequence(t, cluster, 1) == 2
			})
			cluster.WaitForLeaders()
			if listPoliciesBriefly(t, cluster, "researcher/ada", 1) == nil {
				t.Error("node 1 served the revoked principal with manifest 2")
			}
		})
	}
}

func TestUpgradedNodeServesOnceAPeerOrTheCatalogVerifiesItsManifest(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, localcluster.Topology{ShardCount: 1, DecisionGroupCount: 1})
	waitForService := func(nodeID uint64) {
		testutil.WaitUntil(t, "the node serves", func() bool { return listPoliciesBriefly(t, cluster, "researcher/ada", nodeID) == nil })
	}
	restartWithoutCopies(t, cluster, 1, 2, 3)
	for _, nodeID := range cluster.ListNodeIDs() {
		waitForService(nodeID)
	}
	// The running peers lack this manifest, so its publication failed.
	recordRevocationDigest(t, cluster)
	restartWithoutCopies(t, cluster, 1)
	waitForService(1)
}

func TestPollLeavesANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	// Node 2 has a wrong address for node 1, which does not know it.
	cluster := ledgertest.Initialize(t, localcluster.Topology{LedgerNodeCount: 1, StandbyNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	isolated := cluster.Configs[1].Ledger
	isolated.Nodes[0].Address = cluster.Addresses[1]
	cluster.Configs[0].Ledger.Nodes = cluster.Configs[0].Ledger.Nodes[:1]
	resetManifest(t, cluster, 2)
	cluster.StartNodes(1, 2)
	testutil.RequireNoError(t,
		publishManifest(t, cluster, identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada")), 1))
	// Each client starts at a random node.
	for range 16 {
		client := cluster.NewClient("operator/admin", 1, 2)
		testutil.WaitUntil(t, "a poll returns manifest 2", func() bool {
			return testutil.Must(client.GetManifest(t.Context(), &pomonav1.GetManifestRequest{})).Sequence == 2
		})
	}
	checkEqual(t, "sequence at the isolated node", getManifestSequence(t, cluster, 2), 1)
}

func TestNodeWithoutAQuorumConfirmsNoManifest(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, localcluster.Topology{ShardCount: 1, DecisionGroupCount: 1})
	follower := rotation.Follower{Manifests: identity.NewManifestStore(cluster.Deployment.GetManifest())}
	cluster.StopNodes(3)
	resetManifest(t, cluster, 3)
	testutil.RequireNoError(t,
		publishManifest(t, cluster, identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada")), 1))
	cluster.StopNodes(1, 2)
	cluster.StartNodes(3)
	checkEqual(t, "sequence at the isolated node", getManifestSequence(t, cluster, 3), 1)
	client := cluster.NewClient("operator/admin", 3)
	if err := follower.FetchManifest(t.Context(), client); follower.Manifests.IsConfirmedSince(time.Time{}) {
		t.Fatalf("manifest 1 was confirmed, with error %v", err)
	}
	cluster.StartNodes(1, 2)
	testutil.WaitUntil(t, "node 3 confirms a manifest", func() bool { return follower.FetchManifest(t.Context(), client) == nil })
	checkEqual(t, "confirmed sequence", follower.Manifests.GetManifest().Sequence, 2)
}

func TestUnverifiedNodeConfirmsNoManifest(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	recordRevocationDigest(t, cluster)
	restartWithoutCopies(t, cluster, 1)
	testutil.WaitUntil(t, "the node reports the missing manifest", func() bool {
		err := listPoliciesBriefly(t, cluster, "researcher/ada", 1)
		return err != nil && strings.Contains(err.Error(), "the catalog records manifest 2")
	})
	follower := rotation.Follower{Manifests: identity.NewManifestStore(cluster.Deployment.GetManifest())}
	if err := follower.FetchManifest(t.Context(), cluster.NewClient("operator/admin")); follower.Manifests.IsConfirmedSince(time.Time{}) {
		t.Errorf("manifest 1 was confirmed, with error %v", err)
	}
}

func TestUpgradedNodesAcceptAnExcuseBeforeTheirManifestIsVerified(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, localcluster.Topology{ShardCount: 1, DecisionGroupCount: 1})
	cluster.StopNodes(3)
	restartWithoutCopies(t, cluster, 1, 2)
	for _, nodeID := range []uint64{1, 2} {
		testutil.WaitUntil(t, "the node reports its unverified manifest", func() bool {
			err := listPoliciesBriefly(t, cluster, "researcher/ada", nodeID)
			return err != nil && strings.Contains(err.Error(), "neither a peer nor the catalog")
		})
	}
	operator := cluster.NewClient("operator/admin", 1)
	testutil.RequireNoError(t, getError(operator.GetStatus(t.Context(), &pomonav1.GetStatusRequest{})))
	testutil.RequireNoError(t, getError(operator.ExcuseNode(t.Context(), &pomonav1.ExcuseNodeRequest{NodeId: 3})))
	testutil.WaitUntil(t, "node 1 serves", func() bool { return listPoliciesBriefly(t, cluster, "researcher/ada", 1) == nil })
}

func TestEmptyNodeVerifiesNoPeersManifest(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, localcluster.Topology{StandbyNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	recordRevocationDigest(t, cluster)
	cluster.StopNodes(1, 2, 3, 4)
	testutil.RequireNoError(t, os.RemoveAll(cluster.Configs[3].Server.DataDirectory))
	cluster.StartNodes(4)
	checkEqual(t, "sequence at the empty node", getManifestSequence(t, cluster, 4), 1)
	restartWithoutCopies(t, cluster, 1, 2, 3)
	for _, nodeID := range cluster.ListNodeIDs() {
		testutil.WaitUntil(t, "the node reports the missing manifest", func() bool {
			err := listPoliciesBriefly(t, cluster, "researcher/ada", nodeID)
			if err == nil {
				t.Fatalf("node %d served a principal that the catalog's latest manifest revokes", nodeID)
			}
			return strings.Contains(err.Error(), "the catalog records manifest 2")
		})
	}
}

// startNodeWithoutCatalog returns the follower of a starting server, and a ledger whose staleNode leads a shard and has missed manifest 2.
func startNodeWithoutCatalog(t *testing.T) (rotation.Follower, *partitionedLedger) {
	cluster := ledgertest.Start(t, separatedTopology)
	first := cluster.Deployment.GetManifest()
	follower := rotation.Follower{Manifests: identity.NewManifestStore(first)}
	cluster.StopNodes(shardNodeID)
	resetManifest(t, cluster, shardNodeID)
	second := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada"))
	testutil.RequireNoError(t, publishManifest(t, cluster, second, catalogNodeID))
	cluster.StopNodes(1, decisionNodeID, catalogNodeID)
	cluster.StartNodes(shardNodeID)
	client := cluster.NewClient("operator/admin", shardNodeID)
	testutil.WaitUntil(t, "the node reaches a leader", func() bool { return follower.FetchManifest(t.Context(), client) == nil })
	follower.Manifests = identity.NewManifestStore(first)
	follower.Manifests.RequireConfirmation()
	return follower, &partitionedLedger{staleNode: client, manifest: second}
}

// partitionedLedger sends the first call to staleNode, and answers the others with manifest.
type partitionedLedger struct {
	staleNode rotation.Ledger
	manifest  *identity.Manifest
	callCount int
}

func (ledger *partitionedLedger) GetManifest(ctx context.Context, request *pomonav1.GetManifestRequest) (*pomonav1.GetManifestResponse, error) {
	if ledger.callCount++; ledger.callCount == 1 {
		return ledger.staleNode.GetManifest(ctx, request)
	}
	return &pomonav1.GetManifestResponse{Manifest: ledger.manifest.EncodeJSON()}, nil
}

func TestStartingServerPrefersANodeThatReachesTheCatalog(t *testing.T) {
	t.Parallel()
	follower, ledger := startNodeWithoutCatalog(t)
	testutil.RequireNoError(t, follower.FetchManifest(t.Context(), ledger))
	checkEqual(t, "confirmed sequence", follower.Manifests.GetManifest().Sequence, 2)
}

// This test shows an open bug, and is expected to fail: a node that leads a shard cannot know that it has missed a publication.
func TestNodeWithoutTheCatalogConfirmsNoEarlierManifest(t *testing.T) {
	t.Parallel()
	follower, ledger := startNodeWithoutCatalog(t)
	testutil.WaitUntil(t, "the node confirms a manifest", func() bool { return follower.FetchManifest(t.Context(), ledger.staleNode) == nil })
	sequence := follower.Manifests.GetManifest().Sequence
	testutil.ExpectFailure(t, sequence == 1, "the server has confirmed manifest %d, expected 2", sequence)
}

// A node cannot tell a catalog that is down from one that has published without it, and rounds continue without the catalog.
// So the publication names the nodes that it missed, and their callers catch up once those reach the catalog.
func TestNodeThatMissesAPublicationIsReportedAndCatchesUp(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, separatedTopology)
	cluster.StopNodes(shardNodeID)
	resetManifest(t, cluster, shardNodeID)
	second := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada"))
	response := testutil.Must(cluster.NewClient("operator/admin", catalogNodeID).PublishManifest(t.Context(),
		&pomonav1.PublishManifestRequest{Manifest: second.EncodeJSON()}))
	if !slices.Equal(response.UnconfirmedNodeIds, []uint64{shardNodeID}) {
		t.Errorf("unconfirmed_node_ids are %v, expected node %d", response.UnconfirmedNodeIds, shardNodeID)
	}
	cluster.StopNodes(1, decisionNodeID, catalogNodeID)
	cluster.StartNodes(shardNodeID)

	follower := rotation.Follower{Manifests: identity.NewManifestStore(cluster.Deployment.GetManifest())}
	follower.Manifests.RequireConfirmation()
	client := cluster.NewClient("operator/admin", shardNodeID)
	testutil.WaitUntil(t, "the server may serve without the catalog", func() bool { return follower.FetchManifest(t.Context(), client) == nil })
	cluster.StartNodes(catalogNodeID)
	testutil.WaitUntil(t, "the server has manifest 2", func() bool {
		return follower.FetchManifest(t.Context(), client) == nil && follower.Manifests.GetManifest().Sequence == 2
	})
}
