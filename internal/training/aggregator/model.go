package aggregator

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// modelRangeBytes is how much of a version one call reads. The largest does not fit one message.
const modelRangeBytes = 4 << 20

// modelVersion is a released model, with the optimizer state that continues from it. It is immutable.
type modelVersion struct {
	// metadata has only the fields that clients may see.
	metadata *pomonav1.ModelVersion
	// weights shares the memory of a canonical file.
	weights        *model.Model
	file           []byte
	hash           secagg.Hash
	optimizerState []byte
}

func newModelVersion(version uint64, weights *model.Model, file, optimizerState []byte) *modelVersion {
	hash := sha256.Sum256(file)
	return &modelVersion{
		metadata:       &pomonav1.ModelVersion{Version: version, Sha256: hash[:], SizeBytes: uint64(len(file))},
		weights:        weights,
		file:           file,
		hash:           hash,
		optimizerState: optimizerState,
	}
}

// loadModel reads the latest version from the ledger, unless latestModel is already expectedVersion.
func (runner *studyRunner) loadModel(ctx context.Context, expectedVersion uint64) (err error) {
	if runner.latestModel == nil || runner.latestModel.metadata.GetVersion() != expectedVersion {
		runner.latestModel, err = runner.readModel(ctx, expectedVersion, true)
	}
	return err
}

// checkModelHash discards latestModel unless it has expectedHash, which the ledger recorded. A restored ledger may
// have other weights for the same version.
func (runner *studyRunner) checkModelHash(expectedHash []byte) error {
	latest := runner.latestModel
	if bytes.Equal(latest.hash[:], expectedHash) {
		return nil
	}
	runner.evictModel()
	return fmt.Errorf("version %d has SHA-256 %x, expected the ledger's %x", latest.metadata.GetVersion(), latest.hash, expectedHash)
}

// readModel reads a retained version. Only the latest has an optimizer state.
func (runner *studyRunner) readModel(ctx context.Context, version uint64, includesOptimizerState bool) (*modelVersion, error) {
	file, err := runner.readRanges(ctx, version, false)
	if err != nil {
		return nil, fmt.Errorf("read model version %d: %w", version, err)
	}
	weights, err := runner.definition.spec.ViewWeights(file)
	if err != nil {
		return nil, fmt.Errorf("model version %d: %w", version, err)
	}
	var optimizerState []byte
	if includesOptimizerState {
		if optimizerState, err = runner.readRanges(ctx, version, true); err != nil {
			return nil, fmt.Errorf("read the optimizer state of version %d: %w", version, err)
		}
	}
	return newModelVersion(version, weights, file, optimizerState), nil
}

// readRanges returns a version's weights or, if isOptimizerState, its optimizer state.
func (runner *studyRunner) readRanges(ctx context.Context, version uint64, isOptimizerState bool) ([]byte, error) {
	var parts [][]byte
	for {
		response, err := runner.aggregator.ledger.GetModel(ctx, &pomonav1.GetModelRequest{
			Study: runner.name, Version: &version, MetadataOnly: isOptimizerState, IncludeOptimizerState: isOptimizerState,
			OffsetBytes: uint64(len(parts)) * modelRangeBytes, MaxBytes: modelRangeBytes,
		})
		if err != nil {
			return nil, err
		}
		part := response.GetWeights()
		if isOptimizerState {
			part = response.GetOptimizerState()
		}
		if parts = append(parts, part); len(part) < modelRangeBytes {
			return bytes.Join(parts, nil), nil
		}
	}
}
