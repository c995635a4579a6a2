package noise

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

var testSigmas = []uint32{MinSigma, 17, 1000, 262_147, MaxSigma - 1, MaxSigma}

func newTestStream(seed byte) *stream { return &stream{key: [kernel.SeedSize]byte{seed}} }

func drawSamples(sigma uint32, sampleCount int, seed byte) []uint32 {
	samples := make([]uint32, sampleCount)
	(&sampler{stream: *newTestStream(seed)}).addSamples(samples, getTable(sigma))
	return samples
}

// computeMass returns the probability of low <= x < high.
func computeMass(sigma uint32, low, high int64) float64 {
	scale := float64(sigma) * math.Sqrt2
	if sigma > 10_000 { // The integral then differs from the sum by less than 1e-8 relative.
		return (math.Erfc((float64(low)-0.5)/scale) - math.Erfc((float64(high)-0.5)/scale)) / 2
	}
	mass := 0.0
	for x := low; x < high; x++ {
		mass += math.Exp(-float64(x*x)/(scale*scale)) / (scale * math.Sqrt(math.Pi))
	}
	return mass
}

// checkChiSquare fails beyond 4.5 standard deviations, by the Wilson-Hilferty approximation.
func checkChiSquare(t *testing.T, label string, statistic float64, binCount int) {
	t.Helper()
	variance := 2 / (9 * float64(binCount))
	if deviations := (math.Cbrt(statistic/float64(binCount)) - 1 + variance) / math.Sqrt(variance); !(math.Abs(deviations) < 4.5) {
		t.Errorf("%s: chi-square is %.1f over %d bins, %.1f standard deviations from expected", label, statistic, binCount, deviations)
	}
}

// getBinWidth returns sigma/16, so that each integer has its own bin at MinSigma.
func getBinWidth(sigma uint32) int64 { return int64(sigma / 16) }

// countByBin returns the counts of 256 bins, of which bin 128 starts at zero.
func countByBin(sigma uint32, samples []uint32) (counts [256]float64) {
	for _, sample := range samples {
		counts[min(255, max(0, (int64(int32(sample))+128*getBinWidth(sigma))/getBinWidth(sigma)))]++
	}
	return counts
}

func checkBinCounts(t *testing.T, sigma uint32, counts [256]float64, getExpectedCount func(low, high int64) float64) {
	t.Helper()
	statistic, binCount := 0.0, 0
	for bin, count := range counts {
		low := int64(bin-128) * getBinWidth(sigma)
		if expected := getExpectedCount(low, low+getBinWidth(sigma)); expected >= 10 {
			statistic += (count - expected) * (count - expected) / expected
			binCount++
		}
	}
	checkChiSquare(t, fmt.Sprint("sigma ", sigma), statistic, binCount)
}

func TestSamplesMatchMassFunction(t *testing.T) {
	const sampleCount = 1 << 21
	for _, sigma := range testSigmas {
		checkBinCounts(t, sigma, countByBin(sigma, drawSamples(sigma, sampleCount, 3)), func(low, high int64) float64 {
			return sampleCount * computeMass(sigma, low, high)
		})
	}
}

func TestSamplesMatchReferenceSampler(t *testing.T) {
	const sampleCount = 1 << 17
	reference := referenceSampler{rand.New(rand.NewPCG(1, 2))}
	for _, sigma := range []uint32{MinSigma, MaxSigma} {
		referenceSamples := make([]uint32, sampleCount)
		for index := range referenceSamples {
			referenceSamples[index] = uint32(reference.drawGaussian(uint64(sigma)))
		}
		referenceCounts := countByBin(sigma, referenceSamples)
		statistic, binCount := 0.0, 0
		for bin, count := range countByBin(sigma, drawSamples(sigma, sampleCount, 4)) {
			if total := count + referenceCounts[bin]; total >= 20 {
				statistic += (count - referenceCounts[bin]) * (count - referenceCounts[bin]) / total
				binCount++
			}
		}
		checkChiSquare(t, fmt.Sprint("sigma ", sigma), statistic, binCount)
	}
}

// Drawing only from the tail's strips yields as many tail samples as 1,000 times more ordinary draws.
func TestTailMatchesMassFunction(t *testing.T) {
	const drawCount = 1 << 21
	for _, sigma := range []uint32{MinSigma, MaxSigma} {
		table, stream := getTable(sigma), newTestStream(5)
		binBits := table.innerStrips.BinBits
		tailStrips := slices.DeleteFunc(slices.Clone(table.edgeStrips),
			func(strip strip) bool { return int(strip.bin) < table.bodyBinCount })
		var samples []uint32
		for index := range drawCount {
			if sample, isAccepted := table.drawFromStrip(
				tailStrips[index%len(tailStrips)], uint32(int32(stream.readUint32())>>(31-binBits)), stream,
			); isAccepted {
				samples = append(samples, sample)
			}
		}
		// Each draw selects one of the strips' signed cells, and the curve has area peak*sigma*sqrt(2 pi).
		countPerMass := drawCount * float64(table.peak) * float64(sigma) * math.Sqrt(2*math.Pi) / math.Ldexp(float64(2*len(tailStrips)),
			rowBits+int(binBits))
		tailStart := int64(table.bodyBinCount) << binBits
		checkBinCounts(t, sigma, countByBin(sigma, samples), func(low, high int64) float64 {
			return countPerMass * (computeMass(sigma, max(low, tailStart), max(high, tailStart)) + computeMass(sigma, min(low, -tailStart), min(high, -tailStart)))
		})
		if !slices.ContainsFunc(samples, func(sample uint32) bool { return int32(sample) < -5*int32(sigma) }) {
			t.Errorf("sigma %d: no sample is below -5 sigma", sigma)
		}
	}
}

