package service

import (
	"cmp"
	"context"
	"log/slog"
	"path/filepath"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/receipt"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/policycache"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// NewReceiptInterceptor writes the receipts of callers who keep none, which are those of the API and of earlier releases,
// before they get an answer. A failure is only logged, so that a directory outside the ledger cannot block a withdrawal.
func NewReceiptInterceptor(configuration *config.Config, policies *policycache.Cache, logger *slog.Logger) connect.UnaryInterceptorFunc {
	directory, party := configuration.GetReceiptDirectory(), receipt.FormatNodeParty(configuration.Ledger.NodeID)
	reportFailure := func(err error) {
		if err != nil {
			logger.Warn("a restore could undo calls of the API: set receipt_directory to a writable directory", "error", err)
		}
	}
	// An empty directory tells a restore that the node has no receipts.
	reportFailure(config.CreatePrivateDirectory(filepath.Join(directory, party)))
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := next(ctx, request)
			if transport.GetCallerVersion(ctx) >= clusterversion.Third {
				return response, err
			}
			var result any
			if err == nil {
				result = response.Any()
			}
			if content, isNeeded := buildReceipt(request.Any(), result, err, transport.GetPrincipal(ctx), policies); isNeeded {
				content.DeploymentID = configuration.Identity.GetManifest().DeploymentID.String()
				reportFailure(receipt.WriteReceipt(receipt.MakePath(directory, party), content))
			}
			return response, err
		}
	}
}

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
		content.Details.IsUnanswered = callErr != nil
		return content, true
	case *pomonav1.SetStudyStateRequest:
		return receipt.NewStop(request.Study, caller), request.State == pomonav1.StudyState_STUDY_STATE_STOPPED
	case *pomonav1.UpdateNodesRequest:
		return receipt.NewNodeAddition(request), len(request.AddedNodes) > 0
	case *pomonav1.UpdatePolicyRequest:
		response, _ := result.(*pomonav1.UpdatePolicyResponse)
		return receipt.NewPolicyUpdate(response.GetPolicy()), response != nil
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
