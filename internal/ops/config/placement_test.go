package config

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

func TestDefaultPlacementOfFewGroupsUsesEveryNode(t *testing.T) {
	checkDefaultPlacement(t, 3, 4, Ledger{ShardCount: 1, DecisionGroupCount: 1, ReplicaCount: 5})
}

func TestDefaultPlacementBalancesNodesThatNoSingleMoveCan(t *testing.T) {
	checkDefaultPlacement(t, 3, 3, Ledger{ShardCount: 40, DecisionGroupCount: 8, ReplicaCount: 4})
	checkDefaultPlacement(t, 4, 3, Ledger{ShardCount: 7, DecisionGroupCount: 4, ReplicaCount: 5})
	checkDefaultPlacement(t, 4, 4, Ledger{ShardCount: 4, DecisionGroupCount: 8, ReplicaCount: 5})
}

// checkDefaultPlacement adds the nodes to ledger, and requires even replica counts in each group's zones and on the nodes.
func checkDefaultPlacement(t *testing.T, zoneCount, nodesPerZone int, ledger Ledger) {
	t.Helper()
	replicaCounts := map[uint64]int{}
	for index := range zoneCount * nodesPerZone {
		ledger.Nodes = append(ledger.Nodes, LedgerNode{ID: uint64(index + 1), Address: fmt.Sprintf("a:%d", index+1), Zone: fmt.Sprint(index % zoneCount)})
		replicaCounts[uint64(index+1)] = 0
	}
	ledger.NodeID, ledger.Placement = 1, new(ledger.GetInitialPlacement())
	if err := ledger.Validate(); err != nil {
		t.Fatal(err)
	}
	for _, nodeIDs := range slices.Concat(ledger.Placement.Shards, ledger.Placement.DecisionGroups, [][]uint64{ledger.Placement.Catalog}) {
		zoneCounts := make([]int, zoneCount)
		for _, nodeID := range nodeIDs {
			zoneCounts[int(nodeID-1)%zoneCount]++
			replicaCounts[nodeID]++
		}
		if slices.Max(zoneCounts)-slices.Min(zoneCounts) > 1 {
			t.Errorf("group %v has %v replicas by zone, expected them to differ by at most 1", nodeIDs, zoneCounts)
		}
	}
	if counts := slices.Collect(maps.Values(replicaCounts)); slices.Max(counts)-slices.Min(counts) > 1 {
		t.Errorf("replica counts are %v, expected them to differ by at most 1", replicaCounts)
	}
}
