package client

import (
	"context"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/receipt"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const mergePollInterval = 200 * time.Millisecond

// MergePatients joins two tokens of one person under the kept token's allowance. It waits until the reservations on
// both have ended, and succeeds only once a receipt is durable in [Config.ReceiptDirectory]. After an error, both
// tokens may be denied until the call is repeated.
func (ledger *Ledger) MergePatients(
	ctx context.Context, request *pomonav1.MergePatientsRequest,
) (*pomonav1.MergePatientsResponse, error) {
	for {
		response, err := ledger.LedgerServiceClient.MergePatients(ctx, request)
		if err != nil {
			return nil, err
		}
		if response.Finished {
			digests := appendDigest(appendDigest(nil, request.KeptToken), request.DuplicateToken)
			return response, ledger.receipts.writeReceipt(receipt.Receipt{IsMerge: true, Digests: digests})
		}
		if err := transport.Sleep(ctx, mergePollInterval); err != nil {
			return nil, err
		}
	}
}

// WithdrawPatients denies patients in all later reservations, also those who are not enrolled yet. It succeeds only
// once a receipt is durable in [Config.ReceiptDirectory].
func (ledger *Ledger) WithdrawPatients(
	ctx context.Context, request *pomonav1.WithdrawPatientsRequest,
) (*pomonav1.WithdrawPatientsResponse, error) {
	response, err := ledger.LedgerServiceClient.WithdrawPatients(ctx, request)
	if err != nil {
		return nil, err
	}
	withdrawal := receipt.Receipt{IsWithdrawal: true}
	for token := range slices.Chunk(request.GetTokens(), patient.TokenSize) {
		withdrawal.Digests = appendDigest(withdrawal.Digests, token)
	}
	return response, ledger.receipts.writeReceipt(withdrawal)
}
