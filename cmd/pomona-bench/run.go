package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/verify/bench"
	"github.com/pomona-consortium/pomona/internal/verify/bench/generator"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/upgrade"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

type runFlags struct {
	bench.Options
	overrides                            workloadOverrides
	reportPath, historyPath, profilePath string
	firstCore, coreCount                 int
	hasRelays, isVerbose                 bool
}

func newRunCommand() *cobra.Command {
	var options runFlags
	command := &cobra.Command{
		Use:   "run WORKLOAD",
		Short: "Run a workload file on a new local cluster",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.runWorkload(command, arguments[0])
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.reportPath, "report", "", "write the JSON report to `FILE`")
	flags.StringVar(&options.historyPath, "history", "", "save the history to `FILE`, for the check command")
	flags.StringVar(&options.profilePath, "cpu-profile", "", "write the generator's CPU profile to `FILE`")
	flags.StringVar(&options.BinaryPath, "pomona", "", "the pomona executable's `PATH` (default: beside this one)")
	flags.StringVar(&options.Directory, "dir", "",
		"keep the cluster's data and logs in a new `DIRECTORY` (default: a temporary one, whose logs are kept on failure)")
	flags.StringArrayVar(&options.ArchiveLocations, "archive", nil,
		"archive to `LOCATION`, an absolute path or s3://BUCKET/PREFIX; repeat it for a second one (default: in --dir, one for each site)")
	flags.Int64Var(&options.WindowRecords, "window", 0, "keep only `N` records of history on the nodes; needs two locations")
	flags.StringVar(&options.SameBootDirectory, "same-boot-directory", "",
		"give each ledger node a same_boot_directory in `DIRECTORY` on tmpfs, such as /dev/shm, which only a reboot fault empties")
	flags.IntVar(&options.firstCore, "first-core", 0, "skip `N` cores, so that several runs can share a machine")
	flags.IntVar(&options.coreCount, "cores", 0, "use `N` cores instead of the workload's core_count")
	flags.IntVar(&options.Topology.LedgerNodeCount, "ledger-nodes", 0,
		"`N` ledger nodes (default 3, or 7 if a fault targets a whole group)")
	flags.IntVar(&options.Topology.ShardCount, "shards", 4, "`N` budget shards")
	flags.IntVar(&options.Topology.DecisionGroupCount, "decision-groups", 2, "`N` decision groups")
	flags.IntVar(&options.Topology.ReplicaCount, "replicas", 3, "`N` replicas in each group")
	flags.IntVar(&options.Topology.AggregatorCount, "aggregators", 0, "`N` aggregators (default 2; with sites, one for each and at least 3)")
	flags.IntVar(&options.Topology.TrusteeCount, "trustees", 4, "`N` trustees")
	flags.BoolVar(&options.hasRelays, "relays", false, "put a relay in each hospital")
	flags.IntVar(&options.Topology.ProcessesPerTrustee, "trustee-processes", 1, "`N` processes for each trustee")
	flags.IntVar(&options.Topology.StandbyNodeCount, "add-ledger-nodes", 0,
		"add `N` ledger nodes at a fifth of the duration, and require the rebalancing to finish")
	flags.IntVar(&options.FinalGroupCount, "grow-decision-groups", 0, "add decision groups up to a total of `N`, after any added nodes or upgrade")
	flags.BoolVar(&options.HasRollingRestart, "rolling-restart", false, "restart every process in turn, from a fifth of the duration on")
	flags.StringVar(&options.Upgrade.OldBinaryPath, "upgrade-from", "", "start with the earlier release at `PATH`")
	flags.StringSliceVar(&options.Upgrade.Steps, "upgrade-steps", nil,
		"run `STEPS` in order, from a fifth of the duration on: "+strings.Join(upgrade.ListSteps(), ", "))
	command.MarkFlagsRequiredTogether("upgrade-from", "upgrade-steps")
	addClientFlags(command, &options.Clients)
	options.overrides.addFlags(command)
	flags.BoolVar(&options.IsSoak, "soak", false, "also require 1,000 rounds, and flat memory and disk use")
	flags.BoolVar(&options.isVerbose, "verbose", false, "log each failed request and late action")
	return command
}

