package catalog

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// A grant only moves forward: its state from queued through active to returned, and its units upward. A returned one is
// kept for good, so that no delayed command can open or return it again.

// Short names of the grant states.
const (
	grantQueued   = pomonav1.GrantState_GRANT_STATE_QUEUED
	grantActive   = pomonav1.GrantState_GRANT_STATE_ACTIVE
	grantReturned = pomonav1.GrantState_GRANT_STATE_RETURNED
)

func makeReturnedKey(id uint64) []byte {
	return statestore.AppendIntegerKey([]byte{returnedPrefix}, id)
}

func makeSpentPrefix(project string) []byte {
	return append(append([]byte{spentPrefix}, project...), 0)
}

// findGrant returns nil for an ID that no grant has had.
func (catalog *Catalog) findGrant(id uint64) *pomonav1.Grant {
	if encoded, found := catalog.store.Get(makeReturnedKey(id)); found {
		return mustDecode(makeReturnedKey(id), encoded, &pomonav1.Grant{})
	}
	return catalog.grants.Get(id).GetGrant()
}

func (catalog *Catalog) saveGrant(record *statev1.GrantRecord, change *pomonav1.ProjectChange) {
	catalog.grants.Set(record.Grant.Id, record)
	change.Value = &pomonav1.ProjectChange_Grant{Grant: record.Grant}
	catalog.recordChange(change)
}

func (catalog *Catalog) newGrantRecord(request *statev1.GrantRequest, project string) *statev1.GrantRecord {
	return &statev1.GrantRecord{SpecSha256: request.SpecSha256, Grant: &pomonav1.Grant{
		Id: request.Id, Study: request.Study, Project: project, Owner: request.Owner, State: grantQueued, Units: request.Units,
		RequestTimeUnixMs: catalog.pools.TimeUnixMs,
	}}
}

func (catalog *Catalog) requestGrant(request *statev1.GrantRequest, actor string) (*pomonav1.Grant, *pomonav1.Error) {
	if grant := catalog.findGrant(request.Id); grant != nil {
		return grant, nil
	}
	if request.AssumesAdoption && !catalog.pools.HasAdoptedStudies {
		return nil, apierror.NewDetail(apierror.Stale, "assumes_adoption is set, and no request has confirmed that the existing studies are adopted")
	}
	project, rejection := catalog.selectProject(request.Project, request.Owner)
	if rejection != nil {
		return nil, rejection
	}
	name := project.Project.Name
	if owned := catalog.listOwnedProjects(request.Owner); !request.IsOperator && !slices.Contains(owned, name) {
		return nil, apierror.NewDetail(apierror.PermissionDenied, "project is %q, and %s may use only %s", name, request.Owner, strings.Join(owned, ", "))
	}
	if earlier := catalog.grants.Select(func(record *statev1.GrantRecord) bool {
		grant := record.Grant
		return grant.Study == request.Study && grant.Owner == request.Owner && grant.Project == name && bytes.Equal(record.SpecSha256, request.SpecSha256)
	}); len(earlier) > 0 {
		return earlier[0].Grant, nil
	}
	remainingUnits := catalog.describeProjects(project.Project)[0].RemainingUnits
	for id, created := range catalog.record.Policies {
		if policy, units := created.Policy, accounting.GetUnits(request.Units, id); units > remainingUnits[id] {
			return nil, apierror.NewDetail(apierror.InvalidArgument,
				"study %q exceeds its project's remainder: it needs %s of the allowance of policy %q, and project %q has %s left; "+
					"lower its cost with 'pomona study plan --target-share', stop another study, or ask the operator for a larger share",
				request.Study, formatShare(units, policy), policy.Name, name, formatShare(remainingUnits[id], policy))
		}
	}
	catalog.pools.HasAdoptedStudies = true
	catalog.projects.Set(name, project)
	record := catalog.newGrantRecord(request, name)
	if catalog.computeUnlockDurationMs(request.Units, nil) == 0 {
		record.Grant.State = grantActive
	}
	catalog.saveGrant(record, &pomonav1.ProjectChange{Actor: actor})
	return record.Grant, nil
}

