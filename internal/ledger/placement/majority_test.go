package placement

import (
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

func TestMajorityMustHoldInEveryMembershipOfAMove(t *testing.T) {
	settled := &statev1.GroupPlacement{Voters: []uint64{1, 2, 3}}
	moving := &statev1.GroupPlacement{Voters: []uint64{1, 2, 4}, Leaving: []uint64{3}, Incoming: 4}
	for name, testCase := range map[string]struct {
		group      *statev1.GroupPlacement
		lostIDs    []uint64
		isExpected bool
	}{
		"one voter and another node": {settled, []uint64{3, 4}, true},
		"two voters":                 {settled, []uint64{2, 3}, false},
		"the leaving voter":          {moving, []uint64{3}, true},
		"two before the move":        {moving, []uint64{2, 3}, false},
		"two of four during it":      {moving, []uint64{3, 4}, false},
		"two after it":               {moving, []uint64{2, 4}, false},
	} {
		if KeepsMajority(testCase.group, func(nodeID uint64) bool { return slices.Contains(testCase.lostIDs, nodeID) }) != testCase.isExpected {
			t.Errorf("%s: KeepsMajority is %t, expected %t", name, !testCase.isExpected, testCase.isExpected)
		}
	}
}
