package statistics

import (
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
)

// covariance sums the first and second moments of x, which is a patient's clamped values less their centers, divided by their
// scales and by normBound. A longer x is shortened to a norm of 1. The block is:
//
//	1
//	1 if x was shortened
//	x
//	x[i] × x[j] for j ≥ i, by rows
//
// The matrix of the products has a norm of |x|², in which each product off the diagonal counts twice. So those take a weight
// of √2. The noise grows with normBound², which is why a researcher can state the centers, the scales and max_norm.
type covariance struct {
	settings  *pomonav1.Statistic
	normBound float64
	// The squares of these add up to 1. clippedWeight is 0 without max_norm.
	countWeight, clippedWeight, valueWeight, productWeight float64
}

const (
	countIndex = iota
	clippedIndex
	firstValueIndex
)

func newCovariance(settings *pomonav1.Statistic) covariance {
	result := covariance{settings: settings}
	for _, column := range settings.Columns {
		result.normBound = math.Hypot(result.normBound, max(column.GetCenter()-column.Lower, column.Upper-column.GetCenter())/column.Scale)
	}
	// The products' noise grows with the number of columns faster than that of the values.
	countShare, clippedShare, valueShare, productShare := 1.0, 0.0, 2.0, float64(3+len(settings.Columns))
	if settings.MaxNorm != 0 {
		result.normBound, clippedShare = min(result.normBound, settings.MaxNorm), 0.25
	}
	totalShare := countShare + clippedShare + valueShare + productShare
	result.countWeight, result.clippedWeight = math.Sqrt(countShare/totalShare), math.Sqrt(clippedShare/totalShare)
	result.valueWeight, result.productWeight = math.Sqrt(valueShare/totalShare), math.Sqrt(productShare/totalShare)
	return result
}

func (covariance covariance) getBlockLength() int {
	columnCount := len(covariance.settings.Columns)
	return covariance.getProductIndex(columnCount-1, columnCount-1) + 1
}

// getProductIndex requires first ≤ second.
func (covariance covariance) getProductIndex(first, second int) int {
	columnCount := len(covariance.settings.Columns)
	return firstValueIndex + columnCount + first*columnCount - first*(first+1)/2 + second
}

func (covariance covariance) getProductWeight(first, second int) float64 {
	if first == second {
		return covariance.productWeight
	}
	return math.Sqrt2 * covariance.productWeight
}

// encodePatients returns, for each patient, whether x was shortened, and then x. A patient needs a value of every column.
func (covariance covariance) encodePatients(rows *selectedRows) ([]int32, error) {
	columns := covariance.settings.Columns
	valuesByColumn := make([][]float64, len(columns))
	for index, column := range columns {
		values, err := rows.aggregateColumn(column.Expression, covariance.settings.PerPatient, false)
		if err != nil {
			return nil, err
		}
		valuesByColumn[index] = values.Values
	}
	allCodes, vector := make([]int32, rows.patientCount*(1+len(columns))), make([]float64, len(columns))
	for patient := range rows.patientCount {
		var squaredNorm float64
		for index, column := range columns {
			vector[index] = (clampToBounds(valuesByColumn[index][patient], column) - *column.Center) / (column.Scale * covariance.normBound)
			squaredNorm += vector[index] * vector[index]
		}
		codes := allCodes[patient*(1+len(columns)):]
		if math.IsNaN(squaredNorm) {
			codes[0] = missingCode
			continue
		}
		// A patient at the bounds has a norm of 1 with a rounding error.
		if squaredNorm > 1+gridTolerance {
			codes[0] = 1
		}
		factor := fixedPointOne / math.Sqrt(max(squaredNorm, 1))
		for index, value := range vector {
			codes[1+index] = int32(value * factor)
		}
	}
	return allCodes, nil
}

