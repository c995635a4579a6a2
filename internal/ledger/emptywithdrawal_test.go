package ledger_test

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestWithdrawalWithoutTokensIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	_, err := f.hospital.WithdrawPatients(f.ctx, &pomonav1.WithdrawPatientsRequest{})
	checkError(t, err, apierror.InvalidArgument, "tokens is empty")
}
