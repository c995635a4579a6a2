package statistics

import (
	"math"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
)

// minAtRiskDeviations is how far the patients at risk must be above zero for the curve to continue. Below that the curve's
// error is no longer nearly linear in the noise.
const minAtRiskDeviations = 6

// survival is the Kaplan-Meier estimator over times that are rounded up to the grid. Its block has a histogram of the events'
// times, and then one of the censored times. A patient is in one of them.
type survival struct{ grid }

func (survival survival) getBlockLength() int { return 2 * survival.binCount }

// encodePatients uses a patient's earliest event, and without one the latest time. It skips a row without a time. Exports
// often leave the event blank for those who have none, so a missing event is no event.
func (survival survival) encodePatients(rows *selectedRows) ([]int32, error) {
	times, err := rows.evaluateColumn(survival.column.Expression, dataframe.Number)
	if err != nil {
		return nil, err
	}
	events, err := rows.evaluateCondition("event", survival.settings.Event)
	if err != nil {
		return nil, err
	}
	// Every event's code is below every censored one.
	firstCensoredCode := int32(survival.binCount)
	codes := slices.Repeat([]int32{missingCode}, rows.patientCount)
	for row, patient := range rows.patientOfRow {
		time := times.Values[row]
		if patient < 0 || math.IsNaN(time) {
			continue
		}
		code := survival.findPoint(time, math.Ceil)
		if events[row] == 0 || math.IsNaN(events[row]) || time > survival.column.Upper {
			code += firstCensoredCode
		}
		if previous := codes[patient]; previous == missingCode || min(previous, code) >= firstCensoredCode {
			codes[patient] = max(previous, code)
		} else {
			codes[patient] = min(previous, code)
		}
	}
	return codes, nil
}

func (survival survival) encodeBlock(totals, block []float64) {
	survival.encodeHistogram(totals[:survival.binCount], block)
	survival.encodeHistogram(totals[survival.binCount:], block[survival.binCount:])
}

func (survival survival) decodeBlock(block []float64, variance float64) []Figure {
	censoredOffset := survival.binCount
	events, censored := survival.getBasis().DecodeCounts(block), survival.getBasis().DecodeCounts(block[censoredOffset:])
	atRisk := newLinearSum(len(block))
	survival.addHistogram(atRisk, events, 0, 1)
	survival.addHistogram(atRisk, censored, censoredOffset, 1)
	figures := []Figure{newCountFigure(atRisk.addNoise(variance))}

	// curve is the product so far, with the gradient of its linear approximation.
	curve := newLinearSum(len(block))
	curve.value = 1
	estimates, atRiskFigures, isKnown := make([]*pomonav1.Estimate, survival.pointCount), []Figure(nil), true
	for point := range estimates {
		atRiskCount := atRisk.addNoise(variance)
		atRiskFigures = append(atRiskFigures, Figure{Name: "at_risk", Item: formatNumber(survival.getPoint(point)), Estimate: noisedsum.EstimateCount(atRiskCount)})
		// Half a patient is the threshold without noise.
		if isKnown = isKnown && atRiskCount.Value > max(minAtRiskDeviations*math.Sqrt(atRiskCount.Variance), 0.5); isKnown {
			hazard, factor := events[point]/atRisk.value, curve.value/atRisk.value
			for index := range curve.gradient {
				curve.gradient[index] = (1-hazard)*curve.gradient[index] + factor*hazard*atRisk.gradient[index]
			}
			survival.getBasis().AddBinGradient(curve.gradient, point, -factor)
			curve.value *= 1 - hazard
		}
		halfWidth := noisedsum.IntervalDeviations * math.Sqrt(curve.addNoise(variance).Variance)
		if estimates[point] = noisedsum.UnitRange.ClampEstimate(curve.value, curve.value-halfWidth, curve.value+halfWidth); !isKnown {
			estimates[point].Lower = 0
		}
		survival.addBin(atRisk, events, 0, point, -1)
		survival.addBin(atRisk, censored, censoredOffset, point, -1)
	}
	removeIncreases(estimates)
	for point, estimate := range estimates {
		figures = append(figures, Figure{Name: "survival", Item: atRiskFigures[point].Item, Estimate: estimate})
	}
	return append(figures, atRiskFigures...)
}

// removeIncreases replaces each value by the mean of the lowest earlier and the highest later one, itself included. Either
// alone would shift the curve. The intervals only grow, to include the new values.
func removeIncreases(estimates []*pomonav1.Estimate) {
	highestLater := make([]float64, len(estimates)+1)
	for point, estimate := range slices.Backward(estimates) {
		highestLater[point] = max(highestLater[point+1], estimate.Value)
	}
	lowestEarlier := 1.0
	for point, estimate := range estimates {
		lowestEarlier = min(lowestEarlier, estimate.Value)
		estimate.Value = (lowestEarlier + highestLater[point]) / 2
		estimate.Lower, estimate.Upper = min(estimate.Lower, estimate.Value), max(estimate.Upper, estimate.Value)
	}
}

// assumeTotals spreads a quarter of the patients evenly over each histogram, and follows the other half to the end.
func (survival survival) assumeTotals(patientCount float64) []float64 {
	totals := make([]float64, survival.getBlockLength())
	for point := range survival.pointCount {
		totals[point] = patientCount / 4 / float64(survival.pointCount)
		totals[survival.binCount+point] = totals[point]
	}
	totals[survival.binCount+survival.pointCount-1] += patientCount / 2
	return totals
}
