package membership

import (
	"context"

	"github.com/pomona-consortium/pomona/internal/ledger/grants"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// reconcileGrants is the work of the catalog's leader from cluster version 4.
func (manager *Manager) reconcileGrants(ctx context.Context, _ sharding.GroupID, _ uint64) {
	reconciler := &grants.Reconciler{Groups: manager.Router, MergePolicies: manager.Policies.MergePolicies}
	manager.repeatCheck(ctx, clusterversion.Fourth, reconciler.Reconcile)
}
