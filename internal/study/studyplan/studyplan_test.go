package studyplan

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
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
		rounds := Rounds{rapid.Uint64Range(1, 1000).Draw(t, "count"), rapid.Float64Range(1, 300).Draw(t, "noiseMultiplier"), 1}
		expected := math.Inf(1)
		for alpha := 2.0; alpha <= 1024; alpha++ {
			rdp := float64(rounds.Count) * alpha / (2 * rounds.NoiseMultiplier * rounds.NoiseMultiplier)
			expected = min(expected, rdp+math.Log(1-1/alpha)-math.Log(delta*alpha)/(alpha-1))
		}
		if epsilon, _, err := rounds.ComputeEpsilon(delta); err != nil || epsilon < expected || epsilon > 1.001*expected {
			t.Fatalf("epsilon %v, error %v; expected %v to 0.1%% more", epsilon, err, expected)
		}
	})
}

func TestFindNoiseMultiplierReturnsTheSmallest(t *testing.T) {
	for _, samplingRate := range []float64{1, 0.01} {
		rounds := Rounds{Count: 100, SamplingRate: samplingRate}
		found, err := rounds.FindNoiseMultiplier(1, 1e-5)
		if err != nil {
			t.Fatal(err)
		}
		for _, rounds.NoiseMultiplier = range []float64{found, found * 0.998} {
			if epsilon, _, _ := rounds.ComputeEpsilon(1e-5); (epsilon <= 1) != (rounds.NoiseMultiplier == found) {
				t.Errorf("found %v, but %+v has epsilon %v", found, rounds, epsilon)
			}
		}
	}
}

func TestPlanPolicyAppliesMaxAllowanceShare(t *testing.T) {
	// A round costs just over 8/(2*10²) = 0.04, and the study may spend 0.25.
	policy := &pomonav1.Policy{Delta: 1e-5, Order: 8, CapacityUnits: 1e15}
	plan, err := PlanPolicy(GetRounds(newSpec(t, 10)), policy, 0.25)
	if err != nil || plan.AllowedRoundCount != 6 || plan.MinNoiseMultiplier != 12.65 || math.Abs(plan.AllowanceShare-0.4) > 1e-9 {
		t.Fatalf("plan %+v, error %v; expected 6 rounds, 12.65 and a share of 0.4", plan, err)
	}
	plan, err = PlanPolicy(GetRounds(newSpec(t, plan.MinNoiseMultiplier)), policy, 0.25)
	if err != nil || plan.AllowedRoundCount != 10 {
		t.Fatalf("plan %+v, error %v; expected 10 rounds", plan, err)
	}
	var forecast Forecast
	for _, remainingUnits := range []uint64{plan.RoundCostUnits - 1, plan.RoundCostUnits, 10*plan.RoundCostUnits - 1, 10 * plan.RoundCostUnits} {
		forecast.AddPatient(plan, 10, remainingUnits)
	}
	if expected := (Forecast{4, 1, 3}); forecast != expected {
		t.Errorf("forecast %+v, expected %+v", forecast, expected)
	}
	policy.CapacityUnits = 0
	plan, err = PlanPolicy(GetRounds(newSpec(t, 10)), policy, 0.25)
	if err != nil || plan.AllowedRoundCount != 0 || plan.MinNoiseMultiplier != 0 {
		t.Errorf("without capacity: plan %+v, error %v; expected no rounds", plan, err)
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
