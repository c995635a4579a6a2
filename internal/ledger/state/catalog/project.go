package catalog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// From cluster version 4, the catalog has the projects, their grants (grant.go) and the pools (pool.go).
//
//	"j" project name            ProjectRecord
//	"g" grant ID:8              GrantRecord, until the grant is returned
//	"x" grant ID:8              the returned Grant
//	"y" project 0 grant ID:8    the same, if it has spent anything
//	"e" number:8                ProjectChange
//	"q" request ID:8            present once an update of a project has used the ID
//	"#pool"                     PoolRecord
const (
	returnedPrefix       = 'x'
	spentPrefix          = 'y'
	changePrefix         = 'e'
	projectRequestPrefix = 'q'
	poolKey              = "#pool"

	// MaxProjectCount bounds the projects that the operator creates.
	MaxProjectCount = 10_000
	// maxProjectPageBytes ends a page of ListProjects.
	maxProjectPageBytes = 16 << 20
	// maxListedChangeCount bounds the changes in one answer to GetGrantWork.
	maxListedChangeCount = 256
)

var (
	projectCodec = statestore.NewMessageCodec('j', statestore.AppendStringKey,
		func(row *statev1.ProjectRecord) string { return row.Project.GetName() })
	grantCodec = statestore.NewMessageCodec('g', statestore.AppendIntegerKey,
		func(row *statev1.GrantRecord) uint64 { return row.Grant.GetId() })
)

func (catalog *Catalog) loadProjects() error {
	var projectErr, grantErr error
	catalog.projects, projectErr = statestore.OpenTable(catalog.store, projectCodec)
	catalog.grants, grantErr = statestore.OpenTable(catalog.store, grantCodec)
	catalog.pools = &statev1.PoolRecord{}
	encoded, _ := catalog.store.Get([]byte(poolKey))
	return errors.Join(projectErr, grantErr, proto.Unmarshal(encoded, catalog.pools))
}

// IsPersonalProject reports whether name is a principal's. No other project's name has a slash.
func IsPersonalProject(name string) bool { return strings.Contains(name, "/") }

func (catalog *Catalog) applyProjectCommand(command *statev1.ProjectCommand) []byte {
	earlierPools := proto.CloneOf(catalog.pools)
	catalog.advancePools(command.Caller)
	actor, result := command.Caller.GetActor(), &statev1.ProjectResult{}
	var project *pomonav1.Project
	var grant *pomonav1.Grant
	var rejection *pomonav1.Error
	switch operation := command.Operation.(type) {
	case *statev1.ProjectCommand_CreateProject:
		project, rejection = catalog.createProject(operation.CreateProject, actor)
	case *statev1.ProjectCommand_UpdateProject:
		project, rejection = catalog.updateProject(operation.UpdateProject, actor)
	case *statev1.ProjectCommand_RequestGrant:
		grant, rejection = catalog.requestGrant(operation.RequestGrant, actor)
	case *statev1.ProjectCommand_RaiseGrant:
		grant, rejection = catalog.raiseGrant(operation.RaiseGrant)
	case *statev1.ProjectCommand_AdoptGrant:
		grant = catalog.adoptGrant(operation.AdoptGrant)
	case *statev1.ProjectCommand_ReturnGrant:
		grant, rejection = catalog.returnGrant(operation.ReturnGrant)
	}
	if rejection != nil {
		catalog.pools = earlierPools
		return statestore.Marshal(&statev1.CatalogResult{Error: rejection})
	}
	catalog.startQueuedGrants()
	catalog.savePools()
	if project != nil {
		result.Projects = catalog.describeProjects(project)
	}
	if grant != nil {
		result.Grants = []*pomonav1.Grant{grant}
	}
	return statestore.Marshal(&statev1.CatalogResult{Project: result})
}

func (catalog *Catalog) createProject(settings *statev1.ProjectSettings, actor string) (*pomonav1.Project, *pomonav1.Error) {
	if existing := catalog.projects.Get(settings.Name); existing != nil {
		if !proto.Equal(existing.Creation, settings) {
			return nil, apierror.NewDetail(apierror.Conflict, "project %q already exists, with share %v and owners %s: use 'pomona project update'",
				settings.Name, existing.Project.Share, strings.Join(existing.Project.Owners, ", "))
		}
		return existing.Project, nil
	}
	if catalog.projects.Len() >= MaxProjectCount {
		return nil, apierror.NewDetail(apierror.InvalidArgument, "project %q would exceed the limit of %d projects", settings.Name, MaxProjectCount)
	}
	record := &statev1.ProjectRecord{
		Project: &pomonav1.Project{Name: settings.Name, Owners: settings.Owners, Share: settings.Share}, Creation: settings,
	}
	catalog.saveProjectSettings(record, actor)
	return record.Project, nil
}

