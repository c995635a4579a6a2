package accounting

import (
	"fmt"
	"math"
)

// The ranges of the mechanism's settings. Within them every cost is finite.
const (
	MinNoiseMultiplier = 1e-6
	MaxNoiseMultiplier = 1e12
	MinSamplingRate    = 1e-12
)

// costMargin covers the relative rounding errors of the cost formula and of its inputs.
const costMargin = 1 + 1e-11

// ComputeCost returns the Rényi cost at order of one release of the Gaussian
// mechanism on a secret Poisson sample. samplingRate is 1 if there is no
// sampling or the sample is not secret. The result is rounded up, and is at
// least one ledger unit.
func ComputeCost(noiseMultiplier, samplingRate float64, order int) (float64, error) {
	if err := ValidateNoiseMultiplier(noiseMultiplier); err != nil {
		return 0, err
	}
	if err := ValidateSamplingRate(samplingRate); err != nil {
		return 0, err
	}
	if err := ValidateOrder(order); err != nil {
		return 0, err
	}
	rho := 1 / (2 * noiseMultiplier * noiseMultiplier)
	cost := float64(order) * rho
	if samplingRate < 1 {
		cost = min(cost, computeSampledCost(rho, samplingRate, order))
	}
	return max(cost*costMargin, oneUnitRDP), nil
}

// oneUnitRDP is the largest float64 that rounds up to one ledger unit.
var oneUnitRDP = RoundDownToRDP(1)

// ComputeCostUnits returns ComputeCost in ledger units: at least 1, saturating at math.MaxUint64.
func ComputeCostUnits(noiseMultiplier, samplingRate float64, order int) (uint64, error) {
	cost, err := ComputeCost(noiseMultiplier, samplingRate, order)
	if err != nil {
		return 0, err
	}
	return RoundUpToUnits(cost)
}

// computeSampledCost returns, for q = samplingRate below 1 and α = order,
//
//	log1p(Σ_{k=2..α} C(α,k) (1-q)^(α-k) q^k expm1(k(k-1) rho)) / (α-1).
//
// Every term is positive, so small costs lose no digits to cancellation.
func computeSampledCost(rho, samplingRate float64, order int) float64 {
	alpha := float64(order)
	logRate, logComplement := math.Log(samplingRate), math.Log1p(-samplingRate)
	binomial := alpha // C(1024, 512) is 4.5e306, which fits in a float64.
	logTerms := make([]float64, 0, order)
	maxLogTerm := math.Inf(-1)
	for k := 2.0; k <= alpha; k++ {
		binomial *= (alpha - k + 1) / k
		exponent := k * (k - 1) * rho
		// ln expm1(x) = x + ln(1 - e^-x), which does not overflow.
		positivePart := math.Log(binomial) + exponent
		negativePart := -((alpha-k)*logComplement + k*logRate + math.Log(-math.Expm1(-exponent)))
		logTerm := positivePart*(1+logarithmError) - negativePart*(1-logarithmError)
		logTerms = append(logTerms, logTerm)
		maxLogTerm = max(maxLogTerm, logTerm)
	}
	scaledSum := 0.0
	for _, logTerm := range logTerms {
		scaledSum += math.Exp(logTerm - maxLogTerm)
	}
	logSum := maxLogTerm + math.Log(scaledSum)
	// log1p(e^x) = max(x, 0) + log1p(e^-|x|), which does not overflow.
	return (max(logSum, 0) + math.Log1p(math.Exp(-math.Abs(logSum)))) / (alpha - 1)
}

// ValidateNoiseMultiplier refuses NaN and values outside MinNoiseMultiplier to MaxNoiseMultiplier.
func ValidateNoiseMultiplier(noiseMultiplier float64) error {
	if !(noiseMultiplier >= MinNoiseMultiplier && noiseMultiplier <= MaxNoiseMultiplier) {
		return fmt.Errorf("noise_multiplier is %v, expected %v to %v", noiseMultiplier, MinNoiseMultiplier, MaxNoiseMultiplier)
	}
	return nil
}

// ValidateSamplingRate refuses NaN and values outside MinSamplingRate to 1.
func ValidateSamplingRate(samplingRate float64) error {
	if !(samplingRate >= MinSamplingRate && samplingRate <= 1) {
		return fmt.Errorf("sampling_rate is %v, expected %v to 1", samplingRate, MinSamplingRate)
	}
	return nil
}
