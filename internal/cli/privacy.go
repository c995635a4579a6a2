package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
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
	requireFlags(command, "epsilon", "delta")
}

func (allowance *allowanceFlags) computeCapacity() (order int, capacityUnits uint64, err error) {
	if order = allowance.order; !allowance.flags.Changed("order") {
		order, err = accounting.ComputeDefaultOrder(allowance.epsilon, allowance.delta)
	}
	if err == nil {
		capacityUnits, err = accounting.ComputeCapacityUnits(allowance.epsilon, allowance.delta, order)
	}
	return order, capacityUnits, newFlagError(err)
}

// mechanismFlags are --noise-multiplier and --sampling-rate.
type mechanismFlags struct {
	noiseMultiplier, samplingRate float64
	flags                         *pflag.FlagSet
}

func (mechanism *mechanismFlags) addFlags(command *cobra.Command) {
	mechanism.flags = command.Flags()
	mechanism.flags.Float64Var(&mechanism.noiseMultiplier, "noise-multiplier", 0,
		"ratio `Z` of the noise's standard deviation to one patient's L2 sensitivity")
	mechanism.flags.Float64Var(&mechanism.samplingRate, "sampling-rate", 1, "rate `Q` of a Poisson sample that stays secret")
}

// parseMechanism returns nil if neither flag is set.
func (mechanism *mechanismFlags) parseMechanism() (*pomonav1.Mechanism, error) {
	if !mechanism.flags.Changed("noise-multiplier") {
		if mechanism.flags.Changed("sampling-rate") {
			return nil, newUsageError("--sampling-rate requires --noise-multiplier")
		}
		return nil, nil
	}
	if err := cmp.Or(
		accounting.ValidateNoiseMultiplier(mechanism.noiseMultiplier), accounting.ValidateSamplingRate(mechanism.samplingRate),
	); err != nil {
		return nil, newFlagError(err)
	}
	return &pomonav1.Mechanism{NoiseMultiplier: mechanism.noiseMultiplier, SamplingRate: mechanism.samplingRate}, nil
}

// addSamplingHint explains the refusal of a commit whose --sampling-rate is the default, and not the reserved rate.
func (mechanism *mechanismFlags) addSamplingHint(err error) error {
	if !mechanism.flags.Changed("noise-multiplier") || mechanism.flags.Changed("sampling-rate") ||
		client.GetErrorReason(err) != pomonav1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT {
		return err
	}
	return fmt.Errorf("%w; if the reservation is sampled, repeat its --sampling-rate, whose default is 1", err)
}

func (app *application) newPrivacyCommand() *cobra.Command {
	return newGroupCommand("privacy", "Compute costs and capacities, without a cluster",
		app.newPrivacyCostCommand(), app.newPrivacyCapacityCommand())
}

func (app *application) newPrivacyCostCommand() *cobra.Command {
	var mechanism mechanismFlags
	var order int
	command := &cobra.Command{
		Use:     "cost --noise-multiplier Z --order A",
		Short:   "Print the Rényi cost of one Gaussian release, rounded up",
		Example: "  pomona privacy cost --noise-multiplier 2 --sampling-rate 0.01 --order 8",
		Args:    requireArguments(),
		RunE: func(*cobra.Command, []string) error {
			cost, err := accounting.ComputeCost(mechanism.noiseMultiplier, mechanism.samplingRate, order)
			if err != nil {
				return newFlagError(err)
			}
			result := struct {
				NoiseMultiplier float64 `json:"noise_multiplier"`
				SamplingRate    float64 `json:"sampling_rate"`
				Order           int     `json:"order"`
				RDP             float64 `json:"rdp"`
			}{mechanism.noiseMultiplier, mechanism.samplingRate, order, cost}
			return app.printResult(result, func(writer io.Writer) {
				fmt.Fprintf(writer, "Order:\t%d\nCost:\t%s\n", order, formatUpperBound(cost))
			})
		},
	}
	mechanism.addFlags(command)
	command.Flags().IntVar(&order, "order", 0, "Rényi order `A`, as 'policy list' shows it")
	requireFlags(command, "noise-multiplier", "order")
	return command
}

func (app *application) newPrivacyCapacityCommand() *cobra.Command {
	var allowance allowanceFlags
	command := &cobra.Command{
		Use:     "capacity --epsilon E --delta D",
		Short:   "Print the total Rényi cost that an allowance permits, rounded down",
		Example: "  pomona privacy capacity --epsilon 8 --delta 1e-6",
		Args:    requireArguments(),
		RunE: func(*cobra.Command, []string) error {
			order, capacityUnits, err := allowance.computeCapacity()
			if err != nil {
				return err
			}
			result := struct {
				Epsilon  float64    `json:"epsilon"`
				Delta    float64    `json:"delta"`
				Order    int        `json:"order"`
				Capacity renyiValue `json:"capacity"`
			}{allowance.epsilon, allowance.delta, order, renyiValue(capacityUnits)}
			return app.printResult(result, func(writer io.Writer) {
				fmt.Fprintf(writer, "Order:\t%d\nCapacity:\t%s\n", order, result.Capacity.formatAsAllowance())
			})
		},
	}
	allowance.addFlags(command)
	return command
}
