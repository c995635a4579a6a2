package simulation

import (
	"cmp"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/settlement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const shardGroupID, decisionGroupID = 0, 1

// slowSyncWorkload reserves one attempt, whose aggregator then crashes. From then on every sync takes syncLatency.
type slowSyncWorkload struct {
	*Simulation
	t           *testing.T
	syncLatency time.Duration
	// crashTime and refundTime are zero until those events.
	crashTime, refundTime time.Duration
}

func (workload *slowSyncWorkload) Start(simulation *Simulation) {
	// The nodes restart with the production limits, because the simulation's small ones would add delays.
	workload.Simulation, simulation.limits = simulation, replica.DefaultLimits
	for _, node := range simulation.nodes {
		node.stop()
	}
	simulation.Schedule(5*time.Second, func() {
		weights, chunks := decision.SplitBlob(1, []byte("weights"))
		workload.proposeInOrder([]proto.Message{
			&statev1.Enroll{Hospital: "north", Policy: &pomonav1.Policy{Order: 8, CapacityUnits: 100}, TokenDigests: make([]byte, len(patient.Digest{}))},
			chunks[0].GetStageChunk(),
			&statev1.CreateStudy{Name: "study", RoundCount: 1, RetainedVersionCount: 1, Load: 1, InitialWeights: weights},
			&statev1.RenewLease{Request: &statev1.LeaseRenewal{Incarnation: 1}},
			&statev1.OpenAttempt{
				Request:   &statev1.AttemptOpening{Study: "study", Incarnation: 1, RequestId: 1},
				CostUnits: []uint64{10}, Shards: []uint32{0}, TimeoutMs: 600_000,
			},
			&statev1.Reserve{Id: &statev1.HoldID{}, CostUnits: []uint64{10}, PatientSet: patient.EncodeSet(patient.NewSet(0))},
		})
	})
}

// proposeInOrder requires each of operations to succeed. The aggregator crashes after the last.
func (workload *slowSyncWorkload) proposeInOrder(operations []proto.Message) {
	if len(operations) == 0 {
		workload.crashTime = workload.now
		workload.delaySyncs()
		workload.runSettlement(map[uint64]settlement.ClockReading{}, make(settlement.Deliveries, 1))
		return
	}
	var command proto.Message = &statev1.DecisionCommand{}
	var result interface {
		proto.Message
		GetError() *pomonav1.Error
	} = &statev1.DecisionResult{}
	groupID := uint32(decisionGroupID)
	switch operations[0].(type) {
	case *statev1.Enroll, *statev1.Reserve:
		groupID, command, result = shardGroupID, &statev1.ShardCommand{}, &statev1.ShardResult{}
	}
	leaderID := workload.groups[groupID].listLeaders()[0].node.id
	workload.ProposeAt(leaderID, groupID, statestoretest.MarshalOperation(command, operations[0]), func(encoded []byte, err error) {
		testutil.RequireNoError(workload.t, cmp.Or(err, proto.Unmarshal(encoded, result)))
		testutil.RequireNoError(workload.t, apierror.FromDetail(result.GetError()))
		workload.proposeInOrder(operations[1:])
	})
}

// delaySyncs models one log for each node: a write waits for the sync in progress, and then for its own.
func (workload *slowSyncWorkload) delaySyncs() {
	if workload.refundTime == 0 {
		for _, node := range workload.nodes {
			node.stallEnd = workload.now + 2*workload.syncLatency
		}
		workload.Schedule(workload.syncLatency, workload.delaySyncs)
	}
}

// runSettlement does the work of package settlement at its interval, and never waits for an earlier proposal of the clock.
func (workload *slowSyncWorkload) runSettlement(readings map[uint64]settlement.ClockReading, deliveries settlement.Deliveries) {
	if workload.refundTime != 0 {
		return
	}
	workload.Schedule(250*time.Millisecond, func() { workload.runSettlement(readings, deliveries) })
	workload.ReadReplicas(decisionGroupID, func(view ReplicaView, machine statestore.StateMachine) {
		group, reading, currentTime := machine.(*decision.Group), readings[view.NodeID], time.Unix(0, 0).Add(view.Clock)
		if !view.IsLeader || reading == (settlement.ClockReading{}) {
			reading.ObserveClock(group.GetNowMs(), view.Term, currentTime)
		}
		if readings[view.NodeID] = reading; !view.IsLeader {
			return
		}
		workload.ProposeAt(view.NodeID, decisionGroupID, statestore.Marshal(reading.MakeAdvance(currentTime)), func([]byte, error) {})
		for _, started := range deliveries.StartSettlements(group, func(sharding.GroupID) bool { return false }) {
			workload.Propose(shardGroupID, statestore.Marshal(started.Command), func([]byte, error) { started.EndDelivery() })
		}
	})
}

func (workload *slowSyncWorkload) CheckCommand(groupID uint32, _, _ []byte, machine statestore.StateMachine) error {
	if groupID != shardGroupID || workload.crashTime == 0 || workload.refundTime != 0 {
		return nil
	}
	query := statestoretest.MarshalOperation(&statev1.ShardQuery{}, &statev1.GetBalance{TokenDigest: make([]byte, len(patient.Digest{}))})
	result := &statev1.ShardResult{}
	err := proto.Unmarshal(machine.Query(query), result)
	if result.GetBalance().GetRemainingUnits() == 100 {
		workload.refundTime = workload.now
	}
	return err
}

func (workload *slowSyncWorkload) IsFinished() bool { return workload.refundTime != 0 }

func measureHoldDuration(t *testing.T, syncLatency time.Duration) time.Duration {
	workload := &slowSyncWorkload{t: t, syncLatency: syncLatency}
	testutil.Must(Run(Config{Seed: 1, Workload: workload, Groups: []statestore.OpenFunc{
		func(store statestore.Store) (statestore.StateMachine, error) { return budget.Open(0, store) },
		func(store statestore.Store) (statestore.StateMachine, error) { return decision.Open(0, store) },
	}}))
	return workload.refundTime - workload.crashTime
}

func TestHoldOfACrashedAggregatorEndsInTimeWithSlowSyncs(t *testing.T) {
	for _, syncLatency := range []time.Duration{time.Second, 8 * time.Second} {
		if duration := measureHoldDuration(t, syncLatency); duration < 4*time.Second || duration > time.Minute {
			t.Errorf("the hold lasted %s with syncs of %s, expected from about a lease to 60 s", duration, syncLatency)
		}
	}
}

// This test shows an open bug, and is expected to fail: the expiry and the settlement are commits in sequence.
func TestHoldOfACrashedAggregatorEndsInTimeWithAnySyncLatency(t *testing.T) {
	duration := measureHoldDuration(t, 15*time.Second)
	testutil.ExpectFailure(t, duration > time.Minute, "the hold lasted %s of simulated time with syncs of 15 s", duration)
}
