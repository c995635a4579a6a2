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
