package cli

import (
	"context"
	"fmt"
	"io"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/studyplan"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// policyCost is the most that a study or a direct transaction costs one patient of a policy.
type policyCost struct {
	Policy string `json:"policy"`
	// Cost is a Rényi value at the policy's order, and Epsilon what it would amount to as the patient's only spend.
	Cost    float64 `json:"cost"`
	Epsilon float64 `json:"epsilon"`
	// AllowanceShare is absent for a policy without capacity.
	AllowanceShare float64 `json:"allowance_share,omitempty"`
	// MaxAllowanceShare is the limit that applies. IsWithinLimit is false if it denies the transaction or a round.
	MaxAllowanceShare float64 `json:"max_allowance_share"`
	IsWithinLimit     bool    `json:"within_limit"`
	limitEffect       string
}

// computePolicyCost treats a direct transaction as one round.
func computePolicyCost(rounds studyplan.Rounds, policy *pomonav1.Policy, allowedShare float64) (policyCost, error) {
	plan, err := studyplan.PlanPolicy(rounds, policy, allowedShare)
	if err != nil {
		return policyCost{}, fmt.Errorf("policy %q: %w", policy.GetName(), err)
	}
	return policyCost{
		Policy: policy.GetName(), Cost: accounting.RoundUpToRDP(plan.RoundCostUnits) * float64(rounds.Count),
		Epsilon: plan.Epsilon, AllowanceShare: plan.AllowanceShare,
		MaxAllowanceShare: allowedShare, IsWithinLimit: plan.AllowedRoundCount == rounds.Count,
		limitEffect: fmt.Sprintf("%d of %d rounds fit", plan.AllowedRoundCount, rounds.Count),
	}, nil
}

// fetchStudyCosts returns the cost of roundCount of the study's rounds under each policy.
func (session *session) fetchStudyCosts(
	ctx context.Context, study *pomonav1.Study, spec *studyspec.Spec, roundCount uint64,
) ([]policyCost, error) {
	policies, err := session.fetchPolicies(ctx)
	// A hospital may upgrade before the ledger, whose earlier release hides the policies from agents.
	if err != nil && client.GetErrorReason(err) != apierror.PermissionDenied {
		return nil, err
	}
	rounds := studyplan.GetRounds(spec)
	rounds.Count = roundCount
	costs := make([]policyCost, len(policies))
	for id, policy := range policies {
		if costs[id], err = computePolicyCost(rounds, policy, spec.ComputeAllowedShare(policy, study)); err != nil {
			return nil, err
		}
	}
	return costs, nil
}

// computeTransactionCosts returns the cost of mechanism under each policy, with the ledger's decision in reserved.
func computeTransactionCosts(
	policies []*pomonav1.Policy, mechanism *pomonav1.Mechanism, reserved *pomonav1.Outcome,
) (costs []policyCost, err error) {
	release := studyplan.Rounds{Count: 1, NoiseMultiplier: mechanism.NoiseMultiplier, SamplingRate: mechanism.SamplingRate}
	costs = make([]policyCost, min(len(policies), len(reserved.GetCostUnits())))
	for id := range costs {
		if costs[id], err = computePolicyCost(release, policies[id], policies[id].GetMaxAllowanceShare()); err != nil {
			return nil, err
		}
		costs[id].IsWithinLimit, costs[id].limitEffect = reserved.CostUnits[id] > 0, "its patients are denied"
	}
	return costs, nil
}

func printCosts(writer io.Writer, costs []policyCost) {
	if len(costs) > 0 {
		fmt.Fprintln(writer, "\nPOLICY\tCOST PER PATIENT\tEPSILON ALONE\tALLOWANCE SHARE\tLIMIT")
	}
	for _, cost := range costs {
		limit := fmt.Sprint(cost.MaxAllowanceShare)
		if !cost.IsWithinLimit {
			limit += ": " + cost.limitEffect
		}
		fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%s\n", cost.Policy,
			formatUpperBound(cost.Cost), formatUpperBound(cost.Epsilon), formatAllowanceShare(cost.AllowanceShare), limit)
	}
}

// formatAllowanceShare returns a dash for 0, which stands for a policy without capacity.
func formatAllowanceShare(share float64) string {
	if share == 0 {
		return "-"
	}
	return formatUpperBound(share)
}
