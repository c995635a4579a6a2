package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var singleGroupTopology = localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1}

func TestOnlyAuditorsReadTheStudiesOfAStatement(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleGroupTopology)
	var spends []*pomonav1.StudySpend
	for _, study := range []string{"hiv", "sepsis"} {
		defer f.startStudy(newStudyRequest(study, 10))()
		attempt := f.openAttempt(study, 1)
		f.reserveAttempt(attempt, f.indexes...)
		testutil.Must(f.aggregator.CommitAttempt(f.ctx, newCommitRequest(attempt, 10)))
		round := testutil.Must(f.operator.ListAttempts(f.ctx, &pomonav1.ListAttemptsRequest{Study: study})).Attempts[0]
		spends = append(spends, &pomonav1.StudySpend{
			Study: study, CommittedUnits: costUnits, RoundCount: 1,
			FirstTimeUnixMs: round.OpenTimeUnixMs, LatestTimeUnixMs: round.OpenTimeUnixMs,
		})
	}
	enrollment := &pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: f.tokens[0][:]}
	testutil.Must(f.NewClient("hospital/hospital-1/admin").EnrollPatients(f.ctx, enrollment))

	request := &pomonav1.GetBudgetRequest{Token: f.tokens[0][:], IncludeStatement: true}
	call := &pomonav1.ReadCall{Kind: &pomonav1.ReadCall_GetBudget{GetBudget: request}}
	total := []*pomonav1.StudySpend{{CommittedUnits: 2 * costUnits}}
	f.waitUntilSettled()
	for principal, expectedStudies := range map[string][]*pomonav1.StudySpend{
		"hospital/hospital-0/admin": total,
		"hospital/hospital-1/admin": total,
		"operator/admin":            total,
		"auditor/carol":             spends,
	} {
		client, expected := f.NewClient(principal), &pomonav1.Statement{Studies: expectedStudies}
		checkEqual(t, principal+"'s statement", testutil.Must(client.GetBudget(f.ctx, request)).Statement, expected)
		batch := testutil.Must(client.BatchReads(f.ctx, &pomonav1.BatchReadsRequest{Calls: []*pomonav1.ReadCall{call}}))
		checkEqual(t, principal+"'s batched statement", batch.Results[0].GetBudget().GetStatement(), expected)
	}
}

// describeAccessLog returns the distinct records of a patient, because a hedged call has one for each node.
func (f *fixture) describeAccessLog(token patient.Token, startTime time.Time) (lines []string) {
	visit := func(record *pomonav1.AccessRecord) error {
		lastTimeMs := max(record.TimeUnixMs, record.EndTimeUnixMs)
		if record.TimeUnixMs < startTime.UnixMilli() || lastTimeMs > time.Now().UnixMilli() {
			return fmt.Errorf("record %v has a time outside the test", record)
		}
		line := fmt.Sprint(record.Kind, " ", record.Actor)
		if outcome := record.Transaction; outcome != nil {
			isUncharged := patient.OpenPackedSet(record.UnchargedPatientSet).Contains(f.indexes[0])
			line += fmt.Sprintf(" %s %v %q %t", outcome.GetTransaction().GetKey(), outcome.State, record.EndActor, isUncharged)
		}
		lines = append(lines, line)
		return nil
	}
	testutil.RequireNoError(f.t, audit.FetchAccessLog(f.ctx, f.NewClient("auditor/carol"), token[:], visit))
	slices.Sort(lines)
	return slices.Compact(lines)
}

