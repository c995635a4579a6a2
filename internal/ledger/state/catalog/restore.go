package catalog

import (
	"cmp"
	"fmt"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// PrepareRestore removes the placement from a backup's catalog, so that the restored cluster stores its own. It returns
// the policies in order of ID, and the nodes of the removed placement.
func (catalog *Catalog) PrepareRestore() (policies []*pomonav1.Policy, lostNodes []*pomonav1.LedgerNode) {
	for _, created := range catalog.record.Policies {
		policies = append(policies, created.Policy)
	}
	lostNodes, catalog.record.Placement = catalog.record.Placement.GetNodes(), nil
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

// matchesRestoredPolicy reports whether existing is from [Catalog.RestorePolicy], and has the allowance of policy. Of
// epsilon and the capacity, one is derived, and can differ in its last bits.
func matchesRestoredPolicy(existing *statev1.CreatePolicy, policy *pomonav1.Policy) bool {
	restored := existing.Policy
	return existing.Request == nil && restored.Order == policy.Order && restored.Delta == policy.Delta &&
		restored.InitialMaxAllowanceShare == policy.InitialMaxAllowanceShare &&
		(restored.Epsilon == policy.Epsilon || restored.CapacityUnits == policy.CapacityUnits)
}
