package placement

import (
	"cmp"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

// FindLeaderZone returns the zone in which leaders gather: the one with the most active nodes, and of those the one with
// the lowest node ID. Leadership then stays in the zone when a single node fails.
func FindLeaderZone(placement *statev1.Placement) string {
	nodes, nodeCounts := listActiveNodes(placement), map[string]int{}
	for _, node := range nodes {
		nodeCounts[node.Zone]++
	}
	leaderZone := ""
	for _, node := range nodes {
		if nodeCounts[node.Zone] > nodeCounts[leaderZone] || node == nodes[0] {
			leaderZone = node.Zone
		}
	}
	return leaderZone
}

// RankLeaders returns the voters of group in the order in which they should lead it. It has one ranking for each spread
// level, from which the replicas choose by the load of their nodes:
//
//  0. Groups with the same voters have the same ranking, so they share a leader, and a successor.
//  1. Each group has its own leader within the leader zone.
//  2. Each group has the leader that [PlanMoves] has balanced over all nodes.
func RankLeaders(placement *statev1.Placement, group *statev1.GroupPlacement) [][]uint64 {
	voterSet := slices.Sorted(slices.Values(group.Voters))
	// The first group with these voters decides, so that different sets of voters have different leaders.
	first := placement.Groups[slices.IndexFunc(placement.Groups, func(other *statev1.GroupPlacement) bool {
		return slices.Equal(slices.Sorted(slices.Values(other.Voters)), voterSet)
	})]
	leaderZone := FindLeaderZone(placement)
	getZoneRank := func(nodeID uint64) int {
		if FindNode(placement.Nodes, nodeID).GetZone() == leaderZone {
			return 0
		}
		return 1
	}
	shared := slices.SortedStableFunc(slices.Values(first.Voters),
		func(left, right uint64) int { return cmp.Compare(getZoneRank(left), getZoneRank(right)) })
	zoneVoterCount := slices.IndexFunc(shared, func(nodeID uint64) bool { return getZoneRank(nodeID) != 0 })
	if zoneVoterCount <= 0 {
		zoneVoterCount = len(shared)
	}
	withinZone := slices.Concat(rotate(shared[:zoneVoterCount], group.GroupId), shared[zoneVoterCount:])
	if zoneVoterCount == len(shared) {
		withinZone = rankBalanced(group)
	}
	return [][]uint64{shared, withinZone, rankBalanced(group)}
}

// rankBalanced varies the successor with the group, so that the groups of a failed node do not all move to one other.
func rankBalanced(group *statev1.GroupPlacement) []uint64 {
	return slices.Concat(group.Voters[:1], rotate(group.Voters[1:], group.GroupId))
}

func rotate(nodeIDs []uint64, count uint32) []uint64 {
	startIndex := int(count % uint32(max(len(nodeIDs), 1)))
	return slices.Concat(nodeIDs[startIndex:], nodeIDs[:startIndex])
}
