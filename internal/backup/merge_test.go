package backup_test

import (
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ops/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// Each even token is kept, and the next one is its duplicate.
func TestRestoreKeepsMerges(t *testing.T) {
	topology := localcluster.Topology{
		LedgerNodeCount: 1, ShardCount: 3, DecisionGroupCount: 1, AggregatorCount: localcluster.NoAggregators,
	}
	cluster, tokens := startFixture(t, topology), makeTokens("patient", 11)
	const beforeBackup, withdrawnInGap, declaredInGap, mergedInGap, enrolledInGap, neverEnrolled = 0, 2, 4, 6, 8, 10
	mergePair := func(kept int) *pomonav1.GetBudgetResponse {
		return testutil.Must(cluster.operator.MergePatients(t.Context(), &pomonav1.MergePatientsRequest{
			KeptToken: tokens[kept][:], DuplicateToken: tokens[kept+1][:],
		})).Budget
	}
	cluster.enrollTokens("standard", tokens[:8], 0, 0, 0, 0, 0, 0, 0, 5)
	for _, kept := range []int{beforeBackup, withdrawnInGap, declaredInGap} {
		mergePair(kept)
	}
	cluster.createBackup()
	cluster.withdrawConsent(tokens[withdrawnInGap+1])
	cluster.enrollTokens("standard", tokens[declaredInGap:][:2], 0, 5)
	mergePair(mergedInGap)
	cluster.enrollTokens("standard", tokens[enrolledInGap:][:2], 0, 5)
	mergePair(enrolledInGap)
	withdrawal := &pomonav1.WithdrawPatientsRequest{Tokens: tokens[neverEnrolled][:]}
	testutil.Must(cluster.hospital.WithdrawPatients(t.Context(), withdrawal))

	cluster.killProcesses(cluster.LedgerNodes...)
	cluster.eraseDisks(cluster.LedgerNodes...)
	report := testutil.Must(cluster.prepareRestore("--unrecorded-share=0"))
	if report.UnfinishedMergeCount != 2 {
		t.Errorf("unfinished_merge_count is %d, expected 2", report.UnfinishedMergeCount)
	}
	cluster.restoreNodes(report.RestoreID, cluster.LedgerNodes...)
	if budget := cluster.getBudget(tokens[declaredInGap]); budget.CommittedUnits != 5 || budget.Merge.Pending {
		t.Errorf("budget is %v, expected a finished merge that bears the duplicate's prior spend of 5", budget)
	}
	cluster.enrollTokens("standard", tokens)
	denied := testutil.Must(cluster.reserveLargeCost("all", tokens)).DeniedPositions
	if len(denied) != len(tokens)-2 || slices.Contains(denied, beforeBackup) || slices.Contains(denied, declaredInGap) {
		t.Errorf("denied_positions is %v, expected all but the kept tokens of the backup's merges without a withdrawal", denied)
	}
	cluster.releaseTransaction("all")
	for _, kept := range []int{declaredInGap, mergedInGap, enrolledInGap} {
		if budget := mergePair(kept); budget.CommittedUnits != 5 {
			t.Errorf("token %d has budget %v after its repeated merge, expected committed_units 5", kept, budget)
		}
	}
}
