package bench

import (
	"slices"
	"testing"
)

func TestIndependentGroupsShareAtMostOneNode(t *testing.T) {
	for _, testCase := range []struct{ groupCount, replicaCount, expectedNodeCount int }{{7, 3, 7}, {19, 3, 19}, {7, 5, 19}, {40, 5, 40}} {
		groups := placeIndependentGroups(testCase.groupCount, testCase.replicaCount)
		if nodeCount := slices.Max(slices.Concat(groups...)); int(nodeCount) != testCase.expectedNodeCount {
			t.Errorf("%+v: %d nodes", testCase, nodeCount)
		}
		for index, group := range groups {
			for _, other := range groups[:index] {
				if union := slices.Compact(
					slices.Sorted(slices.Values(slices.Concat(group, other))),
				); len(
					union,
				) < 2*testCase.replicaCount-1 {
					t.Errorf("%+v: groups %v and %v share more than one node", testCase, group, other)
				}
			}
		}
	}
}