func (catalog *Catalog) updateProject(settings *statev1.ProjectSettings, actor string) (*pomonav1.Project, *pomonav1.Error) {
	record, rejection := catalog.findProject(settings.Name)
	if rejection != nil {
		return nil, rejection
	}
	project, requestKey := record.Project, statestore.AppendIntegerKey([]byte{projectRequestPrefix}, settings.RequestId)
	if _, isApplied := catalog.store.Get(requestKey); isApplied {
		return project, nil
	}
	updated := &pomonav1.Project{Share: cmp.Or(settings.Share, project.Share)}
	grantedUnits := catalog.describeProjects(project)[0].GrantedUnits
	for id, created := range catalog.record.Policies {
		usedUnits := accounting.AddUnits(accounting.GetUnits(project.SpentUnits, id), accounting.GetUnits(grantedUnits, id))
		if computeLimitUnits(updated, created.Policy) < min(usedUnits, computeLimitUnits(project, created.Policy)) {
			return nil, apierror.NewDetail(apierror.InvalidArgument,
				"share is %v, and project %q has spent or granted %s of the allowance of policy %q: stop some of its studies first",
				settings.Share, project.Name, formatShare(usedUnits, created.Policy), created.Policy.Name)
		}
	}
	if project.Share = updated.Share; len(settings.Owners) > 0 {
		project.Owners = settings.Owners
	}
	catalog.store.Set(requestKey, []byte{1})
	catalog.saveProjectSettings(record, actor)
	return project, nil
}

func (catalog *Catalog) saveProjectSettings(record *statev1.ProjectRecord, actor string) {
	project := record.Project
	catalog.projects.Set(project.Name, record)
	catalog.recordChange(&pomonav1.ProjectChange{Actor: actor, Value: &pomonav1.ProjectChange_Project{
		Project: &pomonav1.Project{Name: project.Name, Owners: project.Owners, Share: project.Share},
	}})
}

// findProject returns a new record for a personal project that is not stored yet.
func (catalog *Catalog) findProject(name string) (*statev1.ProjectRecord, *pomonav1.Error) {
	if record := catalog.projects.Get(name); record != nil {
		return record, nil
	}
	if !IsPersonalProject(name) {
		return nil, apierror.NewDetail(apierror.NotFound, "project %.80q does not exist", name)
	}
	return &statev1.ProjectRecord{Project: &pomonav1.Project{Name: name, Owners: []string{name}}}, nil
}

// listOwnedProjects returns the names of the projects that owner may use. That is the personal one only if there is no other.
func (catalog *Catalog) listOwnedProjects(owner string) (names []string) {
	for _, record := range catalog.projects.Select(func(record *statev1.ProjectRecord) bool {
		return !IsPersonalProject(record.Project.Name) && slices.Contains(record.Project.Owners, owner)
	}) {
		names = append(names, record.Project.Name)
	}
	if len(names) == 0 {
		return []string{owner}
	}
	return names
}

// selectProject returns the named project, or the only one of owner if name is empty.
func (catalog *Catalog) selectProject(name, owner string) (*statev1.ProjectRecord, *pomonav1.Error) {
	if name != "" {
		return catalog.findProject(name)
	}
	owned := catalog.listOwnedProjects(owner)
	if len(owned) > 1 {
		return nil, apierror.NewDetail(apierror.InvalidArgument, "project is empty, and %s owns several: state one of %s", owner, strings.Join(owned, ", "))
	}
	return catalog.findProject(owned[0])
}

// computeLimitUnits returns the bound on the sum of the project's spend and grants under policy.
func computeLimitUnits(project *pomonav1.Project, policy *pomonav1.Policy) uint64 {
	if project.Share == 0 && policy.MaxAllowanceShare == 1 {
		return math.MaxUint64
	}
	return accounting.ComputeProjectUnits(policy.CapacityUnits, cmp.Or(project.Share, policy.MaxAllowanceShare, accounting.DefaultCeilingShare))
}

