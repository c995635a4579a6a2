package ledgerworkload

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
	"github.com/pomona-consortium/pomona/internal/verify/simulation"
)

// leaderState is what package settlement keeps in memory during one term.
type leaderState struct {
	startMs    uint64
	startClock time.Duration
	cursors    [shardCount]uint64
	isSettling [shardCount]bool
}

// startSettlement does the work of every node that believes it leads the group, deposed ones included.
func (workload *workload) startSettlement(group uint32) {
	statesByTerm := map[uint64]*leaderState{}
	workload.scheduleRepeatedly(250*time.Millisecond, func() bool {
		workload.run.ReadLeaders(shardCount+group, func(leader simulation.Leader, machine statestore.StateMachine) {
			decisions := machine.(*decision.Group)
			state := statesByTerm[leader.Term]
			if state == nil {
				state = &leaderState{startMs: decisions.GetNowMs(), startClock: leader.Clock}
				statesByTerm[leader.Term] = state
			}
			proposeLocally := func(operation proto.Message) {
				workload.run.ProposeAt(
					leader.NodeID,
					shardCount+group,
					statestoretest.MarshalOperation(&statev1.DecisionCommand{}, operation),
					func([]byte, error) {},
				)
			}
			proposeLocally(&statev1.AdvanceClock{NowMs: state.startMs + uint64((leader.Clock - state.startClock).Milliseconds())})

			confirmation := &statev1.ConfirmSettlement{}
			for shard := range uint32(shardCount) {
				if oldest := decisions.GetSettlement(shard, 0); oldest != nil && oldest.FirstPosition < state.cursors[shard] {
					confirmation.Cursors = append(confirmation.Cursors, &statev1.ShardCursor{Shard: shard, Cursor: state.cursors[shard]})
				}
				if settle := decisions.GetSettlement(shard, state.cursors[shard]); settle != nil && !state.isSettling[shard] {
					workload.deliverSettlement(state, shard, settle)
				}
			}
			if len(confirmation.Cursors) > 0 {
				proposeLocally(confirmation)
			}
		})
		return true
	})
}

func (workload *workload) deliverSettlement(state *leaderState, shard uint32, settle *statev1.Settle) {
	state.isSettling[shard] = true
	workload.proposeToShard(shard, settle, func(result *statev1.ShardResult) {
		state.isSettling[shard] = false
		if result == nil {
			return
		}
		if result.Cursor < settle.FirstPosition {
			workload.run.Fail(
				fmt.Errorf("shard %d has cursor %d, expected at least first_position %d", shard, result.Cursor, settle.FirstPosition),
			)
		}
		state.cursors[shard] = result.Cursor
	})
}
