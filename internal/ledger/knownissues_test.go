package ledger_test

import (
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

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
