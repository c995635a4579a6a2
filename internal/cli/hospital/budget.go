package hospital

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/cli/common"
)

const maxReservationTimeout = 30 * time.Second

func (app *application) newBudgetCommand() *cobra.Command {
	return common.NewGroupCommand("budget", "Read a patient's budget, and charge analyses other than training",
		app.newBudgetShowCommand(), app.newBudgetReserveCommand(), app.newBudgetCommitCommand(), app.newBudgetReleaseCommand())
}

type budgetResult struct {
	Policy           string            `json:"policy"`
	Epsilon          float64           `json:"epsilon"`
	Delta            float64           `json:"delta"`
	Order            uint32            `json:"order"`
	Capacity         common.RenyiValue `json:"capacity"`
	Committed        common.RenyiValue `json:"committed"`
	Reserved         common.RenyiValue `json:"reserved"`
	Remaining        common.RenyiValue `json:"remaining"`
	EpsilonSpent     float64           `json:"epsilon_spent"`
	IsProvisional    bool              `json:"provisional"`
	ConsentWithdrawn bool              `json:"consent_withdrawn"`
	// ExcessPriorSpend was stated after the allowance for it was spent or held. It is not part of Committed.
	ExcessPriorSpend       common.RenyiValue `json:"excess_prior_spend,omitempty"`
	IsPriorSpendUnbounded  bool              `json:"prior_spend_unbounded,omitempty"`
	IsPriorSpendUnrestated bool              `json:"prior_spend_unrestated,omitempty"`
	// Merge is set for a merged token. Its amounts are part of PriorSpend or ExcessPriorSpend.
	Merge *mergeSummary `json:"merge,omitempty"`
	// These three add up to Committed.
	PriorSpend         common.RenyiValue `json:"prior_spend"`
	DirectTransactions common.RenyiValue `json:"direct_transactions"`
	// Restores is the part of DirectTransactions that restores charged.
	Restores common.RenyiValue  `json:"restores,omitzero"`
	Studies  []studySpendResult `json:"studies"`
}

type studySpendResult struct {
	// Study and RoundCount are unset in the total of all studies, which callers other than auditors get.
	Study      string            `json:"study"`
	RoundCount uint64            `json:"round_count"`
	Committed  common.RenyiValue `json:"committed"`
	// Epsilon is what this spend would amount to if it were the patient's only one.
	Epsilon float64 `json:"epsilon"`
	// AllowanceShare is Committed divided by the capacity.
	AllowanceShare float64 `json:"allowance_share"`
	// The patient's rounds were opened between FirstTime and LatestTime, which only auditors get.
	FirstTime  time.Time `json:"first_time,omitzero"`
	LatestTime time.Time `json:"latest_time,omitzero"`
}

// convertUnixMs returns the zero time for zero.
func convertUnixMs(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs).UTC()
}

func (spend studySpendResult) formatShareAndDates() string {
	text := fmt.Sprintf("%s%% of the allowance", common.FormatUpperBound(100*spend.AllowanceShare))
	if !spend.FirstTime.IsZero() {
		text += ", from " + spend.FirstTime.Format(time.DateOnly)
	}
	if !spend.LatestTime.IsZero() {
		text += " until " + spend.LatestTime.Format(time.DateOnly)
	}
	return text
}

func (app *application) newBudgetShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "show TOKEN",
		Short: "Print one patient's budget",
		Long: `Print one patient's budget, as Rényi values at the order of the patient's policy, and the committed
spend as epsilon at the policy's delta. The spend is also divided by purpose, and for an auditor by study.
Rényi values add up; epsilons do not. The read is recorded in the access log.`,
		Example: `  pomona budget show "$TOKEN" --json
  pomona budget show -   # reads the token from standard input, so that no process list shows it`,
		Args: common.RequireArguments("TOKEN"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			tokens, err := session.ParseTokenArguments(ctx, arguments, "TOKEN")
			if err != nil {
				return err
			}
			budget, err := session.GetBudget(ctx, &pomonav1.GetBudgetRequest{Token: tokens[0], IncludeStatement: true})
			if err != nil {
				return err
			}
			result, err := newBudgetResult(budget)
			if err != nil {
				return err
			}
			return app.PrintResult(result, result.printText)
		}),
	}
}

