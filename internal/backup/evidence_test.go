package backup_test

import (
	"context"
	"encoding/hex"
	"errors"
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

// exportLogs returns the flags that name the copies.
func (cluster *fixture) exportLogs() []string {
	cluster.saveOutput("audit.jsonl", "auditor", "audit", "export")
	cluster.saveOutput("access.jsonl", "auditor", "audit", "access")
	return []string{"--audit-log=audit.jsonl", "--access-log=access.jsonl", "--unrecorded-share=0"}
}

// The calls on LedgerServiceClient leave no receipt with their caller.
func TestRestoreUsesOrRefusesLoggedCalls(t *testing.T) {
	t.Parallel()
	ctx, cluster, tokens := t.Context(), startFixture(t, singleNodeTopology), makeTokens("patient", 4)
	kept, duplicate, receipted, unnamed := tokens[0], tokens[1], tokens[2], tokens[3]
	cluster.enrollTokens("standard", tokens[:2])
	cluster.createBackup()
	cluster.enrollTokens("standard", []client.Token{receipted})
	hospital := cluster.hospital.LedgerServiceClient
	testutil.Must(hospital.EnrollPatients(ctx, &pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: unnamed[:]}))
	testutil.Must(hospital.WithdrawPatients(ctx, &pomonav1.WithdrawPatientsRequest{Tokens: patient.JoinTokens(tokens[2:])}))
	testutil.Must(cluster.operator.LedgerServiceClient.MergePatients(ctx,
		&pomonav1.MergePatientsRequest{KeptToken: kept[:], DuplicateToken: duplicate[:]}))
	flags := cluster.exportLogs()
	cluster.destroyLedger()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.Directory, "receipts", "_ledger-1")))

	_, err := cluster.prepareRestore(flags...)
	testutil.RequireErrorText(t, err, "without a receipt by hospital-0")
	testutil.RequireNoError(t, os.WriteFile(
		filepath.Join(cluster.workDirectory, "withdrawn.csv"), []byte(hex.EncodeToString(unnamed[:])+"\n"), 0o600))
	report := testutil.Must(cluster.prepareRestore(append(flags, "--withdrawals=withdrawn.csv")...))
	if report.ReplayedWithdrawalCount != 2 || report.UnfinishedMergeCount != 1 {
		t.Errorf("report is %+v, expected 2 withdrawals and 1 merge", report)
	}
	cluster.restoreNodes(report.RestoreID, cluster.LedgerNodes...)
	cluster.enrollTokens("standard", tokens)
	if denied := testutil.Must(cluster.reserveLargeCost("all", tokens)).DeniedPositions; len(denied) != len(tokens) {
		t.Errorf("denied_positions is %v, expected every token", denied)
	}
}

func TestGapPatientWithoutReceiptPaysUnderAnyPolicy(t *testing.T) {
	t.Parallel()
	ctx, cluster, tokens := t.Context(), startFixture(t, singleNodeTopology), makeTokens("patient", 2)
	unnamed, conflicting := tokens[0], tokens[1]
	// A large transaction exceeds this policy's ceiling, so its audit record has no cost for it.
	testutil.Must(cluster.operator.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{
		Name: "strict", Delta: 1e-5, Order: 2, MaxAllowanceShare: 0.1,
		Allowance: &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: 2 * largeCostUnits},
	}))
	cluster.createBackup()
	for policy, token := range map[string]client.Token{"standard": unnamed, "strict": conflicting} {
		request := &pomonav1.EnrollPatientsRequest{Policy: policy, Tokens: token[:]}
		testutil.Must(cluster.hospital.LedgerServiceClient.EnrollPatients(ctx, request))
	}
	cluster.enrollTokens("standard", []client.Token{conflicting})
	cluster.chargeLargeCost("large", []client.Token{unnamed})
	flags := cluster.exportLogs()
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore(flags...)).RestoreID, cluster.LedgerNodes...)

	cluster.enrollTokens("strict", []client.Token{unnamed})
	if units := cluster.getBudget(unnamed).CommittedUnits; units < largeCostUnits {
		t.Errorf("committed_units is %d, expected at least %d", units, largeCostUnits)
	}
	cluster.enrollTokens("standard", []client.Token{conflicting})
	if policy := cluster.getBudget(conflicting).Policy.Name; policy != "strict" {
		t.Errorf("policy is %s, expected the only one that no receipt refutes", policy)
	}
}

