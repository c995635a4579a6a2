package service

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"connectrpc.com/connect"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/receipt"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/ledger/policycache"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// OpenReceiptWriter logs a failure to open receipt_directory, after which the writer is still usable.
func OpenReceiptWriter(configuration *config.Config, logger *slog.Logger) receipt.NodeWriter {
	writer, err := receipt.OpenNodeWriter(configuration)
	if err != nil {
		logReceiptFailure(logger, err)
	}
	return writer
}

func logReceiptFailure(logger *slog.Logger, err error) {
	logger.Warn("a restore could undo calls of the API: set receipt_directory to a writable directory", "error", err)
}

// NewReceiptInterceptor writes the receipts of callers who keep none, which are those of the API and of earlier releases,
// before they get an answer. It also writes those of stops and changes of nodes, whose callers a restore cannot list, and
// those of manifests, whose callers cannot tell whether a failed call has published one. It copies that of every successful
// withdrawal, which then survives the loss of the caller's receipt.
//
// A node that has never had a directory only logs that, because a restore misses it. A restore cannot miss one
// receipt of an existing directory, so that call then fails, although it has taken effect.
//
// It also returns the key log of the same directory, which the caller must run.
func NewReceiptInterceptor(
	configuration *config.Config, writer receipt.NodeWriter, policies *policycache.Cache, placements *placementcache.Cache,
	logger *slog.Logger,
) (connect.UnaryInterceptorFunc, *receipt.KeyLog) {
	deploymentID := configuration.Identity.GetManifest().DeploymentID.String()
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			keepsOwnReceipt := transport.GetCallerVersion(ctx) >= clusterversion.Third
			isCopy := keepsOwnReceipt && isWithdrawal(request.Any())
			if keepsOwnReceipt && !isCopy && !isAlwaysRecorded(request.Any()) {
				return next(ctx, request)
			}
			update, _ := request.Any().(*pomonav1.UpdateNodesRequest)
			if len(update.GetAddedNodes()) > 0 || !keepsOwnReceipt && changesPatients(request.Any()) {
				if err := checkMembership(placements.GetPlacement(), configuration.Ledger.NodeID); err != nil {
					return nil, err
				}
			}
			previousManifest := configuration.Identity.GetManifest()
			response, err := next(ctx, request)
			var result any
			if err == nil {
				result = response.Any()
			}
			content, isNeeded := buildReceipt(request.Any(), result, err, transport.GetPrincipal(ctx), policies)
			if _, isPublication := request.Any().(*pomonav1.PublishManifestRequest); isPublication {
				// A chain is published in steps, so even a refused call may have put a manifest into force.
				manifest := configuration.Identity.GetManifest()
				if isNeeded = err == nil || manifest != previousManifest; isNeeded {
					content = receipt.NewPublication(manifest)
				}
			}
			// The caller deletes its receipt of a failed call if the ledger rejects the retry, and could not delete a copy.
			if !isNeeded || isCopy && err != nil {
				return response, err
			}
			content.DeploymentID = deploymentID
			writeReceipt := writer.WriteReceipt
			if isCopy {
				writeReceipt = writer.WriteCopy
			}
			if writeErr := writeReceipt(content); writeErr != nil {
				logReceiptFailure(logger, writeErr)
				if writer.IsRequired && err == nil && !keepsOwnReceipt {
					return nil, apierror.New(apierror.Unavailable,
						"the ledger applied the call, but node %d did not store its receipt: repeat the call", configuration.Ledger.NodeID)
				}
			}
			return response, err
		}
	}, receipt.NewKeyLog(writer, deploymentID, logger)
}

// checkMembership refuses a standby or a removed node, whose receipts a restore does not expect.
func checkMembership(current *statev1.Placement, nodeID uint64) error {
	if node := placement.FindNode(current.GetNodes(), nodeID); node == nil || node.State == placement.Removed {
		return apierror.New(apierror.Unavailable, "node %d is not a member of the ledger, and cannot keep the call's receipt: call a member", nodeID)
	}
	return nil
}

func changesPatients(request any) bool {
	switch request.(type) {
	case *pomonav1.WithdrawConsentRequest, *pomonav1.WithdrawPatientsRequest, *pomonav1.MergePatientsRequest, *pomonav1.EnrollPatientsRequest:
		return true
	default:
		return false
	}
}

func isWithdrawal(request any) bool {
	switch request.(type) {
	case *pomonav1.WithdrawConsentRequest, *pomonav1.WithdrawPatientsRequest:
		return true
	default:
		return false
	}
}

func isAlwaysRecorded(request any) bool {
	switch request.(type) {
	case *pomonav1.SetStudyStateRequest, *pomonav1.UpdateNodesRequest, *pomonav1.PublishManifestRequest:
		return true
	default:
		return false
	}
}

// unproposedChangeError wraps the error of a SetStudyState that failed before its proposal, and so has had no effect.
type unproposedChangeError struct{ error }

func (err unproposedChangeError) Unwrap() error { return err.error }

// buildReceipt takes a nil result for a call that failed with callErr.
func buildReceipt(
	request, result any, callErr error, caller identity.Principal, policies *policycache.Cache,
) (content receipt.Receipt, isNeeded bool) {
	if receipt.IsRejection(callErr) {
		if merge, isMerge := request.(*pomonav1.MergePatientsRequest); isMerge {
			return receipt.NewMergeRefusal(merge, callErr)
		}
		return content, false
	}
	switch request := request.(type) {
	case *pomonav1.WithdrawConsentRequest:
		content = receipt.NewWithdrawal(request.Token)
	case *pomonav1.WithdrawPatientsRequest:
		content = receipt.NewWithdrawal(request.Tokens)
	case *pomonav1.MergePatientsRequest:
		content = receipt.NewMerge(request)
		response, _ := result.(*pomonav1.MergePatientsResponse)
		content.Details.IsOverlapUnbounded = response.GetBudget().GetMerge().GetOverlapUnbounded()
		content.Details.IsUnanswered = callErr != nil
		content.Details.IsUnverified = errors.As(callErr, new(coordinator.UnverifiedTokensError))
		content.Details.IsUnsent = content.Details.IsUnverified
		return content, true
	case *pomonav1.SetStudyStateRequest:
		isProposed := !errors.As(callErr, new(unproposedChangeError))
		return receipt.NewStop(request.Study, caller), isProposed && request.State == pomonav1.StudyState_STUDY_STATE_STOPPED
	case *pomonav1.UpdateNodesRequest:
		return receipt.NewNodeAddition(request, callErr)
	case *pomonav1.UpdatePolicyRequest:
		if response, isAnswered := result.(*pomonav1.UpdatePolicyResponse); isAnswered {
			return receipt.NewPolicyUpdate(response.GetPolicy()), true
		}
		return receipt.NewUnansweredPolicyUpdate(request), true
	case *pomonav1.EnrollPatientsRequest:
		response, _ := result.(*pomonav1.EnrollPatientsResponse)
		content = receipt.NewEnrollment(request, cmp.Or(caller.Hospital, request.Hospital), policies.GetPolicies())
		content.Details.Enrollment.AddResponse(request, response)
		// A call that enrolls nobody may be the retry of one whose node crashed before it wrote the receipt.
		return content, true
	}
	content.Hospital = caller.Hospital
	return content, content.IsWithdrawal
}
