package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// model applies commands as the catalog does, and counts the moves.
type model struct {
	t         rapid.TB
	current   *statev1.Placement
	zoneCount int
	moveCount int
}

// newModel returns a balanced cluster.
func newModel(t rapid.TB, nodeCount, zoneCount, replicaCount int, layout sharding.Layout) *model {
	model := &model{t: t, current: &statev1.Placement{Version: 1, Rebalancing: true}, zoneCount: zoneCount}
	for range nodeCount {
		model.current.Nodes = append(model.current.Nodes, model.makeNodes(1)...)
	}
	for index, id := range layout.ListGroups() {
		group := &statev1.GroupPlacement{GroupId: uint32(id)}
		for offset := range replicaCount {
			group.Voters = append(group.Voters, uint64((index*replicaCount+offset)%nodeCount+1))
		}
		model.current.Groups = append(model.current.Groups, group)
	}
	model.rebalance()
	model.moveCount = 0
	return model
}

func (model *model) makeNodes(count int) (nodes []*pomonav1.LedgerNode) {
	for offset := range count {
		id := len(model.current.Nodes) + offset + 1
		nodes = append(
			nodes,
			&pomonav1.LedgerNode{
				Id:      uint64(id),
				Address: fmt.Sprintf("node%d:1", id),
				Zone:    fmt.Sprint("zone", id%model.zoneCount),
				State:   Active,
			},
		)
	}
	return nodes
}

func (model *model) applyCommand(command *statev1.CatalogCommand) *pomonav1.Error {
	before := proto.CloneOf(model.current)
	next, err := ApplyCommand(model.current, command)
	if !proto.Equal(before, model.current) {
		model.t.Fatalf("command %v modified its input", command)
	}
	if err != nil {
		return err
	}
	incomingCounts := map[uint64]int{}
	for index, group := range next.Groups {
		previous, hosts := before.Groups[index], ListHosts(group)
		if len(group.Voters) != len(previous.Voters) || len(slices.Compact(slices.Sorted(slices.Values(hosts)))) != len(hosts) {
			model.t.Fatalf("group %v became %v, expected as many voters and no repeated node", previous, group)
		}
		for _, nodeID := range ListHosts(previous) {
			if command.GetFinishMove() == nil && !slices.Contains(hosts, nodeID) {
				model.t.Fatalf("group %v became %v, and lost node %d before its move finished", previous, group, nodeID)
			}
		}
		if slices.ContainsFunc(hosts, func(nodeID uint64) bool { return FindNode(next.Nodes, nodeID).State == Removed }) {
			model.t.Fatalf("group %v is on a removed node", group)
		}
		if group.MoveVersion != previous.MoveVersion {
			model.moveCount++
		}
		if IsMoving(group) {
			if incomingCounts[group.Incoming]++; incomingCounts[group.Incoming] > MaxMovesPerNode {
				model.t.Fatalf("node %d copies more than %d groups", group.Incoming, MaxMovesPerNode)
			}
		}
	}
	model.current = next
	return nil
}

func (model *model) updateNodes(request *statev1.UpdateNodes) *pomonav1.Error {
	if request.BaseVersion == 0 {
		request.BaseVersion = model.current.Version
	}
	return model.applyCommand(&statev1.CatalogCommand{Operation: &statev1.CatalogCommand_UpdateNodes{UpdateNodes: request}})
}

func (model *model) applyPlan(baseVersion uint64, groups []*statev1.GroupPlacement) *pomonav1.Error {
	return model.applyCommand(
		&statev1.CatalogCommand{
			Operation: &statev1.CatalogCommand_ApplyPlan{ApplyPlan: &statev1.ApplyPlan{BaseVersion: baseVersion, Groups: groups}},
		},
	)
}

func (model *model) planMoves() {
	if err := model.applyPlan(model.current.Version, PlanMoves(model.current, Outages{})); err != nil {
		model.t.Fatalf("the plan was rejected: %v", err)
	}
}

