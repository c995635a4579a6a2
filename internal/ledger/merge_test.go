package ledger_test

import (
	"slices"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func newMergeRequest(kept, duplicate patient.Token) *pomonav1.MergePatientsRequest {
	return &pomonav1.MergePatientsRequest{KeptToken: kept[:], DuplicateToken: duplicate[:]}
}

func (f *fixture) mergeTokens(kept, duplicate patient.Token) *pomonav1.GetBudgetResponse {
	var response *pomonav1.MergePatientsResponse
	testutil.WaitUntil(f.t, "the merge is finished", func() bool {
		response = testutil.Must(f.operator.MergePatients(f.ctx, newMergeRequest(kept, duplicate)))
		return response.Finished
	})
	return response.Budget
}

// chargeTokens returns the number of tokens that were admitted.
func (f *fixture) chargeTokens(key string, samplingRate float64, tokens ...patient.Token) uint64 {
	request := newReserveRequest(key, selectTokens(tokens...))
	request.Mechanism.SamplingRate = samplingRate
	testutil.Must(f.hospital.ReserveBudget(f.ctx, request))
	return testutil.Must(f.hospital.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: key})).Transaction.ChargedCount
}

func (f *fixture) enrollWithPriorSpend(policy string, token patient.Token, units uint64) {
	request := &pomonav1.EnrollPatientsRequest{Policy: policy, Tokens: token[:], PriorSpendUnits: []uint64{units}}
	testutil.Must(f.hospital.EnrollPatients(f.ctx, request))
}

func TestMergeLeavesOneAllowance(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	first, second, third := f.tokens[0], f.tokens[1], f.tokens[2]
	f.chargeTokens("first", 1, first)
	f.chargeTokens("second", 1, second)
	for range 2 {
		expected := &pomonav1.MergeSummary{TokenCount: 2, SpendUnits: costUnits}
		checkEqual(t, "merge", f.mergeTokens(first, second).Merge, expected)
	}
	f.checkBudget(0, 2*costUnits, 0)
	f.checkBudget(1, 2*costUnits, 0)
	checkEqual(t, "charged_count", f.chargeTokens("both", 1, first, second), 1)
	checkEqual(t, "charged_count", f.chargeTokens("exhausted", 1, first, second), 0)

	for text, tokens := range map[string][2]patient.Token{
		"swap": {second, first}, "duplicate_token is already": {third, second}, "kept_token is already": {second, third},
	} {
		_, err := f.operator.MergePatients(f.ctx, newMergeRequest(tokens[0], tokens[1]))
		checkError(t, err, apierror.Conflict, text)
	}
	_, err := f.operator.MergePatients(f.ctx, newMergeRequest(third, third))
	checkError(t, err, apierror.InvalidArgument, "different")
	_, err = f.operator.MergePatients(f.ctx, newMergeRequest(third, makeTokens(patientCount, 1)[0]))
	checkError(t, err, apierror.UnknownPatient, "duplicate_token")

	// What is later stated for a duplicate reaches the token that a further merge has kept.
	f.mergeTokens(third, first)
	f.enrollWithPriorSpend("standard", second, 5)
	f.checkBudget(2, 3*costUnits+5, 0)
	testutil.Must(f.hospital.WithdrawConsent(f.ctx, &pomonav1.WithdrawConsentRequest{Token: second[:]}))
	checkEqual(t, "consent_withdrawn", f.getBudget(2).ConsentWithdrawn, true)
	checkEqual(t, "consent_withdrawn", f.mergeTokens(f.tokens[3], third).ConsentWithdrawn, true)
}

func TestMergeChargesSharedReleases(t *testing.T) {
	t.Parallel()
	f, startUnixMs := startFixture(t, smallTopology), time.Now().UnixMilli()
	checkEqual(t, "charged_count", f.chargeTokens("shared", 1, f.tokens[:2]...), 2)
	checkEqual(t, "overspend", f.mergeTokens(f.tokens[0], f.tokens[1]).ExcessPriorSpendUnits, 4*costUnits-capacityUnits)
	f.chargeTokens("sampled", 0.01, f.tokens[2:4]...)
	if budget := f.mergeTokens(f.tokens[2], f.tokens[3]); !budget.Merge.OverlapUnbounded || budget.RemainingUnits > 0 {
		t.Errorf("budget is %v, expected an unbounded overlap and no allowance", budget)
	}

	defer f.startStudy(newStudyRequest("study", 4))()
	attempt := f.openAttempt("study", 1)
	f.reserveAttempt(attempt, f.indexes[4:6]...)
	response := testutil.Must(f.operator.MergePatients(f.ctx, newMergeRequest(f.tokens[4], f.tokens[5])))
	if budget := f.getBudget(5); response.Finished || !budget.Merge.Pending || budget.ReservedUnits != capacityUnits {
		t.Errorf("budget is %v during a round with both tokens, expected a pending merge", budget)
	}
	checkEqual(t, "charged_count", f.chargeTokens("suspended", 1, f.tokens[4:6]...), 0)
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, newCommitRequest(attempt, 4)))
	checkEqual(t, "overspend", f.mergeTokens(f.tokens[4], f.tokens[5]).ExcessPriorSpendUnits, 4*costUnits-capacityUnits)

	testutil.Must(f.aggregator.ReleaseModel(f.ctx, newReleaseRequest(attempt, 4)))
	request := &pomonav1.GetBudgetRequest{Token: f.tokens[4][:], IncludeStatement: true}
	spend := testutil.Must(f.NewClient("auditor/erin").GetBudget(f.ctx, request)).Statement.Studies[0]
	if spend.FirstTimeUnixMs < startUnixMs || spend.LatestTimeUnixMs != spend.FirstTimeUnixMs {
		t.Errorf("the auditor reads %v, expected the time of the only round", spend)
	}
	totals := testutil.Must(f.hospital.GetBudget(f.ctx, request)).Statement.Studies
	checkEqual(t, "a hospital's studies", totals, []*pomonav1.StudySpend{{CommittedUnits: costUnits}})
}

