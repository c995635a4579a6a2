package evaluation

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func newSpec(settings *pomonav1.EvaluationSpec) *pomonav1.StudySpec {
	spec := &pomonav1.StudySpec{RoundCount: 10, ClipNorm: 3, NoiseMultiplier: 5, FormatVersion: FormatVersion, Evaluation: settings}
	ApplyDefaults(spec, 1)
	return spec
}

func listTestAttributes() []*pomonav1.GroupAttribute {
	return []*pomonav1.GroupAttribute{{Attribute: "sex", Values: []string{"F", "M"}}, {Attribute: "age", Values: []string{"old"}}}
}

func encodeVector(encoder *Encoder, patient Patient) []float32 {
	vector := make([]float32, CountCoordinates(encoder.spec.Evaluation))
	for _, segment := range encoder.EncodePatient(patient) {
		copy(vector[segment.Offset:], segment.Values)
	}
	return vector
}

// weightedPatient stands for count equal patients.
type weightedPatient struct {
	Patient
	count float64
}

func evaluateWithoutNoise(spec *pomonav1.StudySpec, patients []weightedPatient) []*pomonav1.EvaluationGroup {
	encoder, sum := NewEncoder(spec), quantization.Sum{Gradient: make([]float64, CountCoordinates(spec.Evaluation))}
	for _, patient := range patients {
		for coordinate, value := range encodeVector(encoder, patient.Patient) {
			sum.Gradient[coordinate] += patient.count * float64(value)
		}
	}
	_, report := DecodeSum(spec, sum)
	return report.Groups
}

func TestFailedPatientLeavesSensitivityForTheCountOfFailures(t *testing.T) {
	failed := NewFailedPatient(map[string]string{"sex": "F", "age": "old"})
	failed.GradientNorm = new(1.0)
	for _, task := range []pomonav1.EvaluationTask{binaryTask, pomonav1.EvaluationTask_EVALUATION_TASK_MULTICLASS, regressionTask} {
		spec := newSpec(&pomonav1.EvaluationSpec{Task: task, GroupBy: listTestAttributes()})
		firstFormat := &pomonav1.StudySpec{ClipNorm: 1, Evaluation: &pomonav1.EvaluationSpec{Task: task}}
		ApplyDefaults(firstFormat, 100)
		for _, vector := range [][]float32{encodeVector(NewEncoder(spec), failed), NewEncoder(firstFormat).EncodePatient(failed)[0].Values} {
			var squaredNorm float32
			for _, value := range vector {
				squaredNorm += value * value
			}
			if !(squaredNorm > 0 && squaredNorm <= MaxFailedSquaredNorm) {
				t.Errorf("%v: the squared norm is %v, expected at most %v", task, squaredNorm, MaxFailedSquaredNorm)
			}
		}
		figures := evaluateWithoutNoise(spec, []weightedPatient{{failed, 1}, {Patient{Rows: []Row{{}}}, 3}})[0].Figures
		if math.Abs(figures.ClampedLossFraction.Value-0.25) > 1e-6 || task != regressionTask && math.Abs(figures.Accuracy.Value-0.75) > 1e-6 {
			t.Errorf("%v: the figures are %v, expected a quarter of the patients as clamped and incorrect", task, figures)
		}
	}
}

