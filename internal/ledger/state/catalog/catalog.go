// Package catalog is the state machine of the catalog group, which holds what
// all ledger nodes share: the policies, the placement of replicas on
// nodes, the manifest and the projects. Every node caches what a round needs, so no round waits for this group.
//
// api/pomona/state/v1/catalog.proto defines the commands and queries. The stored
// format is one CatalogRecord under the key "catalog", and the records of merge.go, manifest.go and project.go.
package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

const (
	formatVersion = 1
	recordKey     = "catalog"
)

// Catalog implements [statestore.StateMachine].
type Catalog struct {
	store  statestore.Store
	record *statev1.CatalogRecord

	projects *statestore.Table[string, *statev1.ProjectRecord]
	// grants has those that are not returned.
	grants *statestore.Table[uint64, *statev1.GrantRecord]
	pools  *statev1.PoolRecord
}

// Open reads the catalog from store, which is empty for a new group.
func Open(store statestore.Store) (*Catalog, error) {
	record := &statev1.CatalogRecord{FormatVersion: formatVersion}
	if encoded, found := store.Get([]byte(recordKey)); found {
		if err := proto.Unmarshal(encoded, record); err != nil {
			return nil, fmt.Errorf("catalog record is corrupt: %w", err)
		}
		if record.FormatVersion != formatVersion {
			return nil, fmt.Errorf("catalog format_version is %d, expected %d", record.FormatVersion, formatVersion)
		}
	}
	catalog := &Catalog{store: store, record: record}
	if err := catalog.loadProjects(); err != nil {
		return nil, fmt.Errorf("the catalog's projects are corrupt: %w", err)
	}
	return catalog, nil
}

// Apply executes a marshalled CatalogCommand and returns a marshalled CatalogResult.
func (catalog *Catalog) Apply(encodedCommand []byte) []byte {
	var command statev1.CatalogCommand
	if proto.Unmarshal(encodedCommand, &command) != nil || command.Operation == nil {
		return reject(apierror.InvalidArgument, "catalog command of %d bytes is malformed or has no known operation", len(encodedCommand))
	}
	if command.GetCreatePolicy() != nil {
		return catalog.createPolicy(command.GetCreatePolicy())
	}
	if command.GetUpdatePolicy() != nil {
		return catalog.updatePolicy(command.GetUpdatePolicy())
	}
	if command.GetRecordManifest() != nil {
		return catalog.recordManifest(command.GetRecordManifest())
	}
	if command.GetRecordMerge() != nil {
		return catalog.recordMerge(command.GetRecordMerge())
	}
	if command.GetConfirmMerge() != nil {
		return catalog.confirmMerge(command.GetConfirmMerge())
	}
	if command.GetAdvanceCeilingCursor() != nil {
		return catalog.advanceCeilingCursor(command.GetAdvanceCeilingCursor())
	}
	if command.GetRestoreCatalog() != nil {
		return catalog.restoreCatalog(command.GetRestoreCatalog())
	}
	if command.GetProject() != nil {
		return catalog.applyProjectCommand(command.GetProject())
	}
	next, err := placement.ApplyCommand(catalog.record.Placement, &command)
	if err != nil {
		return statestore.Marshal(&statev1.CatalogResult{Error: err})
	}
	if next != catalog.record.Placement {
		catalog.record.Placement = next
		catalog.saveRecord()
	}
	return statestore.Marshal(&statev1.CatalogResult{Placement: next})
}

// Query answers a marshalled CatalogQuery with a marshalled CatalogResult.
func (catalog *Catalog) Query(encodedQuery []byte) []byte {
	var query statev1.CatalogQuery
	if proto.Unmarshal(encodedQuery, &query) != nil || query.Operation == nil {
		return reject(apierror.InvalidArgument, "catalog query of %d bytes is malformed or has no known operation", len(encodedQuery))
	}
	if query.GetGetPerson() != nil {
		return statestore.Marshal(&statev1.CatalogResult{Person: catalog.ReadPerson(query.GetGetPerson().TokenDigest)})
	}
	if query.GetListUnconfirmedMerges() != nil {
		return statestore.Marshal(&statev1.CatalogResult{UnconfirmedMerges: catalog.listUnconfirmedMerges(nil)})
	}
	if query.GetListUncheckedPersons() != nil {
		return statestore.Marshal(&statev1.CatalogResult{UncheckedPersons: catalog.listUncheckedPersons()})
	}
	if query.GetGetManifest() != nil {
		return statestore.Marshal(&statev1.CatalogResult{
			ManifestSequence: catalog.record.ManifestSequence, Manifest: catalog.ReadManifest(query.GetGetManifest().KnownSequence),
			ManifestDigests: catalog.ListManifestDigests(),
		})
	}
	if query.GetListProjects() != nil {
		return statestore.Marshal(&statev1.CatalogResult{Project: catalog.listProjects(query.GetListProjects())})
	}
	if query.GetGetProject() != nil {
		return statestore.Marshal(catalog.getProject(query.GetGetProject()))
	}
	if query.GetGetGrantWork() != nil {
		return statestore.Marshal(&statev1.CatalogResult{Project: catalog.getGrantWork(query.GetGetGrantWork()), Policies: catalog.getPolicies()})
	}
	if query.GetGetPlacement() != nil {
		return statestore.Marshal(&statev1.CatalogResult{Placement: catalog.record.Placement})
	}
	return catalog.listPolicies()
}

