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
	protocol := coordinator.New(ctx, manager.Router)
	for transport.Sleep(ctx, mergeCheckInterval) == nil {
		if manager.Placements.GetClusterVersion() < clusterversion.Third {
			continue
		}
		checkCtx, cancel := context.WithTimeout(ctx, mergeCheckTimeout)
		// The next iteration repeats what has failed.
		_ = protocol.SuspendUnconfirmedMerges(checkCtx)
		cancel()
	}
}
