package ledger_test

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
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
	}
	hash := sha256.Sum256([]byte("not enrolled"))
	checkEqual(t, "charged_count", f.chargeTokens(hex.EncodeToString(hash[:]), 1, token), 1)
}
