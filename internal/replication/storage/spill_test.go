package storage_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile/blockfiletest"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

func TestSpillKeepsLaterWritesAndWritesEachValueOnce(t *testing.T) {
	const valueBytes = 64 << 10
	engine := storage.OpenEngine(openDisk(t, vfs.NewMem(), "data"), blockfiletest.NewDirectory(), storage.DefaultOptions)
	store := storage.NewBufferedStore(engine, 1, 0)
	for key := range byte(3) {
		store.Set([]byte{key}, bytes.Repeat([]byte{key}, valueBytes))
	}
	store.StartSpill()
	store.Set([]byte{1}, bytes.Repeat([]byte{9}, valueBytes))
	store.Delete([]byte{2})
	expectedPairs := listPairs(store, nil, nil, 10)
	checkStore := func(stage string, expectedMemoryCount, expectedDiskCount int) {
		t.Helper()
		memoryCount, diskCount := int(store.GetSpillableBytes()/valueBytes), int(engine.GetValueBytes()/valueBytes)
		if memoryCount != expectedMemoryCount || diskCount != expectedDiskCount {
			t.Errorf("after %s, %d values are in memory and %d on disk, expected %d and %d",
				stage, memoryCount, diskCount, expectedMemoryCount, expectedDiskCount)
		}
		if !slices.Equal(listPairs(store, nil, nil, 10), expectedPairs) {
			t.Errorf("%s changed the pairs", stage)
		}
	}
	store.WriteSpill()
	store.FinishSpill()
	checkStore("the spill", 1, 1)
	store.Freeze()
	store.WriteFrozen(nil)
	checkStore("the checkpoint", 0, 2)

	store.Set([]byte{3}, make([]byte, valueBytes))
	store.StartSpill()
	store.WriteSpill()
	store.Close()
	store = storage.NewBufferedStore(engine, 1, 0)
	checkStore("an unfinished spill", 0, 2)
}
