package evaluation

import (
	"math"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
)

// A released sum is an integer vector of bounded width, so its decoded coordinates are finite.
func FuzzDecodeSum(f *testing.F) {
	f.Add(int32(0), int32(0), int32(0), false)
	f.Add(int32(1), int32(math.MaxInt32), int32(math.MinInt32), false)
	f.Add(int32(math.MaxInt32), int32(-1), int32(3), true)
	f.Fuzz(func(t *testing.T, noise, first, second int32, isRegression bool) {
		const step = 1.0 / (1 << 12)
		settings := &pomonav1.EvaluationSpec{GroupBy: listTestAttributes()}
		if isRegression {
			settings.Task = regressionTask
		}
		spec := newSpec(settings)
		length := CountCoordinates(spec.Evaluation)
		sum := slices.Repeat([]float64{step * float64(first), step * float64(second), step * float64(second)}, length)[:length]
		copy(sum, slices.Repeat([]float64{step * float64(noise)}, noisedsum.NoiseCoordinateCount))
		_, report := DecodeSum(spec, quantization.Sum{Gradient: sum})
		for _, group := range report.Groups {
			figures := group.Figures
			for _, estimate := range []*pomonav1.Estimate{
				figures.PatientCount, figures.Loss, figures.ClampedLossFraction, figures.Accuracy, figures.Auroc,
				figures.ObservedRisk, figures.PredictedRisk, figures.Calibration, figures.ClippedFraction,
			} {
				if estimate != nil && (math.IsNaN(estimate.Value*0) || !(estimate.Lower <= estimate.Value && estimate.Value <= estimate.Upper)) {
					t.Fatalf("an estimate of %v is %v, expected a finite value within its interval", figures, estimate)
				}
			}
		}
	})
}
