package service

import (
	"context"
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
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
	actualDeviation := metrics.Noise * metrics.PatientCount
	metrics.PatientCount = max(math.Round(metrics.PatientCount), 1)
	deviation := definition.GetEncodingSettings().EstimateCoordinateDeviation(int(definition.GetClientCount()))
	metrics.Noise = scaleEstimate(deviation, actualDeviation) / metrics.PatientCount
}

// scaleEstimate returns estimate times the power of √2 that is nearest to actual. That reveals the noise's variance within
// a factor of 2, as the weights of a training round do.
func scaleEstimate(estimate, actual float64) float64 {
	if !(actual > 0) {
		return estimate
	}
	return estimate * math.Exp2(math.Round(2*math.Log2(actual/estimate))/2)
}
