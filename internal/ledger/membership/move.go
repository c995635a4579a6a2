package membership

import (
	"context"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// warningInterval separates two warnings about one move that does not finish.
const warningInterval = 30 * time.Second

// runPlanner is the work of the catalog's leader.
func (manager *Manager) runPlanner(ctx context.Context, _ sharding.GroupID, _ uint64) {
	var known reachability
	for isInitialized := false; ctx.Err() == nil; {
		current, changed := manager.Placements.WatchPlacement()
		var command *statev1.CatalogCommand
		retry := time.After(surveyInterval)
		if !isInitialized && current.Version > 0 {
			command = &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_InitializePlacement{InitializePlacement: current}}
		} else {
			command = manager.planNextCommand(ctx, current, manager.findOutages(ctx, &known, current.Rebalancing))
			if command == nil && !current.Rebalancing && !current.IsGrowing && current.ClusterVersion >= clusterversion.Fourth &&
				known.consumeCompleteSurvey(current) {
				if plan := placement.PlanZoneRepairs(current); len(plan) > 0 {
					command = newPlanCommand(current, plan)
				}
			}
		}
		if command != nil {
			_, err := manager.proposeChange(ctx, command)
			isInitialized = isInitialized || err == nil
			retry = time.After(retryInterval)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// planNextCommand returns nil if the placement must not change now.
func (manager *Manager) planNextCommand(ctx context.Context, current *statev1.Placement, outages placement.Outages) *statev1.CatalogCommand {
	if current.Rebalancing {
		// A node of version 4 could not apply the sets.
		if sets := placement.PlanReplicaSets(current, outages); sets != nil && current.ClusterVersion >= clusterversion.Fifth {
			command := newPlanCommand(current, nil)
			command.GetApplyPlan().ReplicaSets = sets
			return command
		}
		if plan := placement.PlanMoves(current, outages); len(plan) > 0 || !slices.ContainsFunc(current.Groups, placement.IsMoving) {
			return newPlanCommand(current, plan)
		}
	}
	return manager.planReplacement(ctx, current, outages)
}

func newPlanCommand(current *statev1.Placement, plan []*statev1.GroupPlacement) *statev1.CatalogCommand {
	return &statev1.CatalogCommand{
		Operation: &statev1.CatalogCommand_ApplyPlan{ApplyPlan: &statev1.ApplyPlan{BaseVersion: current.Version, Groups: plan}},
	}
}

// runMoves is the work of every group's leader.
func (manager *Manager) runMoves(ctx context.Context, id sharding.GroupID, term uint64) {
	for warningTime := time.Now().Add(warningInterval); ctx.Err() == nil; {
		current, changed := manager.Placements.WatchPlacement()
		if group := placement.FindGroup(current, uint32(id)); !placement.IsMoving(group) && !group.GetIsNew() {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			warningTime = time.Now().Add(warningInterval)
			continue
		}
		if err := manager.finishMove(ctx, id, term); err != nil && time.Now().After(warningTime) {
			manager.Logger.Warn("a replica's move has not finished", "group", id, "error", err)
			warningTime = time.Now().Add(warningInterval)
		}
		_ = transport.Sleep(ctx, retryInterval)
	}
}

// finishMove makes the group's Raft members equal to the placement's voters, and
// reports that to the catalog.
//
// The placement is read linearizably within term, and every change is confirmed
// within term. No other node changes the members in between, so an outdated
// target never undoes a newer one that was reported as finished.
func (manager *Manager) finishMove(ctx context.Context, id sharding.GroupID, term uint64) error {
	if err := manager.fetchPlacement(ctx); err != nil {
		return err
	}
	group := placement.FindGroup(manager.Placements.GetPlacement(), uint32(id))
	if group.GetIsNew() {
		// A group with a leader exists on a majority, so any voter that lacks it now recovers as from an empty disk.
		return manager.reportMove(ctx, group)
	} else if !placement.IsMoving(group) {
		return nil
	}
	status, err := manager.Host.GetStatus(uint32(id))
	if err != nil {
		return err
	}
	type step struct {
		change func(ctx context.Context, groupID uint32, nodeID uint64) error
		nodeID uint64
	}
	var steps []step
	// An earlier target may have left a learner, or a voter too many. Whichever of
	// them is lost, removing it before the next promotion keeps the quorum small.
	for _, nodeID := range group.Leaving {
		if slices.Contains(status.Learners, nodeID) ||
			(len(status.Voters) > len(group.Voters) && nodeID == group.Leaving[0] && slices.Contains(status.Voters, nodeID)) {
			steps = append(steps, step{manager.Host.RemoveMember, nodeID})
		}
	}
	for _, nodeID := range group.Voters {
		if !slices.Contains(status.Voters, nodeID) && !slices.Contains(status.Learners, nodeID) {
			steps = append(steps, step{manager.Host.AddLearner, nodeID})
		}
	}
	// Each call also confirms, through the log, a change that is already made.
	steps = append(steps, step{manager.Host.PromoteLearner, group.Incoming})
	for _, nodeID := range group.Voters {
		if nodeID != group.Incoming {
			steps = append(steps, step{manager.Host.PromoteLearner, nodeID})
		}
	}
	for _, nodeID := range group.Leaving {
		steps = append(steps, step{manager.Host.RemoveMember, nodeID})
	}
	for _, step := range steps {
		if err := step.change(ctx, uint32(id), step.nodeID); err != nil {
			return err
		}
		if leadership, _, err := manager.Host.WatchLeadership(uint32(id)); err != nil || leadership.Term != term {
			return errLeadershipChanged
		}
	}
	err = manager.reportMove(ctx, group)
	if err == nil {
		manager.Logger.Info("a replica has moved", "group", id, "from", group.Leaving, "to", group.Incoming)
	}
	return err
}

func (manager *Manager) reportMove(ctx context.Context, group *statev1.GroupPlacement) error {
	finish := &statev1.FinishMove{GroupId: group.GroupId, MoveVersion: group.MoveVersion}
	_, err := manager.proposeChange(ctx, &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_FinishMove{FinishMove: finish}})
	return err
}
