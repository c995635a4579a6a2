package ledgerclient

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestAddedGroupsAwaitARunningAggregator(t *testing.T) {
	running := []string{"aggregator-0"}
	for _, testCase := range []struct {
		oldAggregators, addedAggregators []string
		expectsWait                      bool
	}{{nil, nil, false}, {running, nil, true}, {running, running, false}} {
		status := &pomonav1.GetStatusResponse{Groups: []*pomonav1.GroupStatus{
			{Kind: pomonav1.GroupKind_GROUP_KIND_CATALOG},
			{Kind: pomonav1.GroupKind_GROUP_KIND_DECISION, Aggregators: testCase.oldAggregators},
			{Kind: pomonav1.GroupKind_GROUP_KIND_DECISION, Index: 1, Aggregators: testCase.addedAggregators},
		}}
		if err := CheckGroupsAdded(status, 0); (err != nil) != testCase.expectsWait {
			t.Errorf("%+v: error is %v", testCase, err)
		}
	}
}
