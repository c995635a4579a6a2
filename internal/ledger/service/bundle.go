package service

import (
	"context"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/bundle"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// stageBundle returns nil for a study without code.
func stageBundle(staging *coordinator.Staging, spec *studyspec.Spec, encoded []byte) (*statev1.Blob, error) {
	if len(spec.GetCode().GetBundleSha256()) == 0 {
		return nil, checkLength("bundle of a specification without code", len(encoded), 0, 0)
	}
	if _, err := bundle.Parse(encoded, spec.GetCode().GetBundleSha256()); err != nil {
		return nil, asInvalidArgument(err)
	}
	return staging.AddBlob(encoded), nil
}

// GetBundle implements LedgerService.
func (service *Service) GetBundle(ctx context.Context, request *pomonav1.GetBundleRequest) (*pomonav1.GetBundleResponse, error) {
	study, err := service.findStudy(ctx, request.Study)
	if err != nil {
		return nil, err
	}
	if len(study.GetCode().GetBundleSha256()) == 0 {
		return nil, apierror.New(apierror.NotFound, "study %q has no bundle", request.Study)
	}
	query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_GetBundle{GetBundle: request}}
	result, err := service.router.QueryDecisions(ctx, study.group, query)
	if err != nil {
		return nil, err
	}
	sizeBytes := result.Bundle.GetSizeBytes()
	if err := acquireResponseBytes(ctx, int(sizeBytes)); err != nil {
		return nil, err
	}
	encoded, err := service.coordinator.ReadBlob(ctx, study.group, result.Bundle, nil, 0, sizeBytes)
	return &pomonav1.GetBundleResponse{Bundle: encoded}, err
}
