package backup_test

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// exportLogs returns the flags that name the copies.
func (cluster *fixture) exportLogs() []string {
	cluster.saveOutput("audit.jsonl", "auditor", "audit", "export")
	cluster.saveOutput("access.jsonl", "auditor", "audit", "access")
	return []string{"--audit-log=audit.jsonl", "--access-log=access.jsonl", "--unrecorded-share=0"}
}

// The calls on LedgerServiceClient leave no receipt.
func TestRestoreUsesOrRefusesLoggedCalls(t *testing.T) {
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
