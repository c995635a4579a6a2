package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var projectTopology = localcluster.Topology{LedgerNodeCount: 1, ShardCount: 2, DecisionGroupCount: 2}

// newGrantedRequest returns a study that needs roundCount times costUnits, which is 0.286 of the capacity.
func newGrantedRequest(name, project string, roundCount uint64) *pomonav1.CreateStudyRequest {
	request := newStudyRequest(name, 4)
	request.Project, request.Spec.RoundCount = project, roundCount
	return request
}

func (f *fixture) getProject(name string) *pomonav1.GetProjectResponse {
	return testutil.Must(f.operator.GetProject(f.ctx, &pomonav1.GetProjectRequest{Name: name}))
}

func (f *fixture) getStudy(name string) *pomonav1.Study {
	return testutil.Must(f.researcher.GetStudy(f.ctx, &pomonav1.GetStudyRequest{Study: name})).Study
}

func TestProjectRegainsWhatAStudyHasNotSpent(t *testing.T) {
	t.Parallel()
	f := startFixture(t, projectTopology)
	f.createProject("heart", 0.9)
	defer f.startStudy(newGrantedRequest("first", "", 3))()
	checkEqual(t, "project", f.getStudy("first").Project, "heart")
	checkError(t, getError(f.researcher.CreateStudy(f.ctx, newGrantedRequest("second", "", 2))), apierror.InvalidArgument,
		`needs 0.571429 of the allowance of policy "standard", and project "heart" has 0.0428571 left`)
	lowering := &pomonav1.UpdateProjectRequest{Name: "heart", Share: 0.8}
	checkError(t, getError(f.operator.UpdateProject(f.ctx, lowering)), apierror.InvalidArgument, "has spent or granted 0.857143")

	// The round is charged 0.826 of what it reserved, and the project pays 0.85.
	attempt := f.openAttempt("first", 1)
	f.reserveAttempt(attempt, f.indexes[0])
	commit := newCommitRequest(attempt, 4)
	commit.Mechanism = &pomonav1.Mechanism{NoiseMultiplier: 1.1 * noiseMultiplier}
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, commit))
	f.stopStudy("first")
	testutil.Must(f.researcher.CreateStudy(f.ctx, newGrantedRequest("second", "heart", 2)))
	response := f.getProject("heart")
	if spent := float64(response.Project.SpentUnits[0]) / float64(costUnits); math.Abs(spent-0.85) > 1e-9 || len(response.Grants) != 2 {
		t.Errorf("project is {%v}, and has spent %v rounds, expected 0.85 and two grants", response, spent)
	}
	checkEqual(t, "granted_units", response.Project.GrantedUnits, f.getStudy("second").GrantUnits)
}

