package membership

import (
	"context"
	"slices"
	"strings"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

const (
	// growthTimeout bounds one attempt at the steps of completeGrowth.
	growthTimeout = 30 * time.Second
	// runningServerAge is the age up to which a node's record of a caller shows a running process.
	runningServerAge = 10 * time.Second
)

// AddDecisionGroups implements LedgerService.AddDecisionGroups.
func (manager *Manager) AddDecisionGroups(
	ctx context.Context, request *pomonav1.AddDecisionGroupsRequest,
) (*pomonav1.AddDecisionGroupsResponse, error) {
	if err := manager.fetchPlacement(ctx); err != nil {
		return nil, err
	}
	current, groupCount := manager.Placements.GetPlacement(), int(request.DecisionGroupCount)
	switch {
	case groupCount == placement.CountDecisionGroups(current):
		return &pomonav1.AddDecisionGroupsResponse{PlacementVersion: current.Version}, nil
	case groupCount > config.MaxDecisionGroupCount:
		return nil, apierror.New(apierror.InvalidArgument, "decision_group_count is %d, expected at most %d", groupCount, config.MaxDecisionGroupCount)
	case current.ClusterVersion < clusterversion.Fifth:
		return nil, apierror.New(apierror.Conflict, "the cluster version is %d, and groups are added from version 5: upgrade every ledger node",
			current.ClusterVersion)
	case current.Archive.GetVersion() == 0:
		// A new or restored ledger adds them within seconds.
		return nil, apierror.New(apierror.Unavailable, "the ledger has not added the archive's locations yet: see 'pomona status'")
	}
	if err := apierror.FromDetail(placement.CheckGrowth(current, groupCount)); err != nil {
		return nil, err
	}
	command := &statev1.AddDecisionGroups{BaseVersion: current.Version, Groups: placement.PlaceAddedGroups(current, groupCount)}
	if err := manager.checkServers(ctx, command.Groups); err != nil {
		return nil, err
	} else if err := manager.Archiver.CheckGrowth(ctx); err != nil {
		return nil, err
	} else if err := manager.checkKeysRemembered(ctx); err != nil {
		return nil, err
	}
	updated, err := manager.proposeChange(ctx, &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_AddDecisionGroups{AddDecisionGroups: command}})
	if apierror.GetReason(err) == apierror.Stale {
		return nil, apierror.New(apierror.Unavailable, "the placement has changed during the call: repeat it")
	} else if err != nil {
		return nil, err
	}
	return &pomonav1.AddDecisionGroupsResponse{PlacementVersion: updated.Version}, nil
}

// checkKeysRemembered first brings each group to version 5, from which it forgets no further key.
func (manager *Manager) checkKeysRemembered(ctx context.Context) error {
	protocol := coordinator.New(ctx, manager.Router)
	for index := range uint32(manager.Placements.GetLayout().GetFirstGroupCount()) {
		id := sharding.MakeDecisionGroupID(index)
		if err := manager.Router.EnterClusterVersion(ctx, id); err != nil {
			return err
		} else if err := protocol.CheckKeysRemembered(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

// checkServers refuses to add groups that could not start, or whose studies an aggregator would not run.
func (manager *Manager) checkServers(ctx context.Context, added []*statev1.GroupPlacement) error {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	descriptions := manager.Router.SurveyNodes(ctx)
	for _, group := range added {
		for _, nodeID := range group.Voters {
			if descriptions[nodeID] == nil {
				return apierror.New(apierror.Conflict, "node %d does not answer, and a new group needs all of its voters: start or remove it", nodeID)
			}
		}
	}
	for _, description := range descriptions {
		for _, caller := range description.Callers {
			if strings.HasPrefix(caller.Principal, string(identity.RoleAggregator)+"/") && caller.Version < clusterversion.Fifth &&
				time.Duration(caller.AgeMs)*time.Millisecond < runningServerAge {
				return apierror.New(apierror.Conflict, "%s has version %d, which would not learn of the added groups: upgrade it first",
					caller.Principal, caller.Version)
			}
		}
	}
	return nil
}

// createIfNew creates this node's empty replica of a group that is being added. It fails only if ctx ends or the host stops.
//
// Only the catalog can confirm that the group is still new. After that, an empty replica must recover from its peers, which
// refuse if most of them have lost the group.
func (manager *Manager) createIfNew(ctx context.Context, id sharding.GroupID) error {
	findGroup := func() *statev1.GroupPlacement {
		return placement.FindGroup(manager.Placements.GetPlacement(), uint32(id))
	}
	for findGroup().GetIsNew() {
		if err := manager.fetchPlacement(ctx); err == nil {
			if group := findGroup(); group.IsNew {
				return manager.Host.CreateReplica(uint32(id), group.Voters)
			}
		} else if err := transport.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
	return nil
}

// completeGrowth is the work of the catalog's leader. Every step can be repeated, so a successor starts from the first.
func (manager *Manager) completeGrowth(ctx context.Context, _ sharding.GroupID, _ uint64) {
	protocol := coordinator.New(ctx, manager.Router)
	for recordedCount, warningTime := 0, time.Now().Add(warningInterval); ctx.Err() == nil; {
		current, changed := manager.Placements.WatchPlacement()
		if !current.IsGrowing || slices.ContainsFunc(current.Groups, (*statev1.GroupPlacement).GetIsNew) {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			warningTime = time.Now().Add(warningInterval)
			continue
		}
		if err := manager.runGrowthSteps(ctx, protocol, current, &recordedCount); err != nil && time.Now().After(warningTime) {
			manager.Logger.Warn("the addition of decision groups has not finished", "error", err)
			warningTime = time.Now().Add(warningInterval)
		}
		_ = transport.Sleep(ctx, retryInterval)
	}
}

// runGrowthSteps skips the first two steps if *recordedCount shows that this leader has completed them.
func (manager *Manager) runGrowthSteps(ctx context.Context, protocol *coordinator.Coordinator, current *statev1.Placement, recordedCount *int) error {
	ctx, cancel := context.WithTimeout(ctx, growthTimeout)
	defer cancel()
	oldCount, groupCount := int(current.PreviousGroupCount), placement.CountDecisionGroups(current)
	if *recordedCount < groupCount {
		if err := protocol.PrepareAddedGroups(ctx, oldCount, groupCount); err != nil {
			return err
		}
		if err := manager.Archiver.RecordAddedGroups(ctx, groupCount-manager.Placements.GetLayout().GetFirstGroupCount()); err != nil {
			return err
		}
		*recordedCount = groupCount
	}
	if err := protocol.DelegateNames(ctx, oldCount, groupCount); err != nil {
		return err
	}
	_, err := manager.proposeChange(ctx, &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_FinishGrowth{FinishGrowth: uint32(groupCount)}})
	if err == nil {
		manager.Logger.Info("decision groups were added", "previous_count", oldCount, "count", groupCount)
	}
	return err
}
