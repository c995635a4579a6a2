package ledgerjob

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
)

const (
	startTimeout    = 2 * time.Minute
	statusPollDelay = 20 * time.Millisecond
)

// RunLocally runs a job on a new local cluster without aggregators, and then
// times the restart of one node.
func RunLocally(
	ctx context.Context, clusterOptions localcluster.Options, options Options, logger *slog.Logger,
) (report *Report, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	clusterOptions.Topology.AggregatorCount = localcluster.NoAggregators
	cluster, err := localcluster.Open(clusterOptions)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	startCtx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := cluster.Start(startCtx); err != nil {
		return nil, err
	}
	if cluster.Topology.StandbyNodeCount > 0 {
		err = cluster.AddStandbyNodes(startCtx)
	}
	if err == nil && options.FinalGroupCount > 0 {
		err = cluster.AddDecisionGroups(startCtx, options.FinalGroupCount)
	}
	if err != nil {
		return nil, fmt.Errorf("enlarge the ledger: %w", err)
	}
	config, err := client.LoadConfig(cluster.GetAdminConfigPath())
	if err != nil {
		return nil, err
	}
	listCPUTimes := func() (cpuTimes []time.Duration) {
		for _, node := range cluster.LedgerNodes {
			cpuTimes = append(cpuTimes, node.GetUsage().CPUTime)
		}
		return cpuTimes
	}
	config.DiscardAccount = true
	if report, err = Run(ctx, Target{Config: config, ListCPUTimes: listCPUTimes, Logger: logger}, options); err != nil {
		return nil, err
	}
	usage := cluster.GetUsage()
	report.PeakServiceMemoryBytes, report.DiskBytesWritten = usage.PeakMemoryBytes, usage.DiskBytesWritten
	restartTime, err := measureRestart(ctx, cluster.LedgerNodes[0], config)
	if err != nil {
		return nil, fmt.Errorf("restart a ledger node: %w", err)
	}
	report.RestartSeconds = restartTime.Seconds()
	return report, nil
}

// measureRestart kills node, and waits until each of its replicas
// has recovered and has applied what the others had before the kill.
func measureRestart(ctx context.Context, node *localcluster.Process, config client.Config) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	ledger, err := client.NewLedger(config)
	if err != nil {
		return 0, err
	}
	defer ledger.Close()
	before, err := ledger.GetStatus(ctx, &pomonav1.GetStatusRequest{})
	if err != nil {
		return 0, err
	}
	beginTime := time.Now()
	if err := errors.Join(node.Kill(), node.Start()); err != nil {
		return 0, err
	}
	for {
		after, err := ledger.GetStatus(ctx, &pomonav1.GetStatusRequest{})
		if err != nil {
			return 0, err
		}
		if hasCaughtUp(before, after) {
			return time.Since(beginTime), nil
		}
		if err := transport.Sleep(ctx, statusPollDelay); err != nil {
			return 0, err
		}
	}
}

func hasCaughtUp(before, after *pomonav1.GetStatusResponse) bool {
	for position, group := range before.Groups {
		var appliedIndex uint64
		for _, replica := range group.Replicas {
			appliedIndex = max(appliedIndex, replica.AppliedIndex)
		}
		for _, replica := range after.Groups[position].Replicas {
			if !replica.Reachable || replica.Recovering || replica.AppliedIndex < appliedIndex {
				return false
			}
		}
	}
	return true
}