func TestRestoreRecordsExcessAndKeepsFinishedMerge(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 3)
	overspent, kept, duplicate := tokens[0], tokens[1], tokens[2]
	cluster.enrollTokens("standard", tokens, 0, 0, 7)
	testutil.Must(cluster.operator.MergePatients(t.Context(), &pomonav1.MergePatientsRequest{KeptToken: kept[:], DuplicateToken: duplicate[:]}))
	cluster.createBackup()
	cluster.chargeLargeCost("large", []client.Token{overspent})
	cluster.enrollTokens("standard", []client.Token{overspent}, capacityUnits)
	flags := append(cluster.exportLogs(), "--unrecorded-share=0.01")
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore(slices.Delete(flags, 2, 3)...)).RestoreID, cluster.LedgerNodes...)

	if units := cluster.getBudget(overspent).ExcessPriorSpendUnits; units < largeCostUnits {
		t.Errorf("excess_prior_spend_units is %d, expected at least %d", units, largeCostUnits)
	}
	merge := testutil.Must(cluster.operator.MergePatients(t.Context(), &pomonav1.MergePatientsRequest{KeptToken: kept[:], DuplicateToken: duplicate[:]}))
	if units := merge.Budget.CommittedUnits; units != capacityUnits/100+7 {
		t.Errorf("committed_units is %d after a repeated merge, expected the gap's charge once, and 7", units)
	}
}

func TestRestoreKeepsSaltKeyAndLoweredCeiling(t *testing.T) {
	t.Parallel()
	ctx, cluster, tokens := t.Context(), startFixture(t, singleNodeTopology), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	cluster.createBackup()
	cluster.chargeLargeCost("first", tokens)
	testutil.Must(cluster.operator.UpdatePolicy(ctx, &pomonav1.UpdatePolicyRequest{Name: "standard", MaxAllowanceShare: 0.01}))
	flags := cluster.exportLogs()
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore(flags...)).RestoreID, cluster.LedgerNodes...)

	cluster.commitTransaction("first")
	if share := cluster.getBudget(tokens[0]).Policy.MaxAllowanceShare; share != 0.01 {
		t.Errorf("max_allowance_share is %v, expected 0.01", share)
	}
}

func TestRestoreCompletesTheAccessRecordOfAnOpenTransaction(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 2)
	cluster.enrollTokens("standard", tokens)
	testutil.Must(cluster.reserveLargeCost("open", tokens))
	cluster.createBackup()
	testutil.Must(cluster.hospital.CommitBudget(t.Context(), &pomonav1.CommitBudgetRequest{
		Key: "open", UnchargedPatients: client.SelectTokens(tokens[:1]),
	}))
	flags := cluster.exportLogs()
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore(flags...)).RestoreID, cluster.LedgerNodes...)

	lost := testutil.Must(os.ReadFile(filepath.Join(cluster.workDirectory, "access.jsonl")))
	if restored := testutil.Must(cluster.runCommand("auditor", "audit", "access")); string(restored) != string(lost) {
		t.Errorf("the access log is\n%s\nexpected\n%s", restored, lost)
	}
}

