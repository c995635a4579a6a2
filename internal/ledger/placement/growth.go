package placement

import (
	"cmp"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

const kindDecision = pomonav1.GroupKind_GROUP_KIND_DECISION

// CountDecisionGroups includes the groups that are still being added.
func CountDecisionGroups(current *statev1.Placement) int {
	groups := current.GetGroups()
	// Decision groups have the highest IDs.
	if len(groups) == 0 || getKind(groups[len(groups)-1]) != kindDecision {
		return 0
	}
	return int(sharding.GroupID(groups[len(groups)-1].GroupId).GetIndex()) + 1
}

// PlaceAddedGroups returns the decision groups that raise their count to groupCount. Each gets the voters of an existing
// group, so it keeps the rules for zones and gives no node a new peer. No group may be moving.
func PlaceAddedGroups(current *statev1.Placement, groupCount int) (added []*statev1.GroupPlacement) {
	planner := newPlanner(current, Outages{})
	computeLoad := func(group *statev1.GroupPlacement) (load int) {
		for _, nodeID := range group.Voters {
			load += planner.nodesByID[nodeID].replicas.byKind[kindDecision]
		}
		return load
	}
	for index := CountDecisionGroups(current); index < groupCount; index++ {
		template := slices.MinFunc(current.Groups, func(left, right *statev1.GroupPlacement) int { return computeLoad(left) - computeLoad(right) })
		voters := slices.SortedStableFunc(slices.Values(template.Voters), func(left, right uint64) int {
			return planner.nodesByID[left].leaders.weigh(kindDecision) - planner.nodesByID[right].leaders.weigh(kindDecision)
		})
		planner.nodesByID[voters[0]].leaders.add(kindDecision, 1)
		for _, nodeID := range voters {
			planner.nodesByID[nodeID].replicas.add(kindDecision, 1)
		}
		added = append(added, &statev1.GroupPlacement{GroupId: uint32(sharding.MakeDecisionGroupID(uint32(index))), Voters: voters})
	}
	return added
}

func addDecisionGroups(next *statev1.Placement, command *statev1.AddDecisionGroups) *pomonav1.Error {
	oldCount := CountDecisionGroups(next)
	newCount := oldCount + len(command.GetGroups())
	if err := cmp.Or(checkBaseVersion(next, command.GetBaseVersion()), CheckGrowth(next, newCount)); err != nil {
		return err
	}
	for offset, group := range command.Groups {
		isValid := group.GroupId == uint32(sharding.MakeDecisionGroupID(uint32(oldCount+offset))) && len(group.Voters) > 0
		for index, nodeID := range group.Voters {
			isValid = isValid && FindNode(next.Nodes, nodeID).GetState() == Active && !slices.Contains(group.Voters[:index], nodeID)
		}
		if !isValid {
			return apierror.NewDetail(apierror.InvalidArgument, "groups[%d] has group_id %d and voters %v, expected decision group %d on distinct active nodes",
				offset, group.GroupId, group.Voters, oldCount+offset)
		}
		next.Groups = append(next.Groups, &statev1.GroupPlacement{GroupId: group.GroupId, Voters: group.Voters, IsNew: true})
	}
	next.IsGrowing, next.PreviousGroupCount = true, uint32(oldCount)
	return nil
}

// CheckGrowth returns nil if the ledger can now grow to groupCount decision groups.
func CheckGrowth(current *statev1.Placement, groupCount int) *pomonav1.Error {
	switch oldCount := CountDecisionGroups(current); {
	case groupCount <= oldCount || groupCount%oldCount != 0:
		// Only under a multiple does every name stay in its group or move to an added one.
		return apierror.NewDetail(apierror.InvalidArgument, "decision_group_count is %d, expected a multiple of the present %d, such as %d",
			groupCount, oldCount, 2*oldCount)
	case current.IsGrowing || current.Rebalancing:
		return apierror.NewDetail(apierror.Conflict,
			"an earlier change of the nodes or the groups has not finished: wait until 'pomona status' shows no rebalancing")
	}
	return nil
}

// DescribeAddition returns nil unless decision groups are being added. A new group starts only once each of its voters has
// created it or is excused.
func DescribeAddition(current *statev1.Placement, nodes []*pomonav1.NodeStatus) *pomonav1.GroupAddition {
	if !current.IsGrowing {
		return nil
	}
	addition := &pomonav1.GroupAddition{DecisionGroupCount: uint32(CountDecisionGroups(current))}
	for _, node := range nodes {
		isVoter := func(group *statev1.GroupPlacement) bool { return group.IsNew && slices.Contains(group.Voters, node.Id) }
		if !node.Reachable && !node.Excused && slices.ContainsFunc(current.Groups, isVoter) {
			addition.AwaitedNodeIds = append(addition.AwaitedNodeIds, node.Id)
		}
	}
	return addition
}
