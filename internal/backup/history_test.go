package backup_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// With a share of 0, a restore of an idle ledger must change nothing that a caller can read.
func TestRestoreKeepsEveryRecordOfAnIdleLedger(t *testing.T) {
	t.Parallel()
	ctx, cluster, tokens := t.Context(), startFixture(t, singleNodeTopology), makeTokens("patient", 10)
	testutil.Must(cluster.operator.UpdateArchive(ctx, &pomonav1.UpdateArchiveRequest{MaxUnarchivedShare: new(0.0)}))
	testutil.Must(cluster.operator.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{
		Name: "high-order", Delta: 1e-5, Order: 8, Allowance: &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: capacityUnits},
	}))
	otherHospital := cluster.openLedger("hospital-1")
	enrollAtOther := func(policy string, token client.Token, units uint64) {
		testutil.Must(otherHospital.EnrollTokens(ctx, client.Enrollment{Policy: policy, Tokens: []client.Token{token}, PriorSpendUnits: []uint64{units}}))
	}
	// Tokens 0 and 1 have two hospitals' prior spend, and conflicting policies.
	enrollAtOther("high-order", tokens[1], 0)
	cluster.enrollTokens("standard", tokens, 3, 3, 0, 0, 0, 5, 7, 0, 0, 0)
	enrollAtOther("standard", tokens[0], 4)
	// Token 2 has an excess of prior spend, token 3 is left out of a commit, and tokens 5 to 7 are one person.
	cluster.chargeLargeCost("first", tokens[2:3])
	enrollAtOther("standard", tokens[2], capacityUnits)
	testutil.Must(cluster.reserveLargeCost("partial", tokens[3:7]))
	partialCommit := &pomonav1.CommitBudgetRequest{Key: "partial", UnchargedPatients: client.SelectTokens(tokens[3:4])}
	testutil.Must(cluster.hospital.CommitBudget(ctx, partialCommit))
	cluster.mergeTokens(tokens[6], tokens[7])
	cluster.mergeTokens(tokens[5], tokens[6])
	cluster.withdrawConsent(tokens[8])
	testutil.Must(cluster.createStudy())
	cluster.saveOutput("audit.jsonl", "hospital-1", "audit", "export")
	testutil.Must(cluster.operator.UpdatePolicy(ctx, &pomonav1.UpdatePolicyRequest{Name: "standard", MaxAllowanceShare: 0.5}))
	var lostBudgets []*pomonav1.GetBudgetResponse
	for _, token := range tokens {
		lostBudgets = append(lostBudgets, cluster.getBudget(token))
	}
	lostAccess := string(testutil.Must(cluster.runCommand("auditor", "audit", "access")))
	testutil.Must(cluster.operator.SetStudyState(ctx, &pomonav1.SetStudyStateRequest{Study: studyName, State: pomonav1.StudyState_STUDY_STATE_STOPPED}))
	cluster.withdrawConsent(tokens[9])
	lostBudgets[9].ConsentWithdrawn = true

	if report := cluster.restoreLedger(); report.UnfinishedMergeCount != 0 || report.ChargedHoldCount != 0 || report.ChargedShares["standard"] != 0 {
		t.Errorf("report is %+v, expected no charge and no unfinished merge", report)
	}
	if access := string(testutil.Must(cluster.runCommand("auditor", "audit", "access"))); !containsLines(access, lostAccess) {
		t.Errorf("the access log is\n%s\nexpected it to have\n%s", access, lostAccess)
	}
	for position, token := range tokens {
		if budget := cluster.getBudget(token); !proto.Equal(budget, lostBudgets[position]) {
			t.Errorf("budget at position %d is %v, expected %v", position, budget, lostBudgets[position])
		}
	}
	testutil.Must(cluster.hospital.CommitBudget(ctx, partialCommit))
	_, err := cluster.reserveLargeCost("first", tokens[:1])
	testutil.RequireErrorText(t, err, "already used with a different request")
	_, err = cluster.operator.SetStudyState(ctx, &pomonav1.SetStudyStateRequest{Study: studyName, State: pomonav1.StudyState_STUDY_STATE_RUNNING})
	testutil.RequireErrorText(t, err, "is stopped")
	testutil.Must(cluster.runCommand("hospital-1", "audit", "verify", "audit.jsonl", "--live"))
	if settings := testutil.Must(cluster.operator.UpdateArchive(ctx, &pomonav1.UpdateArchiveRequest{})).Settings; settings.MaxUnarchivedBillionths != 0 {
		t.Errorf("the archive's settings are %v, expected the lost ledger's share of 0", settings)
	}
}

func containsLines(text, part string) bool {
	for line := range strings.Lines(part) {
		if !strings.Contains(text, line) {
			return false
		}
	}
	return true
}

func TestMergeAfterARestoreAddsTwiceTheShare(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 6)
	cluster.enrollTokens("standard", tokens[:4])
	testutil.Must(cluster.reserveLargeCost("open", tokens[2:4]))
	// This call waits for the decision group's log, and so for the open transaction's record.
	testutil.Must(cluster.createStudy())
	cluster.restoreLedger()
	cluster.enrollTokens("standard", tokens[4:])
	request := &pomonav1.GetBudgetRequest{Token: tokens[0][:], IncludeStatement: true}
	if statement := testutil.Must(cluster.hospital.GetBudget(t.Context(), request)).Statement; statement.RestoreUnits != shareUnits {
		t.Errorf("statement is %v, expected restore_units %d", statement, shareUnits)
	}
	// A release with both tokens costs four times one token's charge.
	for position, expectedRDP := range []uint64{4 * 9, 4 * (400 + 9), 0} {
		// Only its commit would have shown whether the open transaction was sampled.
		budget := testutil.Must(cluster.operator.MergePatients(t.Context(), &pomonav1.MergePatientsRequest{
			KeptToken: tokens[2*position][:], DuplicateToken: tokens[2*position+1][:], AssumeUnsampled: position == 1,
		})).Budget
		if budget.Merge.OverlapUnbounded || budget.CommittedUnits/unitsPerRDP != expectedRDP {
			t.Errorf("budget of person %d is %v, expected a spend of %d", position, budget, expectedRDP)
		}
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
	cluster.restoreLedger()
	request := &pomonav1.GetUploadChargeRequest{Attempt: attempt, Client: "agent-0"}
	if state := testutil.Must(cluster.openLedger("agent-0").GetUploadCharge(ctx, request)).State; state != pomonav1.ChargeState_CHARGE_STATE_UNKNOWN {
		t.Errorf("state is %v, expected it to be unknown", state)
	}
	if study := cluster.getStudy(); study.CurrentRound != attempt.Round+1 {
		t.Errorf("study is %v, expected it to pass over round %d", study, attempt.Round)
	}
}
