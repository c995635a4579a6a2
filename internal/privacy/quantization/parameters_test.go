package quantization

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/privacy/noise"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var ceilingSettings = Settings{
	ParameterCount:  100_000,
	ClipNorm:        1,
	NoiseMultiplier: 400,
	MaxCohortSize:   3_000_000,
	MaxDropout:      DefaultMaxDropout,
}

func requireParameters(t testutil.T, settings Settings, clientCount, largestHospitalClientCount int) Parameters {
	parameters, err := DeriveParameters(settings, clientCount, largestHospitalClientCount)
	testutil.RequireNoError(t, err)
	return parameters
}

func drawLogUniform(t *rapid.T, label string, low, high float64) float64 {
	return min(high, low*math.Pow(high/low, float64(rapid.IntRange(0, 1000).Draw(t, label))/1000))
}

func TestBenchmarkStudiesAreFeasible(t *testing.T) {
	for _, study := range []struct {
		name                                    string
		parameterCount, cohortSize, clientCount int
		noiseMultiplier                         float64
	}{
		{"ceiling", 100_000, 3_000_000, 2000, 400},
		{"ceiling_4mb", 1_000_000, 3_000_000, 2000, 400},
		{"faults", 20_000, 400_000, 100, 45},
		{"smoke", 10_000, 20_000, 40, 9},
		{"tenfold 0", 10_000, 3_000_000, 2000, 400},
		{"tenfold 1", 100_000, 10_000_000, 20_000, 400},
		{"uneven 0", 800_000, 2_500_000, 1200, 110},
		{"uneven 1", 70_001, 600_000, 300, 27},
		{"uneven 2", 20_000, 15_000, 35, 13},
		{"uneven 3", 300, 500, 10, 30},
		{"four hospitals, little noise", 14, 1000, 4, 0.5},
		{"four hospitals, much noise", 14, 1000, 4, 100},
	} {
		settings := Settings{study.parameterCount, 1, study.noiseMultiplier, study.cohortSize, DefaultMaxDropout}
		testutil.RequireNoError(t, settings.Validate())
		for _, largestCount := range []int{1, study.clientCount / 2, max(1, study.clientCount/20)} {
			parameters, err := DeriveParameters(settings, study.clientCount, largestCount)
			if err != nil {
				t.Errorf("%s, largest hospital %d: %v", study.name, largestCount, err)
			}
			t.Logf("%s, largest hospital %d: h %d, G %d, Δ %d, σ %d",
				study.name, largestCount, parameters.MinHonestSurvivors, parameters.Scale, parameters.Sensitivity, parameters.Sigma)
		}
	}
}

func TestDerivedParametersFitInt32AndSupplyNoise(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		settings := Settings{
			ParameterCount:  int(drawLogUniform(t, "parameterCount", 1, MaxParameterCount)),
			ClipNorm:        1,
			NoiseMultiplier: drawLogUniform(t, "noiseMultiplier", 0.1, 1e6),
			MaxCohortSize:   int(drawLogUniform(t, "maxCohortSize", 1, 1e8)),
			MaxDropout:      float64(rapid.IntRange(0, 90).Draw(t, "maxDropoutPercent")) / 100,
		}
		clientCount := rapid.IntRange(3, 20_000).Draw(t, "clientCount")
		largestCount := rapid.IntRange(1, clientCount-2).Draw(t, "largestCount")
		parameters, err := DeriveParameters(settings, clientCount, largestCount)
		if err != nil {
			t.Skip(err)
		}
		testutil.RequireNoError(t, settings.Validate())

		if expected := (100 - int(math.Round(100*settings.MaxDropout))) * (clientCount - largestCount) / 100; parameters.MinHonestSurvivors != expected {
			t.Fatalf("MinHonestSurvivors is %d, expected %d", parameters.MinHonestSurvivors, expected)
		}
		maxSum := parameters.computeClamp(settings.MaxCohortSize) + float64(clientCount-1) +
			tailDeviations*float64(parameters.Sigma)*math.Sqrt(float64(clientCount))
		if maxSum > math.MaxInt32 || parameters.Sigma < noise.MinSigma || parameters.Sigma > noise.MaxSigma {
			t.Fatalf("%+v allows a sum of %v, expected an int32 and a valid sigma", parameters, maxSum)
		}
		// σ²h >= z²Δ², in exact arithmetic.
		ratio := big.NewRat(int64(parameters.Sigma), int64(parameters.Sensitivity))
		ratio.Quo(ratio, new(big.Rat).SetFloat64(settings.NoiseMultiplier))
		if ratio.Mul(ratio, ratio).Cmp(big.NewRat(1, int64(parameters.MinHonestSurvivors))) < 0 {
			t.Fatalf("%+v has too little noise", parameters)
		}

		samplingRate := min(1, drawLogUniform(t, "samplingRate", 1e-4, 10))
		order := rapid.IntRange(accounting.MinOrder, accounting.MaxOrder).Draw(t, "order")
		previousUnits, err := accounting.ComputeCostUnits(settings.NoiseMultiplier, samplingRate, order)
		testutil.RequireNoError(t, err)
		for survivorCount := parameters.MinHonestSurvivors; survivorCount <= min(parameters.MinHonestSurvivors+3, clientCount-largestCount); survivorCount++ {
			noiseMultiplier, err := parameters.ComputeEffectiveNoiseMultiplier(survivorCount)
			testutil.RequireNoError(t, err)
			units, err := accounting.ComputeCostUnits(noiseMultiplier, samplingRate, order)
			if err != nil || units < 1 || units > previousUnits {
				t.Fatalf("%d survivors: cost %d, error %v; expected 1 to %d units", survivorCount, units, err, previousUnits)
			}
			previousUnits = units
		}
	})
}

