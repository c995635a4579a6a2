package membership

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/settlement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// runReplicas keeps a goroutine for each group that is on disk or placed here.
func (manager *Manager) runReplicas(ctx context.Context) {
	storedGroupIDs, err := manager.Host.ListStoredGroups()
	if err != nil {
		return // The host reports a storage failure itself.
	}
	var running sync.WaitGroup
	defer running.Wait()
	isRunning, deletedGroups := map[sharding.GroupID]bool{}, make(chan sharding.GroupID)
	for {
		current, changed := manager.Placements.WatchPlacement()
		groupIDs := slices.Clone(storedGroupIDs)
		for _, group := range current.Groups {
			if slices.Contains(placement.ListHosts(group), manager.NodeID) {
				groupIDs = append(groupIDs, group.GroupId)
			}
		}
		for _, groupID := range groupIDs {
			id, isStored := sharding.GroupID(groupID), slices.Contains(storedGroupIDs, groupID)
			if isRunning[id] {
				continue
			}
			isRunning[id] = true
			running.Go(func() {
				if (isStored || manager.createIfNew(ctx, id) == nil) && manager.runReplica(ctx, id) == nil {
					select {
					case deletedGroups <- id:
					case <-ctx.Done():
					}
				}
			})
		}
		storedGroupIDs = nil
		select {
		case id := <-deletedGroups:
			delete(isRunning, id)
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (manager *Manager) isPlacedHere(current *statev1.Placement, id sharding.GroupID) bool {
	return slices.Contains(placement.ListHosts(placement.FindGroup(current, uint32(id))), manager.NodeID)
}

// runReplica runs one replica with its background work. It returns nil once it
// has deleted the replica, and an error if ctx ends or the host stops.
func (manager *Manager) runReplica(ctx context.Context, id sharding.GroupID) error {
	if err := manager.configureReplica(manager.Placements.GetPlacement(), id); err != nil {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	running.Go(func() { manager.Router.FollowLocalReplica(id) })
	running.Go(func() { manager.runWhileLeading(ctx, id, manager.runMoves) })
	running.Go(func() { manager.runWhileLeading(ctx, id, manager.followClusterVersion) })
	running.Go(func() { manager.runWhileLeading(ctx, id, manager.runMigrations) })
	running.Go(func() { manager.runWhileLeading(ctx, id, manager.Archiver.LeadGroup) })
	switch id.GetKind() {
	case pomonav1.GroupKind_GROUP_KIND_CATALOG:
		running.Go(func() { manager.watchLocalCatalog(ctx) })
		running.Go(func() { manager.runWhileLeading(ctx, id, manager.runPlanner) })
		running.Go(func() { manager.runWhileLeading(ctx, id, manager.raiseClusterVersion) })
		running.Go(func() { manager.runWhileLeading(ctx, id, manager.suspendUnconfirmedMerges) })
		running.Go(func() { manager.runWhileLeading(ctx, id, manager.reconcileGrants) })
		running.Go(func() { manager.runWhileLeading(ctx, id, manager.completeGrowth) })
	case pomonav1.GroupKind_GROUP_KIND_DECISION:
		running.Go(func() {
			settlement.Replica{
				ID: id, Host: manager.Host, Router: manager.Router, Logger: manager.Logger, ReadClock: manager.ReadClock,
				IsArchived: manager.Archiver.IsArchived, GetClusterVersion: manager.Placements.GetClusterVersion,
			}.Run(ctx)
		})
	}

	for ctx.Err() == nil {
		current, changed := manager.Placements.WatchPlacement()
		if err := manager.configureReplica(current, id); err != nil {
			return err
		}
		var retry <-chan time.Time
		if !manager.isPlacedHere(current, id) {
			// The cache may be older than the replica, so only the catalog can confirm.
			if manager.fetchPlacement(ctx) == nil {
				if current = manager.Placements.GetPlacement(); current.Version > 0 && !manager.isPlacedHere(current, id) {
					manager.Logger.Info("deleting a replica that has moved to another node", "group", id)
					return manager.Host.DeleteReplica(uint32(id))
				}
			}
			retry = time.After(retryInterval)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// configureReplica starts the replica unless it runs, and gives it its peers and
// its preferred leaders.
func (manager *Manager) configureReplica(current *statev1.Placement, id sharding.GroupID) error {
	group := placement.FindGroup(current, uint32(id))
	if err := manager.Host.StartReplica(uint32(id), placement.ListHosts(group)); err != nil || group == nil {
		return err
	}
	// A node of version 3 hands over to the first voter, so any other preference would move the leader back and forth.
	rankings := [][]uint64{group.Voters[:1]}
	if current.ClusterVersion >= clusterversion.Fourth {
		rankings = placement.RankLeaders(current, group)
	}
	return manager.Host.SetLeaderRankings(uint32(id), rankings...)
}

// errLeadershipChanged ends a leader's work.
var errLeadershipChanged = errors.New("the replica's leadership has changed")

// runWhileLeading calls work for each term that this node leads, with a context
// that ends with the term, until ctx ends or the replica stops.
func (manager *Manager) runWhileLeading(
	ctx context.Context, id sharding.GroupID, work func(ctx context.Context, id sharding.GroupID, term uint64),
) {
	for ctx.Err() == nil {
		leadership, changed, err := manager.Host.WatchLeadership(uint32(id))
		if err != nil {
			return
		}
		termCtx, cancel := context.WithCancel(ctx)
		var running sync.WaitGroup
		if leadership.IsLeader {
			running.Go(func() { work(termCtx, id, leadership.Term) })
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
		cancel()
		running.Wait()
	}
}
