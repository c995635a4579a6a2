package ledgerworkload

import (
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/settlement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/simulation"
)

// startSettlement replaces the goroutines and timers of package settlement. Every replica of the group observes its
// clock, and every one that believes it leads, deposed or not, advances the clock and delivers decisions.
func (workload *workload) startSettlement(group uint32) {
	readings, deliveriesByTerm := map[*replica.Replica]settlement.ClockReading{}, map[uint64]settlement.Deliveries{}
	workload.scheduleRepeatedly(250*time.Millisecond, func() bool {
		workload.run.ReadReplicas(shardCount+group, func(view simulation.ReplicaView, machine statestore.StateMachine) {
			decisions := versioned.Unwrap(machine).(*decision.Group)
			reading, currentTime := readings[view.Core], time.Unix(0, 0).Add(view.Clock)
			reading.ObserveClock(decisions.GetNowMs(), view.Term, currentTime)
			readings[view.Core] = reading
			if !view.IsLeader {
				return
			}
			if command := reading.MakeNeededAdvance(decisions, currentTime); command != nil {
				workload.run.ProposeAt(view.NodeID, shardCount+group, statestore.Marshal(command), func([]byte, error) {})
			}

			if deliveriesByTerm[view.Term] == nil {
				deliveriesByTerm[view.Term] = make(settlement.Deliveries, shardCount)
			}
			deliveries := deliveriesByTerm[view.Term]
			for _, started := range deliveries.StartSettlements(decisions, func(sharding.GroupID) bool { return false }) {
				workload.deliverSettlement(started)
			}
			if command := deliveries.MakeConfirmation(); command != nil {
				workload.run.ProposeAt(view.NodeID, shardCount+group, statestore.Marshal(command), func(_ []byte, err error) {
					if err == nil {
						deliveries.RecordConfirmation(command)
					}
				})
			}
		})
		return true
	})
}

func (workload *workload) deliverSettlement(started settlement.Settlement) {
	workload.proposeToShard(started.Shard, started.Command, func(result *statev1.ShardResult) {
		if result != nil {
			workload.run.Fail(started.RecordResult(result))
		}
		started.EndDelivery()
	})
}
