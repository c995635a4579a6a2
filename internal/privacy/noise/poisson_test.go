package noise

import (
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

func TestThresholdNeverExceedsSamplingRate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		samplingRate := rapid.Float64Range(accounting.MinSamplingRate, math.Nextafter(1, 0)).Draw(t, "samplingRate")
		exact := big.NewFloat(samplingRate)
		if expected, _ := exact.SetMantExp(exact, 64).Uint64(); computeThreshold(samplingRate) != expected {
			t.Fatalf("threshold is %d, expected %d", computeThreshold(samplingRate), expected)
		}
	})
}

// The keys here are fresh, hence the limit of 7 standard deviations.
func TestPoissonSamplesAreIndependentAtSamplingRate(t *testing.T) {
	candidates := make([]int, 100_000)
	for index := range candidates {
		candidates[index] = index
	}
	for _, samplingRate := range []float64{0.1, 0.5, 0.99, 1} {
		sample, err := SelectPoissonSample(candidates, samplingRate)
		expectedCount := float64(len(candidates)) * samplingRate
		if err != nil || !slices.IsSorted(sample) ||
			math.Abs(float64(len(sample))-expectedCount) > 7*math.Sqrt(expectedCount*(1-samplingRate)) {
			t.Errorf("rate %v: error %v, %d selected; expected about %v in order", samplingRate, err, len(sample), expectedCount)
		}
	}
	first, _ := SelectPoissonSample(candidates, 0.5)
	if second, _ := SelectPoissonSample(candidates, 0.5); slices.Equal(first, second) {
		t.Error("two calls selected the same sample")
	}
}

func TestSelectPoissonSampleValidatesInput(t *testing.T) {
	if sample, err := SelectPoissonSample([]int(nil), 0.5); err != nil || len(sample) != 0 {
		t.Errorf("no candidates: sample %v, error %v; expected an empty sample", sample, err)
	}
	if _, err := SelectPoissonSample([]int{1}, math.NaN()); err == nil || !strings.Contains(err.Error(), "sampling_rate is NaN") {
		t.Errorf("error is %v, expected it to name sampling_rate", err)
	}
}
