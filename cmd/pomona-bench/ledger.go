package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench/ledgerjob"
)

const (
	defaultPatientCount    = 14_000_000
	defaultRoundSize       = 3_000_000
	defaultHotPatientCount = 20_000
	defaultTransactionSize = 100
	defaultHotCallerCount  = 512
	// generatorGCPercent trades the generator's memory for cores that the cluster can use.
	generatorGCPercent = 800
)

type ledgerFlags struct {
	job                                 ledgerjob.Options
	cluster                             localcluster.Options
	reportPath, configPath, profilePath string
	startTime                           time.Time
	isCold                              bool
	nodeCoreCount                       int
}

func newLedgerCommand() *cobra.Command {
	var options ledgerFlags
	command := &cobra.Command{
		Use:   "ledger --job rounds|hot-keys",
		Short: "Measure the ledger alone, and check every balance",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := options.runJob(command)
			if err != nil {
				return err
			}
			if _, err := fmt.Fprint(command.OutOrStdout(), report); err != nil {
				return err
			}
			return writeReport(options.reportPath, report, report.Passed)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.job.Job, "job", "", "`NAME` of the job: rounds or hot-keys")
	flags.StringVar(&options.reportPath, "report", "", "write the JSON report to `FILE`")
	flags.BoolVar(&options.isCold, "cold", false, "hot-keys: draw from 14M patients instead of 20,000")
	flags.Uint64Var(&options.job.Seed, "seed", 1, "derive the patients and transactions from `N`")
	flags.IntVar(&options.job.PatientCount, "patients", 0, "enroll `N` patients (default 14M, or 20,000 for hot-keys)")
	flags.IntVar(&options.job.CohortSize, "cohort-size", 0, "name `N` patients in a transaction (default 3M, or 100 for hot-keys)")
	flags.IntVar(&options.job.RoundCount, "rounds", 100, "rounds: run `N` rounds")
	flags.IntVar(&options.job.CallerCount, "callers", 0, "keep `N` transactions in progress (default 1, or 512 for hot-keys)")
	flags.IntVar(&options.job.ClientCount, "clients", 2, "hot-keys: spread the callers over `N` clients")
	flags.DurationVar(&options.job.Duration, "duration", 10*time.Second, "hot-keys: start transactions for this `DURATION`")
	flags.StringVar(&options.configPath, "config", "", "drive the existing cluster of the operator's configuration `FILE`")
	flags.TimeVar(&options.startTime, "start-time", time.Time{}, []string{time.RFC3339},
		"with --config, begin the timed part at this RFC 3339 `TIME`")
	flags.StringVar(&options.profilePath, "cpu-profile", "", "write the generator's CPU profile to `FILE`")
	flags.StringVar(&options.cluster.BinaryPath, "pomona", "", "the pomona executable's `PATH` (default: beside this one)")
	flags.StringVar(&options.cluster.Directory, "dir", "",
		"keep the cluster's data and logs in a new `DIRECTORY` (default: a temporary one, whose logs are kept on failure)")
	flags.StringArrayVar(&options.cluster.ArchiveLocations, "archive", nil,
		"archive to `LOCATION`, an absolute path or s3://BUCKET/PREFIX; repeat it for a second one (default: archive in --dir)")
	flags.IntVar(&options.cluster.Topology.LedgerNodeCount, "ledger-nodes", 3, "`N` ledger nodes")
	flags.IntVar(&options.cluster.Topology.ShardCount, "shards", 4, "`N` budget shards")
	flags.IntVar(&options.cluster.Topology.DecisionGroupCount, "decision-groups", 2, "`N` decision groups")
	flags.IntVar(&options.cluster.Topology.ReplicaCount, "replicas", 3, "`N` replicas in each group")
	flags.IntVar(&options.cluster.Topology.StandbyNodeCount, "add-ledger-nodes", 0, "add `N` ledger nodes before the job")
	flags.IntVar(&options.job.FinalGroupCount, "grow-decision-groups", 0, "then add decision groups up to a total of `N`")
	flags.IntVar(&options.nodeCoreCount, "cores-per-node", 0, "give each ledger node `N` cores of its own, from core 0 on")
	return command
}

// pinNode implements [localcluster.Options.ConfigureProcess].
func (options *ledgerFlags) pinNode(process *localcluster.Process) (pinned localcluster.ProcessOptions) {
	for offset := 0; offset < options.nodeCoreCount && process.Principal.Role == identity.RoleLedger; offset++ {
		pinned.CPUs = append(pinned.CPUs, process.Index*options.nodeCoreCount+offset)
	}
	return pinned
}

// completeJob fills in the job's default sizes, and clears the other job's fields.
func (options *ledgerFlags) completeJob() ledgerjob.Options {
	job := options.job
	if job.Job == ledgerjob.JobHotKeys {
		job.CohortSize, job.RoundCount = cmp.Or(job.CohortSize, defaultTransactionSize), 0
		job.CallerCount = cmp.Or(job.CallerCount, defaultHotCallerCount)
		if !options.isCold {
			job.PatientCount = cmp.Or(job.PatientCount, defaultHotPatientCount)
		}
	} else {
		job.CohortSize, job.CallerCount, job.ClientCount = cmp.Or(job.CohortSize, defaultRoundSize), cmp.Or(job.CallerCount, 1), 0
	}
	job.PatientCount = cmp.Or(job.PatientCount, defaultPatientCount)
	return job
}

func (options *ledgerFlags) runJob(command *cobra.Command) (_ *ledgerjob.Report, err error) {
	job := options.completeJob()
	if err := job.Validate(); err != nil {
		return nil, err
	}
	debug.SetGCPercent(generatorGCPercent)
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	stopProfile, err := startProfile(options.profilePath)
	if err != nil {
		return nil, err
	}
	defer stopProfile()
	if options.configPath != "" {
		config, err := client.LoadConfig(options.configPath)
		if err != nil {
			return nil, err
		}
		return ledgerjob.Run(command.Context(), ledgerjob.Target{Config: config, StartTime: options.startTime, Logger: logger}, job)
	}
	if options.cluster.BinaryPath, err = findBinary(options.cluster.BinaryPath); err != nil {
		return nil, err
	}
	if options.cluster.Directory == "" {
		if options.cluster.Directory, err = os.MkdirTemp("", "pomona-bench-"); err != nil {
			return nil, err
		}
		defer func() { err = removeTemporaryDirectory(options.cluster.Directory, err) }()
	}
	options.cluster.ConfigureProcess = options.pinNode
	return ledgerjob.RunLocally(command.Context(), options.cluster, job, logger)
}
