package storage_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
	"github.com/pomona-consortium/pomona/internal/replication/blockfile/blockfiletest"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// slowDirectory has files whose reads take a second.
type slowDirectory struct{ blockfile.Directory }

func (directory slowDirectory) OpenFile(name string) (blockfile.File, error) {
	file, err := directory.Directory.OpenFile(name)
	return slowFile{file}, err
}

type slowFile struct{ blockfile.File }

func (file slowFile) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(time.Second)
	return file.File.ReadAt(buffer, offset)
}

func TestScanOverlapsItsReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := storage.OpenEngine(openDisk(t, vfs.NewMem(), "data"), slowDirectory{blockfiletest.NewDirectory()}, storage.DefaultOptions)
		store := storage.NewBufferedStore(engine, 1, 0)
		for key := range byte(16) {
			store.Set([]byte{key}, slices.Repeat([]byte{key}, storage.DefaultOptions.LargeValueBytes))
		}
		expected := listPairs(store, nil, nil, 100)
		store.Freeze()
		store.WriteFrozen(nil)
		startTime := time.Now()
		if pairs := listPairs(store, nil, nil, 100); !slices.Equal(pairs, expected) || time.Since(startTime) != 3*time.Second {
			t.Errorf("the scan returned %d pairs in %v of simulated time, expected the 16 stored ones in 3s", len(pairs), time.Since(startTime))
		}
	})
}
