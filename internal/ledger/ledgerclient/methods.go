package ledgerclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// selectCallKind returns the kind of a call whose size varies widely.
func selectCallKind(isLarge bool) callKind {
	if isLarge {
		return largeCall
	}
	return smallCall
}

// maxSmallRequestBytes separates small transactions from bulk ones.
const maxSmallRequestBytes = 64 << 10

// GetLayout calls LedgerService.GetLayout.
func (client *Client) GetLayout(ctx context.Context, request *pomonav1.GetLayoutRequest) (*pomonav1.GetLayoutResponse, error) {
	return callLedger(ctx, client, stub.GetLayout, request, layoutCall)
}

// AddDecisionGroups calls LedgerService.AddDecisionGroups.
func (client *Client) AddDecisionGroups(
	ctx context.Context, request *pomonav1.AddDecisionGroupsRequest,
) (*pomonav1.AddDecisionGroupsResponse, error) {
	return callLedger(ctx, client, stub.AddDecisionGroups, request, largeCall)
}

// UpdateNodes calls LedgerService.UpdateNodes. If request.BaseVersion is zero, it
// first sets it to the current version.
func (client *Client) UpdateNodes(ctx context.Context, request *pomonav1.UpdateNodesRequest) (*pomonav1.UpdateNodesResponse, error) {
	if request.BaseVersion == 0 {
		current, err := callLedger(ctx, client, stub.UpdateNodes, &pomonav1.UpdateNodesRequest{}, largeCall)
		if err != nil {
			return nil, err
		}
		request.BaseVersion = current.PlacementVersion
	}
	return callLedger(ctx, client, stub.UpdateNodes, request, largeCall)
}

// ExcuseNode calls LedgerService.ExcuseNode.
func (client *Client) ExcuseNode(ctx context.Context, request *pomonav1.ExcuseNodeRequest) (*pomonav1.ExcuseNodeResponse, error) {
	return callLedger(ctx, client, stub.ExcuseNode, request, largeCall)
}

// UpdateArchive calls LedgerService.UpdateArchive.
func (client *Client) UpdateArchive(ctx context.Context, request *pomonav1.UpdateArchiveRequest) (*pomonav1.UpdateArchiveResponse, error) {
	return callLedger(ctx, client, stub.UpdateArchive, request, largeCall)
}

// CreatePolicy calls LedgerService.CreatePolicy.
func (client *Client) CreatePolicy(ctx context.Context, request *pomonav1.CreatePolicyRequest) (*pomonav1.CreatePolicyResponse, error) {
	return callLedger(ctx, client, requireCompatibleLedger(client, stub.CreatePolicy), request, smallCall)
}

// UpdatePolicy calls LedgerService.UpdatePolicy.
func (client *Client) UpdatePolicy(
	ctx context.Context, request *pomonav1.UpdatePolicyRequest,
) (*pomonav1.UpdatePolicyResponse, error) {
	request = proto.CloneOf(request)
	request.RequestId = cmp.Or(request.RequestId, rand.Uint64())
	return callLedger(ctx, client, stub.UpdatePolicy, request, smallCall)
}

// ListPolicies calls LedgerService.ListPolicies.
func (client *Client) ListPolicies(ctx context.Context, request *pomonav1.ListPoliciesRequest) (*pomonav1.ListPoliciesResponse, error) {
	return callLedger(ctx, client, stub.ListPolicies, request, smallCall)
}

// EnrollPatients calls LedgerService.EnrollPatients.
func (client *Client) EnrollPatients(
	ctx context.Context,
	request *pomonav1.EnrollPatientsRequest,
) (*pomonav1.EnrollPatientsResponse, error) {
	request = proto.CloneOf(request)
	request.RequestId = cmp.Or(request.RequestId, rand.Uint64())
	return callLedger(ctx, client, requireCompatibleLedger(client, stub.EnrollPatients), request, largeCall)
}

// ResolvePatients calls LedgerService.ResolvePatients.
func (client *Client) ResolvePatients(
	ctx context.Context,
	request *pomonav1.ResolvePatientsRequest,
) (*pomonav1.ResolvePatientsResponse, error) {
	return callLedger(ctx, client, stub.ResolvePatients, request, largeCall)
}

