package evaluation

import (
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
)

// The vector is a durable format, because all agents of a round must agree on it:
//
//	NoiseCoordinateCount   zeros, whose sums measure the noise
//	one block              for all patients
//	one block each         for each value of each attribute
//
// A block has the scalars below, and for the binary task then the histograms of labels 0 and 1. A patient is in the first
// block, and in at most one block of each attribute.

// scalar is a coordinate of a block. Before its weight, each is from -1 to 1 for one patient.
type scalar int

const (
	// countScalar is 1 for a patient who has a row.
	countScalar scalar = iota
	// lossScalar is the mean loss divided by max_loss, and clampedLossScalar is 1 if that had to be clamped.
	lossScalar
	clampedLossScalar
	// One of these is 1 for a patient who reported a gradient's norm.
	clippedScalar
	unclippedScalar
	// The others are means over the rows. accuracyScalar is 1 for a correct prediction, and otherwise -1.
	accuracyScalar
	// One of these is 1 for a valid row.
	negativeScalar
	positiveScalar
	predictionScalar
	scalarCount
)

// The parts of a block have a norm of at most 1 each, and divide its squared norm in these proportions. The variance of a
// part's sums is inversely proportional to its share. journal/evaluation-rounds.md has the measurements.
const (
	countShare       = 4
	lossShare        = 12
	clampedLossShare = 2
	clippingShare    = 4
	accuracyShare    = 4
	labelShare       = 14
	predictionShare  = 10
	histogramShare   = 50
)

// layout has the positions and weights of one study's vector.
type layout struct {
	blockCount, binCount int
	// A scalar that the task does not have has weight 0.
	scalarWeights   [scalarCount]float64
	histogramWeight float64
}

func newLayout(settings *pomonav1.EvaluationSpec) layout {
	shares := [scalarCount]float64{
		countScalar: countShare, lossScalar: lossShare, clampedLossScalar: clampedLossShare,
		clippedScalar: clippingShare, unclippedScalar: clippingShare,
	}
	totalShare := float64(countShare + lossShare + clampedLossShare + clippingShare)
	if settings.GetTask() != regressionTask {
		shares[accuracyScalar] = accuracyShare
		totalShare += accuracyShare
	}
	if settings.GetTask() == binaryTask {
		shares[negativeScalar], shares[positiveScalar], shares[predictionScalar] = labelShare, labelShare, predictionShare
		totalShare += labelShare + predictionShare + histogramShare
	}
	totalShare *= float64(1 + len(settings.GetGroupBy()))

	result := layout{blockCount: 1, binCount: int(settings.GetScoreBinCount()), histogramWeight: math.Sqrt(histogramShare / totalShare)}
	for index, share := range shares {
		result.scalarWeights[index] = math.Sqrt(share / totalShare)
	}
	for _, attribute := range settings.GetGroupBy() {
		result.blockCount += len(attribute.GetValues())
	}
	return result
}

func (layout layout) getBlockLength() int { return int(scalarCount) + 2*layout.binCount }

// getBlockOffset returns the vector's length for blockCount.
func (layout layout) getBlockOffset(blockIndex int) int {
	return noisedsum.NoiseCoordinateCount + blockIndex*layout.getBlockLength()
}

// getHistogramOffset returns a position within a block.
func (layout layout) getHistogramOffset(label int) int {
	return int(scalarCount) + label*layout.binCount
}

// CountCoordinates returns the length of the vector of a study for which HasOwnSum is true.
func CountCoordinates(settings *pomonav1.EvaluationSpec) int {
	layout := newLayout(settings)
	return layout.getBlockOffset(layout.blockCount)
}
