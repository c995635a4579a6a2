package officer

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// allowanceFlags are --epsilon, --delta and --order.
type allowanceFlags struct {
	epsilon, delta float64
	order          int
	flags          *pflag.FlagSet
}

func (allowance *allowanceFlags) addFlags(command *cobra.Command) {
	allowance.flags = command.Flags()
	allowance.flags.Float64Var(&allowance.epsilon, "epsilon", 0, "lifetime epsilon `E`")
	allowance.flags.Float64Var(&allowance.delta, "delta", 0, "lifetime delta `D`")
	allowance.flags.IntVar(&allowance.order, "order", 0, "Rényi order `A` (default: the one that admits the most rounds)")
	common.RequireFlags(command, "epsilon", "delta")
}

func (allowance *allowanceFlags) computeCapacity() (order int, capacityUnits uint64, err error) {
	if order = allowance.order; !allowance.flags.Changed("order") {
		order, err = accounting.ComputeDefaultOrder(allowance.epsilon, allowance.delta)
	}
	if err == nil {
		capacityUnits, err = accounting.ComputeCapacityUnits(allowance.epsilon, allowance.delta, order)
	}
	return order, capacityUnits, common.NewFlagError(err)
}

func (app *application) newPrivacyCommand() *cobra.Command {
	return common.NewGroupCommand("privacy", "Compute costs and capacities, without a cluster",
		app.newPrivacyCostCommand(), app.newPrivacyCapacityCommand())
}

func (app *application) newPrivacyCostCommand() *cobra.Command {
	var mechanism common.MechanismFlags
	var order int
	command := &cobra.Command{
		Use:     "cost --noise-multiplier Z --order A",
		Short:   "Print the Rényi cost of one Gaussian release, rounded up",
		Example: "  pomona privacy cost --noise-multiplier 2 --sampling-rate 0.01 --order 8",
		Args:    common.RequireArguments(),
		RunE: func(*cobra.Command, []string) error {
			cost, err := accounting.ComputeCost(mechanism.NoiseMultiplier, mechanism.SamplingRate, order)
			if err != nil {
				return common.NewFlagError(err)
			}
			result := struct {
				NoiseMultiplier float64 `json:"noise_multiplier"`
				SamplingRate    float64 `json:"sampling_rate"`
				Order           int     `json:"order"`
				RDP             float64 `json:"rdp"`
			}{mechanism.NoiseMultiplier, mechanism.SamplingRate, order, cost}
			return app.PrintResult(result, func(writer io.Writer) {
				fmt.Fprintf(writer, "Order:\t%d\nCost:\t%s\n", order, common.FormatUpperBound(cost))
			})
		},
	}
	mechanism.AddFlags(command)
	command.Flags().IntVar(&order, "order", 0, "Rényi order `A`, as 'policy list' shows it")
	common.RequireFlags(command, "noise-multiplier", "order")
	return command
}

func (app *application) newPrivacyCapacityCommand() *cobra.Command {
	var allowance allowanceFlags
	command := &cobra.Command{
		Use:     "capacity --epsilon E --delta D",
		Short:   "Print the total Rényi cost that an allowance permits, rounded down",
		Example: "  pomona privacy capacity --epsilon 8 --delta 1e-6",
		Args:    common.RequireArguments(),
		RunE: func(*cobra.Command, []string) error {
			order, capacityUnits, err := allowance.computeCapacity()
			if err != nil {
				return err
			}
			result := struct {
				Epsilon  float64           `json:"epsilon"`
				Delta    float64           `json:"delta"`
				Order    int               `json:"order"`
				Capacity common.RenyiValue `json:"capacity"`
			}{allowance.epsilon, allowance.delta, order, common.RenyiValue(capacityUnits)}
			return app.PrintResult(result, func(writer io.Writer) {
				fmt.Fprintf(writer, "Order:\t%d\nCapacity:\t%s\n", order, result.Capacity.FormatAsAllowance())
			})
		},
	}
	allowance.addFlags(command)
	return command
}
