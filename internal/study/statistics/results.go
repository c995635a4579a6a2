package statistics

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
)

// Figure is one value of a statistic, with a 95% interval for its exact value.
type Figure struct {
	// Name is, for example, "patient_count" or "survival".
	Name string
	// Item is a bin, a quantile, a time or a column, and OtherItem the second column of a pair. They are empty if the statistic
	// has one such figure.
	Item, OtherItem string
	*pomonav1.Estimate
}

// Result is a figure for one group of patients.
type Result struct {
	// Statistic is the name from the study file, and Function is, for example, "mean".
	Statistic, Function string
	// Attribute and Group are empty for all patients.
	Attribute, Group string
	Figure
}

func newCountFigure(patientCount noisedsum.Sum) Figure {
	return Figure{Name: "patient_count", Estimate: noisedsum.EstimateCount(patientCount)}
}

// formatNumber omits the last digits, which have the rounding error of a multiple of a step.
func formatNumber(value float64) string { return strconv.FormatFloat(value, 'g', 12, 64) }

// CheckSum returns an error unless DecodeSum accepts sum.
func (layout *Layout) CheckSum(sum []float64) error {
	if len(sum) != layout.length || slices.ContainsFunc(sum, func(value float64) bool { return !(math.Abs(value) <= MaxMagnitude*MaxMagnitude) }) {
		return fmt.Errorf("statistics_sum has %d values, expected %d finite ones", len(sum), layout.length)
	}
	return nil
}

// DecodeSum returns each statistic's results for all patients, and then for each group.
func (layout *Layout) DecodeSum(sum []float64) ([]Result, error) {
	if err := layout.CheckSum(sum); err != nil {
		return nil, err
	}
	return layout.decodeWithVariance(sum, noisedsum.MeasureVariance(sum)), nil
}

func (layout *Layout) decodeWithVariance(sum []float64, variance float64) (results []Result) {
	for _, part := range layout.parts {
		blockLength, blockVariance := part.getBlockLength(), variance/(part.weight*part.weight)
		appendResults := func(attribute, group string, weightedBlock []float64, variance float64) {
			block := make([]float64, blockLength)
			for index, value := range weightedBlock {
				block[index] = value / part.weight
			}
			for _, figure := range part.decodeBlock(block, variance) {
				results = append(results, Result{part.settings.Name, FormatFunction(part.settings.Function), attribute, group, figure})
			}
		}
		whole, varianceFactor := part.mergeBlocks(sum)
		appendResults("", "", whole, varianceFactor*blockVariance)
		for _, partition := range part.partitions {
			if attribute := partition.attribute; attribute != nil {
				for blockIndex, group := range append(slices.Clone(attribute.Values), Other) {
					appendResults(attribute.Attribute, group, getBlock(sum, partition, blockIndex, blockLength), blockVariance)
				}
			}
		}
	}
	return results
}

// mergeBlocks returns the block of all patients, and its variance as a multiple of one block's. Each partition's blocks add up
// to it, and those sums are averaged with weights inverse to their variances.
func (part part) mergeBlocks(sum []float64) (whole []float64, varianceFactor float64) {
	var precision float64
	for _, partition := range part.partitions {
		precision += 1 / float64(partition.blockCount)
	}
	whole = make([]float64, part.getBlockLength())
	for _, partition := range part.partitions {
		for blockIndex := range partition.blockCount {
			for index, value := range getBlock(sum, partition, blockIndex, len(whole)) {
				whole[index] += value / float64(partition.blockCount) / precision
			}
		}
	}
	return whole, 1 / precision
}

// PredictResults returns the results of patientCount typical patients, who are spread evenly over each attribute's values.
// Only the intervals' widths have a meaning. deviation is that of the noise in each coordinate.
func (layout *Layout) PredictResults(deviation float64, patientCount int) []Result {
	sum := make([]float64, layout.length)
	for _, part := range layout.parts {
		for _, partition := range part.partitions {
			groupCount := max(len(partition.attribute.GetValues()), 1)
			totals := part.assumeTotals(float64(patientCount) / float64(groupCount))
			for blockIndex := range groupCount {
				part.encodeTotals(totals, getBlock(sum, partition, blockIndex, len(totals)))
			}
		}
	}
	return slices.DeleteFunc(layout.decodeWithVariance(sum, deviation*deviation), func(result Result) bool { return result.Group == Other })
}

// GetHalfWidth returns the longer side of the interval, since the other may end at a bound.
func (figure Figure) GetHalfWidth() float64 {
	return max(figure.Upper-figure.Value, figure.Value-figure.Lower)
}
