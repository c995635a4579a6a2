package ledgerclient

import (
	"context"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// ListHospitalBudgets calls LedgerService.ListHospitalBudgets.
func (client *Client) ListHospitalBudgets(
	ctx context.Context, request *pomonav1.ListHospitalBudgetsRequest,
) (*pomonav1.ListHospitalBudgetsResponse, error) {
	return callLedger(ctx, client, stub.ListHospitalBudgets, request, largeCall)
}

// GetPatientPolicies calls LedgerService.GetPatientPolicies.
func (client *Client) GetPatientPolicies(
	ctx context.Context, request *pomonav1.GetPatientPoliciesRequest,
) (*pomonav1.GetPatientPoliciesResponse, error) {
	return callLedger(ctx, client, stub.GetPatientPolicies, request, largeCall)
}

// GetUploadCharge calls LedgerService.GetUploadCharge.
func (client *Client) GetUploadCharge(
	ctx context.Context, request *pomonav1.GetUploadChargeRequest,
) (*pomonav1.GetUploadChargeResponse, error) {
	return callLedger(ctx, client, stub.GetUploadCharge, request, smallCall)
}
