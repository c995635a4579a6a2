package service

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

const (
	maxOwnerCount = 100
	// maxProjectShare refuses a percentage of more than 1,000, and little else.
	maxProjectShare = 1000
)

// validatePrincipal accepts the principals who can own a study.
func validatePrincipal(field, text string) error {
	if principal, err := identity.ParsePrincipal(text); err != nil || principal.Role != researcher && principal.Role != operator {
		return apierror.New(apierror.InvalidArgument, "%s is %.200q, expected researcher/NAME or operator/NAME", field, text)
	}
	return nil
}

// validateProjectName also accepts the name of a personal project.
func validateProjectName(field, name string) error {
	if catalog.IsPersonalProject(name) {
		return validatePrincipal(field, name)
	}
	return asInvalidArgument(identity.ValidateName(field, name))
}

// makeProjectSettings accepts a share of zero and no owners, which an update keeps.
func (service *Service) makeProjectSettings(name string, owners []string, share float64) (*statev1.ProjectSettings, error) {
	err := cmp.Or(validateProjectName("name", name), checkLength("owners", len(owners), 0, maxOwnerCount))
	for _, owner := range owners {
		err = cmp.Or(err, validatePrincipal("owner", owner))
	}
	if !(share >= 0 && share <= maxProjectShare) {
		err = cmp.Or(err, apierror.New(apierror.InvalidArgument, "share is %v, expected more than 0 and at most %d", share, maxProjectShare))
	}
	if catalog.IsPersonalProject(name) && len(owners) > 0 {
		err = cmp.Or(err, apierror.New(apierror.InvalidArgument, "name %q is a personal project, which takes no owners and is never created", name))
	}
	settings := &statev1.ProjectSettings{Name: name, Owners: slices.Compact(slices.Sorted(slices.Values(owners))), Share: share}
	return settings, cmp.Or(err, service.requireVersion(clusterversion.Fourth, "a project"))
}

func (service *Service) proposeForProject(ctx context.Context, command *statev1.ProjectCommand) (*pomonav1.Project, error) {
	result, err := service.grants.ProposeCommand(ctx, getActor(ctx), command)
	if err != nil {
		return nil, err
	}
	return result.Projects[0], nil
}

// CreateProject implements LedgerService.
func (service *Service) CreateProject(ctx context.Context, request *pomonav1.CreateProjectRequest) (*pomonav1.CreateProjectResponse, error) {
	if len(request.Owners) == 0 || request.Share == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "owners has length %d and share is %v, expected more than 0 for both",
			len(request.Owners), request.Share)
	}
	settings, err := service.makeProjectSettings(request.Name, request.Owners, request.Share)
	if err != nil {
		return nil, err
	}
	project, err := service.proposeForProject(ctx, &statev1.ProjectCommand{Operation: &statev1.ProjectCommand_CreateProject{CreateProject: settings}})
	return &pomonav1.CreateProjectResponse{Project: project}, err
}

// UpdateProject implements LedgerService.
func (service *Service) UpdateProject(ctx context.Context, request *pomonav1.UpdateProjectRequest) (*pomonav1.UpdateProjectResponse, error) {
	if len(request.Owners) == 0 && request.Share == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "owners is empty and share is 0, expected at least one change")
	}
	settings, err := service.makeProjectSettings(request.Name, request.Owners, request.Share)
	if err != nil {
		return nil, err
	}
	settings.RequestId = cmp.Or(request.RequestId, rand.Uint64())
	// A study that has just been stopped must not count against a lower share.
	service.reconcileGrants(ctx)
	project, err := service.proposeForProject(ctx, &statev1.ProjectCommand{Operation: &statev1.ProjectCommand_UpdateProject{UpdateProject: settings}})
	if err == nil {
		// A study that is resumed next must already have the grant that a higher share allows.
		service.reconcileGrants(ctx)
	}
	return &pomonav1.UpdateProjectResponse{Project: project}, err
}

// queryProjects sets timeUnixMs, which is a field of query.
func (service *Service) queryProjects(ctx context.Context, query *statev1.CatalogQuery, timeUnixMs *int64) (*statev1.ProjectResult, error) {
	if err := service.requireVersion(clusterversion.Fourth, "a project"); err != nil {
		return nil, err
	}
	now, err := service.router.ReadMajorityTime(ctx)
	if err != nil {
		return nil, err
	}
	*timeUnixMs = now.UnixMilli()
	result, err := service.router.QueryCatalog(router.WithLargeResult(ctx), query)
	if err != nil {
		return nil, err
	}
	return result.Project, acquireResponseBytes(ctx, proto.Size(result))
}

func isHiddenProject(ctx context.Context, project *pomonav1.Project) bool {
	return hasRole(ctx, researcher) && !slices.Contains(project.Owners, getActor(ctx))
}

// ListProjects implements LedgerService.
func (service *Service) ListProjects(ctx context.Context, request *pomonav1.ListProjectsRequest) (*pomonav1.ListProjectsResponse, error) {
	listing := &statev1.ListProjects{Paged: request.Paged, AfterName: request.AfterName}
	for {
		result, err := service.queryProjects(ctx, &statev1.CatalogQuery{Operation: &statev1.CatalogQuery_ListProjects{ListProjects: listing}}, &listing.TimeUnixMs)
		if err != nil {
			return nil, err
		}
		response, isVisible := &pomonav1.ListProjectsResponse{Pools: result.Pools}, map[string]bool{}
		for _, project := range result.Projects {
			if isVisible[project.Name] = project.Name > request.AfterName && !isHiddenProject(ctx, project); isVisible[project.Name] {
				response.Projects = append(response.Projects, project)
			}
		}
		// The name of a hidden project must not become a cursor.
		if listing.AfterName = result.NextAfterName; listing.AfterName != "" {
			if len(response.Projects) == 0 {
				continue
			}
			response.NextAfterName = response.Projects[len(response.Projects)-1].Name
		}
		response.Grants = slices.DeleteFunc(result.Grants, func(grant *pomonav1.Grant) bool { return !isVisible[grant.Project] })
		return response, nil
	}
}

// GetProject implements LedgerService.
func (service *Service) GetProject(ctx context.Context, request *pomonav1.GetProjectRequest) (*pomonav1.GetProjectResponse, error) {
	if err := validateProjectName("name", cmp.Or(request.Name, getActor(ctx))); err != nil {
		return nil, err
	}
	query := &statev1.GetProject{Project: request.Name, Owner: getActor(ctx)}
	result, err := service.queryProjects(ctx, &statev1.CatalogQuery{Operation: &statev1.CatalogQuery_GetProject{GetProject: query}}, &query.TimeUnixMs)
	if err != nil {
		return nil, err
	}
	if isHiddenProject(ctx, result.Projects[0]) {
		return nil, apierror.New(apierror.PermissionDenied, "%s is not an owner of project %q", getActor(ctx), request.Name)
	}
	return &pomonav1.GetProjectResponse{Project: result.Projects[0], Grants: result.Grants, Pools: result.Pools}, nil
}
