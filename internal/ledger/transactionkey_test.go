package ledger_test

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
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

// This test shows an open bug, and is expected to fail: a key is checked only against the caller's own patients.
func TestKeyWithAnotherHospitalsTokenIsRefused(t *testing.T) {
	t.Parallel()
	f, token := startFixture(t, smallTopology), patient.Token(sha256.Sum256([]byte("foreign")))
	enrollment := &pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: token[:]}
	testutil.Must(f.NewClient("hospital/hospital-1/admin").EnrollPatients(f.ctx, enrollment))
	if _, err := f.hospital.ReserveBudget(f.ctx, newReserveRequest(hex.EncodeToString(token[:]), selectTokens(f.tokens[0]))); err != nil {
		t.Fatalf("error is %v: if the bug is fixed, make this the expected result and delete the known issue", err)
	}
	t.Skip("expected failure: the key has another hospital's token, and was accepted")
}
