package backup

import (
	"fmt"
	"log/slog"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// selectRestoredNodes returns settings, unless its ledger.nodes is that of the lost cluster before a node was replaced.
// Nobody updates that list, so the result then has the members of lostNodes instead.
func selectRestoredNodes(settings *config.Ledger, lostNodes []*pomonav1.LedgerNode) (*config.Ledger, error) {
	var members []config.LedgerNode
	isOutdated := false
	for _, lost := range lostNodes {
		listed, isListed := settings.FindNode(lost.Id)
		if lost.State == pomonav1.NodeState_NODE_STATE_ACTIVE || lost.State == pomonav1.NodeState_NODE_STATE_DRAINING {
			members = append(members, config.LedgerNode{ID: lost.Id, Address: lost.Address, Zone: lost.Zone})
		} else if isListed && !listed.IsStandby && listed.Address == lost.Address {
			isOutdated = true
		}
	}
	// An operator who has edited the list for new machines has also stated the nodes.
	isEdited := slices.ContainsFunc(settings.ListInitialNodes(), func(listed config.LedgerNode) bool {
		return !slices.ContainsFunc(lostNodes, func(lost *pomonav1.LedgerNode) bool {
			return lost.Id == listed.ID && lost.Address == listed.Address
		})
	})
	if !isOutdated || isEdited {
		return settings, nil
	}
	restored := *settings
	restored.Nodes, restored.Placement = members, nil
	if _, isMember := restored.FindNode(settings.NodeID); !isMember {
		return nil, fmt.Errorf("node %d was not a member of the lost cluster, whose nodes are restored: %v. "+
			"Give it a new ID, and add it afterwards with 'pomona node add'", settings.NodeID, members)
	}
	slog.Warn("ledger.nodes lists a removed node, so the lost cluster's members are restored instead", "nodes", members)
	return &restored, nil
}
