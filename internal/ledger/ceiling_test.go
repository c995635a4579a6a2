package ledger_test

import (
	"os"
	"path/filepath"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestLoweredCeilingBindsANodeThatMissedIt(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(f *fixture) error{
		"transaction": func(f *fixture) error {
			_, err := f.hospital.ReserveBudget(f.ctx, newReserveRequest("key", selectTokens(f.tokens[0])))
			return err
		},
		"study": func(f *fixture) error {
			_, err := f.researcher.CreateStudy(f.ctx, newStudyRequest("study", 4))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, separatedTopology)
			f.StopNodes(1, shardNodeID)
			// One release costs 0.29 of the capacity.
			testutil.Must(f.NewClient("operator/admin", catalogNodeID).UpdatePolicy(f.ctx,
				&pomonav1.UpdatePolicyRequest{Name: "standard", MaxAllowanceShare: 0.05}))
			// No running node has the new ceiling in its cache, as if the decision group's had crashed before it wrote the file.
			f.StopNodes(catalogNodeID, decisionNodeID)
			getCachePath := func(nodeID uint64) string {
				return filepath.Join(f.Configs[nodeID-1].Server.DataDirectory, "policies.cache")
			}
			testutil.RequireNoError(t, os.WriteFile(getCachePath(decisionNodeID), testutil.Must(os.ReadFile(getCachePath(1))), 0o600))
			f.StartNodes(1, shardNodeID, decisionNodeID)
			f.waitForLeadersExceptCatalog()
			testutil.RequireErrorText(t, call(f), "whose max_allowance_share 0.05 allows")
		})
	}
}

func TestRaisedCeilingAppliesAtANodeThatMissedIt(t *testing.T) {
	t.Parallel()
	f := startFixture(t, separatedTopology)
	testutil.Must(f.NewClient("operator/admin", 1).UpdatePolicy(f.ctx, &pomonav1.UpdatePolicyRequest{Name: "standard", MaxAllowanceShare: 0.05}))
	f.StopNodes(1, shardNodeID)
	testutil.Must(f.NewClient("operator/admin", catalogNodeID).UpdatePolicy(f.ctx,
		&pomonav1.UpdatePolicyRequest{Name: "standard", MaxAllowanceShare: 0.5}))
	f.StopNodes(catalogNodeID, decisionNodeID)
	staleCache := testutil.Must(os.ReadFile(filepath.Join(f.Configs[0].Server.DataDirectory, "policies.cache")))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(f.Configs[decisionNodeID-1].Server.DataDirectory, "policies.cache"), staleCache, 0o600))
	f.StartNodes(1, shardNodeID, decisionNodeID)
	f.waitForLeadersExceptCatalog()
	_, err := f.hospital.ReserveBudget(f.ctx, newReserveRequest("key", selectTokens(f.tokens[0])))
	testutil.RequireNoError(t, err)
}

// startFixtureWithMissedPolicy enrolls a token under a second policy and calls prepare. It then restarts the nodes,
// except the catalog's, with caches that lack that policy.
func startFixtureWithMissedPolicy(t *testing.T, prepare func(*fixture, patient.Token)) (*fixture, patient.Token) {
	f, token := startFixture(t, separatedTopology), makeTokens(patientCount, 1)[0]
	f.StopNodes(decisionNodeID)
	cachePath := filepath.Join(f.Configs[decisionNodeID-1].Server.DataDirectory, "policies.cache")
	staleCache := testutil.Must(os.ReadFile(cachePath))
	f.StartNodes(decisionNodeID)
	f.WaitForLeaders()
	testutil.Must(f.operator.CreatePolicy(f.ctx, newPolicyRequest("later", capacityUnits)))
	f.enrollWithPriorSpend("later", token, 0)
	prepare(f, token)
	f.StopNodes(f.ListNodeIDs()...)
	for _, node := range f.Configs {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(node.Server.DataDirectory, "policies.cache"), staleCache, 0o600))
	}
	f.StartNodes(1, shardNodeID, decisionNodeID)
	f.waitForLeadersExceptCatalog()
	return f, token
}

func TestNewPolicyAppliesAtANodeThatMissedIt(t *testing.T) {
	t.Parallel()
	f, token := startFixtureWithMissedPolicy(t, func(*fixture, patient.Token) {})
	checkEqual(t, "charged_count", f.chargeTokens("key", 1, token), 1)
}

func TestCommitLowersTheCostAtANodeThatMissedThePolicy(t *testing.T) {
	t.Parallel()
	f, _ := startFixtureWithMissedPolicy(t, func(f *fixture, token patient.Token) {
		testutil.Must(f.hospital.ReserveBudget(f.ctx, newReserveRequest("key", selectTokens(token))))
	})
	committed := testutil.Must(f.hospital.CommitBudget(f.ctx,
		&pomonav1.CommitBudgetRequest{Key: "key", Mechanism: &pomonav1.Mechanism{NoiseMultiplier: 100}}))
	checkEqual(t, "cost_units", committed.Transaction.CostUnits, []uint64{computeCostUnits(100), computeCostUnits(100)})
}
