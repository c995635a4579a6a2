package replication

import (
	"cmp"
	"context"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/replica"
)

// GetSyncLatency returns how long a sync of the node's disk currently takes.
func (host *Host) GetSyncLatency() time.Duration { return host.syncLatency.GetEstimate(time.Now()) }

// ProposeUrgently is like [Host.Propose], but never returns [ErrOverloaded]. It is for small commands that must
// continue under any load, and whose rate the caller bounds.
func (host *Host) ProposeUrgently(ctx context.Context, groupID uint32, command []byte) ([]byte, error) {
	outcome, err := changeCore(ctx, host, groupID, func(core *replica.Replica, done func(Outcome)) {
		core.ProposeUrgently(command, done)
	})
	return outcome.Result, cmp.Or(err, outcome.Err)
}
