package backup_test

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/backup/receipt"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func newMergeRequest(kept, duplicate client.Token) *pomonav1.MergePatientsRequest {
	return &pomonav1.MergePatientsRequest{KeptToken: kept[:], DuplicateToken: duplicate[:]}
}

// leaveUnansweredMerge writes the receipt of a merge that never reaches the ledger.
func (cluster *fixture) leaveUnansweredMerge(kept, duplicate client.Token) {
	ctx, cancel := context.WithCancel(cluster.t.Context())
	cancel()
	if _, err := cluster.operator.MergePatients(ctx, newMergeRequest(kept, duplicate)); err == nil {
		cluster.t.Fatal("a canceled merge succeeded")
	}
}

func TestRestoreOmitsAnUnansweredMergeOfAMistypedToken(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 2)
	cluster.enrollTokens("standard", tokens[:1])
	cluster.createBackup()
	cluster.leaveUnansweredMerge(tokens[0], tokens[1])
	cluster.destroyLedger()
	if count := testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).UnfinishedMergeCount; count != 0 {
		t.Errorf("unfinished_merge_count is %d, expected 0", count)
	}
}

func TestRestoreKeepsTheLowerOrderOfAnUnsentMerge(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 2)
	testutil.Must(cluster.operator.CreatePolicy(t.Context(), &pomonav1.CreatePolicyRequest{
		Name: "high-order", Delta: 1e-5, Order: 8, Allowance: &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: capacityUnits},
	}))
	cluster.enrollTokens("standard", tokens[:1], 5)
	cluster.enrollTokens("high-order", tokens[1:])
	cluster.createBackup()
	cluster.leaveUnansweredMerge(tokens[1], tokens[0])
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	response, err := cluster.operator.MergePatients(t.Context(), newMergeRequest(tokens[0], tokens[1]))
	if response.GetBudget().GetRemainingUnits() == 0 {
		t.Errorf("the merge into the lower order returned %v, %v; expected a remaining allowance", response, err)
	}
}

func TestRestoreAddsADuplicatesPriorSpendOfSecondVersion(t *testing.T) {
	t.Parallel()
	ctx, cluster, tokens := t.Context(), startFixture(t, singleNodeTopology), makeTokens("patient", 5)
	mergeTokens := func(kept, duplicate int) *pomonav1.GetBudgetResponse {
		request := &pomonav1.MergePatientsRequest{KeptToken: tokens[kept][:], DuplicateToken: tokens[duplicate][:]}
		return testutil.Must(cluster.operator.MergePatients(ctx, request)).Budget
	}
	cluster.enrollTokens("standard", tokens, 5, 0, 5, 0, 0)
	mergeTokens(0, 1)
	mergeTokens(2, 3)
	cluster.createBackup()
	mergeTokens(2, 4)
	cluster.destroyLedger()
	// The source is a restore of version 2, which has no manifest, and the gap has a receipt of that version.
	source, directory := cluster.openRepository(), filepath.Join(cluster.Directory, "receipts")
	index := testutil.Must(source.ReadIndex(ctx, testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID))
	index.Manifest = nil
	testutil.Must(source.NewWriter(index, nil).Commit(ctx))
	firstDigest, secondDigest := tokens[1].GetDigest(), tokens[3].GetDigest()
	testutil.RequireNoError(t, receipt.WriteReceipt(receipt.Receipt{}.MakePath(directory, "hospital-0"), receipt.Receipt{
		DeploymentID: cluster.Deployment.GetManifest().DeploymentID.String(), Hospital: "hospital-0", Policy: "standard",
		Digests: slices.Concat(firstDigest[:], secondDigest[:]), PriorSpendUnits: []uint64{4, 4},
	}))
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore(index.Id, "--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	for _, budget := range []*pomonav1.GetBudgetResponse{cluster.getBudget(tokens[0]), mergeTokens(0, 1), mergeTokens(2, 4)} {
		if budget.CommittedUnits != 5+4 {
			t.Errorf("budget is %v, expected committed_units 9", budget)
		}
	}
}
