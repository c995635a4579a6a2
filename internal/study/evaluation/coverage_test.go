package evaluation_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/privacy/noise"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyplan"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// These tests repeat a round with the agents' own clipping, encoding and noise, and count how often each interval covers the
// value that is computed from the rows directly.

var (
	repeatCount  = flag.Int("repeats", 300, "rounds of each coverage test")
	diabetesPath = flag.String("diabetes", "", "path of diabetic_data.csv.gz of the UCI dataset 296, to replace the synthetic patients")
)

const (
	testPatientCount = 14_000
	testClipNorm     = 1
	// Of 300 repeats, a right interval covers less than minCoverage with probability 2e-7.
	minCoverage = 0.87
	// minMeanCoverage is for all figures of a test together.
	minMeanCoverage = 0.92
)

func loadPatients(t *testing.T) []evaluation.Patient {
	if *diabetesPath != "" {
		return loadDiabetesPatients(t, *diabetesPath)
	}
	// The outcome has a prevalence of about 7%, and the model has an AUROC of about 0.66 and understates the risk.
	random, patients := rand.New(rand.NewPCG(1, 2)), make([]evaluation.Patient, testPatientCount)
	for index := range patients {
		patient := &patients[index]
		patient.Groups, patient.GradientNorm = map[string]string{"sex": []string{"Female", "Male"}[index%2]}, new(random.ExpFloat64())
		for range 1 + index%3 {
			logit := 0.6*random.NormFloat64() - 2.7
			patient.Rows = append(patient.Rows, newRow(logit-0.2, random.Float64() < computeSigmoid(logit)))
		}
	}
	return patients
}

func computeSigmoid(logit float64) float64 { return 1 / (1 + math.Exp(-logit)) }

func newRow(logit float64, isPositive bool) evaluation.Row {
	if isPositive {
		return evaluation.Row{Loss: float32(-math.Log(computeSigmoid(logit))), Label: 1, Prediction: float32(computeSigmoid(logit))}
	}
	return evaluation.Row{Loss: float32(-math.Log(computeSigmoid(-logit))), Prediction: float32(computeSigmoid(logit))}
}

// computeExactFigures uses no bins, and nothing of the package.
func computeExactFigures(patients []evaluation.Patient, maxLoss float64) map[string]float64 {
	type weightedRow struct {
		evaluation.Row
		weight float64
	}
	var rows []weightedRow
	sums, patientCount := map[string]float64{}, float64(len(patients))
	for _, patient := range patients {
		var loss float64
		for _, row := range patient.Rows {
			weight := 1 / float64(len(patient.Rows))
			rows, loss = append(rows, weightedRow{row, weight}), loss+weight*float64(row.Loss)
			sums["observed_risk"] += weight * float64(row.Label)
			sums["predicted_risk"] += weight * float64(row.Prediction)
			if (row.Prediction > 0.5) == (row.Label == 1) {
				sums["accuracy"] += weight
			}
		}
		sums["loss"] += min(loss, maxLoss)
		if loss > maxLoss {
			sums["clamped_loss_fraction"]++
		}
		if *patient.GradientNorm > testClipNorm {
			sums["clipped_fraction"]++
		}
	}
	figures := map[string]float64{"patient_count": patientCount, "calibration": sums["predicted_risk"] / sums["observed_risk"]}
	for name, sum := range sums {
		figures[name] = sum / patientCount
	}
	slices.SortFunc(rows, func(a, b weightedRow) int { return cmp.Compare(a.Prediction, b.Prediction) })
	var negativeWeight float64
	for _, row := range rows {
		figures["auroc"] += row.weight * float64(row.Label) * negativeWeight
		negativeWeight += row.weight * float64(1-row.Label)
	}
	figures["auroc"] /= negativeWeight * sums["observed_risk"]
	return figures
}

// newStudy returns a study of 20 rounds that costs 1/150 of an allowance of epsilon 8 and delta 1e-8, with default settings.
func newStudy(clientCount int, groupBy []*pomonav1.GroupAttribute) *studyspec.Spec {
	order := testutil.Must(accounting.ComputeDefaultOrder(8, 1e-8))
	policy := &pomonav1.Policy{Order: uint32(order), CapacityUnits: testutil.Must(accounting.ComputeCapacityUnits(8, 1e-8, order))}
	settings := &pomonav1.StudySpec{
		Name: "test", Tensors: []*pomonav1.TensorSpec{{Name: "weight", Shape: []uint64{1}}}, InitialWeightsSha256: make([]byte, 32),
		RoundCount: 20, ClipNorm: testClipNorm, MaxCohortSize: 100_000, ClientCount: uint32(clientCount),
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1}, Evaluation: &pomonav1.EvaluationSpec{GroupBy: groupBy},
	}
	studyspec.SelectFormatVersion(settings)
	settings.NoiseMultiplier = studyplan.FindFittingNoiseMultiplier(settings, policy, 1.0/150)
	return testutil.Must(studyspec.New(settings))
}