func TestRestoreKeepsAStudyStopped(t *testing.T) {
	t.Parallel()
	for _, hasReceipt := range []bool{true, false} {
		cluster := startFixture(t, singleNodeTopology)
		testutil.Must(cluster.createStudy())
		cluster.createBackup()
		request := &pomonav1.SetStudyStateRequest{Study: studyName, State: pomonav1.StudyState_STUDY_STATE_STOPPED}
		flags := []string{"--unrecorded-share=0"}
		if hasReceipt {
			testutil.Must(cluster.operator.SetStudyState(t.Context(), request))
		} else {
			testutil.Must(cluster.operator.LedgerServiceClient.SetStudyState(t.Context(), request))
			flags = cluster.exportLogs()
		}
		cluster.destroyLedger()
		report := testutil.Must(cluster.prepareRestore(flags...))
		cluster.restoreNodes(report.RestoreID, cluster.LedgerNodes...)
		// Only the audit log shows that no round followed the backup.
		if state := cluster.getStudy().State; state != request.State || (report.SkippedRoundCount > 0) != hasReceipt {
			t.Errorf("with a receipt %v, the study is %v after %d skipped rounds", hasReceipt, state, report.SkippedRoundCount)
		}
		testutil.Must(cluster.runCommand("auditor", "audit", "verify"))
	}
}

func TestUploadChargeOfAnUndecidedAttemptIsUnknown(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), startFixture(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: 1})
	cluster.killProcesses(cluster.Aggregators...)
	testutil.Must(cluster.createStudy())
	aggregator := cluster.openLedger("aggregator-0")
	testutil.WaitUntil(t, "the lease has the study", func() bool {
		return len(testutil.Must(aggregator.RenewLease(ctx, &pomonav1.RenewLeaseRequest{Incarnation: 1, Address: "127.0.0.1:1"})).Studies) > 0
	})
	attempt := testutil.Must(aggregator.OpenAttempt(ctx, &pomonav1.OpenAttemptRequest{Study: studyName, Incarnation: 1, RequestId: 1})).Attempt
	cluster.createBackup()
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	request := &pomonav1.GetUploadChargeRequest{Attempt: attempt, Client: "agent-0"}
	if state := testutil.Must(cluster.openLedger("agent-0").GetUploadCharge(ctx, request)).State; state != pomonav1.ChargeState_CHARGE_STATE_UNKNOWN {
		t.Errorf("state is %v, expected it to be unknown", state)
	}
}

func TestMergeFinishesAfterARestoreLostAStudy(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), startFixture(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: 1})
	target := cluster.openRepository()
	earlier := testutil.Must(target.ReadIndex(ctx, cluster.createBackup()))
	cohort := cluster.startTraining()
	cluster.waitForNextModel()
	// This backup has captured the decision group, which is last, before the study, and the shard after its first round.
	spliced := testutil.Must(target.ReadIndex(ctx, cluster.createBackup()))
	spliced.Groups[2] = earlier.Groups[2]
	testutil.Must(target.NewWriter(spliced, nil).Commit(ctx))
	cluster.killProcesses(cluster.Aggregators...)
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)

	request := &pomonav1.MergePatientsRequest{KeptToken: cohort[0][:], DuplicateToken: cohort[1][:], AssumeUnsampled: true}
	if budget := testutil.Must(cluster.operator.MergePatients(ctx, request)).Budget; budget.Merge.OverlapUnits == 0 || budget.RemainingUnits == 0 {
		t.Errorf("budget is %v, expected the overlap of the lost study, and an allowance", budget)
	}
	_, err := cluster.createStudy()
	testutil.RequireErrorText(t, err, "a restore lost")
	testutil.Must(cluster.runCommand("auditor", "audit", "verify"))
}