func (covariance) addPatient(totals []int64, codes []int32) {
	totals[countIndex] += fixedPointOne
	totals[clippedIndex] += fixedPointOne * int64(codes[0])
	vector := codes[1:]
	products := totals[firstValueIndex+len(vector):]
	for first, value := range vector {
		totals[firstValueIndex+first] += int64(value)
		seconds := vector[first:]
		row := products[:len(seconds)]
		for index, second := range seconds {
			// The division rounds toward zero, so it cannot increase the norm.
			row[index] += int64(value) * int64(second) / fixedPointOne
		}
		products = products[len(seconds):]
	}
}

func (covariance covariance) encodeBlock(totals, block []float64) {
	block[countIndex], block[clippedIndex] = covariance.countWeight*totals[countIndex], covariance.clippedWeight*totals[clippedIndex]
	for first := range covariance.settings.Columns {
		block[firstValueIndex+first] = covariance.valueWeight * totals[firstValueIndex+first]
		for second := first; second < len(covariance.settings.Columns); second++ {
			index := covariance.getProductIndex(first, second)
			block[index] = covariance.getProductWeight(first, second) * totals[index]
		}
	}
}

// The totals on which the figures of a pair of columns depend. Their noise is independent.
const (
	pairCount = iota
	pairFirstSum
	pairSecondSum
	pairProductSum
	pairFirstSquareSum
	pairSecondSquareSum
	pairTotalCount
)

type pairTotals [pairTotalCount]noisedsum.Sum

// pairFunction is a function of pairTotals, with its derivative with respect to each.
type pairFunction struct {
	value    float64
	gradient [pairTotalCount]float64
}

// centerProducts returns the sum of the products of two columns' deviations from their means. Its parameters index totals.
func (totals *pairTotals) centerProducts(productSum, firstSum, secondSum int) (result pairFunction) {
	count := max(totals[pairCount].Value, math.Sqrt(totals[pairCount].Variance), 1)
	firstMean, secondMean := totals[firstSum].Value/count, totals[secondSum].Value/count
	result.value = totals[productSum].Value - count*firstMean*secondMean
	result.gradient[productSum], result.gradient[pairCount] = 1, firstMean*secondMean
	result.gradient[firstSum] -= secondMean
	result.gradient[secondSum] -= firstMean
	return result
}

func (totals *pairTotals) computeNoiseCovariance(left, right pairFunction) (sum float64) {
	for index, total := range totals {
		sum += left.gradient[index] * right.gradient[index] * total.Variance
	}
	return sum
}

func (totals *pairTotals) addNoise(function pairFunction) noisedsum.Sum {
	return noisedsum.Sum{Value: function.value, Variance: totals.computeNoiseCovariance(function, function)}
}

func (totals *pairTotals) estimateRatio(numerator, denominator pairFunction, bounds noisedsum.Range) *pomonav1.Estimate {
	return noisedsum.EstimateRatio(
		totals.addNoise(numerator), totals.addNoise(denominator), totals.computeNoiseCovariance(numerator, denominator), bounds)
}

// estimateCovariance divides by one less than the count, as pandas does.
func (totals *pairTotals) estimateCovariance(centered pairFunction, bounds noisedsum.Range) *pomonav1.Estimate {
	divisor := pairFunction{value: totals[pairCount].Value - 1}
	divisor.gradient[pairCount] = 1
	return totals.estimateRatio(centered, divisor, bounds)
}

func (totals *pairTotals) estimateCorrelation(centered pairFunction) *pomonav1.Estimate {
	first := totals.centerProducts(pairFirstSquareSum, pairFirstSum, pairFirstSum)
	second := totals.centerProducts(pairSecondSquareSum, pairSecondSum, pairSecondSum)
	if !totals[pairCount].IsPositive() || !totals.addNoise(first).IsPositive() || !totals.addNoise(second).IsPositive() {
		return noisedsum.SignedRange.ClampEstimate(0, -1, 1)
	}
	divisor := pairFunction{value: math.Sqrt(first.value * second.value)}
	for index := range divisor.gradient {
		divisor.gradient[index] = (first.gradient[index]*second.value + second.gradient[index]*first.value) / (2 * divisor.value)
	}
	return totals.estimateRatio(centered, divisor, noisedsum.SignedRange)
}

