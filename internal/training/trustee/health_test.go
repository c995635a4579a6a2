package trustee_test

import (
	"bytes"
	"context"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport/transporttest"
	"github.com/pomona-consortium/pomona/internal/training/trustee"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// layoutLedger answers GetLayout with err, which may be nil.
type layoutLedger struct {
	pomonav1connect.LedgerServiceClient
	err error
}

func (ledger layoutLedger) GetLayout(context.Context, *pomonav1.GetLayoutRequest) (*pomonav1.GetLayoutResponse, error) {
	return &pomonav1.GetLayoutResponse{}, ledger.err
}

func TestHealthCheckReportsTheCommitteeAndRequiresTheLedger(t *testing.T) {
	cluster := startCluster(t)
	checkHealth := func(ledgerErr error) (*pomonav1.GetNonceResponse, error) {
		options, err := trustee.NewServerOptions(cluster.issueTrusteeIdentity(0), cluster.Deployment.TrusteeKeys[0], "", layoutLedger{err: ledgerErr})
		testutil.RequireNoError(t, err)
		client := cluster.newClient("aggregator/a", transporttest.StartServer(t, options).GetAddress())
		return client.GetNonce(t.Context(), &pomonav1.GetNonceRequest{CheckHealth: true})
	}
	expectedHash := cluster.Committee.GetHash()
	if response, err := checkHealth(nil); !bytes.Equal(response.GetCommitteeHash(), expectedHash[:]) {
		t.Errorf("committee_hash is %x with error %v, expected %x", response.GetCommitteeHash(), err, expectedHash)
	}
	_, err := checkHealth(context.DeadlineExceeded)
	requireRefusal(t, err, apierror.Unavailable, "cannot reach the ledger")
}
