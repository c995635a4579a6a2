package service

import (
	"cmp"
	"context"
	"crypto/sha256"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/model"
)

// GetModel implements LedgerService.
func (service *Service) GetModel(
	ctx context.Context, request *pomonav1.GetModelRequest,
) (*pomonav1.GetModelResponse, error) {
	if (request.IncludeOptimizerState || request.SelectsStep) && !hasRole(ctx, aggregator) {
		return nil, apierror.New(apierror.PermissionDenied,
			"selects_step or include_optimizer_state is true, which requires role %s", aggregator)
	}
	if request.IncludeSurvivors && !hasRole(ctx, operator, auditor, aggregator) {
		return nil, apierror.New(apierror.PermissionDenied,
			"include_survivors is true, which requires role %s, %s or %s", operator, auditor, aggregator)
	}
	study, err := service.findStudy(ctx, request.Study)
	if err != nil {
		return nil, err
	}
	if request.IncludeEvaluationReport {
		reportBytes := study.boundEvaluationReportBytes()
		if err := cmp.Or(acquireBatchResponseBytes(ctx, int64(reportBytes)), acquireResponseBytes(ctx, reportBytes)); err != nil {
			return nil, err
		}
		ctx = router.WithLargeResult(ctx)
	}
	if !request.MetadataOnly || request.IncludeOptimizerState || request.IncludeSurvivors {
		if err := acquireResponseBytes(ctx, study.countRequestedBytes(request)); err != nil {
			return nil, err
		}
		ctx = router.WithLargeResult(ctx)
	}
	query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_GetModel{GetModel: request}}
	result, err := service.router.QueryDecisions(router.WithPacing(ctx), study.group, query)
	if err != nil {
		return nil, err
	}
	response := result.Model
	study.redactModel(ctx, response.Model)
	if err := study.acquireModelBytes(ctx, request, response.Model); err != nil {
		return nil, err
	}
	stateRange := request
	if !request.MetadataOnly {
		if response.Weights, err = service.readRange(ctx, study, request, response.Weights, result.Weights, result.Steps); err != nil {
			return nil, err
		}
		stateRange = nil
	}
	if !request.IncludeOptimizerState {
		return response, nil
	}
	state, stateBlob := response.OptimizerState, result.OptimizerState
	if isThirdVersionCaller(ctx) && study.ParameterCount > model.MaxExactParameterCount {
		if state, err = service.readExactState(ctx, study, state, stateBlob); err != nil {
			return nil, err
		}
		stateBlob = nil
	}
	response.OptimizerState, err = service.readRange(ctx, study, stateRange, state, stateBlob, nil)
	return response, err
}

// readExactState returns the optimizer state in the one format that an aggregator of version 3 reads.
func (service *Service) readExactState(ctx context.Context, study *studyDefinition, value []byte, blob *statev1.Blob) ([]byte, error) {
	if err := acquireResponseBytes(ctx, study.GetModelOptimizer().CountMoments()*study.countWeightBytes()); err != nil {
		return nil, err
	}
	state, err := service.readRange(ctx, study, nil, value, blob, nil)
	if err != nil {
		return nil, err
	}
	return model.ExpandState(state, study.ParameterCount)
}

// checkReleasedWeights returns the hash of the version's file.
//
// With a step, that is the aggregator's statement: to verify it, the node would read and hash the whole model in every round.
// The aggregator computes the file with the code that every reader uses, and the readers verify the hash.
func (definition *studyDefinition) checkReleasedWeights(request *pomonav1.ReleaseModelRequest) ([]byte, error) {
	if len(request.Step) == 0 {
		if _, err := definition.ViewWeights(request.Weights); err != nil {
			return nil, apierror.New(apierror.InvalidArgument, "weights: %v", err)
		}
		hash := sha256.Sum256(request.Weights)
		return hash[:], checkLength("base_sha256", len(request.BaseSha256), 0, 0)
	}
	table, err := model.ParseStepTable(request.Step, len(request.Step), model.MaxEncodedSize)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "step: %v", err)
	}
	if table.GetValueCount() != definition.ParameterCount {
		return nil, apierror.New(apierror.InvalidArgument, "step has %d values, expected parameter_count %d",
			table.GetValueCount(), definition.ParameterCount)
	}
	return request.WeightsSha256, cmp.Or(
		checkLength("weights", len(request.Weights), 0, 0),
		checkLength("weights_sha256", len(request.WeightsSha256), sha256.Size, sha256.Size),
		checkLength("base_sha256", len(request.BaseSha256), sha256.Size, sha256.Size),
	)
}

// acquireModelBytes accounts for the part of the response that is read after metadata. countRequestedBytes omits the
// file's header, which may be far longer than the parameters.
func (definition *studyDefinition) acquireModelBytes(
	ctx context.Context, request *pomonav1.GetModelRequest, metadata *pomonav1.ModelVersion,
) error {
	if request.MetadataOnly && !request.IncludeOptimizerState {
		return nil
	}
	var headerBytes int
	if sizeBytes := metadata.GetSizeBytes(); !request.MetadataOnly {
		headerBytes = max(0, int(min(sizeBytes, cmp.Or(request.MaxBytes, sizeBytes)))-definition.countWeightBytes())
	}
	if err := acquireBatchResponseBytes(ctx, int64(definition.countRequestedBytes(request)+headerBytes)); err != nil {
		return err
	}
	return acquireResponseBytes(ctx, headerBytes)
}

// countRequestedBytes estimates the length of the weights and the optimizer state that request selects.
func (definition *studyDefinition) countRequestedBytes(request *pomonav1.GetModelRequest) int {
	rangedBytes, otherBytes := definition.countWeightBytes(), 0
	if request.IncludeOptimizerState {
		// Adam has two values for each parameter.
		otherBytes = 2 * definition.countWeightBytes()
		if request.MetadataOnly {
			rangedBytes, otherBytes = otherBytes, 0
		}
	}
	if request.MaxBytes != 0 {
		// A shorter range still reads a whole chunk.
		rangedBytes = int(min(max(request.MaxBytes, decision.ChunkSize), uint64(rangedBytes)))
	}
	return rangedBytes + otherBytes
}

// readRange returns the range that request selects of blob after steps, or of value if blob is nil. A nil request selects all.
func (service *Service) readRange(
	ctx context.Context, study *studyDefinition, request *pomonav1.GetModelRequest, value []byte, blob *statev1.Blob, steps []*statev1.Blob,
) ([]byte, error) {
	start, end := request.GetOffsetBytes(), max(uint64(len(value)), blob.GetSizeBytes())
	if start > end {
		return nil, apierror.New(apierror.InvalidArgument, "offset_bytes is %d, expected at most size_bytes %d", start, end)
	}
	if request.GetMaxBytes() != 0 {
		end = start + min(request.MaxBytes, end-start)
	}
	if blob == nil {
		return value[start:end], nil
	}
	return service.coordinator.ReadBlob(ctx, study.group, blob, steps, start, end)
}
