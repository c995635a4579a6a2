package settlement

import (
	"fmt"
	"sync/atomic"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

// Deliveries is a leader's progress in each shard's queue of decisions during one term, indexed by shard. It builds
// commands and sends none, so that the deterministic simulation can run it.
//
// At most one settlement is in flight for each shard, and no shard waits for another. One goroutine may start
// settlements and another confirm them, while any others record results and end settlements.
type Deliveries []shardDelivery

type shardDelivery struct {
	// cursor is the shard's last answer, or zero.
	cursor    atomic.Uint64
	isRunning atomic.Bool
	// confirmedCursor is the position before which the group has discarded the shard's decisions.
	confirmedCursor uint64
}

// Settlement is a command in flight to a shard.
type Settlement struct {
	Shard    uint32
	Command  *statev1.ShardCommand
	delivery *shardDelivery
}

// StartSettlements returns the next command of each idle, reachable shard that has one. The caller must end each.
func (deliveries Deliveries) StartSettlements(group *decision.Group, isDown func(sharding.GroupID) bool) (started []Settlement) {
	for shard := range uint32(len(deliveries)) {
		delivery := &deliveries[shard]
		if delivery.isRunning.Load() || isDown(sharding.MakeShardID(shard)) {
			continue
		}
		if settle := group.GetSettlement(shard, delivery.cursor.Load()); settle != nil {
			delivery.isRunning.Store(true)
			command := &statev1.ShardCommand{Operation: &statev1.ShardCommand_Settle{Settle: settle}}
			started = append(started, Settlement{shard, command, delivery})
		}
	}
	return started
}

// RecordResult advances the shard's cursor, or returns an error if the shard has lost decisions.
func (settlement Settlement) RecordResult(result *statev1.ShardResult) error {
	if firstPosition := settlement.Command.GetSettle().GetFirstPosition(); result.Cursor < firstPosition {
		return fmt.Errorf("shard %d has cursor %d, but had applied %d decisions", settlement.Shard, result.Cursor, firstPosition)
	}
	settlement.delivery.cursor.Store(result.Cursor)
	return nil
}

// EndDelivery allows the shard's next settlement, whether or not this one has a result.
func (settlement Settlement) EndDelivery() { settlement.delivery.isRunning.Store(false) }

// MakeConfirmation returns one command that discards the delivered decisions of all shards, or nil if there are none.
func (deliveries Deliveries) MakeConfirmation() *statev1.DecisionCommand {
	confirmation := &statev1.ConfirmSettlement{}
	for shard := range deliveries {
		if cursor := deliveries[shard].cursor.Load(); cursor > deliveries[shard].confirmedCursor {
			confirmation.Cursors = append(confirmation.Cursors, &statev1.ShardCursor{Shard: uint32(shard), Cursor: cursor})
		}
	}
	if len(confirmation.Cursors) == 0 {
		return nil
	}
	return &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_ConfirmSettlement{ConfirmSettlement: confirmation}}
}

// RecordConfirmation records that the group has applied command, which is a result of MakeConfirmation.
func (deliveries Deliveries) RecordConfirmation(command *statev1.DecisionCommand) {
	for _, confirmed := range command.GetConfirmSettlement().GetCursors() {
		deliveries[confirmed.Shard].confirmedCursor = confirmed.Cursor
	}
}
