package versioned

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var commands = []proto.Message{&statev1.CatalogCommand{}, &statev1.ShardCommand{}, &statev1.DecisionCommand{}}

// echoMachine returns each command as its result.
type echoMachine struct{ statestore.StateMachine }

func (echoMachine) Apply(command []byte) []byte { return command }

func openMachine(store statestore.Store) (*Machine, error) {
	open := func(statestore.Store) (statestore.StateMachine, error) { return echoMachine{}, nil }
	return Open(store, open, &statev1.DecisionCommand{}, func(err error) { panic(err) })
}

// applyAtVersion returns what the inner state machine receives after a restart, or why the replica stops.
func applyAtVersion(version uint32, command []byte) (applied []byte, err error) {
	defer func() {
		if recovered := recover(); recovered != nil {
			err = recovered.(error)
		}
	}()
	store := statestore.MemoryStore{}
	machine := testutil.Must(openMachine(store))
	machine.Apply(marshalEntry(version))
	machine.Apply(marshalEntry(clusterversion.First)) // A delayed command must not lower the version.
	return testutil.Must(openMachine(store)).Apply(command), nil
}

func marshalEntry(version uint32) []byte {
	return statestore.Marshal(&statev1.VersionCommand{EnterVersion: version})
}

func marshalCommand(operation proto.Message) []byte {
	return statestoretest.MarshalOperation(&statev1.DecisionCommand{}, operation)
}

