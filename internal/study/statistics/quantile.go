package statistics

import (
	"math"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
)

// quantile is one histogram, in which each patient is at the point nearest to their value. The quantile q is the first point
// at which the cumulative count reaches q times the total.
type quantile struct{ grid }

func (quantile quantile) getBlockLength() int { return quantile.binCount }

func (quantile quantile) encodePatients(rows *selectedRows) ([]int32, error) {
	return rows.encodeColumn(quantile.settings, func(value float64) int32 { return quantile.findPoint(value, math.Round) })
}

func (quantile quantile) encodeBlock(totals, block []float64) {
	quantile.encodeHistogram(totals, block)
}

// quantileSearch finds one quantile from the excess of each cumulative count over its share of the total.
//
// The exact quantile is the point where the exact excess stops being negative. The interval has every point for which the
// noised excess allows that, so it needs no assumption about the distribution's shape.
type quantileSearch struct{ point, lowerPoint, upperPoint int }

func (search *quantileSearch) addPoint(point int, excess, margin float64) {
	// Noise makes the excess cross zero several times. Counting the negative ones is like sorting them first.
	if excess < 0 {
		search.point++
	}
	if excess >= -margin {
		search.lowerPoint = min(search.lowerPoint, point)
	}
	if excess < margin {
		search.upperPoint = point + 1
	}
}

func (quantile quantile) decodeBlock(block []float64, variance float64) []Figure {
	counts, levels, lastPoint := quantile.getBasis().DecodeCounts(block), quantile.settings.Quantiles, quantile.pointCount-1
	total, cumulative := newLinearSum(len(block)), newLinearSum(len(block))
	quantile.addHistogram(total, counts, 0, 1)
	patientCount := total.addNoise(variance)
	searches := slices.Repeat([]quantileSearch{{lowerPoint: lastPoint}}, len(levels))
	for point := range lastPoint {
		quantile.addBin(cumulative, counts, 0, point, 1)
		count, covariance := cumulative.addNoise(variance), variance*noisedsum.ComputeDotProduct(cumulative.gradient, total.gradient)
		for index, level := range levels {
			excessVariance := max(count.Variance-2*level*covariance+level*level*patientCount.Variance, 0)
			searches[index].addPoint(point, count.Value-level*patientCount.Value, noisedsum.IntervalDeviations*math.Sqrt(excessVariance))
		}
	}
	figures := []Figure{newCountFigure(patientCount)}
	for index, search := range searches {
		if !patientCount.IsPositive() {
			search.lowerPoint, search.upperPoint = 0, lastPoint
		}
		// A value is up to half a step from its point.
		halfStep := quantile.settings.Step / 2
		figures = append(figures, Figure{Name: "quantile", Item: formatNumber(levels[index]), Estimate: &pomonav1.Estimate{
			Value: quantile.getPoint(search.point),
			Lower: clampToBounds(quantile.getPoint(search.lowerPoint)-halfStep, quantile.column),
			Upper: clampToBounds(quantile.getPoint(search.upperPoint)+halfStep, quantile.column),
		}})
	}
	return figures
}

// assumeTotals spreads the patients evenly between the bounds.
func (quantile quantile) assumeTotals(patientCount float64) []float64 {
	totals := make([]float64, quantile.binCount)
	for point := range quantile.pointCount {
		totals[point] = patientCount / float64(quantile.pointCount)
	}
	return totals
}