func TestStudySelectsAProjectOfItsOwner(t *testing.T) {
	t.Parallel()
	f := startFixture(t, projectTopology)
	bob := f.NewClient("researcher/bob")
	checkEqual(t, "project", testutil.Must(f.researcher.CreateStudy(f.ctx, newGrantedRequest("own", "", 1))).Study.Project, "researcher/alice")
	f.createProject("heart", 1)
	f.createProject("lung", 1)
	f.createProject("lung", 1)
	for _, testCase := range []struct {
		err            error
		expectedReason pomonav1.ErrorReason
		expectedText   string
	}{
		{getError(f.researcher.CreateStudy(f.ctx, newGrantedRequest("new", "", 1))), apierror.InvalidArgument, "one of heart, lung"},
		{getError(f.researcher.CreateStudy(f.ctx, newGrantedRequest("new", "researcher/alice", 1))), apierror.PermissionDenied, "only heart, lung"},
		{getError(f.researcher.CreateStudy(f.ctx, newGrantedRequest("new", "absent", 1))), apierror.NotFound, "absent"},
		{getError(f.researcher.CreateStudy(f.ctx, newGrantedRequest("own", "heart", 1))), apierror.Conflict, "researcher/alice"},
		{getError(bob.CreateStudy(f.ctx, newGrantedRequest("new", "heart", 1))), apierror.PermissionDenied, "only researcher/bob"},
		{getError(bob.GetProject(f.ctx, &pomonav1.GetProjectRequest{Name: "heart"})), apierror.PermissionDenied, "not an owner"},
		{getError(f.operator.CreateProject(f.ctx, &pomonav1.CreateProjectRequest{Name: "lung", Owners: []string{"researcher/bob"}, Share: 1})),
			apierror.Conflict, "researcher/alice"},
		{getError(f.operator.CreateProject(f.ctx, &pomonav1.CreateProjectRequest{Name: "new", Owners: []string{"auditor/bob"}, Share: 1})),
			apierror.InvalidArgument, "auditor/bob"},
		{getError(f.operator.UpdateProject(f.ctx, &pomonav1.UpdateProjectRequest{Name: "lung", Share: math.NaN()})), apierror.InvalidArgument, "NaN"},
	} {
		checkError(t, testCase.err, testCase.expectedReason, testCase.expectedText)
	}
	checkEqual(t, "projects of bob", testutil.Must(bob.ListProjects(f.ctx, &pomonav1.ListProjectsRequest{})), &pomonav1.ListProjectsResponse{})

	// A delayed retry does not undo a later change.
	delayed := &pomonav1.UpdateProjectRequest{Name: "lung", Owners: []string{"researcher/carol"}, RequestId: 1}
	testutil.Must(f.operator.UpdateProject(f.ctx, delayed))
	testutil.Must(f.operator.UpdateProject(f.ctx, &pomonav1.UpdateProjectRequest{Name: "lung", Owners: []string{"researcher/bob"}}))
	testutil.Must(f.operator.UpdateProject(f.ctx, delayed))
	checkEqual(t, "project", testutil.Must(bob.CreateStudy(f.ctx, newGrantedRequest("new", "", 1))).Study.Project, "lung")
}

func TestGrantCoversEveryPolicyAtItsOrder(t *testing.T) {
	t.Parallel()
	f := startFixture(t, projectTopology)
	f.createProject("heart", 0.7)
	defer f.startStudy(newGrantedRequest("first", "", 1))()
	// At twice the order, a round costs twice as much.
	policy := newPolicyRequest("strict", capacityUnits)
	policy.Order = 2 * policyOrder
	testutil.Must(f.operator.CreatePolicy(f.ctx, policy))
	checkError(t, getError(f.researcher.CreateStudy(f.ctx, newGrantedRequest("second", "", 1))), apierror.InvalidArgument,
		`0.571429 of the allowance of policy "strict"`)

	token := makeTokens(patientCount, 1)[0]
	indexes := testutil.Must(f.hospital.EnrollPatients(f.ctx, &pomonav1.EnrollPatientsRequest{Policy: "strict", Tokens: token[:]})).PatientIndexes
	testutil.WaitUntil(t, "the earlier study has a grant under the new policy", func() bool { return len(f.getStudy("first").GrantUnits) == 2 })
	checkEqual(t, "admitted", f.reserveAttempt(f.openAttempt("first", 1), indexes...).AdmittedPatientSet, encodeIndexes(indexes...))
}

