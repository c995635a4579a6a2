package studyplan

import (
	"math"
	"strings"
	"testing"

	"pgregory.net/rapid"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func newSpec(t *testing.T, noiseMultiplier float64) *studyspec.Spec {
	spec, err := studyspec.New(&pomonav1.StudySpec{
		Name: "test", Tensors: []*pomonav1.TensorSpec{{Name: "weight", Shape: []uint64{100}}}, InitialWeightsSha256: make([]byte, 32),
		RoundCount: 10, ClipNorm: 3, NoiseMultiplier: noiseMultiplier, MaxCohortSize: 1000, MaxAllowanceShare: 0.25, ClientCount: 12,
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1},
	})
	if err != nil {
		t.Fatal(err)
	}
	return spec
}

func TestComputeEpsilonIsNearTheBestOfAllOrders(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const delta = 1e-5
		rounds := studyspec.Rounds{Count: rapid.Uint64Range(1, 1000).Draw(t, "count")}
		rounds.NoiseMultiplier, rounds.SamplingRate = rapid.Float64Range(1, 300).Draw(t, "noiseMultiplier"), 1
		expected := math.Inf(1)
		for alpha := 2.0; alpha <= 1024; alpha++ {
			rdp := float64(rounds.Count) * alpha / (2 * rounds.NoiseMultiplier * rounds.NoiseMultiplier)
			expected = min(expected, rdp+math.Log(1-1/alpha)-math.Log(delta*alpha)/(alpha-1))
		}
		if epsilon, _, err := (Rounds{rounds}).ComputeEpsilon(delta); err != nil || epsilon < expected || epsilon > 1.001*expected {
			t.Fatalf("epsilon %v, error %v; expected %v to 0.1%% more", epsilon, err, expected)
		}
	})
}

func TestFindNoiseMultiplierReturnsTheSmallest(t *testing.T) {
	for _, settings := range []*pomonav1.StudySpec{
		{RoundCount: 100},
		{RoundCount: 100, SamplingRate: 0.01},
		{RoundCount: 100, SamplingRate: 0.01, FormatVersion: 2, Evaluation: &pomonav1.EvaluationSpec{}},
		{RoundCount: 100, FormatVersion: 2, Evaluation: &pomonav1.EvaluationSpec{NoiseMultiplier: 10}},
	} {
		found := testutil.Must(FindNoiseMultiplier(settings, 1, 1e-5))
		for _, settings.NoiseMultiplier = range []float64{found, found * 0.998} {
			epsilon, _, _ := ListRounds(&studyspec.Spec{StudySpec: studyspec.ApplyDefaults(settings)}).ComputeEpsilon(1e-5)
			if (epsilon <= 1) != (settings.NoiseMultiplier == found) {
				t.Errorf("found %v, but %v has epsilon %v", found, settings, epsilon)
			}
		}
	}
	settings := &pomonav1.StudySpec{RoundCount: 100, FormatVersion: 2, Evaluation: &pomonav1.EvaluationSpec{NoiseMultiplier: 1}}
	if _, err := FindNoiseMultiplier(settings, 1, 1e-5); err == nil || !strings.Contains(err.Error(), "evaluation.noise_multiplier 1") {
		t.Errorf("error is %v, expected one that names the evaluation's noise", err)
	}
}

