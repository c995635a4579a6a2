package ledger_test

import (
	"testing"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ops/localcluster"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This test shows an open bug, and is expected to fail: UpdatePolicy succeeds although a node has not received it.
func TestLoweredCeilingBindsANodeThatMissedIt(t *testing.T) {
	t.Parallel()
	f := startFixture(t, separatedTopology)
	f.StopNodes(1, shardNodeID, decisionNodeID)
	// One release costs 0.29 of the capacity.
	testutil.Must(f.NewClient("operator/admin", catalogNodeID).UpdatePolicy(f.ctx,
		&pomonav1.UpdatePolicyRequest{Name: "standard", MaxAllowanceShare: 0.05}))
	// Without the catalog, the time in which the other nodes have the old ceiling is unlimited.
	f.StopNodes(catalogNodeID)
	f.StartNodes(1, shardNodeID, decisionNodeID)
	f.waitForLeadersExceptCatalog()

	reservation, reserveErr := f.hospital.ReserveBudget(f.ctx, newReserveRequest("key", selectTokens(f.tokens[0])))
	created, createErr := f.researcher.CreateStudy(f.ctx, newStudyRequest("study", 4))
	if reserveErr != nil || createErr != nil {
		t.Fatalf("errors are %v and %v: if the bug is fixed, make this the expected result and delete the known issue", reserveErr, createErr)
	}
	checkEqual(t, "denied_positions", reservation.DeniedPositions, nil)
	checkEqual(t, "ceiling_shares", created.Study.CeilingShares, []float64{1})
	t.Skip("expected failure: a transaction and a study got the ceiling 1 after it was lowered to 0.05")
}

// This test shows an open bug, and is expected to fail: neither the manifest nor a client pins the ledger's ID.
func TestNewConfigurationFilesCreateNoSecondLedger(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Initialize(t, localcluster.Topology{LedgerNodeCount: 1, StandbyNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	// Each node's configuration lists only that node.
	for index, configuration := range cluster.Configs {
		configuration.Ledger.Nodes = configuration.Ledger.Nodes[index : index+1]
		configuration.Ledger.Nodes[0].IsStandby, configuration.Ledger.Placement = false, nil
	}
	deleteNodeFiles(t, cluster.Configs[0])
	testutil.RequireNoError(t, ledger.Init(cluster.Configs[0]))
	token := makeTokens(0, 1)[0]
	spendAllowance := func(nodeID uint64) (chargedCount uint64) {
		cluster.StartNodes(nodeID)
		cluster.WaitForLeaders()
		f := &fixture{Cluster: cluster, t: t, ctx: t.Context(), hospital: cluster.NewClient("hospital/hospital-0/admin", nodeID)}
		testutil.Must(cluster.NewClient("operator/admin", nodeID).CreatePolicy(f.ctx, newPolicyRequest("standard", costUnits)))
		f.enrollWithPriorSpend("standard", token, 0)
		return f.chargeTokens("first", 1, token) + f.chargeTokens("second", 1, token)
	}
	checkEqual(t, "charges in the first ledger", spendAllowance(1), 1)
	if err := ledger.Init(cluster.Configs[1]); err != nil || spendAllowance(2) == 0 {
		t.Fatalf("Init returned %v, and nothing was charged: if the bug is fixed, make this the expected result and delete the known issue", err)
	}
	t.Skip("expected failure: the patient spent the whole allowance in each of two ledgers of one deployment")
}

// This test shows an open bug, and is expected to fail: cluster version 2 stored only the digests of manifests.
func TestUpgradeWithAnEarlierManifestFileKeepsTheRevocation(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, singleNodeTopology)
	second := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada"))
	firstDigest, secondDigest := cluster.Deployment.GetManifest().GetDigest(), second.GetDigest()
	// This is the command with which version 2 published a manifest. The node's file remains the first manifest.
	command := statestore.Marshal(&statev1.CatalogCommand{Operation: &statev1.CatalogCommand_RecordManifest{
		RecordManifest: &statev1.RecordManifest{Digests: [][]byte{firstDigest[:], secondDigest[:]}},
	}})
	testutil.WaitUntil(t, "the digest is recorded", func() bool {
		return callLeader(t, cluster, sharding.Catalog, peerv1.CallKind_CALL_KIND_PROPOSE, command, &statev1.CatalogResult{}) != nil
	})
	cluster.StopNodes(1)
	cluster.StartNodes(1)
	cluster.WaitForLeaders()
	if _, err := cluster.NewClient("researcher/ada").ListPolicies(t.Context(), &pomonav1.ListPoliciesRequest{}); err != nil {
		t.Fatalf("error is %v: if the bug is fixed, make this the expected result and delete the known issue", err)
	}
	t.Skip("expected failure: the node served a principal that the catalog's latest manifest revokes")
}
