package grants

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/policycache"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

const (
	// listingTimeout keeps one slow decision group from delaying the grants of the others.
	listingTimeout = 3 * time.Second
	// maxParallelStepCount lets many commands share one wait for the archive.
	maxParallelStepCount = 32
)

// Reconciler is safe for concurrent use. Its exported fields are required.
type Reconciler struct {
	Groups Groups
	// MergePolicies is [policycache.Cache.MergePolicies].
	MergePolicies func([]*pomonav1.Policy) []*pomonav1.Policy

	// plansByStudy maps the name of an open study to its *plan, so that a pass reads no specification twice.
	plansByStudy sync.Map
}

// plan is the grant that a study would get under one version of the policies.
type plan struct {
	policyVersion uint64
	owner         string
	units         []uint64
}

// pass is what one call of Reconcile has read from the catalog.
type pass struct {
	*Reconciler
	now            time.Time
	work           *statev1.ProjectResult
	policies       []*pomonav1.Policy
	projectsByName map[string]*pomonav1.Project
}

// Reconcile takes every step that is due, and skips the decision groups that do not answer. The cluster must be at version 4.
func (reconciler *Reconciler) Reconcile(ctx context.Context) error {
	// The groups are read first. So a copy that is ahead of the catalog is no race, and means that a restore lost a grant.
	listings := reconciler.listOpenStudies(ctx)
	current, err := reconciler.readCatalog(ctx, listings[0])
	if err == nil && slices.ContainsFunc(current.work.Grants, func(grant *pomonav1.Grant) bool {
		return grant.QueuePosition == 1 && grant.ExpectedStartUnixMs <= current.now.UnixMilli()
	}) {
		if _, err = reconciler.ProposeCommand(ctx, "", &statev1.ProjectCommand{}); err == nil {
			current, err = reconciler.readCatalog(ctx, listings[0])
		}
	}
	if err != nil {
		return err
	}

	var steps errgroup.Group
	steps.SetLimit(maxParallelStepCount)
	steps.Go(func() error { return current.recordChanges(ctx) })
	unlistedGrants, isListed := map[uint64]*pomonav1.Grant{}, map[any]bool{}
	for _, grant := range current.work.Grants {
		unlistedGrants[grant.Id] = grant
	}
	for _, listing := range listings {
		for _, study := range listing.GetOpenStudies() {
			grant := unlistedGrants[getGrantID(study)]
			delete(unlistedGrants, getGrantID(study))
			isListed[study.Name] = true
			steps.Go(func() error { return current.reconcileStudy(ctx, study, grant) })
		}
	}
	for _, grant := range unlistedGrants {
		steps.Go(func() error {
			group, err := reconciler.Groups.FindStudyGroup(ctx, grant.Study)
			if index := int(group.GetIndex()); err != nil || index >= len(listings) || listings[index] == nil {
				return err
			}
			return current.reconcileUnlistedGrant(ctx, grant)
		})
	}
	err = steps.Wait()
	for name := range reconciler.plansByStudy.Range {
		if !isListed[name] {
			reconciler.plansByStudy.Delete(name)
		}
	}
	return err
}

// listOpenStudies returns nil for each decision group that does not answer.
func (reconciler *Reconciler) listOpenStudies(ctx context.Context) []*statev1.GrantResult {
	ctx, cancel := context.WithTimeout(router.WithLargeResult(ctx), listingTimeout)
	defer cancel()
	listings := make([]*statev1.GrantResult, reconciler.Groups.GetLayout().DecisionGroupCount)
	var running sync.WaitGroup
	for index := range listings {
		running.Go(func() {
			query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ListOpenStudies{ListOpenStudies: &statev1.ListOpenStudies{}}}
			if result, err := reconciler.Groups.QueryDecisions(ctx, sharding.MakeDecisionGroupID(uint32(index)), query); err == nil {
				listings[index] = result.GrantResult
			}
		})
	}
	running.Wait()
	return listings
}

// readCatalog also reads the changes that decision group 0 lacks, unless firstListing is nil.
func (reconciler *Reconciler) readCatalog(ctx context.Context, firstListing *statev1.GrantResult) (*pass, error) {
	now, err := reconciler.Groups.ReadMajorityTime(ctx)
	if err != nil {
		return nil, err
	}
	query := &statev1.GetGrantWork{TimeUnixMs: now.UnixMilli(), AfterNumber: math.MaxUint64}
	if firstListing != nil {
		query.AfterNumber = firstListing.ChangeNumber
	}
	result, err := reconciler.Groups.QueryCatalog(router.WithLargeResult(ctx),
		&statev1.CatalogQuery{Operation: &statev1.CatalogQuery_GetGrantWork{GetGrantWork: query}})
	if err != nil {
		return nil, err
	}
	current := &pass{reconciler, now, result.Project, reconciler.MergePolicies(result.Policies), map[string]*pomonav1.Project{}}
	for _, project := range result.Project.GetProjects() {
		current.projectsByName[project.Name] = project
	}
	return current, nil
}