func TestRetryOfAnUnrecordedKeyIsNotCharged(t *testing.T) {
	t.Parallel()
	topology := singleNodeTopology
	topology.DecisionGroupCount = 3
	cluster, tokens := startFixture(t, topology), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	hashKey := strings.Repeat("5f", 32)
	cluster.chargeLargeCost("in-backup", tokens)
	cluster.createBackup()
	cluster.chargeLargeCost("in-audit-log", tokens)
	cluster.saveOutput("audit.jsonl", "auditor", "audit", "export")
	cluster.chargeLargeCost("survey", tokens)
	cluster.chargeLargeCost(hashKey, tokens)
	cluster.destroyLedger()
	report := testutil.Must(cluster.prepareRestore("--unrecorded-share=0.1", "--audit-log=audit.jsonl"))
	cluster.restoreNodes(report.RestoreID, cluster.LedgerNodes...)
	for key, expectedText := range map[string]string{
		"in-backup": "has ended: committed", "in-audit-log": "has ended: committed",
		"survey": "a restore lost its outcome", hashKey: "a restore lost its outcome",
	} {
		_, err := cluster.reserveLargeCost(key, tokens)
		testutil.RequireErrorText(t, err, expectedText)
	}
	cluster.chargeLargeCost("new", tokens)
	testutil.Must(cluster.runCommand("auditor", "audit", "verify", "audit.jsonl", "--live"))
	if log := testutil.Must(cluster.runCommand("hospital-0", "audit", "export")); strings.Contains(string(log), hashKey) {
		t.Error("the audit log has the key with the form of a token")
	}
}

func TestResearcherReceiptsDoNotCoverTheOperator(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	researcherView := *cluster
	researcherView.operator = cluster.openLedger("researcher")
	testutil.Must(researcherView.createStudy())
	cluster.createBackup()
	request := &pomonav1.SetStudyStateRequest{Study: studyName, State: pomonav1.StudyState_STUDY_STATE_STOPPED}
	testutil.Must(researcherView.operator.SetStudyState(t.Context(), request))
	cluster.destroyLedger()
	_, err := cluster.runOnRepository("admin", "restore", "prepare", "--unrecorded-share=0", "--unrecorded-patients=0",
		"--receipts", filepath.Join(cluster.Directory, "receipts"))
	testutil.RequireErrorText(t, err, "the receipts of _operator,")
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	if state := cluster.getStudy().State; state != request.State {
		t.Errorf("the study is %v, expected %v", state, request.State)
	}
}

func TestRestoreIgnoresAResearchersStopOfAnotherOwnersStudy(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	testutil.Must(cluster.createStudy())
	cluster.createBackup()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	request := &pomonav1.SetStudyStateRequest{Study: studyName, State: pomonav1.StudyState_STUDY_STATE_STOPPED}
	_, err := cluster.openLedger("researcher").SetStudyState(ctx, request)
	testutil.RequireErrorText(t, err, "canceled")
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	if state := cluster.getStudy().State; state != pomonav1.StudyState_STUDY_STATE_PAUSED {
		t.Errorf("the study is %v, expected it to be paused", state)
	}
}

func TestRestoreKeepsAStopWithoutTheResearchersReceipts(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	researcherView := *cluster
	researcherView.operator = cluster.openLedger("researcher")
	testutil.Must(researcherView.createStudy())
	cluster.createBackup()
	request := &pomonav1.SetStudyStateRequest{Study: studyName, State: pomonav1.StudyState_STUDY_STATE_STOPPED}
	testutil.Must(researcherView.operator.SetStudyState(t.Context(), request))
	cluster.destroyLedger()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.Directory, "receipts", "_researcher")))
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	if state := cluster.getStudy().State; state != request.State {
		t.Errorf("the study is %v, expected %v", state, request.State)
	}
}

