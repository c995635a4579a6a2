package membership

import (
	"context"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// planReplacement returns the next step toward a placement without dead nodes, or nil.
//
// A running standby that can take a dead node's replicas becomes active, which keeps the cluster's capacity. Without one, they
// move to the other nodes. A dead node that is left with none is drained, so that no later rebalancing waits for it.
func (manager *Manager) planReplacement(ctx context.Context, current *statev1.Placement, outages placement.Outages) *statev1.CatalogCommand {
	if len(outages.DeadIDs) == 0 || manager.Placements.GetClusterVersion() < clusterversion.Fourth {
		return nil
	}
	updateNodes := func(update *statev1.UpdateNodes) *statev1.CatalogCommand {
		update.BaseVersion, update.RecordsFormerAddresses = current.Version, true
		return &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_UpdateNodes{UpdateNodes: update}}
	}
	for _, standby := range placement.RankStandbys(current, outages, manager.Placements.ListConfiguredNodes()) {
		if manager.checkNode(ctx, standby) == nil {
			manager.Logger.Warn("adding a standby in place of a dead node", "standby", standby.Id, "dead", outages.DeadIDs)
			return updateNodes(&statev1.UpdateNodes{AddedNodes: []*pomonav1.LedgerNode{standby}})
		}
	}
	if current.Rebalancing {
		return nil
	}
	if plan := placement.PlanReplacements(current, outages); len(plan) > 0 {
		manager.Logger.Warn("moving the replicas of a dead node", "dead", outages.DeadIDs)
		return newPlanCommand(current, plan)
	}
	if nodeIDs := placement.ListReplacedNodes(current, outages); len(nodeIDs) > 0 {
		manager.Logger.Warn("draining dead nodes that have no replica; 'pomona node add' makes one active again", "dead", nodeIDs)
		return updateNodes(&statev1.UpdateNodes{DrainedNodeIds: nodeIDs})
	}
	return nil
}
