package ledger_test

import (
	"bytes"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestRoundIsChargedBeforeItsModelIsReadable(t *testing.T) {
	t.Parallel()
	// The weights and the masked sum take two chunks each.
	const parameterCount = decision.ChunkSize/4 + 100
	f := startFixture(t, smallTopology)
	ctx, trustee := f.ctx, f.NewClient("trustee/hospital-1/trustee-1")
	f.startStudy(newStudyRequest("study", parameterCount))
	getRound := &pomonav1.GetCommittedRoundRequest{Study: "study", Round: 1}

	aborted := f.openAttempt("study", 1)
	f.reserveAttempt(aborted, f.indexes...)
	attempt := f.openAttempt("study", 2)
	checkEqual(t, "repeated attempt", f.openAttempt("study", 2), &pomonav1.AttemptID{Study: "study", Round: 1, Attempt: 2})
	checkError(t, getError(f.aggregator.ReserveAttempt(ctx, &pomonav1.ReserveAttemptRequest{Attempt: aborted})), apierror.Stale,
		"attempt 1")
	checkError(t, getError(f.aggregator.CommitAttempt(ctx, newCommitRequest(aborted, parameterCount))), apierror.Stale, "newer attempt")
	for range 2 {
		checkEqual(t, "admitted count",
			testutil.Must(patient.DecodeSet(f.reserveAttempt(attempt, f.indexes...).AdmittedPatientSet)).GetCardinality(), patientCount)
	}
	checkError(t, getError(f.aggregator.ReserveAttempt(ctx,
		&pomonav1.ReserveAttemptRequest{Attempt: attempt, PatientSet: encodeIndexes(f.indexes[1:]...)})), apierror.Conflict, "patient_set")
	f.checkBudget(0, 0, costUnits)
	release := newReleaseRequest(attempt, parameterCount)
	checkError(t, getError(trustee.GetCommittedRound(ctx, getRound)), apierror.Stale, "round 1")
	checkError(t, getError(f.aggregator.ReleaseModel(ctx, release)), apierror.Stale, "not committed")

	commit := newCommitRequest(attempt, parameterCount)
	commit.UnchargedPatientSet, commit.Mechanism = encodeIndexes(f.indexes[1]), &pomonav1.Mechanism{NoiseMultiplier: 3}
	for range 2 {
		checkEqual(t, "charged_count", testutil.Must(f.aggregator.CommitAttempt(ctx, commit)).Outcome.ChargedCount, patientCount-1)
	}
	f.checkBudget(0, computeCostUnits(3), 0)
	f.checkBudget(1, 0, 0)
	checkError(t, getError(f.aggregator.AbortAttempt(ctx, &pomonav1.AbortAttemptRequest{Attempt: attempt})), apierror.Stale, "committed")
	checkEqual(t, "trustee's view", testutil.Must(trustee.GetCommittedRound(ctx, getRound)).SealedSum,
		&pomonav1.SealedSum{UnmaskingRecord: commit.SealedSum.UnmaskingRecord, Packages: commit.SealedSum.Packages[1:]})
	checkEqual(t, "sealed_sum is intact",
		proto.Equal(testutil.Must(f.aggregator.GetCommittedRound(ctx, getRound)).SealedSum, commit.SealedSum), true)
	checkError(t, getError(f.researcher.GetModel(ctx, &pomonav1.GetModelRequest{Study: "study", Version: proto.Uint64(1)})),
		apierror.NotFound, "version 1")

	testutil.Must(f.researcher.PinModel(ctx, &pomonav1.PinModelRequest{Study: "study", Version: 0, Pinned: true}))
	for range 2 {
		checkEqual(t, "state", testutil.Must(f.aggregator.ReleaseModel(ctx, release)).Outcome.State,
			pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED)
	}
	checkEqual(t, "weights are intact",
		bytes.Equal(testutil.Must(f.researcher.GetModel(ctx, &pomonav1.GetModelRequest{Study: "study"})).Weights, release.Weights), true)
	checkEqual(t, "optimizer_state", testutil.Must(f.aggregator.GetModel(ctx,
		&pomonav1.GetModelRequest{Study: "study", MetadataOnly: true, IncludeOptimizerState: true})).OptimizerState, release.OptimizerState)
	checkEqual(t, "survivors", testutil.Must(f.operator.GetModel(ctx,
		&pomonav1.GetModelRequest{Study: "study", MetadataOnly: true, IncludeSurvivors: true})).Survivors, commit.Survivors)
	checkEqual(t, "version count", len(testutil.Must(f.hospital.ListModels(ctx, &pomonav1.ListModelsRequest{Study: "study"})).Models), 2)
	f.waitUntilSettled()
	f.checkBudget(0, computeCostUnits(3), 0)
}

// runRound releases the study's next model, charging every patient with enough budget.
func (f *fixture) runRound(study string, requestID uint64) {
	attempt := f.openAttempt(study, requestID)
	f.reserveAttempt(attempt, f.indexes...)
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, newCommitRequest(attempt, 10)))
	testutil.Must(f.aggregator.ReleaseModel(f.ctx, newReleaseRequest(attempt, 10)))
}

