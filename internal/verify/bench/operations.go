package bench

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
)

// runOperations does the planned maintenance, which must end within the workload's duration. It is
// no fault: the rounds meanwhile are judged like all others.
func runOperations(ctx context.Context, options Options, cluster *localcluster.Cluster, startTime time.Time) error {
	duration := options.Workload.Duration.ToDuration()
	ctx, cancel := context.WithDeadline(ctx, startTime.Add(duration))
	defer cancel()
	var maxPeriod time.Duration
	for _, group := range options.Workload.ModelGroups {
		maxPeriod = max(maxPeriod, group.Period.ToDuration())
	}
	for _, operation := range []struct {
		name      string
		isPlanned bool
		run       func(context.Context) error
	}{
		{"add ledger nodes", cluster.Topology.StandbyNodeCount > 0, cluster.AddStandbyNodes},
		{"rolling restart", options.HasRollingRestart, func(ctx context.Context) error { return cluster.RestartOneAtATime(ctx, maxPeriod) }},
		{"upgrade", len(options.Upgrade.Steps) > 0, func(ctx context.Context) error {
			return options.Upgrade.Run(ctx, cluster, options.BinaryPath, options.Logger)
		}},
		{"add decision groups", options.FinalGroupCount > 0, func(ctx context.Context) error {
			return cluster.AddDecisionGroups(ctx, options.FinalGroupCount)
		}},
	} {
		if !operation.isPlanned {
			continue
		}
		_ = transport.Sleep(ctx, time.Until(startTime.Add(duration/5))) // run returns ctx's error.
		operationTime := time.Now()
		if err := operation.run(ctx); err != nil {
			return fmt.Errorf("%s within duration_s: %w", operation.name, err)
		}
		options.Logger.Info("operation finished", "name", operation.name, "duration", time.Since(operationTime).Round(time.Millisecond))
	}
	return nil
}

// getOldAggregatorEndTime returns the history's OldAggregatorEndTime. Call it once runOperations has returned.
func getOldAggregatorEndTime(options Options, cluster *localcluster.Cluster, startTime time.Time) time.Duration {
	if options.Upgrade.OldBinaryPath == "" {
		return 0
	}
	for _, aggregator := range cluster.Aggregators {
		if aggregator.GetBinaryPath() == options.Upgrade.OldBinaryPath {
			return math.MaxInt64
		}
	}
	return time.Since(startTime)
}
