package hospital

import (
	"context"
	"io"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// indexlessLedger reveals no index at cluster version 5, as during an outage of the archive. At version 4 it refuses
// omits_indexes, as a node of that version does.
type indexlessLedger struct {
	*outageLedger
	clusterVersion uint32
}

func (ledger indexlessLedger) GetLayout(context.Context, *pomonav1.GetLayoutRequest) (*pomonav1.GetLayoutResponse, error) {
	return &pomonav1.GetLayoutResponse{ShardCount: outageShardCount, ClusterVersion: ledger.clusterVersion}, nil
}

func (ledger indexlessLedger) ResolvePatients(_ context.Context, request *pomonav1.ResolvePatientsRequest) (*pomonav1.ResolvePatientsResponse, error) {
	if request.OmitsIndexes != (ledger.clusterVersion >= clusterversion.Fifth) {
		return nil, apierror.New(apierror.InvalidArgument, "omits_indexes is %t at cluster version %d", request.OmitsIndexes, ledger.clusterVersion)
	}
	return &pomonav1.ResolvePatientsResponse{}, nil
}

func TestWithdrawalFileAsksForNoIndexFromVersionFive(t *testing.T) {
	for _, clusterVersion := range []uint32{clusterversion.Fourth, clusterversion.Fifth} {
		ledger := &outageLedger{}
		session, path := newOutageSession(t, ledger, generateShardTokens(healthyShard, 2))
		session.LedgerServiceClient = indexlessLedger{ledger, clusterVersion}
		testutil.RequireNoError(t, (&application{&common.Application{Stdout: io.Discard}}).withdrawTokenFile(t.Context(), session, path, "", false))
		if len(ledger.withdrawalTimes) != 2 {
			t.Errorf("cluster version %d: %d patients were withdrawn, expected 2", clusterVersion, len(ledger.withdrawalTimes))
		}
	}
}
