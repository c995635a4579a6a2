package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

var consortiumLayout = sharding.Layout{ShardCount: 16, DecisionGroupCount: 4}

// planSets applies the replica sets if they must change, as the catalog's leader does before each plan.
func (model *model) planSets(outages Outages) {
	sets := PlanReplicaSets(model.current, outages)
	if sets == nil || !model.current.Rebalancing {
		return
	}
	plan := &statev1.ApplyPlan{BaseVersion: model.current.Version, ReplicaSets: sets}
	if err := model.applyCommand(&statev1.CatalogCommand{Operation: &statev1.CatalogCommand_ApplyPlan{ApplyPlan: plan}}); err != nil {
		model.t.Fatalf("the sets were rejected: %v", err)
	}
	if again := PlanReplicaSets(model.current, outages); again != nil {
		model.t.Fatalf("the sets %v became %v, expected no further change", sets, again)
	}
}

func (model *model) changeNodes(request *statev1.UpdateNodes) {
	if model.updateNodes(request) == nil {
		model.planSets(Outages{})
		model.rebalance()
	}
}

func (model *model) addGroups(groupCount int) {
	command := &statev1.AddDecisionGroups{BaseVersion: model.current.Version, Groups: PlaceAddedGroups(model.current, groupCount)}
	next, err := ApplyCommand(model.current, &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_AddDecisionGroups{AddDecisionGroups: command}})
	if err != nil {
		model.t.Fatalf("the groups were rejected: %v", err)
	}
	model.current = next
	for _, group := range command.Groups {
		model.finishMove(group)
	}
	model.applyCommand(&statev1.CatalogCommand{Operation: &statev1.CatalogCommand_FinishGrowth{FinishGrowth: uint32(groupCount)}})
	model.planSets(Outages{})
	model.rebalance()
}

// countMaxPeers returns the most nodes with which any node shares a group.
func (model *model) countMaxPeers() (maxCount int) {
	for _, node := range model.current.Nodes {
		isPeer := map[uint64]bool{}
		for _, group := range model.current.Groups {
			for _, nodeID := range group.Voters {
				isPeer[nodeID] = isPeer[nodeID] || nodeID != node.Id && slices.Contains(group.Voters, node.Id)
			}
		}
		maps.DeleteFunc(isPeer, func(_ uint64, isShared bool) bool { return !isShared })
		maxCount = max(maxCount, len(isPeer))
	}
	return maxCount
}

// countLeaders returns the nodes that lead a group at a spread level.
func (model *model) countLeaders(level int) int {
	isLeader := map[uint64]bool{}
	for _, group := range model.current.Groups {
		isLeader[RankLeaders(model.current, group)[level][0]] = true
	}
	return len(isLeader)
}

func TestDoublingKeepsEachNodesPeersAndSpreadsLeaders(t *testing.T) {
	for _, zoneCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(zoneCount, " zones"), func(t *testing.T) {
			model := newModel(t, 5, zoneCount, 5, consortiumLayout)
			for _, nodeCount := range []int{10, 20, 40} {
				model.moveCount = 0
				model.changeNodes(&statev1.UpdateNodes{AddedNodes: model.makeNodes(nodeCount / 2)})
				if maxMoveCount := 5 * (len(model.current.Groups)/2 + nodeCount/10); model.moveCount > maxMoveCount {
					t.Errorf("%d nodes took %d moves, expected at most %d", nodeCount, model.moveCount, maxMoveCount)
				}
				model.addGroups(nodeCount * 4 / 5)
				model.checkBalanced()
				if peerCount, gatheredCount, spreadCount := model.countMaxPeers(), model.countLeaders(0), model.countLeaders(2); peerCount != 4 ||
					gatheredCount != nodeCount/5 || spreadCount != nodeCount {
					t.Errorf("%d nodes have up to %d peers, and %d or %d leaders, expected 4 peers, and %d or %[1]d leaders",
						nodeCount, peerCount, gatheredCount, spreadCount, nodeCount/5)
				}
			}
		})
	}
}

