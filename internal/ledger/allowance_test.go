package ledger_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func (f *fixture) setCeiling(policy string, share float64) {
	testutil.Must(f.operator.UpdatePolicy(f.ctx, &pomonav1.UpdatePolicyRequest{Name: policy, MaxAllowanceShare: share}))
}

func (f *fixture) createProject(name string, share float64) {
	testutil.Must(f.operator.CreateProject(f.ctx, &pomonav1.CreateProjectRequest{Name: name, Owners: []string{"researcher/alice"}, Share: share}))
}

func (f *fixture) stopStudy(study string) {
	testutil.Must(f.researcher.SetStudyState(f.ctx, &pomonav1.SetStudyStateRequest{Study: study, State: pomonav1.StudyState_STUDY_STATE_STOPPED}))
}

// enrollUnderDefaultCeiling creates the policy "default", whose ceiling is just below costUnits, with one patient.
func (f *fixture) enrollUnderDefaultCeiling() (patient.Token, patient.Index) {
	request := newPolicyRequest("default", 4*costUnits-1)
	request.MaxAllowanceShare = 0
	testutil.Must(f.operator.CreatePolicy(f.ctx, request))
	token := makeTokens(patientCount, 1)[0]
	enrollment := &pomonav1.EnrollPatientsRequest{Policy: "default", Tokens: token[:]}
	return token, testutil.Must(f.hospital.EnrollPatients(f.ctx, enrollment)).PatientIndexes[0]
}

// runUntilPaused charges rounds until the study reaches its limit, and returns each round's number of patients.
func (f *fixture) runUntilPaused(study string, indexes ...patient.Index) (admittedCounts []uint64) {
	resume := &pomonav1.SetStudyStateRequest{Study: study, State: pomonav1.StudyState_STUDY_STATE_RUNNING}
	testutil.Must(f.researcher.SetStudyState(f.ctx, resume))
	for {
		request := &pomonav1.OpenAttemptRequest{Study: study, Incarnation: incarnation, RequestId: rand.Uint64()}
		opened, err := f.aggregator.OpenAttempt(f.ctx, request)
		if err != nil {
			checkError(f.t, err, apierror.StudyNotRunning, "max_allowance_share")
			return admittedCounts
		}
		admitted := testutil.Must(patient.DecodeSet(f.reserveAttempt(opened.Attempt, indexes...).AdmittedPatientSet))
		admittedCounts = append(admittedCounts, admitted.GetCardinality())
		testutil.Must(f.aggregator.CommitAttempt(f.ctx, newCommitRequest(opened.Attempt, 4)))
		testutil.Must(f.aggregator.ReleaseModel(f.ctx, newReleaseRequest(opened.Attempt, 4)))
	}
}

func TestCeilingLimitsStudies(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	// A round costs 0.29 of the capacity, and each study asks for all of it.
	f.createProject("large", 10)
	f.setCeiling("standard", 0.6)
	defer f.startStudy(newStudyRequest("earlier", 4))()
	f.setCeiling("standard", 0.3)
	defer f.startStudy(newStudyRequest("later", 4))()
	_, newerIndex := f.enrollUnderDefaultCeiling()

	checkEqual(t, "rounds of the earlier study", f.runUntilPaused("earlier", f.indexes[0], newerIndex), []uint64{1, 1})
	checkEqual(t, "rounds of the later study", f.runUntilPaused("later", f.indexes[1]), []uint64{1})
	f.setCeiling("standard", 0.9)
	checkEqual(t, "rounds under a higher ceiling", f.runUntilPaused("later", f.indexes[1]), []uint64{1, 1})
	f.checkBudget(0, 2*costUnits, 0)

	// A study that could run no round is refused, unless the request repeats an existing one.
	f.setCeiling("standard", 0.25)
	refusal := getError(f.researcher.CreateStudy(f.ctx, newStudyRequest("costly", 4)))
	checkError(t, refusal, apierror.InvalidArgument, "max_allowance_share of every policy")
	testutil.Must(f.researcher.CreateStudy(f.ctx, newStudyRequest("later", 4)))
}

func TestStudiesOfOneResearcherShareTheCeiling(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	// A round costs 0.29 of the capacity, so the ceiling allows one round.
	f.setCeiling("standard", 0.3)
	defer f.startStudy(newStudyRequest("first", 4))()
	checkError(t, getError(f.researcher.CreateStudy(f.ctx, newStudyRequest("second", 4))), apierror.InvalidArgument,
		`it needs 0.3 of the allowance of policy "standard", and project "researcher/alice" has 0 left`)
	checkEqual(t, "rounds", f.runUntilPaused("first", f.indexes[0]), []uint64{1})

	// What the first study has spent never returns.
	f.stopStudy("first")
	checkError(t, getError(f.researcher.CreateStudy(f.ctx, newStudyRequest("second", 4))), apierror.InvalidArgument, "has 0.0142857 left")
	f.checkBudget(0, costUnits, 0)
	testutil.Must(f.NewClient("researcher/bob").CreateStudy(f.ctx, newStudyRequest("second", 4)))
}

