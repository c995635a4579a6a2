package statistics

import (
	"fmt"
	"math"
	"slices"
	"sort"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
)

// oneHot is the part of a function whose code is the index of the only total that a patient is in.
type oneHot struct{}

func (oneHot) addPatient(totals []int64, codes []int32) { totals[codes[0]] += fixedPointOne }

// count has one coordinate, which is 1 for a patient who has a selected row, with a value if the statistic has a column.
type count struct {
	oneHot
	settings *pomonav1.Statistic
}

func (count) getBlockLength() int { return 1 }

func (count count) encodePatients(rows *selectedRows) ([]int32, error) {
	source := "true"
	if columns := count.settings.Columns; len(columns) > 0 {
		source = columns[0].Expression
	}
	valueCounts, err := rows.aggregateColumn(source, countAggregate, false)
	if err != nil {
		return nil, err
	}
	return encodeValues(valueCounts.Values, func(valueCount float64) int32 {
		if valueCount == 0 {
			return missingCode
		}
		return 0
	}), nil
}

func (count) encodeBlock(totals, block []float64) { copy(block, totals) }

func (count) decodeBlock(block []float64, variance float64) []Figure {
	return []Figure{newCountFigure(noisedsum.Sum{Value: block[0], Variance: variance})}
}

func (count) assumeTotals(patientCount float64) []float64 { return []float64{patientCount} }

// mean has two coordinates: 1, and the value with its bounds mapped to -1 and 1. Centering halves the noise, and keeps most of
// the count's noise out of the mean.
type mean struct{ settings *pomonav1.Statistic }

// These divide the squared norm. They are best for a mean halfway between the middle and a bound.
var meanCountWeight, meanValueWeight = math.Sqrt(1.0 / 3), math.Sqrt(2.0 / 3)

func (mean) getBlockLength() int { return 2 }

func (mean mean) encodePatients(rows *selectedRows) ([]int32, error) {
	column := mean.settings.Columns[0]
	middle, radius := getMiddle(column), getRadius(column)
	// The clamp follows the division, which may round a bound to more than 1.
	return rows.encodeColumn(mean.settings, func(value float64) int32 { return int32(min(max((value-middle)/radius, -1), 1) * fixedPointOne) })
}

func (mean) addPatient(totals []int64, codes []int32) {
	totals[0] += fixedPointOne
	totals[1] += int64(codes[0])
}

func (mean) encodeBlock(totals, block []float64) {
	block[0], block[1] = meanCountWeight*totals[0], meanValueWeight*totals[1]
}

func (mean mean) decodeBlock(block []float64, variance float64) []Figure {
	patientCount, centeredSum := readCoordinate(block[0], meanCountWeight, variance), readCoordinate(block[1], meanValueWeight, variance)
	middle, radius := getMiddle(mean.settings.Columns[0]), getRadius(mean.settings.Columns[0])
	sum := middle*patientCount.Value + radius*centeredSum.Value
	halfWidth := noisedsum.IntervalDeviations * math.Sqrt(middle*middle*patientCount.Variance+radius*radius*centeredSum.Variance)
	return []Figure{
		newCountFigure(patientCount),
		{Name: "mean", Estimate: noisedsum.ScaleEstimate(noisedsum.EstimateRatio(centeredSum, patientCount, 0, noisedsum.SignedRange), radius, middle)},
		{Name: "sum", Estimate: &pomonav1.Estimate{Value: sum, Lower: sum - halfWidth, Upper: sum + halfWidth}},
	}
}

func (mean) assumeTotals(patientCount float64) []float64 {
	return []float64{patientCount, -patientCount / 2}
}

// readCoordinate returns the total of a coordinate that has weight.
func readCoordinate(value, weight, variance float64) noisedsum.Sum {
	return noisedsum.Sum{Value: value / weight, Variance: variance / (weight * weight)}
}

// histogram has a coordinate for each bin or category, and a last one for Other.
type histogram struct {
	oneHot
	settings *pomonav1.Statistic
}

func (histogram histogram) getBlockLength() int {
	return max(len(histogram.settings.BinEdges), len(histogram.settings.Categories)+1)
}

func (histogram histogram) encodePatients(rows *selectedRows) ([]int32, error) {
	settings := histogram.settings
	if edges := settings.BinEdges; len(edges) > 0 {
		lastEdge := len(edges) - 1
		return rows.encodeColumn(settings, func(value float64) int32 {
			if value < edges[0] || value > edges[lastEdge] {
				return int32(lastEdge)
			}
			// The last bin includes its upper edge, as in numpy.histogram.
			return int32(sort.Search(lastEdge-1, func(bin int) bool { return value < edges[bin+1] }))
		})
	}
	source := settings.Columns[0].Expression
	column, err := rows.aggregateColumn(source, settings.PerPatient, true)
	if err != nil {
		return nil, err
	}
	indexes, err := findLabelIndexes(source, column, settings.Categories)
	return encodeValues(indexes, func(index float64) int32 { return int32(index) }), err
}

func (histogram) encodeBlock(totals, block []float64) { copy(block, totals) }

func (histogram histogram) listLabels() []string {
	labels, edges := slices.Clone(histogram.settings.Categories), histogram.settings.BinEdges
	for bin := range len(edges) - 1 {
		bracket := ")"
		if bin == len(edges)-2 {
			bracket = "]"
		}
		labels = append(labels, fmt.Sprintf("[%s, %s%s", formatNumber(edges[bin]), formatNumber(edges[bin+1]), bracket))
	}
	return append(labels, Other)
}

func (histogram histogram) decodeBlock(block []float64, variance float64) []Figure {
	var total noisedsum.Sum
	for _, value := range block {
		total = total.AddIndependent(noisedsum.Sum{Value: value, Variance: variance})
	}
	counts, fractions := []Figure{newCountFigure(total)}, []Figure(nil)
	for bin, label := range histogram.listLabels() {
		count := noisedsum.Sum{Value: block[bin], Variance: variance}
		counts = append(counts, Figure{Name: "count", Item: label, Estimate: noisedsum.EstimateCount(count)})
		fractions = append(fractions, Figure{Name: "fraction", Item: label, Estimate: noisedsum.EstimateRatio(count, total, variance, noisedsum.UnitRange)})
	}
	return append(counts, fractions...)
}

func (histogram histogram) assumeTotals(patientCount float64) []float64 {
	binCount := histogram.getBlockLength() - 1
	return append(slices.Repeat([]float64{patientCount / float64(binCount)}, binCount), 0)
}
