package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/verify/bench/fault"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// workloadOverrides are the flags that replace fields of a workload file.
type workloadOverrides struct {
	seed, faultSeed uint64
	durationSeconds float64
	hasRandomFaults bool
}

func (overrides *workloadOverrides) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.Uint64Var(&overrides.seed, "seed", 0, "use `N` instead of the workload's seed")
	flags.Float64Var(&overrides.durationSeconds, "duration", 0, "use `SECONDS` instead of the workload's duration_s")
	flags.BoolVar(&overrides.hasRandomFaults, "random-faults", false,
		"replace the workload's faults with random ones, and print them with their seed")
	flags.Uint64Var(&overrides.faultSeed, "fault-seed", 0, "repeat the --random-faults of seed `N`")
}

// applyTo returns a validated copy of definition, with the flags that command was given.
func (overrides *workloadOverrides) applyTo(command *cobra.Command, definition *workload.Workload) (*workload.Workload, error) {
	flags, changed := command.Flags(), *definition
	if flags.Changed("seed") {
		changed.Seed = overrides.seed
	}
	if flags.Changed("duration") {
		changed.Duration = workload.Seconds(overrides.durationSeconds)
	}
	if !overrides.hasRandomFaults {
		if flags.Changed("fault-seed") {
			return nil, errors.New("--fault-seed is set, expected --random-faults with it")
		}
		return validateWorkload(&changed)
	}

	changed.Faults = []workload.Fault{}
	validated, err := validateWorkload(&changed)
	if err != nil {
		return nil, err
	}
	if !flags.Changed("fault-seed") {
		overrides.faultSeed = rand.Uint64N(math.MaxUint32)
	}
	if validated.Faults = fault.DrawFaults(validated, overrides.faultSeed); len(validated.Faults) == 0 {
		return nil, fmt.Errorf("duration_s is %v, in which fault seed %d fits no fault; raise --duration",
			validated.Duration, overrides.faultSeed)
	}
	command.PrintErrf("%d random faults; repeat them with --fault-seed %d\n", len(validated.Faults), overrides.faultSeed)
	for index, drawn := range validated.Faults {
		row, _ := json.Marshal(drawn)
		command.PrintErrf("  %d: %s\n", index, row)
	}
	return validated, nil
}

func validateWorkload(definition *workload.Workload) (*workload.Workload, error) {
	text, err := json.Marshal(definition)
	if err != nil {
		return nil, err
	}
	return workload.Parse(text)
}
