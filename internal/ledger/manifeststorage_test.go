package ledger_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	"github.com/pomona-consortium/pomona/api/pomona/peer/v1/peerv1connect"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/identity/rotation"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var singleNodeTopology = localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1}

func publishManifest(t *testing.T, cluster *ledgertest.Cluster, manifest *identity.Manifest, nodeIDs ...uint64) error {
	return getError(cluster.NewClient("operator/admin", nodeIDs...).PublishManifest(t.Context(),
		&pomonav1.PublishManifestRequest{Manifest: manifest.EncodeJSON()}))
}

func getManifestSequence(t *testing.T, cluster *ledgertest.Cluster, nodeID uint64) uint64 {
	client := cluster.NewClient("operator/admin", nodeID)
	defer client.Close()
	response, _ := client.GetManifest(t.Context(), &pomonav1.GetManifestRequest{})
	return response.GetSequence()
}

// resetManifest gives a stopped node a file of its own, with the deployment's first manifest.
func resetManifest(t *testing.T, cluster *ledgertest.Cluster, nodeID uint64) {
	loaded, first := cluster.Configs[nodeID-1], cluster.Deployment.GetManifest()
	loaded.ManifestPath = filepath.Join(t.TempDir(), "manifest.json")
	testutil.Must(config.PinManifest(loaded.ManifestPath, first))
	loaded.Identity = identity.NewIdentity(identity.NewManifestStore(first), loaded.Identity.GetCredential())
}

// callLeader sends a command or a query to a group's leader, as a peer would. It returns nil if no node executes it.
func callLeader[Result proto.Message](
	t *testing.T, cluster *ledgertest.Cluster, group sharding.GroupID, kind peerv1.CallKind, payload []byte, result Result,
) (none Result) {
	for index, address := range cluster.Addresses {
		httpClient := cluster.Configs[0].NewDialer().NewControlClient(transport.ExpectLedgerNode(uint64(index + 1)))
		peer := peerv1connect.NewPeerServiceClient(httpClient, transport.FormatURL(address)+router.GetPeerPathPrefix(""), transport.NewClientOptions())
		response, err := peer.ExecuteCall(t.Context(), &peerv1.ExecuteCallRequest{
			GroupId: uint32(group), Call: &peerv1.Call{Kind: kind, Payload: payload}, ShardCount: 1, DecisionGroupCount: 1,
		})
		httpClient.CloseIdleConnections()
		if err == nil && response.GetResult().GetError() == nil {
			testutil.RequireNoError(t, proto.Unmarshal(response.GetResult().GetPayload(), result))
			return result
		}
	}
	return none
}

func TestRestartWithAnEarlierManifestFileKeepsTheRevocation(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, singleNodeTopology)
	testutil.RequireNoError(t,
		publishManifest(t, cluster, identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada"))))
	cluster.StopNodes(1)
	resetManifest(t, cluster, 1)
	cluster.StartNodes(1)
	var sequence uint64
	testutil.WaitUntil(t, "the node answers", func() bool { sequence = getManifestSequence(t, cluster, 1); return sequence > 0 })
	checkEqual(t, "sequence in the first answer", sequence, 2)

	cluster.StopNodes(1)
	resetManifest(t, cluster, 1)
	testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.Configs[0].Server.DataDirectory, "manifest.cache")))
	cluster.StartNodes(1)
	testutil.WaitUntil(t, "the node has the catalog's manifest", func() bool { return getManifestSequence(t, cluster, 1) == 2 })
}

func TestCatalogStoresAPinnedManifest(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, singleNodeTopology)
	testutil.Must(config.PinManifest(cluster.Configs[0].ManifestPath,
		identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada"))))
	query := statestore.Marshal(&statev1.CatalogQuery{Operation: &statev1.CatalogQuery_GetManifest{GetManifest: &statev1.GetManifest{}}})
	testutil.WaitUntil(t, "the catalog has manifest 2",
		func() bool {
			return callLeader(t, cluster, sharding.Catalog, peerv1.CallKind_CALL_KIND_QUERY, query, &statev1.CatalogResult{}).GetManifestSequence() == 2
		})
}

func TestDigestThatNoNodeAdoptedIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, localcluster.Topology{ShardCount: 1, DecisionGroupCount: 1})
	first := cluster.Deployment.GetManifest().GetDigest()
	command := statestore.Marshal(&statev1.CatalogCommand{Operation: &statev1.CatalogCommand_RecordManifest{
		RecordManifest: &statev1.RecordManifest{Digests: [][]byte{first[:], []byte("abandoned")}},
	}})
	cluster.StopNodes(3)
	testutil.WaitUntil(t, "the digest is recorded", func() bool {
		return callLeader(t, cluster, sharding.Catalog, peerv1.CallKind_CALL_KIND_PROPOSE, command, &statev1.CatalogResult{}) != nil
	})
	next := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada"))
	checkError(t, publishManifest(t, cluster, next, 1), apierror.Conflict, "nodes [3], which did not answer")
	cluster.StartNodes(3)
	testutil.WaitUntil(t, "manifest 2 is published", func() bool { return publishManifest(t, cluster, next, 1) == nil })
}

