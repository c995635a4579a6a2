package fleet

import (
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	// These leave time to create the studies, to assign them to aggregators and to tell the generators.
	baseStartDelay                 = 8 * time.Second
	startDelayPerStudy             = 25 * time.Millisecond
	startDelayPerMillionParameters = 100 * time.Millisecond
	startDelayPerGenerator         = 30 * time.Millisecond
	// startDelayPerOpening is for a separate agent's read of one study. 300,000 took 55 s from five ledger nodes of 2 cores.
	startDelayPerOpening = 200 * time.Microsecond
	// maxLateFraction is the part of the duration by which the mean generator may be late. It is well
	// above the 1% of late actions that make a run invalid, so that no valid run is stopped.
	maxLateFraction = 0.05
)

// estimateStartDelay returns the time from creating the studies until time zero, without the generators' own time to connect.
func (grid *layout) estimateStartDelay(hasSeparateAgents bool) time.Duration {
	delay := baseStartDelay + startDelayPerGenerator*time.Duration(grid.getGeneratorCount())
	for _, model := range grid.models {
		delay += startDelayPerStudy + startDelayPerMillionParameters*time.Duration(model.ParameterCount)/1e6
		if hasSeparateAgents {
			delay += startDelayPerOpening * time.Duration(model.ClientCount)
		}
	}
	return delay
}

// checkStart waits until every generator has connected its clients. It returns an error if
// they were so late that the run would be invalid, which spares the machines the rest of it.
func (local *member) checkStart(ctx context.Context) error {
	delays, err := fetchItems[time.Duration](ctx, local.exchange, local.MemberAddresses[1:], itemConnected)
	if err != nil {
		return err
	}
	local.Logger.Info("connected", "max_delay_after_start", slices.Max(delays))
	return checkConnectDelays(delays, local.Workload.Duration.ToDuration(), local.StartDelay)
}

func checkConnectDelays(delays []time.Duration, runDuration, startDelay time.Duration) error {
	var totalDelay time.Duration
	for _, delay := range delays {
		totalDelay += delay
	}
	if totalDelay.Seconds() <= maxLateFraction*runDuration.Seconds()*float64(len(delays)) {
		return nil
	}
	maxDelay := slices.Max(delays)
	return fmt.Errorf("the generators connected their clients up to %v after time zero, expected before it; use --start-delay %v",
		maxDelay, (startDelay + maxDelay + baseStartDelay).Round(time.Second))
}