// WithdrawConsent calls LedgerService.WithdrawConsent.
func (client *Client) WithdrawConsent(
	ctx context.Context,
	request *pomonav1.WithdrawConsentRequest,
) (*pomonav1.WithdrawConsentResponse, error) {
	return callLedger(ctx, client, stub.WithdrawConsent, request, smallCall)
}

// GetBudget calls LedgerService.GetBudget.
func (client *Client) GetBudget(ctx context.Context, request *pomonav1.GetBudgetRequest) (*pomonav1.GetBudgetResponse, error) {
	if !request.GetIncludeStatement() {
		wrapped := &pomonav1.ReadCall{Kind: &pomonav1.ReadCall_GetBudget{GetBudget: request}}
		return callInBatch(ctx, client, stub.GetBudget, request, wrapped, (*pomonav1.ReadResult).GetBudget, selectReads)
	}
	return callLedger(ctx, client, stub.GetBudget, request, smallCall)
}

// ListBudgets calls LedgerService.ListBudgets.
func (client *Client) ListBudgets(ctx context.Context, request *pomonav1.ListBudgetsRequest) (*pomonav1.ListBudgetsResponse, error) {
	return callLedger(ctx, client, stub.ListBudgets, request, largeCall)
}

// GetAllowanceHistogram calls LedgerService.GetAllowanceHistogram.
func (client *Client) GetAllowanceHistogram(
	ctx context.Context,
	request *pomonav1.GetAllowanceHistogramRequest,
) (*pomonav1.GetAllowanceHistogramResponse, error) {
	return callLedger(ctx, client, stub.GetAllowanceHistogram, request, largeCall)
}

// GetEnrollment calls LedgerService.GetEnrollment.
func (client *Client) GetEnrollment(ctx context.Context, request *pomonav1.GetEnrollmentRequest) (*pomonav1.GetEnrollmentResponse, error) {
	return callLedger(ctx, client, stub.GetEnrollment, request, smallCall)
}

// ReserveBudget calls LedgerService.ReserveBudget.
func (client *Client) ReserveBudget(ctx context.Context, request *pomonav1.ReserveBudgetRequest) (*pomonav1.ReserveBudgetResponse, error) {
	sizeBytes := proto.Size(request)
	if sizeBytes <= maxBatchedRequestBytes {
		wrapped := &pomonav1.TransactionCall{Kind: &pomonav1.TransactionCall_Reserve{Reserve: request}}
		return callInBatch(ctx, client, stub.ReserveBudget, request,
			wrapped, (*pomonav1.TransactionResult).GetReserve, selectReservations)
	}
	return callLedger(ctx, client, stub.ReserveBudget, request, selectCallKind(sizeBytes > maxSmallRequestBytes))
}

// CommitBudget calls LedgerService.CommitBudget.
func (client *Client) CommitBudget(ctx context.Context, request *pomonav1.CommitBudgetRequest) (*pomonav1.CommitBudgetResponse, error) {
	sizeBytes := proto.Size(request)
	if sizeBytes <= maxBatchedRequestBytes {
		wrapped := &pomonav1.TransactionCall{Kind: &pomonav1.TransactionCall_Commit{Commit: request}}
		return callInBatch(ctx, client, stub.CommitBudget, request,
			wrapped, (*pomonav1.TransactionResult).GetCommit, selectCommits)
	}
	return callLedger(ctx, client, stub.CommitBudget, request, selectCallKind(sizeBytes > maxSmallRequestBytes))
}

// BatchTransactions calls LedgerService.BatchTransactions. ReserveBudget and
// CommitBudget use it by themselves when they are called concurrently.
func (client *Client) BatchTransactions(
	ctx context.Context,
	request *pomonav1.BatchTransactionsRequest,
) (*pomonav1.BatchTransactionsResponse, error) {
	return callLedger(ctx, client, stub.BatchTransactions, request, smallCall)
}

