package coordinator

import (
	"context"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// shardQueryEnvironment answers every call as a query of one shard.
type shardQueryEnvironment struct {
	Environment
	shard      *budget.Shard
	queryCount int
}

func (environment *shardQueryEnvironment) RunCalls(_ context.Context, calls []router.Call) {
	for index, call := range calls {
		environment.queryCount++
		calls[index].Err = proto.Unmarshal(environment.shard.Query(statestore.Marshal(call.Request)), call.Result)
	}
}

func TestStatementOfManyStudiesTakesSeveralQueries(t *testing.T) {
	const studyCount = 150
	shard, digest := testutil.Must(budget.Open(0, statestore.MemoryStore{})), make([]byte, patient.DigestSize)
	applyOperation := func(operation proto.Message) {
		shard.Apply(statestoretest.MarshalOperation(&statev1.ShardCommand{}, operation))
	}
	applyOperation(&statev1.Enroll{Policy: &pomonav1.Policy{CapacityUnits: 1 << 20}, TokenDigests: digest})
	expected := &pomonav1.Statement{}
	for sequence := range uint64(studyCount) {
		spend := &pomonav1.StudySpend{Study: fmt.Sprintf("%03d", sequence), CommittedUnits: 1 + sequence, RoundCount: 1}
		expected.Studies = append(expected.Studies, spend)
		charge := &statev1.ShardDecision{Sequence: sequence, CostUnits: []uint64{spend.CommittedUnits}}
		applyOperation(&statev1.Reserve{
			Id: &statev1.HoldID{Sequence: sequence}, CostUnits: charge.CostUnits, Study: spend.Study,
			PatientSet: patient.EncodeSet(patient.NewSet(0)), StoresDelta: true,
		})
		applyOperation(&statev1.Settle{FirstPosition: sequence, Decisions: []*statev1.ShardDecision{charge}})
	}

	environment := &shardQueryEnvironment{shard: shard}
	protocol := NewProtocol(environment, sharding.Layout{ShardCount: 1, DecisionGroupCount: 1})
	query := &statev1.GetBalance{TokenDigest: digest, IncludeStatement: true}
	statement := testutil.Must(protocol.ReadBalance(t.Context(), 0, query)).Statement
	if !proto.Equal(statement, expected) || environment.queryCount < 2 {
		t.Errorf("%d queries read the statement %v, expected %v", environment.queryCount, statement, expected)
	}
}
