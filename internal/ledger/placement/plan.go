package placement

import (
	"cmp"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// MaxMovesPerNode bounds the groups that one node copies at a time.
const MaxMovesPerNode = 4

// nodeLoad counts one node's replicas, or its leaderships.
type nodeLoad struct {
	total  int
	byKind [4]int
}

func (load *nodeLoad) add(kind pomonav1.GroupKind, count int) {
	load.total += count
	load.byKind[kind] += count
}

// computeBalanceGain returns half the decrease, for one unit that moves from
// source to destination, of the sum over all nodes of total² + 2 Σ byKind².
// The kinds count separately because their loads differ.
func computeBalanceGain(source, destination *nodeLoad, kind pomonav1.GroupKind) int {
	return source.weigh(kind) - destination.weigh(kind) - 3
}

// weigh returns the load as a further unit of kind meets it.
func (load *nodeLoad) weigh(kind pomonav1.GroupKind) int { return load.total + 2*load.byKind[kind] }

// gain ranks a move by four terms, in order: replicas taken off inactive or dead nodes, pairs of the group's
// replicas that no longer share a zone, replicas that enter the group's replica set, and balance.
// Each is the decrease of a non-negative sum, and only moves with a positive gain
// are made, so rebalancing ends.
type gain [4]int

func (left gain) compare(right gain) int { return slices.Compare(left[:], right[:]) }

type plannedNode struct {
	*pomonav1.LedgerNode
	zoneIndex int
	// set is nil if the node is in none.
	set               *statev1.ReplicaSet
	replicas, leaders nodeLoad
	// moveCount is the number of moving groups that are being copied to this node.
	moveCount int
	// hasReplica is true if the node is a voter of a group that is not being copied to it.
	hasReplica bool
	// A dead node is unreachable too.
	isUnreachable, isDead bool
}

// isAvoided reports whether a move should not go to the node. An unreachable node that has no replica yet is still
// awaited for its share, because nothing would move to it later.
func (node *plannedNode) isAvoided(isRequired bool) bool {
	return node.isDead || node.isUnreachable && (isRequired || node.hasReplica)
}

// countMembership returns 1 if the node is in set, which may be nil, and otherwise 0.
func (node *plannedNode) countMembership(set *statev1.ReplicaSet) int {
	if set != nil && node.set == set {
		return 1
	}
	return 0
}

// move replaces a group's voter at index by destination.
type move struct {
	index       int
	destination *plannedNode
	gain        gain
}

type planner struct {
	nodesByID   map[uint64]*plannedNode
	activeNodes []*plannedNode
	setsByGroup map[uint32]*statev1.ReplicaSet
	// zoneCounts is scratch space, which is all zero between calls.
	zoneCounts []int
}

func getKind(group *statev1.GroupPlacement) pomonav1.GroupKind {
	return sharding.GroupID(group.GroupId).GetKind()
}

// PlanMoves returns new voters for the groups that should change next, one
// replica of each. When no replica is left to start moving, it balances the
// preferred leaders. The caller repeats it after each change of the placement.
func PlanMoves(current *statev1.Placement, outages Outages) []*statev1.GroupPlacement {
	planner := newPlanner(current, outages)
	if plan := planner.planReplicas(current.Groups); len(plan) > 0 {
		return plan
	}
	return planner.planLeaders(current.Groups)
}

func newPlanner(current *statev1.Placement, outages Outages) *planner {
	planner := &planner{nodesByID: map[uint64]*plannedNode{}, setsByGroup: map[uint32]*statev1.ReplicaSet{}}
	indexesByZone := map[string]int{}
	for _, node := range current.Nodes {
		if _, found := indexesByZone[node.Zone]; !found {
			indexesByZone[node.Zone] = len(indexesByZone)
		}
		planned := &plannedNode{LedgerNode: node, zoneIndex: indexesByZone[node.Zone], isDead: slices.Contains(outages.DeadIDs, node.Id)}
		planned.isUnreachable = planned.isDead || slices.Contains(outages.UnreachableIDs, node.Id)
		planner.nodesByID[node.Id] = planned
		if node.State == Active {
			planner.activeNodes = append(planner.activeNodes, planned)
		}
	}
	for _, set := range current.ReplicaSets {
		for _, nodeID := range set.NodeIds {
			planner.nodesByID[nodeID].set = set
		}
		for _, groupID := range set.GroupIds {
			planner.setsByGroup[groupID] = set
		}
	}
	planner.zoneCounts = make([]int, len(indexesByZone))
	for _, group := range current.Groups {
		planner.nodesByID[group.Voters[0]].leaders.add(getKind(group), 1)
		for _, nodeID := range group.Voters {
			node := planner.nodesByID[nodeID]
			node.replicas.add(getKind(group), 1)
			node.hasReplica = node.hasReplica || !IsMoving(group) || nodeID != group.Incoming
		}
		if IsMoving(group) {
			planner.nodesByID[group.Incoming].moveCount++
		}
	}
	return planner
}

// planReplicas makes the moves with the highest gain first, which keeps a node
// from giving up a replica and then taking another.
func (planner *planner) planReplicas(groups []*statev1.GroupPlacement) (plan []*statev1.GroupPlacement) {
	for groups = slices.Clone(groups); len(groups) > 0; {
		var bestGain gain
		groups = slices.DeleteFunc(groups, func(group *statev1.GroupPlacement) bool {
			best := planner.findBestMove(group)
			if best.gain.compare(bestGain) > 0 {
				bestGain = best.gain
			}
			return best.destination == nil
		})
		var isBlocked bool
		plannedCount := len(plan)
		groups = slices.DeleteFunc(groups, func(group *statev1.GroupPlacement) bool {
			best := planner.findBestMove(group)
			if best.gain.compare(bestGain) < 0 {
				return false
			}
			if best.destination.moveCount >= MaxMovesPerNode {
				isBlocked = true
				return false
			}
			plan = append(plan, planner.makeMove(group, best))
			return true
		})
		// A lesser move now might have to be undone after the blocked one.
		if isBlocked && len(plan) == plannedCount {
			break
		}
	}
	return plan
}

// findBestMove returns the zero move if none has a positive gain. A group that
// is moving changes again only if its incoming node is no longer active, or is avoided.
func (planner *planner) findBestMove(group *statev1.GroupPlacement) move {
	// Every voter must create a new group with the same membership.
	if group.IsNew {
		return move{}
	}
	isInactive := func(nodeID uint64) bool { return planner.nodesByID[nodeID].State != Active }
	// A required move takes a replica off an inactive node.
	isRequired := slices.ContainsFunc(ListHosts(group), isInactive)
	isUrgent := isRequired || planner.hasDeadHost(group)
	if IsMoving(group) && !isInactive(group.Incoming) {
		if !planner.nodesByID[group.Incoming].isAvoided(isUrgent) {
			return move{}
		}
		return planner.findBestMoveTo(group, func(destination *plannedNode) bool { return !destination.isUnreachable })
	}
	best := planner.findBestMoveTo(group, func(destination *plannedNode) bool { return !destination.isAvoided(isUrgent) })
	if isRequired && best.gain[0] == 0 {
		return planner.findBestMoveTo(group, func(*plannedNode) bool { return true })
	}
	return best
}

// isReplaced reports whether a node is dead, and the operator has left it active.
func (planner *planner) isReplaced(nodeID uint64) bool {
	return planner.nodesByID[nodeID].isDead && planner.nodesByID[nodeID].State == Active
}

func (planner *planner) hasDeadHost(group *statev1.GroupPlacement) bool {
	return slices.ContainsFunc(ListHosts(group), planner.isReplaced)
}

// findBestMoveTo replaces the incoming node if the group is moving.
func (planner *planner) findBestMoveTo(group *statev1.GroupPlacement, isAllowed func(destination *plannedNode) bool) (best move) {
	// A move off a dead node that changes its destination must still keep the zones as they were before it.
	var replaced *plannedNode
	if index := slices.IndexFunc(group.Leaving, planner.isReplaced); index >= 0 {
		replaced = planner.nodesByID[group.Leaving[index]]
	}
	for _, nodeID := range group.Voters {
		planner.zoneCounts[planner.nodesByID[nodeID].zoneIndex]++
	}
	defer clear(planner.zoneCounts)
	set := planner.setsByGroup[group.GroupId]
	for index, nodeID := range group.Voters {
		if IsMoving(group) && nodeID != group.Incoming {
			continue
		}
		source := planner.nodesByID[nodeID]
		planner.zoneCounts[source.zoneIndex]--
		for _, destination := range planner.activeNodes {
			candidate := gain{
				0,
				planner.zoneCounts[source.zoneIndex] - planner.zoneCounts[destination.zoneIndex],
				destination.countMembership(set) - source.countMembership(set),
				computeBalanceGain(&source.replicas, &destination.replicas, getKind(group)),
			}
			// Only the operator may make a group depend more on one zone, since a dead node's zone may return.
			neighborCount := planner.zoneCounts[destination.zoneIndex]
			keepsZones := 2*(neighborCount+1) < len(group.Voters) || neighborCount <= planner.zoneCounts[cmp.Or(replaced, source).zoneIndex]
			if source.State != Active || IsMoving(group) && replaced == nil || (IsMoving(group) || source.isDead) && keepsZones {
				candidate[0] = 1
			}
			order := candidate.compare(best.gain)
			if best.destination != nil {
				order = cmp.Or(order, best.destination.moveCount-destination.moveCount)
			}
			if order > 0 && !slices.Contains(group.Voters, destination.Id) && isAllowed(destination) {
				best = move{index, destination, candidate}
			}
		}
		planner.zoneCounts[source.zoneIndex]++
	}
	return best
}

func (planner *planner) makeMove(group *statev1.GroupPlacement, move move) *statev1.GroupPlacement {
	planner.nodesByID[group.Voters[move.index]].replicas.add(getKind(group), -1)
	move.destination.replicas.add(getKind(group), 1)
	move.destination.moveCount++
	voters := slices.Clone(group.Voters)
	voters[move.index] = move.destination.Id
	return &statev1.GroupPlacement{GroupId: group.GroupId, Voters: voters}
}

func (planner *planner) planLeaders(groups []*statev1.GroupPlacement) (plan []*statev1.GroupPlacement) {
	// Each change interrupts a group briefly, so they wait for the final replicas.
	if slices.ContainsFunc(groups, IsMoving) || slices.ContainsFunc(groups, (*statev1.GroupPlacement).GetIsNew) {
		return nil
	}
	for _, group := range groups {
		kind, leader := getKind(group), planner.nodesByID[group.Voters[0]]
		var bestIndex, bestGain int
		for index, nodeID := range group.Voters {
			if gain := computeBalanceGain(&leader.leaders, &planner.nodesByID[nodeID].leaders, kind); gain > bestGain {
				bestIndex, bestGain = index, gain
			}
		}
		if bestIndex != 0 {
			voters := slices.Clone(group.Voters)
			voters[0], voters[bestIndex] = voters[bestIndex], voters[0]
			leader.leaders.add(kind, -1)
			planner.nodesByID[voters[0]].leaders.add(kind, 1)
			plan = append(plan, &statev1.GroupPlacement{GroupId: group.GroupId, Voters: voters})
		}
	}
	return plan
}
