// Package placement decides which ledger nodes hold each Raft group. It is pure:
// [ApplyCommand] is the part of the catalog's state machine that changes a
// placement, and [PlanMoves] proposes the next changes.
//
// A placement is a target. Each group's leader makes the Raft membership equal
// to it, and then reports the move as finished. At all times, a group's Raft
// members are among its voters and its leaving nodes.
package placement

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// The states of a node.
const (
	Active   = pomonav1.NodeState_NODE_STATE_ACTIVE
	Draining = pomonav1.NodeState_NODE_STATE_DRAINING
	Removing = pomonav1.NodeState_NODE_STATE_REMOVING
	Removed  = pomonav1.NodeState_NODE_STATE_REMOVED
)

// MaxNodeCount bounds a placement's nodes, removed ones included.
const MaxNodeCount = 16 << 10

func searchNodes(nodes []*pomonav1.LedgerNode, nodeID uint64) (index int, found bool) {
	return slices.BinarySearchFunc(nodes, nodeID,
		func(node *pomonav1.LedgerNode, nodeID uint64) int { return cmp.Compare(node.Id, nodeID) })
}

// FindNode returns an element of nodes, which are in order of ID, or nil.
func FindNode(nodes []*pomonav1.LedgerNode, nodeID uint64) *pomonav1.LedgerNode {
	if index, found := searchNodes(nodes, nodeID); found {
		return nodes[index]
	}
	return nil
}

// IsFormerAddress reports whether the operator has moved a node away from address.
func IsFormerAddress(placement *statev1.Placement, nodeID uint64, address string) bool {
	return slices.ContainsFunc(placement.FormerAddresses,
		func(former *pomonav1.LedgerNode) bool { return former.Id == nodeID && former.Address == address })
}

// FindGroup returns a group's placement, or nil.
func FindGroup(placement *statev1.Placement, groupID uint32) *statev1.GroupPlacement {
	groups := placement.GetGroups()
	if index, found := slices.BinarySearchFunc(
		groups, groupID, func(group *statev1.GroupPlacement, groupID uint32) int { return cmp.Compare(group.GroupId, groupID) },
	); found {
		return groups[index]
	}
	return nil
}

// ListHosts returns the nodes that must run a replica of group, which may be nil.
func ListHosts(group *statev1.GroupPlacement) []uint64 {
	return slices.Concat(group.GetVoters(), group.GetLeaving())
}

// IsDrained reports whether node is draining and hosts no replica. It gets none unless the operator adds it again.
func IsDrained(placement *statev1.Placement, node *pomonav1.LedgerNode) bool {
	return node.State == Draining &&
		!slices.ContainsFunc(placement.Groups, func(group *statev1.GroupPlacement) bool { return slices.Contains(ListHosts(group), node.Id) })
}

// IsMoving reports whether group's Raft members may differ from its voters.
func IsMoving(group *statev1.GroupPlacement) bool { return len(group.GetLeaving()) > 0 }

