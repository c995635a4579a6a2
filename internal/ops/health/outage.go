package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
)

// minStallDelay is the write delay from which a replica, or a group whose majority has it, counts as stalled.
const minStallDelay = 8 * time.Second

// IsStalled takes the write delay of a replica, or the commit delay of a group.
func IsStalled(delayMs uint64) bool { return delayMs >= uint64(minStallDelay.Milliseconds()) }

// addOutages says what the operator can do about each ledger node that does not answer. A node that is cut off runs, and
// so is no reason for a restore or an excuse.
func (report *Report) addOutages() {
	var blockingIDs, lostIDs, cutOffIDs []uint64
	for _, node := range report.Nodes {
		if node.IsCutOff && !node.IsExcused {
			cutOffIDs = append(cutOffIDs, node.ID)
		}
	}
	isPartitioned := false
	for _, group := range report.Groups {
		if group.LeaderNodeID != 0 {
			continue
		}
		isCutOff := func(replica Replica) bool { return slices.Contains(cutOffIDs, replica.NodeID) }
		isDown := func(replica Replica) bool { return !replica.IsReachable && !isCutOff(replica) }
		if downIDs := group.listNodes(isDown); !group.keepsMajority(isDown) {
			lostIDs = append(lostIDs, downIDs...)
		} else if slices.ContainsFunc(group.Replicas, isCutOff) {
			isPartitioned = true
		} else {
			blockingIDs = append(blockingIDs, group.listBlockingNodes(downIDs)...)
		}
	}
	for _, node := range report.Nodes {
		switch {
		case node.IsExcused:
			blockingIDs = slices.DeleteFunc(blockingIDs, func(nodeID uint64) bool { return nodeID == node.ID })
			report.addWarning("Ledger node %d is excused, and must never run again: see 'pomona node replace' and 'pomona node remove'.", node.ID)
		case node.IsReachable:
		case node.IsCutOff:
			report.addWarning("Ledger node %d at %s runs, but is cut off from other nodes: check the network, and read its log.",
				node.ID, node.Address)
		case slices.Contains(blockingIDs, node.ID) || slices.Contains(lostIDs, node.ID):
			// No replica can move without a quorum.
			report.addWarning("Ledger node %d at %s is unreachable.", node.ID, node.Address)
		case node.ReplicaCount > 0:
			report.addWarning("Ledger node %d at %s is unreachable: start it, or see 'pomona node replace'.", node.ID, node.Address)
		case node.State == "draining":
			report.addWarning("Ledger node %d at %s is unreachable and has no replica: start it and run 'pomona node add', "+
				"or run 'pomona node remove %[1]d'.", node.ID, node.Address)
		}
	}
	if isPartitioned {
		report.addProblem("a group waits for the ledger nodes %s, which run but are cut off: repair the network", formatNodeIDs(cutOffIDs))
	}
	if len(lostIDs) > 0 {
		report.addProblem("a group has no majority without the ledger nodes %s: start them, or run 'pomona restore' if their disks are lost",
			formatNodeIDs(lostIDs))
	} else if len(blockingIDs) > 0 {
		report.addProblem("a group waits for the ledger nodes %s, which may have its latest commands: start them, "+
			"or if they will never run again, run 'pomona node excuse %[1]s --fenced'", formatNodeIDs(blockingIDs))
	}
}

// addStalledNodes names the running nodes on which a quorum cannot depend, while the others may still commit.
func (report *Report) addStalledNodes() {
	var nodeIDs []uint64
	for _, group := range report.Groups {
		nodeIDs = append(nodeIDs, group.listNodes(func(replica Replica) bool {
			return replica.IsReachable && !replica.IsRecovering && IsStalled(replica.WriteDelayMs)
		})...)
	}
	for _, nodeID := range slices.Compact(slices.Sorted(slices.Values(nodeIDs))) {
		report.addWarning("Ledger node %d answers, but has not stored an entry for over %v: check its disk and its links, "+
			"and stop it if its disk has failed.", nodeID, minStallDelay)
	}
}

// addGroupAddition adds only a warning, because the earlier groups serve every name until the added ones exist.
func (report *Report) addGroupAddition(addition *pomonav1.GroupAddition) {
	report.FinalGroupCount = addition.GetDecisionGroupCount()
	nodeIDs := slices.DeleteFunc(slices.Clone(addition.GetAwaitedNodeIds()), func(nodeID uint64) bool {
		return slices.ContainsFunc(report.Nodes, func(node Node) bool { return node.ID == nodeID && node.IsCutOff })
	})
	if len(nodeIDs) > 0 {
		report.addWarning("The added decision groups wait for the ledger nodes %s: start them, "+
			"or if they will never run again, run 'pomona node excuse %[1]s --fenced'.", formatNodeIDs(nodeIDs))
	}
}

func formatNodeIDs(nodeIDs []uint64) string {
	return strings.Trim(fmt.Sprint(slices.Compact(slices.Sorted(slices.Values(nodeIDs)))), "[]")
}

func (group *Group) listNodes(isSelected func(Replica) bool) (nodeIDs []uint64) {
	for _, replica := range group.Replicas {
		if isSelected(replica) {
			nodeIDs = append(nodeIDs, replica.NodeID)
		}
	}
	return nodeIDs
}

// keepsMajority is [placement.KeepsMajority], which also guards the excuse that the report may advise.
func (group *Group) keepsMajority(isLost func(Replica) bool) bool {
	placed := &statev1.GroupPlacement{
		Voters:  group.listNodes(func(replica Replica) bool { return !replica.IsLeaving }),
		Leaving: group.listNodes(func(replica Replica) bool { return replica.IsLeaving }),
	}
	lostIDs := group.listNodes(isLost)
	return placement.KeepsMajority(placed, func(nodeID uint64) bool { return slices.Contains(lostIDs, nodeID) })
}

// listBlockingNodes returns those of downIDs that the group waits for, or would after their excuse.
func (group *Group) listBlockingNodes(downIDs []uint64) (nodeIDs []uint64) {
	isRecovering := slices.ContainsFunc(group.Replicas, func(replica Replica) bool { return len(replica.AwaitedNodeIDs) > 0 })
	for _, replica := range group.Replicas {
		isAbsent := func(nodeID uint64) bool { return slices.Contains(replica.AbsentNodeIDs, nodeID) }
		// The group then needs an absent voter. An excuse makes all of those count, so a recovery awaits them too.
		lacksPresentMajority := !group.keepsMajority(func(other Replica) bool { return !other.IsReachable || isAbsent(other.NodeID) })
		for _, nodeID := range downIDs {
			if slices.Contains(replica.AwaitedNodeIDs, nodeID) || lacksPresentMajority && (isRecovering || !isAbsent(nodeID)) {
				nodeIDs = append(nodeIDs, nodeID)
			}
		}
	}
	return nodeIDs
}
