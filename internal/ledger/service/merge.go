package service

import (
	"cmp"
	"context"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// MergePatients implements LedgerService.
func (service *Service) MergePatients(
	ctx context.Context, request *pomonav1.MergePatientsRequest,
) (*pomonav1.MergePatientsResponse, error) {
	kept, keptErr := parseToken(request.KeptToken)
	duplicate, duplicateErr := parseToken(request.DuplicateToken)
	if err := cmp.Or(keptErr, duplicateErr); err != nil {
		return nil, err
	}
	// The check precedes the catalog's record, because an earlier version could suspend the person but not finish.
	if version := service.members.Placements.GetClusterVersion(); version < clusterversion.Third {
		return nil, apierror.New(apierror.Unavailable,
			"a merge needs cluster version %d, and this node knows version %d: finish the upgrade of the ledger nodes",
			clusterversion.Third, version)
	}
	// The catalog may record the merge after the caller has left, and the tokens must then be denied at once.
	callerCtx := ctx
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer cancel()
	keptDigest, duplicateDigest := kept.GetDigest(), duplicate.GetDigest()
	isFinished, err := service.coordinator.MergePatients(ctx, coordinator.Merge{
		KeptDigest: keptDigest[:], DuplicateDigest: duplicateDigest[:],
		Caller: describeCaller(ctx), AssumesUnsampled: request.AssumeUnsampled,
		IsCanceled: func() bool { return callerCtx.Err() != nil },
	})
	if !isFinished {
		return &pomonav1.MergePatientsResponse{}, err
	}
	budget, err := service.GetBudget(ctx, &pomonav1.GetBudgetRequest{Token: request.KeptToken, IncludeStatement: true})
	return &pomonav1.MergePatientsResponse{Finished: !budget.GetMerge().GetPending(), Budget: budget}, err
}

// WithdrawPatients implements LedgerService.
func (service *Service) WithdrawPatients(
	ctx context.Context, request *pomonav1.WithdrawPatientsRequest,
) (*pomonav1.WithdrawPatientsResponse, error) {
	tokens, err := parseTokens("tokens", request.Tokens)
	if err != nil {
		return nil, err
	}
	if len(tokens) == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "tokens is empty, expected at least one token")
	}
	unknownPositions, err := service.coordinator.WithdrawTokens(ctx, describeCaller(ctx), getHospital(ctx), tokens)
	return &pomonav1.WithdrawPatientsResponse{UnknownPositions: unknownPositions}, err
}
