package decision

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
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

// ReadLatestModel returns a study's latest version. It calls withGroup for each chunk, so that commands can be applied between
// them. If one deletes the version, the error has the reason Unavailable.
func ReadLatestModel(studyName string, withGroup func(read func(*Group)) error) (*statev1.ArchivedModel, error) {
	model := &statev1.ArchivedModel{Study: studyName}
	var record *statev1.ModelRecord
	var optimizerState *statev1.Blob
	err := withGroup(func(group *Group) {
		study := group.studies.Get(studyName)
		record, optimizerState, model.NoiseCheck = proto.CloneOf(getLatestModel(study)), study.OptimizerState, proto.CloneOf(study.NoiseCheck)
	})
	if err != nil {
		return nil, err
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
	// The next release deletes the optimizer state.
	if model.OptimizerState, err = ReadValue(optimizerState, nil, 0, int(optimizerState.GetSizeBytes()), readChunks); err == nil {
		model.Weights, err = ReadValue(record.Weights, record.Steps, 0, int(record.Weights.GetSizeBytes()), readChunks)
	}
	model.Metadata = record.Metadata
	return model, err
}