func addClientFlags(command *cobra.Command, options *generator.ClientOptions) {
	command.Flags().IntVar(&options.TransactionClientCount, "transaction-clients", 0,
		"send the transactions from `N` hospital clients, and the budget reads from N auditors (default: one identity)")
	command.Flags().BoolVar(&options.HasSeparateAgents, "separate-agents", false,
		"give each client its own connections, long polls, downloads and caches")
	command.Flags().BoolVar(&options.HasFixedSendTimes, "fixed-send-times", false,
		"send each upload 15% to 31% of its training time after that has ended, as agents do by default (default: at once)")
}

func (options *runFlags) runWorkload(command *cobra.Command, workloadPath string) (err error) {
	if options.Workload, err = workload.Load(workloadPath); err != nil {
		return err
	}
	if options.Workload, err = options.overrides.applyTo(command, options.Workload); err != nil {
		return err
	}
	if options.BinaryPath, err = findBinary(options.BinaryPath); err != nil {
		return err
	}
	if options.hasRelays {
		options.Topology.RelaysPerHospital = 1
	}
	if options.coreCount == 0 && options.Workload.CoreCount != nil {
		options.coreCount = *options.Workload.CoreCount
	}
	if options.coreCount != 0 {
		if err := bench.PinToCPUs(options.firstCore, options.coreCount); err != nil {
			return fmt.Errorf("%w; set --cores or --first-core", err)
		}
	}
	options.Logger = installLogger(command, options.isVerbose)

	if options.Directory == "" {
		if options.Directory, err = os.MkdirTemp("", "pomona-bench-"); err != nil {
			return err
		}
		defer func() { err = removeTemporaryDirectory(options.Directory, err) }()
	}
	memory.ReserveHeap(estimateHeapBytes(options.Workload))
	stopProfile, err := startProfile(options.profilePath)
	if err != nil {
		return err
	}
	record, err := bench.Run(command.Context(), options.Options)
	stopProfile()
	if err != nil {
		return err
	}
	options.Logger.Info("checking the history")
	return errors.Join(saveHistory(options.historyPath, options.Workload, record),
		reportHistory(command, options.reportPath, options.Workload, record))
}

// estimateHeapBytes returns roughly twice the generator's live heap, which is mostly patient lists
// and the uploads that wait for a replay or for a failed aggregator.
func estimateHeapBytes(definition *workload.Workload) uint64 {
	const bytesPerCPU, maxBaseBytes = 512 << 20, 4 << 30
	const bytesPerPatient, bytesPerCohortMember, bytesPerClient = 64, 24, 32 << 10
	byteCount := min(uint64(runtime.GOMAXPROCS(0))*bytesPerCPU, maxBaseBytes) + uint64(definition.PatientCount)*bytesPerPatient
	// Half of the uploads, each with its plaintext, can wait for about 6 s until a lease moves.
	const stalledBytesPerParameter, stallSeconds = 4, 6
	canStall := slices.ContainsFunc(definition.Faults,
		func(row workload.Fault) bool { return row.Target.HasAggregator() })
	for _, model := range definition.ListModels() {
		byteCount += uint64(model.CohortSize)*bytesPerCohortMember + uint64(model.ClientCount)*bytesPerClient
		if canStall {
			byteCount += uint64(float64(model.ClientCount*model.ParameterCount*stalledBytesPerParameter) * min(1,
				stallSeconds/float64(model.Period)))
		}
	}
	return byteCount
}

// findBinary returns path, or the pomona executable beside this one if path is empty.
func findBinary(path string) (string, error) {
	if path == "" {
		ownPath, err := os.Executable()
		if err != nil {
			return "", err
		}
		path = filepath.Join(filepath.Dir(ownPath), "pomona")
	}
	if _, err := exec.LookPath(path); err != nil {
		return "", fmt.Errorf("%w; run make build, or set --pomona", err)
	}
	return path, nil
}

// removeTemporaryDirectory keeps the logs of a failed run, and returns runErr with their path.
func removeTemporaryDirectory(directory string, runErr error) error {
	logDirectory := filepath.Join(directory, "logs")
	if logs, _ := os.ReadDir(logDirectory); runErr != nil && len(logs) > 0 {
		return errors.Join(fmt.Errorf("%w; the logs are in %s", runErr, logDirectory), os.RemoveAll(filepath.Join(directory, "data")))
	}
	return errors.Join(runErr, os.RemoveAll(directory))
}

func startProfile(path string) (stop func(), err error) {
	if path == "" {
		return func() {}, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() {
		pprof.StopCPUProfile()
		_ = file.Close()
	}, nil
}

func saveHistory(path string, definition *workload.Workload, record *history.History) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(history.WriteFile(file, definition, record), file.Close())
}
