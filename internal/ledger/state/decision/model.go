package decision

import (
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// MaxPinnedVersionCount bounds the versions that a study keeps beyond its retention rule.
const MaxPinnedVersionCount = 1000

func getLatestModel(study *statev1.StudyRecord) *statev1.ModelRecord {
	return study.Models[len(study.Models)-1]
}

// findModel returns a retained version, or the latest if version is nil.
func (group *Group) findModel(studyName string, version *uint64) (*statev1.StudyRecord, *statev1.ModelRecord, *statev1.DecisionResult) {
	study, rejection := group.findStudy(studyName)
	if rejection != nil {
		return nil, nil, rejection
	}
	latest := getLatestModel(study)
	if version == nil {
		return study, latest, nil
	}
	position := slices.IndexFunc(study.Models, func(model *statev1.ModelRecord) bool { return model.Metadata.Version == *version })
	if position < 0 {
		return nil, nil, reject(apierror.NotFound, "version %d of study %q was not released or is no longer retained; the latest is %d",
			*version, studyName, latest.Metadata.Version)
	}
	return study, study.Models[position], nil
}

// deleteUnretainedModels keeps the latest RetainedVersionCount versions, the pinned ones, and the one
// that the noise check may still return to.
func (group *Group) deleteUnretainedModels(study *statev1.StudyRecord) {
	firstRetainedPosition := len(study.Models) - int(study.Definition.RetainedVersionCount)
	var retained, deleted []*statev1.ModelRecord
	for position, model := range study.Models {
		check := study.NoiseCheck
		isLastGood := check.GetEmptySumEvidence() > 0 && model.Metadata.Version == check.LastGoodVersion
		if position >= firstRetainedPosition || model.Metadata.Pinned || isLastGood {
			retained = append(retained, model)
		} else {
			group.recovery.keepModel(study, model)
			group.deleteBlobs(model.Survivors, model.EvaluationReport)
			deleted = append(deleted, model)
		}
	}
	study.Models = retained
	group.deleteWeights(study, deleted)
}

func countPinnedModels(study *statev1.StudyRecord) (count int) {
	for _, model := range study.Models {
		if model.Metadata.Pinned {
			count++
		}
	}
	return count
}

func (group *Group) pinModel(command *statev1.PinModel) *statev1.DecisionResult {
	// An unpin may have deleted its version.
	if study := group.studies.Get(command.Study); study != nil && group.hasAppliedRequest(study, command.RequestId) {
		return &statev1.DecisionResult{}
	}
	study, model, rejection := group.findModel(command.Study, &command.Version)
	if rejection != nil {
		return rejection
	}
	if command.Pinned && !model.Metadata.Pinned && countPinnedModels(study) >= MaxPinnedVersionCount {
		return reject(apierror.InvalidArgument, "study %q has its limit of %d pinned versions", command.Study, MaxPinnedVersionCount)
	}
	model.Metadata.Pinned = command.Pinned
	group.recordRequest(study, command.RequestId)
	group.deleteUnretainedModels(study)
	group.saveStudy(study)
	return &statev1.DecisionResult{}
}

func (group *Group) getModel(query *pomonav1.GetModelRequest) *statev1.DecisionResult {
	study, model, rejection := group.findModel(query.Study, query.Version)
	if rejection != nil {
		return rejection
	}
	response := &pomonav1.GetModelResponse{Model: model.Metadata}
	result := &statev1.DecisionResult{Model: response}
	if query.IncludeOptimizerState {
		if model != getLatestModel(study) {
			return reject(apierror.Stale, "version %d of study %q is not the latest, so its optimizer state is deleted",
				model.Metadata.Version, query.Study)
		}
		response.OptimizerState, result.OptimizerState = group.readSmallBlob(study.OptimizerState)
	}
	switch stepCount := len(model.Steps); {
	case query.MetadataOnly, query.SelectsStep && stepCount == 0:
	case query.SelectsStep:
		result.Weights, response.BaseSha256 = model.Steps[stepCount-1], model.BaseSha256
	case stepCount > 0:
		result.Weights, result.Steps = model.Weights, model.Steps
	default:
		response.Weights, result.Weights = group.readSmallBlob(model.Weights)
	}
	if query.IncludeEvaluationReport && model.EvaluationReport != nil {
		response.EvaluationReport = &pomonav1.EvaluationReport{}
		if err := proto.Unmarshal(group.readBlob(model.EvaluationReport), response.EvaluationReport); err != nil {
			return reject(apierror.InvalidArgument, "evaluation_report of version %d is malformed: %v", model.Metadata.Version, err)
		}
	}
	if query.IncludeSurvivors {
		if response.Survivors = group.readSurvivors(model.Survivors); query.Version == nil {
			response.EarlierSurvivorHashes = study.EarlierSurvivorHashes
		}
	}
	return result
}

func (group *Group) listModels(query *pomonav1.ListModelsRequest) *statev1.DecisionResult {
	study, rejection := group.findStudy(query.Study)
	if rejection != nil {
		return rejection
	}
	response := &pomonav1.ListModelsResponse{}
	for _, model := range study.Models {
		response.Models = append(response.Models, model.Metadata)
	}
	return &statev1.DecisionResult{Models: response}
}
