package dashboard

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestSpendAndQueueMatchTheLedger(t *testing.T) {
	t.Parallel()
	ctx, fixture := t.Context(), startLedgerFixture(t)
	policy := fixture.createPolicy("standard")
	indexes := fixture.enrollPatients(policy, 10, policy.CapacityUnits)
	testutil.Must(fixture.admin.CreateProject(ctx,
		&pomonav1.CreateProjectRequest{Name: "cardiology", Owners: []string{"operator/admin", "researcher/owner"}, Share: 0.5}))
	fixture.roundCount = 10
	fixture.createStudy()
	spentShare := accounting.ComputeShare(fixture.runRound(indexes).CostUnits[0], policy.CapacityUnits)
	reservedShare := accounting.ComputeShare(
		testutil.Must(accounting.ComputeCostUnits(reservedNoiseMultiplier, 1, int(policy.Order))), policy.CapacityUnits)
	testutil.Must(fixture.admin.UpdatePolicy(ctx, &pomonav1.UpdatePolicyRequest{Name: "standard", UnlockPerYear: new(0.1)}))
	fixture.createNamedStudy("lung", reservedNoiseMultiplier)

	for principal, expectedSpentShare := range map[string]float64{"operator/admin": spentShare, "researcher/owner": reservedShare} {
		result := newCollector(fixture.cluster.NewClient(principal), testutil.Must(identity.ParsePrincipal(principal))).collectSnapshot(ctx)
		checkEqual(t, "spent shares for "+principal,
			[]float64{result.Studies[0].SpentShares[0], result.Studies[1].SpentShares[0]}, []float64{expectedSpentShare, 0})
		checkEqual(t, "grant for "+principal, result.Studies[0].GrantShares, []float64{10 * reservedShare})
		checkEqual(t, "project for "+principal, result.Projects, []projectRow{{
			"cardiology", []string{"operator/admin", "researcher/owner"}, 2,
			[]common.ProjectBalance{{Policy: "standard", GrantedShare: 20 * reservedShare, RemainingShare: new(0.5 - 20*reservedShare)}},
		}})
		checkEqual(t, "queue for "+principal,
			[]any{len(result.Queue), result.Queue[0].Study, result.Queue[0].ExpectedStartUnixMs > result.TimeUnixMs, result.Studies[1].Stage},
			[]any{1, "lung", true, "queued"})
	}
	other := identity.Principal{Role: identity.RoleResearcher, Name: "other"}
	result := newCollector(fixture.cluster.NewClient(other.String()), other).collectSnapshot(ctx)
	checkEqual(t, "projects and queued studies for another researcher", []int{len(result.Projects), len(result.Queue)}, []int{0, 0})

	// A study's spend counts for its project once its grant has returned.
	for _, study := range []string{"lung", "heart"} {
		testutil.Must(fixture.admin.SetStudyState(ctx, &pomonav1.SetStudyStateRequest{Study: study, State: pomonav1.StudyState_STUDY_STATE_STOPPED}))
	}
	var balance common.ProjectBalance
	testutil.WaitUntil(t, "the grants have returned", func() bool {
		balance = fixture.collectSnapshot().Projects[0].Balances[0]
		return balance.GrantedShare == 0
	})
	checkEqual(t, "balance after the studies' end", balance,
		common.ProjectBalance{Policy: "standard", SpentShare: spentShare, RemainingShare: new(0.5 - spentShare)})
}

func TestProjectsOutlastACatalogOutage(t *testing.T) {
	t.Parallel()
	ledger := &fakeLedger{text: "study", studyCount: 1, queuedCount: 1}
	collector := newCollector(ledger, operator)
	before := collector.collectSnapshot(t.Context())
	ledger.isCatalogDown.Store(true)
	after := collector.collectSnapshot(t.Context())
	checkEqual(t, "projects and spend", []any{after.Projects, after.Studies[0].SpentShares}, []any{before.Projects, []float64{7e-6}})
	checkEqual(t, "warnings", after.Warnings, []string{"Projects and the queue are missing or out of date: context deadline exceeded"})
}
