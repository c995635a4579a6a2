package health

import (
	"fmt"
	"slices"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// addOutages says what the operator can do about each ledger node that does not answer.
func (report *Report) addOutages() {
	var blockingIDs, lostIDs []uint64
	for _, group := range report.Groups {
		if group.LeaderNodeID != 0 {
			continue
		}
		if unreachableIDs := group.listUnreachableNodes(); 2*len(unreachableIDs) >= len(group.Replicas) {
			lostIDs = append(lostIDs, unreachableIDs...)
		} else {
			blockingIDs = append(blockingIDs, slices.DeleteFunc(unreachableIDs, func(nodeID uint64) bool { return !group.isBlockedBy(nodeID) })...)
		}
	}
	for _, node := range report.Nodes {
		switch {
		case node.IsExcused:
			blockingIDs = slices.DeleteFunc(blockingIDs, func(nodeID uint64) bool { return nodeID == node.ID })
			report.addWarning("Ledger node %d is excused, and must never run again: see 'pomona node replace' and 'pomona node remove'.", node.ID)
		case node.IsReachable:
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
	if len(lostIDs) > 0 {
		report.addProblem("a group has no majority without the ledger nodes %s: start them, or run 'pomona restore' if their disks are lost",
			formatNodeIDs(lostIDs))
	} else if len(blockingIDs) > 0 {
		report.addProblem("a group waits for the ledger nodes %s, which may have its latest commands: start them, "+
			"or if they will never run again, run 'pomona node excuse %[1]s --fenced'", formatNodeIDs(blockingIDs))
	}
}

// addGroupAddition adds only a warning, because the earlier groups serve every name until the added ones exist.
func (report *Report) addGroupAddition(addition *pomonav1.GroupAddition) {
	report.FinalGroupCount = addition.GetDecisionGroupCount()
	if nodeIDs := addition.GetAwaitedNodeIds(); len(nodeIDs) > 0 {
		report.addWarning("The added decision groups wait for the ledger nodes %s: start them, "+
			"or if they will never run again, run 'pomona node excuse %[1]s --fenced'.", formatNodeIDs(nodeIDs))
	}
}

func formatNodeIDs(nodeIDs []uint64) string {
	return strings.Trim(fmt.Sprint(slices.Compact(slices.Sorted(slices.Values(nodeIDs)))), "[]")
}

func (group *Group) listUnreachableNodes() (nodeIDs []uint64) {
	for _, replica := range group.Replicas {
		if !replica.IsReachable {
			nodeIDs = append(nodeIDs, replica.NodeID)
		}
	}
	return nodeIDs
}

// isBlockedBy reports whether a replica awaits the unreachable node, or needs it to readmit an absent voter.
func (group *Group) isBlockedBy(nodeID uint64) bool {
	return slices.ContainsFunc(group.Replicas, func(replica Replica) bool {
		return slices.Contains(replica.AwaitedNodeIDs, nodeID) || len(replica.AbsentNodeIDs) > 0 && !slices.Contains(replica.AbsentNodeIDs, nodeID)
	})
}