func TestCeilingLimitsTransactions(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	token, _ := f.enrollUnderDefaultCeiling()
	first := newReserveRequest("first", selectTokens(f.tokens[0], token))
	checkEqual(t, "denied_positions", testutil.Must(f.hospital.ReserveBudget(f.ctx, first)).DeniedPositions, []uint32{1})

	f.setCeiling("standard", 0.25)
	second := newReserveRequest("second", selectTokens(f.tokens[0], token))
	for _, nodeID := range f.ListNodeIDs() {
		client := f.NewClient("hospital/hospital-0/admin", nodeID)
		checkError(t, getError(client.ReserveBudget(f.ctx, second)), apierror.InvalidArgument, "max_allowance_share 0.25")
		checkEqual(t, "repeated answer", testutil.Must(client.ReserveBudget(f.ctx, first)).DeniedPositions, []uint32{1})
	}
	testutil.Must(f.hospital.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: "first"}))
	f.checkBudget(0, costUnits, 0)

	f.setCeiling("default", 0.2501)
	checkEqual(t, "denied_positions", testutil.Must(f.hospital.ReserveBudget(f.ctx, second)).DeniedPositions, []uint32{0})
}

func TestUpdatePolicy(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	for _, share := range []float64{0, -1, 1.01, math.NaN()} {
		invalid := &pomonav1.UpdatePolicyRequest{Name: "standard", MaxAllowanceShare: share}
		checkError(t, getError(f.operator.UpdatePolicy(f.ctx, invalid)), apierror.InvalidArgument, fmt.Sprint("is ", share))
	}
	absent := &pomonav1.UpdatePolicyRequest{Name: "absent", MaxAllowanceShare: 1}
	checkError(t, getError(f.operator.UpdatePolicy(f.ctx, absent)), apierror.NotFound, "absent")

	// A delayed retry does not undo a later change, and a node that was down learns of it.
	f.StopNodes(1)
	delayed := &pomonav1.UpdatePolicyRequest{Name: "standard", MaxAllowanceShare: 0.9, RequestId: 1}
	testutil.Must(f.operator.UpdatePolicy(f.ctx, delayed))
	f.setCeiling("standard", 0.1)
	checkEqual(t, "ceiling", testutil.Must(f.operator.UpdatePolicy(f.ctx, delayed)).Policy.MaxAllowanceShare, 0.1)
	f.StartNodes(1)
	restarted := f.NewClient("operator/admin", 1)
	testutil.WaitUntil(t, "node 1 has the new ceiling", func() bool {
		budget := testutil.Must(restarted.GetBudget(f.ctx, &pomonav1.GetBudgetRequest{Token: f.tokens[0][:]}))
		return budget.Policy.MaxAllowanceShare == 0.1
	})
	testutil.Must(f.hospital.EnrollPatients(f.ctx, &pomonav1.EnrollPatientsRequest{
		Policy: "standard", Tokens: f.tokens[0][:],
	}))
}

func TestPriorSpendTakesWhatAHoldReturns(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	testutil.Must(f.hospital.ReserveBudget(f.ctx, newReserveRequest("held", selectTokens(f.tokens[0]))))
	const priorUnits = capacityUnits - 5
	enrolled := testutil.Must(f.operator.EnrollPatients(f.ctx, &pomonav1.EnrollPatientsRequest{
		Hospital: "hospital-1", Policy: "standard", Tokens: f.tokens[0][:], PriorSpendUnits: []uint64{priorUnits},
	}))
	checkEqual(t, "raised_prior_spend_count", enrolled.RaisedPriorSpendCount, 1)
	f.checkBudget(0, capacityUnits-costUnits, costUnits)
	checkEqual(t, "excess_prior_spend_units", f.getBudget(0).ExcessPriorSpendUnits, costUnits-5)

	// The reads are the same before and after the shard has settled the release.
	testutil.Must(f.hospital.ReleaseBudget(f.ctx, &pomonav1.ReleaseBudgetRequest{Key: "held"}))
	for range 2 {
		f.checkBudget(0, priorUnits, 0)
		request := &pomonav1.GetBudgetRequest{Token: f.tokens[0][:], IncludeStatement: true}
		checkEqual(t, "direct_transaction_units",
			testutil.Must(f.operator.GetBudget(f.ctx, request)).Statement.DirectTransactionUnits, 0)
		f.waitUntilSettled()
	}
}

func TestEqualPriorSpendsAreAddedUnlessShared(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	request := &pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: f.tokens[0][:], PriorSpendUnits: []uint64{7}}
	for position, hospitalName := range []string{"hospital-1", "hospital-2"} {
		request.Hospital = hospitalName
		testutil.Must(f.operator.EnrollPatients(f.ctx, request))
		f.checkBudget(0, 7*uint64(position+1), 0)
	}
	request.Hospital, request.SharesPriorSpend = "", new(true)
	testutil.Must(f.hospital.EnrollPatients(f.ctx, request))
	f.checkBudget(0, 14, 0)
	request.SharesPriorSpend = nil
	testutil.Must(f.hospital.EnrollPatients(f.ctx, request))
	f.checkBudget(0, 21, 0)
}