// ReleaseBudget calls LedgerService.ReleaseBudget.
func (client *Client) ReleaseBudget(ctx context.Context, request *pomonav1.ReleaseBudgetRequest) (*pomonav1.ReleaseBudgetResponse, error) {
	return callLedger(ctx, client, stub.ReleaseBudget, request, smallCall)
}

// GetTransaction calls LedgerService.GetTransaction.
func (client *Client) GetTransaction(
	ctx context.Context,
	request *pomonav1.GetTransactionRequest,
) (*pomonav1.GetTransactionResponse, error) {
	return callLedger(ctx, client, stub.GetTransaction, request, smallCall)
}

// CreateProject calls LedgerService.CreateProject.
func (client *Client) CreateProject(ctx context.Context, request *pomonav1.CreateProjectRequest) (*pomonav1.CreateProjectResponse, error) {
	return callLedger(ctx, client, stub.CreateProject, request, smallCall)
}

// UpdateProject calls LedgerService.UpdateProject.
func (client *Client) UpdateProject(ctx context.Context, request *pomonav1.UpdateProjectRequest) (*pomonav1.UpdateProjectResponse, error) {
	request = proto.CloneOf(request)
	request.RequestId = cmp.Or(request.RequestId, rand.Uint64())
	return callLedger(ctx, client, stub.UpdateProject, request, smallCall)
}

// ListProjects calls LedgerService.ListProjects, and joins all pages unless request is paged.
func (client *Client) ListProjects(ctx context.Context, request *pomonav1.ListProjectsRequest) (*pomonav1.ListProjectsResponse, error) {
	if request.GetPaged() {
		return callLedger(ctx, client, stub.ListProjects, request, largeCall)
	}
	joined := &pomonav1.ListProjectsResponse{}
	for afterName := request.GetAfterName(); ; {
		page, err := client.ListProjects(ctx, &pomonav1.ListProjectsRequest{Paged: true, AfterName: afterName})
		if apierror.GetReason(err) == apierror.InvalidArgument {
			// A node of version 4 refuses paged, and the operator's commands are upgraded before the nodes.
			return callLedger(ctx, client, stub.ListProjects, request, largeCall)
		} else if err != nil {
			return nil, err
		}
		joined.Projects, joined.Grants, joined.Pools = append(joined.Projects, page.Projects...), append(joined.Grants, page.Grants...), page.Pools
		if afterName = page.NextAfterName; afterName == "" {
			slices.SortStableFunc(joined.Grants, func(a, b *pomonav1.Grant) int { return cmp.Compare(a.Study, b.Study) })
			return joined, nil
		}
	}
}

// GetProject calls LedgerService.GetProject.
func (client *Client) GetProject(ctx context.Context, request *pomonav1.GetProjectRequest) (*pomonav1.GetProjectResponse, error) {
	return callLedger(ctx, client, stub.GetProject, request, largeCall)
}

// GetStudy calls LedgerService.GetStudy.
func (client *Client) GetStudy(ctx context.Context, request *pomonav1.GetStudyRequest) (*pomonav1.GetStudyResponse, error) {
	return callLedger(ctx, client, stub.GetStudy, request, smallCall)
}

// LocateStudies calls LedgerService.LocateStudies.
func (client *Client) LocateStudies(
	ctx context.Context, request *pomonav1.LocateStudiesRequest,
) (*pomonav1.LocateStudiesResponse, error) {
	return callLedger(ctx, client, stub.LocateStudies, request, smallCall)
}

// SetStudyState calls LedgerService.SetStudyState.
func (client *Client) SetStudyState(ctx context.Context, request *pomonav1.SetStudyStateRequest) (*pomonav1.SetStudyStateResponse, error) {
	request = proto.CloneOf(request)
	request.RequestId = cmp.Or(request.RequestId, rand.Uint64())
	return callLedger(ctx, client, stub.SetStudyState, request, smallCall)
}

// UpdateStudy calls LedgerService.UpdateStudy.
func (client *Client) UpdateStudy(ctx context.Context, request *pomonav1.UpdateStudyRequest) (*pomonav1.UpdateStudyResponse, error) {
	request = proto.CloneOf(request)
	request.RequestId = cmp.Or(request.RequestId, rand.Uint64())
	return callLedger(ctx, client, stub.UpdateStudy, request, smallCall)
}

