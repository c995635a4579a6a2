package service

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// ListHospitalBudgets implements LedgerService.
func (service *Service) ListHospitalBudgets(
	ctx context.Context, request *pomonav1.ListHospitalBudgetsRequest,
) (*pomonav1.ListHospitalBudgetsResponse, error) {
	err := checkIndex("shard", request.Shard, service.shardCount)
	if err = cmp.Or(err, acquireResponseBytes(ctx, budgetListBytes)); err != nil {
		return nil, err
	}
	operation := &statev1.ShardQuery_ListHospitalBudgets{
		ListHospitalBudgets: &statev1.ListHospitalBudgets{Hospital: getHospital(ctx), FirstSlot: request.FirstSlot},
	}
	query := &statev1.ShardQuery{Operation: operation}
	result, err := service.router.QueryShard(router.WithLargeResult(ctx), request.Shard, query)
	if err != nil {
		return nil, err
	}
	response := result.GetHospitalBudgets()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelKeptReadCount)
	for number, position := range result.ForwardedPositions {
		kept := &pomonav1.KeptBudget{DuplicateIndex: response.PatientIndexes[position]}
		response.KeptBudgets = append(response.KeptBudgets, kept)
		group.Go(func() error {
			balance, err := service.readKeptBalance(ctx, result.ForwardedDigests[number*patient.DigestSize:][:patient.DigestSize])
			kept.KeptIndex, kept.PolicyId, kept.RemainingUnits = balance.GetPatientIndex(), balance.GetPolicy().GetId(), balance.GetRemainingUnits()
			kept.HeldUnits = budget.ComputeSuspendedUnits(balance)
			for _, hold := range balance.GetHolds() {
				kept.HeldUnits += hold.HeldUnits
			}
			return err
		})
	}
	return response, group.Wait()
}

const parallelKeptReadCount = 32

// readKeptBalance reads the token with digest or, if a later merge has made that a duplicate, its kept token.
func (service *Service) readKeptBalance(ctx context.Context, digest []byte) (*statev1.Balance, error) {
	for {
		query := &statev1.ShardQuery{Operation: &statev1.ShardQuery_GetBalance{GetBalance: &statev1.GetBalance{TokenDigest: digest}}}
		result, err := service.router.QueryShard(ctx, patient.Digest(digest).GetShard(service.shardCount), query)
		if err != nil {
			return nil, err
		}
		if digest = result.GetBalance().GetMerge().GetKeptDigest(); len(digest) == 0 {
			return result.GetBalance(), nil
		}
	}
}

// GetPatientPolicies implements LedgerService.
func (service *Service) GetPatientPolicies(
	ctx context.Context, request *pomonav1.GetPatientPoliciesRequest,
) (*pomonav1.GetPatientPoliciesResponse, error) {
	patients, err := parseSet("patient_set", request.PatientSet)
	if err = cmp.Or(err, checkIndex("shard", request.Shard, service.shardCount)); err != nil {
		return nil, err
	}
	const bytesPerPatient = 5
	responseBytes := int(min(patients.CountMembers()*bytesPerPatient, budgetListBytes))
	if err := acquireResponseBytes(ctx, responseBytes); err != nil {
		return nil, err
	}
	operation := &statev1.ShardQuery_GetPatientPolicies{
		GetPatientPolicies: &statev1.GetPatientPolicies{Hospital: getHospital(ctx), PatientSet: request.PatientSet},
	}
	query := &statev1.ShardQuery{Operation: operation}
	result, err := service.router.QueryShard(router.WithLargeResult(ctx), request.Shard, query)
	if err != nil {
		return nil, err
	}
	service.addKeptIndexes(ctx, result)
	return result.GetPatientPolicies(), nil
}

// keptReadTimeout keeps another shard's outage from delaying the registration of this shard's patients.
const keptReadTimeout = 500 * time.Millisecond

