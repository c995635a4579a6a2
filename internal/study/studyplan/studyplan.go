// Package studyplan predicts what a study will cost and how much noise it will have. It reads no
// clock, file or socket.
//
// Costs are upper bounds: they assume that every round is charged at the study's noise_multiplier,
// whereas a round with fewer dropouts than max_dropout is charged less.
package studyplan

import (
	"fmt"
	"math"
	"sort"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// Rounds is a sequence of equal releases of the sampled Gaussian mechanism.
type Rounds struct {
	Count           uint64
	NoiseMultiplier float64
	SamplingRate    float64
}

// GetRounds returns the rounds of a study.
func GetRounds(spec *studyspec.Spec) Rounds {
	return Rounds{spec.GetRoundCount(), spec.GetNoiseMultiplier(), spec.GetSamplingRate()}
}

// ComputeEpsilon returns the epsilon at delta of these rounds alone, and the Rényi order that gives it.
// The order may be chosen freely here, because the rounds are fixed in advance.
func (rounds Rounds) ComputeEpsilon(delta float64) (bestEpsilon float64, bestOrder int, err error) {
	bestEpsilon = math.Inf(1)
	// Epsilon is flat near its minimum, so steps of 3% lose less than 0.1%.
	for step := accounting.MinOrder; step < accounting.MaxOrder+accounting.MaxOrder/32; step += max(1, step/32) {
		order := min(step, accounting.MaxOrder)
		cost, err := accounting.ComputeCost(rounds.NoiseMultiplier, rounds.SamplingRate, order)
		if err != nil {
			return 0, 0, err
		}
		epsilon, err := accounting.ComputeEpsilon(cost*float64(rounds.Count), delta, order)
		if err != nil {
			return 0, 0, err
		}
		if epsilon < bestEpsilon {
			bestEpsilon, bestOrder = epsilon, order
		}
	}
	return bestEpsilon, bestOrder, nil
}

// FindNoiseMultiplier returns the smallest noise multiplier, to four significant digits, at which
// ComputeEpsilon is at most targetEpsilon. It ignores rounds.NoiseMultiplier.
func (rounds Rounds) FindNoiseMultiplier(targetEpsilon, delta float64) (float64, error) {
	if _, err := accounting.ComputeDefaultOrder(targetEpsilon, delta); err != nil {
		return 0, err
	}
	noiseMultiplier, found := searchNoiseMultiplier(func(candidate float64) bool {
		rounds.NoiseMultiplier = candidate
		epsilon, _, err := rounds.ComputeEpsilon(delta)
		return err == nil && epsilon <= targetEpsilon
	})
	if !found {
		return 0, fmt.Errorf("no noise_multiplier keeps round_count %d at sampling_rate %v within epsilon %v",
			rounds.Count, rounds.SamplingRate, targetEpsilon)
	}
	return noiseMultiplier, nil
}

// searchNoiseMultiplier bisects the values with four significant digits for the smallest one that
// satisfies the monotonic predicate isSufficient.
func searchNoiseMultiplier(isSufficient func(float64) bool) (noiseMultiplier float64, found bool) {
	const valuesPerDecade, minExponent, decadeCount = 9000, -6, 18
	getValue := func(index int) float64 {
		mantissa, exponent := float64(1000+index%valuesPerDecade), index/valuesPerDecade+minExponent-3
		if exponent < 0 {
			return mantissa / math.Pow10(-exponent)
		}
		return mantissa * math.Pow10(exponent)
	}
	const count = valuesPerDecade*decadeCount + 1
	index := sort.Search(count, func(index int) bool { return isSufficient(getValue(index)) })
	return getValue(index), index < count
}

// PolicyPlan is a study's cost to a patient of one policy who is in every round.
type PolicyPlan struct {
	// RoundCostUnits is what one round reserves.
	RoundCostUnits uint64
	// AllowedShare is the lower of the study's max_allowance_share and the policy's ceiling.
	AllowedShare float64
	// AllowedRoundCount is the number of the study's rounds that fit in AllowedShare.
	AllowedRoundCount uint64
	// Epsilon and AllowanceShare are what all of the study's rounds would cost, without that limit.
	// AllowanceShare is 0 for a policy without capacity.
	Epsilon, AllowanceShare float64
	// MinNoiseMultiplier is the smallest at which all rounds fit, or 0 if there is none.
	MinNoiseMultiplier float64
}

// PlanPolicy returns the cost of rounds under policy, of whose capacity they may spend allowedShare.
func PlanPolicy(rounds Rounds, policy *pomonav1.Policy, allowedShare float64) (plan PolicyPlan, err error) {
	order := int(policy.GetOrder())
	plan.AllowedShare = allowedShare
	if plan.RoundCostUnits, err = accounting.ComputeCostUnits(rounds.NoiseMultiplier, rounds.SamplingRate, order); err != nil {
		return PolicyPlan{}, err
	}
	totalCost := accounting.RoundUpToRDP(plan.RoundCostUnits) * float64(rounds.Count)
	if plan.Epsilon, err = accounting.ComputeEpsilon(totalCost, policy.GetDelta(), order); err != nil {
		return PolicyPlan{}, err
	}
	limitUnits := accounting.ComputeShareUnits(policy.GetCapacityUnits(), allowedShare)
	plan.AllowedRoundCount = min(rounds.Count, limitUnits/plan.RoundCostUnits)
	if policy.GetCapacityUnits() > 0 {
		plan.AllowanceShare = totalCost / accounting.RoundDownToRDP(policy.GetCapacityUnits())
	}
	if noiseMultiplier, found := searchNoiseMultiplier(func(candidate float64) bool {
		costUnits, err := accounting.ComputeCostUnits(candidate, rounds.SamplingRate, order)
		return err == nil && limitUnits/costUnits >= rounds.Count
	}); found {
		plan.MinNoiseMultiplier = noiseMultiplier
	}
	return plan, nil
}

// Forecast counts the patients whom a study would deny, if no other study spent their allowance.
type Forecast struct {
	PatientCount uint64 `json:"patient_count"`
	// DeniedFirstRoundCount is included in DeniedLastRoundCount.
	DeniedFirstRoundCount uint64 `json:"denied_first_round_count"`
	DeniedLastRoundCount  uint64 `json:"denied_last_round_count"`
}

// AddPatient counts a patient who has remainingUnits left under plan's policy.
func (forecast *Forecast) AddPatient(plan PolicyPlan, roundCount, remainingUnits uint64) {
	admittedRoundCount := min(plan.AllowedRoundCount, remainingUnits/plan.RoundCostUnits)
	forecast.PatientCount++
	if admittedRoundCount == 0 {
		forecast.DeniedFirstRoundCount++
	}
	if admittedRoundCount < roundCount {
		forecast.DeniedLastRoundCount++
	}
}

// Noise describes the noise in one round's gradient sum, when no client drops out.
type Noise struct {
	// Deviation is the standard deviation of each coordinate, in clip norms.
	Deviation float64 `json:"deviation_in_clip_norms"`
	// MaxDeviation is the largest Deviation of any roster that the study accepts.
	MaxDeviation float64 `json:"max_deviation_in_clip_norms"`
	// Norm is the root mean square of the whole noise vector's L2 norm, in clip norms.
	Norm float64 `json:"norm_in_clip_norms"`
	// MeanNorm is Norm divided by the expected number of sampled patients. Their mean gradient has
	// a norm of at most 1 in the same unit.
	MeanNorm float64 `json:"mean_norm_in_clip_norms"`
}

// EstimateNoise returns the noise of a round with cohortSize admitted patients, and the study's
// clients spread evenly over hospitalCount hospitals.
func EstimateNoise(spec *studyspec.Spec, hospitalCount, cohortSize int) (Noise, error) {
	clientCount := int(spec.GetClientCount())
	parameters, err := quantization.DeriveParameters(spec.GetTrainingMechanism().Settings, clientCount, (clientCount+hospitalCount-1)/hospitalCount)
	if err != nil {
		return Noise{}, err
	}
	noise := Noise{Deviation: computeDeviation(parameters)}
	noise.Norm = noise.Deviation * math.Sqrt(float64(spec.ParameterCount))
	noise.MeanNorm = noise.Norm / (spec.GetSamplingRate() * float64(cohortSize))
	// The noise grows with the clients of the largest hospital, so a smaller roster has less than some full one.
	for largestCount := 1; largestCount <= clientCount-2; largestCount++ {
		if parameters, err := quantization.DeriveParameters(spec.GetTrainingMechanism().Settings, clientCount, largestCount); err == nil {
			noise.MaxDeviation = max(noise.MaxDeviation, computeDeviation(parameters))
		}
	}
	return noise, nil
}

func computeDeviation(parameters quantization.Parameters) float64 {
	// Scale encodes the norm of a clipped gradient together with its count coordinate of 1/8.
	clipNormsPerUnit := math.Sqrt(65) / 8 / float64(parameters.Scale)
	return float64(parameters.Sigma) * math.Sqrt(float64(parameters.ClientCount)) * clipNormsPerUnit
}