// testRound has the sum of a roster's encoded vectors, before their noise.
type testRound struct {
	spec       *studyspec.Spec
	parameters quantization.Parameters
	codec      *quantization.Codec
	encodedSum []uint32
}

func encodeRound(t *testing.T, spec *studyspec.Spec, largestHospitalSize int, patients []evaluation.Patient) testRound {
	mechanism, clientCount := spec.GetEvaluationMechanism(), int(spec.GetClientCount())
	round := testRound{spec: spec, encodedSum: make([]uint32, mechanism.GetVectorLength())}
	round.parameters = testutil.Must(quantization.DeriveParameters(mechanism.Settings, clientCount, largestHospitalSize))
	round.codec = quantization.NewCodec(round.parameters, [quantization.SeedSize]byte{1})
	encoder, vector := evaluation.NewEncoder(spec.StudySpec), make([]uint32, len(round.encodedSum))
	accumulator := testutil.Must(quantization.NewAccumulator(mechanism.ParameterCount, mechanism.ClipNorm))
	for cohort := range slices.Chunk(patients, (len(patients)+clientCount-1)/clientCount) {
		for _, patient := range cohort {
			testutil.RequireNoError(t, accumulator.AddSegments(encoder.EncodePatient(patient)))
		}
		testutil.RequireNoError(t, round.codec.Encode(vector, accumulator, len(cohort)))
		for coordinate, value := range vector {
			round.encodedSum[coordinate] += value
		}
	}
	return round
}

func (round testRound) drawSum(t *testing.T) quantization.Sum {
	vector := slices.Clone(round.encodedSum)
	for range round.parameters.ClientCount {
		testutil.RequireNoError(t, noise.AddGaussian(vector, round.parameters.Sigma))
	}
	return testutil.Must(round.codec.DecodeDithered(nil, vector))
}

// figureTally counts the repeats of one figure of one group.
type figureTally struct {
	exact                   float64
	coveredCount, wideCount int
	halfWidths              []float64
}

func (tally *figureTally) getMedianHalfWidth() float64 {
	return slices.Sorted(slices.Values(tally.halfWidths))[len(tally.halfWidths)/2]
}

// checkCoverage returns the tallies by "value figure", with an empty value for all patients.
func checkCoverage(t *testing.T, round testRound, patients []evaluation.Patient) map[string]*figureTally {
	var names []string
	tallies := map[string]*figureTally{}
	for repeat := range *repeatCount {
		_, report := evaluation.DecodeSum(round.spec.StudySpec, round.drawSum(t))
		for _, group := range report.Groups {
			var exact map[string]float64
			if repeat == 0 {
				isOutside := func(patient evaluation.Patient) bool { return patient.Groups[group.Attribute] != group.Value }
				exact = computeExactFigures(slices.DeleteFunc(slices.Clone(patients), isOutside), round.spec.Evaluation.MaxLoss)
			}
			for _, figure := range evaluation.ListFigures(group.Figures) {
				name := group.Value + " " + figure.Name
				if repeat == 0 {
					names, tallies[name] = append(names, name), &figureTally{exact: exact[figure.Name]}
				}
				tally := tallies[name]
				tally.halfWidths = append(tally.halfWidths, (figure.Upper-figure.Lower)/2)
				if figure.Lower <= tally.exact && tally.exact <= figure.Upper {
					tally.coveredCount++
				}
				if figure.Upper-figure.Lower >= 1 {
					tally.wideCount++
				}
			}
		}
	}
	var meanCoverage float64
	for _, name := range names {
		tally := tallies[name]
		coverage := float64(tally.coveredCount) / float64(*repeatCount)
		meanCoverage += coverage / float64(len(names))
		line := fmt.Sprintf("%-28s exact %10.4f, median half-width %9.4f, coverage %.3f", name, tally.exact, tally.getMedianHalfWidth(), coverage)
		if t.Log(line); coverage < minCoverage {
			t.Errorf("the coverage of %s is %.3f, expected 0.95", name, coverage)
		}
	}
	if meanCoverage < minMeanCoverage {
		t.Errorf("the mean coverage is %.3f, expected 0.95", meanCoverage)
	}
	return tallies
}

