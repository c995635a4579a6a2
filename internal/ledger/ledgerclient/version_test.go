package ledgerclient

import (
	"testing"
	"testing/synctest"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestLedgerOfFirstVersionGetsNoCallThatItWouldMisread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The nodes' empty responses state no cluster version.
		client, ctx := new(fakeNodes).newClient(), t.Context()
		_, policyErr := client.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{MaxAllowanceShare: 0.1})
		_, enrollmentErr := client.EnrollPatients(ctx, &pomonav1.EnrollPatientsRequest{})
		_, mergeErr := client.MergePatients(ctx, &pomonav1.MergePatientsRequest{})
		for _, err := range []error{policyErr, enrollmentErr, mergeErr} {
			testutil.RequireErrorText(t, err, "the ledger has version 1, but this program has version 5")
		}
	})
}
