package placement

import (
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

func TestLeadersSpreadWithEachLevel(t *testing.T) {
	for _, testCase := range []struct {
		nodeCount, zoneCount int
		expectedLeaderCounts []int
	}{
		{5, 1, []int{1, 5, 5}},
		{5, 3, []int{1, 2, 5}},
		{5, 5, []int{1, 1, 5}},
		{20, 1, []int{4, 20, 20}},
	} {
		current := newModel(t, testCase.nodeCount, testCase.zoneCount, 5, sharding.Layout{ShardCount: 16, DecisionGroupCount: 4}).current
		for level, expectedCount := range testCase.expectedLeaderCounts {
			isLeader := map[uint64]bool{}
			for _, group := range current.Groups {
				ranking := RankLeaders(current, group)[level]
				if !slices.Equal(slices.Sorted(slices.Values(ranking)), slices.Sorted(slices.Values(group.Voters))) {
					t.Fatalf("ranking is %v, expected a permutation of the voters %v", ranking, group.Voters)
				}
				if zone := FindNode(current.Nodes, ranking[0]).Zone; level < 2 && zone != FindLeaderZone(current) {
					t.Errorf("the leader at level %d is in %s, expected %s", level, zone, FindLeaderZone(current))
				}
				isLeader[ranking[0]] = true
			}
			if len(isLeader) != expectedCount {
				t.Errorf("%d nodes in %d zones have %d leaders at level %d, expected %d",
					testCase.nodeCount, testCase.zoneCount, len(isLeader), level, expectedCount)
			}
		}
	}
}

func TestSuccessorIsInTheLeaderZone(t *testing.T) {
	current := newModel(t, 5, 3, 5, sharding.Layout{ShardCount: 16, DecisionGroupCount: 4}).current
	expected := RankLeaders(current, current.Groups[0])[0]
	if zone := FindNode(current.Nodes, expected[1]).Zone; zone != FindLeaderZone(current) {
		t.Errorf("the successor is in %s, expected %s", zone, FindLeaderZone(current))
	}
	for _, group := range current.Groups {
		if ranking := RankLeaders(current, group)[0]; !slices.Equal(ranking, expected) {
			t.Errorf("group %d has ranking %v, expected %v", group.GroupId, ranking, expected)
		}
	}
}
