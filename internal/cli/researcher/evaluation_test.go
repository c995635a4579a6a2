package researcher

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestEvaluationIsPrintedWithItsIntervals(t *testing.T) {
	figures := &pomonav1.EvaluationFigures{
		Loss:                &pomonav1.Estimate{Value: -0.2551, Lower: -0.3, Upper: -0.21},
		Auroc:               &pomonav1.Estimate{Value: 0.754, Lower: 0.621, Upper: 0.884},
		Calibration:         &pomonav1.Estimate{Value: 3, Upper: math.Inf(1)},
		ClippedFraction:     &pomonav1.Estimate{Value: 0.4, Upper: 1},
		ClampedLossFraction: &pomonav1.Estimate{Value: 0.3, Lower: 0.25, Upper: 0.36},
	}
	const expected = "loss -0.255 [-0.300, -0.210], AUROC 0.75 [0.62, 0.88], calibration unknown, clipped fraction unknown, " +
		"loss clamped at max_loss for a fraction 0.30 [0.25, 0.36]"
	if text := newEvaluationResult(&pomonav1.Evaluation{Figures: figures}).formatMetrics(); text != expected {
		t.Errorf("the text is %q, expected %q", text, expected)
	}

	result := newEvaluationReportResult("heart", 7, &pomonav1.EvaluationReport{
		Groups: []*pomonav1.EvaluationGroup{{Figures: figures}, {Attribute: "sex", Value: "F", Figures: figures}},
	})
	var text strings.Builder
	result.printText(&text)
	encoded, err := json.Marshal(result)
	for _, expected := range []string{"sex = F\n  loss\t-0.255", severalHospitalsNote, `"calibration":{"value":3,"lower":0,"upper":null}`} {
		if output := text.String() + string(encoded); err != nil || !strings.Contains(output, expected) {
			t.Errorf("the output is %q with error %v, expected %q in it", output, err, expected)
		}
	}
}
