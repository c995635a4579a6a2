package accounting

import (
	"math"
	"math/big"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func drawLogUniform(t *rapid.T, label string, low, high float64) float64 {
	fraction := float64(rapid.IntRange(0, 1<<20).Draw(t, label)) / (1 << 20)
	return min(low*math.Pow(high/low, fraction), high)
}

func TestCostIsPositiveAndMonotone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 10 {
			noiseMultiplier := drawLogUniform(t, "noiseMultiplier", MinNoiseMultiplier, MaxNoiseMultiplier/2)
			samplingRate := min(1, drawLogUniform(t, "samplingRate", MinSamplingRate, 10))
			order := rapid.IntRange(MinOrder, MaxOrder-1).Draw(t, "order")
			factor := 1 + drawLogUniform(t, "increase", 1e-8, 1)
			require := requireValue[uint64](t)

			units := require(ComputeCostUnits(noiseMultiplier, samplingRate, order))
			if units < 1 {
				t.Fatal("cost is 0 units, expected at least 1")
			}
			if other := require(ComputeCostUnits(noiseMultiplier*factor, samplingRate, order)); other > units {
				t.Fatalf("more noise costs %d units, expected at most %d", other, units)
			}
			if other := require(ComputeCostUnits(noiseMultiplier, min(1, samplingRate*factor), order)); other < units {
				t.Fatalf("a higher sampling rate costs %d units, expected at least %d", other, units)
			}
			if other := require(ComputeCostUnits(noiseMultiplier, samplingRate, order+1)); other < units {
				t.Fatalf("a higher order costs %d units, expected at least %d", other, units)
			}
		}
	})
}

func TestAmountsAtRangeLimits(t *testing.T) {
	require := requireValue[uint64](t)
	if units := require(ComputeCostUnits(MaxNoiseMultiplier, MinSamplingRate, MinOrder)); units != 1 {
		t.Errorf("smallest cost is %d units, expected 1", units)
	}
	if units := require(ComputeCostUnits(MinNoiseMultiplier, 0.5, MaxOrder)); units != math.MaxUint64 {
		t.Errorf("largest cost is %d units, expected saturation", units)
	}
	if units := require(ComputeCapacityUnits(math.MaxFloat64, 1e-5, 8)); units != MaxCapacityUnits {
		t.Errorf("largest capacity is %d units, expected %d", units, MaxCapacityUnits)
	}
	if epsilon := requireValue[float64](t)(ComputeEpsilon(0, 1e-5, 8)); epsilon != 0 {
		t.Errorf("epsilon of zero spend is %v, expected 0", epsilon)
	}
}

func TestUnitConversionsMatchExactArithmetic(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		units := rapid.Uint64Max(MaxCapacityUnits).Draw(t, "units")
		exact := new(big.Rat).SetFrac(new(big.Int).SetUint64(units), big.NewInt(UnitsPerRDP))
		lower, upper := RoundDownToRDP(units), RoundUpToRDP(units)
		if new(big.Rat).SetFloat64(lower).Cmp(exact) > 0 || new(big.Rat).SetFloat64(upper).Cmp(exact) < 0 || upper-lower > upper*1e-15 {
			t.Fatalf("%d units gave [%v, %v], expected a tight enclosing interval", units, lower, upper)
		}
		// lower and upper are the hardest inputs: their products round to an integer.
		for _, rdp := range []float64{lower, upper, rapid.Float64Range(0, 9000).Draw(t, "rdp")} {
			product := new(big.Rat).Mul(new(big.Rat).SetFloat64(rdp), big.NewRat(UnitsPerRDP, 1))
			expectedFloor := new(big.Int).Quo(product.Num(), product.Denom()).Uint64()
			expectedCeiling := expectedFloor
			if !product.IsInt() {
				expectedCeiling++
			}
			floor, ceiling := requireValue[uint64](t)(RoundDownToUnits(rdp)), requireValue[uint64](t)(RoundUpToUnits(rdp))
			if floor != min(expectedFloor, MaxCapacityUnits) || ceiling != expectedCeiling {
				t.Fatalf("rdp %v gave %d and %d units, expected %d and %d", rdp, floor, ceiling, expectedFloor, expectedCeiling)
			}
		}
	})
	if lower, upper := RoundDownToRDP(math.MaxUint64), RoundUpToRDP(math.MaxUint64); !(lower < upper && upper < 18447) {
		t.Errorf("saturated units gave [%v, %v], expected about 18446.7", lower, upper)
	}
}

func TestInvalidSettingsNameFieldAndValue(t *testing.T) {
	getError := func(_ any, err error) error { return err }
	for expected, err := range map[string]error{
		"noise_multiplier is NaN":  getError(ComputeCostUnits(math.NaN(), 1, 8)),
		"noise_multiplier is +Inf": getError(ComputeCostUnits(math.Inf(1), 1, 8)),
		"noise_multiplier is 0":    getError(ComputeCostUnits(0, 1, 8)),
		"sampling_rate is 0":       getError(ComputeCostUnits(1, 0, 8)),
		"sampling_rate is 1.5":     getError(ComputeCostUnits(1, 1.5, 8)),
		"sampling_rate is NaN":     getError(ComputeCostUnits(1, math.NaN(), 8)),
		"order is 1,":              getError(ComputeCostUnits(1, 1, 1)),
		"order is 1025":            getError(ComputeCapacityUnits(1, 1e-5, 1025)),
		"epsilon is 0":             getError(ComputeCapacityUnits(0, 1e-5, 8)),
		"epsilon is +Inf":          getError(ComputeDefaultOrder(math.Inf(1), 1e-5)),
		"delta is 0":               getError(ComputeDefaultOrder(1, 0)),
		"delta is 1,":              getError(ComputeEpsilon(1, 1, 8)),
		"no capacity at order 2":   getError(ComputeCapacityUnits(1, 1e-5, 2)),
		"no capacity at any order": getError(ComputeDefaultOrder(1e-4, 1e-10)),
		"rdp is -1":                getError(RoundUpToUnits(-1)),
		"rdp is NaN":               getError(ComputeEpsilon(math.NaN(), 1e-5, 8)),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}
