package demo

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// runReducedDemo fails the test if the demo leaves a file.
func runReducedDemo(ctx context.Context, t *testing.T, patientCount, roundCount int, output writerFunc) (*Report, error) {
	binaryPath, directory := clustertest.BuildBinary(t), t.TempDir()
	t.Setenv("TMPDIR", directory)
	name, value, _ := strings.Cut(clustertest.RaceEnvironment, "=")
	t.Setenv(name, value)
	report, err := Run(ctx, Options{
		BinaryPath: binaryPath, PatientCount: patientCount, ClientsPerHospital: 1, RoundCount: roundCount, UploadTimeout: 5 * time.Second,
	}, output)
	if entries, readErr := os.ReadDir(directory); readErr != nil || len(entries) != 0 {
		t.Errorf("temporary directory holds %v with error %v, expected nothing", entries, readErr)
	}
	return report, err
}

type writerFunc func(text string)

func (write writerFunc) Write(data []byte) (int, error) {
	write(string(data))
	return len(data), nil
}

func TestDemoTrainsAndAudits(t *testing.T) {
	var output strings.Builder
	report, err := runReducedDemo(t.Context(), t, 100, maxRoundCount, func(text string) { output.WriteString(text) })
	if err != nil {
		t.Fatalf("%v\n%s", err, &output)
	}
	if len(report.Rounds) != maxRoundCount || report.Audit.PatientCount != 100 || report.Audit.MaxEpsilon > policyEpsilon {
		t.Fatalf("report is %+v, expected %d rounds and 100 patients within epsilon %v", report, maxRoundCount, policyEpsilon)
	}
	previousEpsilon := 0.0
	for _, round := range report.Rounds {
		if round.DeniedCount == 0 || round.ChargedCount == 0 || round.ChargedCount > round.AdmittedCount ||
			round.Epsilon <= previousEpsilon {
			t.Errorf("round is %+v, expected denials, charges within the admitted count, and epsilon above %v", round, previousEpsilon)
		}
		previousEpsilon = round.Epsilon
	}
	if !strings.Contains(output.String(), "Nobody is overspent") {
		t.Errorf("output lacks the audit:\n%s", &output)
	}
}

// The demo's model needs 56 patients for a sum that is not nearly pure noise.
func TestDemoContinuesAfterANoisyRound(t *testing.T) {
	report, err := runReducedDemo(t.Context(), t, 50, 2, func(string) {})
	if err != nil || len(report.Rounds) != 2 {
		t.Errorf("report is %+v with error %v, expected 2 rounds", report, err)
	}
}

// pausedStudyLedger has one paused study, without attempts.
type pausedStudyLedger struct {
	pomonav1connect.LedgerServiceClient
}

func (pausedStudyLedger) ListAttempts(context.Context, *pomonav1.ListAttemptsRequest) (*pomonav1.ListAttemptsResponse, error) {
	return &pomonav1.ListAttemptsResponse{}, nil
}

func (pausedStudyLedger) GetStudy(context.Context, *pomonav1.GetStudyRequest) (*pomonav1.GetStudyResponse, error) {
	return &pomonav1.GetStudyResponse{
		Study: &pomonav1.Study{State: pomonav1.StudyState_STUDY_STATE_PAUSED, StateReason: "another round would exceed max_allowance_share"},
	}, nil
}

func TestWaitForReleaseReportsAPausedStudy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		demo := &demo{operator: &client.Ledger{LedgerServiceClient: pausedStudyLedger{}}}
		_, err := demo.waitForRelease(t.Context(), "diagnosis", 2)
		testutil.RequireErrorText(t, err, "is paused: another round would exceed max_allowance_share")
	})
}

func TestCanceledDemoLeavesNothing(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := runReducedDemo(ctx, t, 100, 2, func(text string) {
		if strings.Contains(text, "held-out accuracy") {
			cancel()
		}
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected %v", err, context.Canceled)
	}
}

func TestAuditDetectsWrongBalances(t *testing.T) {
	policy := &pomonav1.Policy{Delta: 1e-5, Order: 6, CapacityUnits: 100}
	type balances = map[client.PatientIndex]uint64
	for _, testCase := range []struct {
		spent, remaining balances
		isValid          bool
	}{
		{balances{1: 100, 2: 30}, balances{1: 0, 2: 70}, true},
		{balances{1: 101}, balances{1: 0}, false},
		{balances{1: 30}, balances{1: 71}, false},
		{balances{1: 100}, balances{2: 0}, false},
		{balances{1: 30}, balances{1: 70, 2: 100}, false},
	} {
		if _, err := compareBalances(policy, testCase.spent, testCase.remaining); (err == nil) != testCase.isValid {
			t.Errorf("spent %v, remaining %v: error is %v, expected valid %v", testCase.spent, testCase.remaining, err, testCase.isValid)
		}
	}
}

func TestGradientMatchesFiniteDifferences(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	example := slices.Collect(maps.Values(generatePopulation(random, 1).people[0].recordsByHospital))[0]
	model, err := newInitialModel(random)
	if err != nil {
		t.Fatal(err)
	}
	gradient := make([]float32, model.GetParameterCount())
	viewNetwork(model.GetWeights()).computeGradient(gradient, example)

	offset := 0
	for _, tensor := range model.GetTensors() {
		// The derivative along one tensor's own gradient is that gradient's norm.
		direction := gradient[offset:][:len(tensor.Values)]
		norm := math.Sqrt(float64(computeDotProduct(direction, direction)))
		computeLoss := func(step float64) float64 {
			weights := slices.Clone(model.GetWeights())
			addScaled(weights[offset:][:len(direction)], direction, float32(step/norm))
			_, probabilities := viewNetwork(weights).computeForward(example.features)
			return -math.Log(float64(probabilities[example.diagnosis]))
		}
		const step = 1e-3
		if derivative := (computeLoss(step) - computeLoss(-step)) / (2 * step); !(math.Abs(derivative-norm) <= 0.02*norm) {
			t.Errorf("tensor %s: derivative is %v, expected %v", tensor.Name, derivative, norm)
		}
		offset += len(tensor.Values)
	}
}
