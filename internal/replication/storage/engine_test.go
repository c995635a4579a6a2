package storage_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile/blockfiletest"
	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

func TestValueOfLargeCommandIsWrittenOnceAndOutlivesItsEntry(t *testing.T) {
	disk, files := openDisk(t, vfs.NewMem(), "data"), blockfiletest.NewDirectory()
	engine := storage.OpenEngine(disk, files, storage.DefaultOptions)
	const valueBytes = 64 << 10
	key, value := []byte("key"), bytes.Repeat([]byte{7}, valueBytes)
	command := slices.Concat(make([]byte, valueBytes), value)
	checkValueBytes := func(stage string, expected int64) {
		t.Helper()
		if actual := engine.GetValueBytes(); actual != expected {
			t.Errorf("%s, the value store holds %d bytes, expected %d", stage, actual, expected)
		}
	}
	engine.WriteLog(raftlog.Record{GroupID: 1, State: raftlog.State{LastIndex: 1}, Entries: []*raftpb.Entry{{Data: command}}})
	reference, _ := engine.Log.FindSeparateData(1, 1)
	store := storage.NewBufferedStore(engine, 1, 0)
	store.SetEntry(command, reference)
	store.Set(key, value)
	store.Freeze()
	store.WriteFrozen(nil)
	checkValueBytes("after the checkpoint", 2*valueBytes)
	engine.WriteLog(raftlog.Record{GroupID: 1, State: raftlog.State{Previous: wire.Position{Index: 1}, LastIndex: 1}})
	checkValueBytes("after the truncation", valueBytes)

	engine = storage.OpenEngine(disk, files, storage.DefaultOptions)
	snapshot := storage.NewBufferedStore(engine, 1, 0).OpenSnapshot()
	engine.DeleteGroup(1)
	checkValueBytes("while a snapshot is open", valueBytes)
	if stored, _ := snapshot.Get(key); !bytes.Equal(stored, value) {
		t.Errorf("the snapshot has %d wrong bytes", len(stored))
	}
	snapshot.Close()
	checkValueBytes("after the deletion", 0)
}

func writeVersion1Log(disk storage.Disk, groupID uint32, indexes ...uint64) {
	makeKey := func(tag byte) []byte { return binary.BigEndian.AppendUint32([]byte{tag}, groupID) }
	batch := storage.Batch{{Key: makeKey('h'), Value: wire.AppendIntegers(nil, 3, 2, 1)}}
	for _, index := range indexes {
		entry := &raftpb.Entry{Term: new(uint64(3)), Data: make([]byte, index*40<<10)}
		batch = append(batch, storage.Operation{
			Key: binary.BigEndian.AppendUint64(makeKey('l'), index), Value: wire.AppendEntry(nil, entry),
		})
	}
	disk.Write(batch, true)
}

func TestMigrationSurvivesPowerLossAtEachSync(t *testing.T) {
	fileSystem, files, random := vfs.NewCrashableMem(), blockfiletest.NewDirectory(), rand.New(rand.NewPCG(1, 0))
	disk := openDisk(t, fileSystem, "data")
	writeVersion1Log(disk, 0, 1, 2)
	writeVersion1Log(disk, 1, 1, 2)
	files.BeforeSync = func() {
		image, _ := files.DrawCrashImage(random)
		crashed := openDisk(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), "data")
		engine := storage.OpenEngine(crashed, image, storage.DefaultOptions)
		for group := range storage.Group(2) {
			state, entries := engine.LoadLog(group, wire.Position{})
			if state.HardState != (raftlog.HardState{Term: 3, Vote: 2, CommitIndex: 1}) ||
				len(entries) != 2 || len(entries[0].Data) != 40<<10 || len(entries[1].Data) != 80<<10 {
				t.Errorf("group %d has the state %+v and %d entries", group, state, len(entries))
			}
		}
		if pairs := listPairs(crashed, nil, nil, 1); len(pairs) > 0 {
			t.Errorf("the record %.20s remains", pairs[0])
		}
	}
	storage.OpenEngine(disk, files, storage.DefaultOptions)
	files.BeforeSync()
}

func TestUnknownFormatAndGapInLogAreReported(t *testing.T) {
	disk := openDisk(t, vfs.NewMem(), "data")
	disk.Write(storage.Batch{{Key: []byte("o"), Value: []byte{99}}}, true)
	writeVersion1Log(disk, 1, 1, 3)
	for expected, err := range map[string]error{
		"format version is 99": storage.ClaimDisk(disk, "test", 1),
		"entry 2 is missing":   storage.CatchFailure(func() { openEngine(disk) }),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestOnlyBackgroundWritesPause(t *testing.T) {
	options, pauseCount := storage.DefaultOptions, 0
	options.Sleep = func(time.Duration) { pauseCount++ }
	engine := storage.OpenEngine(openDisk(t, vfs.NewMem(), "data"), blockfiletest.NewDirectory(), options)
	checkPauseCount := func(operation string, expected int) {
		t.Helper()
		if pauseCount != expected {
			t.Errorf("%s paused %d times, expected %d", operation, pauseCount, expected)
		}
		pauseCount = 0
	}
	value := make([]byte, 1<<20)
	engine.WriteLog(raftlog.Record{GroupID: 1, State: raftlog.State{LastIndex: 2}, Entries: []*raftpb.Entry{{Data: value}, {Data: value}}})
	checkPauseCount("a log write", 0)
	engine.PrepareSpare()
	checkPauseCount("a spare segment of 8 MiB", 7)
	store := storage.NewBufferedStore(engine, 1, 0)
	for key := range byte(40) {
		store.Set([]byte{key}, value)
	}
	store.Freeze()
	store.WriteFrozen(nil)
	checkPauseCount("a checkpoint of 40 MiB", 32)
}
