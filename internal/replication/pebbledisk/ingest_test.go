package pebbledisk

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

func TestBulkWriteSurvivesPowerLoss(t *testing.T) {
	openDisk := func(fileSystem vfs.FS) *Disk {
		disk, err := Open(fileSystem, "/", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = disk.Close() })
		return disk
	}
	set := func(key string, value []byte) storage.Operation {
		return storage.Operation{Kind: storage.OperationSet, Key: []byte(key), Value: value}
	}
	for _, valueSize := range []int{10, minIngestedBytes} {
		fileSystem, value := vfs.NewCrashableMem(), bytes.Repeat([]byte{7}, valueSize)
		disk := openDisk(fileSystem)
		disk.Write(storage.Batch{set("a", nil), set("log1", nil), set("log2", nil), set("state1", nil), set("state2", nil)}, false)
		disk.WriteBulk(storage.Batch{
			set("state2", value),
			{Kind: storage.OperationDelete, Key: []byte("log1")},
			{Kind: storage.OperationDelete, Key: []byte("state1")},
			set("checkpoint", nil),
		})
		crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{})
		leftover, err := crashed.Create("/"+ingestFilePrefix+"9", vfs.WriteCategoryUnspecified)
		if err != nil || leftover.Close() != nil {
			t.Fatal(err)
		}
		for _, current := range []*Disk{disk, openDisk(crashed)} {
			var keys []string
			current.Scan(nil, nil, func(key, _ []byte) bool {
				keys = append(keys, string(key))
				return true
			})
			stored, _ := current.Get([]byte("state2"))
			if expected := []string{"a", "checkpoint", "log2", "state2"}; !slices.Equal(keys, expected) || !bytes.Equal(stored, value) {
				t.Errorf("keys are %q with a value of %d bytes, expected %q and %d", keys, len(stored), expected, valueSize)
			}
		}
		if _, err := crashed.Stat("/" + ingestFilePrefix + "9"); err == nil {
			t.Error("a table that was not ingested remains")
		}
	}
}

func TestTablesDoNotCrossSpans(t *testing.T) {
	disk, err := Open(vfs.NewMem(), "/", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	pairs := []wire.Pair{
		{Key: []byte("b1"), Value: make([]byte, minIngestedBytes)},
		{Key: []byte("b2")},
		{Key: []byte("p1")},
		{Key: []byte{0xff}},
	}
	var ingested, flushed storage.Batch
	storage.Group(1).SetPairs(&ingested, 0, pairs)
	storage.Group(2).SetPairs(&flushed, 0, pairs)
	for group := range byte(2) {
		flushed = append(flushed, storage.Operation{Key: []byte{'v', 0, 0, 0, group, 0, 'b'}})
	}
	disk.WriteBulk(ingested)
	disk.Write(flushed, true)
	flushError := disk.database.Flush()
	levels, err := disk.database.SSTables()
	if tableCount := len(slices.Concat(levels...)); flushError != nil || err != nil || tableCount != 8 {
		t.Errorf("the store has %d tables, with errors %v and %v, expected one for each of 8 spans", tableCount, flushError, err)
	}
}
