package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/backup/receipt"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// Each even token is kept, and the next one is its duplicate.
func TestRestoreKeepsMerges(t *testing.T) {
	t.Parallel()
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
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.Directory, "receipts", "_ledger-1")))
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

func TestRestoreOmitsRefutedMerges(t *testing.T) {
	t.Parallel()
	ctx, cluster, tokens := t.Context(), startFixture(t, singleNodeTopology), makeTokens("patient", 8)
	single, apiSingle, kept, duplicate, early, mistyped, late := tokens[0], tokens[1], tokens[2], tokens[3], tokens[4], tokens[6], tokens[7]
	cluster.enrollTokens("standard", tokens[:6])
	cluster.createBackup()
	cluster.leaveUnansweredMerge(single, mistyped)
	cluster.leaveUnansweredMerge(apiSingle, mistyped)
	cluster.leaveUnansweredMerge(duplicate, kept)
	_, err := cluster.operator.MergePatients(ctx, newMergeRequest(single, mistyped))
	testutil.RequireErrorText(t, err, "names no enrolled patient")
	_, err = cluster.openAPICaller("admin").MergePatients(ctx, newMergeRequest(apiSingle, mistyped))
	testutil.RequireErrorText(t, err, "names no enrolled patient")
	testutil.Must(cluster.operator.MergePatients(ctx, newMergeRequest(kept, duplicate)))
	// A refusal cancels no later call.
	_, err = cluster.operator.MergePatients(ctx, newMergeRequest(early, late))
	testutil.RequireErrorText(t, err, "names no enrolled patient")
	cluster.enrollTokens("standard", []client.Token{late})
	cluster.leaveUnansweredMerge(early, late)
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)

	testutil.Must(cluster.operator.MergePatients(ctx, newMergeRequest(kept, duplicate)))
	denied := testutil.Must(cluster.reserveLargeCost("all", tokens[:5])).DeniedPositions
	if !slices.Equal(denied, []uint32{3, 4}) {
		t.Errorf("denied_positions is %v, expected only the duplicate and the token of the unrefuted merge", denied)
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

func TestRestoreOmitsAnUnansweredAPIMergeOfAMistypedToken(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, localcluster.Topology{ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: localcluster.NoAggregators})
	tokens, caller := makeTokens("patient", 2), cluster.openNodeCaller("admin", cluster.LedgerNodes[0].Address)
	cluster.enrollTokens("standard", tokens[:1])
	cluster.createBackup()
	cluster.killProcesses(cluster.LedgerNodes[1:]...)
	_, err := caller.MergePatients(t.Context(), newMergeRequest(tokens[0], tokens[1]))
	paths := testutil.Must(filepath.Glob(filepath.Join(cluster.Directory, "receipts", "_ledger-1", "*.json")))
	if err == nil || len(paths) == 0 {
		t.Fatalf("the merge returned %v and left receipts %v, expected an error and a receipt", err, paths)
	}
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

func TestRestoreKeepsTheOrderOfPriorSpendAndAMerge(t *testing.T) {
	t.Parallel()
	// Each pair has the units of the kept token and of the duplicate.
	testCases := map[string]struct {
		beforeBackup, beforeMerge, withoutReceipt, afterMerge []uint64
		expectedUnits                                         uint64
	}{
		"restated for the kept token": {beforeBackup: []uint64{0, 30}, afterMerge: []uint64{30, 0}, expectedUnits: 30},
		"raised for the duplicate":    {beforeBackup: []uint64{30, 0}, afterMerge: []uint64{0, 40}, expectedUnits: 40},
		"enrolled in the gap":         {beforeMerge: []uint64{30, 40}, afterMerge: []uint64{80, 0}, expectedUnits: 80},
		"repeated after the merge":    {beforeMerge: []uint64{30, 40}, afterMerge: []uint64{30, 40}, expectedUnits: 70},
		// The first attempt of a call precedes the merge, and only its retry is answered.
		"retried after the merge": {withoutReceipt: []uint64{30, 40}, afterMerge: []uint64{30, 40}, expectedUnits: 70},
	}
	topology := singleNodeTopology
	topology.ShardCount = 3
	cluster := startFixture(t, topology)
	declareUnits := func(name string, units []uint64) {
		if units != nil {
			cluster.enrollTokens("standard", makeTokens(name, 2), units...)
		}
	}
	mergeTokens := func(name string) (committedUnits uint64) {
		tokens := makeTokens(name, 2)
		return testutil.Must(cluster.operator.MergePatients(t.Context(), newMergeRequest(tokens[0], tokens[1]))).Budget.CommittedUnits
	}
	for name, testCase := range testCases {
		declareUnits(name, testCase.beforeBackup)
	}
	cluster.createBackup()
	for name, testCase := range testCases {
		declareUnits(name, testCase.beforeMerge)
		if testCase.withoutReceipt != nil {
			testutil.Must(cluster.hospital.LedgerServiceClient.EnrollPatients(t.Context(), &pomonav1.EnrollPatientsRequest{
				Policy: "standard", Tokens: patient.JoinTokens(makeTokens(name, 2)), PriorSpendUnits: testCase.withoutReceipt,
			}))
		}
		mergeTokens(name)
		declareUnits(name, testCase.afterMerge)
	}
	for restoreCount := range 3 {
		if restoreCount > 0 {
			cluster.destroyLedger()
			cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
		}
		for name, testCase := range testCases {
			restoredUnits := mergeTokens(name)
			declareUnits(name, testCase.afterMerge)
			if repeatedUnits := mergeTokens(name); restoredUnits != testCase.expectedUnits || repeatedUnits != restoredUnits {
				t.Errorf("%s: committed_units is %d after %d restores, and %d after a repeated import, expected %d",
					name, restoredUnits, restoreCount, repeatedUnits, testCase.expectedUnits)
			}
		}
	}
}

// This test shows an open bug, and is expected to fail: a receipt has the number of the person's tokens, and not the tokens.
func TestRestoreKeepsATotalStatedBetweenTwoMerges(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 3)
	mergeToken := func(duplicate int) (committedUnits uint64) {
		return testutil.Must(cluster.operator.MergePatients(t.Context(), newMergeRequest(tokens[0], tokens[duplicate]))).Budget.CommittedUnits
	}
	cluster.enrollTokens("standard", tokens, 0, 30, 0)
	cluster.createBackup()
	mergeToken(1)
	cluster.enrollTokens("standard", tokens[:1], 30)
	lostUnits := mergeToken(2)
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	if units := mergeToken(2); lostUnits != 30 || units != 60 {
		t.Fatalf("committed_units was %d and is %d: if the bug is fixed, make this the expected result and delete the known issue", lostUnits, units)
	}
	t.Skip("expected failure: the restated prior spend counts twice")
}

