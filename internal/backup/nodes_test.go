package backup

import (
	"fmt"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

func TestRestoredNodesFollowAReplacement(t *testing.T) {
	lostNodes := []*pomonav1.LedgerNode{
		{Id: 1, Address: "a", State: placement.Removed},
		{Id: 2, Address: "b", State: placement.Active},
		{Id: 3, Address: "c", State: placement.Active},
	}
	first, second, standby := config.LedgerNode{ID: 1, Address: "a"}, config.LedgerNode{ID: 2, Address: "b"}, config.LedgerNode{ID: 3, Address: "c", IsStandby: true}
	for _, testCase := range []struct {
		nodeID      uint64
		nodes       []config.LedgerNode
		expectedIDs string
	}{
		{2, []config.LedgerNode{first, second}, "23"},
		{3, []config.LedgerNode{first, second, standby}, "23"},
		{2, []config.LedgerNode{second, standby}, "23"},
		{3, []config.LedgerNode{second, standby}, "23"},
		{1, []config.LedgerNode{first, second}, ""},
		{2, []config.LedgerNode{second}, "2"},
		{1, []config.LedgerNode{first, {ID: 2, Address: "new"}}, "12"},
		{2, []config.LedgerNode{first, {ID: 2, Address: "new"}, {ID: 3, Address: "c"}}, "23"},
	} {
		ids := ""
		if settings, err := selectRestoredNodes(&config.Ledger{NodeID: testCase.nodeID, Nodes: testCase.nodes}, lostNodes); err == nil {
			for _, node := range settings.ListInitialNodes() {
				ids += fmt.Sprint(node.ID)
			}
		}
		if ids != testCase.expectedIDs {
			t.Errorf("%+v: the restored nodes are %q", testCase, ids)
		}
	}
}
