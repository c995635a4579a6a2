package ledgerworkload

import (
	"context"
	"fmt"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/simulation"
)

var (
	firstLayout = sharding.Layout{ShardCount: shardCount, DecisionGroupCount: 1}
	grownLayout = firstLayout.AddGroups(decisionGroupCount - 1)
)

// growth is the addition of every decision group but the first, during the faults. Their replicas run from the start.
type growth struct {
	// isPublished stands for the placement that has the added groups.
	isPublished, isFinished bool
	groupsByKey             map[string]uint32
}

// MakeGrowthConfig is [MakeArchiveConfig], in which each transaction's group is found from its key.
func MakeGrowthConfig(seed uint64) simulation.Config {
	config := MakeArchiveConfig(seed)
	config.Archive.Layout, config.Workload.(*lossWorkload).growth = grownLayout, &growth{groupsByKey: map[string]uint32{}}
	return config
}

// startGrowth repeats the catalog leader's steps until they succeed. Several leaders can run them at once.
func (workload *workload) startGrowth() {
	state, startTime := workload.growth, workload.run.DrawDuration(0, 10*time.Second)
	workload.scheduleRepeatedly(time.Second, func() bool {
		// The account has a study of one name in each group, and only a group that has it keeps that name.
		for group := range workload.account.groups {
			if workload.account.groups[group].study.weightsByVersion == nil || workload.run.GetTime() < startTime {
				return true
			}
		}
		workload.startTask(0, func(ctx context.Context, protocol *coordinator.Protocol) {
			if protocol.PrepareAddedGroups(ctx, 1, decisionGroupCount) == nil {
				state.isPublished = true
				state.isFinished = protocol.DelegateNames(ctx, 1, decisionGroupCount) == nil || state.isFinished
			}
		})
		return !state.isFinished
	})
}

// newOwnerFinder returns a finder whose layout is often stale while the faults last.
func (process *process) newOwnerFinder() *router.OwnerFinder {
	return router.NewOwnerFinder(func() sharding.Layout {
		if !process.growth.isPublished || process.drawClientFault("stale_layout", 4) {
			return firstLayout
		}
		return grownLayout
	}, queryThrough(process))
}

func queryThrough(environment coordinator.Environment) router.QueryFunc {
	return func(ctx context.Context, id sharding.GroupID, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
		result := &statev1.DecisionResult{}
		calls := []router.Call{{GroupID: id, IsQuery: true, Request: query, Result: result}}
		environment.RunCalls(ctx, calls)
		return result, calls[0].Err
	}
}

// findTransactionGroup returns drawnGroup in a run without growth.
func (process *process) findTransactionGroup(ctx context.Context, drawnGroup uint32, id *pomonav1.TransactionID) (group uint32, found bool) {
	if process.growth == nil {
		return drawnGroup, true
	}
	if process.owners == nil {
		process.owners = process.newOwnerFinder()
	}
	owner, err := process.owners.FindTransactionGroup(ctx, id)
	return owner.GetIndex(), err == nil
}

// checkOwner fails if a second group has a key. state may be nil.
func (state *growth) checkOwner(run *simulation.Simulation, group uint32, command *statev1.DecisionCommand, result *statev1.DecisionResult) error {
	open := command.GetOpenTransaction()
	if state == nil || open == nil {
		return nil
	}
	if result.Error.GetReason() == apierror.Unavailable {
		run.IncrementCounter("growth/opening_delegated")
	} else if result.Error == nil {
		if other, found := state.groupsByKey[open.Id.Key]; found && other != group {
			return fmt.Errorf("key %q is in decision groups %d and %d", open.Id.Key, other, group)
		} else if found && result.DecisionGroupCount > 0 && grownLayout.HashName(open.Id.Key).GetIndex() != group {
			run.IncrementCounter("growth/key_kept")
		}
		state.groupsByKey[open.Id.Key] = group
	}
	return nil
}

// checkOwners requires that the restored ledger finds every key that it has.
func (restored *restoredLedger) checkOwners() error {
	if restored.growth == nil {
		return nil
	}
	query := queryThrough(restored)
	owners := router.NewOwnerFinder(func() sharding.Layout { return grownLayout }, query)
	for group := range uint32(decisionGroupCount) {
		for _, opened := range restored.account.groups[group].transactions {
			id := opened.subject.GetTransaction()
			if id == nil {
				continue
			}
			operation := &statev1.DecisionQuery_GetOutcome{GetOutcome: decision.MakeTransactionSubject(id)}
			if _, err := query(context.Background(), sharding.MakeDecisionGroupID(group), &statev1.DecisionQuery{Operation: operation}); err != nil {
				continue
			}
			if owner, err := owners.FindTransactionGroup(context.Background(), id); err != nil || owner.GetIndex() != group {
				return fmt.Errorf("the restored ledger has key %q in decision group %d, and finds %s with error %q", id.Key, group, owner, fmt.Sprint(err))
			}
		}
	}
	return nil
}