func TestNodeDoesNotKeepAskingARevokedVoter(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Initialize(t, localcluster.Topology{StandbyNodeCount: 3, ShardCount: 1, DecisionGroupCount: 1})
	for _, nodeID := range cluster.ListNodeIDs() {
		resetManifest(t, cluster, nodeID)
	}
	cluster.StartNodes(cluster.ListNodeIDs()...)
	cluster.WaitForLeaders()
	cluster.StopNodes(3, 4, 5, 6)
	testutil.RequireNoError(t,
		publishManifest(t, cluster, identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("ledger/3")), 1))
	cluster.StartNodes(3, 4, 5, 6)
	for _, nodeID := range []uint64{4, 5, 6} {
		testutil.WaitUntil(t, "the standby has manifest 2", func() bool { return getManifestSequence(t, cluster, nodeID) == 2 })
	}
}

func TestPublicationKeepsEachGroupAMajority(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, singleNodeTopology)
	lockout := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("ledger/1"))
	checkError(t, publishManifest(t, cluster, lockout), apierror.InvalidArgument, "no majority of its voters [1]")
}

func TestPublicationCountsAStoppedNodeAsLost(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, localcluster.Topology{ShardCount: 1, DecisionGroupCount: 1})
	cluster.StopNodes(3)
	revokeNode := func(principal string) error {
		return publishManifest(t, cluster, identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal(principal)), 1)
	}
	checkError(t, revokeNode("ledger/2"), apierror.Conflict, "only the available voters [1]")
	testutil.WaitUntil(t, "the stopped node is revoked", func() bool { return revokeNode("ledger/3") == nil })
}

func TestNodeThatMissedAPublicationAsksItsPeersBeforeItServes(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, localcluster.Topology{ShardCount: 1, DecisionGroupCount: 1})
	cluster.StopNodes(2, 3)
	resetManifest(t, cluster, 3)
	// A peer that accepts connections and never answers prolongs the start.
	listener := testutil.Must(net.Listen("tcp", cluster.Addresses[1]))
	defer listener.Close()
	second := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada"))
	revoked := cluster.NewClient("researcher/ada", 3)
	testutil.RequireNoError(t, cluster.Configs[0].AdoptManifest(second))
	cluster.StartNodes(3)
	testutil.WaitUntil(t, "the node has manifest 2", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		if response, err := revoked.GetManifest(ctx, &pomonav1.GetManifestRequest{}); err == nil {
			t.Fatalf("the node served the revoked principal, with manifest %d", response.Sequence)
		}
		return cluster.Configs[2].Identity.GetManifest().Sequence == 2
	})
}

func TestCallerSuppliesAManifestOfWhichTheCatalogHasOnlyTheDigest(t *testing.T) {
	t.Parallel()
	revocation := identitytest.RevokePrincipal("researcher/ada")
	for name, test := range map[string]struct {
		change           func(*identity.Draft)
		caller           string
		isRecorded       bool
		expectedSequence uint64
	}{
		"recorded":          {revocation, "aggregator/first", true, 2},
		"other digest":      {revocation, "operator/admin", false, 1},
		"hospital":          {revocation, "hospital/hospital-0/admin", true, 1},
		"removes a trustee": {identitytest.ReplaceTrustee(0, "127.0.0.1:1"), "operator/admin", true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := ledgertest.Start(t, singleNodeTopology)
			second := identitytest.SignSuccessor(t, cluster.Deployment, test.change)
			firstDigest, secondDigest := cluster.Deployment.GetManifest().GetDigest(), second.GetDigest()
			if !test.isRecorded {
				secondDigest[0]++
			}
			command := statestore.Marshal(&statev1.CatalogCommand{Operation: &statev1.CatalogCommand_RecordManifest{
				RecordManifest: &statev1.RecordManifest{Digests: [][]byte{firstDigest[:], secondDigest[:]}},
			}})
			testutil.WaitUntil(t, "the digest is recorded", func() bool {
				return callLeader(t, cluster, sharding.Catalog, peerv1.CallKind_CALL_KIND_PROPOSE, command, &statev1.CatalogResult{}) != nil
			})
			follower := rotation.Follower{Manifests: identity.NewManifestStore(second)}
			testutil.RequireNoError(t, follower.FetchManifest(t.Context(), cluster.NewClient(test.caller)))
			checkEqual(t, "sequence", getManifestSequence(t, cluster, 1), test.expectedSequence)
		})
	}
}