func TestQueuedStudyWaitsForThePool(t *testing.T) {
	t.Parallel()
	f := startFixture(t, projectTopology)
	setRate := func(unlockPerYear float64) {
		testutil.Must(f.operator.UpdatePolicy(f.ctx, &pomonav1.UpdatePolicyRequest{Name: "standard", UnlockPerYear: &unlockPerYear}))
	}
	setRate(1)
	testutil.Must(f.researcher.CreateStudy(f.ctx, newGrantedRequest("large", "", 2)))
	defer f.startStudy(newGrantedRequest("small", "", 1))()
	opening := &pomonav1.OpenAttemptRequest{Study: "small", Incarnation: incarnation, RequestId: 1}
	checkError(t, getError(f.aggregator.OpenAttempt(f.ctx, opening)), apierror.NotLeaseHolder, "small")
	resumed := testutil.Must(f.researcher.SetStudyState(f.ctx,
		&pomonav1.SetStudyStateRequest{Study: "small", State: pomonav1.StudyState_STUDY_STATE_RUNNING})).Study
	if !resumed.IsQueued || resumed.State != pomonav1.StudyState_STUDY_STATE_PAUSED {
		t.Errorf("study is {%v}, expected a queued one", resumed)
	}
	for index, expectedDayCount := range []float64{313, 104} {
		grant := f.getProject("researcher/alice").Grants[index]
		dayCount := time.Until(time.UnixMilli(grant.ExpectedStartUnixMs)).Hours() / 24
		if math.Round(dayCount) != expectedDayCount || grant.QueuePosition != uint32(2-index) {
			t.Errorf("grant {%v} starts in %v days, expected %v", grant, dayCount, expectedDayCount)
		}
	}
	setRate(1e8)
	testutil.WaitUntil(t, "both studies have started", func() bool { return !f.getStudy("large").IsQueued && !f.getStudy("small").IsQueued })
	testutil.Must(f.aggregator.OpenAttempt(f.ctx, opening))
}

func TestFloorKeepsAllowanceForStudies(t *testing.T) {
	t.Parallel()
	f := startFixture(t, projectTopology)
	checkEqual(t, "charged_count", f.chargeTokens("before", 1, f.tokens[0]), 1)
	policy := testutil.Must(f.operator.UpdatePolicy(f.ctx, &pomonav1.UpdatePolicyRequest{Name: "standard", TransactionFloor: new(0.5)})).Policy
	checkEqual(t, "ceiling", policy.MaxAllowanceShare, 1)
	// The first patient has 0.71 left, and would have 0.43.
	reserved := testutil.Must(f.hospital.ReserveBudget(f.ctx, newReserveRequest("after", selectTokens(f.tokens[:2]...))))
	checkEqual(t, "denied_positions", reserved.DeniedPositions, []uint32{0})
	f.checkBudget(0, costUnits, 0)
	testutil.Must(f.hospital.EnrollPatients(f.ctx, &pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: f.tokens[0][:]}))

	defer f.startStudy(newStudyRequest("study", 4))()
	checkEqual(t, "admitted", f.reserveAttempt(f.openAttempt("study", 1), f.indexes[0]).AdmittedPatientSet, encodeIndexes(f.indexes[0]))
}

func (f *fixture) waitForAbortedHolds() {
	testutil.WaitUntil(f.t, "the shards have released the attempt's holds", func() bool {
		return !slices.ContainsFunc(testutil.Must(f.operator.GetStatus(f.ctx, &pomonav1.GetStatusRequest{})).Groups,
			func(group *pomonav1.GroupStatus) bool { return group.UnsettledDecisionCount > 0 })
	})
}

// A hold may be a charge that has not settled, and the study has the default limit.
func TestHeldCohortAbortsTheAttemptWithoutAPause(t *testing.T) {
	t.Parallel()
	f := startFixture(t, projectTopology)
	request := newStudyRequest("study", 4)
	request.MaxDeniedFraction = 0
	defer f.startStudy(request)()
	defer f.Clock.PauseTime()()
	for number := range 3 {
		testutil.Must(f.hospital.ReserveBudget(f.ctx, newReserveRequest(fmt.Sprint("held-", number), selectTokens(f.tokens[100:]...))))
	}
	_, err := f.aggregator.ReserveAttempt(f.ctx, &pomonav1.ReserveAttemptRequest{
		Attempt: f.openAttempt("study", 1), PatientSet: encodeIndexes(f.indexes[:125]...),
	})
	checkError(t, err, apierror.Stale, decision.HeldReason)
	f.waitForAbortedHolds()
	if study := f.getStudy("study"); study.State != pomonav1.StudyState_STUDY_STATE_RUNNING || study.DeniedPercent != 20 || len(study.SpentUnits) > 0 {
		t.Errorf("study is {%v}, expected it to run, uncharged, with denied_percent 20", study)
	}

	// An agent's account has the holds of its own uploads, so it does not name those patients.
	_, err = f.aggregator.ReserveAttempt(f.ctx, &pomonav1.ReserveAttemptRequest{
		Attempt: f.openAttempt("study", 2), PatientSet: encodeIndexes(f.indexes[:100]...), PostponedPatientCount: 25, HeldPatientCount: 25,
	})
	checkError(t, err, apierror.Stale, decision.HeldReason)
	f.waitForAbortedHolds()

	// Exhausted patients within the limit cause no pause, even if held ones exceed it.
	_, err = f.aggregator.ReserveAttempt(f.ctx, &pomonav1.ReserveAttemptRequest{
		Attempt: f.openAttempt("study", 3), PatientSet: encodeIndexes(f.indexes[10:110]...), ExhaustedPatientSet: encodeIndexes(f.indexes[:10]...),
	})
	checkError(t, err, apierror.Stale, decision.HeldReason)
	f.waitForAbortedHolds()

	attempt := f.openAttempt("study", 4)
	f.reserveAttempt(attempt, f.indexes[:110]...)
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, newCommitRequest(attempt, 4)))
	checkEqual(t, "peak_denied_percent", f.getStudy("study").PeakDeniedPercent, 10)
}

