package storage_test

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile/blockfiletest"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

func TestSnapshotKeepsOnlyTheValuesThatItOpenedWith(t *testing.T) {
	const valueBytes = 64 << 10
	engine := storage.OpenEngine(openDisk(t, vfs.NewMem(), "data"), blockfiletest.NewDirectory(), storage.DefaultOptions)
	store, key := storage.NewBufferedStore(engine, 1, 0), []byte("model")
	var latest byte
	replaceValue := func(count int) {
		for range count {
			latest++
			store.Set(key, bytes.Repeat([]byte{latest}, valueBytes))
			store.Freeze()
			store.WriteFrozen(nil)
		}
	}
	replaceValue(1)
	// Two snapshots are always open, as with a backup that overlaps the archive's.
	previous, previousValue := store.OpenSnapshot(), latest
	for range 4 {
		replaceValue(5)
		next, nextValue := store.OpenSnapshot(), latest
		replaceValue(5)
		if valueCount := engine.GetValueBytes() / valueBytes; valueCount != 3 {
			t.Errorf("the value store holds %d values, expected the latest and one for each snapshot", valueCount)
		}
		if value, _ := previous.Get(key); !bytes.Equal(value, bytes.Repeat([]byte{previousValue}, valueBytes)) {
			t.Errorf("the snapshot of value %d reads another", previousValue)
		}
		previous.Close()
		previous, previousValue = next, nextValue
	}
	if previous.Close(); engine.GetValueBytes() != valueBytes {
		t.Errorf("the value store holds %d bytes without a snapshot, expected %d", engine.GetValueBytes(), valueBytes)
	}
}

// A scan can still reach the references that existed at its start, so their blocks must not be reused before it ends.
func TestScanPinsTheValuesThatAreReplacedDuringIt(t *testing.T) {
	const valueBytes = 64 << 10
	engine := storage.OpenEngine(openDisk(t, vfs.NewMem(), "data"), blockfiletest.NewDirectory(), storage.DefaultOptions)
	store := storage.NewBufferedStore(engine, 1, 0)
	writeValue := func(key string, fillByte byte) {
		store.Set([]byte(key), bytes.Repeat([]byte{fillByte}, valueBytes))
		store.Freeze()
		store.WriteFrozen(nil)
	}
	writeValue("a", 1)
	writeValue("b", 1)
	visitCount := 0
	// A second store of the key space has no buffered writes, so its scan reads only the disk.
	storage.NewBufferedStore(engine, 1, 0).Scan([]byte("a"), []byte("c"), func(key, value []byte) bool {
		if !bytes.Equal(value, bytes.Repeat([]byte{1}, valueBytes)) {
			t.Errorf("key %q has a value that starts with %x, expected the value at the start of the scan", key, value[:1])
		}
		if visitCount++; visitCount == 1 {
			writeValue("b", 2)
			writeValue("b", 3)
			if valueCount := engine.GetValueBytes() / valueBytes; valueCount < 3 {
				t.Fatalf("the value store holds %d values during the scan, expected at least 2 current ones and 1 pinned", valueCount)
			}
		}
		return true
	})
	if valueCount := engine.GetValueBytes() / valueBytes; visitCount != 2 || valueCount != 2 {
		t.Errorf("visitCount is %d and valueCount is %d after the scan, expected 2 and 2", visitCount, valueCount)
	}
}