func TestFiguresWeighEachPatientOnce(t *testing.T) {
	female, male := map[string]string{"sex": "F"}, map[string]string{"sex": "M", "age": "young"}
	groups := evaluateWithoutNoise(newSpec(&pomonav1.EvaluationSpec{GroupBy: listTestAttributes()}), []weightedPatient{
		{Patient{[]Row{{Loss: -1, Label: 0, Prediction: 0.1}}, new(3.0), female}, 1},
		{Patient{[]Row{{Loss: 100, Label: 0, Prediction: 0.7}}, new(3.1), male}, 1},
		{Patient{[]Row{{Loss: -5, Label: 1, Prediction: 1}, {Loss: 7, Label: 1, Prediction: 0.3}}, new(math.NaN()), female}, 1},
		{Patient{[]Row{{Loss: 0.5, Label: 1, Prediction: 0.7}}, nil, nil}, 1},
		{Patient{nil, new(0.0), female}, 1},
	})
	all := groups[0].Figures
	expectNear(t, "patient_count", all.PatientCount.Value, 4)
	expectNear(t, "loss", all.Loss.Value, (-1+defaultMaxLoss+1+0.5)/4)
	expectNear(t, "clamped_loss_fraction", all.ClampedLossFraction.Value, 0.25)
	expectNear(t, "accuracy", all.Accuracy.Value, (1+0+0.5+1)/4)
	expectNear(t, "auroc", all.Auroc.Value, (1.5+1.5)/4)
	expectNear(t, "observed_risk", all.ObservedRisk.Value, 0.5)
	expectNear(t, "predicted_risk", all.PredictedRisk.Value, (0.1+0.7+0.65+0.7)/4)
	expectNear(t, "calibration", all.Calibration.Value, (0.1+0.7+0.65+0.7)/2)
	expectNear(t, "clipped_fraction", all.ClippedFraction.Value, 0.5)
	expectNear(t, "the last bin of label 1", float64(groups[0].PositiveCounts[defaultScoreBinCount-1]), 0.5)

	for index, expected := range []struct {
		name        string
		count, loss float64
	}{{"age=old", 0, 0}, {"sex=F", 2, 0}, {"sex=M", 1, defaultMaxLoss}} {
		group := groups[1+index]
		if name := group.Attribute + "=" + group.Value; name != expected.name {
			t.Errorf("group %d is %s, expected %s", 1+index, name, expected.name)
		}
		expectNear(t, "patient_count of "+expected.name, group.Figures.PatientCount.Value, expected.count)
		expectNear(t, "loss of "+expected.name, group.Figures.Loss.Value, expected.loss)
	}
}

func TestNegativeLossIsReleased(t *testing.T) {
	spec := newSpec(&pomonav1.EvaluationSpec{Task: regressionTask})
	for loss, expected := range map[float32][2]float64{-2.5: {-2.5, 0}, -100: {-defaultMaxLoss, 1}, float32(math.Inf(-1)): {-defaultMaxLoss, 1}} {
		figures := evaluateWithoutNoise(spec, []weightedPatient{{Patient{Rows: []Row{{Loss: loss}}}, 1}})[0].Figures
		expectNear(t, "loss", figures.Loss.Value, expected[0])
		expectNear(t, "clamped_loss_fraction", figures.ClampedLossFraction.Value, expected[1])
		if figures.Accuracy != nil || figures.Auroc != nil || figures.Calibration != nil {
			t.Errorf("figures are %v, expected none of a classification", figures)
		}
	}
}

// evaluateNormalFeature evaluates a model of a normal feature, whose logits are logitScale times the true ones.
func evaluateNormalFeature(spec *pomonav1.StudySpec, weight, bias, logitScale float64) (auroc *pomonav1.Estimate, unbinnedAUROC float64) {
	var patients []weightedPatient
	var negativeCount, positiveCount, orderedPairCount float64
	for feature := -5.0; feature < 5; feature += 0.01 {
		logit, patientCount := weight*feature+bias, 1e6*math.Exp(-feature*feature/2)
		negatives, positives := patientCount/(1+math.Exp(logit)), patientCount/(1+math.Exp(-logit))
		for label, count := range []float64{negatives, positives} {
			row := Row{Label: float32(label), Prediction: float32(1 / (1 + math.Exp(-logitScale*logit)))}
			patients = append(patients, weightedPatient{Patient{Rows: []Row{row}}, count})
		}
		orderedPairCount += positives * (negativeCount + negatives/2)
		negativeCount, positiveCount = negativeCount+negatives, positiveCount+positives
	}
	return evaluateWithoutNoise(spec, patients)[0].Figures.Auroc, orderedPairCount / (negativeCount * positiveCount)
}

func TestDefaultBinsGiveTheAUROCOfARareOutcome(t *testing.T) {
	// The prevalences are 1% and 0.1%.
	for _, bias := range []float64{-5.1, -7.4} {
		auroc, expected := evaluateNormalFeature(newSpec(&pomonav1.EvaluationSpec{}), 1, bias, 1)
		if math.Abs(auroc.Value-expected) > 0.001 || auroc.Upper-auroc.Lower > 0.03 {
			t.Errorf("bias %v: auroc is %v, expected %.4f with a narrow interval", bias, auroc, expected)
		}
	}
}

