package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/receipt"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const mergePollInterval = 200 * time.Millisecond

// MergePatients joins two tokens of one person under the kept token's allowance. It waits until the reservations on
// both have ended, and starts only once a receipt is durable in [Config.ReceiptDirectory]. After an error, both
// tokens may be denied until the call is repeated.
func (ledger *Ledger) MergePatients(
	ctx context.Context, request *pomonav1.MergePatientsRequest,
) (*pomonav1.MergePatientsResponse, error) {
	content, readErr := receipt.NewMerge(request), ledger.checkEnrolled(ctx, request.GetKeptToken(), request.GetDuplicateToken())
	content.Details.IsUnverified = readErr != nil
	// The merge's own rejection names the field.
	content.Details.IsUnsent = readErr != nil && !receipt.IsRejection(readErr)
	pending := ledger.receipts.startReceipt(content)
	if err := pending.checkStored(); err != nil {
		return nil, err
	}
	if content.Details.IsUnsent {
		return nil, readErr
	}
	for isFirstCall := true; ; isFirstCall = false {
		response, err := ledger.LedgerServiceClient.MergePatients(ctx, request)
		// A merge is final from its first response, so a later error keeps the receipt.
		if isFirstCall {
			err = pending.finishMerge(request, err)
		}
		if err == nil && response.GetBudget().GetMerge().GetOverlapUnbounded() {
			pending.content.Details.IsOverlapUnbounded, pending.isStored = true, false
			err = pending.finishCall(nil)
		}
		if err != nil || response.Finished {
			return response, err
		}
		if err := transport.Sleep(ctx, mergePollInterval); err != nil {
			return nil, err
		}
	}
}

// checkEnrolled returns the error of the first of tokens whose budget cannot be read.
func (ledger *Ledger) checkEnrolled(ctx context.Context, tokens ...[]byte) error {
	for _, token := range tokens {
		if _, err := ledger.GetBudget(ctx, &pomonav1.GetBudgetRequest{Token: token}); err != nil {
			return err
		}
	}
	return nil
}

// finishMerge is finishCall, and also records whether the ledger accepted or refused request.
func (pending *pendingReceipt) finishMerge(request *pomonav1.MergePatientsRequest, callErr error) error {
	if callErr == nil {
		pending.content.Details, pending.isStored = receipt.Details{}, false
	}
	if errors.As(callErr, new(ledgerclient.UnsentError)) {
		pending.content.Details.IsUnsent = true
		pending.storeContent()
	}
	refusal, isRefusal := receipt.NewMergeRefusal(request, callErr)
	if !isRefusal {
		return pending.finishCall(callErr)
	}
	refusal.DeploymentID = pending.content.DeploymentID
	pending.content = refusal
	if pending.storeContent(); pending.writeErr != nil {
		return fmt.Errorf("%w; the refusal was not stored in receipt_directory, so a restore would replay the merge: %w",
			callErr, pending.writeErr)
	}
	return callErr
}

// WithdrawPatients denies patients in all later reservations, also those who are not enrolled yet. It succeeds only
// once a receipt is durable in [Config.ReceiptDirectory].
func (ledger *Ledger) WithdrawPatients(
	ctx context.Context, request *pomonav1.WithdrawPatientsRequest,
) (*pomonav1.WithdrawPatientsResponse, error) {
	pending := ledger.receipts.startWithdrawal(request.GetTokens())
	response, err := ledger.LedgerServiceClient.WithdrawPatients(ctx, request)
	return response, pending.finishCall(err)
}