func TestDefaultsGiveAnAUROCForASmallShare(t *testing.T) {
	t.Parallel()
	patients, spec := loadPatients(t), newStudy(4, nil)
	tallies := checkCoverage(t, encodeRound(t, spec, 1, patients), patients)
	auroc, positiveCount := tallies[" auroc"], tallies[" observed_risk"].exact*float64(len(patients))
	if auroc.wideCount > 0 || auroc.getMedianHalfWidth() > 0.135 {
		t.Errorf("%d intervals of the AUROC are uninformative, and the median half-width is %.3f", auroc.wideCount, auroc.getMedianHalfWidth())
	}
	predicted := testutil.Must(studyplan.EstimateEvaluationNoise(spec, 4))
	for name, halfWidth := range map[string]float64{
		" auroc": predicted.AUROC / positiveCount, " calibration": predicted.Calibration / positiveCount,
		" loss": predicted.Loss / testPatientCount, " accuracy": predicted.Accuracy / testPatientCount,
	} {
		if actual := tallies[name].getMedianHalfWidth(); math.Abs(math.Log(actual/halfWidth)) > 0.3 {
			t.Errorf("the half-width of%s is %.4f, but the plan predicts %.4f", name, actual, halfWidth)
		}
	}
}

func TestIntervalsCoverEachGroup(t *testing.T) {
	t.Parallel()
	patients := loadPatients(t)
	spec := newStudy(40, []*pomonav1.GroupAttribute{{Attribute: "sex", Values: []string{"Female", "Male"}}})
	checkCoverage(t, encodeRound(t, spec, 1, patients), patients)
}

// One hospital has half of the clients, which gives 41% more noise than the specification suggests.
func TestResearchersNoiseCoversAnUnevenRoster(t *testing.T) {
	t.Parallel()
	patients := loadPatients(t)
	checkCoverage(t, encodeRound(t, newStudy(100, nil), 50, patients), patients)
}

// The roster gives 17 times the noise of an even one. A low multiplier keeps the intervals informative.
func TestIntervalsCoverTheMostUnevenRoster(t *testing.T) {
	t.Parallel()
	patients, spec := loadPatients(t), newStudy(400, nil)
	spec.Evaluation.NoiseMultiplier = 0.3
	checkCoverage(t, encodeRound(t, spec, 398, patients), patients)
}

func TestResultsDependOnTheRosterOnlyThroughTheNoisedSum(t *testing.T) {
	spec := newStudy(4, nil)
	sum := encodeRound(t, spec, 1, loadPatients(t)[:100]).drawSum(t)
	metrics, report := evaluation.DecodeSum(spec.StudySpec, sum)
	otherMetrics, otherReport := evaluation.DecodeSum(spec.StudySpec, quantization.Sum{Gradient: sum.Gradient})
	if metrics.String() != otherMetrics.String() || report.String() != otherReport.String() {
		t.Errorf("metrics are %v with the roster's deviation, and %v without it", metrics, otherMetrics)
	}
}

// A reader of version 3 has no intervals. It prints noise after the accuracy, and trusts an AUROC that is set.
func TestPlainMetricsShowTheirNoise(t *testing.T) {
	spec := newStudy(4, nil)
	metrics, _ := evaluation.DecodeSum(spec.StudySpec, encodeRound(t, spec, 1, loadPatients(t)).drawSum(t))
	accuracy := metrics.Figures.Accuracy
	if ratio := (accuracy.Upper - accuracy.Lower) / metrics.Noise; ratio < 3.5 || ratio > 4.5 || metrics.Auroc == nil {
		t.Errorf("metrics are %v, expected an AUROC, and noise of a quarter of the accuracy's interval", metrics)
	}
	pureNoise := quantization.Sum{Gradient: slices.Repeat([]float64{1}, spec.GetEvaluationMechanism().ParameterCount)}
	if metrics, _ = evaluation.DecodeSum(spec.StudySpec, pureNoise); metrics.Auroc != nil || metrics.Noise < 0.2 {
		t.Errorf("metrics of pure noise are %v, expected no AUROC, and noise of at least 0.2", metrics)
	}
}
