package ledger_test

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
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

// This test shows an open bug, and is expected to fail: neither a second ledger nor a new caller has a trace of the first ledger.
func TestSecondLedgerRefusesANewCaller(t *testing.T) {
	t.Parallel()
	cluster, token := startSeparateLedgers(t, ""), makeTokens(0, 1)[0]
	for _, nodeID := range cluster.ListNodeIDs() {
		f := &fixture{Cluster: cluster, t: t, ctx: t.Context(), hospital: newUnpinnedClient(t, cluster, "hospital/hospital-0/admin", nodeID)}
		testutil.Must(newUnpinnedClient(t, cluster, "operator/admin", nodeID).CreatePolicy(f.ctx, newPolicyRequest("standard", costUnits)))
		f.enrollWithPriorSpend("standard", token, 0)
		if f.chargeTokens("key", 1, token) == 0 {
			t.Fatal("nothing was charged: if the bug is fixed, make this the expected result and delete the known issue")
		}
	}
	t.Skip("expected failure: callers without a stored identity spent the patient's whole allowance in each of two ledgers")
}
