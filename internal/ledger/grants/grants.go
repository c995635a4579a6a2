// Package grants keeps the catalog's grants and the decision groups' copies of them in step.
//
// The catalog bounds the sum of a project's grants. A decision group bounds a study's rounds by its copy of the grant, so no
// round calls the catalog. Two orderings make the first bound cover the second, wherever a node crashes:
//
//  1. A grant is created, started or raised in the catalog before its copy is.
//  2. A grant is closed in its decision group before the catalog returns it. Closing is final, and fixes the spend. A
//     grant whose study was never created is closed too, and the group then rejects a delayed creation.
//
// The first step of each waits for the archive, so a restore that has the second step also has the first, wherever it cuts
// the two logs. It leaves what a crash leaves.
//
// [Reconciler.Reconcile] compares the groups with the catalog, and takes whichever second step is missing. It keeps no
// durable state, and every command can be repeated, so any number of nodes may run it at once. It also copies the catalog's
// changes to the audit log, and adopts the studies that precede cluster version 4.
package grants

import (
	"context"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// Groups is the part of a router that this package uses.
type Groups interface {
	GetLayout() sharding.Layout
	ReadMajorityTime(context.Context) (time.Time, error)
	FindStudyGroup(ctx context.Context, name string) (sharding.GroupID, error)
	ProposeToCatalog(context.Context, *statev1.CatalogCommand) (*statev1.CatalogResult, error)
	QueryCatalog(context.Context, *statev1.CatalogQuery) (*statev1.CatalogResult, error)
	ProposeDecision(context.Context, sharding.GroupID, *statev1.DecisionCommand) (*statev1.DecisionResult, error)
	QueryDecisions(context.Context, sharding.GroupID, *statev1.DecisionQuery) (*statev1.DecisionResult, error)
}

// ProposeCommand applies command to the catalog, in the name of actor.
func (reconciler *Reconciler) ProposeCommand(ctx context.Context, actor string, command *statev1.ProjectCommand) (*statev1.ProjectResult, error) {
	now, err := reconciler.Groups.ReadMajorityTime(ctx)
	if err != nil {
		return nil, err
	}
	command.Caller = &statev1.Caller{Actor: actor, TimeUnixNs: now.UnixNano()}
	result, err := reconciler.Groups.ProposeToCatalog(ctx, &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_Project{Project: command}})
	return result.GetProject(), err
}

// proposeForGrant returns the grant of the command's result.
func (reconciler *Reconciler) proposeForGrant(ctx context.Context, actor string, command *statev1.ProjectCommand) (*pomonav1.Grant, error) {
	result, err := reconciler.ProposeCommand(ctx, actor, command)
	if err != nil {
		return nil, err
	}
	return result.Grants[0], nil
}

// RequestGrant returns the grant with which the caller may then create the study. The ledger's first grant waits until every
// study of cluster version 3 is adopted, because a project's remainder is too high until then.
func (reconciler *Reconciler) RequestGrant(ctx context.Context, request *statev1.GrantRequest) (*pomonav1.Grant, error) {
	command := &statev1.ProjectCommand{Operation: &statev1.ProjectCommand_RequestGrant{RequestGrant: request}}
	request.AssumesAdoption = true
	grant, err := reconciler.proposeForGrant(ctx, request.Owner, command)
	if apierror.GetReason(err) != apierror.Stale {
		return grant, err
	}
	if reconciler.checkAdoption(ctx) != nil {
		// The second check reports what this pass has failed to adopt.
		_ = reconciler.Reconcile(ctx)
		if err := reconciler.checkAdoption(ctx); err != nil {
			return nil, err
		}
	}
	request.AssumesAdoption = false
	return reconciler.proposeForGrant(ctx, request.Owner, command)
}

// checkAdoption returns nil if every study has a copy of a grant, which the catalog therefore counts.
func (reconciler *Reconciler) checkAdoption(ctx context.Context) error {
	for index, listing := range reconciler.listOpenStudies(ctx) {
		if listing == nil || slices.ContainsFunc(listing.OpenStudies, func(study *statev1.OpenStudy) bool { return study.Grant == nil }) {
			return apierror.New(apierror.Unavailable,
				"the projects do not count the existing studies of decision group %d yet: repeat the call when that group is available", index)
		}
	}
	return nil
}

// CopyGrant returns what a decision group stores of grant.
func CopyGrant(grant *pomonav1.Grant) *statev1.StudyGrant {
	return &statev1.StudyGrant{
		Id: grant.Id, Project: grant.Project, Units: grant.Units, IsQueued: grant.State == pomonav1.GrantState_GRANT_STATE_QUEUED,
	}
}

func (reconciler *Reconciler) proposeForStudy(ctx context.Context, study string, command *statev1.DecisionCommand) (*statev1.DecisionResult, error) {
	group, err := reconciler.Groups.FindStudyGroup(ctx, study)
	if err != nil {
		return nil, err
	}
	return reconciler.Groups.ProposeDecision(ctx, group, command)
}

// ReturnGrant closes grant, and returns to its project what the study has not spent. It fails if the study can still run.
// isNew states that the caller has just obtained the grant, which therefore cannot belong to a study that a restore lost.
func (reconciler *Reconciler) ReturnGrant(ctx context.Context, grant *pomonav1.Grant, policies []*pomonav1.Policy, isNew bool) error {
	closing := &statev1.CloseGrant{Study: grant.Study, Id: grant.Id, StopsStudy: grant.State == pomonav1.GrantState_GRANT_STATE_RETURNED}
	closed, err := reconciler.proposeForStudy(ctx, grant.Study, &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_CloseGrant{CloseGrant: closing}})
	if err != nil {
		return err
	}
	returning := &statev1.ReturnGrant{Id: grant.Id}
	if closed.GrantResult.GetIsStudyLost() && !isNew {
		returning.SpentUnits = grant.Units
	}
	for _, study := range closed.Studies {
		spec, err := studyspec.Parse(study.Spec)
		if err != nil {
			return err
		}
		returning.SpentUnits = roundSpentUnits(spec, study, policies)
	}
	_, err = reconciler.ProposeCommand(ctx, "", &statev1.ProjectCommand{Operation: &statev1.ProjectCommand_ReturnGrant{ReturnGrant: returning}})
	return err
}

// abandonmentTimeout is how long a grant may lack its study. It exceeds the timeout of a call. Closing a grant earlier is
// safe, and only makes the creation repeat.
const abandonmentTimeout = 30 * time.Second

func isAbandoned(grant *pomonav1.Grant, now time.Time) bool {
	return now.Sub(time.UnixMilli(grant.RequestTimeUnixMs)).Abs() >= abandonmentTimeout
}
