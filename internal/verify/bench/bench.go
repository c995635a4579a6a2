// Package bench runs a workload on a local cluster of real processes, and returns its history.
//
// Each subpackage has one job: workload parses the file, population derives patients and schedules
// from its seed, generator drives the cluster, tap watches the trustees, fault injects the faults, soak
// samples resources, history holds the observations, checker judges them, report computes the
// figures, and breakdown shows where the time went. cmd/pomona imports none of them.
package bench

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench/breakdown"
	"github.com/pomona-consortium/pomona/internal/verify/bench/fault"
	"github.com/pomona-consortium/pomona/internal/verify/bench/generator"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/soak"
	"github.com/pomona-consortium/pomona/internal/verify/bench/tap"
	"github.com/pomona-consortium/pomona/internal/verify/bench/upgrade"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

const startTimeout = 2 * time.Minute

// minWindowAgeS exceeds the time for which the generator retries a transaction.
const minWindowAgeS = 120

// Options configure Run.
type Options struct {
	Workload *workload.Workload
	// BinaryPath is the pomona executable.
	BinaryPath string
	// Directory receives the cluster's keys, data and logs. It must not hold a cluster yet.
	Directory string
	// Topology is the cluster's size. A zero field takes the default.
	Topology localcluster.Topology
	// ArchiveLocations replace the one in Directory.
	ArchiveLocations []string
	// WindowRecords, unless it is zero, replaces the window of history on the nodes, with minWindowAgeS.
	WindowRecords int64
	// SameBootDirectory, if set, is a directory on tmpfs in which the ledger nodes keep boot records.
	SameBootDirectory string
	// IsSoak records memory and disk use over time, which the report then requires to be flat.
	IsSoak bool
	// HasRollingRestart restarts every process in turn, from a fifth of the duration on. The
	// topology's standby nodes are added at that time too.
	HasRollingRestart bool
	// FinalGroupCount, unless it is zero, is the count to which the decision groups are raised after the other operations.
	FinalGroupCount int
	// Upgrade starts the cluster with an earlier release, and runs its steps from that time on too.
	Upgrade upgrade.Plan
	// LedgerCPUs, if set, are the only CPUs of all ledger nodes.
	LedgerCPUs []int
	// Clients configures the simulated clients.
	Clients generator.ClientOptions
	// CompetingLoad is nil if the workload is the cluster's only load.
	CompetingLoad CompetingLoad
	Logger        *slog.Logger
}

// CompetingLoad shares the cluster with a workload, and has its own patients and studies.
type CompetingLoad interface {
	// PrepareLoad is called after the workload's patients have been enrolled, and before time zero is fixed.
	PrepareLoad(ctx context.Context, cluster *localcluster.Cluster) error
	// RunLoad is called at time zero, which is startTime. It returns once its reservations have ended.
	RunLoad(ctx context.Context, startTime time.Time) error
}

// RunSubprocessIfRequested does not return if Run started this process. The main function must call it first.
func RunSubprocessIfRequested() {
	fault.RunWrapperIfRequested()
	generator.ServeTransactionsIfRequested()
}

