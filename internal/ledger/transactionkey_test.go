package ledger_test

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestKeyWithPatientTokenIsRefused(t *testing.T) {
	t.Parallel()
	f, token := startFixture(t, smallTopology), patient.Token(sha256.Sum256([]byte("enrolled")))
	f.enrollWithPriorSpend("standard", token, 0)
	for _, text := range []string{hex.EncodeToString(token[:]), base64.StdEncoding.EncodeToString(token[:])} {
		_, err := f.hospital.ReserveBudget(f.ctx, newReserveRequest("survey-"+text, selectTokens(f.tokens[0])))
		checkError(t, err, apierror.InvalidArgument, "key contains a patient's token")
		if err != nil && strings.Contains(err.Error(), text) {
			t.Error("the error contains the token")
		}
		for _, key := range []string{"survey-" + text, text + "\n"} {
			if _, err := f.hospital.GetTransaction(f.ctx, &pomonav1.GetTransactionRequest{Key: key}); err == nil ||
				strings.Contains(err.Error(), text) {
				t.Errorf("error of GetTransaction is %v, expected one without the token", err)
			}
		}
	}
	hash := sha256.Sum256([]byte("not enrolled"))
	checkEqual(t, "charged_count", f.chargeTokens(hex.EncodeToString(hash[:]), 1, token), 1)
}

func TestKeyWithAnotherHospitalsTokenIsRedacted(t *testing.T) {
	t.Parallel()
	f, token := startFixture(t, smallTopology), patient.Token(sha256.Sum256([]byte("foreign")))
	enrollment := &pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: token[:]}
	reader, key := f.NewClient("hospital/hospital-1/admin"), hex.EncodeToString(token[:])
	testutil.Must(reader.EnrollPatients(f.ctx, enrollment))
	testutil.Must(f.hospital.ReserveBudget(f.ctx, newReserveRequest(key, selectTokens(f.tokens[0]))))
	for range 2 {
		committed := testutil.Must(f.hospital.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: key}))
		checkEqual(t, "key", committed.Transaction.GetTransaction().Key, key)
	}
	var records [][]byte
	for group := range testutil.Must(reader.GetLayout(f.ctx, &pomonav1.GetLayoutRequest{})).DecisionGroupCount {
		records = append(records, testutil.Must(reader.ListAuditRecords(f.ctx, &pomonav1.ListAuditRecordsRequest{DecisionGroup: group})).Records...)
	}
	records = slices.DeleteFunc(records, func(encoded []byte) bool {
		var record pomonav1.AuditRecord
		testutil.RequireNoError(t, proto.Unmarshal(encoded, &record))
		return restorerecord.IsProjectChange(record.Outcome) && !strings.Contains(string(encoded), key)
	})
	if len(records) != 1 || strings.Contains(string(records[0]), key) {
		t.Errorf("records are %q, expected one without the token", records)
	}
}

func TestRedactedKeyIsRefused(t *testing.T) {
	t.Parallel()
	f, key := startFixture(t, singleGroupTopology), "redacted:"+strings.Repeat("5f", 16)
	checkError(t, getError(f.hospital.ReserveBudget(f.ctx, newReserveRequest(key, selectTokens(f.tokens[0])))), apierror.InvalidArgument, "redacted key")
	checkError(t, getError(f.hospital.GetTransaction(f.ctx, &pomonav1.GetTransactionRequest{Key: key})), apierror.InvalidArgument, "redacted key")
	checkEqual(t, "charged_count", f.chargeTokens("redacted:survey", 1, f.tokens[0]), 1)
}
