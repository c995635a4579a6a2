package pebbledisk

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestOpenRefusesDamageBeforeTheManifestsLastRecord(t *testing.T) {
	fileSystem := vfs.NewMem()
	openDisk := func() (*Disk, error) {
		return Open(fileSystem, "data", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	}
	disk := testutil.Must(openDisk())
	path := testutil.Must(pebble.Peek("data", fileSystem)).ManifestFilename
	var lastRecordOffset int
	for _, key := range []string{"first", "second"} {
		lastRecordOffset = len(testutil.Must(readFile(fileSystem, path)))
		disk.Write(storage.Batch{{Kind: storage.OperationSet, Key: []byte(key), Value: []byte("value")}}, true)
		disk.FlushMemtable()
	}
	testutil.RequireNoError(t, disk.Close())
	intact := testutil.Must(readFile(fileSystem, path))
	writeManifest := func(data []byte) {
		file := testutil.Must(fileSystem.Create(path, vfs.WriteCategoryUnspecified))
		testutil.Must(file.Write(bytes.Clone(data)))
		testutil.RequireNoError(t, file.Close())
	}
	for offset := range len(intact) + 1 {
		for _, tail := range [][]byte{nil, make([]byte, 100)} {
			writeManifest(append(intact[:offset:offset], tail...))
			if err := checkManifest(fileSystem, "data"); err != nil {
				t.Fatalf("error is %v for a tail that is torn at byte %d, expected nil", err, offset)
			}
		}
	}
	for offset := range lastRecordOffset {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 1
		writeManifest(damaged)
		if _, err := openDisk(); !errors.Is(err, storage.ErrCorrupt) {
			t.Fatalf("error is %v with a bit of byte %d inverted, expected %v", err, offset, storage.ErrCorrupt)
		}
	}
}

// Pebble keeps the write-ahead log of a flush for reuse, and can replay it, unless a start has flushed it.
func TestOpenRefusesDamageToTheManifestsLastRecord(t *testing.T) {
	for _, isFlushedByStart := range []bool{false, true} {
		fileSystem := vfs.NewMem()
		openDisk := func() (*Disk, error) {
			return Open(fileSystem, "data", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
		}
		disk := testutil.Must(openDisk())
		for _, key := range []string{"first", "second"} {
			disk.Write(storage.Batch{{Kind: storage.OperationSet, Key: []byte(key), Value: []byte("value")}}, true)
			if isFlushedByStart {
				testutil.RequireNoError(t, disk.Close())
				disk = testutil.Must(openDisk())
			} else {
				disk.FlushMemtable()
			}
		}
		testutil.RequireNoError(t, disk.Close())
		path := testutil.Must(pebble.Peek("data", fileSystem)).ManifestFilename
		damaged := testutil.Must(readFile(fileSystem, path))
		damaged[len(damaged)-1] ^= 1
		file := testutil.Must(fileSystem.Create(path, vfs.WriteCategoryUnspecified))
		testutil.Must(file.Write(damaged))
		testutil.RequireNoError(t, file.Close())
		disk, err := openDisk()
		if errors.Is(err, storage.ErrCorrupt) != isFlushedByStart {
			t.Errorf("error is %v, expected %v: %t", err, storage.ErrCorrupt, isFlushedByStart)
		}
		if err == nil {
			_, closer, err := disk.database.Get([]byte("second"))
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, errors.Join(closer.Close(), disk.Close()))
		}
	}
}

// This test shows an open bug, and is expected to fail: Pebble rewrites a damaged manifest, and deletes the tables that it has lost.
func TestOpenRefusesDamageThatAnEarlierReleaseHasOpened(t *testing.T) {
	fileSystem := vfs.NewMem()
	openDisk := func() (*Disk, error) {
		return Open(fileSystem, "data", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	}
	disk := testutil.Must(openDisk())
	disk.Write(storage.Batch{{Kind: storage.OperationSet, Key: []byte("key"), Value: []byte("value")}}, true)
	testutil.RequireNoError(t, disk.Close())
	// This start flushes the key to a table.
	disk = testutil.Must(openDisk())
	options := &pebble.Options{FS: fileSystem, Comparer: disk.options.Comparer, Logger: disk.options.Logger}
	testutil.RequireNoError(t, disk.Close())
	path := testutil.Must(pebble.Peek("data", fileSystem)).ManifestFilename
	damaged := testutil.Must(readFile(fileSystem, path))
	damaged[len(damaged)-1] ^= 1
	file := testutil.Must(fileSystem.Create(path, vfs.WriteCategoryUnspecified))
	testutil.Must(file.Write(damaged))
	testutil.RequireNoError(t, file.Close())
	// An earlier release opened the store without checkManifest.
	testutil.RequireNoError(t, testutil.Must(pebble.Open("data", options)).Close())

	disk, err := openDisk()
	if err == nil {
		_, _, err = disk.database.Get([]byte("key"))
		defer disk.Close()
	}
	testutil.ExpectFailure(t, errors.Is(err, pebble.ErrNotFound), "the error is %v, expected %v", err, storage.ErrCorrupt)
}
