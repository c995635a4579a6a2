package model

import (
	"math"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestWeightsDoNotDetermineRosterSize(t *testing.T) {
	const rosterSize, maxRosterSize = 37, 200
	settings := quantization.Settings{
		ParameterCount: 15, ClipNorm: 1, NoiseMultiplier: 20, MaxCohortSize: 3_000_000, MaxDropout: quantization.DefaultMaxDropout,
	}
	// computeWeights applies an encoded sum to zero weights. Its noised count must be below the floor.
	computeWeights := func(clientCount int, seed byte, encodedSum []uint32, isDithered bool) []float32 {
		parameters := testutil.Must(quantization.DeriveParameters(settings, clientCount, 1))
		codec := quantization.NewCodec(parameters, [quantization.SeedSize]byte{seed})
		sum := testutil.Must(codec.Decode(encodedSum))
		if isDithered {
			sum = testutil.Must(codec.DecodeDithered(nil, encodedSum))
		}
		if sum.NoisedCount >= sum.CountStandardDeviation {
			t.Fatalf("noised count is %v, expected less than its standard deviation %v", sum.NoisedCount, sum.CountStandardDeviation)
		}
		next, _, err := plainSGD.ApplyUpdate(buildVectorModel(t, make([]float32, settings.ParameterCount)...), nil, sum)
		testutil.RequireNoError(t, err)
		return next.GetWeights()
	}
	// The sum has the magnitude of the roster's noise.
	parameters := testutil.Must(quantization.DeriveParameters(settings, rosterSize, 1))
	encodedSum, unitSum := make([]uint32, settings.GetVectorLength()), make([]uint32, settings.GetVectorLength())
	for index := range encodedSum {
		encodedSum[index] = uint32(int32(float64(parameters.Sigma) * math.Sqrt(rosterSize) * math.Sin(float64(index*index))))
	}

	// The researcher has the weights and the settings, and lacks the rotation's seed.
	unitSum[0] = 1
	findMatchingSizes := func(weights []float32) (matchingSizes []int) {
		for size := 3; size <= maxRosterSize; size++ {
			step := math.Abs(float64(computeWeights(size, 2, unitSum, false)[0]))
			if !slices.ContainsFunc(weights, func(weight float32) bool {
				// The tolerance is the float32 rounding of weight and of step.
				multiple := float64(weight) / step
				return math.Abs(multiple-math.Round(multiple)) > math.Abs(multiple)/(1<<23)
			}) {
				matchingSizes = append(matchingSizes, size)
			}
		}
		return matchingSizes
	}
	if sizes := findMatchingSizes(computeWeights(rosterSize, 1, encodedSum, false)); !slices.Equal(sizes, []int{rosterSize}) {
		t.Errorf("sizes %v match without dither, expected the search to find %d", sizes, rosterSize)
	}
	if sizes := findMatchingSizes(computeWeights(rosterSize, 1, encodedSum, true)); len(sizes) > 0 {
		t.Errorf("sizes %v match the released weights, expected none", sizes)
	}
}