// GetBundle calls LedgerService.GetBundle.
func (client *Client) GetBundle(ctx context.Context, request *pomonav1.GetBundleRequest) (*pomonav1.GetBundleResponse, error) {
	return callLedger(ctx, client, stub.GetBundle, request, selectCallKind(true))
}

// ListAttempts calls LedgerService.ListAttempts.
func (client *Client) ListAttempts(ctx context.Context, request *pomonav1.ListAttemptsRequest) (*pomonav1.ListAttemptsResponse, error) {
	wrapped := &pomonav1.ReadCall{Kind: &pomonav1.ReadCall_ListAttempts{ListAttempts: request}}
	return callInBatch(ctx, client, stub.ListAttempts, request, wrapped, (*pomonav1.ReadResult).GetAttempts, selectReads)
}

// GetModel calls LedgerService.GetModel.
func (client *Client) GetModel(ctx context.Context, request *pomonav1.GetModelRequest) (*pomonav1.GetModelResponse, error) {
	if request.GetMetadataOnly() && !request.IncludeOptimizerState && !request.IncludeSurvivors {
		wrapped := &pomonav1.ReadCall{Kind: &pomonav1.ReadCall_GetModel{GetModel: request}}
		return callInBatch(ctx, client, stub.GetModel, request, wrapped, (*pomonav1.ReadResult).GetModel, selectReads)
	}
	return callLedger(ctx, client, stub.GetModel, request, selectCallKind(!request.GetMetadataOnly()))
}

// BatchReads calls LedgerService.BatchReads.
func (client *Client) BatchReads(ctx context.Context, request *pomonav1.BatchReadsRequest) (*pomonav1.BatchReadsResponse, error) {
	return callLedger(ctx, client, stub.BatchReads, request, smallCall)
}

// ListModels calls LedgerService.ListModels.
func (client *Client) ListModels(ctx context.Context, request *pomonav1.ListModelsRequest) (*pomonav1.ListModelsResponse, error) {
	return callLedger(ctx, client, stub.ListModels, request, smallCall)
}

// PinModel calls LedgerService.PinModel.
func (client *Client) PinModel(ctx context.Context, request *pomonav1.PinModelRequest) (*pomonav1.PinModelResponse, error) {
	request = proto.CloneOf(request)
	request.RequestId = cmp.Or(request.RequestId, rand.Uint64())
	return callLedger(ctx, client, stub.PinModel, request, smallCall)
}

// ListAccessRecords calls LedgerService.ListAccessRecords.
func (client *Client) ListAccessRecords(
	ctx context.Context, request *pomonav1.ListAccessRecordsRequest,
) (*pomonav1.ListAccessRecordsResponse, error) {
	return callLedger(ctx, client, stub.ListAccessRecords, request, largeCall)
}

// ListAuditRecords calls LedgerService.ListAuditRecords.
func (client *Client) ListAuditRecords(
	ctx context.Context,
	request *pomonav1.ListAuditRecordsRequest,
) (*pomonav1.ListAuditRecordsResponse, error) {
	return callLedger(ctx, client, stub.ListAuditRecords, request, largeCall)
}

// GetReceipt calls LedgerService.GetReceipt.
func (client *Client) GetReceipt(ctx context.Context, request *pomonav1.GetReceiptRequest) (*pomonav1.GetReceiptResponse, error) {
	return callLedger(ctx, client, stub.GetReceipt, request, smallCall)
}

// RenewLease calls LedgerService.RenewLease.
func (client *Client) RenewLease(ctx context.Context, request *pomonav1.RenewLeaseRequest) (*pomonav1.RenewLeaseResponse, error) {
	return callLedger(ctx, client, stub.RenewLease, request, leaseCall)
}

// OpenAttempt calls LedgerService.OpenAttempt.
func (client *Client) OpenAttempt(ctx context.Context, request *pomonav1.OpenAttemptRequest) (*pomonav1.OpenAttemptResponse, error) {
	return callLedger(ctx, client, stub.OpenAttempt, request, openCall)
}

