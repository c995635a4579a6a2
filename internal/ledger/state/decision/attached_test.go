package decision

import (
	"bytes"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func makeCreationWithChunks(weights []byte) *statev1.DecisionCommand {
	blob, chunks := SplitBlob(7, weights)
	create := &statev1.CreateStudy{Name: testStudy, RoundCount: 1, RetainedVersionCount: 1, InitialWeights: blob}
	command := &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_CreateStudy{CreateStudy: create}}
	for _, chunk := range chunks {
		command.AttachedChunks = append(command.AttachedChunks, chunk.GetStageChunk())
	}
	return command
}

func TestAttachedChunksEqualSeparateCommands(t *testing.T) {
	command := makeCreationWithChunks(bytes.Repeat([]byte("0123456"), ChunkSize/3))
	attached, separate := newTestGroup(t), newTestGroup(t)
	for range 2 {
		attached.Apply(protocodec.MustMarshal(command))
	}
	for _, chunk := range command.AttachedChunks {
		separate.mustApply(chunk)
	}
	separate.mustApply(command.GetCreateStudy())
	attached.Flush()
	separate.Flush()
	if !reflect.DeepEqual(attached.store, separate.store) {
		t.Errorf("state with attached chunks has %d chunks, and differs from that of separate commands with %d",
			attached.countStoredChunks(), separate.countStoredChunks())
	}
}

func TestInvalidAttachedChunkRejectsItsCommand(t *testing.T) {
	command := makeCreationWithChunks([]byte("weights"))
	command.AttachedChunks[0].Data = []byte("short")
	result := mustUnmarshal(t, newTestGroup(t).Apply(protocodec.MustMarshal(command)), &statev1.DecisionResult{})
	if result.Error.GetReason() != apierror.InvalidArgument {
		t.Errorf("error is %v, expected reason InvalidArgument", result.Error)
	}
}

func FuzzSplitAttachedChunks(f *testing.F) {
	encoded := protocodec.MustMarshal(makeCreationWithChunks([]byte("weights")))
	f.Add(encoded)
	f.Add(bytes.Repeat(encoded, 3))
	f.Add(encoded[:len(encoded)-1])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var expected, actual statev1.DecisionCommand
		expectedErr := proto.Unmarshal(encoded, &expected)
		chunks, encodedOperation, err := splitAttachedChunks(encoded)
		if err == nil {
			err = proto.Unmarshal(encodedOperation, &actual)
		}
		actual.AttachedChunks = chunks
		if (err == nil) != (expectedErr == nil) || err == nil && !proto.Equal(&actual, &expected) {
			t.Errorf("command is %v with error %v, expected %v with error %v", &actual, err, &expected, expectedErr)
		}
	})
}

// lastValueStore records the slice that the latest Set was given.
type lastValueStore struct {
	statestore.MemoryStore
	lastValue []byte
}

func (store *lastValueStore) Set(key, value []byte) {
	store.lastValue = value
	store.MemoryStore.Set(key, value)
}

// A copy would be written to disk a second time.
func TestStagedChunkAliasesItsCommand(t *testing.T) {
	store := &lastValueStore{MemoryStore: statestore.MemoryStore{}}
	_, chunks := SplitBlob(7, make([]byte, ChunkSize))
	encoded := protocodec.MustMarshal(chunks[0])
	testutil.Must(Open(0, store)).Apply(encoded)
	if len(store.lastValue) != ChunkSize || &store.lastValue[0] != &encoded[len(encoded)-ChunkSize] {
		t.Errorf("the stored value of %d bytes is a copy, expected the last %d bytes of the command", len(store.lastValue), ChunkSize)
	}
}
