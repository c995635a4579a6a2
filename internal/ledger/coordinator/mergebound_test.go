package coordinator

import (
	"math"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// The true cost of two independently sampled tokens with equal gradients has a closed form at order 2.
func TestSampledOverlapBoundsTrueCost(t *testing.T) {
	for _, multiplier := range []float64{0.7, 2, 50} {
		for _, rate := range []float64{0.001, 0.1, 0.7} {
			probabilities, moment := []float64{(1 - rate) * (1 - rate), 2 * rate * (1 - rate), rate * rate}, 0.0
			for firstCount, first := range probabilities {
				for secondCount, second := range probabilities {
					moment += first * second * math.Expm1(float64(firstCount*secondCount)/(multiplier*multiplier))
				}
			}
			spec := &pomonav1.StudySpec{NoiseMultiplier: multiplier, SamplingRate: rate}
			units := boundStudyOverlap(spec, []*pomonav1.StudySpend{{RoundCount: 3}, {RoundCount: 5}}, 2)
			if bound, cost := accounting.RoundUpToRDP(units), 3*math.Log1p(moment); bound < cost || units == unboundedUnits {
				t.Errorf("%v has the bound %g, expected a finite one of at least %g", spec, bound, cost)
			}
		}
	}
}

// Two tokens in one unsampled evaluation cost four times one token's charge, however cheap the sampled training rounds are.
func TestOverlapCoversTheEvaluationsOfASampledStudy(t *testing.T) {
	const evaluationUnits = 1e15
	spec := &pomonav1.StudySpec{
		NoiseMultiplier: 100, SamplingRate: 0.01, FormatVersion: 2, Evaluation: &pomonav1.EvaluationSpec{Interval: 5, NoiseMultiplier: 1},
	}
	spend := &pomonav1.StudySpend{RoundCount: 1, CommittedUnits: evaluationUnits}
	if units := boundStudyOverlap(spec, []*pomonav1.StudySpend{spend, spend}, 2); units < 2*evaluationUnits || units > 2.1*evaluationUnits {
		t.Errorf("the bound is %d units, expected just over %v", units, 2*evaluationUnits)
	}
}
