package service

import (
	"cmp"
	"context"
	"math/rand/v2"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// UpdateStudy implements LedgerService.
func (service *Service) UpdateStudy(ctx context.Context, request *pomonav1.UpdateStudyRequest) (*pomonav1.UpdateStudyResponse, error) {
	study, err := service.findStudy(ctx, request.Study)
	if err != nil {
		return nil, err
	}
	update := &statev1.UpdateStudy{Study: request.Study, RequestId: cmp.Or(request.RequestId, rand.Uint64()), Actor: getActor(ctx)}
	if update.Tuning, err = service.convertTuning(study.Spec, request.Tuning); err != nil {
		return nil, err
	}
	if err := service.ensureSaltKey(ctx, study.group); err != nil {
		return nil, err
	}
	result, err := service.router.ProposeDecision(ctx, study.group,
		&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_UpdateStudy{UpdateStudy: update}})
	if err != nil {
		return nil, err
	}
	return &pomonav1.UpdateStudyResponse{Study: redactStudy(ctx, result.Studies[0])}, nil
}

// convertTuning returns the value for the log. It states its defaults, so that the audit log does.
func (service *Service) convertTuning(spec *studyspec.Spec, tuning *pomonav1.Tuning) (*pomonav1.Tuning, error) {
	if err := spec.ValidateTuning(tuning); err != nil {
		return nil, asInvalidArgument(err)
	}
	return spec.CompleteTuning(tuning), service.requireVersion(clusterversion.Fifth, "tuning")
}
