package placement

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// countLargestZone returns the most voters of a group that share a zone.
func countLargestZone(current *statev1.Placement, group *statev1.GroupPlacement) (maxCount int) {
	countsByZone := map[string]int{}
	for _, nodeID := range group.Voters {
		zone := FindNode(current.Nodes, nodeID).Zone
		countsByZone[zone]++
		maxCount = max(maxCount, countsByZone[zone])
	}
	return maxCount
}

// replaceDeadNodes takes the steps of the catalog's leader until none is left, or stepLimit. No move to a dead node finishes.
func (model *model) replaceDeadNodes(outages Outages, standbys []*pomonav1.LedgerNode, stepLimit int) (isFinished bool) {
	standbys = slices.DeleteFunc(slices.Clone(standbys), func(node *pomonav1.LedgerNode) bool { return slices.Contains(outages.DeadIDs, node.Id) })
	for range stepLimit {
		current := model.current
		for _, group := range current.Groups {
			if IsMoving(group) && !slices.Contains(outages.DeadIDs, group.Incoming) {
				model.finishMove(group)
			}
		}
		var err *pomonav1.Error
		if before := model.current; before.Rebalancing {
			err = model.applyPlan(before.Version, PlanMoves(before, outages))
		}
		if ranked := RankStandbys(model.current, outages, standbys); len(ranked) > 0 {
			err = model.updateNodes(&statev1.UpdateNodes{AddedNodes: ranked[:1]})
		} else if !model.current.Rebalancing {
			err = model.applyPlan(model.current.Version, PlanReplacements(model.current, outages))
		}
		if err != nil {
			model.t.Fatalf("a step was rejected: %v", err)
		}
		if model.current == current {
			return true
		}
	}
	return false
}

func TestReplacementEndsAndNeverConcentratesAGroupInOneZone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicaCount := rapid.SampledFrom([]int{3, 5}).Draw(t, "replica count")
		nodeCount := rapid.IntRange(replicaCount, 9).Draw(t, "node count")
		model := newModel(t, nodeCount, rapid.IntRange(1, 4).Draw(t, "zone count"), replicaCount, sharding.Layout{ShardCount: 6, DecisionGroupCount: 2})
		before, standbys := model.current, model.makeNodes(rapid.IntRange(0, 3).Draw(t, "standby count"))
		drawNodeID := rapid.Uint64Range(1, uint64(nodeCount+len(standbys)))
		// A second node, which may be a destination, dies while the first is being replaced.
		outages := Outages{DeadIDs: []uint64{drawNodeID.Draw(t, "dead node")}}
		model.replaceDeadNodes(outages, standbys, rapid.IntRange(0, 4).Draw(t, "step count"))
		outages.DeadIDs = append(outages.DeadIDs, drawNodeID.Draw(t, "second dead node"))
		if !model.replaceDeadNodes(outages, standbys, 1000) {
			t.Fatalf("the replacement does not end: %v", model.current)
		}
		for index, group := range model.current.Groups {
			if countLargestZone(model.current, group) > max(replicaCount/2, countLargestZone(before, before.Groups[index])) {
				t.Fatalf("group %v became %v, expected no more dependence on one zone", before.Groups[index], group)
			}
		}
	})
}

func TestDeadNodeIsReplacedOnlyWithinTheZoneRules(t *testing.T) {
	// Five nodes are in the zones 1, 2, 0, 1 and 2.
	for name, testCase := range map[string]struct {
		deadIDs                 []uint64
		standbyZones            []string
		expectedVoters, drained []uint64
	}{
		"its own zone comes first":   {[]uint64{1}, []string{"zone0", "zone1", "zone1"}, []uint64{2, 3, 4, 5, 7}, []uint64{1}},
		"an equally good zone":       {[]uint64{1}, []string{"zone0"}, []uint64{2, 3, 4, 5, 6}, []uint64{1}},
		"a zone would get a quorum":  {[]uint64{1}, []string{"zone2"}, []uint64{1, 2, 3, 4, 5}, nil},
		"a standby without a zone":   {[]uint64{1}, []string{""}, []uint64{1, 2, 3, 4, 5}, nil},
		"the only node of its zone":  {[]uint64{3}, []string{"zone1", "zone2"}, []uint64{1, 2, 3, 4, 5}, nil},
		"a whole zone, and a fourth": {[]uint64{1, 4}, []string{"zone3", "zone3"}, []uint64{2, 3, 5, 6, 7}, []uint64{1, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			model, outages := newModel(t, 5, 3, 5, sharding.Layout{ShardCount: 8, DecisionGroupCount: 2}), Outages{DeadIDs: testCase.deadIDs}
			standbys := model.makeNodes(len(testCase.standbyZones))
			for index, zone := range testCase.standbyZones {
				standbys[index].Zone = zone
			}
			model.replaceDeadNodes(outages, standbys, 1000)
			for _, group := range model.current.Groups {
				if voters := slices.Sorted(slices.Values(ListHosts(group))); !slices.Equal(voters, testCase.expectedVoters) {
					t.Fatalf("a group has the nodes %v, expected %v", voters, testCase.expectedVoters)
				}
			}
			if nodeIDs := ListReplacedNodes(model.current, outages); !slices.Equal(nodeIDs, testCase.drained) {
				t.Errorf("the replaced nodes are %v, expected %v", nodeIDs, testCase.drained)
			}
		})
	}
}

func TestSecondStandbyTakesOverFromOneThatDies(t *testing.T) {
	model := newModel(t, 3, 1, 3, sharding.Layout{ShardCount: 8, DecisionGroupCount: 2})
	standbys := model.makeNodes(2)
	model.replaceDeadNodes(Outages{DeadIDs: []uint64{1}}, standbys, 2)
	model.replaceDeadNodes(Outages{DeadIDs: []uint64{1, 4}}, standbys, 1000)
	for _, group := range model.current.Groups {
		if voters := slices.Sorted(slices.Values(ListHosts(group))); !slices.Equal(voters, []uint64{2, 3, 5}) {
			t.Fatalf("a group has the nodes %v, expected [2 3 5]", voters)
		}
	}
}

// Node 3 is the only one of its zone. Its successor, node 6, is unreachable after its first moves.
func TestZonesAreRepairedOnceTheNodeOfAnInterruptedReplacementReturns(t *testing.T) {
	model := newModel(t, 5, 3, 3, sharding.Layout{ShardCount: 16, DecisionGroupCount: 4})
	successor := model.makeNodes(1)
	successor[0].Zone = FindNode(model.current.Nodes, 3).Zone
	if err := model.updateNodes(&statev1.UpdateNodes{AddedNodes: successor, RemovedNodeIds: []uint64{3}}); err != nil {
		t.Fatal(err)
	}
	model.replaceDeadNodes(Outages{}, nil, 1)
	model.replaceDeadNodes(Outages{UnreachableIDs: []uint64{6}}, nil, 1000)
	hasSharedZone := func(group *statev1.GroupPlacement) bool { return countLargestZone(model.current, group) > 1 }
	if model.current.Rebalancing || !slices.ContainsFunc(model.current.Groups, hasSharedZone) {
		t.Fatalf("placement is %v, expected a finished rebalancing that has lost a zone", model.current)
	}
	if err := model.applyPlan(model.current.Version, PlanZoneRepairs(model.current)); err != nil {
		t.Fatal(err)
	}
	model.replaceDeadNodes(Outages{}, nil, 1000)
	if slices.ContainsFunc(model.current.Groups, hasSharedZone) || len(PlanZoneRepairs(model.current)) > 0 {
		t.Errorf("placement is %v, expected each group in three zones and no further plan", model.current)
	}
}
