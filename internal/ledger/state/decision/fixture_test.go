package decision

import (
	"reflect"
	"strings"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
)

// reporter is the part of testing.T and rapid.T that the fixtures use.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func mustUnmarshal[Message proto.Message](t reporter, encoded []byte, message Message) Message {
	if err := proto.Unmarshal(encoded, message); err != nil {
		t.Fatalf("unmarshal %T: %v", message, err)
	}
	return message
}

// testGroup restarts the group before every command, so each test also checks
// that no state is lost by a checkpoint.
type testGroup struct {
	*Group
	t          reporter
	store      statestore.MemoryStore
	lastBlobID uint64
}

func newTestGroup(t reporter) *testGroup {
	group := &testGroup{t: t, store: statestore.MemoryStore{}}
	group.restart()
	return group
}

func (group *testGroup) restart() {
	if group.Group != nil {
		group.Flush()
	}
	var err error
	if group.Group, err = Open(0, group.store); err != nil {
		group.t.Fatalf("%v", err)
	}
}

func (group *testGroup) apply(operation proto.Message) *statev1.DecisionResult {
	group.restart()
	return mustUnmarshal(group.t, group.Apply(statestoretest.MarshalOperation(&statev1.DecisionCommand{}, operation)),
		&statev1.DecisionResult{})
}

func (group *testGroup) query(operation proto.Message) *statev1.DecisionResult {
	return mustUnmarshal(group.t, group.Query(statestoretest.MarshalOperation(&statev1.DecisionQuery{}, operation)),
		&statev1.DecisionResult{})
}

func (group *testGroup) mustApply(operation proto.Message) *statev1.DecisionResult {
	group.t.Helper()
	result := group.apply(operation)
	if result.Error != nil {
		group.t.Fatalf("%T was rejected: %v", operation, result.Error)
	}
	return result
}

// expectRejection also checks that the command changed nothing.
func (group *testGroup) expectRejection(operation proto.Message, expectedReason pomonav1.ErrorReason, expectedText string) {
	group.t.Helper()
	group.Flush()
	before := group.store.Clone()
	if rejection := group.apply(operation).Error; rejection.GetReason() != expectedReason ||
		!strings.Contains(rejection.GetMessage(), expectedText) {
		group.t.Fatalf("%T: error is %v, expected %v with %q", operation, rejection, expectedReason, expectedText)
	}
	if group.Flush(); !reflect.DeepEqual(group.store, before) {
		group.t.Fatalf("%T was rejected with %q, and changed the state", operation, expectedText)
	}
}

func (group *testGroup) expectState(named *statev1.Subject, expected pomonav1.OutcomeState) {
	group.t.Helper()
	if state := group.query(named).Outcome.GetState(); state != expected {
		group.t.Fatalf("%s is %v, expected %v", describeSubject(named), state, expected)
	}
}

func (group *testGroup) stage(value string) *statev1.Blob {
	group.lastBlobID++
	blob, commands := SplitBlob(group.lastBlobID, []byte(value))
	for _, command := range commands {
		group.mustApply(command.GetStageChunk())
	}
	return blob
}

func (group *testGroup) countStoredChunks() (chunkCount int) {
	group.store.Scan([]byte{chunkPrefix}, []byte{chunkPrefix + 1}, func(_, _ []byte) bool {
		chunkCount++
		return true
	})
	return chunkCount
}

func makeSet(indexes ...patient.Index) []byte { return patient.EncodeSet(patient.NewSet(indexes...)) }

func makeOpenTransaction(key string) (*statev1.OpenTransaction, *statev1.Subject) {
	id := &pomonav1.TransactionID{Key: key}
	return &statev1.OpenTransaction{
		Id:            id,
		RequestDigest: []byte("request"),
		CostUnits:     []uint64{10, 0},
		Shards:        []uint32{0, 1},
		TimeoutMs:     1000,
	}, MakeTransactionSubject(id)
}

// makeAdmit admits patients 1 and 2 of shard 0, and leaves shard 1 out.
func makeAdmit(named *statev1.Subject) *statev1.Admit {
	return &statev1.Admit{Subject: named, Admitted: []*statev1.ShardPatients{{PatientSet: makeSet(1, 2)}}, Final: true, NamedCount: 3}
}