// Flush writes the projects and grants that have changed. Apply writes everything else to the store.
func (catalog *Catalog) Flush() {
	catalog.projects.Flush()
	catalog.grants.Flush()
}

func (catalog *Catalog) saveRecord() {
	catalog.store.Set([]byte(recordKey), statestore.Marshal(catalog.record))
}

func (catalog *Catalog) createPolicy(command *statev1.CreatePolicy) []byte {
	policy := command.GetPolicy()
	if policy.GetName() == "" {
		return reject(apierror.InvalidArgument, "policy name is empty")
	}
	for _, existing := range catalog.record.Policies {
		if existing.Policy.GetName() != policy.Name {
			continue
		}
		if !proto.Equal(existing.Request, command.Request) && !matchesRestoredPolicy(existing, policy) {
			return reject(apierror.Conflict,
				"policy %q already exists, with epsilon %v, delta %v and order %d, and was created with max_allowance_share %v",
				policy.Name, existing.Policy.Epsilon, existing.Policy.Delta, existing.Policy.Order,
				cmp.Or(existing.Request.GetMaxAllowanceShare(), existing.Policy.InitialMaxAllowanceShare, accounting.DefaultCeilingShare))
		}
		return catalog.listPolicies()
	}
	if len(catalog.record.Policies) == budget.MaxPolicyCount {
		return reject(apierror.InvalidArgument, "policy %q would exceed the limit of %d policies", policy.Name, budget.MaxPolicyCount)
	}
	policy.Id = uint32(len(catalog.record.Policies))
	if caller := command.Caller; caller != nil {
		catalog.advancePools(caller)
		catalog.recordChange(&pomonav1.ProjectChange{Actor: caller.Actor, Value: &pomonav1.ProjectChange_Policy{Policy: policy}})
		catalog.savePools()
		command.Caller = nil
	}
	catalog.record.Policies = append(catalog.record.Policies, command)
	catalog.saveRecord()
	return catalog.listPolicies()
}

func (catalog *Catalog) updatePolicy(command *statev1.UpdatePolicy) []byte {
	const maxRecentCount = 256
	record := catalog.record
	id := slices.IndexFunc(record.Policies, func(created *statev1.CreatePolicy) bool {
		return created.Policy.Name == command.Name
	})
	if id < 0 {
		return reject(apierror.NotFound, "policy %.80q does not exist", command.Name)
	}
	if recentIDs := record.RecentPolicyRequestIds; !slices.Contains(recentIDs, command.RequestId) {
		if !versioned.HasEntered(catalog.store, clusterversion.Third) {
			// From version 3 no ID is forgotten, because a delayed copy of a request must never undo a later one.
			recentIDs = recentIDs[max(0, len(recentIDs)+1-maxRecentCount):]
		}
		record.RecentPolicyRequestIds = append(slices.Clip(recentIDs), command.RequestId)
		policy := record.Policies[id].Policy
		if policy.UpdateCount++; command.Caller == nil {
			policy.MaxAllowanceShare = command.MaxAllowanceShare
		} else {
			catalog.changePolicySettings(policy, command)
		}
		catalog.saveRecord()
	}
	return catalog.listPolicies()
}

// changePolicySettings applies an UpdatePolicy of version 4. The time before it counts at the earlier unlock_per_year.
func (catalog *Catalog) changePolicySettings(policy *pomonav1.Policy, command *statev1.UpdatePolicy) {
	catalog.advancePools(command.Caller)
	policy.MaxAllowanceShare = cmp.Or(command.MaxAllowanceShare, policy.MaxAllowanceShare)
	policy.UnlockPerYear = *cmp.Or(command.UnlockPerYear, &policy.UnlockPerYear)
	policy.TransactionFloor = *cmp.Or(command.TransactionFloor, &policy.TransactionFloor)
	catalog.recordChange(&pomonav1.ProjectChange{Actor: command.Caller.Actor, Value: &pomonav1.ProjectChange_Policy{Policy: policy}})
	// This empties a pool that the command has removed.
	catalog.advancePools(nil)
	catalog.startQueuedGrants()
	catalog.savePools()
}

func (catalog *Catalog) listPolicies() []byte {
	return statestore.Marshal(&statev1.CatalogResult{Policies: catalog.getPolicies()})
}

func (catalog *Catalog) getPolicies() (policies []*pomonav1.Policy) {
	for _, created := range catalog.record.Policies {
		policies = append(policies, created.Policy)
	}
	return policies
}

func reject(reason pomonav1.ErrorReason, format string, arguments ...any) []byte {
	return statestore.Marshal(&statev1.CatalogResult{Error: apierror.NewDetail(reason, format, arguments...)})
}
