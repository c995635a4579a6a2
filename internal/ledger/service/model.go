package service

import (
	"cmp"
	"context"
	"crypto/sha256"
	"io"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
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
	if response.Model.GetEvaluation() != nil && !request.IncludeEvaluationReport && request.OffsetBytes == 0 && !hasRole(ctx, aggregator) {
		// The metadata has a result. A list of the versions waits until that is archived, and this query does not, since rounds use it.
		listing := &statev1.DecisionQuery_ListModels{ListModels: &pomonav1.ListModelsRequest{Study: request.Study}}
		if _, err := service.router.QueryDecisions(ctx, study.group, &statev1.DecisionQuery{Operation: listing}); err != nil {
			return nil, err
		}
	}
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

func (service *Service) checkInitialWeights(ctx context.Context, spec *studyspec.Spec, weights requestValue) error {
	if err := weights.checkPrefix(); err != nil {
		return err
	}
	group, err := service.router.FindStudyGroup(ctx, spec.GetName())
	if err != nil {
		return err
	}
	return service.scanValue(ctx, group, weights, func(file io.Reader) error {
		return spec.CheckInitialWeights(file, weights.getSize())
	})
}

// checkReleasedWeights returns the hash of the version's file.
//
// With a step, that is the aggregator's statement: to verify it, the node would read and hash the whole model in every round.
// The aggregator computes the file with the code that every reader uses, and the readers verify the hash.
func (service *Service) checkReleasedWeights(
	ctx context.Context, study *studyDefinition, request *pomonav1.ReleaseModelRequest, weights, step requestValue,
) (hash []byte, err error) {
	if step.getSize() == 0 {
		err := service.scanValue(ctx, study.group, weights, func(file io.Reader) (err error) {
			hash, err = study.ScanWeights(file, weights.getSize())
			return err
		})
		return hash, cmp.Or(err, checkLength("base_sha256", len(request.BaseSha256), 0, 0))
	}
	var valueCount int
	if err := service.scanValue(ctx, study.group, step, func(reader io.Reader) (err error) {
		valueCount, err = model.CountStepValues(reader, step.getSize())
		return err
	}); err != nil {
		return nil, err
	}
	if valueCount != study.ParameterCount {
		return nil, apierror.New(apierror.InvalidArgument, "step has %d values, expected parameter_count %d", valueCount, study.ParameterCount)
	}
	return request.WeightsSha256, cmp.Or(
		checkLength("weights", weights.getSize(), 0, 0),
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
	if request != nil && end-start > transport.MaxMessageBytes {
		return nil, apierror.New(apierror.InvalidArgument, "the selected range has %d bytes, expected at most %d: set max_bytes and offset_bytes",
			end-start, transport.MaxMessageBytes)
	}
	if blob == nil {
		return value[start:end], nil
	}
	return service.coordinator.ReadBlob(ctx, study.group, blob, steps, start, end)
}