func TestResearcherSeesNoCountsAndOnlyOwnModels(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	ctx := f.ctx
	f.startStudy(newStudyRequest("study", 10))
	testutil.Must(f.aggregator.AbortAttempt(ctx,
		&pomonav1.AbortAttemptRequest{Attempt: f.openAttempt("study", 1), Reason: "too few clients", Detail: "2 joined"}))
	f.runRound("study", 2)

	full := testutil.Must(f.operator.ListAttempts(ctx, &pomonav1.ListAttemptsRequest{Study: "study"})).Attempts
	checkEqual(t, "operator's detail", full[0].Detail, "2 joined")
	checkEqual(
		t,
		"researcher's attempts",
		testutil.Must(f.researcher.ListAttempts(ctx, &pomonav1.ListAttemptsRequest{Study: "study"})).Attempts,
		[]*pomonav1.Outcome{
			{
				Subject:        full[0].Subject,
				State:          pomonav1.OutcomeState_OUTCOME_STATE_ABORTED,
				Reason:         "too few clients",
				OpenTimeUnixMs: full[0].OpenTimeUnixMs,
			},
			{
				Subject:        full[1].Subject,
				State:          pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED,
				ModelSha256:    full[1].ModelSha256,
				OpenTimeUnixMs: full[1].OpenTimeUnixMs,
			},
		},
	)
	checkEqual(t, "operator's spent_units",
		testutil.Must(f.operator.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: "study"})).Study.SpentUnits, []uint64{costUnits})
	pause := &pomonav1.SetStudyStateRequest{Study: "study", State: pomonav1.StudyState_STUDY_STATE_PAUSED}
	for _, study := range []*pomonav1.Study{
		testutil.Must(f.researcher.CreateStudy(ctx, newStudyRequest("study", 10))).Study,
		testutil.Must(f.researcher.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: "study"})).Study,
		testutil.Must(f.researcher.ListStudies(ctx, &pomonav1.ListStudiesRequest{})).Studies[0],
		testutil.Must(f.researcher.SetStudyState(ctx, pause)).Study,
	} {
		checkEqual(t, "researcher's spent_units", study.SpentUnits, nil)
	}
	getModel := &pomonav1.GetModelRequest{Study: "study"}
	checkEqual(t, "operator's sum_sha256 length", len(testutil.Must(f.operator.GetModel(ctx, getModel)).Model.SumSha256), 32)
	checkEqual(t, "researcher's sum_sha256", testutil.Must(f.researcher.GetModel(ctx, getModel)).Model.SumSha256, nil)
	checkEqual(t, "listed sum_sha256",
		testutil.Must(f.researcher.ListModels(ctx, &pomonav1.ListModelsRequest{Study: "study"})).Models[0].SumSha256, nil)
	checkError(t, getError(f.researcher.GetModel(ctx, &pomonav1.GetModelRequest{Study: "study", IncludeSurvivors: true})),
		apierror.PermissionDenied, "include_survivors")
	checkError(t, getError(f.researcher.GetModel(ctx, &pomonav1.GetModelRequest{Study: "study", IncludeOptimizerState: true})),
		apierror.PermissionDenied, "include_optimizer_state")

	other := f.NewClient("researcher/bob")
	for _, err := range []error{
		getError(other.GetModel(ctx, getModel)),
		getError(other.ListModels(ctx, &pomonav1.ListModelsRequest{Study: "study"})),
		getError(other.PinModel(ctx, &pomonav1.PinModelRequest{Study: "study", Version: 1, Pinned: true})),
		getError(other.ListAttempts(ctx, &pomonav1.ListAttemptsRequest{Study: "study"})),
		getError(other.SetStudyState(ctx, pause)),
	} {
		checkError(t, err, apierror.PermissionDenied, "researcher/alice")
	}
	checkError(t, getError(other.CreateStudy(ctx, newStudyRequest("study", 10))), apierror.Conflict, `"study"`)
}