func newBudgetResult(budget *pomonav1.GetBudgetResponse) (budgetResult, error) {
	policy, statement := budget.GetPolicy(), budget.GetStatement()
	var conversionError error
	computeEpsilon := func(units uint64) float64 {
		epsilon, err := client.ComputeEpsilon(policy, units)
		conversionError = errors.Join(conversionError, err)
		// Spend is within the capacity, so the policy's epsilon is an upper bound too.
		return min(epsilon, policy.GetEpsilon())
	}
	result := budgetResult{
		Policy: policy.GetName(), Epsilon: policy.GetEpsilon(), Delta: policy.GetDelta(), Order: policy.GetOrder(),
		Capacity:      common.RenyiValue(policy.GetCapacityUnits()),
		Committed:     common.RenyiValue(budget.GetCommittedUnits()),
		Reserved:      common.RenyiValue(budget.GetReservedUnits()),
		Remaining:     common.RenyiValue(budget.GetRemainingUnits()),
		EpsilonSpent:  computeEpsilon(budget.GetCommittedUnits()),
		IsProvisional: budget.GetProvisional(), ConsentWithdrawn: budget.GetConsentWithdrawn(),
		PriorSpend:         common.RenyiValue(statement.GetPriorSpendUnits()),
		DirectTransactions: common.RenyiValue(statement.GetDirectTransactionUnits()),
		Restores:           common.RenyiValue(statement.GetRestoreUnits()),
		Studies: common.ConvertAll(statement.GetStudies(), func(spend *pomonav1.StudySpend) studySpendResult {
			return studySpendResult{
				Study: spend.Study, RoundCount: spend.RoundCount,
				Committed: common.RenyiValue(spend.CommittedUnits), Epsilon: computeEpsilon(spend.CommittedUnits),
				AllowanceShare: float64(spend.CommittedUnits) / float64(max(1, policy.GetCapacityUnits())),
				FirstTime:      convertUnixMs(spend.FirstTimeUnixMs), LatestTime: convertUnixMs(spend.LatestTimeUnixMs),
			}
		}),
	}
	result.ExcessPriorSpend = common.RenyiValue(budget.GetExcessPriorSpendUnits())
	result.IsPriorSpendUnbounded, result.IsPriorSpendUnrestated = budget.GetPriorSpendUnbounded(), budget.GetPriorSpendUnrestated()
	result.Merge = newMergeSummary(budget.GetMerge())
	return result, conversionError
}

func (result budgetResult) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Policy:\t%s (epsilon %v, delta %v, order %d)\n", result.Policy, result.Epsilon, result.Delta, result.Order)
	fmt.Fprintf(writer, "Capacity:\t%s\n", result.Capacity.FormatAsAllowance())
	fmt.Fprintf(writer, "Committed:\t%s (epsilon %s)\n", result.Committed.FormatAsSpend(), common.FormatUpperBound(result.EpsilonSpent))
	if result.PriorSpend > 0 && result.Merge != nil {
		fmt.Fprintf(writer, "  prior and merged\t%s\n", result.PriorSpend.FormatAsSpend())
	} else if result.PriorSpend > 0 {
		fmt.Fprintf(writer, "  before enrollment\t%s\n", result.PriorSpend.FormatAsSpend())
	}
	if result.DirectTransactions > 0 {
		fmt.Fprintf(writer, "  direct transactions\t%s\n", result.DirectTransactions.FormatAsSpend())
	}
	if result.Restores > 0 {
		fmt.Fprintf(writer, "    of which restores\t%s\n", result.Restores.FormatAsSpend())
	}
	for _, spend := range result.Studies {
		if spend.Study == "" {
			fmt.Fprintf(writer, "  studies\t%s\n", spend.Committed.FormatAsSpend())
			continue
		}
		fmt.Fprintf(writer, "  study %s\t%s in %s (epsilon at policy order %s), %s\n", spend.Study, spend.Committed.FormatAsSpend(),
			common.FormatCount(spend.RoundCount, "round"), common.FormatUpperBound(spend.Epsilon), spend.formatShareAndDates())
	}
	fmt.Fprintf(writer, "Reserved:\t%s\n", result.Reserved.FormatAsSpend())
	fmt.Fprintf(writer, "Remaining:\t%s\n", result.Remaining.FormatAsAllowance())
	if result.ConsentWithdrawn {
		fmt.Fprintln(writer, "Consent:\twithdrawn")
	}
	if result.Merge != nil {
		result.Merge.printText(writer, result.describeOverspend())
	} else if result.ExcessPriorSpend > 0 {
		fmt.Fprintf(writer, "A further prior spend of %s was stated after the allowance for it was spent or reserved.\n",
			result.ExcessPriorSpend.FormatAsSpend())
	}
	if result.IsPriorSpendUnbounded {
		fmt.Fprintf(writer, "A hospital stated prior spend at a lower Rényi order, or at an unknown one. "+
			"Nothing remains until it states at least that spend under policy %s, or the operator corrects it.\n", result.Policy)
	}
	if result.IsPriorSpendUnrestated {
		fmt.Fprintln(writer, "Version 1 may have dropped prior spend. The remainder is reserved until each of the patient's hospitals "+
			"has imported it again with a prior_spend column, or the operator confirms it.")
	}
	if result.IsProvisional && (result.Merge == nil || !result.Merge.IsPending) {
		fmt.Fprintln(writer, "This read is provisional: part of the reserved amount may already be committed or released.")
	}
}
