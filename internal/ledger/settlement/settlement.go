package settlement

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const (
	// deliveryInterval lets decisions accumulate into one command for each shard. No caller waits for it.
	deliveryInterval = 100 * time.Millisecond
	// rejectionDelay follows a rejection, which no quick retry can repair.
	rejectionDelay = 5 * time.Second
	// confirmationDelay is the least time for which the group keeps a decision
	// after its delivery. A budget read that saw the hold can then still resolve it.
	confirmationDelay = 250 * time.Millisecond
)

// shardDelivery is the progress of one shard's queue. At most one command is in
// flight for each shard, and no shard waits for another.
type shardDelivery struct {
	// cursor is the shard's last answer, or zero.
	cursor    atomic.Uint64
	isRunning atomic.Bool
}

func (replica Replica) deliverDecisions(ctx context.Context) {
	deliveries := make([]shardDelivery, replica.Router.GetLayout().ShardCount)
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { replica.confirmDeliveries(ctx, deliveries) })

	deliveryEnded := make(chan struct{}, 1)
	for transport.Sleep(ctx, deliveryInterval) == nil {
		applied, err := replica.Host.WatchApplied(uint32(replica.ID))
		if err != nil {
			return
		}
		for shard, settle := range replica.collectSettlements(deliveries) {
			delivery := &deliveries[shard]
			delivery.isRunning.Store(true)
			running.Go(func() {
				replica.deliverSettlement(ctx, shard, settle, delivery)
				delivery.isRunning.Store(false)
				select {
				case deliveryEnded <- struct{}{}:
				default:
				}
			})
		}
		// The clock's entries also wake the loop, which finds a shard that has come back.
		select {
		case <-applied:
		case <-deliveryEnded:
		case <-ctx.Done():
		}
	}
}

// collectSettlements returns the next command of each idle, reachable shard that has one.
func (replica Replica) collectSettlements(deliveries []shardDelivery) map[uint32]*statev1.Settle {
	settlements := map[uint32]*statev1.Settle{}
	replica.readState(func(group *decision.Group) {
		for shard := range uint32(len(deliveries)) {
			if deliveries[shard].isRunning.Load() || replica.Router.IsDown(sharding.MakeShardID(shard)) {
				continue
			}
			if settle := group.GetSettlement(shard, deliveries[shard].cursor.Load()); settle != nil {
				settlements[shard] = settle
			}
		}
	})
	return settlements
}

func (replica Replica) deliverSettlement(ctx context.Context, shard uint32, settle *statev1.Settle, delivery *shardDelivery) {
	proposalCtx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	result, err := replica.Router.ProposeToShard(
		proposalCtx,
		shard,
		&statev1.ShardCommand{Operation: &statev1.ShardCommand_Settle{Settle: settle}},
	)
	if err == nil && result.Cursor < settle.FirstPosition {
		err = fmt.Errorf("cursor is %d, but the shard had applied %d decisions", result.Cursor, settle.FirstPosition)
	}
	switch {
	case err == nil:
		delivery.cursor.Store(result.Cursor)
	case !apierror.IsRetryable(err):
		replica.Logger.Error("shard rejected a settlement, so its holds remain", "group", replica.ID, "shard", shard, "error", err)
		_ = transport.Sleep(ctx, rejectionDelay)
	}
}

// confirmDeliveries discards the delivered decisions of all shards with one command.
func (replica Replica) confirmDeliveries(ctx context.Context, deliveries []shardDelivery) {
	confirmedCursors := make([]uint64, len(deliveries))
	for {
		var advanced []*statev1.ShardCursor
		for shard := range deliveries {
			if cursor := deliveries[shard].cursor.Load(); cursor > confirmedCursors[shard] {
				advanced = append(advanced, &statev1.ShardCursor{Shard: uint32(shard), Cursor: cursor})
			}
		}
		if transport.Sleep(ctx, confirmationDelay) != nil {
			return
		}
		command := &statev1.DecisionCommand{
			Operation: &statev1.DecisionCommand_ConfirmSettlement{ConfirmSettlement: &statev1.ConfirmSettlement{Cursors: advanced}},
		}
		if len(advanced) > 0 && replica.proposeLocally(ctx, command) == nil {
			for _, confirmed := range advanced {
				confirmedCursors[confirmed.Shard] = confirmed.Cursor
			}
		}
	}
}
