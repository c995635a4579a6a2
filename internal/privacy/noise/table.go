package noise

import (
	"math"
	"math/bits"
	"sync/atomic"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

const (
	// A bucket and a level, one byte each, select one of stripCount strips.
	levelCount = 256
	stripCount = 256 * levelCount
	// rowBits is the number of random bits that select a row of a strip.
	rowBits = 32
	// The bins of the tail start at the first multiple of their width from tailStartSigmas * sigma up.
	tailStartSigmas = 3.5
	// maxBodyBinCount bounds the bins before the tail, each of which needs an inner bucket of its own.
	maxBodyBinCount = 240
	// minTailBlockSigmas exceeds ln(2) / tailStartSigmas, so the curve falls by more than half in each block.
	minTailBlockSigmas = 0.25
	// floatMargin is the relative distance from the curve within which float64 is
	// not trusted. The error of math.Exp as used here is below 2^-41.
	floatMargin = 1.0 / (1 << 36)
)

// strip is a rectangle of unit cells: one column for each integer of a bin, and
// 2^rowBits rows. height is the number of strips below it.
type strip struct{ bin, height uint16 }

// table is an immutable cover of the curve peak * exp(-x²/2σ²) by stripCount strips.
// Column c stands for x = c and for x = -1 - c, so every integer has one column and one sign.
//
// The sampler is exact if the strips are disjoint and cover the area under the
// curve, and the inner ones lie wholly under it. Both are inequalities, so building
// the table in float64 with a margin costs only a few more rejections.
type table struct {
	// innerStrips gives the bin of each inner strip, and bin 0 for the others. It is first so that it is aligned.
	innerStrips kernel.AliasTable
	// edgeStrips has levelCount elements for each bucket from innerStrips.FirstEdgeBucket up.
	edgeStrips []strip
	sigma      uint32
	peak       uint64
	// The tail repeats the tailBinCount bins from bodyBinCount up without end.
	// The cells of its block k have height 2^-(k+1).
	bodyBinCount, tailBinCount int
	// taylorCoefficients holds three terms of the curve's series at the start of each bin, up to the tail's first.
	taylorCoefficients [][3]float64
	// estimateError exceeds the error of those terms by more than one row.
	estimateError float64
}

// tableCache is direct-mapped by sigma and holds at most 16 MiB. A miss only
// rebuilds a table, so the cache needs no lock and no eviction policy.
var tableCache [1021]atomic.Pointer[table]

func getTable(sigma uint32) *table {
	entry := &tableCache[sigma%uint32(len(tableCache))]
	if cached := entry.Load(); cached != nil && cached.sigma == sigma {
		return cached
	}
	built := buildTable(sigma)
	entry.Store(built)
	return built
}

// buildTable uses the narrowest bins whose width is a power of two.
func buildTable(sigma uint32) *table {
	binBits := bits.Len(uint(math.Ceil(tailStartSigmas*float64(sigma)/maxBodyBinCount)) - 1)
	binsPerSigma := math.Ldexp(float64(sigma), -binBits)
	table := &table{
		sigma:        sigma,
		bodyBinCount: int(math.Ceil(tailStartSigmas * binsPerSigma)),
		tailBinCount: int(math.Ceil(minTailBlockSigmas * binsPerSigma)),
	}
	table.innerStrips.BinBits = uint8(binBits)
	fillAliasTable(&table.innerStrips, table.stackStrips())
	table.expandCurve(binsPerSigma)
	return table
}

// expandCurve sets taylorCoefficients and estimateError.
func (table *table) expandCurve(binsPerSigma float64) {
	sigma := float64(table.sigma)
	table.taylorCoefficients = make([][3]float64, table.bodyBinCount+1)
	for bin := range table.taylorCoefficients {
		deviations := float64(bin) / binsPerSigma
		height := float64(table.peak) * math.Exp(-deviations*deviations/2)
		table.taylorCoefficients[bin] = [3]float64{
			height,
			-height * deviations / sigma,
			height * (deviations*deviations - 1) / (2 * sigma * sigma),
		}
	}
	// The third derivative of exp(-x²/2) is within ±1.381, so Lagrange's remainder is below 0.231 peak / binsPerSigma³.
	// The rest of the bound is over 2^-25 of the peak, which covers rounding and one row.
	table.estimateError = 0.25 * float64(table.peak) / (binsPerSigma * binsPerSigma * binsPerSigma)
}

// stackStrips sets peak and edgeStrips. It returns the number of inner strips of
// each bin, padded with zeros so that their mean is levelCount.
func (table *table) stackStrips() (innerCounts []int) {
	// The curve at each bin's first column, and the same relative to the height of the bin's cells.
	binCount := table.bodyBinCount + table.tailBinCount
	curve, envelope, envelopeSum := make([]float64, binCount), make([]float64, binCount), 0.0
	for bin := range curve {
		curve[bin] = math.Exp(-table.computeExponent(uint64(bin) << table.innerStrips.BinBits))
		if envelope[bin] = curve[bin]; bin >= table.bodyBinCount {
			envelope[bin] *= 2
		}
		envelopeSum += envelope[bin]
	}
	// Rounding up adds at most one strip to each bin.
	peakStrips := math.Floor(float64(stripCount-binCount) / envelopeSum)
	table.peak = uint64(peakStrips) << rowBits

	innerCounts, innerSum := make([]int, stripCount/levelCount+table.tailBinCount), 0
	for bin := range table.bodyBinCount {
		innerCounts[bin] = int(peakStrips * curve[bin+1] * (1 - floatMargin))
		innerSum += innerCounts[bin]
	}
	// Inner strips that do not fill a bucket are treated as edge strips.
	innerBucketCount := innerSum / levelCount
	innerCounts[0] -= innerSum % levelCount

	table.edgeStrips = make([]strip, 0, stripCount-innerBucketCount*levelCount)
	for bin := range binCount {
		for height := innerCounts[bin]; float64(height) < peakStrips*envelope[bin]*(1+floatMargin); height++ {
			table.edgeStrips = append(table.edgeStrips, strip{uint16(bin), uint16(height)})
		}
	}
	// The remaining strips lie above the peak, where every cell is rejected.
	for len(table.edgeStrips) < cap(table.edgeStrips) {
		table.edgeStrips = append(table.edgeStrips, strip{height: math.MaxUint16})
	}
	return innerCounts[:innerBucketCount]
}

// fillAliasTable gives each bin exactly counts[bin] pairs of a bucket and a level, by Vose's
// algorithm. The mean of counts is levelCount, and counts is overwritten.
func fillAliasTable(aliasTable *kernel.AliasTable, counts []int) {
	aliasTable.FirstEdgeBucket = uint8(len(counts))
	var underfull, overfull []int
	classifyBin := func(bin int) {
		if counts[bin] < levelCount {
			underfull = append(underfull, bin)
		} else {
			overfull = append(overfull, bin)
		}
	}
	for bin := range counts {
		aliasTable.Aliases[bin] = uint8(bin)
		classifyBin(bin)
	}
	for len(underfull) > 0 {
		bucket, alias := underfull[len(underfull)-1], overfull[len(overfull)-1]
		underfull, overfull = underfull[:len(underfull)-1], overfull[:len(overfull)-1]
		aliasTable.Thresholds[bucket], aliasTable.Aliases[bucket] = uint8(counts[bucket]), uint8(alias)
		counts[alias] -= levelCount - counts[bucket]
		classifyBin(alias)
	}
}
