package service

import (
	"context"
	"math/rand/v2"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/grants"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// reconcileTimeout leaves a call most of its time.
const reconcileTimeout = 5 * time.Second

// reconcileGrants does now what the catalog's leader does within a second, for a call whose answer depends on it. That
// leader repairs any failure.
func (service *Service) reconcileGrants(ctx context.Context) {
	if service.members.Placements.GetClusterVersion() >= clusterversion.Fourth {
		ctx, cancel := context.WithTimeout(ctx, reconcileTimeout)
		defer cancel()
		_ = service.grants.Reconcile(ctx)
	}
}

// createWithGrant obtains the grant of a new study, and then calls create with its copy. Before cluster version 4 the copy
// is nil, and the study is adopted later.
func (service *Service) createWithGrant(
	ctx context.Context, spec *studyspec.Spec, project string, policies []*pomonav1.Policy, create func(*statev1.StudyGrant) error,
) error {
	if err := service.requireVersion(clusterversion.Fourth, "project"); err != nil && project != "" {
		return err
	} else if err != nil {
		return create(nil)
	}
	request := &statev1.GrantRequest{
		Id: rand.Uint64(), Study: spec.GetName(), Project: project, Owner: getActor(ctx), IsOperator: hasRole(ctx, operator),
		Units: spec.ComputeGrantUnits(policies, nil), SpecSha256: spec.Hash[:],
	}
	grant, err := service.grants.RequestGrant(ctx, request)
	if apierror.GetReason(err) == apierror.InvalidArgument {
		// The project may lack only what a study that has just ended will return.
		service.reconcileGrants(ctx)
		grant, err = service.grants.RequestGrant(ctx, request)
	}
	if err != nil {
		return err
	}
	// After a retryable error the study may exist, and a retry gets the same grant.
	if err = create(grants.CopyGrant(grant)); err == nil || apierror.IsRetryable(err) || ctx.Err() != nil {
		return err
	}
	// If this fails, the catalog's leader returns the grant later.
	_ = service.grants.ReturnGrant(ctx, grant, policies, grant.Id == request.Id)
	if apierror.GetReason(err) == apierror.Stale && !decision.IsOutdatedPolicies(err) {
		return apierror.New(apierror.Unavailable, "the grant of study %q timed out before the study was created: repeat the call", spec.GetName())
	}
	return err
}
