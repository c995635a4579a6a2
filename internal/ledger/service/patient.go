package service

import (
	"cmp"
	"context"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/patient/enrollment"
)

// MaxTokenCount bounds the tokens of one request.
const MaxTokenCount = 1 << 20

func parseTokens(field string, concatenated []byte) ([]patient.Token, error) {
	if tokenCount := len(concatenated) / patient.TokenSize; tokenCount > MaxTokenCount {
		return nil, apierror.New(apierror.InvalidArgument, "%s has %d tokens, expected at most %d", field, tokenCount, MaxTokenCount)
	}
	tokens, err := patient.SplitTokens(concatenated)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%s: %v", field, err)
	}
	return tokens, nil
}

func parseToken(encoded []byte) (patient.Token, error) {
	if len(encoded) != patient.TokenSize {
		return patient.Token{}, apierror.New(apierror.InvalidArgument, "token has %d bytes, expected %d", len(encoded), patient.TokenSize)
	}
	_, err := parseTokens("token", encoded)
	return patient.Token(encoded), err
}

func parseSet(field string, encoded []byte) (patient.PackedSet, error) {
	set, err := patient.ParsePackedSet(encoded)
	if err != nil {
		return set, apierror.New(apierror.InvalidArgument, "%s: %v", field, err)
	}
	return set, nil
}

// checkHospital accepts the empty name.
func (service *Service) checkHospital(name string) error {
	if _, found := service.identity.GetManifest().FindHospital(name); !found && name != "" {
		return apierror.New(apierror.InvalidArgument, "hospital is %.80q, which is not in the manifest", name)
	}
	return nil
}

// EnrollPatients implements LedgerService.
func (service *Service) EnrollPatients(
	ctx context.Context,
	request *pomonav1.EnrollPatientsRequest,
) (*pomonav1.EnrollPatientsResponse, error) {
	hospitalName := cmp.Or(getHospital(ctx), request.Hospital)
	if request.Hospital != "" && request.Hospital != hospitalName {
		return nil, apierror.New(
			apierror.PermissionDenied,
			"hospital is %.80q, expected the caller's own, %q",
			request.Hospital,
			hospitalName,
		)
	}
	tokens, err := parseTokens("tokens", request.Tokens)
	if err = cmp.Or(err, service.checkHospital(hospitalName), checkSpendID(request)); err != nil {
		return nil, err
	}
	if count := len(request.PriorSpendUnits); count != 0 && count != len(tokens) {
		return nil, apierror.New(
			apierror.InvalidArgument,
			"prior_spend_units has %d values, expected none or one for each of %d tokens",
			count,
			len(tokens),
		)
	}
	policy, err := service.policies.FindPolicy(ctx, request.Policy)
	if err != nil {
		return nil, err
	}
	policy = budget.OmitCeiling(policy)
	for position, units := range request.PriorSpendUnits {
		if units > policy.CapacityUnits {
			return nil, apierror.New(
				apierror.InvalidArgument,
				"prior_spend_units[%d] is %d, expected at most capacity_units %d of policy %q",
				position,
				units,
				policy.CapacityUnits,
				policy.Name,
			)
		}
	}
	return service.coordinator.EnrollTokens(ctx, coordinator.Enrollment{
		Caller: describeCaller(ctx), RequestID: cmp.Or(request.RequestId, rand.Uint64()), Hospital: hospitalName, Policy: policy, Tokens: tokens,
		PriorSpendUnits: request.PriorSpendUnits, SpendID: request.SpendId, SharesPriorSpend: request.GetSharesPriorSpend(),
	})
}