func TestStudyPausesAtItsAllowanceShareOrAFailedRound(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	limited := newStudyRequest("limited", 10)
	limited.Spec.MaxAllowanceShare = 0.5
	f.startStudy(limited)
	f.runRound("limited", 1)
	checkError(t, getError(f.aggregator.OpenAttempt(f.ctx,
		&pomonav1.OpenAttemptRequest{Study: "limited", Incarnation: incarnation, RequestId: 2})), apierror.StudyNotRunning, "limited")

	f.startStudy(newStudyRequest("failing", 10))
	attempt := f.openAttempt("failing", 1)
	f.reserveAttempt(attempt, f.indexes[0])
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, newCommitRequest(attempt, 10)))
	testutil.Must(f.aggregator.FailRound(f.ctx, &pomonav1.FailRoundRequest{Attempt: attempt, Reason: "check coordinates are not zero"}))
	for _, study := range testutil.Must(f.operator.ListStudies(f.ctx, &pomonav1.ListStudiesRequest{})).Studies {
		checkEqual(t, "state of "+study.Name, study.State, pomonav1.StudyState_STUDY_STATE_PAUSED)
	}
	f.checkBudget(0, 2*costUnits, 0)
}

func TestExpiredLeaseReleasesItsHolds(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	stopRenewing := f.startStudy(newStudyRequest("study", 10))
	attempt := f.openAttempt("study", 1)
	f.reserveAttempt(attempt, f.indexes...)
	stopRenewing()
	f.waitUntilSettled()
	checkError(t, getError(f.aggregator.CommitAttempt(f.ctx, newCommitRequest(attempt, 10))), apierror.Stale, "lease expired")
	f.checkBudget(0, 0, 0)
}

func TestInvalidRoundCallsChangeNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	ctx := f.ctx
	f.startStudy(newStudyRequest("study", 10))
	attempt := f.openAttempt("study", 1)
	checkError(t, getError(f.aggregator.ReserveAttempt(ctx,
		&pomonav1.ReserveAttemptRequest{Attempt: attempt, PatientSet: encodeIndexes(f.indexes[0], 9999)})), apierror.UnknownPatient,
		"index 9999")
	f.checkBudget(0, 0, 0)
	f.reserveAttempt(attempt, f.indexes[0])

	nonFinite, otherWeights := newStudyRequest("other", 10), newStudyRequest("other", 10)
	nonFinite.Spec.ClipNorm, otherWeights.InitialWeights = math.NaN(), encodeWeights(10, 1)
	unadmitted, uncertified := newCommitRequest(attempt, 10), newCommitRequest(attempt, 10)
	unadmitted.UnchargedPatientSet, uncertified.Certificate = encodeIndexes(f.indexes[1]), nil
	unmarkedSkip := &pomonav1.AbortAttemptRequest{Attempt: attempt, Reason: evaluation.SkipReason}
	reportStalls := func(names ...string) error {
		return getError(f.aggregator.RenewLease(ctx, &pomonav1.RenewLeaseRequest{Incarnation: 1, StalledStudies: names}))
	}
	for _, testCase := range []struct {
		err            error
		expectedReason pomonav1.ErrorReason
		expectedText   string
	}{
		{getError(f.researcher.CreateStudy(ctx, nonFinite)), apierror.InvalidArgument, "clip_norm is NaN"},
		{getError(f.researcher.CreateStudy(ctx, otherWeights)), apierror.InvalidArgument, "initial_weights_sha256"},
		{getError(f.researcher.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: "other"})), apierror.NotFound, `"other"`},
		{getError(f.researcher.SetStudyState(ctx, &pomonav1.SetStudyStateRequest{Study: "study", State: 99})), apierror.InvalidArgument, "state"},
		{getError(f.aggregator.RenewLease(ctx, &pomonav1.RenewLeaseRequest{DecisionGroup: 2, Incarnation: 1})), apierror.InvalidArgument, "decision_group is 2"},
		{getError(f.aggregator.RenewLease(ctx, &pomonav1.RenewLeaseRequest{Incarnation: 1, Mode: 9})), apierror.InvalidArgument, "mode is 9"},
		{getError(f.aggregator.OpenAttempt(ctx, &pomonav1.OpenAttemptRequest{Study: "study", Incarnation: incarnation})), apierror.InvalidArgument, "request_id is 0"},
		{getError(f.aggregator.OpenAttempt(ctx, &pomonav1.OpenAttemptRequest{Study: "study", Incarnation: 1, RequestId: 2})), apierror.NotLeaseHolder, "incarnation 0x1"},
		{getError(f.aggregator.AbortAttempt(ctx, &pomonav1.AbortAttemptRequest{Attempt: attempt, Reason: string(make([]byte, 2000))})), apierror.InvalidArgument, "reason has length 2000"},
		{getError(f.aggregator.AbortAttempt(ctx, &pomonav1.AbortAttemptRequest{Attempt: attempt, SkipsRound: true})), apierror.InvalidArgument, "evaluation round"},
		{getError(f.aggregator.AbortAttempt(ctx, unmarkedSkip)), apierror.InvalidArgument, "requires skips_round"},
		{reportStalls("Invalid Name"), apierror.InvalidArgument, "Invalid Name"},
		{reportStalls(make([]string, decision.MaxStudyCount+1)...), apierror.InvalidArgument, "stalled_studies has length"},
		{getError(f.aggregator.CommitAttempt(ctx, newCommitRequest(attempt, 5))), apierror.InvalidArgument, "masked_sum has 24 bytes"},
		{getError(f.aggregator.CommitAttempt(ctx, uncertified)), apierror.InvalidArgument, "certificate has length 0"},
		{getError(f.aggregator.CommitAttempt(ctx, unadmitted)), apierror.InvalidArgument, "not admitted"},
		{getError(f.aggregator.ReleaseModel(ctx, newReleaseRequest(attempt, 11))), apierror.InvalidArgument, "shape [11]"},
	} {
		checkError(t, testCase.err, testCase.expectedReason, testCase.expectedText)
	}
	f.checkBudget(0, 0, costUnits)
}

func TestListAttemptsHonorsEachLimit(t *testing.T) {
	t.Parallel()
	const attemptCount = 12
	f := startFixture(t, smallTopology)
	f.startStudy(newStudyRequest("study", 10))
	for requestID := range uint64(attemptCount) {
		f.openAttempt("study", requestID+1)
	}
	for limit, expectedCount := range map[uint32]int{0: attemptCount, 1: 1, 8: 8, 9: 9, 13: attemptCount} {
		listed := testutil.Must(f.operator.ListAttempts(f.ctx, &pomonav1.ListAttemptsRequest{Study: "study", Limit: limit}))
		checkEqual(t, "number of attempts", len(listed.Attempts), expectedCount)
	}
}
