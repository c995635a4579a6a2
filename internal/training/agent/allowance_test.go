package agent

import (
	"context"
	"fmt"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/account"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// policyLedger gives every patient a capacity of 1.8, and never decides an attempt. At its order, the fixture's
// study reserves 1 for a round, which costs at least 2/3.
type policyLedger struct{}

func (policyLedger) ListPolicies(
	context.Context, *pomonav1.ListPoliciesRequest,
) (*pomonav1.ListPoliciesResponse, error) {
	policy := &pomonav1.Policy{Epsilon: 20, Delta: 1e-5, Order: 2, CapacityUnits: 1.8e15}
	return &pomonav1.ListPoliciesResponse{Policies: []*pomonav1.Policy{policy}}, nil
}

func (policyLedger) GetPatientPolicies(
	_ context.Context, request *pomonav1.GetPatientPoliciesRequest,
) (*pomonav1.GetPatientPoliciesResponse, error) {
	indexes := patient.OpenPackedSet(request.PatientSet).Unpack().ToArray()
	return &pomonav1.GetPatientPoliciesResponse{PatientIndexes: indexes, PolicyIds: make([]byte, len(indexes))}, nil
}

func (policyLedger) GetUploadCharge(
	context.Context, *pomonav1.GetUploadChargeRequest,
) (*pomonav1.GetUploadChargeResponse, error) {
	return &pomonav1.GetUploadChargeResponse{State: pomonav1.ChargeState_CHARGE_STATE_PENDING}, nil
}

// Only the announcement's last_commit can leave the allowance for round 2.
func TestAccountOverridesAdmission(t *testing.T) {
	fixture, directory := newFixture(t, 1), t.TempDir()+"/account"
	fixture.Ledger = policyLedger{}
	fixture.editRound = func(context *secagg.Context, _ *secagg.RosterEntry) {
		context.Round = fixture.announcement.Attempt.Round
	}
	for position, expected := range [][]patient.Index{{2}, {2}, {}} {
		// The third join repeats round 2, which is the study's last.
		previousRound := min(position, 1)
		fixture.announcement.Attempt.Round = uint64(previousRound + 1)
		fixture.announcement.Model.Version = uint64(previousRound)
		fixture.announcement.LastCommit = &pomonav1.CommitSummary{
			Round: uint64(previousRound), Attempt: 1, CostUnits: []uint64{0}, SurvivorMask: []byte{0xf},
		}
		agent := fixture.newAgent("agent")
		mustSucceed(t, agent.openAccount(Options{AccountDirectory: directory}))
		update, err := fixture.joinAttempt(agent, 2)
		mustSucceed(t, err)
		if admitted := update.GetAdmittedPatients(); !slices.Equal(admitted, expected) {
			t.Errorf("join %d admitted %v, expected %v", position+1, admitted, expected)
		}
		agent.Close()
	}
}

// The account has the allowance for one worst case, which the failed attempts must not use.
func TestStrictAccountDoesNotPayForUnsealedUpdate(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.Ledger = policyLedger{}
	study := fixture.openStudy()
	expectError(t, study.agent.openAccount(Options{IsAccountStrict: true}), "are both set")
	mustSucceed(t, study.agent.openAccount(Options{AccountDirectory: t.TempDir() + "/account", IsAccountStrict: true}))
	for round := range uint64(2) {
		fixture.announceRound(study, round+1, nil)
		attempt, err := study.AwaitAttempt(t.Context())
		mustSucceed(t, err)
		expectError(t, attempt.ContributeUpdate(t.Context(), []patient.Index{2}, func(_ context.Context, _ *model.Model, update *Update) error {
			return fmt.Errorf("admitted %v", update.GetAdmittedPatients())
		}), "admitted [2]")
	}
}

// The first update is abandoned for the next attempt, and the second with its Study.
func TestStrictAccountDoesNotPayForStagedDropout(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.Ledger = policyLedger{}
	fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.RoundCount = 3 })
	study := fixture.openStudy()
	mustSucceed(t, study.agent.openAccount(Options{AccountDirectory: t.TempDir() + "/account", IsAccountStrict: true}))
	var updates []*Update
	for round := uint64(1); round <= 3; round++ {
		if round == 3 {
			previous := study
			study = testutil.Must(study.agent.OpenStudy(t.Context(), testStudyName, fixture.spec.Hash))
			previous.Close()
		}
		fixture.announceRound(study, round, nil)
		update := testutil.Must(testutil.Must(study.AwaitAttempt(t.Context())).Join(t.Context(), []patient.Index{2}))
		if updates = append(updates, update); len(update.GetAdmittedPatients()) != 1 {
			t.Fatalf("round %d admitted %v, expected [2]", round, update.GetAdmittedPatients())
		}
	}
	for position, update := range updates {
		if _, err := update.Seal(t.Context(), nil); (err == nil) != (position == 2) {
			t.Errorf("Seal of round %d returned %v, expected success only in round 3", position+1, err)
		}
	}
	study.Close()
	if selected := testutil.Must(updates[0].attempt.omitExhaustedPatients(t.Context(), []patient.Index{2})); len(selected) > 0 {
		t.Error("Close released the hold of a sealed update")
	}
}

