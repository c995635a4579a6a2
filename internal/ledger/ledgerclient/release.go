package ledgerclient

import (
	"context"
	"sync"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

var getReleaseStub = sync.OnceValue(func() stub {
	return pomonav1connect.NewLedgerServiceClient(attemptSender{}, transport.FormatURL("ledger.invalid"),
		transport.NewClientOptions(), connect.WithSendMaxBytes(transport.MaxReleaseBytes))
})

// sendRelease is stub.ReleaseModel with that call's own size limit.
func sendRelease(_ stub, ctx context.Context, request *pomonav1.ReleaseModelRequest) (*pomonav1.ReleaseModelResponse, error) { //nolint:revive // It has the signature of a method expression.
	return getReleaseStub().ReleaseModel(ctx, request)
}
