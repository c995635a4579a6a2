package main

import (
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench/historyjob"
)

func newHistoryCommand() *cobra.Command {
	var options historyjob.Options
	var cluster localcluster.Options
	var reportPath string
	command := &cobra.Command{
		Use:   "history",
		Short: "Age a ledger as fast as it can, and measure what grows with its history",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if cluster.BinaryPath, err = findBinary(cluster.BinaryPath); err != nil {
				return err
			}
			debug.SetGCPercent(generatorGCPercent)
			report, err := runHistoryJob(command, cluster, options)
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
	flags.IntSliceVar(&options.TransactionCounts, "transactions", []int{2_500_000, 25_000_000}, "measure after each of these `COUNTS` of transactions")
	flags.IntVar(&options.TransactionsPerRound, "transactions-per-round", 250, "run a round for every `N` transactions")
	flags.Int64Var(&options.WindowRecords, "window", 1_000_000, "keep `N` records on the nodes")
	flags.IntVar(&options.PatientCount, "patients", 1_000_000, "enroll `N` patients")
	flags.IntVar(&options.StudyCount, "studies", 150, "spread the rounds over `N` studies")
	flags.IntVar(&options.CallerCount, "callers", 2048, "keep `N` transactions in progress")
	flags.Uint64Var(&options.Seed, "seed", 1, "derive the patients and transactions from `N`")
	flags.StringVar(&cluster.BinaryPath, "pomona", "", "the pomona executable's `PATH` (default: beside this one)")
	flags.StringVar(&cluster.Directory, "dir", "", "keep the cluster's data and logs in a new `DIRECTORY` (default: a temporary one)")
	flags.StringArrayVar(&cluster.ArchiveLocations, "archive", nil, "archive to `LOCATION`; give two (default: two directories in --dir)")
	flags.IntVar(&cluster.Topology.LedgerNodeCount, "ledger-nodes", 3, "`N` ledger nodes")
	flags.IntVar(&cluster.Topology.ShardCount, "shards", 4, "`N` budget shards")
	flags.IntVar(&cluster.Topology.DecisionGroupCount, "decision-groups", 4, "`N` decision groups")
	return command
}

func runHistoryJob(command *cobra.Command, cluster localcluster.Options, options historyjob.Options) (_ *historyjob.Report, err error) {
	if cluster.Directory == "" {
		if cluster.Directory, err = os.MkdirTemp("", "pomona-bench-"); err != nil {
			return nil, err
		}
		defer func() { err = removeTemporaryDirectory(cluster.Directory, err) }()
	}
	return historyjob.Run(command.Context(), cluster, options, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
}