func TestAUROCIntervalCoversTheErrorOfTheBins(t *testing.T) {
	for _, settings := range []*pomonav1.EvaluationSpec{{}, {ScoreBinCount: 16}, {ScoreBinCount: 16, ScoreScale: probabilityScale}} {
		for _, weight := range []float64{0.1, 0.5, 1, 3} {
			for _, bias := range []float64{-12, -8, -5, -2, 0, 4} {
				for _, logitScale := range []float64{0.01, 0.3, 1, 3} {
					// The tolerance is for the float32 coordinates.
					auroc, expected := evaluateNormalFeature(newSpec(settings), weight, bias, logitScale)
					if expected < auroc.Lower-1e-4 || expected > auroc.Upper+1e-4 {
						t.Errorf("%v, weight %v, bias %v, logitScale %v: auroc is %v, expected %.4f", settings, weight, bias, logitScale, auroc, expected)
					}
				}
			}
		}
	}
}

func drawSpec(t *rapid.T) *pomonav1.StudySpec {
	settings := &pomonav1.EvaluationSpec{
		Task:    rapid.SampledFrom([]pomonav1.EvaluationTask{binaryTask, multiclassTask, regressionTask}).Draw(t, "task"),
		GroupBy: listTestAttributes()[:rapid.IntRange(0, 2).Draw(t, "attributeCount")],
	}
	if settings.Task == binaryTask {
		settings.ScoreBinCount = 2 * rapid.Uint32Range(1, 40).Draw(t, "pairCount")
	}
	return newSpec(settings)
}

// The agent would clip a longer vector, which would bias the figures.
func TestAnyPatientStaysWithinClipNorm(t *testing.T) {
	value := rapid.OneOf(rapid.Float32(),
		rapid.SampledFrom([]float32{0, 1, float32(math.NaN()), float32(math.Inf(1)), float32(math.Inf(-1))}))
	row := rapid.Custom(func(t *rapid.T) Row {
		return Row{value.Draw(t, "loss"), value.Draw(t, "label"), value.Draw(t, "prediction")}
	})
	groups := rapid.MapOf(rapid.SampledFrom([]string{"sex", "age", "site"}), rapid.SampledFrom([]string{"F", "M", "old", ""}))
	rapid.Check(t, func(t *rapid.T) {
		patient := Patient{rapid.SliceOf(row).Draw(t, "rows"), new(float64(value.Draw(t, "norm"))), groups.Draw(t, "groups")}
		norm := 0.0
		for _, value := range encodeVector(NewEncoder(drawSpec(t)), patient) {
			norm = math.Hypot(norm, float64(value))
		}
		if !(norm <= noisedsum.ClipNorm+1e-6) {
			t.Fatalf("norm is %v, expected at most %v", norm, noisedsum.ClipNorm)
		}
	})
}

func TestAnySumGivesOrderedIntervals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		spec := drawSpec(t)
		length := CountCoordinates(spec.Evaluation)
		sum := quantization.Sum{Gradient: rapid.SliceOfN(rapid.Float64Range(-1e9, 1e9), length, length).Draw(t, "sum")}
		_, report := DecodeSum(spec, sum)
		for _, group := range report.Groups {
			for _, figure := range ListFigures(group.Figures) {
				if !(figure.Lower <= figure.Value && figure.Value <= figure.Upper) || math.IsInf(figure.Value, 0) {
					t.Fatalf("%s is %v, expected a finite value within its interval", figure.Name, figure.Estimate)
				}
			}
		}
	})
}

func TestNegativeCountKeepsItsIntervalsWidth(t *testing.T) {
	if count := noisedsum.EstimateCount(noisedsum.Sum{Value: -500, Variance: 100 * 100}); count.Value != 0 || count.Lower != 0 || math.Abs(count.Upper-203.7) > 1e-9 {
		t.Errorf("the count is %v, expected 0 with an upper bound of 2.037 deviations", count)
	}
}

