package officer

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

const (
	ceilingFlag  = "max-allowance-share"
	ceilingUsage = "`SHARE` of an allowance that one study, personal project or direct transaction may spend; 1 is no ceiling"
)

type policyResult struct {
	Name              string            `json:"name"`
	Epsilon           float64           `json:"epsilon"`
	Delta             float64           `json:"delta"`
	Order             uint32            `json:"order"`
	MaxAllowanceShare float64           `json:"max_allowance_share"`
	UnlockPerYear     float64           `json:"unlock_per_year"`
	TransactionFloor  float64           `json:"transaction_floor"`
	Capacity          common.RenyiValue `json:"capacity"`
}

func newPolicyResult(policy *pomonav1.Policy) policyResult {
	return policyResult{
		policy.GetName(), policy.GetEpsilon(), policy.GetDelta(), policy.GetOrder(),
		policy.GetMaxAllowanceShare(), policy.GetUnlockPerYear(), policy.GetTransactionFloor(), common.RenyiValue(policy.GetCapacityUnits()),
	}
}

func printPolicies(writer io.Writer, policies ...policyResult) {
	fmt.Fprintln(writer, "POLICY\tEPSILON\tDELTA\tORDER\tCAPACITY\tMAX ALLOWANCE SHARE")
	for _, policy := range policies {
		fmt.Fprintf(writer, "%s\t%v\t%v\t%d\t%s\t%v\n", policy.Name, policy.Epsilon, policy.Delta, policy.Order,
			policy.Capacity.FormatAsAllowance(), policy.MaxAllowanceShare)
	}
	header := "\nPOLICY\tUNLOCK PER YEAR\tTRANSACTION FLOOR\n"
	for _, policy := range policies {
		if policy.UnlockPerYear > 0 || policy.TransactionFloor > 0 {
			fmt.Fprintf(writer, "%s%s\t%v\t%v\n", header, policy.Name, policy.UnlockPerYear, policy.TransactionFloor)
			header = ""
		}
	}
}

func (app *application) newPolicyCommand() *cobra.Command {
	return common.NewGroupCommand("policy", "Define lifetime privacy allowances",
		app.newPolicyCreateCommand(), app.newPolicyUpdateCommand(), app.newPolicyListCommand())
}

func (app *application) newPolicyCreateCommand() *cobra.Command {
	var allowance allowanceFlags
	var ceilingShare float64
	command := &cobra.Command{
		Use:   "create NAME --epsilon E --delta D",
		Short: "Create a policy",
		Long: `Create a policy: the lifetime allowance of each patient who is enrolled under it.

The allowance can never be changed, and a policy never deleted. Repeating the command with the same values
succeeds. 'pomona policy update' changes --max-allowance-share.`,
		Example: "  pomona policy create standard --epsilon 8 --delta 1e-6",
		Args:    common.RequireArguments("NAME"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			if _, _, err := allowance.computeCapacity(); err != nil {
				return err
			}
			if err := accounting.ValidateAllowanceShare(ceilingShare); err != nil {
				return common.NewFlagError(err)
			}
			response, err := session.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{
				Name:              arguments[0],
				Allowance:         &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: allowance.epsilon},
				Delta:             allowance.delta,
				Order:             uint32(allowance.order),
				MaxAllowanceShare: ceilingShare,
			})
			if err != nil {
				return err
			}
			return app.printPolicy(response.GetPolicy())
		}),
	}
	allowance.addFlags(command)
	command.Flags().Float64Var(&ceilingShare, ceilingFlag, accounting.DefaultCeilingShare, ceilingUsage)
	return command
}

func (app *application) newPolicyUpdateCommand() *cobra.Command {
	const unlockFlag, floorFlag = "unlock-per-year", "transaction-floor"
	command := &cobra.Command{
		Use:   "update NAME",
		Short: "Change how much of an allowance studies and transactions may spend, and how fast",
		Long: `Change any of three settings, and keep the others.

--max-allowance-share is the ceiling: the share of a patient's allowance that one study, one personal project or one
direct transaction may spend. A lower ceiling applies to new studies and transactions; existing ones keep their share.
A higher one applies to existing studies too, as far as their own max_allowance_share and their project allow.

--unlock-per-year paces all projects together. A pool starts empty and fills at this rate, and a new study is queued
until the pool covers its whole cost. 0 removes the pool, and starts the studies that wait for it.

--transaction-floor keeps the last part of each allowance for studies.`,
		Example: `  pomona policy update standard --max-allowance-share 0.1
  pomona policy update standard --unlock-per-year 0.2 --transaction-floor 0.25`,
		Args: common.RequireArguments("NAME"),
	}
	flags := command.Flags()
	ceilingShare := flags.Float64(ceilingFlag, 0, ceilingUsage)
	unlockPerYear := flags.Float64(unlockFlag, 0, "`ALLOWANCES` that all studies together may be granted each year; it may exceed 1")
	transactionFloor := flags.Float64(floorFlag, 0, "deny a direct transaction to a patient who would have less than this `SHARE` left")
	command.MarkFlagsOneRequired(ceilingFlag, unlockFlag, floorFlag)
	command.RunE = app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
		if err := accounting.ValidateAllowanceShare(*ceilingShare); err != nil && flags.Changed(ceilingFlag) {
			return common.NewFlagError(err)
		}
		request := &pomonav1.UpdatePolicyRequest{Name: arguments[0], MaxAllowanceShare: *ceilingShare}
		if flags.Changed(unlockFlag) {
			request.UnlockPerYear = unlockPerYear
		}
		if flags.Changed(floorFlag) {
			request.TransactionFloor = transactionFloor
		}
		response, err := session.UpdatePolicy(ctx, request)
		if err != nil {
			return err
		}
		return app.printPolicy(response.GetPolicy())
	})
	return command
}

func (app *application) printPolicy(policy *pomonav1.Policy) error {
	result := newPolicyResult(policy)
	return app.PrintResult(result, func(writer io.Writer) { printPolicies(writer, result) })
}

func (app *application) newPolicyListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the policies",
		Example: "  pomona policy list --json",
		Args:    common.RequireArguments(),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, _ []string) error {
			policies, err := session.FetchPolicies(ctx)
			if err != nil {
				return err
			}
			results := common.ConvertAll(policies, newPolicyResult)
			return app.PrintResult(map[string]any{"policies": results}, func(writer io.Writer) { printPolicies(writer, results...) })
		}),
	}
}
