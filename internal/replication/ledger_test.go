package replication_test

import (
	"context"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
)

// proposeAccepted fails the test if the state machine rejects operation.
func (cluster *testCluster) proposeAccepted(envelope, operation proto.Message, result interface {
	proto.Message
	GetError() *pomonav1.Error
},
) {
	command := statestoretest.MarshalOperation(envelope, operation)
	cluster.callLeader(func(ctx context.Context, leader *replication.Host) error {
		encoded, err := leader.Propose(ctx, testGroup, command)
		if err != nil {
			return err
		}
		return proto.Unmarshal(encoded, result)
	})
	if result.GetError() != nil {
		cluster.t.Fatalf("%T was rejected: %v", operation, result.GetError())
	}
}

// frequentCheckpoints puts checkpoints between the commands of a transaction.
var frequentCheckpoints = replication.Limits{CheckpointEntryCount: 7}

func TestCrashDuringApplyDoesNotDivergeBudgetShard(t *testing.T) {
	t.Parallel()
	cluster := startMachineCluster(t, 3, frequentCheckpoints,
		func(store statestore.Store) (statestore.StateMachine, error) { return budget.Open(0, store) })
	cluster.checkCrashesDuringApply(func(start, end int) {
		for sequence := uint64(start / 3); sequence < uint64(end/3); sequence++ {
			for _, operation := range []proto.Message{
				&statev1.Enroll{Policy: &pomonav1.Policy{CapacityUnits: 100}, TokenDigests: fmt.Appendf(nil, "%0*d", patient.DigestSize, sequence)},
				&statev1.Reserve{Id: &statev1.HoldID{Sequence: sequence}, CostUnits: []uint64{5}, PatientSet: patient.EncodeSet(patient.NewSet(0, uint32(sequence)))},
				&statev1.Settle{FirstPosition: sequence, Decisions: []*statev1.ShardDecision{{Sequence: sequence, CostUnits: []uint64{3}}}},
			} {
				cluster.proposeAccepted(&statev1.ShardCommand{}, operation, &statev1.ShardResult{})
			}
		}
	})
}

func TestCrashDuringApplyDoesNotDivergeDecisionGroup(t *testing.T) {
	t.Parallel()
	cluster := startMachineCluster(t, 3, frequentCheckpoints,
		func(store statestore.Store) (statestore.StateMachine, error) { return decision.Open(0, store) })
	cluster.checkCrashesDuringApply(func(start, end int) {
		for number := start; number < end; number += 3 {
			id := &pomonav1.TransactionID{Key: fmt.Sprint(number)}
			subject := decision.MakeTransactionSubject(id)
			for _, operation := range []proto.Message{
				&statev1.OpenTransaction{Id: id, CostUnits: []uint64{5}, Shards: []uint32{0}, TimeoutMs: 1000},
				&statev1.Admit{Subject: subject, Admitted: []*statev1.ShardPatients{{PatientSet: patient.EncodeSet(patient.NewSet(0, 1))}}, Final: true},
				&statev1.Commit{Subject: subject},
			} {
				cluster.proposeAccepted(&statev1.DecisionCommand{}, operation, &statev1.DecisionResult{})
			}
		}
	})
}
