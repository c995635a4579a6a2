package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/receipt"
	"github.com/pomona-consortium/pomona/internal/identity"
)

// WithdrawConsent denies the patient in all later reservations. It succeeds only once a receipt is durable in
// [Config.ReceiptDirectory], so the withdrawal outlives a loss of the whole ledger.
func (ledger *Ledger) WithdrawConsent(
	ctx context.Context, request *pomonav1.WithdrawConsentRequest,
) (*pomonav1.WithdrawConsentResponse, error) {
	pending := ledger.receipts.startWithdrawal(request.GetToken())
	response, err := ledger.LedgerServiceClient.WithdrawConsent(ctx, request)
	return response, pending.finishRepeatableCall(err)
}

// EnrollPatients enrolls one batch of patients; see [Ledger.EnrollTokens]. It succeeds only once a receipt is durable in
// [Config.ReceiptDirectory]. SharesPriorSpend defaults to false, for the operator too.
func (ledger *Ledger) EnrollPatients(
	ctx context.Context, request *pomonav1.EnrollPatientsRequest,
) (*pomonav1.EnrollPatientsResponse, error) {
	request = proto.CloneOf(request)
	request.SharesPriorSpend = new(request.GetSharesPriorSpend())
	if ledger.receipts.isDisabled {
		return ledger.LedgerServiceClient.EnrollPatients(ctx, request)
	}
	listing, err := ledger.ListPolicies(ctx, &pomonav1.ListPoliciesRequest{})
	if err != nil {
		return nil, err
	}
	hospital := cmp.Or(request.GetHospital(), ledger.receipts.caller.GetPrincipal().Hospital)
	pending := ledger.receipts.startReceipt(receipt.NewEnrollment(request, hospital, listing.Policies))
	if err := pending.checkStored(); err != nil {
		return nil, err
	}
	response, err := ledger.LedgerServiceClient.EnrollPatients(ctx, request)
	if err == nil {
		pending.content.Details.Enrollment.AddResponse(request, response)
		pending.isStored = false
	}
	return response, pending.finishCall(err)
}

// SetStudyState pauses, resumes or stops a study. A stop succeeds only once a receipt is durable in
// [Config.ReceiptDirectory].
func (ledger *Ledger) SetStudyState(
	ctx context.Context, request *pomonav1.SetStudyStateRequest,
) (*pomonav1.SetStudyStateResponse, error) {
	if request.GetState() != pomonav1.StudyState_STUDY_STATE_STOPPED {
		return ledger.LedgerServiceClient.SetStudyState(ctx, request)
	}
	pending := ledger.receipts.startReceipt(receipt.NewStop(request.GetStudy(), ledger.receipts.caller.GetPrincipal()))
	response, err := ledger.LedgerServiceClient.SetStudyState(ctx, request)
	return response, pending.finishRepeatableCall(err)
}

// UpdatePolicy changes a policy's ceiling. It succeeds only once a receipt is durable in [Config.ReceiptDirectory].
func (ledger *Ledger) UpdatePolicy(
	ctx context.Context, request *pomonav1.UpdatePolicyRequest,
) (*pomonav1.UpdatePolicyResponse, error) {
	pending := ledger.receipts.startReceipt(receipt.NewUnansweredPolicyUpdate(request))
	response, err := ledger.LedgerServiceClient.UpdatePolicy(ctx, request)
	if err == nil {
		pending.content.Details, pending.isStored = receipt.NewPolicyUpdate(response.Policy).Details, false
	}
	return response, pending.finishCall(err)
}

// UpdateNodes changes the ledger's nodes. It writes a receipt of added and removed ones, from which a restore finds the members.
// A failure to write it is only logged, because it must not block the repair of a cluster.
func (ledger *Ledger) UpdateNodes(
	ctx context.Context, request *pomonav1.UpdateNodesRequest,
) (*pomonav1.UpdateNodesResponse, error) {
	response, err := ledger.LedgerServiceClient.UpdateNodes(ctx, request)
	if content, isNeeded := receipt.NewNodeAddition(request, err); isNeeded {
		if writeErr := ledger.receipts.startReceipt(content).writeErr; writeErr != nil {
			slog.Warn("the change of the nodes has no receipt in receipt_directory: take a backup", "error", writeErr)
		}
	}
	return response, err
}

// PublishManifest puts a signed manifest into force. It succeeds only once a receipt is durable in
// [Config.ReceiptDirectory], so that a restore undoes no revocation.
func (ledger *Ledger) PublishManifest(
	ctx context.Context, request *pomonav1.PublishManifestRequest,
) (*pomonav1.PublishManifestResponse, error) {
	// A publication that fails may be abandoned for a rival, so no receipt precedes the call.
	response, err := ledger.LedgerServiceClient.PublishManifest(ctx, request)
	if err != nil {
		return nil, err
	}
	manifest, err := identity.ParseManifest(request.GetManifest())
	if err != nil {
		return response, err
	}
	return response, ledger.receipts.startReceipt(receipt.NewPublication(manifest)).finishCall(nil)
}

