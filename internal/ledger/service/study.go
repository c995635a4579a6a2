package service

import (
	"cmp"
	"context"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// shortPageLength is the number of attempts that a batched query may return.
const shortPageLength = 8

// studyDefinition is the part of a study that never changes.
type studyDefinition struct {
	*studyspec.Spec
	owner         string
	group         sharding.GroupID
	ceilingShares []float64
}

func (service *Service) readStudy(ctx context.Context, name string) (*pomonav1.Study, error) {
	if err := studyspec.ValidateName(name); err != nil {
		return nil, asInvalidArgument(err)
	}
	query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_GetStudy{GetStudy: &pomonav1.GetStudyRequest{Study: name}}}
	result, err := service.router.QueryStudyGroup(ctx, name, query)
	if err != nil {
		return nil, err
	}
	return result.Studies[0], nil
}

// findStudy returns a study's definition, and refuses a researcher who does not own it.
func (service *Service) findStudy(ctx context.Context, name string) (*studyDefinition, error) {
	cached, found := service.definitionsByStudy.Load(name)
	if !found {
		study, err := service.readStudy(ctx, name)
		if err != nil {
			return nil, err
		}
		spec, err := studyspec.Parse(study.Spec)
		if err != nil {
			return nil, err
		}
		// The study exists, so its group is final.
		group, err := service.router.FindStudyGroup(ctx, name)
		if err != nil {
			return nil, err
		}
		definition := &studyDefinition{spec, study.Owner, group, study.CeilingShares}
		cached, _ = service.definitionsByStudy.LoadOrStore(name, definition)
	}
	definition := cached.(*studyDefinition)
	if principal := transport.GetPrincipal(ctx); principal.Role == researcher && principal.String() != definition.owner {
		return nil, apierror.New(apierror.PermissionDenied, "study %q belongs to %s, not to %s", name, definition.owner, principal)
	}
	return definition, nil
}

// countWeightBytes returns the size of the study's weights, or of its masked sum.
func (definition *studyDefinition) countWeightBytes() int { return 4 * definition.ParameterCount }

// estimateLoad returns the study's upload rate in kB/s, to which an aggregator's
// work is roughly proportional.
func estimateLoad(spec *studyspec.Spec) uint64 {
	// A client's join, keys and shares cost about as much as this many bytes of its vector.
	const clientOverheadBytes = 100_000
	interval := cmp.Or(spec.GetPeriod().AsDuration(), spec.GetUploadTimeout().AsDuration())
	return 1 + uint64(spec.GetClientCount())*uint64(4*spec.GetTrainingMechanism().ParameterCount+clientOverheadBytes)/uint64(max(interval.Milliseconds(), 1))
}

// CreateStudy implements LedgerService.
func (service *Service) CreateStudy(ctx context.Context, request *pomonav1.CreateStudyRequest) (*pomonav1.CreateStudyResponse, error) {
	return retryWithStudyPolicies(ctx, service, request.Spec.GetName(), func() (*pomonav1.CreateStudyResponse, error) {
		return service.createStudy(ctx, request)
	})
}

func (service *Service) createStudy(ctx context.Context, request *pomonav1.CreateStudyRequest) (*pomonav1.CreateStudyResponse, error) {
	spec, err := studyspec.New(request.Spec)
	if err != nil {
		return nil, asInvalidArgument(err)
	}
	if spec.GetFormatVersion() >= studyspec.ThirdFormatVersion {
		if err := service.requireVersion(clusterversion.Fifth, "a study with "+studyspec.ThirdFormatFields); err != nil {
			return nil, err
		}
	}
	if spec.IsStatistics() && len(request.InitialWeights) == 0 {
		request.InitialWeights = studyspec.GetPlaceholderModel().EncodeSafetensors()
	}
	weights := requestValue{"initial_weights", request.StagedInitialWeights, request.InitialWeights}
	if err := service.checkInitialWeights(ctx, spec, weights); err != nil {
		return nil, err
	}
	if err := validateProjectName("project", cmp.Or(request.Project, getActor(ctx))); err != nil {
		return nil, err
	}
	staging := newTenantStaging(ctx)
	create := &statev1.CreateStudy{
		Name:                 spec.GetName(),
		Spec:                 spec.Encoded,
		Owner:                transport.GetPrincipal(ctx).String(),
		RoundCount:           spec.GetRoundCount(),
		RetainedVersionCount: spec.GetRetainedVersionCount(),
		Load:                 estimateLoad(spec),
		InitialWeights:       weights.addToStaging(ctx, staging),
		AllowNoisyRounds:     request.AllowNoisyRounds,
		InitialWeightsSha256: spec.GetInitialWeightsSha256(),
		HasThirdFormat:       spec.GetFormatVersion() >= studyspec.ThirdFormatVersion,
	}
	if create.Bundle, err = stageBundle(staging, spec, request.Bundle); err != nil {
		return nil, err
	}
	if evaluation.HasOwnSum(spec.StudySpec) {
		create.EvaluationInterval = spec.GetEvaluation().GetInterval()
	}
	if create.MaxDeniedPercent, err = service.convertDeniedFraction(request.MaxDeniedFraction); err != nil {
		return nil, err
	}
	if request.Tuning != nil {
		if create.Tuning, err = service.convertTuning(spec, request.Tuning); err != nil {
			return nil, err
		}
	}
	existing, err := service.readStudy(ctx, create.Name)
	if err != nil && apierror.GetReason(err) != apierror.NotFound {
		return nil, err
	}
	if existing == nil && service.members.Placements.GetClusterVersion() >= clusterversion.Fourth {
		create.MaxDeniedPercent = cmp.Or(create.MaxDeniedPercent, studyspec.DefaultMaxDeniedPercent)
	}
	policies, err := service.setCeilingShares(ctx, spec, create, existing == nil)
	if err != nil {
		return nil, err
	}
	var result *statev1.DecisionResult
	propose := func(grant *statev1.StudyGrant) error {
		group, err := service.router.FindStudyGroup(ctx, create.Name)
		if err == nil && create.Tuning != nil {
			err = service.ensureSaltKey(ctx, group)
		}
		if err != nil {
			return err
		}
		create.Grant = grant
		result, err = service.coordinator.ProposeStaged(ctx, group, staging,
			&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_CreateStudy{CreateStudy: create}})
		return err
	}
	if existing == nil {
		err = service.createWithGrant(ctx, spec, request.Project, policies, propose)
	} else {
		// The group tells a repetition from a conflict, and needs no blob for either.
		staging = newTenantStaging(ctx)
		err = propose(nil)
	}
	if err != nil {
		return nil, err
	}
	study := result.Studies[0]
	if request.Project != "" && study.Project != request.Project {
		return nil, apierror.New(apierror.Conflict, "project is %q, and study %q exists in project %q",
			request.Project, study.Name, cmp.Or(study.Project, study.Owner))
	}
	return &pomonav1.CreateStudyResponse{Study: redactStudy(ctx, study)}, nil
}

