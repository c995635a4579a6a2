package main

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/verify/bench"
	"github.com/pomona-consortium/pomona/internal/verify/bench/overload"
)

type overloadFlags struct {
	job                  overload.Options
	cluster              bench.Options
	reportPath           string
	firstCore, coreCount int
	isVerbose            bool
}

func newOverloadCommand() *cobra.Command {
	var options overloadFlags
	command := &cobra.Command{
		Use:   "overload --job rounds|transactions|large-transactions|reads|statements|enrollment|downloads|batch-large|batch-small",
		Short: "Offer up to 10 times the ledger's capacity, and check goodput, bystanders and recovery",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return options.runJob(command) },
	}
	flags, job, cluster := command.Flags(), &options.job, &options.cluster
	flags.StringVar(&job.Job, "job", "", "`NAME` of the job")
	flags.StringVar(&options.reportPath, "report", "", "write the JSON report to `FILE`")
	flags.DurationVar(&job.StepDuration, "step", time.Minute, "run each step for this `DURATION`")
	flags.BoolVar(&job.HasAggregatorKill, "kill-aggregator", false, "kill an aggregator at the highest load")
	flags.BoolVar(&job.HasLeaderKill, "kill-ledger-leader", false, "kill a ledger leader at the highest load")
	flags.Uint64Var(&job.Seed, "seed", 1, "derive the patients and operations from `N`")
	flags.IntVar(&job.PatientCount, "patients", 0, "enroll `N` patients for the job (default: by job)")
	flags.IntVar(&job.OperationSize, "operation-size", 0,
		"`N` patients in an operation, or parameters in a download (default: by job)")
	flags.IntVar(&job.StudyCount, "studies", 0, "create `N` studies for the job rounds, which offers at most N in 5 s (default 900)")
	flags.IntVar(&job.LedgerCoreCount, "ledger-cores", 0,
		"run all ledger nodes on `N` cores (default 1, or 3 for a batch job)")
	flags.IntVar(&options.coreCount, "cores", 0, "use `N` cores, the ledger's included (default: all)")
	flags.IntVar(&options.firstCore, "first-core", 0, "skip `N` cores, so that several runs can share a machine")
	flags.StringVar(&cluster.BinaryPath, "pomona", "", "the pomona executable's `PATH` (default: beside this one)")
	flags.StringVar(&cluster.Directory, "dir", "",
		"keep the cluster's data and logs in a new `DIRECTORY` (default: a temporary one, whose logs are kept on failure)")
	flags.IntVar(&cluster.Topology.ShardCount, "shards", 4, "`N` budget shards")
	flags.IntVar(&cluster.Topology.DecisionGroupCount, "decision-groups", 2, "`N` decision groups")
	flags.IntVar(&cluster.Topology.ReplicaCount, "replicas", 3, "`N` replicas in each group")
	flags.BoolVar(&options.isVerbose, "verbose", false, "log each failed request and late action of the bystanders")
	return command
}

// assignCPUs gives the first cores to the ledger nodes, and the others to every other process.
func (options *overloadFlags) assignCPUs() error {
	cpus, err := bench.ListCPUs()
	if err != nil {
		return err
	}
	firstCore, ledgerCoreCount := options.firstCore, options.job.LedgerCoreCount
	coreCount := cmp.Or(options.coreCount, len(cpus)-firstCore)
	if firstCore < 0 || coreCount <= ledgerCoreCount || firstCore+coreCount > len(cpus) {
		return fmt.Errorf("--cores is %d and --first-core is %d, expected more than --ledger-cores, %d, of the %d available",
			coreCount, firstCore, ledgerCoreCount, len(cpus))
	}
	options.cluster.LedgerCPUs = cpus[firstCore : firstCore+ledgerCoreCount]
	return bench.PinToCPUs(firstCore+ledgerCoreCount, coreCount-ledgerCoreCount)
}

func (options *overloadFlags) runJob(command *cobra.Command) (err error) {
	cluster := &options.cluster
	if err := options.job.ApplyDefaults(); err != nil {
		return err
	}
	if cluster.BinaryPath, err = findBinary(cluster.BinaryPath); err != nil {
		return err
	}
	if err := options.assignCPUs(); err != nil {
		return err
	}
	cluster.Logger = installLogger(command, options.isVerbose)
	if cluster.Directory == "" {
		if cluster.Directory, err = os.MkdirTemp("", "pomona-bench-"); err != nil {
			return err
		}
		defer func() { err = removeTemporaryDirectory(cluster.Directory, err) }()
	}
	report, err := overload.Run(command.Context(), *cluster, options.job)
	if err != nil {
		return err
	}
	if err := report.WriteSummary(command.OutOrStdout()); err != nil {
		return err
	}
	return writeReport(options.reportPath, report, report.Passed)
}
