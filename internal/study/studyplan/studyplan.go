// Package studyplan predicts what a study will cost and how much noise it will have. It reads no
// clock, file or socket.
//
// Costs are upper bounds: they assume that every round is charged at its own noise_multiplier,
// whereas a round with fewer dropouts than max_dropout is charged less.
package studyplan

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// Rounds is a number of releases of each of several mechanisms.
type Rounds []studyspec.Rounds

// ListRounds returns all rounds of a study.
func ListRounds(spec *studyspec.Spec) Rounds { return spec.SplitRounds(1, spec.GetRoundCount()) }

// ListChargedRounds returns the rounds of a study that have been charged.
func ListChargedRounds(spec *studyspec.Spec, study *pomonav1.Study) Rounds {
	lastRound := study.GetCurrentRound() - 1
	if study.GetReleasePending() {
		lastRound++
	}
	rounds := spec.SplitRounds(1, lastRound)
	if skippedCount := study.GetSkippedEvaluationCount(); skippedCount > 0 && len(rounds) > 0 {
		evaluations := &rounds[len(rounds)-1]
		evaluations.Count -= min(evaluations.Count, skippedCount)
	}
	return rounds
}

// SelectCostliest returns the roundCount rounds that cost the most at a Rényi order.
func (rounds Rounds) SelectCostliest(roundCount uint64, order int) Rounds {
	selected := slices.Clone(rounds)
	slices.SortStableFunc(selected, func(a, b studyspec.Rounds) int {
		// ComputeCost reports an invalid mechanism.
		aUnits, _ := a.ComputeCostUnits(order)
		bUnits, _ := b.ComputeCostUnits(order)
		return cmp.Compare(bUnits, aUnits)
	})
	for index := range selected {
		selected[index].Count = min(selected[index].Count, roundCount)
		roundCount -= selected[index].Count
	}
	return selected
}

// ComputeCost returns what the rounds reserve at a Rényi order: in ledger units, which saturate, and as a Rényi value.
func (rounds Rounds) ComputeCost(order int) (totalUnits uint64, totalCost float64, err error) {
	for _, kind := range rounds {
		roundUnits, err := kind.ComputeCostUnits(order)
		if err != nil {
			return 0, 0, err
		}
		totalUnits = accounting.AddUnits(totalUnits, accounting.MultiplyUnits(roundUnits, kind.Count))
		totalCost += accounting.RoundUpToRDP(roundUnits) * float64(kind.Count)
	}
	return totalUnits, totalCost, nil
}

// ComputeEpsilon returns the study epsilon: that at delta of these rounds alone, with the Rényi order that gives it.
// The order may be chosen freely here, because the rounds are fixed in advance.
func (rounds Rounds) ComputeEpsilon(delta float64) (bestEpsilon float64, bestOrder int, err error) {
	bestEpsilon = math.Inf(1)
	// Epsilon is flat near its minimum, so steps of 3% lose less than 0.1%.
	for step := accounting.MinOrder; step < accounting.MaxOrder+accounting.MaxOrder/32; step += max(1, step/32) {
		order := min(step, accounting.MaxOrder)
		var totalCost float64
		for _, kind := range rounds {
			cost, err := accounting.ComputeCost(kind.NoiseMultiplier, kind.SamplingRate, order)
			if err != nil {
				return 0, 0, err
			}
			totalCost += cost * float64(kind.Count)
		}
		epsilon, err := accounting.ComputeEpsilon(totalCost, delta, order)
		if err != nil {
			return 0, 0, err
		}
		if epsilon < bestEpsilon {
			bestEpsilon, bestOrder = epsilon, order
		}
	}
	return bestEpsilon, bestOrder, nil
}

// FindNoiseMultiplier returns the smallest noise_multiplier, to four significant digits, at which the study epsilon is at most
// targetEpsilon. settings has no defaults applied, so that an evaluation's default noise follows the result.
func FindNoiseMultiplier(settings *pomonav1.StudySpec, targetEpsilon, delta float64) (float64, error) {
	if _, err := accounting.ComputeDefaultOrder(targetEpsilon, delta); err != nil {
		return 0, err
	}
	noiseMultiplier := searchNoiseMultiplier(settings, func(rounds Rounds) bool {
		epsilon, _, err := rounds.ComputeEpsilon(delta)
		return err == nil && epsilon <= targetEpsilon
	})
	if stated := settings.GetEvaluation().GetNoiseMultiplier(); stated != 0 && noiseMultiplier <= accounting.MinNoiseMultiplier {
		return 0, fmt.Errorf("evaluation.noise_multiplier %v leaves no choice of noise_multiplier for epsilon %v: remove it",
			stated, targetEpsilon)
	} else if noiseMultiplier == 0 {
		return 0, fmt.Errorf("no noise_multiplier keeps round_count %d at sampling_rate %v within epsilon %v",
			settings.GetRoundCount(), cmp.Or(settings.GetSamplingRate(), 1), targetEpsilon)
	}
	return noiseMultiplier, nil
}

// FindFittingNoiseMultiplier is FindNoiseMultiplier for a share of a policy's capacity. It returns 0 if no value fits.
func FindFittingNoiseMultiplier(settings *pomonav1.StudySpec, policy *pomonav1.Policy, allowedShare float64) float64 {
	limitUnits := accounting.ComputeShareUnits(policy.GetCapacityUnits(), allowedShare)
	return searchNoiseMultiplier(settings, func(rounds Rounds) bool {
		totalUnits, _, err := rounds.ComputeCost(int(policy.GetOrder()))
		return err == nil && totalUnits <= limitUnits
	})
}

