package service_test

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/receipt"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/ledger/service"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestNodeCopiesAStopThatMayHaveCommitted(t *testing.T) {
	configuration := ledgertest.Initialize(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1}).Configs[0]
	intercept, _ := service.NewReceiptInterceptor(configuration, testutil.Must(receipt.OpenNodeWriter(configuration)), nil, nil, slog.Default())
	request := connect.NewRequest(&pomonav1.SetStudyStateRequest{Study: "heart", State: pomonav1.StudyState_STUDY_STATE_STOPPED})
	for index, callErr := range []error{apierror.New(apierror.Unavailable, "no leader"), nil} {
		_, _ = intercept(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
			return connect.NewResponse(&pomonav1.SetStudyStateResponse{}), callErr
		})(t.Context(), request)
		if paths := testutil.Must(filepath.Glob(filepath.Join(configuration.GetReceiptDirectory(), "*", "*.json"))); len(paths) != index+1 {
			t.Errorf("the node has %d receipts after the error %v, expected %d", len(paths), callErr, index+1)
		}
	}
}