// hasHoldAfterJoin reports whether a strict account still holds a patient's allowance after Join and then runStage.
func hasHoldAfterJoin(t *testing.T, samplingRate float64, runStage func(*Update)) bool {
	fixture := newFixture(t, samplingRate)
	fixture.Ledger = policyLedger{}
	agent := fixture.newAgent("a")
	mustSucceed(t, agent.openAccount(Options{AccountDirectory: t.TempDir() + "/account", IsAccountStrict: true}))
	update := testutil.Must(fixture.joinAttempt(agent, 2))
	runStage(update)
	return len(testutil.Must(update.attempt.omitExhaustedPatients(t.Context(), []patient.Index{2}))) == 0
}

func TestFailedTrainReleasesAStrictHold(t *testing.T) {
	trainer := func(context.Context, *model.Model, *Update) error { return context.Canceled }
	if hasHoldAfterJoin(t, 1, func(update *Update) { expectError(t, update.Train(t.Context(), nil, trainer), "canceled") }) {
		t.Error("the account has the hold after Train failed")
	}
}

func TestStrictAccountDoesNotPayForExitBeforeSeal(t *testing.T) {
	fixture, options := newFixture(t, 1), Options{AccountDirectory: t.TempDir() + "/account", IsAccountStrict: true}
	fixture.Ledger = policyLedger{}
	var admitted []patient.Index
	for range 2 {
		agent := fixture.newAgent("a")
		mustSucceed(t, agent.openAccount(options))
		admitted = testutil.Must(fixture.joinAttempt(agent, 2)).GetAdmittedPatients()
		agent.Close()
		fixture.announcement.Attempt.Round++
		fixture.announcement.Model.Version++
	}
	if len(admitted) == 0 {
		t.Error("the first agent's unmasked update has used the allowance")
	}
}

// abortingLedger reports every attempt as uncharged.
type abortingLedger struct{ policyLedger }

func (abortingLedger) GetUploadCharge(context.Context, *pomonav1.GetUploadChargeRequest) (*pomonav1.GetUploadChargeResponse, error) {
	return &pomonav1.GetUploadChargeResponse{State: pomonav1.ChargeState_CHARGE_STATE_UNCHARGED}, nil
}

func makeOtherAttempt() account.Attempt {
	return account.Attempt{ID: &pomonav1.AttemptID{Study: "other", Round: 1, Attempt: 1}, NoiseMultiplier: 1, SamplingRate: 1}
}

