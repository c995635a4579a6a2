package placement

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// The active nodes are divided into replica sets of about one group's size, and each group belongs to one set. A node then
// replicates only with the few nodes of its own set, and one sync or one message covers all of its groups, however large the
// cluster is.
//
// The sets are a preference that ranks below the rules for zones. So they can leave a replica outside its set, and never make
// a group depend more on one zone.

// replicaSet is a [statev1.ReplicaSet] that is being planned.
type replicaSet struct {
	nodes  []*pomonav1.LedgerNode
	groups []*statev1.GroupPlacement
	load   nodeLoad
}

func (set *replicaSet) countZone(zone string) (nodeCount int) {
	for _, node := range set.nodes {
		if node.Zone == zone {
			nodeCount++
		}
	}
	return nodeCount
}

func (set *replicaSet) countVoters(group *statev1.GroupPlacement) (voterCount int) {
	for _, node := range set.nodes {
		if slices.Contains(group.Voters, node.Id) {
			voterCount++
		}
	}
	return voterCount
}

// takeNode moves to the set the one of candidates whose zone it has least of, and returns the others. A later one is preferred,
// because it has been added later, and so has fewer replicas.
func (set *replicaSet) takeNode(candidates []*pomonav1.LedgerNode) []*pomonav1.LedgerNode {
	bestIndex := 0
	for index, node := range candidates {
		if set.countZone(node.Zone) <= set.countZone(candidates[bestIndex].Zone) {
			bestIndex = index
		}
	}
	set.nodes = append(set.nodes, candidates[bestIndex])
	return slices.Delete(candidates, bestIndex, bestIndex+1)
}

func (set *replicaSet) addGroup(group *statev1.GroupPlacement) {
	set.groups = append(set.groups, group)
	set.load.add(getKind(group), 1)
}

// weighChange returns the change of (total² + 2 Σ byKind²) / nodeCount for count more groups of kind, which is 1 or -1. The sum of that
// over the sets is lowest when their groups are in proportion to their nodes.
func (set *replicaSet) weighChange(kind pomonav1.GroupKind, count int) float64 {
	return float64(2*count*set.load.weigh(kind)+3) / float64(len(set.nodes))
}

func compareSizes(left, right *replicaSet) int { return len(left.nodes) - len(right.nodes) }

// PlanReplicaSets returns the sets for the present nodes and groups, or nil if the placement has them. It changes the earlier sets
// as little as it can, and applying its result makes it return nil.
//
// The sets stay as they are while an active node is dead. After the loss of a site, fewer sets would copy whole groups that have no
// replica to spare.
func PlanReplicaSets(current *statev1.Placement, outages Outages) (planned []*statev1.ReplicaSet) {
	if slices.ContainsFunc(outages.DeadIDs, func(nodeID uint64) bool { return FindNode(current.Nodes, nodeID).GetState() == Active }) {
		return nil
	}
	sets := divideNodes(current)
	assignGroups(current, sets)
	for _, set := range sets {
		message := &statev1.ReplicaSet{}
		for _, node := range set.nodes {
			message.NodeIds = append(message.NodeIds, node.Id)
		}
		for _, group := range set.groups {
			message.GroupIds = append(message.GroupIds, group.GroupId)
		}
		slices.Sort(message.NodeIds)
		slices.Sort(message.GroupIds)
		planned = append(planned, message)
	}
	if slices.EqualFunc(planned, current.ReplicaSets, func(left, right *statev1.ReplicaSet) bool { return proto.Equal(left, right) }) {
		return nil
	}
	return planned
}

// listEarlierSets returns the placement's sets. Without any, it takes each group's voters that overlap no earlier group's.
func listEarlierSets(current *statev1.Placement) []*statev1.ReplicaSet {
	if len(current.ReplicaSets) > 0 {
		return current.ReplicaSets
	}
	var sets []*statev1.ReplicaSet
	isTaken := map[uint64]bool{}
	for _, group := range current.Groups {
		if !slices.ContainsFunc(group.Voters, func(nodeID uint64) bool { return isTaken[nodeID] }) {
			sets = append(sets, &statev1.ReplicaSet{NodeIds: group.Voters})
			for _, nodeID := range group.Voters {
				isTaken[nodeID] = true
			}
		}
	}
	return sets
}

