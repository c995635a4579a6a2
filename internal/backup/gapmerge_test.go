package backup_test

import (
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This test shows an open bug, and is expected to fail: a restore stores the gap's charges without their mechanisms.
func TestMergeAfterARestoreBoundsTheOverlapOfTheGap(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 2)
	cluster.enrollTokens("standard", tokens)
	cluster.createBackup()
	cluster.chargeLargeCost("unsampled", tokens)
	flags := cluster.exportLogs()
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore(flags...)).RestoreID, cluster.LedgerNodes...)
	if !testutil.Must(cluster.operator.MergePatients(t.Context(), newMergeRequest(tokens[0], tokens[1]))).Budget.Merge.OverlapUnbounded {
		t.Fatal("the overlap is bounded: if the bug is fixed, make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: the merge exhausts the person")
}