// addKeptIndexes adds to result.PatientPolicies the duplicates whose kept token it can read.
func (service *Service) addKeptIndexes(ctx context.Context, result *statev1.ShardResult) {
	ctx, cancel := context.WithTimeout(ctx, keptReadTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(parallelKeptReadCount)
	var mutex sync.Mutex
	response := result.GetPatientPolicies()
	for number, position := range result.ForwardedPositions {
		group.Go(func() error {
			kept, err := service.readKeptBalance(ctx, result.ForwardedDigests[number*patient.DigestSize:][:patient.DigestSize])
			if err != nil {
				return err
			}
			overlapUnits := kept.GetMerge().GetOverlapUnits()
			if !kept.GetMerge().GetFinished() {
				overlapUnits = math.MaxUint64
			}
			mutex.Lock()
			defer mutex.Unlock()
			response.DuplicateIndexes = append(response.DuplicateIndexes, response.PatientIndexes[position])
			response.KeptIndexes = append(response.KeptIndexes, kept.GetPatientIndex())
			response.OverlapUnits = append(response.OverlapUnits, overlapUnits)
			return nil
		})
	}
	_ = group.Wait()
}

// GetUploadCharge implements LedgerService.
func (service *Service) GetUploadCharge(
	ctx context.Context, request *pomonav1.GetUploadChargeRequest,
) (*pomonav1.GetUploadChargeResponse, error) {
	id := request.GetAttempt()
	study, err := service.findStudy(ctx, id.GetStudy())
	if err != nil {
		return nil, err
	}
	page := &pomonav1.ListAttemptsRequest{Study: id.Study, FirstRound: id.Round, FirstAttempt: id.Attempt, Limit: 1}
	query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ListAttempts{ListAttempts: page}}
	result, err := service.router.QueryDecisions(router.WithPacing(ctx), study.group, query)
	if err != nil {
		return nil, err
	}
	response := &pomonav1.GetUploadChargeResponse{State: pomonav1.ChargeState_CHARGE_STATE_UNKNOWN}
	outcomes := result.Attempts.GetAttempts()
	if len(outcomes) == 0 || !proto.Equal(outcomes[0].GetAttempt(), id) {
		return response, nil
	}
	switch outcome := outcomes[0]; outcome.State {
	case pomonav1.OutcomeState_OUTCOME_STATE_ABORTED, pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED:
		if outcome.Reason != restorerecord.UnknownOutcomeReason {
			response.State = pomonav1.ChargeState_CHARGE_STATE_UNCHARGED
		}
	case pomonav1.OutcomeState_OUTCOME_STATE_FAILED:
		response.CostUnits = outcome.CostUnits
	case pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED:
		response.CostUnits = outcome.CostUnits
		response.State, err = service.findSurvivor(ctx, study, id, getHospital(ctx)+"/"+request.Client)
	default:
		response.State = pomonav1.ChargeState_CHARGE_STATE_PENDING
		if outcome.State == pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED {
			response.CostUnits = outcome.CostUnits
		}
	}
	return response, err
}

// findSurvivor returns the charge state of a client, named as hospital/name, in a released attempt.
func (service *Service) findSurvivor(
	ctx context.Context, study *studyDefinition, id *pomonav1.AttemptID, clientName string,
) (pomonav1.ChargeState, error) {
	request := &pomonav1.GetModelRequest{
		Study: id.Study, Version: &id.Round, MetadataOnly: true, IncludeSurvivors: true,
	}
	query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_GetModel{GetModel: request}}
	result, err := service.router.QueryDecisions(router.WithLargeResult(ctx), study.group, query)
	switch {
	case apierror.GetReason(err) == apierror.NotFound:
		// The survivors were deleted with the model version.
		return pomonav1.ChargeState_CHARGE_STATE_UNKNOWN, nil
	case slices.Contains(result.GetModel().GetSurvivors(), clientName):
		return pomonav1.ChargeState_CHARGE_STATE_CHARGED, err
	default:
		return pomonav1.ChargeState_CHARGE_STATE_UNCHARGED, err
	}
}