// ApplyCommand returns the placement after command: current itself if nothing
// changes, and otherwise a copy with the next version. current is nil until it is
// initialized.
func ApplyCommand(current *statev1.Placement, command *statev1.CatalogCommand) (*statev1.Placement, *pomonav1.Error) {
	if initial := command.GetInitializePlacement(); initial != nil {
		return cmp.Or(current, initial), nil
	}
	if current == nil {
		return nil, apierror.NewDetail(apierror.Unavailable, "the catalog's leader has not stored the first placement yet")
	}
	next := proto.CloneOf(current)
	var err *pomonav1.Error
	switch operation := command.Operation.(type) {
	case *statev1.CatalogCommand_UpdateNodes:
		if err = updateNodes(next, operation.UpdateNodes); err != nil || proto.Equal(next, current) {
			break
		}
		if baseVersion := operation.UpdateNodes.GetBaseVersion(); baseVersion < current.NodesVersion {
			err = apierror.NewDetail(apierror.Conflict,
				"base_version is %d, but another request changed the nodes in version %d; check 'pomona status' and repeat the change",
				baseVersion, current.NodesVersion)
		}
		next.Rebalancing, next.NodesVersion = true, current.Version+1
	case *statev1.CatalogCommand_ApplyPlan:
		err = applyPlan(next, operation.ApplyPlan)
	case *statev1.CatalogCommand_RaiseClusterVersion:
		err = checkBaseVersion(current, operation.RaiseClusterVersion.GetBaseVersion())
		next.ClusterVersion = max(next.ClusterVersion, operation.RaiseClusterVersion.GetClusterVersion())
	case *statev1.CatalogCommand_AssignLedgerId:
		next.LedgerId = cmp.Or(next.LedgerId, operation.AssignLedgerId)
	case *statev1.CatalogCommand_UpdateArchive:
		if next.Archive = operation.UpdateArchive; !proto.Equal(next, current) && next.Archive.GetVersion() != current.Archive.GetVersion()+1 {
			err = apierror.NewDetail(apierror.Stale, "another request has changed the archive's settings to version %d: repeat the change",
				current.Archive.GetVersion())
		}
	case *statev1.CatalogCommand_FinishMove:
		if group := FindGroup(next, operation.FinishMove.GetGroupId()); group != nil &&
			group.MoveVersion == operation.FinishMove.GetMoveVersion() {
			// The planner has left a new group as it is.
			next.Rebalancing = next.Rebalancing || group.IsNew
			group.Leaving, group.IsNew = nil, false
		}
	case *statev1.CatalogCommand_AddDecisionGroups:
		err = addDecisionGroups(next, operation.AddDecisionGroups)
	case *statev1.CatalogCommand_FinishGrowth:
		next.IsGrowing = next.IsGrowing && int(operation.FinishGrowth) != CountDecisionGroups(next)
	default:
		err = apierror.NewDetail(apierror.InvalidArgument, "catalog command %T does not change the placement", operation)
	}
	if err != nil {
		return nil, err
	}
	finishRemovals(next)
	if proto.Equal(next, current) {
		return current, nil
	}
	next.Version++
	return next, nil
}

func updateNodes(next *statev1.Placement, request *statev1.UpdateNodes) *pomonav1.Error {
	isNamed := map[uint64]bool{}
	nodeIDs := slices.Concat(request.GetDrainedNodeIds(), request.GetRemovedNodeIds())
	for _, added := range request.GetAddedNodes() {
		nodeIDs = append(nodeIDs, added.Id)
	}
	for _, nodeID := range nodeIDs {
		if isNamed[nodeID] {
			return apierror.NewDetail(apierror.InvalidArgument, "node %d is named twice, expected one change for each node", nodeID)
		}
		isNamed[nodeID] = true
	}
	for _, added := range request.GetAddedNodes() {
		node := &pomonav1.LedgerNode{Id: added.Id, Address: added.Address, Zone: added.Zone, State: Active}
		if removedIDs := request.GetRemovedNodeIds(); len(removedIDs) == 1 && len(request.GetAddedNodes()) == 1 {
			node.Zone = cmp.Or(node.Zone, FindNode(next.Nodes, removedIDs[0]).GetZone())
		}
		switch index, found := searchNodes(next.Nodes, added.Id); {
		case found && next.Nodes[index].State >= Removing:
			return apierror.NewDetail(apierror.Conflict, "node %d was removed, and its ID cannot be used again", added.Id)
		case found:
			node.Zone = cmp.Or(node.Zone, next.Nodes[index].Zone)
			if former := next.Nodes[index].Address; request.GetRecordsFormerAddresses() && former != node.Address &&
				!IsFormerAddress(next, node.Id, former) {
				next.FormerAddresses = append(next.FormerAddresses, &pomonav1.LedgerNode{Id: node.Id, Address: former})
			}
			next.Nodes[index] = node
		case len(next.Nodes) == MaxNodeCount:
			return apierror.NewDetail(apierror.InvalidArgument, "node %d would exceed the limit of %d nodes", added.Id, MaxNodeCount)
		default:
			next.Nodes = slices.Insert(next.Nodes, index, node)
		}
	}
	return cmp.Or(retireNodes(next, request.GetDrainedNodeIds(), Draining), retireNodes(next, request.GetRemovedNodeIds(), Removing),
		checkActiveNodeCount(next))
}

