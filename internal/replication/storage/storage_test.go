package storage_test

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile/blockfiletest"
	"github.com/pomona-consortium/pomona/internal/replication/pebbledisk"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

func openDisk(t testing.TB, fileSystem vfs.FS, directory string) *pebbledisk.Disk {
	disk, err := pebbledisk.Open(fileSystem, directory, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := disk.Close(); err != nil {
			t.Error(err)
		}
	})
	return disk
}

// openEngine returns an engine that keeps values of 3 bytes or more in its value store.
func openEngine(disk storage.Disk) *storage.Engine {
	options := storage.DefaultOptions
	options.LargeValueBytes = 3
	return storage.OpenEngine(disk, blockfiletest.NewDirectory(), options)
}

func listPairs(reader statestore.Reader, start, end []byte, maxCount int) []string {
	var pairs []string
	reader.Scan(start, end, func(key, value []byte) bool {
		pairs = append(pairs, fmt.Sprintf("%x=%x", key, value))
		return len(pairs) < maxCount
	})
	return pairs
}

func TestBufferedStoreMatchesMemoryStore(t *testing.T) {
	engine := openEngine(openDisk(t, vfs.NewMem(), "data"))
	// The group's key prefix ends in 0xff bytes, and earlier checks leave their
	// data in the neighboring groups.
	group := storage.Group(0)
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		group--
		space := group.OpenKeySpace(engine.GetGroupDisk(group), 1)
		store, expected := storage.NewBufferedStore(engine, group, 1), statestore.MemoryStore{}
		var frozen statestore.MemoryStore
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				key, value := keys.Draw(t, "key"), keys.Draw(t, "value")
				if len(value)%2 == 0 {
					store.Set(key, value)
				} else {
					store.SetLazily(key, len(value), func() []byte { return value })
				}
				expected.Set(key, value)
			},
			"delete": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				store.Delete(key)
				expected.Delete(key)
			},
			"checkpoint": func(t *rapid.T) {
				if frozen == nil {
					store.Freeze()
					frozen = expected.Clone()
					return
				}
				store.WriteFrozen(nil)
				if actual, expected := listPairs(space, nil, nil, 100), listPairs(frozen, nil, nil, 100); !slices.Equal(actual, expected) {
					t.Fatalf("disk has %v, expected %v", actual, expected)
				}
				frozen = nil
			},
			"": func(t *rapid.T) {
				start, maxCount := keys.Draw(t, "start"), rapid.IntRange(1, 40).Draw(t, "maxCount")
				end := rapid.OneOf(keys, rapid.Just([]byte(nil))).Draw(t, "end")
				if actual, expected := listPairs(
					store,
					start,
					end,
					maxCount,
				), listPairs(
					expected,
					start,
					end,
					maxCount,
				); !slices.Equal(
					actual,
					expected,
				) {
					t.Fatalf("Scan visited %v, expected %v", actual, expected)
				}
				value, found := store.Get(start)
				if expectedValue, expectedFound := expected.Get(start); found != expectedFound || !slices.Equal(value, expectedValue) {
					t.Fatalf("Get returned %x, %t; expected %x, %t", value, found, expectedValue, expectedFound)
				}
			},
		})
	})
}

type recordingDisk struct {
	storage.Disk
	operations storage.Batch
}

func (disk *recordingDisk) WriteBulk(batch storage.Batch) {
	disk.operations = append(disk.operations, batch...)
}

func TestKeySetAndDeletedBetweenCheckpointsIsNotWritten(t *testing.T) {
	disk := &recordingDisk{Disk: openDisk(t, vfs.NewMem(), "data")}
	store := storage.NewBufferedStore(openEngine(disk), 1, 0)
	store.Set([]byte("key"), make([]byte, 1<<20))
	store.Delete([]byte("key"))
	if size := store.GetBufferedBytes(); size > 1000 {
		t.Errorf("%d bytes are buffered after the deletion", size)
	}
	store.Freeze()
	store.WriteFrozen(nil)
	if len(disk.operations) != 0 {
		t.Errorf("checkpoint wrote %d operations, expected none", len(disk.operations))
	}
}

func TestEmptySyncedWriteMakesEarlierWritesDurable(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	disk := openDisk(t, fileSystem, "data")
	disk.Write(storage.Batch{{Kind: storage.OperationSet, Key: []byte("key")}}, false)
	disk.Write(nil, true)
	if _, found := openDisk(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), "data").Get([]byte("key")); !found {
		t.Error("key is lost")
	}
}

// constantReader has the same value under every key.
type constantReader []byte

func (value constantReader) Get([]byte) ([]byte, bool) { return value, true }

func (value constantReader) Scan(start, _ []byte, visit func(key, value []byte) bool) {
	visit(start, value)
}

func FuzzReadRecords(f *testing.F) {
	f.Add([]byte{1, 0, 0})
	f.Add([]byte{5, 2, 1, 0, 1, 7, 0, 1})
	f.Fuzz(func(t *testing.T, value []byte) {
		group, reader := storage.Group(1), constantReader(value)
		for _, read := range []func(){
			func() { group.ReadCheckpoint(reader) },
			func() { storage.ReadVersion1Log(group, reader) },
		} {
			if err := storage.CatchFailure(read); err != nil && !strings.Contains(err.Error(), "of group 1 is corrupt") {
				t.Errorf("error is %v, expected it to name the group", err)
			}
		}
	})
}

func BenchmarkGetAbsentKey(b *testing.B) {
	disk := openDisk(b, vfs.Default, b.TempDir())
	makeKey := func(index int) []byte { return fmt.Appendf(nil, "%016x", uint64(index)*0x9e3779b97f4a7c15) }
	const batchCount, batchKeyCount = 40, 100_000
	for batchIndex := range batchCount {
		var batch storage.Batch
		for index := range batchKeyCount {
			batch = append(batch, storage.Operation{Key: makeKey(batchIndex*batchKeyCount + index), Value: make([]byte, 100)})
		}
		disk.Write(batch, true)
	}
	for index := batchCount * batchKeyCount; b.Loop(); index++ {
		if _, found := disk.Get(makeKey(index)); found {
			b.Fatalf("key %d is present", index)
		}
	}
}

func TestListGroupsIncludesStagedSnapshot(t *testing.T) {
	disk := openDisk(t, vfs.NewMem(), "data")
	engine := openEngine(disk)
	if err := engine.InitGroups(map[uint32][]uint64{2: {1}, 5: {1}}); err != nil {
		t.Fatal(err)
	}
	var batch storage.Batch
	for _, group := range []storage.Group{0, 3, 5, math.MaxUint32} {
		group.SetPairs(&batch, 1, []wire.Pair{{Key: []byte("a")}, {Key: []byte("b")}})
	}
	disk.Write(batch, true)
	if groupIDs, expected := engine.ListGroups(), []uint32{0, 2, 3, 5, math.MaxUint32}; !slices.Equal(groupIDs, expected) {
		t.Errorf("groups are %v, expected %v", groupIDs, expected)
	}
}
