package dashboard

import (
	"crypto/sha256"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	// A round reserves at the first multiplier, and is charged a quarter of that cost at the second.
	reservedNoiseMultiplier, chargedNoiseMultiplier = 20, 40
	// lifetimeRoundCount rounds exceed a patient's allowance.
	lifetimeRoundCount = 1_000_000
	studyPeriod        = time.Minute
)

// ledgerFixture acts as the operator and the aggregator of one study on a real ledger.
type ledgerFixture struct {
	t                 *testing.T
	admin, aggregator pomonav1connect.LedgerServiceClient
	address           string
	weights           []byte
	patientCount      int
	// roundCount is that of the next study.
	roundCount uint64
	cluster    *ledgertest.Cluster
}

func startLedgerFixture(t *testing.T) *ledgerFixture {
	cluster := ledgertest.Start(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 2, DecisionGroupCount: 1})
	model := testutil.Must(client.NewModel([]client.Tensor{{Name: "weights", Shape: []int{4}}}))
	return &ledgerFixture{
		t: t, admin: cluster.NewClient("operator/admin"), aggregator: cluster.NewClient("aggregator/first"),
		address: cluster.Addresses[0], weights: model.EncodeSafetensors(), roundCount: lifetimeRoundCount, cluster: cluster,
	}
}

func makeToken(number int) patient.Token { return sha256.Sum256([]byte(strconv.Itoa(number))) }

func (fixture *ledgerFixture) collectSnapshot() *snapshot {
	return newCollector(fixture.admin, operator).collectSnapshot(fixture.t.Context())
}

func (fixture *ledgerFixture) createPolicy(name string) *pomonav1.Policy {
	return testutil.Must(fixture.admin.CreatePolicy(fixture.t.Context(), &pomonav1.CreatePolicyRequest{
		Name: name, Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-8, MaxAllowanceShare: 1,
	})).Policy
}

func (fixture *ledgerFixture) enrollPatients(policy *pomonav1.Policy, count int, remainingUnits uint64) []uint32 {
	request := &pomonav1.EnrollPatientsRequest{Policy: policy.Name}
	for range count {
		token := makeToken(fixture.patientCount)
		fixture.patientCount++
		request.Tokens = append(request.Tokens, token[:]...)
		request.PriorSpendUnits = append(request.PriorSpendUnits, policy.CapacityUnits-remainingUnits)
	}
	return testutil.Must(fixture.admin.EnrollPatients(fixture.t.Context(), request)).PatientIndexes
}

func (fixture *ledgerFixture) createStudy() {
	fixture.createNamedStudy("heart", reservedNoiseMultiplier)
}

func (fixture *ledgerFixture) createNamedStudy(name string, noiseMultiplier float64) {
	hash := sha256.Sum256(fixture.weights)
	spec := &pomonav1.StudySpec{
		Name: name, Tensors: []*pomonav1.TensorSpec{{Name: "weights", Shape: []uint64{4}}},
		InitialWeightsSha256: hash[:], RoundCount: fixture.roundCount, ClipNorm: 1, NoiseMultiplier: noiseMultiplier,
		MaxCohortSize: 1000, MaxAllowanceShare: 1, ClientCount: 10, Period: durationpb.New(studyPeriod),
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 0.1},
	}
	request := &pomonav1.CreateStudyRequest{InitialWeights: fixture.weights, Spec: spec, AllowNoisyRounds: name != "heart", MaxDeniedFraction: 1}
	testutil.Must(fixture.admin.CreateStudy(fixture.t.Context(), request))
}

func (fixture *ledgerFixture) runRound(indexes []uint32) *pomonav1.Outcome {
	return fixture.runStudyRound("heart", chargedNoiseMultiplier, indexes)
}

