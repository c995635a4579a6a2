package decision

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// LatestModel describes the version that a study continues from.
type LatestModel struct {
	Study     string
	Version   uint64
	IsRunning bool
}

// ListLatestModels returns one element for each study, in no order.
func (group *Group) ListLatestModels() (models []LatestModel) {
	for study := range group.studies.IterateUnordered() {
		isRunning := study.State == pomonav1.StudyState_STUDY_STATE_RUNNING
		models = append(models, LatestModel{study.Definition.Name, getLatestModel(study).Metadata.Version, isRunning})
	}
	return models
}

// ListPinnedVersions returns a study's pinned versions after afterVersion, newest first.
func (group *Group) ListPinnedVersions(studyName string, afterVersion uint64) (versions []uint64) {
	for _, model := range slices.Backward(group.studies.Get(studyName).GetModels()) {
		if model.Metadata.Version <= afterVersion {
			break
		} else if model.Metadata.Pinned {
			versions = append(versions, model.Metadata.Version)
		}
	}
	return versions
}

// modelPartBytes bounds the weights and the optimizer state in one part of ReadModel.
const modelPartBytes = 16 * ChunkSize

// ReadModel passes a version's weights to addPart, or the latest version with its optimizer state if version is nil. Each part has
// the metadata, and the bytes that follow those of its predecessor. addPart must not modify it, and isLast ends the version.
//
// It calls withGroup for each chunk, so that commands can be applied between them. If one deletes the version, the error has the
// reason NotFound or Unavailable.
func ReadModel(
	studyName string, version *uint64, withGroup func(read func(*Group)) error, addPart func(part *statev1.ArchivedModel, isLast bool) error,
) error {
	var noiseCheck *pomonav1.NoiseCheck
	var record *statev1.ModelRecord
	var optimizerState *statev1.Blob
	var rejection *statev1.DecisionResult
	partBytes := modelPartBytes
	err := withGroup(func(group *Group) {
		if !group.hasFifthVersion() {
			// A restore by version 4 reads no parts.
			partBytes = 2 * MaxBlobSize
		}
		var study *statev1.StudyRecord
		study, record, rejection = group.findModel(studyName, version)
		if record = proto.CloneOf(record); version == nil {
			optimizerState, noiseCheck = study.GetOptimizerState(), proto.CloneOf(study.GetNoiseCheck())
		}
	})
	if err != nil {
		return err
	} else if rejection != nil {
		return apierror.FromDetail(rejection.Error)
	}
	readChunks := func(reads []*statev1.ReadChunk) (chunks [][]byte, readErr error) {
		for read := range slices.Chunk(reads, 1) {
			var chunk [][]byte
			if err := withGroup(func(group *Group) { chunk, readErr = group.ReadChunks(read) }); err != nil || readErr != nil {
				return nil, cmp.Or(err, readErr)
			}
			chunks = append(chunks, chunk...)
		}
		return chunks, nil
	}
	// The optimizer state is first, because the next release deletes it.
	stateBytes := int(optimizerState.GetSizeBytes())
	totalBytes := stateBytes + int(record.Weights.GetSizeBytes())
	for start := 0; ; start += partBytes {
		end := min(start+partBytes, totalBytes)
		part := &statev1.ArchivedModel{Study: studyName, Metadata: record.Metadata, NoiseCheck: noiseCheck}
		if start < stateBytes {
			part.OptimizerState, err = ReadValue(optimizerState, nil, start, min(end, stateBytes), readChunks)
		}
		if end > stateBytes && err == nil {
			part.Weights, err = ReadValue(record.Weights, record.Steps, max(start-stateBytes, 0), end-stateBytes, readChunks)
		}
		if err == nil {
			err = addPart(part, end == totalBytes)
		}
		if err != nil || end == totalBytes {
			return err
		}
	}
}
