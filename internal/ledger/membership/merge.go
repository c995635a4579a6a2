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
	checkInterval = time.Second
	checkTimeout  = 10 * time.Second
)

// suspendUnconfirmedMerges is the work of the catalog's leader, so that a recorded merge denies its tokens even if its
// coordinator has failed.
func (manager *Manager) suspendUnconfirmedMerges(ctx context.Context, _ sharding.GroupID, _ uint64) {
	manager.repeatCheck(ctx, clusterversion.Third, coordinator.New(ctx, manager.Router).SuspendUnconfirmedMerges)
}

// bindMergedCeilings is the work of the catalog's leader, for the merges of cluster version 2.
func (manager *Manager) bindMergedCeilings(ctx context.Context, _ sharding.GroupID, _ uint64) {
	manager.repeatCheck(ctx, clusterversion.Third, coordinator.New(ctx, manager.Router).BindMergedCeilings)
}

// repeatCheck calls runCheck every checkInterval from cluster version minVersion, until ctx ends.
func (manager *Manager) repeatCheck(ctx context.Context, minVersion uint32, runCheck func(context.Context) error) {
	for transport.Sleep(ctx, checkInterval) == nil {
		if manager.Placements.GetClusterVersion() < minVersion {
			continue
		}
		checkCtx, cancel := context.WithTimeout(ctx, checkTimeout)
		// The next iteration repeats what has failed.
		_ = runCheck(checkCtx)
		cancel()
	}
}

// migratePriorSpend is the work of a shard's leader from cluster version 4, until the shard's prior spend is converted.
func (manager *Manager) migratePriorSpend(ctx context.Context, id sharding.GroupID, _ uint64) {
	protocol := coordinator.New(ctx, manager.Router)
	for delay := time.Duration(0); transport.Sleep(ctx, delay) == nil; {
		if manager.Placements.GetClusterVersion() < clusterversion.Fourth {
			delay = retryInterval
			continue
		}
		// A person who stays denied is checked less and less often.
		delay = min(max(2*delay, retryInterval), checkTimeout)
		stepCtx, cancel := context.WithTimeout(ctx, checkTimeout)
		// The next iteration continues after an error.
		isFinished, _ := protocol.MigratePriorSpend(stepCtx, id.GetIndex())
		if cancel(); isFinished {
			return
		}
	}
}
