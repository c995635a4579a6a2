package service

import (
	"context"
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
)

// redactEvaluation removes the roster's size from metrics, which may be nil, unless the caller may see
// rosters. The stored noise times patient_count is an exact function of that size, and the low bits of
// every value are multiples of the encoding's step, which depends on it too.
func (definition *studyDefinition) redactEvaluation(ctx context.Context, metrics *pomonav1.Evaluation) {
	if metrics == nil || hasRole(ctx, operator, auditor) {
		return
	}
	roundFraction := func(value float64) float64 { return math.Round(value*1e6) / 1e6 }
	maxLoss := definition.GetEvaluation().GetMaxLoss()
	metrics.Loss = roundFraction(metrics.Loss/maxLoss) * maxLoss
	for _, fraction := range []*float64{metrics.Accuracy, metrics.Auroc} {
		if fraction != nil {
			*fraction = roundFraction(*fraction)
		}
	}
	metrics.PatientCount = max(math.Round(metrics.PatientCount), 1)
	deviation := definition.GetEncodingSettings().EstimateCoordinateDeviation(int(definition.GetClientCount()))
	metrics.Noise = evaluation.ComputeNoiseFactor(definition.GetEvaluation(), metrics) * deviation / metrics.PatientCount
}
