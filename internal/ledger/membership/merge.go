package membership

import (
	"context"
	"time"

	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const (
	mergeCheckInterval = time.Second
	mergeCheckTimeout  = 10 * time.Second
)

// suspendUnconfirmedMerges is the work of the catalog's leader, so that a recorded merge denies its tokens even if its
// coordinator has failed.
func (manager *Manager) suspendUnconfirmedMerges(ctx context.Context, _ sharding.GroupID, _ uint64) {
	manager.repeatMergeCheck(ctx, coordinator.New(ctx, manager.Router).SuspendUnconfirmedMerges)
}

// bindMergedCeilings is the work of the catalog's leader, for the merges of cluster version 2.
func (manager *Manager) bindMergedCeilings(ctx context.Context, _ sharding.GroupID, _ uint64) {
	manager.repeatMergeCheck(ctx, coordinator.New(ctx, manager.Router).BindMergedCeilings)
}

// repeatMergeCheck calls runCheck every mergeCheckInterval from cluster version 3, until ctx ends.
func (manager *Manager) repeatMergeCheck(ctx context.Context, runCheck func(context.Context) error) {
	for transport.Sleep(ctx, mergeCheckInterval) == nil {
		if manager.Placements.GetClusterVersion() < clusterversion.Third {
			continue
		}
		checkCtx, cancel := context.WithTimeout(ctx, mergeCheckTimeout)
		// The next iteration repeats what has failed.
		_ = runCheck(checkCtx)
		cancel()
	}
}