func TestMergeConvertsSpendOnlyToLowerOrder(t *testing.T) {
	t.Parallel()
	f, tokens := startFixture(t, smallTopology), makeTokens(patientCount, 4)
	higher := newPolicyRequest("higher", 100*capacityUnits)
	higher.Order = 2 * policyOrder
	testutil.Must(f.operator.CreatePolicy(f.ctx, higher))
	testutil.Must(f.operator.CreatePolicy(f.ctx, newPolicyRequest("strict", 100)))
	for _, token := range tokens[:3] {
		f.enrollWithPriorSpend("higher", token, 7)
	}
	f.enrollWithPriorSpend("strict", tokens[3], 7)
	f.enrollWithPriorSpend("standard", f.tokens[1], 1)

	checkEqual(t, "committed_units", f.mergeTokens(f.tokens[0], tokens[0]).CommittedUnits, 7)
	checkError(t, getError(f.operator.MergePatients(f.ctx, newMergeRequest(tokens[1], f.tokens[1]))), apierror.Conflict, "swap")
	checkEqual(t, "committed_units", f.mergeTokens(f.tokens[1], tokens[1]).CommittedUnits, 1+7)
	standard := f.getBudget(2).Policy
	allowedUnits := testutil.Must(accounting.ComputeCapacityUnits(standard.Epsilon, standard.Delta, 2*policyOrder))
	checkEqual(t, "remaining_units", f.mergeTokens(tokens[2], f.tokens[2]).RemainingUnits, allowedUnits-7)
	checkEqual(t, "remaining_units", f.mergeTokens(f.tokens[3], tokens[3]).RemainingUnits, 100-7)

	// Spend that is declared at the lower order after the merge has no bound until it is restated for that token.
	f.enrollWithPriorSpend("standard", f.tokens[2], 8)
	if budget := f.mergeTokens(tokens[2], f.tokens[2]); !budget.PriorSpendUnbounded || budget.RemainingUnits > 0 {
		t.Errorf("budget is %v, expected an unbounded prior spend and no allowance", budget)
	}
	f.enrollWithPriorSpend("higher", f.tokens[2], 16)
	checkEqual(t, "remaining_units", f.getBudget(2).RemainingUnits, allowedUnits-7-16)
}

func TestWithdrawalPrecedesEnrollment(t *testing.T) {
	t.Parallel()
	f, later := startFixture(t, smallTopology), makeTokens(patientCount, 2)
	f.mergeTokens(f.tokens[0], f.tokens[1])
	request := &pomonav1.WithdrawPatientsRequest{Tokens: slices.Concat(f.tokens[1][:], later[0][:], f.tokens[2][:])}
	response := testutil.Must(f.NewClient("hospital/hospital-1/admin").WithdrawPatients(f.ctx, request))
	checkEqual(t, "another hospital's unknown_positions", response.UnknownPositions, []uint32{0, 1, 2})
	response = testutil.Must(f.hospital.WithdrawPatients(f.ctx, request))
	checkEqual(t, "unknown_positions", response.UnknownPositions, []uint32{1})
	for _, token := range later {
		f.enrollWithPriorSpend("standard", token, 0)
	}
	reserve := newReserveRequest("all", selectTokens(slices.Concat(f.tokens[:4], later)...))
	denied := testutil.Must(f.hospital.ReserveBudget(f.ctx, reserve)).DeniedPositions
	checkEqual(t, "denied_positions", denied, []uint32{0, 1, 2, 4})
}

func TestMergedPersonKeepsTheStricterCeiling(t *testing.T) {
	t.Parallel()
	f, duplicate := startFixture(t, smallTopology), makeTokens(patientCount, 1)[0]
	strict := newPolicyRequest("strict", 2*costUnits)
	strict.MaxAllowanceShare = 0.25
	testutil.Must(f.operator.CreatePolicy(f.ctx, strict))
	f.enrollWithPriorSpend("strict", duplicate, 0)
	checkEqual(t, "charged_count of the duplicate", f.chargeTokens("before", 1, f.tokens[1], duplicate), 1)
	f.mergeTokens(f.tokens[0], duplicate)
	checkEqual(t, "charged_count above the duplicate's ceiling", f.chargeTokens("after", 1, f.tokens[0]), 0)
	checkEqual(t, "charged_count within the duplicate's ceiling", f.chargeTokens("small", 0.1, f.tokens[0]), 1)
}

func TestMergedPersonKeepsTheDuplicatesFloor(t *testing.T) {
	t.Parallel()
	f, duplicate := startFixture(t, smallTopology), makeTokens(patientCount, 1)[0]
	testutil.Must(f.operator.CreatePolicy(f.ctx, newPolicyRequest("reserved", 100*capacityUnits)))
	testutil.Must(f.operator.UpdatePolicy(f.ctx, &pomonav1.UpdatePolicyRequest{Name: "reserved", TransactionFloor: new(0.5)}))
	f.enrollWithPriorSpend("reserved", duplicate, 0)
	f.mergeTokens(f.tokens[0], duplicate)
	// Each transaction costs 0.29 of the kept token's capacity.
	checkEqual(t, "charged_count above the floor", f.chargeTokens("first", 1, f.tokens[:2]...), 2)
	checkEqual(t, "charged_count below the floor", f.chargeTokens("second", 1, f.tokens[:2]...), 1)
	checkEqual(t, "charged_count of a sampled transaction", f.chargeTokens("third", 0.99, f.tokens[:2]...), 1)
}
