package common

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// MechanismFlags are --noise-multiplier and --sampling-rate.
type MechanismFlags struct {
	NoiseMultiplier, SamplingRate float64
	flags                         *pflag.FlagSet
}

func (mechanism *MechanismFlags) AddFlags(command *cobra.Command) {
	mechanism.flags = command.Flags()
	mechanism.flags.Float64Var(&mechanism.NoiseMultiplier, "noise-multiplier", 0,
		"ratio `Z` of the noise's standard deviation to one patient's L2 sensitivity")
	mechanism.flags.Float64Var(&mechanism.SamplingRate, "sampling-rate", 1, "rate `Q` of a Poisson sample that stays secret")
}

// ParseMechanism returns nil if neither flag is set.
func (mechanism *MechanismFlags) ParseMechanism() (*pomonav1.Mechanism, error) {
	if !mechanism.flags.Changed("noise-multiplier") {
		if mechanism.flags.Changed("sampling-rate") {
			return nil, NewUsageError("--sampling-rate requires --noise-multiplier")
		}
		return nil, nil
	}
	if err := cmp.Or(
		accounting.ValidateNoiseMultiplier(mechanism.NoiseMultiplier), accounting.ValidateSamplingRate(mechanism.SamplingRate),
	); err != nil {
		return nil, NewFlagError(err)
	}
	return &pomonav1.Mechanism{NoiseMultiplier: mechanism.NoiseMultiplier, SamplingRate: mechanism.SamplingRate}, nil
}

// AddSamplingHint explains the refusal of a commit whose --sampling-rate is the default, and not the reserved rate.
func (mechanism *MechanismFlags) AddSamplingHint(err error) error {
	if !mechanism.flags.Changed("noise-multiplier") || mechanism.flags.Changed("sampling-rate") ||
		client.GetErrorReason(err) != pomonav1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT {
		return err
	}
	return fmt.Errorf("%w; if the reservation is sampled, repeat its --sampling-rate, whose default is 1", err)
}
