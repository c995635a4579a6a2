package ledgerclient

import (
	"context"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// MergePatients calls LedgerService.MergePatients.
func (client *Client) MergePatients(
	ctx context.Context, request *pomonav1.MergePatientsRequest,
) (*pomonav1.MergePatientsResponse, error) {
	return callLedger(ctx, client, stub.MergePatients, request, largeCall)
}

// WithdrawPatients calls LedgerService.WithdrawPatients.
func (client *Client) WithdrawPatients(
	ctx context.Context, request *pomonav1.WithdrawPatientsRequest,
) (*pomonav1.WithdrawPatientsResponse, error) {
	return callLedger(ctx, client, stub.WithdrawPatients, request, largeCall)
}