// describeProjects returns copies with the derived fields. Those are summed anew, so they cannot drift from the grants.
func (catalog *Catalog) describeProjects(projects ...*pomonav1.Project) (described []*pomonav1.Project) {
	describedByName := map[string]*pomonav1.Project{}
	for _, project := range projects {
		describedByName[project.Name] = proto.CloneOf(project)
		described = append(described, describedByName[project.Name])
	}
	for record := range catalog.grants.IterateUnordered() {
		if project := describedByName[record.Grant.Project]; project != nil {
			project.GrantedUnits = accounting.AddUnitLists(project.GrantedUnits, record.Grant.Units)
		}
	}
	for _, project := range described {
		usedUnits := accounting.AddUnitLists(project.SpentUnits, project.GrantedUnits)
		for id, created := range catalog.record.Policies {
			remainingUnits := computeLimitUnits(project, created.Policy)
			if remainingUnits < math.MaxUint64 {
				remainingUnits -= min(remainingUnits, accounting.GetUnits(usedUnits, id))
			}
			project.RemainingUnits = append(project.RemainingUnits, remainingUnits)
		}
	}
	return described
}

func formatShare(units uint64, policy *pomonav1.Policy) string {
	return accounting.FormatShare(accounting.ComputeShare(units, policy.CapacityUnits))
}

// recordChange numbers change, and stores it for the audit log.
func (catalog *Catalog) recordChange(change *pomonav1.ProjectChange) {
	catalog.pools.ChangeNumber++
	change.Number, change.TimeUnixMs = catalog.pools.ChangeNumber, catalog.pools.TimeUnixMs
	catalog.store.Set(makeChangeKey(change.Number), statestore.Marshal(change))
}

func makeChangeKey(number uint64) []byte {
	return statestore.AppendIntegerKey([]byte{changePrefix}, number)
}

func (catalog *Catalog) listProjects(query *statev1.ListProjects) *statev1.ProjectResult {
	result := catalog.describeOpenGrants(query.TimeUnixMs)
	var projects []*pomonav1.Project
	var pageBytes int
	for _, record := range catalog.projects.SelectAll() {
		if record.Project.Name <= query.AfterName {
			continue
		}
		if query.Paged && pageBytes >= maxProjectPageBytes {
			result.NextAfterName = projects[len(projects)-1].Name
			break
		}
		// describeProjects adds two lists with a value for each policy.
		projects, pageBytes = append(projects, record.Project), pageBytes+proto.Size(record.Project)+2*binary.MaxVarintLen64*len(catalog.record.Policies)
	}
	result.Projects = catalog.describeProjects(projects...)
	return result
}

func (catalog *Catalog) getGrantWork(query *statev1.GetGrantWork) *statev1.ProjectResult {
	result := catalog.listProjects(&statev1.ListProjects{TimeUnixMs: query.TimeUnixMs})
	// The reconciler needs no owners, who could fill a message.
	for _, project := range result.Projects {
		project.Owners = nil
	}
	catalog.store.Scan(append(makeChangeKey(query.AfterNumber), 0), []byte{changePrefix + 1}, func(key, encoded []byte) bool {
		result.Changes = append(result.Changes, mustDecode(key, encoded, &pomonav1.ProjectChange{}))
		return len(result.Changes) < maxListedChangeCount
	})
	return result
}

func (catalog *Catalog) getProject(query *statev1.GetProject) *statev1.CatalogResult {
	record, rejection := catalog.selectProject(query.Project, query.Owner)
	if rejection != nil {
		return &statev1.CatalogResult{Error: rejection}
	}
	name, result := record.Project.Name, catalog.describeOpenGrants(query.TimeUnixMs)
	result.Projects = catalog.describeProjects(record.Project)
	result.Grants = slices.DeleteFunc(result.Grants, func(grant *pomonav1.Grant) bool { return grant.Project != name })
	prefix := makeSpentPrefix(name)
	catalog.store.Scan(prefix, statestore.GetPrefixEnd(prefix), func(key, encoded []byte) bool {
		result.Grants = append(result.Grants, mustDecode(key, encoded, &pomonav1.Grant{}))
		return true
	})
	sortByStudy(result.Grants)
	return &statev1.CatalogResult{Project: result}
}

func mustDecode[Message proto.Message](key, encoded []byte, message Message) Message {
	if err := proto.Unmarshal(encoded, message); err != nil {
		panic(fmt.Sprintf("the catalog's record at key %q is corrupt: %v", key, err))
	}
	return message
}
