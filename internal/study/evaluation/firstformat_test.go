package evaluation

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"pgregory.net/rapid"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
)

const testParameterCount = 40

func newFirstFormatSpec(settings *pomonav1.EvaluationSpec, parameterCount int) *pomonav1.StudySpec {
	spec := &pomonav1.StudySpec{RoundCount: 10, ClipNorm: 3, Evaluation: settings}
	ApplyDefaults(spec, parameterCount)
	return spec
}

func evaluateFirstFormat(spec *pomonav1.StudySpec, patients ...[]Row) *pomonav1.Evaluation {
	sum := quantization.Sum{Gradient: make([]float64, testParameterCount)}
	for _, rows := range patients {
		for coordinate, value := range encodeFirstFormat(spec, rows) {
			sum.Gradient[coordinate] += float64(value)
		}
	}
	return decodeFirstFormat(spec, sum)
}

func expectNear(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if !(math.Abs(actual-expected) < 1e-6) {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}

func TestFirstFormatBinaryMetricsWeighEachPatientOnce(t *testing.T) {
	metrics := evaluateFirstFormat(newFirstFormatSpec(&pomonav1.EvaluationSpec{}, testParameterCount),
		[]Row{{Loss: 1, Label: 0, Prediction: 0.1}},
		[]Row{{Loss: 100, Label: 0, Prediction: 0.7}},
		[]Row{{Loss: 0, Label: 1, Prediction: 1}, {Loss: 2, Label: 1, Prediction: 0.3}},
		[]Row{{Loss: 0.5, Label: 1, Prediction: 0.7}},
	)
	expectNear(t, "patient_count", metrics.GetPatientCount(), 4)
	expectNear(t, "loss", metrics.GetLoss(), (1+defaultMaxLoss+1+0.5)/4)
	expectNear(t, "accuracy", metrics.GetAccuracy(), (1+0+0.5+1)/4)
	expectNear(t, "auroc", metrics.GetAuroc(), (1.5+1.5)/4)
}

// evaluateLogisticModel evaluates a model of a normal feature, whose logits are logitScale times the true ones.
func evaluateLogisticModel(binCount uint32, weight, bias, logitScale float64) (auroc *float64, unbinnedAUROC float64) {
	spec := newFirstFormatSpec(&pomonav1.EvaluationSpec{ScoreBinCount: binCount}, math.MaxInt32)
	sum := quantization.Sum{Gradient: make([]float64, countFirstFormatCoordinates(spec.Evaluation))}
	var negativeCount, positiveCount, orderedPairCount float64
	for feature := -5.0; feature < 5; feature += 0.01 {
		logit, patientCount := weight*feature+bias, 1e6*math.Exp(-feature*feature/2)
		negatives, positives := patientCount/(1+math.Exp(logit)), patientCount/(1+math.Exp(-logit))
		for label, count := range []float64{negatives, positives} {
			vector := encodeFirstFormat(spec, []Row{{Label: float32(label), Prediction: float32(1 / (1 + math.Exp(-logitScale*logit)))}})
			for coordinate, value := range vector {
				sum.Gradient[coordinate] += count * float64(value)
			}
		}
		orderedPairCount += positives * (negativeCount + negatives/2)
		negativeCount, positiveCount = negativeCount+negatives, positiveCount+positives
	}
	return decodeFirstFormat(spec, sum).Auroc, orderedPairCount / (negativeCount * positiveCount)
}

func TestFirstFormatAUROCIsOmittedIfTheBinsDistortIt(t *testing.T) {
	for _, weight := range []float64{0.1, 0.3, 0.5, 1, 2, 3} {
		for bias := -8.0; bias <= 8; bias += 0.5 {
			for _, logitScale := range []float64{0.01, 0.3, 1, 3} {
				auroc, expected := evaluateLogisticModel(0, weight, bias, logitScale)
				if auroc != nil && math.Abs(*auroc-expected) > 0.05 {
					t.Errorf("weight %v, bias %v, logitScale %v: auroc is %.3f, expected %.3f", weight, bias, logitScale, *auroc, expected)
				}
				if auroc == nil && logitScale == 1 && weight >= 0.3 && math.Abs(bias) <= 2 {
					t.Errorf("weight %v, bias %v: auroc is unset for a calibrated model of a common outcome", weight, bias)
				}
			}
		}
	}
	if auroc, expected := evaluateLogisticModel(256, 1, -5.1, 1); auroc == nil || math.Abs(*auroc-expected) > 0.01 {
		t.Errorf("auroc of a rare outcome with 256 bins is unset or differs from %.3f", expected)
	}
}

func TestFirstFormatOtherTasksOmitMetrics(t *testing.T) {
	patients := [][]Row{{{Loss: 1, Label: 2, Prediction: 2}}, {{Loss: 2, Label: 2, Prediction: 0}}}
	multiclass := evaluateFirstFormat(newFirstFormatSpec(&pomonav1.EvaluationSpec{Task: multiclassTask}, testParameterCount), patients...)
	expectNear(t, "accuracy", multiclass.GetAccuracy(), 0.5)
	regression := evaluateFirstFormat(newFirstFormatSpec(&pomonav1.EvaluationSpec{Task: regressionTask}, testParameterCount), patients...)
	expectNear(t, "loss", regression.GetLoss(), 1.5)
	oneLabel := evaluateFirstFormat(newFirstFormatSpec(&pomonav1.EvaluationSpec{}, testParameterCount), []Row{{Label: 1}})
	if multiclass.Auroc != nil || regression.Auroc != nil || regression.Accuracy != nil || oneLabel.Auroc != nil {
		t.Errorf("metrics are %v, %v and %v, expected no auroc, and no accuracy for regression", multiclass, regression, oneLabel)
	}
}

func TestFirstFormatAnyRowsStayWithinClipNorm(t *testing.T) {
	value := rapid.OneOf(rapid.Float32(),
		rapid.SampledFrom([]float32{0, 1, float32(math.NaN()), float32(math.Inf(1)), float32(math.Inf(-1))}))
	row := rapid.Custom(func(t *rapid.T) Row {
		return Row{value.Draw(t, "loss"), value.Draw(t, "label"), value.Draw(t, "prediction")}
	})
	rapid.Check(t, func(t *rapid.T) {
		task := rapid.SampledFrom([]pomonav1.EvaluationTask{binaryTask, multiclassTask, regressionTask}).Draw(t, "task")
		spec := newFirstFormatSpec(&pomonav1.EvaluationSpec{Task: task}, testParameterCount)
		vector := encodeFirstFormat(spec, rapid.SliceOf(row).Draw(t, "rows"))
		norm := 0.0
		for _, value := range vector {
			norm = math.Hypot(norm, float64(value))
		}
		if !(norm <= spec.ClipNorm*(1+1e-6)) {
			t.Fatalf("norm is %v, expected at most clip_norm %v", norm, spec.ClipNorm)
		}
	})
}

func TestFirstFormatAnySumDecodesWithinRange(t *testing.T) {
	spec := newFirstFormatSpec(&pomonav1.EvaluationSpec{}, testParameterCount)
	rapid.Check(t, func(t *rapid.T) {
		gradient := rapid.SliceOfN(rapid.Float64Range(-1e9, 1e9), testParameterCount, testParameterCount).Draw(t, "gradient")
		metrics := decodeFirstFormat(spec, quantization.Sum{Gradient: gradient})
		for _, value := range []float64{metrics.GetLoss() / defaultMaxLoss, metrics.GetAccuracy(), metrics.GetAuroc(), 1 / metrics.GetPatientCount()} {
			if !(value >= 0 && value <= 1) {
				t.Fatalf("metrics are %v, expected each within its range", metrics)
			}
		}
	})
}

func TestFirstFormatValidateSpec(t *testing.T) {
	for _, testCase := range []struct {
		settings       *pomonav1.EvaluationSpec
		parameterCount int
		expectedError  string
	}{
		{&pomonav1.EvaluationSpec{}, 7, ""},
		{&pomonav1.EvaluationSpec{}, 6, "at least 7 parameters"},
		{&pomonav1.EvaluationSpec{Task: regressionTask}, 3, ""},
		{&pomonav1.EvaluationSpec{Interval: 11}, 100, "evaluation.interval is 11"},
		{&pomonav1.EvaluationSpec{Task: 9}, 100, "evaluation.task is 9"},
		{&pomonav1.EvaluationSpec{MaxLoss: math.NaN()}, 100, "evaluation.max_loss is NaN"},
		{&pomonav1.EvaluationSpec{ScoreBinCount: 1}, 100, "evaluation.score_bin_count is 1"},
		{&pomonav1.EvaluationSpec{Task: multiclassTask, ScoreBinCount: 4}, 100, "only to the binary task"},
	} {
		err := ValidateSpec(newFirstFormatSpec(testCase.settings, testCase.parameterCount), testCase.parameterCount)
		if (err == nil) != (testCase.expectedError == "") || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("settings %v: error is %v, expected %q", testCase.settings, err, testCase.expectedError)
		}
	}
}

