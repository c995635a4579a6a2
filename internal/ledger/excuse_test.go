package ledger_test

import (
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestExcuseThatLeavesNoMajorityIsRefused(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, smallTopology)
	cluster.StopNodes(2, 3)
	operator := cluster.NewClient("operator/admin", 1)
	for range 2 {
		testutil.Must(operator.ExcuseNode(t.Context(), &pomonav1.ExcuseNodeRequest{NodeId: 3}))
	}
	_, err := operator.ExcuseNode(t.Context(), &pomonav1.ExcuseNodeRequest{NodeId: 2})
	if apierror.GetReason(err) != apierror.InvalidArgument || !strings.Contains(err.Error(), "no majority") {
		t.Errorf("the second node's excuse returned %v, expected a refusal", err)
	}
}
