package service

import (
	"context"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// StageSum implements LedgerService. It changes nothing that a caller can read: only a commit makes the sum readable.
func (service *Service) StageSum(ctx context.Context, request *pomonav1.StageSumRequest) (*pomonav1.StageSumResponse, error) {
	study, err := service.findStudy(ctx, request.Attempt.GetStudy())
	if err != nil {
		return nil, err
	}
	if err := checkPrefixSize(uint64(len(request.Prefix))); err != nil {
		return nil, err
	}
	if err := study.checkSumSize(request.Attempt.GetRound(), request.SizeBytes); err != nil {
		return nil, err
	}
	if uint64(len(request.Prefix)) >= request.SizeBytes {
		return nil, apierror.New(apierror.InvalidArgument, "prefix has %d bytes, expected fewer than size_bytes %d",
			len(request.Prefix), request.SizeBytes)
	}
	staging := coordinator.Staging{
		RequestDigest: hashRoundRequest(request, &request.Prefix), Kind: service.getBlobKind(statev1.BlobKind_BLOB_KIND_SEALED_SUM),
	}
	blob, err := service.coordinator.StagePrefix(ctx, study.group, &staging, request.Prefix, request.SizeBytes)
	if err != nil {
		return nil, err
	}
	return &pomonav1.StageSumResponse{Staged: &pomonav1.StagedPrefix{Id: blob.Id, SizeBytes: uint64(len(request.Prefix))}}, nil
}

func checkPrefixSize(sizeBytes uint64) error {
	if sizeBytes == 0 || sizeBytes%decision.ChunkSize != 0 || sizeBytes >= decision.MaxBlobSize {
		return apierror.New(apierror.InvalidArgument, "the staged prefix has %d bytes, expected a positive multiple of %d below %d",
			sizeBytes, decision.ChunkSize, decision.MaxBlobSize)
	}
	return nil
}

// addMaskedSum returns the blob of the whole sum.
func addMaskedSum(staging *coordinator.Staging, request *pomonav1.CommitAttemptRequest) *statev1.Blob {
	if staged := request.StagedSum; staged != nil {
		return staging.AddSuffix(staged.Id, staged.SizeBytes, request.SealedSum.MaskedSum)
	}
	return staging.AddBlob(request.SealedSum.MaskedSum)
}