func (current *pass) recordChanges(ctx context.Context) error {
	command := &statev1.RecordProjectChanges{}
	for _, change := range current.work.Changes {
		var detail bytes.Buffer
		encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(change)
		if err = errors.Join(err, json.Compact(&detail, encoded)); err != nil {
			return err
		}
		command.Changes = append(command.Changes, &statev1.EncodedProjectChange{Number: change.Number, Detail: detail.String()})
	}
	if len(command.Changes) == 0 {
		return nil
	}
	// Only auditors could read a record that precedes the group's salt key.
	if current.work.Changes[0].Number == 1 {
		if err := coordinator.ProposeSaltKey(ctx, current.Groups.ProposeDecision, sharding.MakeDecisionGroupID(0)); err != nil {
			return err
		}
	}
	_, err := current.Groups.ProposeDecision(ctx, sharding.MakeDecisionGroupID(0),
		&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_RecordProjectChanges{RecordProjectChanges: command}})
	return err
}

// getGrantID derives the ID from the name of a study that has no grant, so that all nodes adopt the same one.
func getGrantID(study *statev1.OpenStudy) uint64 {
	if study.Grant != nil {
		return study.Grant.Id
	}
	hash := sha256.Sum256([]byte(study.Name))
	return binary.BigEndian.Uint64(hash[:])
}

// reconcileStudy takes nil for a grant that is not open in the catalog.
func (current *pass) reconcileStudy(ctx context.Context, study *statev1.OpenStudy, grant *pomonav1.Grant) error {
	planned, err := current.findPlan(ctx, study.Name)
	if err != nil {
		return err
	}
	request := &statev1.GrantRequest{Id: getGrantID(study), Study: study.Name, Project: planned.owner, Owner: planned.owner, Units: planned.units}
	switch copied := study.Grant; {
	case copied != nil && (grant == nil || isAhead(copied, CopyGrant(grant))):
		request.Project, request.Units, request.IsQueued = copied.Project, copied.Units, copied.IsQueued
		fallthrough
	case copied == nil:
		grant, err = current.proposeForGrant(ctx, "", &statev1.ProjectCommand{Operation: &statev1.ProjectCommand_AdoptGrant{AdoptGrant: request}})
	case !study.HasEnded && !slices.Equal(grant.Units, catalog.RaiseUnits(grant, planned.units, current.projectsByName[grant.Project], current.work.Pools)):
		// A ceiling has risen, or there is a new policy.
		grant, err = current.proposeForGrant(ctx, "", &statev1.ProjectCommand{Operation: &statev1.ProjectCommand_RaiseGrant{RaiseGrant: request}})
	}
	if err != nil {
		return err
	}
	isReturned := grant.State == pomonav1.GrantState_GRANT_STATE_RETURNED
	if study.Grant == nil || !isReturned && isAhead(CopyGrant(grant), study.Grant) {
		update := &statev1.UpdateGrant{Study: study.Name, Grant: CopyGrant(grant)}
		_, err = current.proposeForStudy(ctx, study.Name, &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_UpdateGrant{UpdateGrant: update}})
	}
	if err == nil && (study.HasEnded || isReturned) {
		err = current.ReturnGrant(ctx, grant, current.policies, false)
	}
	return err
}

// reconcileUnlistedGrant returns a grant that no open study has, unless its study may be about to be created. A grant that is
// closed and not yet returned is unlisted too, and must not delay the project's next study.
func (current *pass) reconcileUnlistedGrant(ctx context.Context, grant *pomonav1.Grant) error {
	if !isAbandoned(grant, current.now) {
		study, err := current.readStudy(ctx, grant.Study)
		if err != nil && apierror.GetReason(err) != apierror.NotFound {
			return err
		}
		if state := study.GetState(); state != pomonav1.StudyState_STUDY_STATE_STOPPED && state != pomonav1.StudyState_STUDY_STATE_COMPLETE {
			return nil
		}
	}
	return current.ReturnGrant(ctx, grant, current.policies, false)
}

func (reconciler *Reconciler) readStudy(ctx context.Context, name string) (*pomonav1.Study, error) {
	group, err := reconciler.Groups.FindStudyGroup(ctx, name)
	if err != nil {
		return nil, err
	}
	result, err := reconciler.Groups.QueryDecisions(ctx, group,
		&statev1.DecisionQuery{Operation: &statev1.DecisionQuery_GetStudy{GetStudy: &pomonav1.GetStudyRequest{Study: name}}})
	if err != nil {
		return nil, err
	}
	return result.Studies[0], nil
}

// isAhead reports whether first allows anything that second does not.
func isAhead(first, second *statev1.StudyGrant) bool {
	return second.IsQueued && !first.IsQueued || !accounting.CoversUnits(second.Units, first.Units)
}

func (current *pass) findPlan(ctx context.Context, name string) (*plan, error) {
	version := policycache.ComputeVersion(current.policies)
	if cached, found := current.plansByStudy.Load(name); found && cached.(*plan).policyVersion == version {
		return cached.(*plan), nil
	}
	study, err := current.readStudy(ctx, name)
	if err != nil {
		return nil, err
	}
	spec, err := studyspec.Parse(study.Spec)
	if err != nil {
		return nil, err
	}
	// An adopted study may have spent more under a ceiling that has since fallen.
	planned := &plan{version, study.Owner, accounting.MaxUnitLists(spec.ComputeGrantUnits(current.policies, study), study.SpentUnits)}
	current.plansByStudy.Store(name, planned)
	return planned, nil
}