func TestDefaultNoiseSpendsAThirdOfTheStudy(t *testing.T) {
	for _, testCase := range []struct {
		roundCount, interval            uint64
		samplingRate, expectedCostRatio float64
	}{{41, 41, 1, 20}, {82, 41, 1, 20}, {41, 41, 0.01, 20}, {10, 2, 1, 1}, {10, 1, 1, 1}} {
		spec := &pomonav1.StudySpec{
			RoundCount: testCase.roundCount, NoiseMultiplier: 2, SamplingRate: testCase.samplingRate,
			FormatVersion: FormatVersion, Evaluation: &pomonav1.EvaluationSpec{Interval: testCase.interval},
		}
		ApplyDefaults(spec, 1)
		ratio := testutil.Must(accounting.ComputeCost(spec.Evaluation.NoiseMultiplier, 1, 2)) /
			testutil.Must(accounting.ComputeCost(2, testCase.samplingRate, 2))
		if math.Abs(ratio/testCase.expectedCostRatio-1) > 1e-3 {
			t.Errorf("%+v: an evaluation costs %v training rounds", testCase, ratio)
		}
	}
}

func TestValidateSpec(t *testing.T) {
	groupBy := func(attribute string, values ...string) *pomonav1.EvaluationSpec {
		return &pomonav1.EvaluationSpec{GroupBy: append(listTestAttributes(), &pomonav1.GroupAttribute{Attribute: attribute, Values: values})}
	}
	for expectedError, settings := range map[string]*pomonav1.EvaluationSpec{
		"":                                  groupBy("site", "north"),
		"expected an even number":           {ScoreBinCount: 3},
		"score_scale is logit, but applies": {Task: multiclassTask, ScoreScale: logitScale},
		"score_scale is 9":                  {ScoreScale: 9},
		"evaluation.noise_multiplier is -1": {NoiseMultiplier: -1},
		"distinct attributes":               groupBy("sex", "X"),
		"at least one":                      groupBy("site"),
		"printable text":                    groupBy("site", "a\nb"),
		"more than 64 values":               groupBy("site", make([]string, noisedsum.MaxGroupCount)...),
	} {
		// One parameter suffices for any evaluation.
		err := ValidateSpec(newSpec(settings), 1)
		if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			t.Errorf("settings %v: error is %v, expected %q", settings, err, expectedError)
		}
	}
	spec := newFirstFormatSpec(&pomonav1.EvaluationSpec{NoiseMultiplier: 1}, testParameterCount)
	if err := ValidateSpec(spec, testParameterCount); err == nil || !strings.Contains(err.Error(), "require format_version 2") {
		t.Errorf("error is %v, expected a refusal of a setting that format_version 1 would ignore", err)
	}
}

// The agents of one round may be of different releases, so a change of these values needs a new format_version.
func TestVectorLayoutIsDurable(t *testing.T) {
	spec := newSpec(&pomonav1.EvaluationSpec{ScoreBinCount: 4, GroupBy: listTestAttributes()[:1]})
	vector := encodeVector(NewEncoder(spec), Patient{[]Row{{Loss: 2, Label: 1, Prediction: 0.4}}, new(5.0), map[string]string{"sex": "M"}})
	const block = "0.141 0.122 0.000 0.141 0.000 -0.141 0.000 0.265 0.089 0.000 0.000 0.000 0.000 0.306 0.306 -0.177 0.177 "
	expected := strings.Repeat("0.000 ", 32) + block + strings.Repeat("0.000 ", 17) + block
	if actual := strings.Trim(fmt.Sprintf("%.3f", vector), "[]") + " "; actual != expected {
		t.Errorf("the vector is %s, expected %s", actual, expected)
	}
}

func BenchmarkAddPatient(b *testing.B) {
	manyValues := []*pomonav1.GroupAttribute{{Attribute: "sex", Values: slices.Repeat([]string{"F"}, noisedsum.MaxGroupCount)}}
	for name, settings := range map[string]*pomonav1.EvaluationSpec{
		"default": {}, "largest": {ScoreBinCount: MaxScoreBinCount, GroupBy: manyValues},
	} {
		b.Run(name, func(b *testing.B) {
			encoder := NewEncoder(newSpec(settings))
			accumulator := testutil.Must(quantization.NewAccumulator(CountCoordinates(settings), noisedsum.ClipNorm))
			patient := Patient{Rows: []Row{{Loss: 1, Label: 1, Prediction: 0.3}}, Groups: map[string]string{"sex": "F"}}
			for b.Loop() {
				testutil.RequireNoError(b, accumulator.AddSegments(encoder.EncodePatient(patient)))
			}
		})
	}
}
