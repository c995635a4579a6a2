package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench"
	"github.com/pomona-consortium/pomona/internal/verify/bench/hospitaljob"
)

func newHospitalCommand() *cobra.Command {
	var options hospitaljob.Options
	var cluster localcluster.Options
	var reportPath, python string
	var coreCount int
	command := &cobra.Command{
		Use:   "hospital",
		Short: "Run many studies' bundles through one agent with its account, and measure their lateness and memory",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			var binaryErr, runnerErr, cpuErr error
			cluster.BinaryPath, binaryErr = findBinary(cluster.BinaryPath)
			cluster.Runner, runnerErr = localcluster.FindRunner(python)
			options.AgentCPUs, cpuErr = reserveCPUs(coreCount)
			if err := cmp.Or(binaryErr, runnerErr, cpuErr); err != nil {
				return err
			}
			report, err := runHospitalJob(command, cluster, options)
			if err != nil {
				return err
			}
			if _, err := fmt.Fprint(command.OutOrStdout(), report); err != nil {
				return err
			}
			return writeReport(reportPath, report, report.Passed)
		},
	}
	flags := command.Flags()
	flags.StringVar(&reportPath, "report", "", "write the JSON report to `FILE`")
	flags.IntVar(&options.StudyCount, "studies", 150, "run `N` studies")
	flags.IntVar(&options.PatientCount, "patients", 1500, "give each study `N` of the hospital's patients")
	flags.IntVar(&options.RoundCount, "rounds", 10, "measure `N` rounds of each study")
	flags.DurationVar(&options.Period, "period", 30*time.Second, "the studies' `PERIOD`")
	flags.DurationVar(&options.StartDelay, "start-delay", time.Minute, "the `TIME` that the programs have before the first round")
	flags.IntVar(&coreCount, "cores", 8, "give the agent and its programs `N` CPUs, and everything else the others, if there are any")
	flags.Uint64Var(&options.Seed, "seed", 1, "derive the patients and the weights from `N`")
	flags.StringVar(&python, "python", "python3", "an `INTERPRETER` with the package pomona, which may be in PYTHONPATH")
	flags.StringVar(&cluster.BinaryPath, "pomona", "", "the pomona executable's `PATH` (default: beside this one)")
	flags.StringVar(&cluster.Directory, "dir", "", "keep the cluster's data and logs in a new `DIRECTORY` (default: a temporary one)")
	return command
}

// reserveCPUs returns coreCount CPUs, and moves this process and its later children to the others.
func reserveCPUs(coreCount int) ([]int, error) {
	cpus, err := bench.ListCPUs()
	if err != nil || coreCount < 1 || coreCount > len(cpus) {
		return nil, cmp.Or(err, fmt.Errorf("--cores is %d, expected 1 to the %d that this process may use", coreCount, len(cpus)))
	}
	if coreCount < len(cpus) {
		err = bench.PinToCPUs(coreCount, len(cpus)-coreCount)
	}
	return cpus[:coreCount], err
}

func runHospitalJob(command *cobra.Command, cluster localcluster.Options, options hospitaljob.Options) (_ *hospitaljob.Report, err error) {
	if cluster.Directory == "" {
		if cluster.Directory, err = os.MkdirTemp("", "pomona-bench-"); err != nil {
			return nil, err
		}
		defer func() { err = removeTemporaryDirectory(cluster.Directory, err) }()
	}
	return hospitaljob.Run(command.Context(), cluster, options, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
}