func (model *model) finishMove(group *statev1.GroupPlacement) {
	model.applyCommand(
		&statev1.CatalogCommand{
			Operation: &statev1.CatalogCommand_FinishMove{
				FinishMove: &statev1.FinishMove{GroupId: group.GroupId, MoveVersion: group.MoveVersion},
			},
		},
	)
}

func (model *model) rebalance() {
	for planCount := 0; model.current.Rebalancing; planCount++ {
		if planCount == 1000 {
			model.t.Fatalf("still rebalancing after %d plans: %v", planCount, model.current)
		}
		model.planMoves()
		for _, group := range model.current.Groups {
			if IsMoving(group) {
				model.finishMove(group)
			}
		}
	}
}

// checkZones checks that no group could use its zones more evenly, and returns each node's count of replicas.
func (model *model) checkZones() (replicaCounts map[uint64]int) {
	replicaCounts = map[uint64]int{}
	for _, group := range model.current.Groups {
		zoneCounts := map[string]int{}
		for _, nodeID := range group.Voters {
			node := FindNode(model.current.Nodes, nodeID)
			if node.State != Active {
				model.t.Fatalf("group %v is on node %v", group, node)
			}
			zoneCounts[node.Zone]++
			replicaCounts[nodeID]++
		}
		for _, node := range listActiveNodes(model.current) {
			if !slices.Contains(group.Voters, node.Id) && zoneCounts[node.Zone]+1 < slices.Max(slices.Collect(maps.Values(zoneCounts))) {
				model.t.Fatalf("group %v has replicas by zone %v, although node %v is free", group, zoneCounts, node)
			}
		}
	}
	return replicaCounts
}

// checkBalanced also checks that the nodes of a zone have nearly equal replica counts.
func (model *model) checkBalanced() {
	replicaCounts := model.checkZones()
	for _, node := range model.current.Nodes {
		if node.State == Removing {
			model.t.Fatalf("node %d was not removed", node.Id)
		}
		for _, other := range listActiveNodes(model.current) {
			if node.Zone == other.Zone && replicaCounts[node.Id] > replicaCounts[other.Id]+1 {
				model.t.Fatalf("nodes %d and %d of one zone have %d and %d replicas",
					node.Id, other.Id, replicaCounts[node.Id], replicaCounts[other.Id])
			}
		}
	}
}

func drawLayout(t *rapid.T) sharding.Layout {
	return sharding.Layout{
		ShardCount:         rapid.IntRange(1, 24).Draw(t, "shardCount"),
		DecisionGroupCount: rapid.IntRange(1, 8).Draw(t, "decisionGroupCount"),
	}
}

func TestRebalancingEndsBalancedAfterAnyInterleaving(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicaCount := rapid.SampledFrom([]int{1, 3, 5}).Draw(t, "replicaCount")
		model := newModel(t, rapid.IntRange(replicaCount, 12).Draw(t, "nodeCount"), rapid.IntRange(1, 6).Draw(t, "zoneCount"), replicaCount,
			drawLayout(t))
		drawNode := func(t *rapid.T) *pomonav1.LedgerNode { return rapid.SampledFrom(model.current.Nodes).Draw(t, "node") }
		t.Repeat(map[string]func(*rapid.T){
			"add": func(*rapid.T) { model.updateNodes(&statev1.UpdateNodes{AddedNodes: model.makeNodes(1)}) },
			"reactivate": func(t *rapid.T) {
				model.updateNodes(&statev1.UpdateNodes{AddedNodes: []*pomonav1.LedgerNode{drawNode(t)}})
			},
			"drain": func(t *rapid.T) {
				model.updateNodes(&statev1.UpdateNodes{DrainedNodeIds: []uint64{drawNode(t).Id}})
			},
			"remove": func(t *rapid.T) {
				model.updateNodes(&statev1.UpdateNodes{RemovedNodeIds: []uint64{drawNode(t).Id}})
			},
			"plan":   func(*rapid.T) { model.planMoves() },
			"finish": func(t *rapid.T) { model.finishMove(rapid.SampledFrom(model.current.Groups).Draw(t, "group")) },
		})
		model.rebalance()
		model.checkBalanced()
	})
}