// Run starts a cluster, runs the workload and stops the cluster. The processes inherit the caller's
// CPUs; see PinToCPUs. A service that misbehaves during the run shows in the history, not as an error.
func Run(ctx context.Context, options Options) (record *history.History, err error) {
	definition := options.Workload
	topology, err := completeTopology(options.Topology, definition)
	if err != nil {
		return nil, err
	}
	injector := fault.NewInjector(definition, options.Logger)
	defer injector.Close()
	if options.SameBootDirectory != "" {
		if err := injector.KeepBootRecords(options.SameBootDirectory); err != nil {
			return nil, err
		}
	}
	var meter ledgerMeter
	defer meter.releaseAddresses()
	clusterOptions := localcluster.Options{
		Directory:        options.Directory,
		BinaryPath:       options.BinaryPath,
		Topology:         topology,
		ArchiveLocations: options.ArchiveLocations,
		WindowRecords:    options.WindowRecords,
		WindowMinAgeS:    min(options.WindowRecords, minWindowAgeS),
		ConfigureProcess: limitCPUs(topology, options.LedgerCPUs, meter.addMetricsAddresses(injector.ConfigureProcess)),
		OmitsLedgerID:    options.Upgrade.OldBinaryPath != "" && localcluster.PrecedesFourthVersion(options.Upgrade.OldBinaryPath),
	}
	if err := injector.ConfigureArchive(&clusterOptions); err != nil {
		return nil, err
	}
	cluster, err := localcluster.Open(clusterOptions)
	if err != nil {
		return nil, err
	}
	var taps tap.Set
	defer func() {
		closeErr := cluster.Close()
		taps.Close()
		if record == nil {
			err = errors.Join(err, closeErr)
		} else if closeErr != nil {
			record.Failures = append(record.Failures, closeErr.Error())
		}
	}()

	if err := options.Upgrade.Prepare(cluster); err != nil {
		return nil, err
	}
	load, err := generator.New(generator.Options{
		Workload:           definition,
		Deployment:         cluster.Deployment,
		LedgerAddresses:    cluster.ListLedgerAddresses(),
		ListRelayAddresses: cluster.ListRelayAddresses,
		Faults:             history.NewFaultLog(len(definition.Faults)),
		Hooks:              generator.Hooks{GetProxyURL: injector.GetProxyURL, ReachRoundPoint: injector.ReachPoint},
		Logger:             options.Logger,
		ClientOptions:      options.Clients,
	})
	if err != nil {
		return nil, err
	}
	defer load.Close()
	if err := taps.InsertTaps(cluster, load); err != nil {
		return nil, err
	}
	for index, started := range taps.Taps {
		injector.AddStandIn(cluster.Trustees[index], started.GetAddress())
	}
	startCtx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := cluster.Start(startCtx); err != nil {
		return nil, err
	}
	options.Logger.Info(
		"cluster started", "directory", cluster.Directory, "ledger_nodes", len(cluster.LedgerNodes), "shards", cluster.Topology.ShardCount,
		"decision_groups", cluster.Topology.DecisionGroupCount, "aggregators", len(cluster.Aggregators), "trustees", len(cluster.Trustees),
	)
	if competing := options.CompetingLoad; competing != nil {
		load.Hooks.EnrollOtherPatients = func(ctx context.Context) error { return competing.PrepareLoad(ctx, cluster) }
	}
	if err := load.SetUp(ctx); err != nil {
		return nil, err
	}
	if err := injector.Start(ctx, fault.Environment{
		Cluster:   cluster,
		StartTime: load.GetStartTime(),
		FindShard: func(patientIndex int) int {
			return load.GetEnrollment().GetShard(load.GetEnrollment().Positions[patientIndex])
		},
		GetStudyName: generator.FormatStudyName,
		Log:          load.Faults,
	}); err != nil {
		return nil, err
	}
	return measureWorkload(ctx, options, cluster, load, injector, &meter)
}

func measureWorkload(
	ctx context.Context, options Options, cluster *localcluster.Cluster, load *generator.Generator, injector *fault.Injector,
	meter *ledgerMeter,
) (*history.History, error) {
	// The first rounds' patient lists are built before time zero.
	finished := make(chan error, 1)
	go func() { finished <- load.RunWorkload(ctx) }()
	_ = transport.Sleep(ctx, time.Until(load.GetStartTime())) // RunWorkload returns ctx's error.
	before := readUsage(cluster, load, injector)
	finishCounting := meter.startCounting(ctx)
	finishMeasuring := breakdown.StartMeasuring(ctx, load.GetStartTime(), options.Workload, func() []history.Machine {
		return []history.Machine{breakdown.ReadMachine(ctx, "local", breakdown.ListTargets(cluster, meter.metricsAddresses))}
	})
	operated := make(chan error, 1)
	var oldAggregatorEndTime time.Duration // set before the send to operated
	go func() {
		err := runOperations(ctx, options, cluster, load.GetStartTime())
		oldAggregatorEndTime = getOldAggregatorEndTime(options, cluster, load.GetStartTime())
		operated <- err
	}()
	var samples []history.ResourceSample
	if options.IsSoak {
		samples = soak.SampleResources(ctx, cluster, load.GetStartTime(), options.Workload.Duration.ToDuration())
	}
	var competingErr error
	if options.CompetingLoad != nil {
		competingErr = options.CompetingLoad.RunLoad(ctx, load.GetStartTime())
	}
	err := <-finished
	faultErr := errors.Join(injector.Finish(), <-operated, competingErr)
	ledgerCounts, machines := finishCounting(), finishMeasuring()
	if err != nil {
		return nil, err
	}
	after := readUsage(cluster, load, injector)

	record, err := load.CollectHistory(ctx)
	if err != nil {
		return nil, err
	}
	if faultErr != nil {
		record.Failures = append(record.Failures, faultErr.Error())
	}
	record.OldAggregatorEndTime = oldAggregatorEndTime
	if options.IsSoak {
		record.Soak = &history.Soak{Samples: samples, ReplicaCount: cluster.Topology.ReplicaCount}
	}
	after.recordDifference(before, &record.Usage)
	record.Usage.LedgerCounts, record.Usage.Machines = ledgerCounts, machines
	return record, nil
}