func TestRefusalsNameSetting(t *testing.T) {
	for expected, modify := range map[string]func(*Settings){
		"parameter_count is 0":            func(settings *Settings) { settings.ParameterCount = 0 },
		"clip_norm is NaN":                func(settings *Settings) { settings.ClipNorm = math.NaN() },
		"noise_multiplier is +Inf":        func(settings *Settings) { settings.NoiseMultiplier = math.Inf(1) },
		"max_cohort_size is -1":           func(settings *Settings) { settings.MaxCohortSize = -1 },
		"max_dropout is 1,":               func(settings *Settings) { settings.MaxDropout = 1 },
		"lower max_cohort_size 100000000": func(settings *Settings) { settings.MaxCohortSize = 100_000_000 },
		"lower noise_multiplier 1e+06":    func(settings *Settings) { settings.NoiseMultiplier = 1e6 },
		"raise noise_multiplier 0.0001":   func(settings *Settings) { settings.NoiseMultiplier = 1e-4 },
	} {
		settings := ceilingSettings
		modify(&settings)
		_, rosterError := DeriveParameters(settings, 2000, 100)
		for _, err := range []error{settings.Validate(), rosterError} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v, expected it to contain %q", err, expected)
			}
		}
	}
}

func TestTooFewSurvivorsAreRefused(t *testing.T) {
	if _, err := DeriveParameters(ceilingSettings, 10, 9); !errors.Is(err, ErrTooFewSurvivors) {
		t.Errorf("error is %v, expected ErrTooFewSurvivors", err)
	}
	parameters := requireParameters(t, ceilingSettings, 100, 10)
	if _, err := parameters.ComputeEffectiveNoiseMultiplier(62); !errors.Is(err, ErrTooFewSurvivors) {
		t.Errorf("62 of 90 survivors: error is %v, expected ErrTooFewSurvivors", err)
	}
	if _, err := parameters.ComputeEffectiveNoiseMultiplier(100); err == nil {
		t.Error("100 of 100 clients were accepted as outside the largest hospital")
	}
}

func TestCanonicalBytesCoverEveryField(t *testing.T) {
	original := requireParameters(t, ceilingSettings, 2000, 100)
	for index, modify := range []func(*Parameters){
		func(parameters *Parameters) { parameters.ParameterCount++ },
		func(parameters *Parameters) { parameters.ClipNorm++ },
		func(parameters *Parameters) { parameters.NoiseMultiplier++ },
		func(parameters *Parameters) { parameters.MaxCohortSize++ },
		func(parameters *Parameters) { parameters.MaxDropout++ },
		func(parameters *Parameters) { parameters.ClientCount++ },
		func(parameters *Parameters) { parameters.MinHonestSurvivors++ },
		func(parameters *Parameters) { parameters.Scale++ },
		func(parameters *Parameters) { parameters.Sensitivity++ },
		func(parameters *Parameters) { parameters.Sigma++ },
	} {
		modified := original
		modify(&modified)
		if bytes.Equal(modified.AppendCanonical(nil), original.AppendCanonical(nil)) {
			t.Errorf("field %d does not change the canonical bytes", index)
		}
	}
}

func TestUploadBitWidthAddsLessThanItsShareOfVariance(t *testing.T) {
	// The thresholds are 2^8, and 2^16 to 2^20, over the root of 12 * 0.002.
	for sigma, expected := range map[uint32]int{
		16: 32, 1652: 32, 1653: 24, 423_033: 24, 423_034: 16, 846_066: 16, 846_067: 15, 6_768_528: 13, 6_768_529: 12, 1 << 27: 12,
	} {
		if bitWidth := (Parameters{Sigma: sigma}).SelectUploadBitWidth(); bitWidth != expected {
			t.Errorf("Sigma %d: bitWidth is %d, expected %d", sigma, bitWidth, expected)
		}
	}
}
