package noise

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"testing"
)

// boundCurve returns exact bounds on the height of the curve at magnitude.
func boundCurve(table *table, magnitude uint64) (lower, upper *big.Rat) {
	const precision = 128
	inverseLower, inverseUpper := boundInverseCurve(magnitude, table.sigma, precision)
	scaledPeak := new(big.Int).Lsh(new(big.Int).SetUint64(table.peak), precision)
	return new(big.Rat).SetFrac(scaledPeak, inverseUpper), new(big.Rat).SetFrac(scaledPeak, inverseLower)
}

// locateStrip returns the strip that bucket and level select. An inner strip has only a bin.
func locateStrip(table *table, bucket, level uint8) (_ strip, isInner bool) {
	switch inner := &table.innerStrips; {
	case bucket >= inner.FirstEdgeBucket:
		return table.edgeStrips[int(bucket-inner.FirstEdgeBucket)*levelCount+int(level)], false
	case level < inner.Thresholds[bucket]:
		return strip{bin: uint16(bucket)}, true
	default:
		return strip{bin: uint16(inner.Aliases[bucket])}, true
	}
}

// checkTable verifies, without floating point, the inequalities that make the sampler exact.
func checkTable(table *table) error {
	binCount, binBits := table.bodyBinCount+table.tailBinCount, table.innerStrips.BinBits
	innerCounts, totalCounts := make([]int64, binCount), make([]int64, binCount)
	for selector := range stripCount {
		switch strip, isInner := locateStrip(table, uint8(selector/levelCount), uint8(selector%levelCount)); {
		case isInner:
			innerCounts[strip.bin]++
			totalCounts[strip.bin]++
		case int64(strip.height) == totalCounts[strip.bin]:
			totalCounts[strip.bin]++
		case strip.bin != 0 || uint64(strip.height)<<rowBits < table.peak:
			return fmt.Errorf("strip %+v is neither at height %d nor above the peak", strip, totalCounts[strip.bin])
		}
	}
	_, startHeight := boundCurve(table, 0)
	for bin := range table.bodyBinCount {
		if startHeight.Cmp(big.NewRat(totalCounts[bin]<<rowBits, 1)) > 0 {
			return fmt.Errorf("bin %d is lower than the curve", bin)
		}
		var endHeight *big.Rat
		if endHeight, startHeight = boundCurve(table, uint64(bin+1)<<binBits); endHeight.Cmp(big.NewRat(innerCounts[bin]<<rowBits, 1)) < 0 {
			return fmt.Errorf("the inner strips of bin %d cross the curve", bin)
		}
	}
	// The curve is log-concave, so if it halves from the first block to the second, it does in every later one.
	for bin := table.bodyBinCount; bin < binCount; bin++ {
		lower, upper := boundCurve(table, uint64(bin)<<binBits)
		_, nextHeight := boundCurve(table, uint64(bin+table.tailBinCount)<<binBits)
		if innerCounts[bin] != 0 || upper.Cmp(big.NewRat(totalCounts[bin]<<rowBits, 2)) > 0 ||
			nextHeight.Add(nextHeight, nextHeight).Cmp(lower) > 0 {
			return fmt.Errorf("tail bin %d has inner strips or is lower than the curve", bin)
		}
	}
	if table.tailBinCount == 0 {
		return errors.New("tailBinCount is 0, expected at least 1")
	}
	return nil
}

func TestTableCoversCurveExactly(t *testing.T) {
	sigmas := []uint32{MinSigma, 17, 31, 68, 69, 255, 256, 1000, 65537, 12345678, MaxSigma - 1, MaxSigma}
	stream := newTestStream(1)
	for shift := range 24 {
		sigmas = append(sigmas, MinSigma+uint32(stream.readUint64()%(MinSigma<<shift)))
	}
	for _, sigma := range sigmas {
		if err := checkTable(buildTable(sigma)); err != nil {
			t.Errorf("sigma %d: %v", sigma, err)
		}
	}
}

func TestGetTableSeparatesSigmasInOneCacheEntry(t *testing.T) {
	for _, sigma := range []uint32{100, 100 + uint32(len(tableCache)), 100} {
		if table := getTable(sigma); !reflect.DeepEqual(table, buildTable(sigma)) {
			t.Errorf("sigma %d got the table of sigma %d", sigma, table.sigma)
		}
	}
}

