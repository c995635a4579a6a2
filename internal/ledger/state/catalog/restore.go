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
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// removedNodesKey holds a Placement with only the removed nodes of the ledgers that restores have replaced.
const removedNodesKey = "removed_nodes"

// PrepareRestore removes the placement from a backup's catalog, so that the restored cluster stores its own. It returns
// the policies in order of ID, and the nodes of the removed placement with those that were removed before earlier
// restores. lostNodes is empty if there is no placement.
func (catalog *Catalog) PrepareRestore() (policies []*pomonav1.Policy, lostNodes []*pomonav1.LedgerNode) {
	for _, created := range catalog.record.Policies {
		policies = append(policies, created.Policy)
	}
	if lostNodes = catalog.record.Placement.GetNodes(); len(lostNodes) > 0 {
		lostNodes = catalog.InheritRemovedNodes(lostNodes)
	}
	// A shard's backup may precede the commands that the cursor covers.
	catalog.store.Delete([]byte(ceilingCursorKey))
	catalog.record.Placement = nil
	catalog.saveRecord()
	return policies, lostNodes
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

// RestorePolicy appends a policy that the backup lacks, and sets its ID. The request that created it is lost.
func (catalog *Catalog) RestorePolicy(policy *pomonav1.Policy) error {
	if policy.Order < accounting.MinOrder || policy.Order > accounting.MaxOrder {
		return fmt.Errorf("order is %d, expected %d to %d", policy.Order, accounting.MinOrder, accounting.MaxOrder)
	}
	if len(catalog.record.Policies) == budget.MaxPolicyCount {
		return fmt.Errorf("it would exceed the limit of %d policies", budget.MaxPolicyCount)
	}
	policy.Id = uint32(len(catalog.record.Policies))
	catalog.record.Policies = append(catalog.record.Policies, &statev1.CreatePolicy{Policy: policy})
	catalog.saveRecord()
	return nil
}

// RestoreCeiling applies the ceiling of updated if it is newer and lower than the backup's. It raises none, because
// updated may not be the lost ledger's last version.
func (catalog *Catalog) RestoreCeiling(updated *pomonav1.Policy) {
	for _, created := range catalog.record.Policies {
		if policy := created.Policy; policy.Name == updated.Name && updated.UpdateCount > policy.UpdateCount && updated.MaxAllowanceShare > 0 {
			// A policy of version 1 has no ceiling.
			policy.MaxAllowanceShare = min(cmp.Or(policy.MaxAllowanceShare, 1), updated.MaxAllowanceShare)
			policy.UpdateCount = updated.UpdateCount
			catalog.saveRecord()
		}
	}
}

// matchesRestoredPolicy reports whether existing is from [Catalog.RestorePolicy], and has the allowance of policy. Of
// epsilon and the capacity, one is derived, and can differ in its last bits.
func matchesRestoredPolicy(existing *statev1.CreatePolicy, policy *pomonav1.Policy) bool {
	restored := existing.Policy
	return existing.Request == nil && restored.Order == policy.Order && restored.Delta == policy.Delta &&
		restored.InitialMaxAllowanceShare == policy.InitialMaxAllowanceShare &&
		(restored.Epsilon == policy.Epsilon || restored.CapacityUnits == policy.CapacityUnits)
}