func TestLossOfOneNodeMovesOnlyItsReplicas(t *testing.T) {
	model := newModel(t, 5, 1, 5, consortiumLayout)
	model.changeNodes(&statev1.UpdateNodes{AddedNodes: model.makeNodes(15)})
	model.moveCount = 0
	model.changeNodes(&statev1.UpdateNodes{RemovedNodeIds: []uint64{7}})
	// Its set has a quarter of the 21 groups, and passes one of them on.
	if model.moveCount > 6+5 {
		t.Errorf("the removal took %d moves, expected at most 11", model.moveCount)
	}
	model.changeNodes(&statev1.UpdateNodes{AddedNodes: model.makeNodes(1)})
	if peerCount := model.countMaxPeers(); peerCount != 4 {
		t.Errorf("a node has %d peers after the replacement, expected 4", peerCount)
	}
}

func TestReplicaSetsKeepTheZoneRulesAfterAnyInterleaving(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicaCount := rapid.SampledFrom([]int{1, 3, 5}).Draw(t, "replicaCount")
		model := newModel(t, rapid.IntRange(replicaCount, 16).Draw(t, "nodeCount"), rapid.IntRange(1, 6).Draw(t, "zoneCount"), replicaCount, drawLayout(t))
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				model.updateNodes(&statev1.UpdateNodes{AddedNodes: model.makeNodes(rapid.IntRange(1, 5).Draw(t, "addedCount"))})
			},
			"remove": func(t *rapid.T) {
				model.updateNodes(&statev1.UpdateNodes{RemovedNodeIds: []uint64{rapid.SampledFrom(model.current.Nodes).Draw(t, "node").Id}})
			},
			"plan": func(*rapid.T) {
				model.planSets(Outages{})
				model.planMoves()
			},
			"finish": func(t *rapid.T) { model.finishMove(rapid.SampledFrom(model.current.Groups).Draw(t, "group")) },
		})
		model.changeNodes(&statev1.UpdateNodes{AddedNodes: model.makeNodes(1)})
		model.checkZones()
		sizes, nodeCount := []int{}, len(listActiveNodes(model.current))
		for _, set := range model.current.ReplicaSets {
			sizes = append(sizes, len(set.NodeIds))
		}
		if slices.Max(sizes) >= 2*replicaCount || slices.Min(sizes) < replicaCount-1 || len(sizes) < nodeCount/replicaCount {
			t.Fatalf("%d nodes are in sets of %v, expected %d to %d in each", nodeCount, sizes, replicaCount-1, 2*replicaCount-1)
		}
		if model.zoneCount == 1 && slices.Min(sizes) >= replicaCount && model.countMaxPeers() >= slices.Max(sizes) {
			t.Fatalf("a node has %d peers, expected fewer than the %d nodes of the largest set", model.countMaxPeers(), slices.Max(sizes))
		}
	})
}

func TestNewLedgerStartsInItsSets(t *testing.T) {
	model := newModel(t, 20, 3, 5, consortiumLayout)
	if ArrangeInSets(model.current); model.countMaxPeers() != 4 {
		t.Errorf("a node has %d peers, expected 4", model.countMaxPeers())
	}
	model.checkBalanced()
}

func TestLossOfASiteKeepsTheSets(t *testing.T) {
	model := newModel(t, 5, 3, 5, consortiumLayout)
	model.changeNodes(&statev1.UpdateNodes{AddedNodes: model.makeNodes(15)})
	// A removal would otherwise dissolve a set.
	model.updateNodes(&statev1.UpdateNodes{RemovedNodeIds: []uint64{3, 6}})
	if sets := PlanReplicaSets(model.current, Outages{DeadIDs: []uint64{3, 6, 9, 12, 15, 18}}); sets != nil {
		t.Errorf("the sets became %v, expected no change while active nodes are dead", sets)
	}
}