// The shape of a table depends only on sigma divided by the bin width, which these sigmas cover in steps of 1/64.
func TestEveryBodyBinHasAnInnerBucket(t *testing.T) {
	for sigma := uint32(MinSigma); sigma <= 4500; sigma++ {
		table := buildTable(sigma)
		if bucketCount := int(table.innerStrips.FirstEdgeBucket); bucketCount < table.bodyBinCount ||
			bucketCount*levelCount+len(table.edgeStrips) != stripCount {
			t.Fatalf("sigma %d: %d inner buckets and %d edge strips, expected at least %d buckets and %d strips in all",
				sigma, bucketCount, len(table.edgeStrips), table.bodyBinCount, stripCount)
		}
	}
}

func TestBoundInverseCurveEnclosesKnownValues(t *testing.T) {
	// exp(2) and exp(8), truncated to 50 decimal places.
	for magnitude, digits := range map[uint64]string{
		0:  "1",
		32: "7.38905609893065022723042746057500781318031557055184",
		64: "2980.95798704172827474359209945288867375596793913283570",
	} {
		const precision = 128
		expected, _ := new(big.Rat).SetString(digits)
		expected.Mul(expected, new(big.Rat).SetInt(new(big.Int).Lsh(big.NewInt(1), precision)))
		lower, upper := boundInverseCurve(magnitude, 16, precision)
		if new(big.Rat).SetInt(lower).Cmp(expected) > 0 || new(big.Rat).SetInt(upper).Cmp(expected) < 0 ||
			new(big.Int).Sub(upper, lower).BitLen() > 16 {
			t.Errorf("magnitude %d: bounds are [%v, %v], expected a tight interval around %s",
				magnitude, lower, upper, expected.FloatString(3))
		}
	}
}

// Random words reach a cell on the curve less than once in 2^30 draws, so this test selects such cells.
func TestCellOnCurveIsAcceptedInProportionToItsArea(t *testing.T) {
	const trialCount = 1000
	stream := newTestStream(2)
	for _, testCase := range []struct {
		sigma       uint32
		magnitude   uint64
		heightShift int
	}{{MinSigma, 1, 0}, {MinSigma, 40, 0}, {MinSigma, 150, 6}, {MaxSigma, MaxSigma + 1, 0}, {MaxSigma, 5*MaxSigma + 7, 2}} {
		table := buildTable(testCase.sigma)
		height, _ := boundCurve(table, testCase.magnitude)
		height.Mul(height, big.NewRat(1<<testCase.heightShift, 1))
		row := new(big.Int).Quo(height.Num(), height.Denom()).Uint64()
		fraction, _ := height.Sub(height, new(big.Rat).SetUint64(row)).Float64()

		acceptedCount := 0
		for range trialCount {
			if table.acceptCell(testCase.magnitude, row, testCase.heightShift, stream) {
				acceptedCount++
			}
		}
		if math.Abs(float64(acceptedCount)-trialCount*fraction) > 4*math.Sqrt(trialCount*fraction*(1-fraction))+1 {
			t.Errorf("%+v: accepted %d of %d, expected a fraction of %v", testCase, acceptedCount, trialCount, fraction)
		}
		if table.acceptCell(testCase.magnitude, row+1, testCase.heightShift, stream) ||
			row > 0 && !table.acceptCell(testCase.magnitude, row-1, testCase.heightShift, stream) {
			t.Errorf("%+v: expected row %d rejected and row %d accepted", testCase, row+1, row-1)
		}
	}
}

func TestEstimateCurveIsWithinItsErrorBound(t *testing.T) {
	for _, sigma := range append([]uint32{69, 290_000}, testSigmas...) {
		table := buildTable(sigma)
		for bin := range uint64(table.bodyBinCount) {
			// The error is largest at the end of a bin.
			end := (bin + 1) << table.innerStrips.BinBits
			for _, magnitude := range []uint64{end - 1, end} {
				height := float64(table.peak) * math.Exp(-table.computeExponent(magnitude))
				if actual, limit := math.Abs(table.estimateCurve(magnitude)-height), 0.95*table.estimateError-1; actual > limit {
					t.Fatalf("sigma %d: error at magnitude %d is %v, expected at most %v", sigma, magnitude, actual, limit)
				}
			}
		}
	}
}

func BenchmarkBuildTable(b *testing.B) {
	for _, sigma := range []uint32{MinSigma, 1 << 18} {
		b.Run(fmt.Sprint("sigma=", sigma), func(b *testing.B) {
			for b.Loop() {
				buildTable(sigma)
			}
		})
	}
}
