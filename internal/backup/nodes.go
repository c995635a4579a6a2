package backup

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// selectRestoredNodes returns settings, unless its ledger.nodes does not show that a node of the lost cluster was replaced:
// it lists that node, or has the replacement as a standby. The result then has the members of lostNodes instead.
func selectRestoredNodes(settings *config.Ledger, lostNodes []*pomonav1.LedgerNode) (*config.Ledger, error) {
	var members []config.LedgerNode
	var listsRemovedNode, hasStandbyMember, omitsMember bool
	for _, lost := range lostNodes {
		listed, hasID := settings.FindNode(lost.Id)
		isListed := hasID && listed.Address == lost.Address
		if lost.State == pomonav1.NodeState_NODE_STATE_ACTIVE || lost.State == pomonav1.NodeState_NODE_STATE_DRAINING {
			members = append(members, config.LedgerNode{ID: lost.Id, Address: cmp.Or(listed.Address, lost.Address), Zone: lost.Zone})
			hasStandbyMember, omitsMember = hasStandbyMember || isListed && listed.IsStandby, omitsMember || !hasID
		} else if isListed && !listed.IsStandby {
			listsRemovedNode = true
		}
	}
	isOutdated := listsRemovedNode || hasStandbyMember && len(members) < len(lostNodes)
	// An operator who has edited the list for new machines has also stated the nodes. One who has left every member, and a removed
	// node at its address, has only overridden an address.
	isEdited := slices.ContainsFunc(settings.ListInitialNodes(), func(listed config.LedgerNode) bool {
		return !slices.ContainsFunc(lostNodes, func(lost *pomonav1.LedgerNode) bool {
			return lost.Id == listed.ID && (lost.Address == listed.Address || listsRemovedNode && !omitsMember)
		})
	})
	if !isOutdated || isEdited {
		if listed, _ := settings.FindNode(settings.NodeID); listed.IsStandby {
			return nil, fmt.Errorf("node %d is a standby in ledger.nodes: delete its standby key in every node's file to restore it, "+
				"or start it empty after the restore, and run 'pomona node add'", settings.NodeID)
		}
		return settings, nil
	}
	restored := *settings
	restored.Nodes, restored.Placement = members, nil
	if _, isMember := restored.FindNode(settings.NodeID); !isMember {
		return nil, fmt.Errorf("node %d was not a member of the lost cluster, whose nodes are restored: %v. "+
			"Give it a new ID, and add it afterwards with 'pomona node add'", settings.NodeID, members)
	}
	slog.Warn("ledger.nodes does not show the removal of a node, so the lost cluster's members are restored instead", "nodes", members)
	return &restored, nil
}

// AppendRemovedNodes appends to nodes those of earlierNodes that are removed, and that nodes lacks.
func AppendRemovedNodes(nodes, earlierNodes []*pomonav1.LedgerNode) []*pomonav1.LedgerNode {
	for _, node := range earlierNodes {
		if node.State == placement.Removed && !slices.ContainsFunc(nodes, func(other *pomonav1.LedgerNode) bool { return other.Id == node.Id }) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
