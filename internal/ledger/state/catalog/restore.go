package catalog

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// removedNodesKey holds a Placement with only the removed nodes of the ledgers that restores have replaced.
const removedNodesKey = "removed_nodes"

// restoreCatalog returns the policies, and the removed placement with the nodes that earlier restores found removed.
//
// The catalog's log may end before that of a group which has stored a later policy. A policy ID must never name two
// policies, because costs and patients are indexed by it, so the catalog adopts those.
func (catalog *Catalog) restoreCatalog(command *statev1.RestoreCatalog) []byte {
	record := catalog.record
	for _, policy := range command.Policies {
		if policy.GetId() >= budget.MaxPolicyCount {
			return reject(apierror.InvalidArgument, "policy %q has id %d, expected less than %d", policy.Name, policy.Id, budget.MaxPolicyCount)
		}
	}
	for _, policy := range slices.SortedStableFunc(slices.Values(command.Policies), func(first, second *pomonav1.Policy) int {
		return int(first.Id) - int(second.Id)
	}) {
		for id := uint32(len(record.Policies)); id <= policy.Id; id++ {
			adopted := proto.CloneOf(policy)
			if adopted.Id = id; id < policy.Id {
				// No patient has this policy, and only its ID is known.
				adopted.Name = fmt.Sprintf("lost-policy-%d", id)
			}
			record.Policies = append(record.Policies, &statev1.CreatePolicy{Policy: adopted})
		}
		if stored := record.Policies[policy.Id].Policy; policy.UpdateCount > stored.UpdateCount && policy.MaxAllowanceShare > 0 {
			stored.MaxAllowanceShare, stored.UpdateCount = policy.MaxAllowanceShare, policy.UpdateCount
			stored.UnlockPerYear, stored.TransactionFloor = policy.UnlockPerYear, policy.TransactionFloor
		}
	}
	if command.ProjectChangeNumber > catalog.pools.ChangeNumber {
		catalog.pools.ChangeNumber = command.ProjectChangeNumber
		catalog.savePools()
	}
	result := &statev1.CatalogResult{Placement: record.Placement}
	if result.Placement != nil {
		// A removal that was acknowledged may not have finished.
		for _, node := range result.Placement.Nodes {
			if node.State == placement.Removing {
				node.State = placement.Removed
			}
		}
		result.Placement.Nodes = catalog.InheritRemovedNodes(result.Placement.Nodes)
	}
	for _, created := range record.Policies {
		result.Policies = append(result.Policies, created.Policy)
	}
	// A shard's log may end before the commands that the cursor covers.
	catalog.store.Delete([]byte(ceilingCursorKey))
	record.Placement = nil
	catalog.saveRecord()
	return statestore.Marshal(result)
}

// InheritRemovedNodes appends the stored nodes that nodes lacks, and stores the removed ones of the result. A restored
// placement has none, but ledger.nodes may still list them at the next restore.
func (catalog *Catalog) InheritRemovedNodes(nodes []*pomonav1.LedgerNode) []*pomonav1.LedgerNode {
	var removed statev1.Placement
	if encoded, _ := catalog.store.Get([]byte(removedNodesKey)); proto.Unmarshal(encoded, &removed) != nil {
		panic("the record of removed nodes in the catalog is corrupt")
	}
	for _, earlier := range removed.Nodes {
		if !slices.ContainsFunc(nodes, func(node *pomonav1.LedgerNode) bool { return node.Id == earlier.Id }) {
			nodes = append(nodes, earlier)
		}
	}
	removed.Nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *pomonav1.LedgerNode) bool { return node.State != placement.Removed })
	catalog.store.Set([]byte(removedNodesKey), statestore.Marshal(&removed))
	return nodes
}

// matchesRestoredPolicy reports whether existing is from a restore, and has the allowance of policy. Of
// epsilon and the capacity, one is derived, and can differ in its last bits.
func matchesRestoredPolicy(existing *statev1.CreatePolicy, policy *pomonav1.Policy) bool {
	restored := existing.Policy
	return existing.Request == nil && restored.Order == policy.Order && restored.Delta == policy.Delta &&
		restored.InitialMaxAllowanceShare == policy.InitialMaxAllowanceShare &&
		(restored.Epsilon == policy.Epsilon || restored.CapacityUnits == policy.CapacityUnits)
}
