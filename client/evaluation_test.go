package client_test

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// evaluateByPosition gives every fifth patient the label 1, a high score and a clipped gradient. Every other patient is in
// the group "F".
func evaluateByPosition(ctx context.Context, _ *client.Model, update *client.Update) error {
	return update.AddEvaluatedPatients(ctx, func(_ context.Context, patient client.PatientIndex) (client.EvaluatedPatient, error) {
		position := slices.Index(update.GetAdmittedPatients(), patient)
		evaluated := client.EvaluatedPatient{
			Rows: []client.EvaluationRow{{Loss: -1, Prediction: 0.01}}, GradientNorm: new(0.5),
			Groups: map[string]string{"sex": []string{"F", "M"}[position%2]},
		}
		if position%5 == 0 {
			evaluated.Rows[0].Label, evaluated.Rows[0].Prediction, evaluated.GradientNorm = 1, 0.46, new(2.0)
		}
		return evaluated, nil
	})
}

// testEvaluationSum runs a sampled study whose evaluations are longer than its model, unsampled, and costlier than its
// training rounds.
func (cluster testCluster) testEvaluationSum(t *testing.T) {
	const name, noiseMultiplier, patientCount = "own-sum", 0.05, hospitalCount * patientsPerHospital
	study := cluster.submitAsResearcher(t, &pomonav1.StudySpec{
		Name: name, RoundCount: 3, SamplingRate: 0.5,
		Evaluation: &pomonav1.EvaluationSpec{
			Interval: 2, NoiseMultiplier: noiseMultiplier, GroupBy: []*pomonav1.GroupAttribute{{Attribute: "sex", Values: []string{"F", "M"}}},
		},
	})
	study.runParticipants(func(ctx context.Context, participant participant) error {
		return participant.agent.Run(ctx, study.approval, participant.patients, addUnitGradients,
			client.WithEvaluator(participant.patients, evaluateByPosition), client.WithTiming(client.Timing{TrainingTime: 5 * time.Second}))
	})

	// With 5 of the 3 required clients outside one hospital, the noise's variance is 5/3 of the minimum.
	policy := testutil.Must(cluster.operator.ListPolicies(t.Context(), &pomonav1.ListPoliciesRequest{})).Policies[0]
	var costs []float64
	for _, outcome := range testutil.Must(cluster.operator.ListAttempts(t.Context(), &pomonav1.ListAttemptsRequest{Study: name})).Attempts {
		if outcome.GetModelSha256() != nil {
			multiplier, samplingRate := 0.2, 0.5
			if outcome.GetEvaluation() != nil {
				multiplier, samplingRate = noiseMultiplier, 1
			}
			expected := testutil.Must(accounting.ComputeCostUnits(multiplier*math.Sqrt(5.0/3), samplingRate, int(policy.Order)))
			costs = append(costs, float64(outcome.CostUnits[0])/float64(expected))
		}
	}
	if len(costs) != 3 || slices.Min(costs) < 0.999 || slices.Max(costs) > 1 {
		t.Errorf("the rounds' costs are %v of their mechanisms', expected 1 for each of three", costs)
	}

	report := testutil.Must(study.researcher.FetchEvaluationReport(t.Context(), name, 2))
	for _, group := range report.Groups {
		figures, expectedCount := group.Figures, patientCount/map[string]float64{"": 1, "sex": 2}[group.Attribute]
		for expected, estimate := range map[float64]*pomonav1.Estimate{
			expectedCount: figures.PatientCount, -1: figures.Loss, 0.8: figures.Accuracy, 1: figures.Auroc, 0.5: figures.Calibration,
			0.1: figures.PredictedRisk, 0.2: figures.ClippedFraction,
		} {
			if math.Abs(estimate.Value-expected) > 0.12*math.Abs(expected) || estimate.Upper-estimate.Lower > 0.3*math.Abs(expected) {
				t.Errorf("group %q: an estimate is %v, expected %v", group.Value, estimate, expected)
			}
		}
	}
	if len(report.Groups) != 3 || len(report.Groups[2].PositiveCounts)+1 != len(report.ScoreBinEdges) {
		t.Errorf("the report has %d groups and %d edges, expected 3 with histograms", len(report.Groups), len(report.ScoreBinEdges))
	}

	// The study retains one version, so only the pin keeps version 2.
	testutil.Must(study.researcher.PinModel(t.Context(), &pomonav1.PinModelRequest{Study: name, Version: 2}))
	for version, expectedText := range map[uint64]string{2: "no longer retained", 3: "has no evaluation report"} {
		if _, err := study.researcher.FetchEvaluationReport(t.Context(), name, version); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("version %d: error is %v, expected %q", version, err, expectedText)
		}
	}
}

func (cluster testCluster) testCostlyEvaluation(t *testing.T) {
	model := testutil.Must(client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{1}}}))
	_, err := cluster.openLedger(t, "researcher").SubmitStudy(t.Context(), &pomonav1.StudySpec{
		Name: "costly", RoundCount: 2, ClipNorm: 1, NoiseMultiplier: 10, MaxCohortSize: 100, ClientCount: hospitalCount,
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1}, Evaluation: &pomonav1.EvaluationSpec{NoiseMultiplier: 0.001},
	}, model)
	if err == nil || !strings.Contains(err.Error(), "evaluation.noise_multiplier is 0.001: one release exceeds") {
		t.Errorf("error is %v, expected a refusal of an evaluation that exceeds every ceiling", err)
	}
}
