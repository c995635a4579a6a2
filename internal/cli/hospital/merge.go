package hospital

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/cli/common"
)

// mergeSummary is pomonav1.MergeSummary.
type mergeSummary struct {
	TokenCount         uint32            `json:"token_count"`
	IsDuplicate        bool              `json:"duplicate"`
	IsPending          bool              `json:"pending"`
	Spend              common.RenyiValue `json:"spend"`
	IsSpendUnbounded   bool              `json:"spend_unbounded"`
	Overlap            common.RenyiValue `json:"overlap"`
	IsOverlapUnbounded bool              `json:"overlap_unbounded"`
	Withheld           common.RenyiValue `json:"withheld"`
}

type mergeResult struct {
	budgetResult
	// Overspend is a lower bound if IsOverspendUnbounded is set.
	Overspend            common.RenyiValue `json:"overspend"`
	IsOverspendUnbounded bool              `json:"overspend_unbounded"`
}

func (app *application) newPatientsMergeCommand() *cobra.Command {
	request := &pomonav1.MergePatientsRequest{}
	command := &cobra.Command{
		Use:   "merge KEPT_TOKEN DUPLICATE_TOKEN",
		Short: "Join two tokens of one person under one allowance, for the operator",
		Long: `Charge the spend of DUPLICATE_TOKEN to KEPT_TOKEN, keep a withdrawal of either, and deny DUPLICATE_TOKEN in
every later reservation. This cannot be undone. Hospitals then use KEPT_TOKEN for the person's records.

Keep the token whose policy has the lower Rényi order, because spend does not convert to a higher one. A
merge that would exhaust the person, when the opposite one would not, is refused. Releases that included
both tokens cost more than their two charges, and the difference is charged too.

The command waits for the reservations on both tokens, and searches the access log for their direct
transactions. If it is interrupted, both may be denied until it is repeated, which continues the search. It
exits with code 1 if the merged spend exceeds the allowance or has no upper bound.`,
		Example: `  pomona patients merge "$KEPT_TOKEN" "$DUPLICATE_TOKEN"
  pomona patients merge - -   # reads both from standard input, so that no process list shows them`,
		Args: common.RequireArguments("KEPT_TOKEN", "DUPLICATE_TOKEN"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			tokens, err := session.ParseTokenArguments(ctx, arguments, "KEPT_TOKEN", "DUPLICATE_TOKEN")
			if err != nil {
				return err
			}
			request.KeptToken, request.DuplicateToken = tokens[0], tokens[1]
			return app.mergePatients(ctx, session, request)
		}),
	}
	command.Flags().BoolVar(&request.AssumeUnsampled, "assume-unsampled", false,
		"state that no sampled release included both tokens, among those that the access log does not show")
	return command
}

func (app *application) mergePatients(
	ctx context.Context, session *common.Session, request *pomonav1.MergePatientsRequest,
) error {
	response, err := session.MergePatients(ctx, request)
	if err != nil && ctx.Err() != nil {
		// The root command would replace an error that wraps context.Canceled with the signal alone.
		err = context.Cause(ctx)
	}
	if client.IsRetryable(err) || err != nil && ctx.Err() != nil {
		return fmt.Errorf("both tokens may be denied until you repeat the command: %w", err)
	} else if err != nil {
		return err
	}
	budget, err := newBudgetResult(response.GetBudget())
	if err != nil {
		return err
	}
	result := mergeResult{budget, budget.ExcessPriorSpend, budget.hasUnboundedSpend()}
	if err := app.PrintResult(result, budget.printText); err != nil || budget.describeOverspend() == "" {
		return err
	}
	if result.Overspend == 0 {
		return errors.New("the tokens are merged, and the person may be overspent: part of the spend has no upper bound")
	}
	return fmt.Errorf("the tokens are merged, and the person is overspent by %s", budget.describeOverspend())
}

func (result budgetResult) hasUnboundedSpend() bool {
	return result.IsPriorSpendUnbounded || result.Merge != nil && (result.Merge.IsSpendUnbounded || result.Merge.IsOverlapUnbounded)
}

// describeOverspend returns the empty string if the spend is within the allowance.
func (result budgetResult) describeOverspend() string {
	switch excess := result.ExcessPriorSpend; {
	case result.hasUnboundedSpend() && excess > 0:
		return excess.FormatAsSpend() + " and an unbounded amount"
	case result.hasUnboundedSpend():
		return "unbounded"
	case excess > 0:
		return "up to " + excess.FormatAsSpend()
	default:
		return ""
	}
}

func newMergeSummary(summary *pomonav1.MergeSummary) *mergeSummary {
	if summary == nil {
		return nil
	}
	return &mergeSummary{
		TokenCount: summary.TokenCount, IsDuplicate: summary.Duplicate, IsPending: summary.Pending,
		Spend: common.RenyiValue(summary.SpendUnits), IsSpendUnbounded: summary.SpendUnbounded,
		Overlap: common.RenyiValue(summary.OverlapUnits), IsOverlapUnbounded: summary.OverlapUnbounded,
		Withheld: common.RenyiValue(summary.WithheldUnits),
	}
}

func (summary *mergeSummary) printText(writer io.Writer, overspend string) {
	fmt.Fprintf(writer, "Merged tokens:\t%d\n", summary.TokenCount)
	for _, line := range []struct {
		isShown bool
		text    string
	}{
		{summary.Spend > 0, "  spend of duplicates\t" + summary.Spend.FormatAsSpend()},
		{summary.Overlap > 0, "  shared releases\t" + summary.Overlap.FormatAsSpend()},
		{summary.Withheld > 0, "  stricter policy\t" + summary.Withheld.FormatAsSpend()},
		{overspend != "", "Overspend:\t" + overspend},
		{summary.IsDuplicate, "This token is a duplicate, and is always denied. The budget is that of the kept token."},
		{summary.IsPending, "The person is denied until the operator's 'pomona patients merge' finishes."},
		{summary.IsSpendUnbounded, "The person is exhausted: a duplicate's spend has no bound at this Rényi order."},
		{summary.IsOverlapUnbounded, "The person is exhausted: a sampled direct transaction, or a sampled round that a restore charged, " +
			"may have included several of the tokens. If none did, repeat the merge with --assume-unsampled."},
	} {
		if line.isShown {
			fmt.Fprintln(writer, line.text)
		}
	}
}
