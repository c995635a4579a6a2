package evaluation

import (
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
)

// HalfWidths predict the 95% intervals of an evaluation. Each is a half-width times a number of patients, so it holds for any
// cohort and for each group.
type HalfWidths struct {
	// Loss and Accuracy are to be divided by the evaluated patients. Loss holds for a loss well within max_loss.
	Loss     float64 `json:"loss"`
	Accuracy float64 `json:"accuracy,omitempty"`
	// AUROC and Calibration are to be divided by the patients of label 1, who are assumed to be the minority.
	AUROC       float64 `json:"auroc,omitempty"`
	Calibration float64 `json:"calibration,omitempty"`
}

// PredictHalfWidths returns the intervals for a standard deviation of the noise in each coordinate.
func PredictHalfWidths(settings *pomonav1.EvaluationSpec, deviation float64) HalfWidths {
	decoder := newDecoder(settings, deviation*deviation)
	getVariance := func(index scalar) float64 { return decoder.readScalar(make([]float64, scalarCount), index).Variance }
	toHalfWidth := func(variance float64) float64 { return noisedsum.IntervalDeviations * math.Sqrt(variance) }
	widths := HalfWidths{Loss: settings.MaxLoss * toHalfWidth(getVariance(lossScalar))}
	if settings.Task != regressionTask {
		widths.Accuracy = toHalfWidth(getVariance(accuracyScalar)+getVariance(countScalar)) / 2
	}
	if settings.Task == binaryTask {
		widths.Calibration = toHalfWidth(getVariance(predictionScalar) + getVariance(positiveScalar))
		// The scores are assumed to spread as logits with a standard deviation of 0.5 do, which is a weak model.
		margins := make([]float64, decoder.layout.binCount)
		for bin := range margins {
			logit := maxLogit * ((2*float64(bin)+1)/float64(len(margins)) - 1)
			margins[bin] = math.Erf(logit / (0.5 * math.Sqrt2))
		}
		variance, _ := decoder.propagateNoise(histogram{total: noisedsum.Sum{Variance: getVariance(positiveScalar)}}, margins)
		widths.AUROC = toHalfWidth(variance) / 2
	}
	return widths
}
