package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/tools/provision"
	"github.com/pomona-consortium/pomona/internal/verify/bench/fleet"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

const deploymentUsage = "the `DIRECTORY` that pomona init wrote, with its authorities' keys"

// memberMemoryPercent is the share of the memory from which a member collects garbage early. By default its heap would
// grow to twice its live size, whatever the machine has.
const memberMemoryPercent = 70

type fleetFlags struct {
	fleet.Options
	deploymentDirectory, reportPath, profilePath, faultsPath, binaryPath string
	durationSeconds                                                      float64
	heapMebibytes                                                        uint32
	hasRelays, isVerbose                                                 bool
}

func newFleetCommand() *cobra.Command {
	var options fleetFlags
	command := &cobra.Command{
		Use:   "fleet WORKLOAD",
		Short: "Run a workload file from several machines, on an existing test cluster",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.runMember(command, arguments[0])
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.deploymentDirectory, "deployment", "", deploymentUsage)
	flags.StringSliceVar(&options.MemberAddresses, "members", nil, "the `HOST:PORT` list of the coordinator and then the generators")
	flags.IntVar(&options.MemberIndex, "index", 0, "this process is member `N`; 0 is the coordinator")
	flags.StringVar(&options.ListenAddress, "listen", "", "listen on `HOST:PORT` (default: this member's address)")
	flags.IntVar(&options.HospitalGroupCount, "hospital-groups", 1, "split each model's hospitals over `N` generators")
	flags.StringSliceVar(&options.MonitorAddresses, "monitors", nil, "the `HOST:PORT` list of the monitors on the service's machines")
	flags.DurationVar(&options.StartDelay, "start-delay", 0, "allow `DURATION` more for creating the studies and connecting the clients")
	flags.StringVar(&options.faultsPath, "faults", "",
		"replace the workload's faults, which the caller injects, with the JSON rows in `FILE`")
	flags.Float64Var(&options.durationSeconds, "duration", 0, "use `SECONDS` instead of the workload's duration_s")
	flags.BoolVar(&options.hasRelays, "relays", false, "run a relay for each of a generator's hospitals")
	flags.StringVar(&options.binaryPath, "pomona", "", "the relays' pomona executable's `PATH` (default: beside this one)")
	flags.StringVar(&options.RelayDirectory, "dir", "",
		"keep the relays' logs in `DIRECTORY` (default: a temporary one, whose logs are kept on failure)")
	flags.StringVar(&options.reportPath, "report", "", "at the coordinator, write the JSON report to `FILE`")
	flags.StringVar(&options.profilePath, "cpu-profile", "", "write this member's CPU profile to `FILE`")
	flags.Uint32Var(&options.heapMebibytes, "heap-mib", 0, "commit a heap of `N` MiB before setup, up to a quarter of the memory")
	flags.StringVar(&options.Clients.NamePrefix, "name-prefix", "",
		"start the names of studies and transactions with `TEXT`, on a ledger that has run a workload with another seed")
	addClientFlags(command, &options.Clients)
	flags.BoolVar(&options.isVerbose, "verbose", false, "log each failed request and late action")
	markFlagsRequired(command, "deployment", "members", "index")
	return command
}

func markFlagsRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func (options *fleetFlags) loadWorkload(path string) (*workload.Workload, error) {
	definition, err := workload.Load(path)
	if err != nil {
		return nil, err
	}
	definition.Duration = cmp.Or(workload.Seconds(options.durationSeconds), definition.Duration)
	if options.faultsPath != "" {
		text, err := os.ReadFile(options.faultsPath)
		if err != nil {
			return nil, err
		}
		if err := json.Unmarshal(text, &definition.Faults); err != nil {
			return nil, fmt.Errorf("%s: %w", options.faultsPath, err)
		}
	}
	return validateWorkload(definition)
}

func (options *fleetFlags) runMember(command *cobra.Command, workloadPath string) (err error) {
	if options.Workload, err = options.loadWorkload(workloadPath); err != nil {
		return err
	}
	if options.Deployment, err = provision.LoadDeployment(options.deploymentDirectory); err != nil {
		return err
	}
	admin, err := config.Load(provision.GetConfigPath(options.deploymentDirectory, provision.AdminPrincipal.Name))
	if err != nil {
		return err
	}
	options.LedgerAddresses, options.Logger = admin.LedgerAddresses, installLogger(command, options.isVerbose)
	if options.hasRelays {
		if options.RelayBinaryPath, err = findBinary(options.binaryPath); err != nil {
			return err
		}
	}
	if options.RelayDirectory == "" {
		if options.RelayDirectory, err = os.MkdirTemp("", "pomona-bench-"); err != nil {
			return err
		}
		defer func() { err = removeTemporaryDirectory(options.RelayDirectory, err) }()
	}
	debug.SetMemoryLimit(memory.GetLimitBytes() / 100 * memberMemoryPercent)
	memory.ReserveHeap(uint64(options.heapMebibytes) << 20)
	stopProfile, err := startProfile(options.profilePath)
	if err != nil {
		return err
	}
	result, err := fleet.Run(command.Context(), options.Options)
	if stopProfile(); result == nil {
		return err
	}
	if err := result.WriteSummary(command.OutOrStdout()); err != nil {
		return err
	}
	return writeReport(options.reportPath, result, result.Passed)
}

func installLogger(command *cobra.Command, isVerbose bool) *slog.Logger {
	level := slog.LevelInfo
	if isVerbose {
		level = slog.LevelDebug
	}
	slog.SetDefault(slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: level})))
	return slog.Default()
}

func newMonitorCommand() *cobra.Command {
	var directory, listenAddress string
	command := &cobra.Command{
		Use:   "monitor",
		Short: "Report the CPU, memory and disk use of this machine's servers to a fleet's coordinator",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			deployment, err := provision.LoadDeployment(directory)
			if err != nil {
				return err
			}
			return fleet.RunMonitor(command.Context(), deployment, directory, listenAddress)
		},
	}
	command.Flags().StringVar(&directory, "deployment", "", deploymentUsage)
	command.Flags().StringVar(&listenAddress, "listen", "", "listen on `HOST:PORT`")
	markFlagsRequired(command, "deployment", "listen")
	return command
}