type receiptWriter struct {
	// directory is empty for the default.
	directory string
	// markerDirectory is empty if directory is a default, which is not on separate storage. See [receipt.Location].
	markerDirectory string
	isDisabled      bool
	caller          *identity.Identity
}

func newReceiptWriter(config Config, caller *identity.Identity) receiptWriter {
	writer := receiptWriter{directory: config.ReceiptDirectory, isDisabled: config.DiscardReceipts, caller: caller}
	if source := config.Deployment.source; source != nil && writer.directory == source.GetReceiptDirectory() {
		writer.markerDirectory = source.GetReceiptMarkerDirectory()
	} else if source != nil && writer.directory != "" {
		writer.markerDirectory = filepath.Dir(source.ManifestPath)
	} else if userDirectory, err := os.UserConfigDir(); err == nil && writer.directory != "" {
		writer.markerDirectory = filepath.Join(userDirectory, "pomona")
	}
	return writer
}

// pendingReceipt is the receipt of a call in progress. It is written before the call, because an interrupted call may
// have taken effect.
type pendingReceipt struct {
	writer  receiptWriter
	content receipt.Receipt
	// path is empty until the directory is known.
	path     string
	isStored bool
	writeErr error
}

func (writer receiptWriter) startReceipt(content receipt.Receipt) *pendingReceipt {
	content.DeploymentID = writer.caller.GetManifest().DeploymentID.String()
	pending := &pendingReceipt{writer: writer, content: content}
	pending.storeContent()
	return pending
}

// startWithdrawal writes no receipt for a role to which the ledger denies withdrawals.
func (writer receiptWriter) startWithdrawal(tokens []byte) *pendingReceipt {
	if role := writer.caller.GetPrincipal().Role; role != identity.RoleOperator && role != identity.RoleHospital {
		writer.isDisabled = true
	}
	return writer.startReceipt(receipt.NewWithdrawal(tokens))
}

func (pending *pendingReceipt) storeContent() {
	if pending.writer.isDisabled {
		return
	}
	if pending.path == "" {
		directory := pending.writer.directory
		if directory == "" {
			if directory, pending.writeErr = os.UserConfigDir(); pending.writeErr != nil {
				return
			}
			directory = filepath.Join(directory, "pomona", "receipts", pending.content.DeploymentID)
		}
		pending.path = pending.content.MakePath(directory, receipt.FormatParty(pending.writer.caller.GetPrincipal()))
	}
	location := receipt.Location{Path: filepath.Dir(pending.path), MarkerDirectories: []string{pending.writer.markerDirectory}}
	if pending.writeErr = location.PrepareDirectory(); pending.writeErr == nil {
		pending.writeErr = receipt.WriteReceipt(pending.path, pending.content)
	}
	pending.isStored = pending.writeErr == nil
}

// checkStored precedes a call that can wait for a writable directory. A withdrawal or a stop cannot.
func (pending *pendingReceipt) checkStored() error {
	if pending.writeErr == nil {
		return nil
	}
	return fmt.Errorf("the call was not sent, because its receipt was not stored: "+
		"set receipt_directory to a writable directory: %w", pending.writeErr)
}

// finishRepeatableCall is finishCall for a call whose rejection shows that its earlier attempts had no effect either, because
// the ledger deletes no enrollment or study. A rejection therefore deletes the receipt of those that got no response.
func (pending *pendingReceipt) finishRepeatableCall(callErr error) error {
	resultErr := pending.finishCall(callErr)
	if callErr == nil || !pending.isStored {
		return resultErr
	}
	path := pending.content.MakeUnansweredPath(filepath.Dir(pending.path), pending.writer.caller.GetPrincipal())
	if !receipt.IsRejection(callErr) {
		// A restore reads the receipt under either name.
		_ = os.Rename(pending.path, path)
		return resultErr
	}
	if err := receipt.DeleteReceipt(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; delete an earlier attempt's receipt, which a restore would replay: %w", resultErr, err)
	}
	return resultErr
}

// finishCall deletes the receipt if callErr shows that the call had no effect, and stores it if the call succeeded.
func (pending *pendingReceipt) finishCall(callErr error) error {
	if pending.isStored && receipt.IsRejection(callErr) {
		if err := receipt.DeleteReceipt(pending.path); err != nil {
			return fmt.Errorf("%w; delete its receipt, which a restore would replay: %w", callErr, err)
		}
	}
	if callErr != nil {
		return callErr
	}
	if !pending.isStored {
		pending.storeContent()
	}
	if pending.writeErr != nil {
		return fmt.Errorf("the ledger applied the call, but its receipt was not stored: "+
			"set receipt_directory to a writable directory, and repeat the call: %w", pending.writeErr)
	}
	return nil
}