func TestPlanPolicyAppliesMaxAllowanceShare(t *testing.T) {
	// A round costs just over 8/(2*10²) = 0.04, and the study may spend 0.25.
	policy, spec := &pomonav1.Policy{Delta: 1e-5, Order: 8, CapacityUnits: 1e15}, newSpec(t, 10)
	plan, err := PlanPolicy(spec, policy, 0.25)
	fitting := FindFittingNoiseMultiplier(spec.StudySpec, policy, 0.25)
	if err != nil || plan.AllowedRoundCount != 6 || fitting != 12.65 || math.Abs(plan.AllowanceShare-0.4) > 1e-9 {
		t.Fatalf("plan %+v, multiplier %v, error %v; expected 6 rounds, a share of 0.4 and 12.65", plan, fitting, err)
	}
	plan, err = PlanPolicy(newSpec(t, fitting), policy, 0.25)
	if err != nil || plan.AllowedRoundCount != 10 {
		t.Fatalf("plan %+v, error %v; expected 10 rounds", plan, err)
	}
	var forecast Forecast
	roundUnits := plan.TrainingRoundUnits
	for _, remainingUnits := range []uint64{roundUnits - 1, roundUnits, 10*roundUnits - 1, 10 * roundUnits} {
		forecast.AddPatient(plan, remainingUnits)
	}
	if expected := (Forecast{4, 1, 3}); forecast != expected {
		t.Errorf("forecast %+v, expected %+v", forecast, expected)
	}
	policy.CapacityUnits = 0
	plan, err = PlanPolicy(spec, policy, 0.25)
	if err != nil || plan.AllowedRoundCount != 0 || FindFittingNoiseMultiplier(spec.StudySpec, policy, 0.25) != 0 {
		t.Errorf("without capacity: plan %+v, error %v; expected no rounds", plan, err)
	}
}

func TestEachKindOfRoundHasItsOwnCost(t *testing.T) {
	// A training round costs 0.04, and rounds 5 and 10 cost 0.16.
	message := newSpec(t, 10).StudySpec
	message.FormatVersion, message.Evaluation = 2, &pomonav1.EvaluationSpec{Interval: 5, NoiseMultiplier: 5}
	spec := testutil.Must(studyspec.New(message))
	plan := testutil.Must(PlanPolicy(spec, &pomonav1.Policy{Delta: 1e-5, Order: 8, CapacityUnits: 1e15}, 0.3))
	if plan.AllowedRoundCount != 4 {
		t.Errorf("AllowedRoundCount is %d, expected the 4 rounds before the first evaluation", plan.AllowedRoundCount)
	}
	for name, testCase := range map[string]struct {
		rounds       Rounds
		expectedCost float64
	}{
		"all":             {ListRounds(spec), 0.64},
		"any three":       {ListRounds(spec).SelectCostliest(3, 8), 0.36},
		"none charged":    {ListChargedRounds(spec, &pomonav1.Study{CurrentRound: 1}), 0},
		"pending release": {ListChargedRounds(spec, &pomonav1.Study{CurrentRound: 5, ReleasePending: true}), 0.32},
		"one skipped":     {ListChargedRounds(spec, &pomonav1.Study{CurrentRound: 11, SkippedEvaluationCount: 1}), 0.48},
	} {
		if _, cost, err := testCase.rounds.ComputeCost(8); err != nil || math.Abs(cost-testCase.expectedCost) > 1e-9 {
			t.Errorf("%s: cost %v, error %v; expected %v", name, cost, err, testCase.expectedCost)
		}
	}
}

func TestEstimateNoiseIncludesTheDropoutMargin(t *testing.T) {
	// Of 12 clients at 4 hospitals, floor(0.7 * 9) = 6 must supply all the noise.
	expected := 10 * math.Sqrt(12.0/6) * math.Sqrt(65) / 8
	noise, err := EstimateNoise(newSpec(t, 10), 4, 500)
	if err != nil || math.Abs(noise.Deviation/expected-1) > 1e-3 || math.Abs(noise.MeanNorm/(expected*10/500)-1) > 1e-3 {
		t.Errorf("noise %+v, error %v; expected Deviation %v", noise, err, expected)
	}
}

func TestMaxDeviationBoundsEveryRoster(t *testing.T) {
	// With 10 of 12 clients at one hospital, one client must supply all the noise.
	expected := 10 * math.Sqrt(12) * math.Sqrt(65) / 8
	if noise, err := EstimateNoise(newSpec(t, 10), 4, 500); err != nil || math.Abs(noise.MaxDeviation/expected-1) > 1e-3 {
		t.Errorf("noise %+v, error %v; expected MaxDeviation %v", noise, err, expected)
	}
}