// RaiseUnits returns the units of grant after a raise to requestedUnits. Under each policy, a raise is whole or nothing.
// project has its derived fields.
func RaiseUnits(grant *pomonav1.Grant, requestedUnits []uint64, project *pomonav1.Project, pools []*pomonav1.Pool) []uint64 {
	roomUnits := slices.Clone(project.GetRemainingUnits())
	for _, pool := range pools {
		// A queued grant takes all of its units when it starts.
		if grant.State == grantActive && int(pool.PolicyId) < len(roomUnits) {
			roomUnits[pool.PolicyId] = min(roomUnits[pool.PolicyId], pool.AvailableUnits)
		}
	}
	raisedUnits := grant.Units
	for id, addedUnits := range accounting.SubtractUnitLists(requestedUnits, grant.Units) {
		if addedUnits > 0 && addedUnits <= accounting.GetUnits(roomUnits, id) {
			raisedUnits = accounting.AddUnitLists(raisedUnits, append(make([]uint64, id), addedUnits))
		}
	}
	return raisedUnits
}

func (catalog *Catalog) raiseGrant(request *statev1.GrantRequest) (*pomonav1.Grant, *pomonav1.Error) {
	record := catalog.grants.Get(request.Id)
	if record == nil {
		return nil, apierror.NewDetail(apierror.Stale, "grant %#x is not open", request.Id)
	}
	grant := record.Grant
	project := catalog.describeProjects(catalog.projects.Get(grant.Project).Project)[0]
	if units := RaiseUnits(grant, request.Units, project, catalog.describePools(catalog.pools.TimeUnixMs)); !slices.Equal(units, grant.Units) {
		if grant.State == grantActive {
			catalog.takeFromPools(record, accounting.SubtractUnitLists(units, grant.Units))
		}
		grant.Units = units
		catalog.saveGrant(record, &pomonav1.ProjectChange{})
	}
	return grant, nil
}

func (catalog *Catalog) adoptGrant(request *statev1.GrantRequest) *pomonav1.Grant {
	grant, record := catalog.findGrant(request.Id), catalog.grants.Get(request.Id)
	if grant.GetState() == grantReturned ||
		grant != nil && accounting.CoversUnits(grant.Units, request.Units) && (request.IsQueued || grant.State == grantActive) {
		return grant
	}
	if record == nil {
		record = catalog.newGrantRecord(request, request.Project)
	}
	if catalog.projects.Get(record.Grant.Project) == nil {
		// Unless it is personal, a restore has lost the project. It has the ceilings until the operator updates it.
		catalog.projects.Set(request.Project,
			&statev1.ProjectRecord{Project: &pomonav1.Project{Name: request.Project, Owners: []string{request.Owner}}})
	}
	if record.Grant.Units = accounting.MaxUnitLists(record.Grant.Units, request.Units); !request.IsQueued {
		record.Grant.State = grantActive
	}
	catalog.saveGrant(record, &pomonav1.ProjectChange{IsAdoption: true})
	return record.Grant
}

func (catalog *Catalog) returnGrant(command *statev1.ReturnGrant) (*pomonav1.Grant, *pomonav1.Error) {
	record := catalog.grants.Get(command.Id)
	if record == nil {
		if grant := catalog.findGrant(command.Id); grant != nil {
			return grant, nil
		}
		return nil, apierror.NewDetail(apierror.NotFound, "grant %#x does not exist", command.Id)
	}
	grant, project := record.Grant, catalog.projects.Get(record.Grant.Project)
	unusedUnits := accounting.SubtractUnitLists(grant.Units, command.SpentUnits)
	grant.State, grant.SpentUnits = grantReturned, accounting.SubtractUnitLists(grant.Units, unusedUnits)
	project.Project.SpentUnits = accounting.AddUnitLists(project.Project.SpentUnits, grant.SpentUnits)
	catalog.projects.Set(grant.Project, project)
	catalog.grants.Delete(grant.Id)
	encoded := statestore.Marshal(grant)
	catalog.store.Set(makeReturnedKey(grant.Id), encoded)
	if !accounting.CoversUnits(nil, grant.SpentUnits) {
		catalog.store.Set(statestore.AppendIntegerKey(makeSpentPrefix(grant.Project), grant.Id), encoded)
	}
	catalog.returnToPools(accounting.SubtractUnitLists(record.PooledUnits, grant.SpentUnits))
	catalog.recordChange(&pomonav1.ProjectChange{Value: &pomonav1.ProjectChange_Grant{Grant: grant}})
	return grant, nil
}

func sortByStudy(grants []*pomonav1.Grant) {
	slices.SortFunc(grants, func(a, b *pomonav1.Grant) int { return cmp.Or(cmp.Compare(a.Study, b.Study), cmp.Compare(a.Id, b.Id)) })
}
