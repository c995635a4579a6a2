package coordinator

import (
	"slices"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

const (
	// grantLifetime is how long a coordinator uses a grant. The rest of its duration covers the shards' timeout and the opening.
	grantLifetime = decision.GrantDurationMs * time.Millisecond / 2
	// demandWindow is the period over which a pool counts transactions.
	demandWindow = time.Second
	// minDemand is the number of transactions in a window below which a pool asks for no grant. The expiry of a grant's
	// unused numbers costs a command on every shard.
	minDemand = 4
)

// sequencePool has the sequence numbers that one decision group has granted to this process. It asks for about two
// seconds' worth at a time. It is safe for concurrent use, and the zero value is empty.
type sequencePool struct {
	mutex sync.Mutex // guards the fields below
	// ranges is in order of expiry.
	ranges       []sequenceRange
	isRequesting bool
	// demand counts the transactions since windowStartTime, and previousDemand those of the window before.
	windowStartTime        time.Time
	demand, previousDemand int
}

// sequenceRange is the unused numbers [next, end) of a grant.
type sequenceRange struct {
	next, end  uint64
	shards     []uint32
	expiryTime time.Time
}

// takeSequence returns a number under which a transaction may reserve on shards, if the pool has one.
func (pool *sequencePool) takeSequence(shards []uint32, now time.Time) (sequence uint64, found bool) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if elapsed := now.Sub(pool.windowStartTime); elapsed >= 2*demandWindow {
		pool.windowStartTime, pool.demand, pool.previousDemand = now, 0, 0
	} else if elapsed >= demandWindow {
		pool.windowStartTime, pool.demand, pool.previousDemand = now, 0, pool.demand
	}
	pool.demand++
	for len(pool.ranges) > 0 && (pool.ranges[0].next == pool.ranges[0].end || !now.Before(pool.ranges[0].expiryTime)) {
		pool.ranges = pool.ranges[1:]
	}
	// A grant's expiry releases the holds only on its own shards.
	if len(pool.ranges) == 0 || slices.ContainsFunc(shards, func(shard uint32) bool { return !slices.Contains(pool.ranges[0].shards, shard) }) {
		return 0, false
	}
	pool.ranges[0].next++
	return pool.ranges[0].next - 1, true
}

// startRequest returns the size of the grant that the caller must request, or zero. A request ends with finishRequest.
func (pool *sequencePool) startRequest() (sequenceCount uint32) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	var unusedCount uint64
	for _, granted := range pool.ranges {
		unusedCount += granted.end - granted.next
	}
	demand := min(max(pool.demand, pool.previousDemand), decision.MaxGrantedCount)
	if pool.isRequesting || demand < minDemand || unusedCount > uint64(demand/2) {
		return 0
	}
	pool.isRequesting = true
	return uint32(min(2*demand+7, decision.MaxGrantedCount) / 8 * 8)
}

// finishRequest adds grant, which is nil after a failure.
func (pool *sequencePool) finishRequest(grant *statev1.SequenceGrant, requestTime time.Time) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.isRequesting = false; grant != nil {
		end := grant.FirstSequence + 8*uint64(len(grant.UnopenedBitmap))
		pool.ranges = append(pool.ranges, sequenceRange{grant.FirstSequence, end, grant.Shards, requestTime.Add(grantLifetime)})
	}
}
