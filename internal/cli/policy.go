package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

const (
	ceilingFlag  = "max-allowance-share"
	ceilingUsage = "`SHARE` of an allowance that one study or one direct transaction may spend; 1 is no ceiling"
)

type policyResult struct {
	Name              string     `json:"name"`
	Epsilon           float64    `json:"epsilon"`
	Delta             float64    `json:"delta"`
	Order             uint32     `json:"order"`
	MaxAllowanceShare float64    `json:"max_allowance_share"`
	Capacity          renyiValue `json:"capacity"`
}

func newPolicyResult(policy *pomonav1.Policy) policyResult {
	return policyResult{
		policy.GetName(), policy.GetEpsilon(), policy.GetDelta(), policy.GetOrder(),
		policy.GetMaxAllowanceShare(), renyiValue(policy.GetCapacityUnits()),
	}
}

func printPolicies(writer io.Writer, policies ...policyResult) {
	fmt.Fprintln(writer, "POLICY\tEPSILON\tDELTA\tORDER\tCAPACITY\tMAX ALLOWANCE SHARE")
	for _, policy := range policies {
		fmt.Fprintf(writer, "%s\t%v\t%v\t%d\t%s\t%v\n", policy.Name, policy.Epsilon, policy.Delta, policy.Order,
			policy.Capacity.formatAsAllowance(), policy.MaxAllowanceShare)
	}
}

func (app *application) newPolicyCommand() *cobra.Command {
	return newGroupCommand("policy", "Define lifetime privacy allowances",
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
		Args:    requireArguments("NAME"),
		RunE: app.runWithSession(func(ctx context.Context, session *session, arguments []string) error {
			if _, _, err := allowance.computeCapacity(); err != nil {
				return err
			}
			if err := accounting.ValidateAllowanceShare(ceilingShare); err != nil {
				return newFlagError(err)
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
	var ceilingShare float64
	command := &cobra.Command{
		Use:   "update NAME --max-allowance-share SHARE",
		Short: "Change how much of an allowance one study or transaction may spend",
		Long: `Change a policy's ceiling: the share of a patient's allowance that one study or one direct transaction may
spend. A lower ceiling applies to new studies and transactions; existing ones keep their share. A higher
one applies to existing studies too, up to their own max_allowance_share, until it is lowered again.`,
		Example: "  pomona policy update standard --max-allowance-share 0.1",
		Args:    requireArguments("NAME"),
		RunE: app.runWithSession(func(ctx context.Context, session *session, arguments []string) error {
			if err := accounting.ValidateAllowanceShare(ceilingShare); err != nil {
				return newFlagError(err)
			}
			request := &pomonav1.UpdatePolicyRequest{Name: arguments[0], MaxAllowanceShare: ceilingShare}
			response, err := session.UpdatePolicy(ctx, request)
			if err != nil {
				return err
			}
			return app.printPolicy(response.GetPolicy())
		}),
	}
	command.Flags().Float64Var(&ceilingShare, ceilingFlag, 0, ceilingUsage)
	requireFlags(command, ceilingFlag)
	return command
}

func (app *application) printPolicy(policy *pomonav1.Policy) error {
	result := newPolicyResult(policy)
	return app.printResult(result, func(writer io.Writer) { printPolicies(writer, result) })
}

func (app *application) newPolicyListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the policies",
		Example: "  pomona policy list --json",
		Args:    requireArguments(),
		RunE: app.runWithSession(func(ctx context.Context, session *session, _ []string) error {
			policies, err := session.fetchPolicies(ctx)
			if err != nil {
				return err
			}
			results := convertAll(policies, newPolicyResult)
			return app.printResult(map[string]any{"policies": results}, func(writer io.Writer) { printPolicies(writer, results...) })
		}),
	}
}
