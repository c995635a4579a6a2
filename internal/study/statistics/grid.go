package statistics

import (
	"cmp"
	"math"
	"strconv"
	"sync"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
)

// gridTolerance, in steps, keeps a value such as 0.3 on its point although 0.3 / 0.1 is not 3.
const gridTolerance = 1e-9

// grid is the points from the lower bound to the upper one, a step apart. A histogram over them is summed in the harmonic basis,
// because quantiles and survival need its cumulative counts.
type grid struct {
	oneHot
	settings   *pomonav1.Statistic
	column     *pomonav1.StatisticColumn
	pointCount int
	// binCount is pointCount, rounded up to the even number that the basis needs.
	binCount int
	// The ledger needs only the length of a block, so the basis is computed on first use.
	getBasis func() noisedsum.HarmonicBasis
}

func countSteps(settings *pomonav1.Statistic) float64 {
	return max(math.Ceil((settings.Columns[0].Upper-settings.Columns[0].Lower)/settings.Step-gridTolerance), 1)
}

func newGrid(settings *pomonav1.Statistic) grid {
	pointCount := int(countSteps(settings)) + 1
	binCount := pointCount + pointCount%2
	return grid{
		settings: settings, column: settings.Columns[0], pointCount: pointCount, binCount: binCount,
		getBasis: sync.OnceValue(func() noisedsum.HarmonicBasis { return noisedsum.NewHarmonicBasis(binCount) }),
	}
}

// getPoint returns the value of a point. The last one is the upper bound.
func (grid grid) getPoint(index int) float64 {
	value := grid.column.Lower + float64(index)*grid.settings.Step
	// A point has no more decimals than the bound and the step, so later ones are rounding error.
	decimalCount := max(int(-math.Log10(grid.settings.Step*gridTolerance)), 0)
	value, _ = strconv.ParseFloat(strconv.FormatFloat(value, 'f', decimalCount, 64), 64)
	// Or turns -0 into 0.
	return clampToBounds(cmp.Or(value), grid.column)
}

// findPoint returns the index of the point to which round takes value.
func (grid grid) findPoint(value float64, round func(float64) float64) int32 {
	lastPoint := float64(grid.pointCount - 1)
	if value >= grid.column.Upper {
		return int32(lastPoint)
	}
	return int32(min(max(round((value-grid.column.Lower)/grid.settings.Step-gridTolerance), 0), lastPoint))
}

func (grid grid) encodeHistogram(counts, coordinates []float64) {
	basis := grid.getBasis()
	for bin, count := range counts {
		basis.AddBin(coordinates, bin, count)
	}
}

// linearSum is a linear function of a block. Its gradient gives its noise, and its covariance with any other such function.
type linearSum struct {
	value    float64
	gradient []float64
}

func newLinearSum(blockLength int) *linearSum {
	return &linearSum{gradient: make([]float64, blockLength)}
}

// addBin adds factor times one bin of the histogram at offset in the block. counts are that histogram's.
func (grid grid) addBin(sum *linearSum, counts []float64, offset, bin int, factor float64) {
	sum.value += factor * counts[bin]
	grid.getBasis().AddBinGradient(sum.gradient[offset:], bin, factor)
}

// addHistogram adds factor times all points of the histogram at offset in the block.
func (grid grid) addHistogram(sum *linearSum, counts []float64, offset int, factor float64) {
	for bin := range grid.binCount {
		grid.addBin(sum, counts, offset, bin, factor)
	}
}

// addNoise returns the sum with its variance, for this variance in each coordinate.
func (sum *linearSum) addNoise(variance float64) noisedsum.Sum {
	return noisedsum.Sum{Value: sum.value, Variance: variance * noisedsum.ComputeDotProduct(sum.gradient, sum.gradient)}
}
