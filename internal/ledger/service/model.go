package service

import (
	"context"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// GetModel implements LedgerService.
func (service *Service) GetModel(
	ctx context.Context, request *pomonav1.GetModelRequest,
) (*pomonav1.GetModelResponse, error) {
	if request.IncludeOptimizerState && !hasRole(ctx, aggregator) {
		return nil, apierror.New(apierror.PermissionDenied,
			"include_optimizer_state is true, which requires role %s", aggregator)
	}
	if request.IncludeSurvivors && !hasRole(ctx, operator, auditor) {
		return nil, apierror.New(apierror.PermissionDenied,
			"include_survivors is true, which requires role %s or %s", operator, auditor)
	}
	study, err := service.findStudy(ctx, request.Study)
	if err != nil {
		return nil, err
	}
	if !request.MetadataOnly || request.IncludeOptimizerState || request.IncludeSurvivors {
		if err := acquireResponseBytes(ctx, study.countRequestedBytes(request)); err != nil {
			return nil, err
		}
		ctx = router.WithLargeResult(ctx)
	}
	query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_GetModel{GetModel: request}}
	result, err := service.router.QueryDecisions(ctx, study.group, query)
	if err != nil {
		return nil, err
	}
	response := result.Model
	study.redactModel(ctx, response.Model)
	if !request.MetadataOnly {
		if response.Weights, err = service.readWeights(ctx, study, request, result); err != nil {
			return nil, err
		}
	}
	if blob := result.OptimizerState; blob != nil {
		response.OptimizerState, err = service.coordinator.ReadBlob(ctx, study.group, blob, 0, blob.SizeBytes)
	}
	return response, err
}

// countRequestedBytes estimates the length of the weights that request selects.
func (definition *studyDefinition) countRequestedBytes(request *pomonav1.GetModelRequest) int {
	if request.MaxBytes == 0 {
		return definition.countWeightBytes()
	}
	// A shorter range still reads a whole chunk.
	return int(min(max(request.MaxBytes, decision.ChunkSize), uint64(definition.countWeightBytes())))
}

// readWeights returns the range that request selects of the version in result.
func (service *Service) readWeights(
	ctx context.Context, study *studyDefinition, request *pomonav1.GetModelRequest, result *statev1.DecisionResult,
) ([]byte, error) {
	start, end := request.OffsetBytes, result.Model.Model.SizeBytes
	if start > end {
		return nil, apierror.New(apierror.InvalidArgument, "offset_bytes is %d, expected at most size_bytes %d", start, end)
	}
	if request.MaxBytes != 0 {
		end = start + min(request.MaxBytes, end-start)
	}
	if result.Weights == nil {
		return result.Model.Weights[start:end], nil
	}
	return service.coordinator.ReadBlob(ctx, study.group, result.Weights, start, end)
}