// divideNodes returns sets with the earlier groups, and with fewer than twice the replica count of nodes each.
//
// A set that lacks one node stays, and its groups borrow a replica elsewhere. Dissolving it would copy all of its groups
// because one machine has failed, and copy them back when that is replaced.
func divideNodes(current *statev1.Placement) (sets []*replicaSet) {
	replicaCount := len(current.Groups[0].Voters)
	unassigned := listActiveNodes(current)
	nodeCount := len(unassigned)
	for _, earlier := range listEarlierSets(current) {
		set := &replicaSet{}
		unassigned = slices.DeleteFunc(unassigned, func(node *pomonav1.LedgerNode) bool {
			isMember := slices.Contains(earlier.NodeIds, node.Id)
			if isMember {
				set.nodes = append(set.nodes, node)
			}
			return isMember
		})
		for _, groupID := range earlier.GroupIds {
			set.addGroup(FindGroup(current, groupID))
		}
		sets = append(sets, set)
	}
	minSize := max(replicaCount-1, replicaCount/2+1)
	for len(sets) > 0 && len(sets)*replicaCount-(replicaCount-minSize) > nodeCount {
		smallest := slices.MinFunc(sets, compareSizes)
		sets, unassigned = slices.DeleteFunc(sets, func(set *replicaSet) bool { return set == smallest }), append(unassigned, smallest.nodes...)
	}
	for len(sets) < nodeCount/replicaCount {
		sets = append(sets, &replicaSet{})
	}
	// The active nodes are never fewer than the replica count, so there is a set.
	for len(unassigned) > 0 {
		unassigned = slices.MinFunc(sets, compareSizes).takeNode(unassigned)
	}
	for {
		smallest, largest := slices.MinFunc(sets, compareSizes), slices.MaxFunc(sets, compareSizes)
		if len(smallest.nodes) >= replicaCount || len(largest.nodes) <= len(smallest.nodes)+1 {
			break
		}
		largest.nodes = smallest.takeNode(largest.nodes)
	}
	for swapZones(sets) {
	}
	return sets
}

// swapZones exchanges nodes between sets wherever that lowers the pairs of a set's nodes that share a zone, and reports whether it has.
func swapZones(sets []*replicaSet) (hasSwapped bool) {
	for position, first := range sets {
		for _, second := range sets[:position] {
			for firstIndex := range first.nodes {
				for secondIndex := range second.nodes {
					leaving, entering := &first.nodes[firstIndex], &second.nodes[secondIndex]
					leavingZone, enteringZone := (*leaving).Zone, (*entering).Zone
					if leavingZone != enteringZone &&
						first.countZone(leavingZone)-first.countZone(enteringZone)+second.countZone(enteringZone)-second.countZone(leavingZone) > 2 {
						*leaving, *entering, hasSwapped = *entering, *leaving, true
					}
				}
			}
		}
	}
	return hasSwapped
}

// assignGroups gives each group without a set the one that has most of its voters, and then balances the sets.
func assignGroups(current *statev1.Placement, sets []*replicaSet) {
	isAssigned := map[*statev1.GroupPlacement]bool{}
	for _, set := range sets {
		for _, group := range set.groups {
			isAssigned[group] = true
		}
	}
	for _, group := range current.Groups {
		if !isAssigned[group] {
			slices.MaxFunc(sets, func(left, right *replicaSet) int { return left.countVoters(group) - right.countVoters(group) }).addGroup(group)
		}
	}
	for moveBestGroup(sets) {
	}
}

// moveBestGroup makes the move between sets that improves their balance most, and reports whether any does.
func moveBestGroup(sets []*replicaSet) bool {
	// minGain exceeds the rounding error of a move that changes nothing.
	const minGain = 1e-9
	var bestSource, bestDestination *replicaSet
	bestKind, bestGain := pomonav1.GroupKind(0), minGain
	for kind := range pomonav1.GroupKind(len(nodeLoad{}.byKind)) {
		destination := slices.MinFunc(sets, func(left, right *replicaSet) int {
			return cmp.Compare(left.weighChange(kind, 1), right.weighChange(kind, 1))
		})
		for _, source := range sets {
			if gain := -source.weighChange(kind, -1) - destination.weighChange(kind, 1); source.load.byKind[kind] > 0 && gain > bestGain {
				bestSource, bestDestination, bestKind, bestGain = source, destination, kind, gain
			}
		}
	}
	if bestSource == nil {
		return false
	}
	bestIndex, minCopyCount := -1, 0
	for index, group := range bestSource.groups {
		if copyCount := bestSource.countVoters(group) - bestDestination.countVoters(group); getKind(group) == bestKind &&
			(bestIndex < 0 || copyCount <= minCopyCount) {
			bestIndex, minCopyCount = index, copyCount
		}
	}
	bestDestination.addGroup(bestSource.groups[bestIndex])
	bestSource.groups = slices.Delete(bestSource.groups, bestIndex, bestIndex+1)
	bestSource.load.add(bestKind, -1)
	return true
}
