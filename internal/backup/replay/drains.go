package replay

import (
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
)

// completeDrains marks the draining nodes of lost as removed if the active ones suffice for every group, because the automatic
// replacement of a dead node only drains it.
func completeDrains(lost *statev1.Placement) {
	activeCount := 0
	for _, node := range lost.Nodes {
		if node.State == placement.Active {
			activeCount++
		}
	}
	isShort := slices.ContainsFunc(lost.Groups, func(group *statev1.GroupPlacement) bool { return len(group.Voters) > activeCount })
	for _, node := range lost.Nodes {
		if node.State == placement.Draining && !isShort {
			node.State = placement.Removed
		}
	}
}