func (covariance covariance) decodeBlock(block []float64, variance float64) []Figure {
	count := readCoordinate(block[countIndex], covariance.countWeight, variance)
	figures := []Figure{newCountFigure(count)}
	if covariance.clippedWeight > 0 {
		clippedCount := readCoordinate(block[clippedIndex], covariance.clippedWeight, variance)
		figures = append(figures, Figure{Name: "clipped_fraction", Estimate: noisedsum.EstimateRatio(clippedCount, count, 0, noisedsum.UnitRange)})
	}
	readValueSum := func(index int) noisedsum.Sum {
		return readCoordinate(block[firstValueIndex+index], covariance.valueWeight, variance)
	}
	readProductSum := func(first, second int) noisedsum.Sum {
		return readCoordinate(block[covariance.getProductIndex(first, second)], covariance.getProductWeight(first, second), variance)
	}
	columns := covariance.settings.Columns
	var deviations, covariances, correlations []Figure
	for first, firstColumn := range columns {
		item, firstUnit := formatLabel(firstColumn.Expression), firstColumn.Scale*covariance.normBound
		bounds := noisedsum.Range{Lower: (firstColumn.Lower - *firstColumn.Center) / firstUnit, Upper: (firstColumn.Upper - *firstColumn.Center) / firstUnit}
		mean := noisedsum.ScaleEstimate(noisedsum.EstimateRatio(readValueSum(first), count, 0, bounds), firstUnit, *firstColumn.Center)
		figures = append(figures, Figure{Name: "mean", Item: item, Estimate: mean})
		for second := first; second < len(columns); second++ {
			otherItem, unit := formatLabel(columns[second].Expression), firstUnit*columns[second].Scale*covariance.normBound
			totals := &pairTotals{
				count, readValueSum(first), readValueSum(second), readProductSum(first, second), readProductSum(first, first), readProductSum(second, second),
			}
			// Two patients at opposite bounds have the largest covariance.
			limit := 2 * getRadius(firstColumn) * getRadius(columns[second]) / unit
			var estimate *pomonav1.Estimate
			if second == first {
				centered := totals.centerProducts(pairProductSum, pairFirstSum, pairFirstSum)
				estimate = noisedsum.ScaleEstimate(totals.estimateCovariance(centered, noisedsum.Range{Upper: limit}), unit, 0)
				deviations = append(deviations, Figure{Name: "standard_deviation", Item: item, Estimate: &pomonav1.Estimate{
					Value: math.Sqrt(estimate.Value), Lower: math.Sqrt(estimate.Lower), Upper: math.Sqrt(estimate.Upper),
				}})
			} else {
				centered := totals.centerProducts(pairProductSum, pairFirstSum, pairSecondSum)
				estimate = noisedsum.ScaleEstimate(totals.estimateCovariance(centered, noisedsum.Range{Lower: -limit, Upper: limit}), unit, 0)
				correlations = append(correlations, Figure{"correlation", item, otherItem, totals.estimateCorrelation(centered)})
			}
			covariances = append(covariances, Figure{"covariance", item, otherItem, estimate})
		}
	}
	return append(append(append(figures, deviations...), covariances...), correlations...)
}

// assumeTotals takes independent columns whose means are their centers. Each has its scale as its standard deviation, unless that
// exceeds that of evenly spread values, or unless max_norm is too low for it.
func (covariance covariance) assumeTotals(patientCount float64) []float64 {
	totals, columns := make([]float64, covariance.getBlockLength()), covariance.settings.Columns
	totals[countIndex] = patientCount
	for index, column := range columns {
		deviation := min(1, getRadius(column)/math.Sqrt(3)/column.Scale) / covariance.normBound
		totals[covariance.getProductIndex(index, index)] = patientCount * min(deviation*deviation, 1/float64(len(columns)))
	}
	return totals
}
