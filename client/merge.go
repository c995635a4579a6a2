package client

import (
	"context"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const mergePollInterval = 200 * time.Millisecond

// MergePatients joins two tokens of one person under the kept token's allowance. It waits until the reservations on
// both have ended. After an error, both tokens may be denied until the call is repeated.
func (ledger *Ledger) MergePatients(
	ctx context.Context, request *pomonav1.MergePatientsRequest,
) (*pomonav1.MergePatientsResponse, error) {
	for {
		response, err := ledger.LedgerServiceClient.MergePatients(ctx, request)
		if err != nil || response.Finished {
			return response, err
		}
		if err := transport.Sleep(ctx, mergePollInterval); err != nil {
			return nil, err
		}
	}
}
