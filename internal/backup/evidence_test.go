package backup_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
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