// runStudyRound returns the outcome of a round once it is released and the shards have settled it.
func (fixture *ledgerFixture) runStudyRound(study string, noiseMultiplier float64, indexes []uint32) *pomonav1.Outcome {
	ctx, ledger, hash := fixture.t.Context(), fixture.aggregator, sha256.Sum256(fixture.weights)
	testutil.Must(ledger.RenewLease(ctx, &pomonav1.RenewLeaseRequest{Incarnation: 1, Address: fixture.address}))
	opening := &pomonav1.OpenAttemptRequest{Study: study, Incarnation: 1, RequestId: 1, Slot: 1}
	attempt := testutil.Must(ledger.OpenAttempt(ctx, opening)).Attempt
	testutil.Must(ledger.ReserveAttempt(ctx, &pomonav1.ReserveAttemptRequest{
		Attempt: attempt, PatientSet: patient.EncodeSet(patient.NewSet(indexes...)),
	}))
	outcome := testutil.Must(ledger.CommitAttempt(ctx, &pomonav1.CommitAttemptRequest{
		Attempt: attempt, Certificate: &pomonav1.SurvivorCertificate{Digest: []byte("digest")},
		Mechanism:         &pomonav1.Mechanism{NoiseMultiplier: noiseMultiplier},
		RosterClientCount: 1, Survivors: []string{"hospital-0/a"},
		SealedSum: &pomonav1.SealedSum{
			MaskedSum: make([]byte, 20), UnmaskingRecord: []byte("record"),
			Packages: []*pomonav1.TrusteePackage{{Trustee: "trustee-0", Package: []byte("package")}},
		},
	})).Outcome
	release := &pomonav1.ReleaseModelRequest{Attempt: attempt, Weights: fixture.weights, SumSha256: hash[:]}
	testutil.Must(ledger.ReleaseModel(ctx, release))
	testutil.WaitUntil(fixture.t, "the round is settled", func() bool {
		var reservationCount uint64
		for _, group := range testutil.Must(fixture.admin.GetStatus(ctx, &pomonav1.GetStatusRequest{})).Groups {
			reservationCount += group.ReservationCount
		}
		return reservationCount == 0
	})
	return outcome
}

func TestExhaustedCountEqualsTheLedgersDenials(t *testing.T) {
	t.Parallel()
	fixture := startLedgerFixture(t)
	policy := fixture.createPolicy("standard")
	reservedUnits := testutil.Must(accounting.ComputeCostUnits(reservedNoiseMultiplier, 1, int(policy.Order)))
	var indexes []uint32
	for _, units := range []uint64{0, 1, reservedUnits - 1, 2 * reservedUnits, policy.CapacityUnits} {
		indexes = append(indexes, fixture.enrollPatients(policy, 100, units)...)
	}
	checkCounts := func(description string, expectedCounts ...uint64) {
		t.Helper()
		total := fixture.collectSnapshot().Allowance[0]
		counts := []uint64{total.PatientCount, total.ExhaustedCount, total.NearlyExhaustedCount, total.WithdrawnCount}
		checkEqual(t, "all, exhausted, nearly exhausted and withdrawn patients "+description, counts, expectedCounts)
	}
	fixture.createStudy()
	checkCounts("before the first round", 500, 300, 100, 0)
	outcome := fixture.runRound(indexes)
	checkCounts("after a round", 500, outcome.NamedCount-outcome.AdmittedCount, 100, 0)
	checkEqual(t, "charged rounds", fixture.collectSnapshot().Studies[0].ChargedRoundCount, 1)

	request := &pomonav1.SetStudyStateRequest{Study: "heart", State: pomonav1.StudyState_STUDY_STATE_STOPPED}
	testutil.Must(fixture.admin.SetStudyState(t.Context(), request))
	checkCounts("while no study runs", 500, 300, 100, 0)
	for _, number := range []int{0, 300, 400} {
		token := makeToken(number)
		testutil.Must(fixture.admin.WithdrawConsent(t.Context(), &pomonav1.WithdrawConsentRequest{Token: token[:]}))
	}
	checkCounts("after withdrawals", 500, 299, 99, 3)
}

func TestUnapprovedAndStoppedStudiesChangeNoCountOrForecast(t *testing.T) {
	t.Parallel()
	fixture := startLedgerFixture(t)
	policy := fixture.createPolicy("standard")
	reservedUnits := testutil.Must(accounting.ComputeCostUnits(reservedNoiseMultiplier, 1, int(policy.Order)))
	indexes := append(fixture.enrollPatients(policy, 100, reservedUnits-1), fixture.enrollPatients(policy, 100, policy.CapacityUnits)...)
	fixture.createStudy()
	outcome := fixture.runRound(indexes)
	expected := fixture.collectSnapshot().Allowance[0]
	checkEqual(t, "exhausted patients", expected.ExhaustedCount, outcome.NamedCount-outcome.AdmittedCount)

	fixture.createNamedStudy("cheap", 10*reservedNoiseMultiplier)
	checkEqual(t, "allowance with an unapproved study", fixture.collectSnapshot().Allowance[0], expected)
	for name, state := range map[string]pomonav1.StudyState{
		"heart": pomonav1.StudyState_STUDY_STATE_PAUSED, "cheap": pomonav1.StudyState_STUDY_STATE_STOPPED,
	} {
		testutil.Must(fixture.admin.SetStudyState(t.Context(), &pomonav1.SetStudyStateRequest{Study: name, State: state}))
	}
	checkEqual(t, "exhausted patients with a stopped study", fixture.collectSnapshot().Allowance[0].ExhaustedCount, expected.ExhaustedCount)
}