// ResolvePatients implements LedgerService.
func (service *Service) ResolvePatients(
	ctx context.Context,
	request *pomonav1.ResolvePatientsRequest,
) (*pomonav1.ResolvePatientsResponse, error) {
	tokens, err := parseTokens("tokens", request.Tokens)
	if err != nil {
		return nil, err
	}
	if request.OmitsIndexes {
		isUngated := service.members.Placements.GetClusterVersion() >= clusterversion.Fifth
		unknownPositions, err := service.coordinator.FindUnknownTokens(ctx, getHospital(ctx), tokens, isUngated)
		return &pomonav1.ResolvePatientsResponse{UnknownPositions: unknownPositions}, err
	}
	resolution, err := service.coordinator.ResolveTokens(ctx, getHospital(ctx), tokens)
	if err != nil {
		return nil, err
	}
	if len(resolution.UnavailableShards) > 0 {
		return nil, apierror.New(apierror.Unavailable, "shards %v did not answer: %s", resolution.UnavailableShards,
			apierror.ConvertToDetail(resolution.Failure).Message)
	}
	return &pomonav1.ResolvePatientsResponse{PatientIndexes: resolution.Indexes, UnknownPositions: resolution.UnknownPositions}, nil
}

// WithdrawConsent implements LedgerService.
func (service *Service) WithdrawConsent(
	ctx context.Context,
	request *pomonav1.WithdrawConsentRequest,
) (*pomonav1.WithdrawConsentResponse, error) {
	token, err := parseToken(request.Token)
	if err != nil {
		return nil, err
	}
	digest := token.GetDigest()
	makeCommand := func(hospitalName string, named []byte) *statev1.ShardCommand {
		withdrawal := &statev1.WithdrawConsent{Hospital: hospitalName, TokenDigest: named, Caller: describeCaller(ctx)}
		return &statev1.ShardCommand{Operation: &statev1.ShardCommand_WithdrawConsent{WithdrawConsent: withdrawal}}
	}
	err = service.coordinator.ProposeToPerson(ctx, getHospital(ctx), digest[:], makeCommand)
	return &pomonav1.WithdrawConsentResponse{}, err
}

// GetBudget implements LedgerService.
func (service *Service) GetBudget(ctx context.Context, request *pomonav1.GetBudgetRequest) (*pomonav1.GetBudgetResponse, error) {
	token, err := parseToken(request.Token)
	if err != nil {
		return nil, err
	}
	response, err := service.readBudget(ctx, token, request.IncludeStatement)
	if err == nil {
		err = service.restoreCeiling(ctx, response)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// ListBudgets implements LedgerService.
func (service *Service) ListBudgets(ctx context.Context, request *pomonav1.ListBudgetsRequest) (*pomonav1.ListBudgetsResponse, error) {
	if err := cmp.Or(
		checkIndex("shard", request.Shard, service.shardCount),
		acquireResponseBytes(ctx, budgetListBytes),
	); err != nil {
		return nil, err
	}
	result, err := service.router.QueryShard(
		router.WithLargeResult(ctx),
		request.Shard,
		&statev1.ShardQuery{Operation: &statev1.ShardQuery_ListBudgets{ListBudgets: request}},
	)
	return result.Budgets, err
}

// GetAllowanceHistogram implements LedgerService.
func (service *Service) GetAllowanceHistogram(
	ctx context.Context,
	request *pomonav1.GetAllowanceHistogramRequest,
) (*pomonav1.GetAllowanceHistogramResponse, error) {
	if err := cmp.Or(
		checkIndex("shard", request.Shard, service.shardCount),
		checkLength("threshold_units", len(request.ThresholdUnits), 0, budget.MaxPolicyCount),
	); err != nil {
		return nil, err
	}
	result, err := service.router.QueryShard(
		router.WithLargeResult(ctx),
		request.Shard,
		&statev1.ShardQuery{Operation: &statev1.ShardQuery_GetAllowanceHistogram{GetAllowanceHistogram: request}},
	)
	return result.AllowanceHistograms, err
}

// GetEnrollment implements LedgerService.
func (service *Service) GetEnrollment(
	ctx context.Context,
	request *pomonav1.GetEnrollmentRequest,
) (*pomonav1.GetEnrollmentResponse, error) {
	if err := cmp.Or(
		checkIndex("shard", request.Shard, service.shardCount), service.checkHospital(request.Hospital),
		checkLength("further_hospitals", len(request.FurtherHospitals), 0, enrollment.MaxFurtherHospitalCount),
	); err != nil {
		return nil, err
	}
	response, err := service.coordinator.GetEnrollment(ctx, request)
	return response, cmp.Or(err, acquireResponseBytes(ctx, proto.Size(response)))
}