func TestAccessLogRecordsEachActionWithActorAndTime(t *testing.T) {
	t.Parallel()
	startTime := time.Now()
	f := startFixture(t, smallTopology)
	dave, erin, token := f.NewClient("hospital/hospital-1/dave"), f.NewClient("hospital/hospital-1/erin"), f.tokens[0]
	read := &pomonav1.GetBudgetRequest{Token: token[:], IncludeStatement: true}
	checkError(t, getError(dave.GetBudget(f.ctx, read)), apierror.UnknownPatient, "no patient enrolled")
	testutil.Must(dave.EnrollPatients(f.ctx, &pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: token[:]}))
	testutil.Must(erin.GetBudget(f.ctx, read))
	testutil.Must(dave.ReserveBudget(f.ctx, newReserveRequest("first", selectTokens(token))))
	testutil.Must(erin.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: "first"}))
	testutil.Must(dave.ReserveBudget(f.ctx, newReserveRequest("second", selectTokens(token))))
	testutil.Must(dave.ReleaseBudget(f.ctx, &pomonav1.ReleaseBudgetRequest{Key: "second"}))
	testutil.Must(f.operator.ReserveBudget(f.ctx, newReserveRequest("all", selectIndexes(f.indexes...))))
	commit := &pomonav1.CommitBudgetRequest{Key: "all", UnchargedPatients: selectIndexes(f.indexes[:50]...)}
	testutil.Must(f.operator.CommitBudget(f.ctx, commit))
	testutil.Must(erin.WithdrawConsent(f.ctx, &pomonav1.WithdrawConsentRequest{Token: token[:]}))

	f.StopNodes(f.ListNodeIDs()...)
	f.StartNodes(f.ListNodeIDs()...)
	f.WaitForLeaders()
	const transaction = "ACCESS_KIND_DIRECT_TRANSACTION "
	expected := []string{
		transaction + `hospital/hospital-1/dave first OUTCOME_STATE_COMMITTED "hospital/hospital-1/erin" false`,
		transaction + `hospital/hospital-1/dave second OUTCOME_STATE_ABORTED "hospital/hospital-1/dave" false`,
		transaction + `operator/admin all OUTCOME_STATE_COMMITTED "operator/admin" true`,
		"ACCESS_KIND_ENROLLMENT hospital/hospital-0/admin",
		"ACCESS_KIND_ENROLLMENT hospital/hospital-1/dave",
		"ACCESS_KIND_STATEMENT_READ hospital/hospital-1/erin",
		"ACCESS_KIND_WITHDRAWAL hospital/hospital-1/erin",
	}
	checkEqual(t, "records of patient 0", f.describeAccessLog(token, startTime), expected)
	checkEqual(t, "records of patient 1", f.describeAccessLog(f.tokens[1], startTime), expected[2:4])
}

func hashBytes(parts ...[]byte) []byte {
	hash := sha256.Sum256(slices.Concat(parts...))
	return hash[:]
}

func TestAuditDigestsConfirmAPatientOnlyWithTheSalt(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleGroupTopology)
	defer f.startStudy(newStudyRequest("study", 10))()
	attempt := f.openAttempt("study", 1)
	f.reserveAttempt(attempt, f.indexes[0])
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, newCommitRequest(attempt, 10)))
	reserve, commit := newReserveRequest("key", selectIndexes(f.indexes[0])), &pomonav1.CommitBudgetRequest{Key: "key"}
	testutil.Must(f.hospital.ReserveBudget(f.ctx, reserve))
	testutil.Must(f.hospital.CommitBudget(f.ctx, commit))

	hospital, withSalts := f.NewClient("hospital/hospital-1/admin"), &pomonav1.ListAuditRecordsRequest{IncludeSalts: true}
	checkError(t, getError(hospital.ListAuditRecords(f.ctx, withSalts)), apierror.PermissionDenied, "include_salts")
	page := testutil.Must(hospital.ListAuditRecords(f.ctx, &pomonav1.ListAuditRecordsRequest{}))
	salts := testutil.Must(f.NewClient("auditor/carol").ListAuditRecords(f.ctx, withSalts)).Salts
	// The study's grant enters the log at any time.
	for position, encoded := range slices.Backward(page.Records) {
		var record pomonav1.AuditRecord
		if testutil.RequireNoError(t, proto.Unmarshal(encoded, &record)); restorerecord.IsProjectChange(record.Outcome) {
			page.Records, salts = slices.Delete(page.Records, position, position+1), slices.Delete(salts, position, position+1)
		}
	}
	if len(page.Records) != 2 || len(page.Salts) != 0 || bytes.Equal(salts[0], salts[1]) {
		t.Fatalf("page is %v and salts are %x, expected 2 records with distinct, secret salts", page, salts)
	}
	var round, transaction pomonav1.AuditRecord
	testutil.RequireNoError(t, proto.Unmarshal(page.Records[0], &round))
	testutil.RequireNoError(t, proto.Unmarshal(page.Records[1], &transaction))

	set, header := encodeIndexes(f.indexes[0]), make([]byte, 12)
	binary.BigEndian.PutUint32(header[4:], uint32(len(set)))
	charges, roundCharges := hashBytes(header, set), hashBytes(make([]byte, 12), hashBytes(set))
	checkEqual(t, "the round's charges_sha256", round.Outcome.ChargesSha256, hashBytes(salts[0], roundCharges))
	checkEqual(t, "charges_sha256", transaction.Outcome.ChargesSha256, hashBytes(salts[1], charges))
	checkEqual(t, "request_digest", transaction.RequestDigest, hashBytes(salts[1], hashBytes(statestore.Marshal(reserve)))[:16])
	checkEqual(t, "commit_digest", transaction.CommitDigest, hashBytes(salts[1], hashBytes(statestore.Marshal(commit)))[:16])
}
