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