func TestEndedStudiesWithReleasesChangeNoCountOrForecast(t *testing.T) {
	t.Parallel()
	fixture := startLedgerFixture(t)
	policy := fixture.createPolicy("standard")
	reservedUnits := testutil.Must(accounting.ComputeCostUnits(reservedNoiseMultiplier, 1, int(policy.Order)))
	indexes := append(fixture.enrollPatients(policy, 20, reservedUnits-1), fixture.enrollPatients(policy, 100, policy.CapacityUnits)...)
	// Their rounds cost a quarter of that of the running study, so the first 20 patients can still pay for one.
	for name, roundCount := range map[string]uint64{"complete": 1, "stopped": 10} {
		fixture.roundCount = roundCount
		fixture.createNamedStudy(name, 2*reservedNoiseMultiplier)
		checkEqual(t, "patients of study "+name, fixture.runStudyRound(name, 2*chargedNoiseMultiplier, indexes).ChargedCount, 120)
	}
	testutil.Must(fixture.admin.SetStudyState(t.Context(),
		&pomonav1.SetStudyStateRequest{Study: "stopped", State: pomonav1.StudyState_STUDY_STATE_STOPPED}))
	checkEqual(t, "forecast without a running study", fixture.collectSnapshot().Allowance[0].Forecast, []forecastRow{})

	fixture.roundCount = lifetimeRoundCount
	fixture.createNamedStudy("unapproved", 2*reservedNoiseMultiplier)
	fixture.createStudy()
	outcome := fixture.runRound(indexes)
	total := fixture.collectSnapshot().Allowance[0]
	checkEqual(t, "exhausted and denied patients", []uint64{total.ExhaustedCount, outcome.NamedCount - outcome.AdmittedCount}, []uint64{20, 20})
	token := makeToken(60)
	median := testutil.Must(fixture.admin.GetBudget(t.Context(), &pomonav1.GetBudgetRequest{Token: token[:]}))
	expectedSeconds := float64(median.RemainingUnits) / float64(outcome.CostUnits[0]) * studyPeriod.Seconds()
	if seconds := *total.Forecast[1].AverageSeconds; seconds > expectedSeconds || seconds < 0.98*expectedSeconds {
		t.Errorf("forecast is %g s, expected 98 to 100%% of %g s", seconds, expectedSeconds)
	}
}

func TestForecastUsesEachPolicysOwnCharges(t *testing.T) {
	t.Parallel()
	fixture := startLedgerFixture(t)
	small, large, unused := fixture.createPolicy("small"), fixture.createPolicy("large"), fixture.createPolicy("unused")
	cohort := fixture.enrollPatients(small, 100, small.CapacityUnits)
	cohort = append(cohort, fixture.enrollPatients(large, 1000, large.CapacityUnits)[:50]...)
	fixture.enrollPatients(unused, 400, unused.CapacityUnits)
	fixture.createStudy()
	chargedUnits := fixture.runRound(cohort).CostUnits[0]
	lifetimeSeconds := float64(small.CapacityUnits) / float64(chargedUnits) * studyPeriod.Seconds()

	allowance := fixture.collectSnapshot().Allowance
	for index, expectedSeconds := range []float64{lifetimeSeconds, 20 * lifetimeSeconds} {
		// The forecast rounds a balance down by up to 1%, and keeps back one reservation.
		seconds := *allowance[index].Forecast[1].AverageSeconds
		if seconds > expectedSeconds || seconds < 0.98*expectedSeconds {
			t.Errorf("policy %d: forecast is %g s, expected 98 to 100%% of %g s", index, seconds, expectedSeconds)
		}
	}
	checkEqual(t, "forecast of a policy without charges", allowance[2].Forecast, []forecastRow{})
}

func TestNextStepLeadsToTheFirstModel(t *testing.T) {
	t.Parallel()
	fixture := startLedgerFixture(t)
	checkNextStep := func(expectedCommand string) {
		t.Helper()
		if step := fixture.collectSnapshot().NextStep; step == nil || !strings.Contains(step.Command, expectedCommand) {
			t.Errorf("next step is %+v, expected the command %q", step, expectedCommand)
		}
	}
	checkNextStep("policy create")
	policy := fixture.createPolicy("standard")
	checkNextStep("patients import")
	indexes := fixture.enrollPatients(policy, 10, policy.CapacityUnits)
	checkNextStep("study create")
	fixture.createStudy()
	checkNextStep("agent approve")
	fixture.runRound(indexes)
	checkEqual(t, "next step after the first model", fixture.collectSnapshot().NextStep, nil)
}