func (service *Service) convertDeniedFraction(fraction float64) (percent uint32, err error) {
	if percent, err = studyspec.ConvertDeniedFraction(fraction); percent == 0 {
		return 0, asInvalidArgument(err)
	}
	return percent, service.requireVersion(clusterversion.Fourth, "max_denied_fraction")
}

// GetStudy implements LedgerService.
func (service *Service) GetStudy(ctx context.Context, request *pomonav1.GetStudyRequest) (*pomonav1.GetStudyResponse, error) {
	study, err := service.readStudy(ctx, request.Study)
	return &pomonav1.GetStudyResponse{Study: redactStudy(ctx, study)}, err
}

// SetStudyState implements LedgerService.
func (service *Service) SetStudyState(
	ctx context.Context, request *pomonav1.SetStudyStateRequest,
) (*pomonav1.SetStudyStateResponse, error) {
	study, err := service.findStudy(ctx, request.Study)
	if err != nil {
		return nil, err
	}
	request.RequestId = cmp.Or(request.RequestId, rand.Uint64())
	change := &statev1.SetStudyState{
		Study: request.Study, State: request.State, RequestId: request.RequestId,
		AllowNoisyRounds: request.AllowNoisyRounds,
	}
	if change.MaxDeniedPercent, err = service.convertDeniedFraction(request.MaxDeniedFraction); err != nil {
		return nil, err
	}
	result, err := service.router.ProposeDecision(ctx, study.group,
		&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_SetStudyState{SetStudyState: change}})
	if err != nil {
		return nil, err
	}
	return &pomonav1.SetStudyStateResponse{Study: redactStudy(ctx, result.Studies[0])}, nil
}

// ListAttempts implements LedgerService.
func (service *Service) ListAttempts(ctx context.Context, request *pomonav1.ListAttemptsRequest) (*pomonav1.ListAttemptsResponse, error) {
	study, err := service.findStudy(ctx, request.Study)
	if err != nil {
		return nil, err
	}
	// Most calls poll for the latest attempts, so a short page, which can share a batch, comes first.
	page := &pomonav1.ListAttemptsRequest{
		Study:        request.Study,
		FirstRound:   request.FirstRound,
		FirstAttempt: request.FirstAttempt,
		Limit:        min(cmp.Or(request.Limit, shortPageLength), shortPageLength),
	}
	query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ListAttempts{ListAttempts: page}}
	result, err := service.router.QueryDecisions(ctx, study.group, query)
	if len(result.Attempts.GetAttempts()) == shortPageLength && request.Limit != shortPageLength {
		page.Limit = request.Limit
		result, err = service.router.QueryDecisions(router.WithLargeResult(ctx), study.group, query)
	}
	if err != nil {
		return nil, err
	}
	for index, outcome := range result.Attempts.GetAttempts() {
		result.Attempts.Attempts[index] = study.redactOutcome(ctx, outcome)
	}
	return result.Attempts, acquireResponseBytes(ctx, proto.Size(result))
}

// ListModels implements LedgerService.
func (service *Service) ListModels(ctx context.Context, request *pomonav1.ListModelsRequest) (*pomonav1.ListModelsResponse, error) {
	study, err := service.findStudy(ctx, request.Study)
	if err != nil {
		return nil, err
	}
	result, err := service.router.QueryDecisions(ctx, study.group,
		&statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ListModels{ListModels: request}})
	for _, model := range result.Models.GetModels() {
		study.redactModel(ctx, model)
	}
	return result.Models, err
}

// PinModel implements LedgerService.
func (service *Service) PinModel(ctx context.Context, request *pomonav1.PinModelRequest) (*pomonav1.PinModelResponse, error) {
	study, err := service.findStudy(ctx, request.Study)
	if err != nil {
		return nil, err
	}
	request.RequestId = cmp.Or(request.RequestId, rand.Uint64())
	pin := &statev1.PinModel{
		Study: request.Study, Version: request.Version, Pinned: request.Pinned, RequestId: request.RequestId,
	}
	_, err = service.router.ProposeDecision(ctx, study.group,
		&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_PinModel{PinModel: pin}})
	return &pomonav1.PinModelResponse{}, err
}