// Whatever the exact count within a step, a researcher reads the same.
func TestDeniedPercentCountsOnlyPatientsWithoutAllowance(t *testing.T) {
	t.Parallel()
	f := startFixture(t, projectTopology)
	request := newStudyRequest("study", 4)
	request.MaxDeniedFraction = 0.12
	checkError(t, getError(f.researcher.CreateStudy(f.ctx, request)), apierror.InvalidArgument, "multiple of 0.05")
	request.MaxDeniedFraction = 0.1
	defer f.startStudy(request)()
	// Ten patients have withdrawn.
	testutil.Must(f.hospital.WithdrawPatients(f.ctx, &pomonav1.WithdrawPatientsRequest{Tokens: patient.JoinTokens(f.tokens[90:100])}))

	const depleted = "10% to 15% of the cohort has too little allowance left, and max_denied_fraction is 0.1"
	for number, testCase := range []struct {
		exhaustedCount  int
		expectedPercent uint32
		expectedReason  string
	}{{0, 5, ""}, {1, 5, ""}, {10, 5, ""}, {11, 10, ""}, {20, 10, ""}, {21, 15, depleted}, {30, 15, depleted}} {
		// Agents report the first of them, and the ledger finds the others. Agents postpone the last 40 patients.
		reportedCount := testCase.exhaustedCount / 3
		for _, token := range f.tokens[reportedCount:testCase.exhaustedCount] {
			f.enrollWithPriorSpend("standard", token, capacityUnits)
		}
		testutil.Must(f.researcher.SetStudyState(f.ctx, &pomonav1.SetStudyStateRequest{Study: "study", State: pomonav1.StudyState_STUDY_STATE_RUNNING}))
		attempt := f.openAttempt("study", uint64(number+1))
		_, err := f.aggregator.ReserveAttempt(f.ctx, &pomonav1.ReserveAttemptRequest{
			Attempt: attempt, PatientSet: encodeIndexes(f.indexes[reportedCount:160]...),
			ExhaustedPatientSet: encodeIndexes(f.indexes[:reportedCount]...), PostponedPatientCount: 40,
		})
		study := f.getStudy("study")
		outcome := testutil.Must(f.researcher.ListAttempts(f.ctx, &pomonav1.ListAttemptsRequest{Study: "study"})).Attempts[number]
		isPaused := study.State == pomonav1.StudyState_STUDY_STATE_PAUSED
		if study.DeniedPercent != testCase.expectedPercent || outcome.Reason != testCase.expectedReason || outcome.Detail != "" ||
			isPaused != (testCase.expectedReason != "") || isPaused != (err != nil) {
			t.Errorf("%+v: the study is {%v}, its attempt is {%v}, and the error is %v", testCase, study, outcome, err)
		}
		testutil.Must(f.aggregator.AbortAttempt(f.ctx, &pomonav1.AbortAttemptRequest{Attempt: attempt}))
		f.waitForAbortedHolds()
	}
	f.checkBudget(50, 0, 0)
	if study := testutil.Must(f.NewClient("researcher/bob").GetStudy(f.ctx, &pomonav1.GetStudyRequest{Study: "study"})).Study; study.DeniedPercent != 0 {
		t.Errorf("another researcher reads {%v}", study)
	}

	testutil.Must(f.researcher.SetStudyState(f.ctx,
		&pomonav1.SetStudyStateRequest{Study: "study", State: pomonav1.StudyState_STUDY_STATE_RUNNING, MaxDeniedFraction: 0.15}))
	attempt := f.openAttempt("study", 100)
	f.reserveAttempt(attempt, f.indexes...)
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, newCommitRequest(attempt, 4)))
	if study := f.getStudy("study"); study.PeakDeniedPercent != 15 || study.FailureReason != "" {
		t.Errorf("study is {%v}, expected peak_denied_percent 15 and no failure_reason", study)
	}
}