// The policy "late" has ID 2 in the lost ledger. It gets ID 1 if a receipt restores it, and otherwise ID 3.
func TestRestoreChargesAPolicyWhoseIDHasChanged(t *testing.T) {
	t.Parallel()
	for hasReceipt, expectedID := range map[bool]uint32{true: 1, false: 3} {
		cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 4)
		cluster.createBackup()
		// The transaction exceeds this policy's ceiling, so that the recorded cost of ID 1 is not that of "late".
		testutil.Must(cluster.operator.CreatePolicy(t.Context(), &pomonav1.CreatePolicyRequest{
			Name: "unused", Delta: 1e-5, Order: 2, MaxAllowanceShare: 0.1,
			Allowance: &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: 2 * largeCostUnits},
		}))
		cluster.createPolicy("late")
		caller := cluster.hospital.LedgerServiceClient
		if hasReceipt {
			caller = cluster.hospital
		}
		request := &pomonav1.EnrollPatientsRequest{Policy: "late", Tokens: patient.JoinTokens(tokens)}
		lostIndexes := testutil.Must(caller.EnrollPatients(t.Context(), request)).PatientIndexes
		cluster.chargeLargeCost("recorded", tokens)
		truth, flags := cluster.getBudget(tokens[0]), cluster.exportLogs()
		cluster.destroyLedger()
		cluster.restoreNodes(testutil.Must(cluster.prepareRestore(flags...)).RestoreID, cluster.LedgerNodes...)

		for _, name := range []string{"other", "another", "late"} {
			cluster.createPolicy(name)
		}
		indexes := cluster.enrollTokens("late", tokens)
		isReused := slices.ContainsFunc(indexes, func(index uint32) bool { return slices.Contains(lostIndexes, index) })
		if hasReceipt && !slices.Equal(indexes, lostIndexes) || !hasReceipt && isReused {
			t.Errorf("with a receipt %v, the indexes are %v, and were %v", hasReceipt, indexes, lostIndexes)
		}
		for _, token := range tokens {
			restored := cluster.getBudget(token)
			if truth.Policy.Id != 2 || restored.Policy.Id != expectedID || restored.CommittedUnits < truth.CommittedUnits {
				t.Errorf("with a receipt %v, budget is %v, expected policy ID %d and the spend of %v", hasReceipt, restored, expectedID, truth)
			}
		}
	}
}

// This test shows an open bug, and is expected to fail: two patients with equal receipts had different policies.
func TestRestoreOfSecondVersionKeepsThePolicyOfAGapPatient(t *testing.T) {
	t.Parallel()
	ctx, cluster, tokens := t.Context(), startFixture(t, singleNodeTopology), makeTokens("patient", 2)
	bounded, unbounded := tokens[0], tokens[1]
	testutil.Must(cluster.operator.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{
		Name: "high-order", Delta: 1e-5, Order: 8, Allowance: &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: capacityUnits},
	}))
	cluster.createBackup()
	// Version 2 wrote a receipt only for prior spend, and without details.
	hospital := cluster.hospital.LedgerServiceClient
	testutil.Must(hospital.EnrollPatients(ctx, &pomonav1.EnrollPatientsRequest{Policy: "high-order", Tokens: unbounded[:]}))
	request := &pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: patient.JoinTokens(tokens), PriorSpendUnits: []uint64{7, 7}}
	testutil.Must(hospital.EnrollPatients(ctx, request))
	stored := receipt.NewEnrollment(request, "hospital-0", nil)
	stored.DeploymentID, stored.Details = cluster.Deployment.GetManifest().DeploymentID.String(), receipt.Details{}
	path := stored.MakePath(filepath.Join(cluster.Directory, "receipts"), "hospital-0")
	testutil.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), receipt.WriteReceipt(path, stored)))
	if units := cluster.getBudget(bounded).CommittedUnits; units != 7 || cluster.getBudget(unbounded).RemainingUnits != 0 {
		t.Fatalf("committed_units is %d before the loss, expected 7, and no allowance for the other patient", units)
	}
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)

	cluster.enrollTokens("high-order", tokens)
	if units := cluster.getBudget(unbounded).RemainingUnits; units != 0 {
		t.Fatalf("remaining_units is %d for the patient who was exhausted before the loss, expected 0", units)
	}
	if units := cluster.getBudget(bounded).RemainingUnits; units != 0 {
		t.Fatalf("remaining_units is %d: if the bug is fixed, make this the expected result and delete the known issue", units)
	}
	t.Skip("expected failure: the patient has the policy of the later import, whose order does not bound the prior spend")
}
