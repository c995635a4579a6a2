// Package statistics maps the rows of a hospital's table to a sum over patients, and maps the noised sum of all hospitals to
// values with 95% intervals. It reads no clock, file or socket.
//
// The privacy guarantee depends on this package: for any table, one patient's whole vector has an L2 norm of at most
// [noisedsum.ClipNorm], and does not depend on another patient's rows. Each function's vector has a norm of at most 1, a patient
// is in one block of each partition, and the squares of the partitions' weights add up to 1.
//
//	statistics.go  the vector's layout
//	settings.go    the defaults and limits of a Statistic
//	rows.go        from a table's rows to one value for each patient
//	cohort.go      from patients to a sum
//	results.go     from a sum to results, and the intervals that a study will have
//	moments.go     count, mean and histogram
//	grid.go        what quantile.go and survival.go share
//	covariance.go  covariance
//
// journal/statistics-rounds.md has the measurements behind the weights.
package statistics

import (
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
)

// Other labels the group of the patients who have no declared value, and the bin of the values outside a histogram.
const Other = "(other)"

const (
	// fixedPointOne represents 1 in a code and in a total. Totals are integers, so one patient cannot change how another is
	// rounded. With 2^30 patients they stay below 2^63.
	fixedPointOne = 1 << 30
	// missingCode as a patient's first code leaves the patient out of the statistic.
	missingCode = math.MinInt32
)

// function is one statistic's mapping for one set of patients. It is immutable.
//
// A patient's values become codes before the agent joins a round. In the round, the admitted patients' codes are added to
// totals, and one linear map turns those into the block's coordinates. Totals and blocks have the same length.
type function interface {
	getBlockLength() int
	// encodePatients returns the same number of codes for each patient of rows.
	encodePatients(rows *selectedRows) (codes []int32, err error)
	addPatient(totals []int64, codes []int32)
	// encodeBlock must give a norm of at most 1 for the totals of one patient.
	encodeBlock(totals, block []float64)
	// decodeBlock takes the variance of the noise in each coordinate.
	decodeBlock(block []float64, variance float64) []Figure
	// assumeTotals returns the totals of typical patients, for which the intervals are predicted.
	assumeTotals(patientCount float64) []float64
}

func newFunction(settings *pomonav1.Statistic) function {
	switch settings.Function {
	case countFunction:
		return count{settings: settings}
	case meanFunction:
		return mean{settings}
	case histogramFunction:
		return histogram{settings: settings}
	case quantileFunction:
		return quantile{newGrid(settings)}
	case survivalFunction:
		return survival{newGrid(settings)}
	default:
		return newCovariance(settings)
	}
}

// Layout has the positions and weights of one study's vector. It is safe for concurrent use.
//
// The vector is a durable format, because all agents of a round and all readers of its sum must agree on it. It starts with
// noisedsum.NoiseCoordinateCount zeros. Each statistic then has a partition for each attribute of its group_by, with a block for
// each value and a last one for Other. Without group_by it has one partition of one block.
//
// All patients together are the sum of a partition's blocks. A block of their own would take half of each group's precision.
type Layout struct {
	where  string
	parts  []part
	length int
}

// part is one statistic's range of the vector.
type part struct {
	function
	settings   *pomonav1.Statistic
	partitions []partition
	// weight multiplies every coordinate.
	weight float64
}

type partition struct {
	// attribute is nil without group_by.
	attribute          *pomonav1.GroupAttribute
	offset, blockCount int
}

// NewLayout returns the layout of a specification that ValidateSpec accepts.
func NewLayout(spec *pomonav1.StudySpec) *Layout {
	layout := &Layout{where: spec.GetData().GetWhere(), length: noisedsum.NoiseCoordinateCount}
	var totalWeight float64
	for _, settings := range spec.GetStatistics() {
		totalWeight += settings.Weight
	}
	for _, settings := range spec.GetStatistics() {
		attributes := settings.GroupBy
		if len(attributes) == 0 {
			attributes = []*pomonav1.GroupAttribute{nil}
		}
		next := part{function: newFunction(settings), settings: settings}
		next.weight = noisedsum.ClipNorm * math.Sqrt(settings.Weight/totalWeight/float64(len(attributes)))
		for _, attribute := range attributes {
			blockCount := len(attribute.GetValues()) + 1
			next.partitions = append(next.partitions, partition{attribute, layout.length, blockCount})
			layout.length += blockCount * next.getBlockLength()
		}
		layout.parts = append(layout.parts, next)
	}
	return layout
}

// CountCoordinates returns the vector's length.
func (layout *Layout) CountCoordinates() int { return layout.length }

// getBlock returns the elements of one block of partition.
func getBlock[Element any](vector []Element, partition partition, blockIndex, blockLength int) []Element {
	return vector[partition.offset+blockIndex*blockLength:][:blockLength]
}

// encodeTotals writes the weighted coordinates of a block.
func (part part) encodeTotals(totals, block []float64) {
	part.encodeBlock(totals, block)
	for index := range block {
		block[index] *= part.weight
	}
}