func TestLowBitsAreUniform(t *testing.T) {
	const sampleCount = 1 << 20
	for _, sigma := range testSigmas {
		// Residues modulo at most sigma are uniform to within 2 exp(-2 pi²).
		counts := make([]float64, min(1<<(bits.Len32(sigma)-1), 4096))
		for _, sample := range drawSamples(sigma, sampleCount, 6) {
			counts[sample%uint32(len(counts))]++
		}
		statistic, expected := 0.0, sampleCount/float64(len(counts))
		for _, count := range counts {
			statistic += (count - expected) * (count - expected) / expected
		}
		checkChiSquare(t, fmt.Sprint("sigma ", sigma), statistic, len(counts)-1)
	}
}

// The digest pins the keystream and the use of its words, for every kernel.
func TestSamplesMatchPinnedDigest(t *testing.T) {
	const expectedDigest = "59d5fe9b12648eba6f6877b24e92f8dd41ea23b97ae605a2768e02ae3981476f"
	hash := sha256.New()
	for _, sigma := range []uint32{MinSigma, 24_001, MaxSigma} {
		if err := binary.Write(hash, binary.LittleEndian, drawSamples(sigma, 300_001, 9)); err != nil {
			t.Fatal(err)
		}
	}
	if digest := fmt.Sprintf("%x", hash.Sum(nil)); digest != expectedDigest {
		t.Errorf("digest is %s, expected %s", digest, expectedDigest)
	}
}

// An error in the edge strips, which hold about 1% of the mass, would tilt the distribution within each
// bin. That shows in the mean offset long before it shows in a histogram.
func TestOffsetsWithinBinsMatchMassFunction(t *testing.T) {
	const sigma, sampleCount = 70, 1 << 23
	binWidth := int64(1) << getTable(sigma).innerStrips.BinBits
	getOffset := func(x int64) float64 { return float64(max(x, -1-x) % binWidth) }
	mean, expectedMean := 0.0, 0.0
	for _, sample := range drawSamples(sigma, sampleCount, 10) {
		mean += getOffset(int64(int32(sample))) / sampleCount
	}
	for x := int64(-10 * sigma); x < 10*sigma; x++ {
		expectedMean += getOffset(x) * computeMass(sigma, x, x+1)
	}
	tolerance := 4.5 * math.Sqrt(float64(binWidth*binWidth-1)/12/sampleCount)
	if uniformMean := float64(binWidth-1) / 2; math.Abs(mean-expectedMean) > tolerance || !(uniformMean-expectedMean > 3*tolerance) {
		t.Errorf("mean offset is %v, expected %v ± %v, which must exclude %v", mean, expectedMean, tolerance, uniformMean)
	}
}

func TestBatchHoldsExactlyTheAcceptedDraws(t *testing.T) {
	for _, sigma := range testSigmas {
		table, sampler, stream := getTable(sigma), &sampler{stream: *newTestStream(7)}, newTestStream(7)
		for batch := range 256 {
			drawCount := batchAlignment + batch*batchAlignment%maxBatchLength
			words := make([]uint32, drawCount*3/2)
			stream.fillWords(words)
			selectors, err := binary.Append(nil, binary.NativeEndian, words[drawCount:])
			if err != nil {
				t.Fatal(err)
			}
			var expected []uint32
			for index, word := range slices.Backward(words[:drawCount]) {
				strip, isInner := locateStrip(table, selectors[index], selectors[drawCount+index])
				signedOffset := uint32(int32(word) >> (31 - table.innerStrips.BinBits))
				if isInner {
					expected = append(expected, signedOffset^uint32(strip.bin)<<table.innerStrips.BinBits)
				} else if sample, isAccepted := table.drawFromStrip(strip, signedOffset, stream); isAccepted {
					expected = append(expected, sample)
				}
			}
			samples := sampler.drawBatch(drawCount, table)
			slices.Sort(samples)
			if slices.Sort(expected); !slices.Equal(samples, expected) {
				t.Fatalf("sigma %d: the %d samples of batch %d differ from its %d accepted draws",
					sigma, len(samples), batch, len(expected))
			}
		}
	}
}