func TestDoublingAndReplacingMoveLittle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicaCount := rapid.SampledFrom([]int{3, 5}).Draw(t, "replicaCount")
		nodeCount := replicaCount * rapid.IntRange(1, 3).Draw(t, "nodesPerZone")
		model := newModel(t, nodeCount, rapid.SampledFrom([]int{1, replicaCount}).Draw(t, "zoneCount"), replicaCount, drawLayout(t))
		added := model.makeNodes(nodeCount)
		request := &statev1.UpdateNodes{AddedNodes: added}
		if rapid.Bool().Draw(t, "isReplacement") {
			added[0].Zone = ""
			request = &statev1.UpdateNodes{
				AddedNodes:     added[:1],
				RemovedNodeIds: []uint64{rapid.Uint64Range(1, uint64(nodeCount)).Draw(t, "removedID")},
			}
		}
		if err := model.updateNodes(request); err != nil {
			t.Fatal(err)
		}
		model.rebalance()
		model.checkBalanced()
		// Each replica on a new node took a move, so no plan can make fewer.
		minMoveCount := 0
		for _, group := range model.current.Groups {
			minMoveCount += len(slices.DeleteFunc(slices.Clone(group.Voters),
				func(nodeID uint64) bool { return nodeID <= uint64(nodeCount) }))
		}
		if model.moveCount > minMoveCount+minMoveCount/4+2 {
			t.Fatalf("made %d moves, expected about %d", model.moveCount, minMoveCount)
		}
	})
}

// A move to the unreachable node never finishes. The planner learns of that node after its first plan.
func TestRemovalFinishesWhileAnotherNodeIsUnreachable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodeCount := rapid.IntRange(5, 9).Draw(t, "nodeCount")
		model := newModel(t, nodeCount, rapid.IntRange(1, 4).Draw(t, "zoneCount"), 3, sharding.Layout{ShardCount: 12, DecisionGroupCount: 4})
		unreachableID := rapid.Uint64Range(2, uint64(nodeCount)).Draw(t, "unreachableID")
		model.updateNodes(&statev1.UpdateNodes{RemovedNodeIds: []uint64{1}})
		model.planMoves()
		for planCount := 0; model.current.Rebalancing; planCount++ {
			if err := model.applyPlan(model.current.Version, PlanMoves(model.current, Outages{UnreachableIDs: []uint64{unreachableID}})); err != nil || planCount == 100 {
				t.Fatalf("plan %d returned %v for the placement %v", planCount, err, model.current)
			}
			for _, group := range model.current.Groups {
				if IsMoving(group) && group.Incoming != unreachableID {
					model.finishMove(group)
				}
			}
		}
		if state := model.current.Nodes[0].State; state != Removed {
			t.Fatalf("node 1 is %v, expected %v", state, Removed)
		}
	})
}

func TestUnreachableNodeIsAwaitedIfNoOtherCanTakeReplica(t *testing.T) {
	model := newModel(t, 4, 1, 3, sharding.Layout{ShardCount: 2, DecisionGroupCount: 1})
	model.updateNodes(&statev1.UpdateNodes{RemovedNodeIds: []uint64{1}})
	for range 3 {
		model.applyPlan(model.current.Version, PlanMoves(model.current, Outages{UnreachableIDs: []uint64{4}}))
	}
	for _, group := range model.current.Groups {
		if !slices.Contains(group.Voters, 4) || !model.current.Rebalancing {
			t.Errorf("group is %v and rebalancing is %t, expected a move to node 4", group, model.current.Rebalancing)
		}
	}
}