// ReserveAttempt calls LedgerService.ReserveAttempt.
func (client *Client) ReserveAttempt(
	ctx context.Context,
	request *pomonav1.ReserveAttemptRequest,
) (*pomonav1.ReserveAttemptResponse, error) {
	return callLedger(ctx, client, stub.ReserveAttempt, request, reserveAttemptCall)
}

// AbortAttempt calls LedgerService.AbortAttempt.
func (client *Client) AbortAttempt(ctx context.Context, request *pomonav1.AbortAttemptRequest) (*pomonav1.AbortAttemptResponse, error) {
	return callLedger(ctx, client, stub.AbortAttempt, request, smallCall)
}

// CommitAttempt calls LedgerService.CommitAttempt.
func (client *Client) CommitAttempt(ctx context.Context, request *pomonav1.CommitAttemptRequest) (*pomonav1.CommitAttemptResponse, error) {
	return callLedger(ctx, client, stub.CommitAttempt, request, largeCall)
}

// FailRound calls LedgerService.FailRound.
func (client *Client) FailRound(ctx context.Context, request *pomonav1.FailRoundRequest) (*pomonav1.FailRoundResponse, error) {
	return callLedger(ctx, client, stub.FailRound, request, smallCall)
}

// GetManifest calls LedgerService.GetManifest.
func (client *Client) GetManifest(ctx context.Context, request *pomonav1.GetManifestRequest) (*pomonav1.GetManifestResponse, error) {
	return callLedger(ctx, client, stub.GetManifest, request, smallCall)
}

// PublishManifest calls LedgerService.PublishManifest.
func (client *Client) PublishManifest(
	ctx context.Context,
	request *pomonav1.PublishManifestRequest,
) (*pomonav1.PublishManifestResponse, error) {
	return callLedger(ctx, client, stub.PublishManifest, request, largeCall)
}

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

// MergePatients calls LedgerService.MergePatients.
func (client *Client) MergePatients(
	ctx context.Context, request *pomonav1.MergePatientsRequest,
) (*pomonav1.MergePatientsResponse, error) {
	return callLedger(ctx, client, requireCompatibleLedger(client, stub.MergePatients), request, largeCall)
}

// WithdrawPatients calls LedgerService.WithdrawPatients.
func (client *Client) WithdrawPatients(
	ctx context.Context, request *pomonav1.WithdrawPatientsRequest,
) (*pomonav1.WithdrawPatientsResponse, error) {
	return callLedger(ctx, client, stub.WithdrawPatients, request, largeCall)
}

// GetPriorSpend calls LedgerService.GetPriorSpend.
func (client *Client) GetPriorSpend(ctx context.Context, request *pomonav1.GetPriorSpendRequest) (*pomonav1.GetPriorSpendResponse, error) {
	return callLedger(ctx, client, stub.GetPriorSpend, request, smallCall)
}

// CorrectPriorSpend calls LedgerService.CorrectPriorSpend.
func (client *Client) CorrectPriorSpend(
	ctx context.Context, request *pomonav1.CorrectPriorSpendRequest,
) (*pomonav1.CorrectPriorSpendResponse, error) {
	request = proto.CloneOf(request)
	request.RequestId = cmp.Or(request.RequestId, rand.Uint64())
	return callLedger(ctx, client, stub.CorrectPriorSpend, request, largeCall)
}

// ConfirmPriorSpend calls LedgerService.ConfirmPriorSpend.
func (client *Client) ConfirmPriorSpend(
	ctx context.Context, request *pomonav1.ConfirmPriorSpendRequest,
) (*pomonav1.ConfirmPriorSpendResponse, error) {
	return callLedger(ctx, client, stub.ConfirmPriorSpend, request, largeCall)
}

// ListPriorSpendReviews calls LedgerService.ListPriorSpendReviews.
func (client *Client) ListPriorSpendReviews(
	ctx context.Context, request *pomonav1.ListPriorSpendReviewsRequest,
) (*pomonav1.ListPriorSpendReviewsResponse, error) {
	return callLedger(ctx, client, stub.ListPriorSpendReviews, request, largeCall)
}
