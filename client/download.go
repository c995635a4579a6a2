package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/model"
)

const (
	// modelRangeBytes is a multiple of the chunks in which the ledger stores a model.
	modelRangeBytes = 2 << 20
	// maxModelRangeBytes fits one message.
	maxModelRangeBytes = 48 << 20
	// maxDownloadCount bounds the versions that one download of the latest tries.
	maxDownloadCount = 4
)

// DownloadModel is [Ledger.CopyModel] into the memory of its result.
func (ledger *Ledger) DownloadModel(ctx context.Context, study string, version *uint64) (*pomonav1.GetModelResponse, error) {
	var file *bytes.Buffer
	metadata, err := ledger.CopyModel(ctx, study, version, func(metadata *pomonav1.ModelVersion) (io.Writer, error) {
		file = bytes.NewBuffer(make([]byte, 0, min(metadata.GetSizeBytes(), model.MaxEncodedSize)))
		return file, nil
	})
	if err != nil {
		return nil, err
	}
	return &pomonav1.GetModelResponse{Model: metadata, Weights: file.Bytes()}, nil
}

// CopyModel writes the safetensors file of a retained version, or of the latest if version is nil, to the result of openOutput.
// It reads the file in ranges, so it holds little of it, and a failed call repeats only one range. The output has the version's
// hash unless CopyModel returns an error.
//
// If the study deletes its latest version during the download, CopyModel starts again with a newer one and a new output.
func (ledger *Ledger) CopyModel(
	ctx context.Context, study string, version *uint64, openOutput func(*pomonav1.ModelVersion) (io.Writer, error),
) (*pomonav1.ModelVersion, error) {
	request := &pomonav1.GetModelRequest{Study: study, Version: version, MaxBytes: modelRangeBytes}
	for downloadCount := 1; ; downloadCount++ {
		first, err := ledger.GetModel(ctx, request)
		if err != nil {
			return nil, err
		}
		output, err := openOutput(first.Model)
		if err != nil {
			return nil, err
		}
		switch err := ledger.copyRanges(ctx, request, first, output); {
		case err == nil:
			return first.Model, nil
		case version != nil || GetErrorReason(err) != pomonav1.ErrorReason_ERROR_REASON_NOT_FOUND:
			return nil, err
		case downloadCount == maxDownloadCount:
			return nil, fmt.Errorf("the study deletes its versions faster than they are downloaded: pin one, and download that: %w", err)
		}
		// Fewer calls leave the study less time, and a file of one range none.
		request = &pomonav1.GetModelRequest{Study: study, MaxBytes: maxModelRangeBytes}
	}
}

// copyRanges writes the version whose first range request has returned.
func (ledger *Ledger) copyRanges(ctx context.Context, request *pomonav1.GetModelRequest, first *pomonav1.GetModelResponse, output io.Writer) error {
	hash, metadata := sha256.New(), first.Model
	for data, offsetBytes := first.Weights, uint64(0); len(data) > 0; {
		if _, err := io.MultiWriter(hash, output).Write(data); err != nil {
			return err
		}
		if offsetBytes += uint64(len(data)); offsetBytes >= metadata.GetSizeBytes() {
			break
		}
		response, err := ledger.GetModel(ctx, &pomonav1.GetModelRequest{
			Study: request.Study, Version: &metadata.Version, OffsetBytes: offsetBytes, MaxBytes: request.MaxBytes,
		})
		if err != nil {
			return err
		}
		data = response.Weights
	}
	if actual := hash.Sum(nil); !bytes.Equal(actual, metadata.GetSha256()) {
		return fmt.Errorf("version %d of study %q has SHA-256 %x, expected %x", metadata.GetVersion(), request.Study, actual, metadata.GetSha256())
	}
	return nil
}