func TestDoublingBalancesLeaders(t *testing.T) {
	model := newModel(t, 5, 5, 5, sharding.Layout{ShardCount: 40, DecisionGroupCount: 10})
	model.updateNodes(&statev1.UpdateNodes{AddedNodes: model.makeNodes(5)})
	model.rebalance()
	leaderCounts := make([]int, 10)
	for _, group := range model.current.Groups {
		leaderCounts[group.Voters[0]-1]++
	}
	t.Logf("%d moves, and leaders %v", model.moveCount, leaderCounts)
	if slices.Min(leaderCounts) < 4 || slices.Max(leaderCounts) > 6 {
		t.Errorf("the nodes lead %v groups, expected 4 to 6 each", leaderCounts)
	}
}

func TestOutdatedCommandsChangeNothing(t *testing.T) {
	model := newModel(t, 3, 1, 3, sharding.Layout{ShardCount: 1, DecisionGroupCount: 1})
	model.updateNodes(&statev1.UpdateNodes{AddedNodes: model.makeNodes(1), RemovedNodeIds: []uint64{3}})
	if err := model.applyPlan(model.current.Version-1, PlanMoves(model.current, Outages{})); err.GetReason() != apierror.Stale {
		t.Errorf("a plan for an earlier version returned %v, expected a stale error", err)
	}
	model.planMoves()
	outdated := model.current.Groups[0]
	model.updateNodes(&statev1.UpdateNodes{AddedNodes: model.makeNodes(1), RemovedNodeIds: []uint64{4}})
	model.planMoves()
	model.finishMove(outdated)
	if group := model.current.Groups[0]; !slices.Equal(group.Leaving, []uint64{4, 3}) || group.Incoming != 5 {
		t.Errorf("group is %v, expected nodes 4 and 3 leaving and node 5 incoming", group)
	}
}

func TestUpdateNodesRefusesInvalidChanges(t *testing.T) {
	model := newModel(t, 4, 1, 3, sharding.Layout{ShardCount: 1, DecisionGroupCount: 1})
	model.updateNodes(&statev1.UpdateNodes{RemovedNodeIds: []uint64{4}})
	for expected, request := range map[string]*statev1.UpdateNodes{
		"2 nodes would stay active":    {DrainedNodeIds: []uint64{1}},
		"node 9 is not in the cluster": {RemovedNodeIds: []uint64{9}},
		"its ID cannot be used again":  {AddedNodes: []*pomonav1.LedgerNode{{Id: 4}}},
		"node 3 is named twice":        {AddedNodes: []*pomonav1.LedgerNode{{Id: 3}}, RemovedNodeIds: []uint64{3}},
	} {
		if err := model.updateNodes(request); !strings.Contains(err.GetMessage(), expected) {
			t.Errorf("request %v returned %v, expected %q", request, err, expected)
		}
	}
}

func TestDelayedDuplicateDoesNotUndoLaterChange(t *testing.T) {
	model := newModel(t, 3, 1, 3, sharding.Layout{ShardCount: 2, DecisionGroupCount: 1})
	addition := &statev1.UpdateNodes{AddedNodes: model.makeNodes(1)}
	drain := &statev1.UpdateNodes{DrainedNodeIds: []uint64{4}}
	reactivation := proto.CloneOf(addition)
	for index, step := range []struct {
		request       *statev1.UpdateNodes
		isRefused     bool
		expectedState pomonav1.NodeState
	}{
		{addition, false, Active}, {addition, false, Active},
		{drain, false, Draining}, {addition, true, Draining}, {drain, false, Draining},
		{reactivation, false, Active}, {drain, true, Active},
	} {
		err := model.updateNodes(step.request)
		if state := FindNode(model.current.Nodes, 4).State; (err.GetReason() == apierror.Conflict) != step.isRefused ||
			state != step.expectedState {
			t.Fatalf("step %d returned %v with state %v, expected refusal %t and state %v",
				index, err, state, step.isRefused, step.expectedState)
		}
		model.rebalance()
	}
}

func BenchmarkPlanMoves(b *testing.B) {
	model := newModel(b, 500, 5, 5, sharding.Layout{ShardCount: 256, DecisionGroupCount: 1024})
	model.updateNodes(&statev1.UpdateNodes{AddedNodes: model.makeNodes(500)})
	for b.Loop() {
		PlanMoves(model.current, Outages{})
	}
}
