package common

import (
	"context"
	"fmt"
	"io"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/studyplan"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// DefaultStudyDelta is the delta at which a study epsilon is stated.
const DefaultStudyDelta = 1e-5

// costAmount is a Rényi value at a policy's order, in the policy's terms.
type costAmount struct {
	Cost                 float64 `json:"cost"`
	EpsilonAtPolicyOrder float64 `json:"epsilon"`
	// AllowanceShare is absent for a policy without capacity.
	AllowanceShare float64 `json:"allowance_share,omitempty"`
}

func newCostAmount(cost float64, policy *pomonav1.Policy) (costAmount, error) {
	described, err := studyplan.DescribeCost(cost, policy)
	return costAmount(described), err
}

func computeCostAmount(rounds studyplan.Rounds, policy *pomonav1.Policy) (costAmount, error) {
	_, cost, err := rounds.ComputeCost(int(policy.GetOrder()))
	if err != nil {
		return costAmount{}, fmt.Errorf("policy %q: %w", policy.GetName(), err)
	}
	return newCostAmount(cost, policy)
}

// PolicyCost is the most that a study or a direct transaction costs one patient of a policy.
type PolicyCost struct {
	Policy string `json:"policy"`
	costAmount
	// MaxAllowanceShare is the limit that applies. IsWithinLimit is false if it denies the transaction or a round.
	MaxAllowanceShare float64 `json:"max_allowance_share"`
	IsWithinLimit     bool    `json:"within_limit"`
	// Spent is set by describeStudyWithCosts.
	Spent       *spentAmount `json:"spent,omitempty"`
	limitEffect string
}

// spentAmount is what a study has charged a patient who was in every round so far.
type spentAmount struct {
	costAmount
	// IsUpperBound is true for a researcher, who gets the reserved cost, because the charged cost depends on the roster.
	IsUpperBound bool `json:"is_upper_bound"`
}

// FetchStudyCosts returns the most that any roundCount of the study's rounds cost under each policy.
func (session *Session) FetchStudyCosts(
	ctx context.Context, study *pomonav1.Study, spec *studyspec.Spec, roundCount uint64,
) ([]PolicyCost, error) {
	policies, err := session.FetchPolicies(ctx)
	if err != nil {
		return nil, err
	}
	return ComputeStudyCosts(policies, study, spec, roundCount)
}

func ComputeStudyCosts(policies []*pomonav1.Policy, study *pomonav1.Study, spec *studyspec.Spec, roundCount uint64) ([]PolicyCost, error) {
	costs := make([]PolicyCost, len(policies))
	for id, policy := range policies {
		amount, err := computeCostAmount(studyplan.ListRounds(spec).SelectCostliest(roundCount, int(policy.GetOrder())), policy)
		if err != nil {
			return nil, err
		}
		plan, err := studyplan.PlanPolicy(spec, policy, spec.ComputeAllowedShare(policy, study))
		if err != nil {
			return nil, err
		}
		costs[id] = PolicyCost{
			Policy: policy.GetName(), costAmount: amount, MaxAllowanceShare: plan.AllowedShare, IsWithinLimit: plan.AllowedRoundCount >= roundCount,
			limitEffect: fmt.Sprintf("%d of %d rounds fit", plan.AllowedRoundCount, roundCount),
		}
	}
	return costs, nil
}

// ComputeSpentUnits uses the ledger's total if the caller may see it, and otherwise the reserved cost of the charged rounds.
func ComputeSpentUnits(policy *pomonav1.Policy, study *pomonav1.Study, spec *studyspec.Spec) (spentUnits uint64, isUpperBound bool, _ error) {
	if len(study.GetSpentUnits()) > 0 || health.CountChargedRounds(study) == 0 {
		return accounting.GetUnits(study.GetSpentUnits(), int(policy.GetId())), false, nil
	}
	reservedUnits, _, err := studyplan.ListChargedRounds(spec, study).ComputeCost(int(policy.GetOrder()))
	// A ceiling may have been higher for a time, but the study's own share never changes.
	limitUnits := accounting.ComputeShareUnits(policy.GetCapacityUnits(), spec.GetMaxAllowanceShare())
	if err != nil {
		return limitUnits, true, err
	}
	return min(reservedUnits, limitUnits), true, nil
}

// ComputeSpentAmount describes the result of ComputeSpentUnits.
func ComputeSpentAmount(policy *pomonav1.Policy, study *pomonav1.Study, spec *studyspec.Spec) (*spentAmount, error) {
	spentUnits, isUpperBound, err := ComputeSpentUnits(policy, study, spec)
	if err != nil {
		return nil, err
	}
	spent := &spentAmount{IsUpperBound: isUpperBound}
	spent.costAmount, err = newCostAmount(accounting.RoundUpToRDP(spentUnits), policy)
	return spent, err
}

// ComputeTransactionCosts returns the cost of mechanism under each policy, with the ledger's decision in reserved.
func ComputeTransactionCosts(
	policies []*pomonav1.Policy, mechanism *pomonav1.Mechanism, reserved *pomonav1.Outcome,
) ([]PolicyCost, error) {
	release := studyspec.Rounds{Count: 1}
	release.NoiseMultiplier, release.SamplingRate = mechanism.NoiseMultiplier, mechanism.SamplingRate
	costs := make([]PolicyCost, min(len(policies), len(reserved.GetCostUnits())))
	for id := range costs {
		amount, err := computeCostAmount(studyplan.Rounds{release}, policies[id])
		if err != nil {
			return nil, err
		}
		costs[id] = PolicyCost{
			Policy: policies[id].GetName(), costAmount: amount, MaxAllowanceShare: policies[id].GetMaxAllowanceShare(),
			IsWithinLimit: reserved.CostUnits[id] > 0, limitEffect: "its patients are denied",
		}
	}
	return costs, nil
}

func PrintCosts(writer io.Writer, costs []PolicyCost) {
	if len(costs) == 0 {
		return
	}
	fmt.Fprintln(writer, "\nPOLICY\tPLANNED COST\tEPSILON AT POLICY ORDER\tALLOWANCE SHARE\tLIMIT")
	for _, cost := range costs {
		limit := fmt.Sprint(cost.MaxAllowanceShare)
		if !cost.IsWithinLimit {
			limit += ": " + cost.limitEffect
		}
		fmt.Fprintf(writer, "%s\t%s\t%s\n", cost.Policy, cost.formatCells(""), limit)
	}
}

func PrintSpentCosts(writer io.Writer, costs []PolicyCost) {
	if len(costs) == 0 {
		return
	}
	fmt.Fprintln(writer, "\nPOLICY\tSPENT COST\tEPSILON AT POLICY ORDER\tALLOWANCE SHARE")
	for _, cost := range costs {
		prefix := ""
		if cost.Spent.IsUpperBound {
			prefix = "at most "
		}
		fmt.Fprintf(writer, "%s\t%s\n", cost.Policy, cost.Spent.formatCells(prefix))
	}
}

func (amount costAmount) formatCells(prefix string) string {
	share := FormatAllowanceShare(amount.AllowanceShare)
	if amount.Cost == 0 {
		share = "0"
	}
	return prefix + strings.Join([]string{FormatUpperBound(amount.Cost), FormatUpperBound(amount.EpsilonAtPolicyOrder), share}, "\t"+prefix)
}

// FormatAllowanceShare returns a dash for 0, which stands for a policy without capacity.
func FormatAllowanceShare(share float64) string {
	if share == 0 {
		return "-"
	}
	return FormatUpperBound(share)
}
