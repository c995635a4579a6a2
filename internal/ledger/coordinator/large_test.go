package coordinator

import (
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
)

// makeSpacedSet has every stride-th of a shard's first 3.2 million slots, which takes 400 kB.
func makeSpacedSet(shard, stride uint32) *patient.Set {
	var indexes []patient.Index
	for slot := uint32(0); slot < 3_200_000; slot += stride {
		indexes = append(indexes, patient.MakeIndex(shard, slot))
	}
	return patient.NewSet(indexes...)
}

// The group restarts after every command, and the partial commands arrive twice.
func TestSetsLargerThanOneCommandAreAdmittedAndCommitted(t *testing.T) {
	store := statestore.MemoryStore{}
	var group *decision.Group
	applyCommand := func(operation proto.Message) *statev1.DecisionResult {
		var err error
		if group, err = decision.Open(0, store); err != nil {
			t.Fatal(err)
		}
		result := &statev1.DecisionResult{}
		if err := proto.Unmarshal(group.Apply(statestoretest.MarshalOperation(&statev1.DecisionCommand{}, operation)),
			result); err != nil ||
			result.Error != nil {
			t.Fatalf("%T failed: %v, %v", operation, err, result.Error)
		}
		group.Flush()
		return result
	}
	id, shards := &pomonav1.TransactionID{Key: "large"}, []uint32{0, 1, 2}
	subject := decision.MakeTransactionSubject(id)
	applyCommand(&statev1.OpenTransaction{Id: id, CostUnits: []uint64{5}, Shards: shards, TimeoutMs: 1000})

	var answers []*statev1.ShardPatients
	uncharged := patient.NewSet()
	for _, shard := range shards {
		answers = append(answers, &statev1.ShardPatients{Shard: shard, PatientSet: patient.EncodeSet(makeSpacedSet(shard, 5))})
		uncharged.Or(makeSpacedSet(shard, 10))
	}
	const admittedCount = 3 * 640_000
	admits := makeAdmitCommands(subject, answers, admittedCount, decision.ChunkSize)
	var staging Staging
	blob := staging.AddBlob(patient.EncodeSet(uncharged))
	if len(admits) != 2 || len(staging.Chunks) != 2 {
		t.Fatalf("there are %d admits and %d chunks, expected 2 of each", len(admits), len(staging.Chunks))
	}
	for _, command := range []*statev1.DecisionCommand{admits[0], admits[0], admits[1], admits[0], staging.Chunks[1], staging.Chunks[0], staging.Chunks[1]} {
		applyCommand(command)
	}
	outcome := applyCommand(&statev1.Commit{Subject: subject, StagedUnchargedPatientSet: blob}).Outcome
	if outcome.AdmittedCount != admittedCount || outcome.ChargedCount != admittedCount/2 {
		t.Errorf("outcome is %v, expected admitted_count %d and half of it charged", outcome, admittedCount)
	}
	for _, shard := range shards {
		queued, err := patient.DecodeSet(group.GetSettlement(shard, 0).Decisions[0].UnchargedPatientSet)
		if expected := makeSpacedSet(shard, 10); err != nil || !queued.Equals(expected) {
			t.Errorf("shard %d is sent other uncharged patients than its %d (error %v)", shard, expected.GetCardinality(), err)
		}
	}
}