func TestFirstFormatNoiseIsTheDeviationOfTheNoisierMetric(t *testing.T) {
	const patientCount, sampleCount = 1000, 10_000
	spec := newFirstFormatSpec(&pomonav1.EvaluationSpec{Task: multiclassTask}, testParameterCount)
	random := rand.New(rand.NewPCG(1, 1))
	for _, exact := range []struct{ lossFraction, accuracy float64 }{{0.5, 0.5}, {0.5, 0.95}, {0.05, 0.6}} {
		var lossVariance, accuracyVariance, meanNoise float64
		for range sampleCount {
			sum := quantization.Sum{CountStandardDeviation: 8}
			for _, value := range []float64{1, 2*exact.lossFraction - 1, 2*exact.accuracy - 1} {
				sum.Gradient = append(sum.Gradient, spec.ClipNorm*(value*patientCount/2+sum.GetCoordinateDeviation()*random.NormFloat64()))
			}
			metrics := decodeFirstFormat(spec, sum)
			lossError, accuracyError := metrics.Loss/defaultMaxLoss-exact.lossFraction, metrics.GetAccuracy()-exact.accuracy
			lossVariance += lossError * lossError / sampleCount
			accuracyVariance += accuracyError * accuracyError / sampleCount
			meanNoise += metrics.Noise / sampleCount
		}
		if deviation := math.Sqrt(max(lossVariance, accuracyVariance)); math.Abs(meanNoise/deviation-1) > 0.03 {
			t.Errorf("%+v: noise is %v, expected %v", exact, meanNoise, deviation)
		}
	}
}

func TestFirstFormatAUROCIsOmittedIfALabelsCountIsMostlyNoise(t *testing.T) {
	spec := newFirstFormatSpec(&pomonav1.EvaluationSpec{}, testParameterCount)
	spec.ClipNorm, spec.NoiseMultiplier, spec.ClientCount = 2, 8, 4
	generator := rand.New(rand.NewPCG(1, 2))
	for positiveCount, expectedCount := range map[float64]int{24: 0, 1000: 200} {
		releasedCount := 0
		for range 200 {
			sum := quantization.Sum{Gradient: make([]float64, testParameterCount)}
			for coordinate := range sum.Gradient {
				sum.Gradient[coordinate] = 19 * generator.NormFloat64()
			}
			sum.Gradient[firstBinCoordinate] += 4000
			sum.Gradient[firstBinCoordinate+firstFormatScoreBinCount+1] += positiveCount
			if decodeFirstFormat(spec, sum).Auroc != nil {
				releasedCount++
			}
		}
		if releasedCount != expectedCount {
			t.Errorf("%v positives: %d rounds have an auroc, expected %d", positiveCount, releasedCount, expectedCount)
		}
	}
}
