package ledger_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	"github.com/pomona-consortium/pomona/api/pomona/peer/v1/peerv1connect"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestLoweredCeilingBindsANodeThatMissedIt(t *testing.T) {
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
	// A new study needs the catalog for its grant. This client calls node 1, and does not retry.
	researcher := pomonav1connect.NewLedgerServiceClient(dialAsVersion(t, f.Cluster, "researcher/alice", clusterversion.Third))
	checkError(t, getError(researcher.CreateStudy(f.ctx, newStudyRequest("study", 4))), apierror.Unavailable, "")
	const refusal = "whose max_allowance_share 0.05 allows"
	testutil.RequireErrorText(t, getError(f.hospital.ReserveBudget(f.ctx, newReserveRequest("key", selectTokens(f.tokens[0])))), refusal)
	f.StartNodes(catalogNodeID)
	testutil.RequireErrorText(t, getError(f.researcher.CreateStudy(f.ctx, newStudyRequest("study", 4))), refusal)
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
	f.restartWithPolicyCache(staleCache)
	return f, token
}

// restartWithPolicyCache stops every node, replaces its policies.cache with staleCache, and starts all except the catalog's.
func (f *fixture) restartWithPolicyCache(staleCache []byte) {
	f.StopNodes(f.ListNodeIDs()...)
	for _, node := range f.Configs {
		testutil.RequireNoError(f.t, os.WriteFile(filepath.Join(node.Server.DataDirectory, "policies.cache"), staleCache, 0o600))
	}
	f.StartNodes(1, shardNodeID, decisionNodeID)
	f.waitForLeadersExceptCatalog()
}

func TestNewPolicyAppliesAtANodeThatMissedIt(t *testing.T) {
	t.Parallel()
	f, token := startFixtureWithMissedPolicy(t, func(*fixture, patient.Token) {})
	checkEqual(t, "charged_count", f.chargeTokens("key", 1, token), 1)
}

func TestBudgetHasItsCeilingAtANodeThatMissedThePolicy(t *testing.T) {
	t.Parallel()
	f, token := startFixtureWithMissedPolicy(t, func(*fixture, patient.Token) {})
	budget := testutil.Must(f.hospital.GetBudget(f.ctx, &pomonav1.GetBudgetRequest{Token: token[:]}))
	checkEqual(t, "max_allowance_share", budget.Policy.MaxAllowanceShare, 1)
}

func TestBudgetReadFailsUntilANodeHasItsPolicy(t *testing.T) {
	t.Parallel()
	f, token := startFixtureWithMissedPolicy(t, func(*fixture, patient.Token) {})
	f.StopNodes(decisionNodeID)
	// This client calls node 1, and does not retry.
	operator := pomonav1connect.NewLedgerServiceClient(dialAsVersion(t, f.Cluster, "operator/admin", clusterversion.Current))
	request := &pomonav1.GetBudgetRequest{Token: token[:]}
	testutil.WaitUntil(t, "the read fails for lack of the policy", func() bool {
		budget, err := operator.GetBudget(f.ctx, request)
		if err == nil {
			t.Fatalf("the budget has the policy {%v}, expected an error", budget.Policy)
		}
		return apierror.GetReason(err) == apierror.Unavailable && strings.Contains(err.Error(), `lacks policy "later"`)
	})
	policies := append(testutil.Must(f.operator.ListPolicies(f.ctx, &pomonav1.ListPoliciesRequest{})).Policies,
		&pomonav1.Policy{Id: 1, Name: "later", MaxAllowanceShare: 0.25})
	f.servePolicyExchange(decisionNodeID, policies)
	testutil.WaitUntil(t, "the read has the peer's policy", func() bool {
		budget, _ := operator.GetBudget(f.ctx, request)
		return budget.GetPolicy().GetMaxAllowanceShare() == 0.25
	})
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

// servePolicyExchange listens as a stopped node and serves only ExchangePolicies, so no background poll obtains policies.
func (f *fixture) servePolicyExchange(nodeID uint64, policies []*pomonav1.Policy) {
	const procedure = peerv1connect.PeerServiceExchangePoliciesProcedure
	exchangePolicies := func(context.Context, *peerv1.ExchangePoliciesRequest) (*peerv1.ExchangePoliciesResponse, error) {
		return &peerv1.ExchangePoliciesResponse{Policies: policies}, nil
	}
	server := testutil.Must(transport.Listen(f.Configs[nodeID-1].Server.ListenAddress, transport.ServerOptions{
		Identity:    f.Configs[nodeID-1].Identity,
		Handler:     connect.NewUnaryHandlerSimple(procedure, exchangePolicies, transport.NewHandlerOptions()),
		Permissions: transport.Permissions{router.GetPeerPathPrefix("") + procedure: {identity.RoleLedger}},
	}))
	f.t.Cleanup(server.Close)
	go func() { _ = server.Serve(f.ctx) }()
}

func TestCommitFetchesAPolicyThatTheDecisionGroupLacks(t *testing.T) {
	t.Parallel()
	f := startFixture(t, separatedTopology)
	f.StopNodes(decisionNodeID)
	staleCache := testutil.Must(os.ReadFile(filepath.Join(f.Configs[decisionNodeID-1].Server.DataDirectory, "policies.cache")))
	// These clients call node 1, and do not retry.
	operator := pomonav1connect.NewLedgerServiceClient(dialAsVersion(t, f.Cluster, "operator/admin", clusterversion.Third))
	hospital := pomonav1connect.NewLedgerServiceClient(dialAsVersion(t, f.Cluster, "hospital/hospital-0/admin", clusterversion.Third))
	checkError(t, getError(operator.CreatePolicy(f.ctx, newPolicyRequest("later", capacityUnits))), apierror.Unavailable, "decision")
	f.StartNodes(decisionNodeID)
	f.WaitForLeaders()
	policies := testutil.Must(f.operator.ListPolicies(f.ctx, &pomonav1.ListPoliciesRequest{})).Policies
	testutil.Must(f.NewClient("hospital/hospital-0/admin", 1).ReserveBudget(f.ctx, newReserveRequest("key", selectTokens(f.tokens[0]))))
	f.restartWithPolicyCache(staleCache)

	commit := &pomonav1.CommitBudgetRequest{Key: "key", Mechanism: &pomonav1.Mechanism{NoiseMultiplier: 100}}
	checkError(t, getError(hospital.CommitBudget(f.ctx, commit)), apierror.Unavailable, "has missed a change")
	f.servePolicyExchange(catalogNodeID, policies)
	committed, err := hospital.CommitBudget(f.ctx, commit)
	testutil.RequireNoError(t, err)
	checkEqual(t, "cost_units", committed.Transaction.CostUnits, []uint64{computeCostUnits(100), computeCostUnits(100)})
}
