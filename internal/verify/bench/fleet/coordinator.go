package fleet

import (
	"context"
	"encoding/gob"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/bench/breakdown"
	"github.com/pomona-consortium/pomona/internal/verify/bench/checker"
	"github.com/pomona-consortium/pomona/internal/verify/bench/generator"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/report"
)

const (
	contributorPollInterval = 250 * time.Millisecond
	// lastPollDelay lets the readers see the version that ended the last generator's work.
	lastPollDelay = time.Second
	// latencyIntervalCount is the number of intervals for which logDirectLatencies gives a p99.
	latencyIntervalCount = 30
)

var checkOmissions = []string{
	"check 6: the trustees' reveals were not observed, so only the masking of each upload was checked",
	"check 7: that one charge has one survivor set was checked on the released sums, not on the reveals",
	"check 3: noise was pooled and compared within each generator's checked models, not across them",
}

func (local *member) runCoordinator(ctx context.Context) (*report.Report, error) {
	clientsFinished := make(chan struct{})
	if err := local.openLoad(&generator.Share{ClientsFinished: clientsFinished}, nil); err != nil {
		return nil, err
	}
	defer local.load.Close()
	if err := local.scheduleStudies(ctx); err != nil {
		return nil, err
	}

	ctx, cancel := context.WithCancelCause(ctx)
	var (
		background sync.WaitGroup
		totals     []history.History
		before     map[string]processUsage
	)
	defer background.Wait()
	defer cancel(nil)
	background.Go(func() { local.pollContributors(ctx, clientsFinished) })
	background.Go(func() {
		defer close(clientsFinished)
		err := local.checkStart(ctx)
		if err == nil {
			totals, err = fetchItems[history.History](ctx, local.exchange, local.MemberAddresses[1:], itemFinished)
		}
		if err != nil {
			cancel(err)
		}
		_ = transport.Sleep(ctx, lastPollDelay) // runWorkload returns ctx's error.
	})
	finishMeasuring := breakdown.StartMeasuring(ctx, local.load.GetStartTime(), local.Workload, func() []history.Machine {
		return local.readMachines(ctx)
	})
	cpuTime, _ := local.runWorkload(ctx, func() { before, _ = local.readServiceUsage(ctx) })
	if background.Wait(); ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	after, omissions := local.readServiceUsage(ctx)

	local.Logger.Info("checking the history")
	local.load.ReadFinalOutcomes(ctx)
	verdicts, err := local.collectVerdicts(ctx)
	if err != nil {
		return nil, err
	}
	local.load.VerifyAuditLog(ctx)
	record := local.load.GetHistory()
	local.logDirectLatencies(record)
	record.Usage.GeneratorCPUTime, record.Usage.Machines = cpuTime, finishMeasuring()
	for index := range totals {
		record.AddTotals(&totals[index])
	}
	omissions = append(omissions, recordUsageDifference(before, after, &record.Usage)...)
	return local.buildReport(record, verdicts, omissions), nil
}

func (local *member) scheduleStudies(ctx context.Context) error {
	if err := local.load.CreatePolicies(ctx); err != nil {
		return fmt.Errorf("create the policies: %w", err)
	}
	local.exchange.publishValue(itemPlan, local.hashPlan())
	if err := local.prepareCohorts(ctx); err != nil {
		return err
	}
	connectTimes, err := fetchItems[time.Duration](ctx, local.exchange, local.MemberAddresses[1:], itemPrepared)
	if err != nil {
		return err
	}
	startDelay := local.layout.estimateStartDelay(local.Clients.HasSeparateAgents) + slices.Max(connectTimes) + local.StartDelay
	schedule, err := local.load.SubmitStudies(ctx, startDelay)
	if err != nil {
		return err
	}
	local.exchange.publishValue(itemSchedule, schedule)
	local.Logger.Info(
		"scheduled",
		"time_until_start",
		time.Until(schedule.StartTime).Round(time.Millisecond),
		"start_unix_ms",
		schedule.StartTime.UnixMilli(),
	)
	return nil
}

// pollContributors asks the generators in turn for patients of a recently released round.
func (local *member) pollContributors(ctx context.Context, stop <-chan struct{}) {
	for index := 0; ; index++ {
		select {
		case <-stop:
			return
		case <-time.After(contributorPollInterval):
		}
		pollCtx, cancel := context.WithTimeout(ctx, time.Second)
		// After a failure the readers keep their earlier patients.
		positions, _, _ := fetchOnce(
			pollCtx,
			local.exchange,
			local.MemberAddresses[1+index%local.layout.getGeneratorCount()],
			itemContributors,
			decodeMessage[[]uint32],
		)
		cancel()
		local.load.SetRecentContributors(positions)
	}
}

func (local *member) collectVerdicts(ctx context.Context) ([]verdict, error) {
	record := local.load.GetHistory()
	local.publishModels(record)
	local.exchange.publishStream(itemAccounts, func(encoder *gob.Encoder, recipient int) error {
		_, _, scope := local.getCheckedShards(recipient)
		return history.EncodeAccounts(encoder, record, scope.BeginPosition, scope.EndPosition)
	})
	verdicts, err := fetchItems[verdict](ctx, local.exchange, local.MemberAddresses[1:], itemVerdict)
	if err == nil {
		local.exchange.publishValue(itemDone, true)
	}
	return verdicts, err
}

// logDirectLatencies shows whether direct_p99_ms comes from one incident or from the whole run.
func (local *member) logDirectLatencies(record *history.History) {
	if len(record.Transactions) == 0 {
		return
	}
	interval := local.Workload.Duration.ToDuration() / latencyIntervalCount
	p99Millis := make([]int, latencyIntervalCount) // An interval within a fault window has 0.
	for index := range p99Millis {
		begin := time.Duration(index) * interval
		if p99 := report.ComputeDirectP99Millis(record, begin, begin+interval); p99 != nil {
			p99Millis[index] = int(*p99)
		}
	}
	local.Logger.Info("direct transactions", "interval", interval, "p99_ms", p99Millis)
}

func (local *member) buildReport(record *history.History, verdicts []verdict, usageOmissions []string) *report.Report {
	result := checker.CheckScope(local.Workload, record, checker.Scope{HasRun: true})
	var rounds []report.Round
	var timelines []breakdown.Timeline
	for _, part := range verdicts {
		result.AddResult(part.Result)
		rounds, timelines = append(rounds, part.Rounds...), append(timelines, part.Timelines...)
	}
	built := report.BuildFromParts(local.Workload, record, result, rounds)
	built.Breakdown = breakdown.Build(local.Workload, record, timelines)
	built.Omissions = slices.Concat(checkOmissions, usageOmissions)
	if len(local.Workload.Faults) > 0 {
		built.Omissions = append(built.Omissions, "check 0: the faults were declared, and are taken to have happened on time")
	}
	return built
}