func TestStrictAccountPaysOnlyForAMaskedUpdateThatAnotherStudySettles(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		fixture := newFixture(t, 1)
		fixture.Ledger = abortingLedger{}
		agent := fixture.newAgent("a")
		mustSucceed(t, agent.openAccount(Options{AccountDirectory: t.TempDir() + "/account", IsAccountStrict: true}))
		update := testutil.Must(fixture.joinAttempt(agent, 2))
		if isSealed {
			testutil.Must(update.Seal(t.Context(), nil))
		}
		if selected := testutil.Must(agent.account.SelectPatients(t.Context(), makeOtherAttempt(), []patient.Index{2})); (len(selected) == 0) != isSealed {
			t.Errorf("another study selects %v after an update with isSealed %t, expected the patient only if that is false", selected, isSealed)
		}
		if !isSealed {
			_, err := update.Seal(t.Context(), nil)
			expectError(t, err, "has released the hold")
		}
	}
}

func TestCanceledSampledTrainReleasesAStrictHold(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if hasHoldAfterJoin(t, 0.99, func(update *Update) { expectError(t, update.Train(ctx, nil, waitForDeadline), "canceled") }) {
		t.Error("the account has the hold after Train was canceled")
	}
}

// Both joins name patient 2, who has one round left in the strict account, and the ledger admits them to both.
func TestStrictAccountOmitsNoAdmittedPatient(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.Ledger = policyLedger{}
	agent, patients := fixture.newAgent("a"), []patient.Index{2, 4}
	mustSucceed(t, agent.openAccount(Options{AccountDirectory: t.TempDir() + "/account", IsAccountStrict: true}))
	fixture.editRound = func(*secagg.Context, *secagg.RosterEntry) {
		selected := testutil.Must(agent.account.SelectPatients(t.Context(), makeOtherAttempt(), patients[:1]))
		testutil.Must(agent.account.HoldAllowance(makeOtherAttempt(), account.Admission{Patients: selected, MaxNoiseMultiplier: 2}))
	}
	_, err := fixture.joinAttempt(agent, patients...)
	expectError(t, err, "allows 1 of 2 admitted patients")
	if admitted := testutil.Must(fixture.joinAttempt(agent, patients...)).GetAdmittedPatients(); !slices.Equal(admitted, patients[1:]) {
		t.Errorf("the next join admitted %v, expected %v", admitted, patients[1:])
	}
	if join := fixture.lastJoin.Load(); join.GetHeldPatientCount() != 1 || join.GetPostponedPatientCount() != 1 {
		t.Errorf("the join is {%v}, expected one postponed patient, who is held", join)
	}
}

// mergeLedger reports patient 4 as a duplicate of patient 2, and fails the lookup for every shard but the first.
type mergeLedger struct{ policyLedger }

func (ledger mergeLedger) GetPatientPolicies(
	ctx context.Context, request *pomonav1.GetPatientPoliciesRequest,
) (*pomonav1.GetPatientPoliciesResponse, error) {
	if request.Shard != 0 {
		return nil, apierror.New(apierror.PermissionDenied, "shard %d does not answer", request.Shard)
	}
	response, err := ledger.policyLedger.GetPatientPolicies(ctx, request)
	response.DuplicateIndexes, response.KeptIndexes = []patient.Index{4}, []patient.Index{2}
	return response, err
}

func TestJoinPostponesAnUncheckedPatientButNoDuplicate(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.Ledger = mergeLedger{}
	agent := fixture.newAgent("a")
	mustSucceed(t, agent.openAccount(Options{AccountDirectory: t.TempDir() + "/account"}))
	update := testutil.Must(fixture.joinAttempt(agent, 2, 4, patient.MakeIndex(1, 0)))
	if join := fixture.lastJoin.Load(); !slices.Equal(update.GetAdmittedPatients(), []patient.Index{2}) ||
		join.GetPostponedPatientCount() != 1 || join.GetHeldPatientCount() != 0 {
		t.Errorf("the join is {%v} and admitted %v, expected patient 2, and one postponed patient who is not held", join, update.GetAdmittedPatients())
	}
}
