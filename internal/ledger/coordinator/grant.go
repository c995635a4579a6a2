package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

const (
	// grantUseDuration leaves half of a grant's life for its last opening to commit. A later one is still safe.
	grantUseDuration = decision.GrantDurationMs * time.Millisecond / 2
	// demandInterval is the period whose transactions size the next grant.
	demandInterval  = time.Second
	minGrantedCount = 16
)

// grantCache has the sequence numbers that one decision group has granted to this process. It asks for more
// before they run out, so no transaction waits for a grant. A process with less than two transactions in a
// demandInterval asks for none, because an expired grant costs a command on every shard.
type grantCache struct {
	mutex sync.Mutex // guards the fields below
	// grants is in order of expiry.
	grants       []grant
	isRequesting bool
	// demandCount counts the transactions since intervalStartTime, and previousDemandCount those of the interval before.
	intervalStartTime                time.Time
	demandCount, previousDemandCount uint64
}

type grant struct {
	nextSequence, endSequence uint64
	shards                    []uint32
	expiryTime                time.Time
}

// takeSequence returns a sequence number that no other transaction gets, and that is valid on shards.
func (protocol *Protocol) takeSequence(id sharding.GroupID, shards []uint32) (sequence uint64, found bool) {
	cache, now := &protocol.grants[id.GetIndex()], protocol.environment.GetTime()
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.grants = slices.DeleteFunc(cache.grants, func(granted grant) bool {
		return granted.nextSequence == granted.endSequence || now.After(granted.expiryTime)
	})
	if count := cache.recordDemand(now); count > 0 && !cache.isRequesting {
		cache.isRequesting = true
		protocol.environment.ScheduleTask(0, func(ctx context.Context) { protocol.requestGrant(ctx, id, count) })
	}
	if len(cache.grants) == 0 {
		return 0, false
	}
	oldest := &cache.grants[0]
	for _, shard := range shards {
		if _, isGranted := slices.BinarySearch(oldest.shards, shard); !isGranted {
			return 0, false
		}
	}
	oldest.nextSequence++
	return oldest.nextSequence - 1, true
}

// recordDemand counts one transaction, and returns the size of the grant to ask for, or zero.
func (cache *grantCache) recordDemand(now time.Time) uint32 {
	if elapsed := now.Sub(cache.intervalStartTime); elapsed >= 2*demandInterval {
		cache.intervalStartTime, cache.demandCount, cache.previousDemandCount = now, 0, 0
	} else if elapsed >= demandInterval {
		cache.intervalStartTime, cache.demandCount, cache.previousDemandCount = now, 0, cache.demandCount
	}
	cache.demandCount++
	var availableCount uint64
	for _, granted := range cache.grants {
		if granted.expiryTime.Sub(now) > demandInterval {
			availableCount += granted.endSequence - granted.nextSequence
		}
	}
	demandCount := max(cache.demandCount, cache.previousDemandCount)
	if demandCount < 2 || availableCount > min(demandCount, decision.MaxGrantedCount) {
		return 0
	}
	return uint32(min(minGrantedCount+2*demandCount, decision.MaxGrantedCount)) &^ 7
}

func (protocol *Protocol) requestGrant(ctx context.Context, id sharding.GroupID, sequenceCount uint32) {
	expiryTime := protocol.environment.GetTime().Add(grantUseDuration)
	request := &statev1.GrantSequences{SequenceCount: sequenceCount, ShardCount: uint32(protocol.layout.ShardCount)}
	result, err := protocol.proposeDecision(ctx, id,
		&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_GrantSequences{GrantSequences: request}})
	cache := &protocol.grants[id.GetIndex()]
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	// After an error, the next transaction asks again.
	if cache.isRequesting = false; err == nil {
		first := result.Grant.FirstSequence
		cache.grants = append(cache.grants, grant{first, first + uint64(sequenceCount), result.Grant.Shards, expiryTime})
	}
}
