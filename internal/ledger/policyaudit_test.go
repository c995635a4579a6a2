package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestCreatedPolicyReachesTheAuditLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Start(t, localcluster.Topology{LedgerNodeCount: 1, ReplicaCount: 1, ShardCount: 1, DecisionGroupCount: 1}))
	testutil.WaitUntil(t, "the audit log has the policy's creation by operator/admin", func() bool {
		return slices.ContainsFunc(testutil.Must(f.operator.ListAuditRecords(f.ctx, &pomonav1.ListAuditRecordsRequest{})).Records, func(encoded []byte) bool {
			var record pomonav1.AuditRecord
			testutil.RequireNoError(t, proto.Unmarshal(encoded, &record))
			detail := record.Outcome.GetDetail()
			return restorerecord.IsProjectChange(record.Outcome) && strings.Contains(detail, `"operator/admin"`) && strings.Contains(detail, `"standard"`)
		})
	})
}