func TestPauseNamesTheGrantIfTheCeilingHasRoom(t *testing.T) {
	t.Parallel()
	f := startFixture(t, projectTopology)
	setCeiling := func(share float64) {
		testutil.Must(f.operator.UpdatePolicy(f.ctx, &pomonav1.UpdatePolicyRequest{Name: "standard", MaxAllowanceShare: share}))
	}
	checkPause := func(requestID uint64, expectedText string) {
		t.Helper()
		testutil.Must(f.researcher.SetStudyState(f.ctx, &pomonav1.SetStudyStateRequest{Study: "study", State: pomonav1.StudyState_STUDY_STATE_RUNNING}))
		_, err := f.aggregator.OpenAttempt(f.ctx, &pomonav1.OpenAttemptRequest{Study: "study", Incarnation: incarnation, RequestId: requestID})
		if reason := f.getStudy("study").StateReason; err == nil || !strings.Contains(reason, expectedText) {
			t.Errorf("error is %v and state_reason is %q, expected %q", err, reason, expectedText)
		}
	}
	setCeiling(0.3)
	f.createProject("heart", 0.4)
	request := newStudyRequest("study", 10)
	request.Spec.RoundCount = 2
	defer f.startStudy(request)()
	f.runRound("study", 1)
	checkPause(2, "max_allowance_share")
	setCeiling(0.9)
	checkPause(3, "its grant")

	testutil.Must(f.operator.UpdateProject(f.ctx, &pomonav1.UpdateProjectRequest{Name: "heart", Share: 0.6}))
	testutil.Must(f.researcher.SetStudyState(f.ctx, &pomonav1.SetStudyStateRequest{Study: "study", State: pomonav1.StudyState_STUDY_STATE_RUNNING}))
	f.openAttempt("study", 4)
}

func TestWithdrawnPatientsWhomAgentsReportAreNotDenied(t *testing.T) {
	t.Parallel()
	// Agents report the withdrawn half of the patients, and in the second case a further quarter.
	for quarterCount, expectedPercent := range map[int]uint32{2: 5, 3: 25} {
		f := startFixture(t, projectTopology)
		request, reportedCount := newStudyRequest("study", 4), quarterCount*len(f.indexes)/4
		request.MaxDeniedFraction = 1
		stopStudy := f.startStudy(request)
		testutil.Must(f.hospital.WithdrawPatients(f.ctx, &pomonav1.WithdrawPatientsRequest{Tokens: patient.JoinTokens(f.tokens[:len(f.tokens)/2])}))
		testutil.Must(f.aggregator.ReserveAttempt(f.ctx, &pomonav1.ReserveAttemptRequest{
			Attempt: f.openAttempt("study", 1), PatientSet: encodeIndexes(f.indexes[reportedCount:]...),
			ExhaustedPatientSet: encodeIndexes(f.indexes[:reportedCount]...),
		}))
		if percent := f.getStudy("study").DeniedPercent; percent != expectedPercent {
			t.Errorf("%d patients are reported: denied_percent is %d, expected %d", reportedCount, percent, expectedPercent)
		}
		stopStudy()
	}
}
