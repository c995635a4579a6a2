package decision

import (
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

// DescribeLatestModel returns a study's latest version without its large values, and their blobs. The caller must not
// modify the result, or use it after the next command.
func (group *Group) DescribeLatestModel(studyName string) (model *statev1.ArchivedModel, weights, optimizerState *statev1.Blob) {
	study := group.studies.Get(studyName)
	latest := getLatestModel(study)
	return &statev1.ArchivedModel{Study: studyName, Metadata: latest.Metadata, NoiseCheck: study.NoiseCheck}, latest.Weights, study.OptimizerState
}

// GetChunk returns the chunk of blob that starts at offset, unless the blob has been deleted. The caller must not modify it.
func (group *Group) GetChunk(blob *statev1.Blob, offset uint64) (chunk []byte, found bool) {
	return group.store.Get(makeChunkKey(blob, uint32(offset/ChunkSize)))
}
