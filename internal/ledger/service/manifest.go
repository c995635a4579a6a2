package service

import (
	"context"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// GetManifest implements LedgerService.
func (service *Service) GetManifest(ctx context.Context, request *pomonav1.GetManifestRequest) (*pomonav1.GetManifestResponse, error) {
	sequence, encoded := service.manifests.GetNewerManifest(request.KnownSequence)
	if err := acquireResponseBytes(ctx, len(encoded)); err != nil {
		return nil, err
	}
	return &pomonav1.GetManifestResponse{Sequence: sequence, Manifest: encoded}, nil
}

// PublishManifest implements LedgerService.
func (service *Service) PublishManifest(
	ctx context.Context, request *pomonav1.PublishManifestRequest,
) (*pomonav1.PublishManifestResponse, error) {
	return service.manifests.PublishManifest(ctx, request.Manifest)
}
