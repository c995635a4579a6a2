package ledgerclient

import (
	"testing"
	"testing/synctest"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestFirstVersionGetsNoFieldThatItWouldIgnore(t *testing.T) {
	// The nodes' empty responses state no cluster version.
	client, ctx := new(fakeNodes).newClient(), t.Context()
	_, err := client.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{MaxAllowanceShare: 0.1})
	testutil.RequireErrorText(t, err, "max_allowance_share needs cluster version 2, but the cluster has version 1")
	_, err = client.EnrollPatients(ctx, &pomonav1.EnrollPatientsRequest{PriorSpendUnits: []uint64{0, 7}})
	testutil.RequireErrorText(t, err, "prior_spend_units of enrolled patients needs cluster version 2")
	testutil.Must(client.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{MaxAllowanceShare: 1}))
	testutil.Must(client.EnrollPatients(ctx, &pomonav1.EnrollPatientsRequest{PriorSpendUnits: []uint64{0, 0}}))
}

func TestNodeOfAnEarlierVersionGetsNoMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := new(fakeNodes).newClient().MergePatients(t.Context(), &pomonav1.MergePatientsRequest{})
		testutil.RequireErrorText(t, err, "a merge needs cluster version 3")
	})
}
