package fleet

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench/breakdown"
	"github.com/pomona-consortium/pomona/internal/verify/bench/checker"
	"github.com/pomona-consortium/pomona/internal/verify/bench/generator"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/report"
)

func (local *member) runGenerator(ctx context.Context) error {
	// The clients read no item, so only this request notices that the coordinator has failed while they run.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		if _, err := fetchItem[bool](ctx, local.exchange, local.MemberAddresses[0], itemDone); errors.Is(err, errMemberFailed) {
			cancel(err)
		}
	}()
	if err := local.runShare(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (local *member) runShare(ctx context.Context) error {
	share := local.layout.getShare(local.MemberIndex)
	relays, err := local.startRelays(share)
	if err != nil {
		return err
	}
	// A relay's failure during the run is in the history.
	defer func() { _ = relays.Close() }()
	if err := local.openLoad(share, relays.ListRelayAddresses); err != nil {
		return err
	}
	defer local.load.Close()
	record, err := local.runClients(ctx, relays)
	if err != nil {
		return err
	}
	local.exchange.publishValue(
		itemFinished,
		history.History{
			Usage:              record.Usage,
			SchedulingLag:      record.SchedulingLag,
			RequestErrorCounts: record.RequestErrorCounts,
			Failures:           record.Failures,
		},
	)
	local.publishModels(record)
	checked, err := local.checkModels(ctx, record)
	if err != nil {
		return err
	}
	local.Logger.Info("checked the models")
	if err := local.checkAccounts(ctx, record, &checked.Result); err != nil {
		return err
	}
	local.exchange.publishValue(itemVerdict, checked)
	// Other members may still need this one's items. The coordinator's exit also means that none does.
	for found := false; !found && err == nil; {
		_, found, err = fetchOnce(ctx, local.exchange, local.MemberAddresses[0], itemDone, decodeMessage[bool])
	}
	return nil
}

func (local *member) runClients(ctx context.Context, relays *localcluster.Cluster) (*history.History, error) {
	local.exchange.publishFunc(itemContributors, func(int) any { return local.load.GetRecentContributors() })
	if err := local.setUpClients(ctx); err != nil {
		return nil, err
	}
	var relayCPUTime time.Duration
	finishMeasuring := breakdown.StartMeasuring(ctx, local.load.GetStartTime(), local.Workload, func() []history.Machine {
		return []history.Machine{breakdown.ReadMachine(ctx, local.MemberAddresses[local.MemberIndex], breakdown.ListTargets(relays, nil))}
	})
	cpuTime, err := local.runWorkload(ctx, func() { relayCPUTime = relays.GetUsage().CPUTime })
	if err != nil {
		return nil, err
	}
	record := local.load.GetHistory()
	record.Usage.Machines = finishMeasuring()
	record.Usage.GeneratorCPUTime, record.Usage.RelayCPUTime = cpuTime, relays.GetUsage().CPUTime-relayCPUTime
	if err := relays.CheckProcesses(); err != nil {
		record.Failures = append(record.Failures, err.Error())
	}
	local.Logger.Info(
		"finished",
		"cpu_time",
		cpuTime,
		"relay_cpu_time",
		record.Usage.RelayCPUTime,
		"lag_p99",
		record.SchedulingLag.GetQuantile(0.99),
	)
	return record, nil
}

func (local *member) startRelays(share *generator.Share) (*localcluster.Cluster, error) {
	var hospitals []string
	for index, isOwn := range share.HasHospital {
		if isOwn && local.RelayBinaryPath != "" {
			hospitals = append(hospitals, identity.FormatHospitalName(index))
		}
	}
	return localcluster.StartRelays(
		localcluster.Options{Directory: local.RelayDirectory, BinaryPath: local.RelayBinaryPath},
		local.Deployment,
		local.LedgerAddresses,
		hospitals,
	)
}

func (local *member) setUpClients(ctx context.Context) error {
	plan, err := fetchItem[history.Hash](ctx, local.exchange, local.MemberAddresses[0], itemPlan)
	if err != nil {
		return err
	}
	if plan != local.hashPlan() {
		return fmt.Errorf(
			"member %d differs from the coordinator in its workload, members, hospital groups, relays or client flags, expected the same",
			local.MemberIndex,
		)
	}
	begin, end := local.layout.splitRange(local.Workload.PatientCount, local.layout.enrollerCount, local.MemberIndex)
	ledgerIndexes, err := local.load.EnrollPatients(ctx, begin, end)
	if err != nil {
		return fmt.Errorf("enroll the patients: %w", err)
	}
	local.Logger.Info("enrolled own patients", "patients", end-begin)
	local.exchange.publishValue(itemEnrolled, ledgerIndexes)
	if err := local.prepareCohorts(ctx); err != nil {
		return err
	}
	local.exchange.publishValue(itemPrepared, local.load.EstimateConnectTime())
	schedule, err := fetchItem[generator.Schedule](ctx, local.exchange, local.MemberAddresses[0], itemSchedule)
	if err != nil {
		return err
	}
	if err := local.load.ConnectClients(ctx, schedule); err != nil {
		return fmt.Errorf("connect the clients: %w", err)
	}
	timeUntilStart := time.Until(schedule.StartTime).Round(time.Millisecond)
	local.exchange.publishValue(itemConnected, max(-timeUntilStart, 0))
	local.Logger.Info("set up", "time_until_start", timeUntilStart)
	return nil
}

// checkModels merges this member's models from the coordinator and its column, checks them, and
// publishes their patients for checkAccounts.
func (local *member) checkModels(ctx context.Context, own *history.History) (verdict, error) {
	indexes := local.layout.listCheckedModels(local.MemberIndex)
	if len(indexes) == 0 {
		return verdict{}, nil
	}
	record := &history.History{Directory: own.Directory, Faults: own.Faults, Models: make([]history.Model, len(own.Models))}
	var models []*population.Model
	for _, index := range indexes {
		merged, err := local.mergeModel(ctx, own, index)
		if err != nil {
			return verdict{}, err
		}
		record.Models[index], models = merged, append(models, local.layout.models[index])
	}
	local.load.DownloadRetainedVersions(ctx, record.Models)
	for _, index := range indexes {
		local.exchange.publishStream(formatItemName(itemCharges, index), func(encoder *gob.Encoder, recipient int) error {
			_, _, scope := local.getCheckedShards(recipient)
			return history.EncodeModel(encoder, record.Models[index].SelectAccounts(scope.BeginPosition, scope.EndPosition))
		})
	}
	return verdict{
		checker.CheckScope(local.Workload, record, checker.Scope{ModelIndexes: indexes, AreRevealsUnobserved: true}),
		report.ListRounds(local.Workload, record, models),
		breakdown.ListTimelines(record, models),
	}, nil
}

// mergeModel merges a model's records, of which own has this member's.
func (local *member) mergeModel(ctx context.Context, own *history.History, modelIndex int) (history.Model, error) {
	partSpool, err := history.OpenSpool("", local.Logger)
	if err != nil {
		return history.Model{}, err
	}
	defer partSpool.Close()
	var sources []modelSource
	for index := range local.MemberAddresses {
		if index == 0 || index != local.MemberIndex && local.layout.getColumn(index) == local.layout.getColumn(local.MemberIndex) {
			sources = append(sources, modelSource{index, formatItemName(itemModel, modelIndex)})
		}
	}
	fetched, err := local.fetchModels(ctx, sources, partSpool)
	if err != nil {
		return history.Model{}, err
	}
	return history.MergeModel(local.Workload, own.Faults, fetched[0], append(fetched[1:], own.Models[modelIndex]), local.spool), nil
}

// modelSource is an item that history.EncodeModel writes.
type modelSource struct {
	memberIndex int
	itemName    string
}

// fetchModels returns the model of each source, in order.
func (local *member) fetchModels(ctx context.Context, sources []modelSource, spool *history.Spool) ([]history.Model, error) {
	decodeModel := func(decoder *gob.Decoder) (history.Model, error) { return history.DecodeModel(decoder, spool) }
	models := make([]history.Model, len(sources))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelModelCount)
	for step := range sources {
		index := (step + local.MemberIndex) % len(sources)
		group.Go(func() (err error) {
			address := local.MemberAddresses[sources[index].memberIndex]
			models[index], err = fetchStream(ctx, local.exchange, address, sources[index].itemName, decodeModel)
			return err
		})
	}
	return models, group.Wait()
}

// checkAccounts replays every charge on this member's shards, and adds to result.
func (local *member) checkAccounts(ctx context.Context, own *history.History, result *checker.Result) error {
	beginShard, endShard, scope := local.getCheckedShards(local.MemberIndex)
	if beginShard == endShard {
		return nil
	}
	record, err := fetchStream(ctx, local.exchange, local.MemberAddresses[0], itemAccounts, history.DecodeAccounts)
	if err != nil {
		return err
	}
	if record.Final, err = local.load.ReadFinalBalances(ctx, beginShard, endShard); err != nil {
		return fmt.Errorf("read the final balances: %w", err)
	}
	var sources []modelSource
	for modelIndex, memberIndex := range local.layout.modelCheckers {
		sources = append(sources, modelSource{memberIndex, formatItemName(itemCharges, modelIndex)})
	}
	if record.Models, err = local.fetchModels(ctx, sources, local.spool); err != nil {
		return err
	}
	record.Directory, record.Faults = own.Directory, own.Faults
	result.AddResult(checker.CheckScope(local.Workload, &record, scope))
	return nil
}
