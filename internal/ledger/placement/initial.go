package placement

import (
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

// ArrangeInSets overwrites the voters of a ledger that has not started with those that a rebalancing would give it.
// Whole groups may not divide evenly among the sets, so it then moves single replicas out of their sets to balance the nodes.
func ArrangeInSets(initial *statev1.Placement) {
	initial.ReplicaSets = PlanReplicaSets(initial, Outages{})
	overwriteVoters(initial, func() []*statev1.GroupPlacement { return PlanMoves(initial, Outages{}) })
	for newPlanner(initial, Outages{}).shiftReplica(initial.Groups) {
	}
	overwriteVoters(initial, func() []*statev1.GroupPlacement { return newPlanner(initial, Outages{}).planLeaders(initial.Groups) })
}

// overwriteVoters applies the results of makePlan until one is empty.
func overwriteVoters(initial *statev1.Placement, makePlan func() []*statev1.GroupPlacement) {
	for plan := makePlan(); len(plan) > 0; plan = makePlan() {
		for _, planned := range plan {
			copy(FindGroup(initial, planned.GroupId).Voters, planned.Voters)
		}
	}
}

// shiftStep replaces source by another node among the voters of group.
type shiftStep struct {
	group  *statev1.GroupPlacement
	source *plannedNode
}

// shiftReplica transfers one replica from a node to one that has at least 2 fewer, and reports whether it could. It overwrites
// the voters, and ignores the replica sets. Where the zones forbid a direct move, intermediate nodes each gain and lose a replica.
// The search is breadth-first, because two moves of one group on a shortest path cannot together add a pair that shares a zone.
func (planner *planner) shiftReplica(groups []*statev1.GroupPlacement) bool {
	groupsByNode := map[uint64][]*statev1.GroupPlacement{}
	for _, group := range groups {
		for _, nodeID := range group.Voters {
			groupsByNode[nodeID] = append(groupsByNode[nodeID], group)
		}
	}
	ascending := slices.SortedStableFunc(slices.Values(planner.activeNodes), func(left, right *plannedNode) int {
		return left.replicas.total - right.replicas.total
	})
	// A node that an earlier search has visited leads to no destination for a later origin, which has no more replicas.
	stepsByDestination := map[*plannedNode]shiftStep{}
	for _, origin := range slices.Backward(ascending) {
		if _, isVisited := stepsByDestination[origin]; isVisited || origin.replicas.total < ascending[0].replicas.total+2 {
			continue
		}
		stepsByDestination[origin] = shiftStep{}
		for queue := []*plannedNode{origin}; len(queue) > 0; queue = queue[1:] {
			source := queue[0]
			for _, destination := range ascending {
				if _, isVisited := stepsByDestination[destination]; isVisited {
					continue
				}
				groupIndex := slices.IndexFunc(groupsByNode[source.Id], func(group *statev1.GroupPlacement) bool {
					return planner.canReplaceVoter(group, source, destination)
				})
				if groupIndex < 0 {
					continue
				}
				stepsByDestination[destination], queue = shiftStep{groupsByNode[source.Id][groupIndex], source}, append(queue, destination)
				if destination.replicas.total <= origin.replicas.total-2 {
					for node := destination; node != origin; node = stepsByDestination[node].source {
						step := stepsByDestination[node]
						step.group.Voters[slices.Index(step.group.Voters, step.source.Id)] = node.Id
					}
					return true
				}
			}
		}
	}
	return false
}

// canReplaceVoter reports whether destination is no voter of group, and shares a zone with no more of its other voters than source does.
func (planner *planner) canReplaceVoter(group *statev1.GroupPlacement, source, destination *plannedNode) bool {
	addedPairCount := 0
	for _, nodeID := range group.Voters {
		voter := planner.nodesByID[nodeID]
		if voter != source && voter.zoneIndex == destination.zoneIndex {
			addedPairCount++
		}
		if voter != source && voter.zoneIndex == source.zoneIndex {
			addedPairCount--
		}
	}
	return addedPairCount <= 0 && !slices.Contains(group.Voters, destination.Id)
}
