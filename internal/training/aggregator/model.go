package aggregator

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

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
	model.Version
	hash secagg.Hash
	// baseHash is that of the file to which Step applies.
	baseHash secagg.Hash
}

// newModelVersion hashes the file of version.
func newModelVersion(number uint64, version model.Version) *modelVersion {
	return (&modelVersion{Version: version, hash: sha256.Sum256(version.File)}).repeatAs(number)
}

// repeatAs returns the same weights and optimizer state under another version number.
func (version *modelVersion) repeatAs(number uint64) *modelVersion {
	repeated := *version
	repeated.metadata = &pomonav1.ModelVersion{Version: number, Sha256: repeated.hash[:], SizeBytes: uint64(len(version.File))}
	return &repeated
}

// wholeVersionInterval is the most versions in a row that the ledger stores with one whole file.
const wholeVersionInterval = 16

// addToRelease sets the weights and the optimizer state of the release that follows last. The first version in each
// wholeVersionInterval is whole. So is one that repeats weights, as an evaluation's does: its pin then keeps no other blob.
func (version *modelVersion) addToRelease(release *pomonav1.ReleaseModelRequest, last *modelVersion) {
	release.OptimizerState = version.OptimizerState
	if version.Step == nil || version.baseHash != last.hash ||
		version.metadata.GetVersion()/wholeVersionInterval != last.metadata.GetVersion()/wholeVersionInterval {
		release.Weights = version.File
	} else {
		release.Step, release.BaseSha256, release.WeightsSha256 = version.Step, version.baseHash[:], version.hash[:]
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

// readModel reads a retained version. If isLatest, it also reads the optimizer state, and the step that the clients download.
func (runner *studyRunner) readModel(ctx context.Context, number uint64, isLatest bool) (*modelVersion, error) {
	var version model.Version
	var baseHash []byte
	var err error
	if version.File, _, err = runner.readRanges(ctx, number, &pomonav1.GetModelRequest{}); err != nil {
		return nil, fmt.Errorf("read model version %d: %w", number, err)
	}
	if version.Weights, err = runner.definition.spec.ViewWeights(version.File); err != nil {
		return nil, fmt.Errorf("model version %d: %w", number, err)
	}
	if isLatest {
		request := &pomonav1.GetModelRequest{MetadataOnly: true, IncludeOptimizerState: true}
		if version.OptimizerState, _, err = runner.readRanges(ctx, number, request); err != nil {
			return nil, fmt.Errorf("read the optimizer state of version %d: %w", number, err)
		}
	}
	if isLatest && number > 0 && version.Weights.GetParameterCount() > model.MaxExactParameterCount {
		if version.Step, baseHash, err = runner.readRanges(ctx, number, &pomonav1.GetModelRequest{SelectsStep: true}); err != nil {
			return nil, fmt.Errorf("read the step of version %d: %w", number, err)
		}
	}
	read := newModelVersion(number, version)
	if copy(read.baseHash[:], baseHash) == 0 {
		read.Step = nil
	}
	return read, nil
}

// readRanges returns the value of a version that request selects, and the response's base_sha256.
func (runner *studyRunner) readRanges(
	ctx context.Context, version uint64, request *pomonav1.GetModelRequest,
) (value, baseHash []byte, err error) {
	var parts [][]byte
	for {
		ranged := proto.CloneOf(request)
		ranged.Study, ranged.Version, ranged.OffsetBytes, ranged.MaxBytes = runner.name, &version, uint64(len(parts))*modelRangeBytes, modelRangeBytes
		response, err := runner.aggregator.ledger.GetModel(ctx, ranged)
		if err != nil {
			return nil, nil, err
		}
		part := response.GetWeights()
		if request.IncludeOptimizerState {
			part = response.GetOptimizerState()
		}
		if parts = append(parts, part); len(part) < modelRangeBytes {
			return bytes.Join(parts, nil), response.GetBaseSha256(), nil
		}
	}
}
