package placement

import (
	"cmp"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// Outages names the nodes that do not answer.
type Outages struct {
	// An unreachable node is avoided as a destination. A dead one has been unreachable for so long that its replicas move too.
	UnreachableIDs, DeadIDs []uint64
}

// PlanReplacements is [PlanMoves] for only the groups that can move a replica off a dead node. No group may be moving.
func PlanReplacements(current *statev1.Placement, outages Outages) []*statev1.GroupPlacement {
	planner := newPlanner(current, outages)
	return planner.planReplicas(slices.DeleteFunc(slices.Clone(current.Groups), func(group *statev1.GroupPlacement) bool {
		return !planner.hasDeadHost(group) || planner.findBestMove(group).gain[0] == 0
	}))
}

// RankStandbys returns those of nodes that are outside the placement and could take a replica of a dead node, with those
// in a dead node's zone first. During a rebalancing, which may be doing that already, it considers only the groups
// that are moving to a dead node and have no other destination.
func RankStandbys(current *statev1.Placement, outages Outages, nodes []*pomonav1.LedgerNode) (standbys []*pomonav1.LedgerNode) {
	hasZones := slices.ContainsFunc(listActiveNodes(current), func(node *pomonav1.LedgerNode) bool { return node.Zone != "" })
	withoutStandby := newPlanner(current, outages)
	groups := slices.DeleteFunc(slices.Clone(current.Groups), func(group *statev1.GroupPlacement) bool {
		if current.Rebalancing {
			return !IsMoving(group) || !withoutStandby.isReplaced(group.Incoming) || withoutStandby.findBestMove(group).destination != nil
		}
		return !withoutStandby.hasDeadHost(group)
	})
	for _, node := range nodes {
		// A node without a zone would count as a further one.
		if FindNode(current.Nodes, node.Id) != nil || hasZones && node.Zone == "" {
			continue
		}
		planner := newPlanner(&statev1.Placement{Nodes: append(slices.Clone(current.Nodes), node), Groups: current.Groups}, outages)
		isStandby := func(destination *plannedNode) bool { return destination.Id == node.Id }
		if slices.ContainsFunc(groups, func(group *statev1.GroupPlacement) bool { return planner.findBestMoveTo(group, isStandby).gain[0] > 0 }) {
			standbys = append(standbys, node)
		}
	}
	countDeadNeighbors := func(node *pomonav1.LedgerNode) int {
		return len(slices.DeleteFunc(listActiveNodes(current), func(other *pomonav1.LedgerNode) bool {
			return other.Zone != node.Zone || !slices.Contains(outages.DeadIDs, other.Id)
		}))
	}
	slices.SortStableFunc(standbys, func(left, right *pomonav1.LedgerNode) int {
		return cmp.Compare(countDeadNeighbors(right), countDeadNeighbors(left))
	})
	return standbys
}

// ListReplacedNodes returns the dead nodes that are active and have no replica.
func ListReplacedNodes(current *statev1.Placement, outages Outages) []uint64 {
	return slices.DeleteFunc(slices.Clone(outages.DeadIDs), func(nodeID uint64) bool {
		return FindNode(current.Nodes, nodeID).GetState() != Active ||
			slices.ContainsFunc(current.Groups, func(group *statev1.GroupPlacement) bool { return slices.Contains(ListHosts(group), nodeID) })
	})
}

// PlanZoneRepairs is [PlanMoves] for only the groups that a move would spread over more zones. A rebalancing leaves such groups
// if a node is unreachable when it ends. Every active node must answer, and no group may be moving.
func PlanZoneRepairs(current *statev1.Placement) []*statev1.GroupPlacement {
	// The first placement may be the operator's own.
	if current.NodesVersion == 0 {
		return nil
	}
	planner := newPlanner(current, Outages{})
	return planner.planReplicas(slices.DeleteFunc(slices.Clone(current.Groups), func(group *statev1.GroupPlacement) bool {
		return planner.findBestMove(group).gain[1] <= 0
	}))
}