func addUnknownField[Message proto.Message](message Message) Message {
	message.ProtoReflect().SetUnknown(append(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	return message
}

func TestReplicaAppliesOnlyCommandsOfItsVersion(t *testing.T) {
	firstCommand := marshalCommand(&statev1.Abort{Reason: "timeout"})
	secondField := marshalCommand(&statev1.Abort{Actor: "operator/admin"})
	unknownCommand := statestore.Marshal(addUnknownField(&statev1.DecisionCommand{}))
	unknownField := marshalCommand(addUnknownField(&statev1.AdvanceClock{}))
	unknownInRequest := marshalCommand(addUnknownField(&statev1.PinModel{Version: 7}))
	unknownInValue := marshalCommand(&statev1.ReleaseModel{Timings: addUnknownField(&pomonav1.StageTimings{})})
	for name, testCase := range map[string]struct {
		version uint32
		// expected is nil if the replica must stop.
		command, expected []byte
	}{
		"old command":                          {2, firstCommand, firstCommand},
		"current field":                        {2, secondField, secondField},
		"field before its version":             {1, secondField, nil},
		"unknown command":                      {2, unknownCommand, nil},
		"unknown command at version 1":         {1, unknownCommand, nil},
		"unknown field":                        {2, unknownField, nil},
		"unknown field at version 1":           {1, unknownField, nil},
		"unknown nested field":                 {2, unknownInValue, nil},
		"request field that version 1 ignored": {1, unknownInRequest, marshalCommand(&statev1.PinModel{Version: 7})},
		"value field that version 1 stored":    {1, unknownInValue, unknownInValue},
		"unsupported version":                  {2, marshalEntry(clusterversion.Current + 1), nil},
	} {
		applied, err := applyAtVersion(testCase.version, testCase.command)
		if !bytes.Equal(applied, testCase.expected) || errors.Is(err, ErrUnsupported) != (testCase.expected == nil) {
			t.Errorf("%s: applied %x with error %v, expected %x", name, applied, err, testCase.expected)
		}
	}
}

func TestHasEnteredFollowsTheLog(t *testing.T) {
	store := statestore.MemoryStore{}
	machine := testutil.Must(openMachine(store))
	for _, version := range []uint32{clusterversion.First, 2, clusterversion.Third} {
		machine.Apply(marshalEntry(version))
		if !HasEntered(store, version) || HasEntered(store, version+1) {
			t.Errorf("HasEntered disagrees with a group at version %d", version)
		}
	}
}

type countingReader struct {
	statestore.Reader
	readCount int
}

func (reader *countingReader) Get(key []byte) ([]byte, bool) {
	reader.readCount++
	return reader.Reader.Get(key)
}

func TestVersionCacheReadsOnlyForVersionsThatAreNotEntered(t *testing.T) {
	store := statestore.MemoryStore{}
	machine, reader := testutil.Must(openMachine(store)), &countingReader{Reader: store}
	var cache VersionCache
	for version := clusterversion.First; version <= clusterversion.Current; version++ {
		machine.Apply(marshalEntry(version))
		reader.readCount = 0
		isEntered := cache.HasEntered(reader, version)
		if !isEntered || !cache.HasEntered(reader, version) || !cache.HasEntered(reader, clusterversion.First) ||
			cache.HasEntered(reader, version+1) || reader.readCount != 2 {
			t.Errorf("the cache disagrees with a group at version %d, or made %d reads, expected 2", version, reader.readCount)
		}
	}
}

func TestStateOfLaterVersionIsRefused(t *testing.T) {
	_, err := openMachine(statestore.MemoryStore{versionKey: {0, 0, 0, 99}})
	testutil.RequireErrorText(t, err, fmt.Sprint("the group is at version 99, and this binary has version ", clusterversion.Current))
}

func TestOnlyMaintenanceIsProposedAtFirstVersion(t *testing.T) {
	for _, testCase := range []struct {
		command, operation proto.Message
		expectedVersion    uint32
	}{
		{&statev1.DecisionCommand{}, &statev1.AdvanceClock{NowMs: 1}, 1},
		{&statev1.DecisionCommand{}, &statev1.Abort{}, 3},
		{&statev1.ShardCommand{}, &statev1.Settle{FloorSequence: 1}, 1},
		{&statev1.ShardCommand{}, &statev1.Reserve{}, 3},
		{&statev1.CatalogCommand{}, &statev1.UpdateNodes{RemovedNodeIds: []uint64{1}}, 1},
		{&statev1.CatalogCommand{}, &statev1.Placement{ClusterVersion: 2}, 2},
		{&statev1.CatalogCommand{}, &statev1.CreatePolicy{}, 3},
	} {
		encoded := statestoretest.MarshalOperation(testCase.command, testCase.operation)
		if version := testutil.Must(GetRequiredVersion(testCase.command, encoded)); version != testCase.expectedVersion {
			t.Errorf("%T requires version %d, expected %d", testCase.operation, version, testCase.expectedVersion)
		}
	}
}

var isRelease = flag.Bool("release", false, "add the current version's fields to released_fields.txt")

func TestWriteReleasedFields(t *testing.T) {
	if !*isRelease {
		t.Skip("-release is not set")
	}
	lines, versions := []byte(releasedFields), maps.Clone(getReleasedVersions())
	var addFields func(*Schema)
	addFields = func(schema *Schema) {
		for number, field := range schema.fields {
			if id := (fieldID{schema.name, protowire.Number(number)}); field.version != versions[id] {
				lines, versions[id] = fmt.Appendln(lines, field.version, schema.name, number), field.version
			}
			if field.message != nil {
				addFields(field.message)
			}
		}
	}
	for _, command := range commands {
		addFields(GetSchema(command))
	}
	testutil.RequireNoError(t, os.WriteFile("released_fields.txt", lines, 0o644))
}

func TestReleasedFieldsStayDefined(t *testing.T) {
	for id := range getReleasedVersions() {
		message := testutil.Must(protoregistry.GlobalFiles.FindDescriptorByName(id.message))
		if message.(protoreflect.MessageDescriptor).Fields().ByNumber(id.number) == nil {
			t.Errorf("%s has no field %d, which stored logs contain", id.message, id.number)
		}
	}
	for _, command := range commands {
		if command.ProtoReflect().Descriptor().Fields().ByNumber(enterVersionNumber) != nil {
			t.Errorf("%T uses field number %d of VersionCommand", command, enterVersionNumber)
		}
	}
}

var sampleCommand = marshalCommand(&statev1.Admit{
	Subject: &statev1.Subject{Kind: &statev1.Subject_Transaction{Transaction: &pomonav1.TransactionID{Key: "key"}}},
	Admitted: []*statev1.ShardPatients{
		{Shard: 1, PatientSet: make([]byte, 20)}, {Shard: 2, PatientSet: make([]byte, 20)},
	},
	Final: true,
})

func FuzzApply(f *testing.F) {
	f.Add(sampleCommand)
	f.Add(marshalEntry(2))
	f.Add(marshalCommand(addUnknownField(&statev1.PinModel{})))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := applyAtVersion(clusterversion.First, encoded); err != nil && !errors.Is(err, ErrUnsupported) {
			t.Fatal(err)
		}
		if version, err := GetRequiredVersion(&statev1.DecisionCommand{}, encoded); err == nil {
			if applied, err := applyAtVersion(version, encoded); err != nil || !bytes.Equal(applied, encoded) {
				t.Errorf("a command that may be proposed was applied as %x, with error %v", applied, err)
			}
		}
	})
}

func BenchmarkScanVersion(b *testing.B) {
	schema := GetSchema(&statev1.DecisionCommand{})
	b.ReportAllocs()
	for b.Loop() {
		testutil.Must(schema.ScanVersion(sampleCommand))
	}
}
