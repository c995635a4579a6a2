package client

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/receipt"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// WithdrawConsent denies the patient in all later reservations. It succeeds only once a receipt is durable in
// [Config.ReceiptDirectory], so the withdrawal outlives a loss of the whole ledger.
func (ledger *Ledger) WithdrawConsent(
	ctx context.Context, request *pomonav1.WithdrawConsentRequest,
) (*pomonav1.WithdrawConsentResponse, error) {
	response, err := ledger.LedgerServiceClient.WithdrawConsent(ctx, request)
	if err != nil {
		return nil, err
	}
	withdrawal := receipt.Receipt{IsWithdrawal: true, Digests: appendDigest(nil, request.GetToken())}
	return response, ledger.receipts.writeReceipt(withdrawal)
}

// EnrollPatients enrolls one batch of patients; see [Ledger.EnrollTokens]. If any has a prior spend, it succeeds only
// once a receipt is durable in [Config.ReceiptDirectory]. SharesPriorSpend defaults to false, for the operator too.
func (ledger *Ledger) EnrollPatients(
	ctx context.Context, request *pomonav1.EnrollPatientsRequest,
) (*pomonav1.EnrollPatientsResponse, error) {
	request = proto.CloneOf(request)
	request.SharesPriorSpend = new(request.GetSharesPriorSpend())
	response, err := ledger.LedgerServiceClient.EnrollPatients(ctx, request)
	if err != nil {
		return nil, err
	}
	hospital := cmp.Or(request.GetHospital(), ledger.receipts.caller.GetPrincipal().Hospital)
	declaration := receipt.Receipt{Hospital: hospital, Policy: request.GetPolicy(), IsShared: request.GetSharesPriorSpend()}
	for position, units := range request.GetPriorSpendUnits() {
		if units > 0 {
			declaration.Digests = appendDigest(declaration.Digests, request.Tokens[position*patient.TokenSize:])
			declaration.PriorSpendUnits = append(declaration.PriorSpendUnits, units)
		}
	}
	if len(declaration.Digests) == 0 {
		return response, nil
	}
	return response, ledger.receipts.writeReceipt(declaration)
}

// appendDigest appends the digest of the first of tokens, which the ledger has validated.
func appendDigest(digests, tokens []byte) []byte {
	digest := Token(tokens).GetDigest()
	return append(digests, digest[:]...)
}

type receiptWriter struct {
	// directory is empty for the default.
	directory  string
	isDisabled bool
	caller     *identity.Identity
}

func (writer receiptWriter) writeReceipt(acknowledged receipt.Receipt) (err error) {
	if writer.isDisabled {
		return nil
	}
	acknowledged.DeploymentID = writer.caller.GetManifest().DeploymentID.String()
	directory := writer.directory
	if directory == "" {
		directory, err = os.UserConfigDir()
		directory = filepath.Join(directory, "pomona", "receipts", acknowledged.DeploymentID)
	}
	if err == nil {
		err = receipt.WriteReceipt(directory, writer.caller.GetPrincipal().Hospital, acknowledged)
	}
	if err != nil {
		return fmt.Errorf("the ledger applied the call, but its receipt was not stored: "+
			"set receipt_directory to a writable directory, and repeat the call: %w", err)
	}
	return nil
}