func TestAnsweredReceiptOrdersAnEqualValueWithoutAResponse(t *testing.T) {
	t.Parallel()
	testCases := map[string]struct {
		policy                         string
		isSecondVersion, precedesMerge bool
		expectedUnits                  uint64
	}{
		"unanswered":                    {"standard", false, false, 30},
		"earlier release":               {"standard", true, false, 30},
		"earlier release, gap's policy": {"later", true, false, 30},
		"unanswered before the merge":   {"standard", false, true, 60},
		"earlier release before it":     {"standard", true, true, 60},
	}
	ctx, cluster := t.Context(), startFixture(t, singleNodeTopology)
	mergeTokens := func(tokens []client.Token) (committedUnits uint64) {
		return testutil.Must(cluster.operator.MergePatients(ctx, newMergeRequest(tokens[0], tokens[1]))).Budget.CommittedUnits
	}
	cluster.createBackup()
	cluster.createPolicy("later")
	for name, testCase := range testCases {
		tokens := makeTokens(name, 2)
		cluster.enrollTokens(testCase.policy, tokens, 0, 30)
		request := &pomonav1.EnrollPatientsRequest{Policy: testCase.policy, Tokens: tokens[0][:], PriorSpendUnits: []uint64{30}}
		if testCase.precedesMerge {
			testutil.Must(cluster.hospital.LedgerServiceClient.EnrollPatients(ctx, request))
		}
		mergeTokens(tokens)
		cluster.enrollTokens(testCase.policy, tokens[:1], 30)
		stored := receipt.NewEnrollment(request, "hospital-0", nil)
		if stored.DeploymentID = cluster.Deployment.GetManifest().DeploymentID.String(); testCase.isSecondVersion {
			stored.Details = receipt.Details{}
		}
		testutil.RequireNoError(t, receipt.WriteReceipt(stored.MakePath(filepath.Join(cluster.Directory, "receipts"), "hospital-0"), stored))
	}
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	for name, testCase := range testCases {
		if units := mergeTokens(makeTokens(name, 2)); units != testCase.expectedUnits {
			t.Errorf("%s: committed_units is %d, expected %d", name, units, testCase.expectedUnits)
		}
	}
}

func TestCallersMergeReceiptRecordsAnUnboundedOverlap(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 2)
	cluster.enrollTokens("standard", tokens)
	testutil.Must(cluster.hospital.ReserveBudget(t.Context(), &pomonav1.ReserveBudgetRequest{
		Key: "sampled", Patients: client.SelectTokens(tokens), Mechanism: &pomonav1.Mechanism{NoiseMultiplier: 1, SamplingRate: 0.5},
	}))
	cluster.commitTransaction("sampled")
	testutil.Must(cluster.operator.MergePatients(t.Context(), newMergeRequest(tokens[0], tokens[1])))
	paths := testutil.Must(filepath.Glob(filepath.Join(cluster.Directory, "receipts", receipt.OperatorParty, "*.json")))
	if !slices.ContainsFunc(paths, func(path string) bool {
		return strings.Contains(string(testutil.Must(os.ReadFile(path))), `"overlap_unbounded":true`)
	}) {
		t.Errorf("none of the receipts %v has overlap_unbounded", paths)
	}
}