// FindShareNoiseMultiplier returns the smallest value at which the study costs at most share under each of policies that has
// any capacity.
func FindShareNoiseMultiplier(settings *pomonav1.StudySpec, policies []*pomonav1.Policy, share float64) (noiseMultiplier float64, _ error) {
	for _, policy := range policies {
		fitting := FindFittingNoiseMultiplier(settings, policy, share)
		if policy.GetCapacityUnits() > 0 && fitting <= accounting.MinNoiseMultiplier {
			return 0, fmt.Errorf("%v determines no noise_multiplier under policy %q: remove any evaluation.noise_multiplier, or raise the share",
				share, policy.GetName())
		}
		noiseMultiplier = max(noiseMultiplier, fitting)
	}
	if noiseMultiplier == 0 {
		return 0, errors.New("needs a policy with an allowance: the operator runs 'pomona policy create' first")
	}
	return noiseMultiplier, nil
}

// searchNoiseMultiplier bisects the values with four significant digits for the smallest one whose rounds satisfy the
// monotonic predicate isSufficient. It returns 0 if there is none.
func searchNoiseMultiplier(settings *pomonav1.StudySpec, isSufficient func(Rounds) bool) float64 {
	const valuesPerDecade, minExponent, decadeCount = 9000, -6, 18
	getValue := func(index int) float64 {
		mantissa, exponent := float64(1000+index%valuesPerDecade), index/valuesPerDecade+minExponent-3
		if exponent < 0 {
			return mantissa / math.Pow10(-exponent)
		}
		return mantissa * math.Pow10(exponent)
	}
	const count = valuesPerDecade*decadeCount + 1
	candidate := proto.CloneOf(settings)
	index := sort.Search(count, func(index int) bool {
		candidate.NoiseMultiplier = getValue(index)
		return isSufficient(ListRounds(&studyspec.Spec{StudySpec: studyspec.ApplyDefaults(candidate)}))
	})
	if index == count {
		return 0
	}
	return getValue(index)
}

// PolicyCost is a Rényi cost to a patient of one policy.
type PolicyCost struct {
	Cost float64
	// EpsilonAtPolicyOrder is what the patient's statement would show if Cost were their only spend.
	EpsilonAtPolicyOrder float64
	// AllowanceShare is 0 for a policy without capacity.
	AllowanceShare float64
}

// DescribeCost expresses a Rényi value at the policy's order in the policy's terms.
func DescribeCost(cost float64, policy *pomonav1.Policy) (result PolicyCost, err error) {
	result.Cost = cost
	if policy.GetCapacityUnits() > 0 {
		result.AllowanceShare = cost / accounting.RoundDownToRDP(policy.GetCapacityUnits())
	}
	result.EpsilonAtPolicyOrder, err = accounting.ComputeEpsilon(cost, policy.GetDelta(), int(policy.GetOrder()))
	return result, err
}

// PolicyPlan is a study's cost to a patient of one policy who is in every round.
type PolicyPlan struct {
	// PolicyCost is that of all of the study's rounds, without a limit.
	PolicyCost
	// TrainingRoundUnits and EvaluationRoundUnits are what one round reserves. The second is 0 without an evaluation.
	TrainingRoundUnits, EvaluationRoundUnits uint64
	// AllowedShare is the lower of the study's max_allowance_share and the policy's ceiling.
	AllowedShare float64
	// AllowedRoundCount is the number of the study's first rounds that fit in AllowedShare.
	AllowedRoundCount uint64

	firstRoundUnits, totalUnits, limitUnits uint64
}

// PlanPolicy returns the cost of a study under policy, of whose capacity it may spend allowedShare.
func PlanPolicy(spec *studyspec.Spec, policy *pomonav1.Policy, allowedShare float64) (PolicyPlan, error) {
	order := int(policy.GetOrder())
	totalUnits, totalCost, err := ListRounds(spec).ComputeCost(order)
	if err != nil {
		return PolicyPlan{}, err
	}
	plan := PolicyPlan{
		AllowedShare: allowedShare, totalUnits: totalUnits, limitUnits: accounting.ComputeShareUnits(policy.GetCapacityUnits(), allowedShare),
	}
	// The order is valid, and so is each mechanism of a specification.
	plan.TrainingRoundUnits, _ = spec.GetTrainingMechanism().ComputeCostUnits(order)
	if evaluation.CountRounds(spec.StudySpec, spec.GetRoundCount()) > 0 {
		plan.EvaluationRoundUnits, _ = spec.GetEvaluationMechanism().ComputeCostUnits(order)
	}
	plan.firstRoundUnits, _ = spec.GetMechanism(1).ComputeCostUnits(order)
	plan.AllowedRoundCount = uint64(sort.Search(int(spec.GetRoundCount()), func(earlierCount int) bool {
		units, _, _ := Rounds(spec.SplitRounds(1, uint64(earlierCount)+1)).ComputeCost(order)
		return units > plan.limitUnits
	}))
	plan.PolicyCost, err = DescribeCost(totalCost, policy)
	return plan, err
}

// Forecast counts the patients whom a study would deny, if no other study spent their allowance.
type Forecast struct {
	PatientCount uint64 `json:"patient_count"`
	// DeniedFirstRoundCount is included in DeniedLastRoundCount.
	DeniedFirstRoundCount uint64 `json:"denied_first_round_count"`
	DeniedLastRoundCount  uint64 `json:"denied_last_round_count"`
}

// AddPatient counts a patient who has remainingUnits left under plan's policy.
func (forecast *Forecast) AddPatient(plan PolicyPlan, remainingUnits uint64) {
	availableUnits := min(plan.limitUnits, remainingUnits)
	forecast.PatientCount++
	if availableUnits < plan.firstRoundUnits {
		forecast.DeniedFirstRoundCount++
	}
	if availableUnits < plan.totalUnits {
		forecast.DeniedLastRoundCount++
	}
}