func retireNodes(next *statev1.Placement, nodeIDs []uint64, state pomonav1.NodeState) *pomonav1.Error {
	for _, nodeID := range nodeIDs {
		node := FindNode(next.Nodes, nodeID)
		if node == nil {
			return apierror.NewDetail(apierror.NotFound, "node %d is not in the cluster", nodeID)
		}
		node.State = max(node.State, state)
	}
	return nil
}

func checkActiveNodeCount(next *statev1.Placement) *pomonav1.Error {
	activeCount := len(listActiveNodes(next))
	for _, group := range next.Groups {
		if activeCount < len(group.Voters) {
			return apierror.NewDetail(apierror.InvalidArgument,
				"%d nodes would stay active, expected at least the replica count %d; add a node first", activeCount, len(group.Voters))
		}
	}
	return nil
}

func listActiveNodes(placement *statev1.Placement) []*pomonav1.LedgerNode {
	return slices.DeleteFunc(slices.Clone(placement.Nodes), func(node *pomonav1.LedgerNode) bool { return node.State != Active })
}

func checkBaseVersion(current *statev1.Placement, baseVersion uint64) *pomonav1.Error {
	if baseVersion != current.Version {
		return apierror.NewDetail(apierror.Stale, "base_version is %d, expected %d", baseVersion, current.Version)
	}
	return nil
}

func applyPlan(next *statev1.Placement, plan *statev1.ApplyPlan) *pomonav1.Error {
	if err := checkBaseVersion(next, plan.GetBaseVersion()); err != nil {
		return err
	}
	for _, planned := range plan.GetGroups() {
		group := FindGroup(next, planned.GroupId)
		if group == nil || len(planned.Voters) != len(group.Voters) {
			return apierror.NewDetail(apierror.InvalidArgument, "group %d has %d voters in the plan, expected %d",
				planned.GroupId, len(planned.Voters), len(group.GetVoters()))
		}
		if group.IsNew {
			return apierror.NewDetail(apierror.InvalidArgument, "group %d is in the plan, and its voters are still creating it", planned.GroupId)
		}
		for index, nodeID := range planned.Voters {
			isNew := !slices.Contains(group.Voters, nodeID)
			if slices.Contains(planned.Voters[:index], nodeID) || (isNew && FindNode(next.Nodes, nodeID).GetState() != Active) {
				return apierror.NewDetail(apierror.InvalidArgument,
					"group %d has voters %v in the plan, and node %d is repeated or not active", planned.GroupId, planned.Voters, nodeID)
			}
			if isNew {
				group.MoveVersion, group.Incoming = next.Version+1, nodeID
			}
		}
		group.Leaving = slices.DeleteFunc(ListHosts(group), func(nodeID uint64) bool { return slices.Contains(planned.Voters, nodeID) })
		group.Voters = slices.Clone(planned.Voters)
	}
	// The replacement of a dead node starts a rebalancing with a plan. Before cluster version 4, every plan came during one.
	next.Rebalancing = len(plan.GetGroups()) > 0 || slices.ContainsFunc(next.Groups, IsMoving)
	for _, set := range plan.GetReplicaSets() {
		if slices.ContainsFunc(set.NodeIds, func(nodeID uint64) bool { return FindNode(next.Nodes, nodeID) == nil }) ||
			slices.ContainsFunc(set.GroupIds, func(groupID uint32) bool { return FindGroup(next, groupID) == nil }) {
			return apierror.NewDetail(apierror.InvalidArgument, "a replica set has nodes %v and groups %v, of which one does not exist", set.NodeIds, set.GroupIds)
		}
		next.ReplicaSets, next.Rebalancing = plan.ReplicaSets, true
	}
	return nil
}

func finishRemovals(next *statev1.Placement) {
	isHost := map[uint64]bool{}
	for _, group := range next.Groups {
		for _, nodeID := range ListHosts(group) {
			isHost[nodeID] = true
		}
	}
	for _, node := range next.Nodes {
		if node.State == Removing && !isHost[node.Id] {
			node.State = Removed
		}
	}
}
