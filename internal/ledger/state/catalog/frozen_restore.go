package catalog

import (
	"cmp"
	"fmt"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// This file is frozen. Only package backup/frozen calls it, to restore a backup of version 2 or 3.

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