func TestListSetBitsHandlesEveryDensity(t *testing.T) {
	for bitCount := range 65 {
		var expected []uint16
		for index := range uint16(128) {
			if int(index%64) >= 64-bitCount {
				expected = append(expected, index)
			}
		}
		word := uint64(math.MaxUint64) << (64 - bitCount)
		if indexes := listSetBits(make([]uint16, len(expected)+indexSlackCount), []uint64{word, word}); !slices.Equal(indexes, expected) {
			t.Errorf("indexes for word %#x are %v, expected %v", word, indexes, expected)
		}
	}
}

func TestStreamReturnsEachKeystreamWordOnce(t *testing.T) {
	stream := newTestStream(11)
	var words []uint32
	for range 2 * len(stream.buffer) {
		var filled [3]uint32
		stream.fillWords(filled[:])
		words = append(append(words, filled[:]...), stream.readUint32())
	}
	expected := make([]uint32, len(words))
	kernel.ExpandMask(expected, 0, &stream.key)
	slices.Sort(words)
	if slices.Sort(expected); !slices.Equal(words, expected) {
		t.Errorf("the %d words that were read are no permutation of the keystream's first words", len(words))
	}
}

// computeCorrelationScore returns the correlation in standard deviations of its estimate.
func computeCorrelationScore(sigma uint32, first, second []uint32) float64 {
	sum := 0.0
	for index, value := range second {
		sum += float64(int32(first[index])) * float64(int32(value))
	}
	return math.Abs(sum) / (float64(sigma) * float64(sigma) * math.Sqrt(float64(len(second))))
}

// A repeated buffer would shift with the rejections, so every lag up to past a batch is checked.
func TestSamplesAreUncorrelatedAcrossBuffers(t *testing.T) {
	for _, sigma := range []uint32{MinSigma, MaxSigma} {
		samples := drawSamples(sigma, 3*maxBatchLength, 8)
		for lag := 1; lag <= maxBatchLength+16; lag++ {
			if score := computeCorrelationScore(sigma, samples, samples[lag:]); score > 5 {
				t.Errorf("sigma %d: correlation at lag %d is %.1f standard deviations", sigma, lag, score)
			}
		}
	}
}

// The keys here are fresh. At 7 standard deviations a false alarm has probability below 1e-9.
func TestConcurrentCallsAddIndependentNoise(t *testing.T) {
	const sampleCount, initialValue = 1 << 14, math.MaxUint32 - 3
	for _, sigma := range []uint32{MinSigma, MaxSigma} {
		vectors := make([][]uint32, 8)
		var group sync.WaitGroup
		for index := range vectors {
			vector := slices.Repeat([]uint32{initialValue}, sampleCount)
			vectors[index] = vector
			group.Go(func() {
				if err := AddGaussian(vector, sigma); err != nil {
					t.Error(err)
				}
				for index := range vector {
					vector[index] -= initialValue
				}
			})
		}
		group.Wait()
		for index, vector := range vectors {
			if varianceRatio := computeCorrelationScore(
				sigma,
				vector,
				vector,
			) / math.Sqrt(
				sampleCount,
			); math.Abs(
				varianceRatio-1,
			) > 7*math.Sqrt(
				2.0/sampleCount,
			) {
				t.Errorf("sigma %d: variance is %v times sigma squared, expected 1", sigma, varianceRatio)
			}
			for _, other := range vectors[:index] {
				if score := computeCorrelationScore(sigma, vector, other); score > 7 {
					t.Errorf("sigma %d: correlation between calls is %.1f standard deviations", sigma, score)
				}
			}
		}
	}
}

// At MaxSigma, a sample is zero with probability 1.5e-9.
func TestEveryLengthIsFilled(t *testing.T) {
	for length := range maxBatchLength + 2*batchAlignment {
		if index := slices.Index(drawSamples(MaxSigma, length, 9), 0); index >= 0 {
			t.Fatalf("length %d: element %d has no sample", length, index)
		}
	}
}

func TestAddGaussianRefusesSigmaOutOfRange(t *testing.T) {
	for _, sigma := range []uint32{0, MinSigma - 1, MaxSigma + 1} {
		vector := []uint32{7}
		if err := AddGaussian(vector, sigma); err == nil || !strings.Contains(err.Error(), fmt.Sprint("sigma is ", sigma)) ||
			vector[0] != 7 {
			t.Errorf("sigma %d: error %v, vector %v; expected an error that names sigma and no change", sigma, err, vector)
		}
	}
}

func BenchmarkAddGaussian(b *testing.B) {
	vector := make([]uint32, 100_001)
	for _, sigma := range []uint32{MinSigma, 256, 1 << 18, MaxSigma} {
		b.Run(fmt.Sprint("sigma=", sigma), func(b *testing.B) {
			for b.Loop() {
				if err := AddGaussian(vector, sigma); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(vector)), "ns/sample")
		})
	}
}

func BenchmarkReferenceSampler(b *testing.B) {
	reference := referenceSampler{rand.New(rand.NewChaCha8([32]byte{}))}
	for b.Loop() {
		reference.drawGaussian(1 << 18)
	}
}
