package blobstore

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/testutil"
)

func encodeValue(value []byte) (Hash, []byte) {
	var batch Batch
	hash := Hash(getHash(batch.AddBlob(value)))
	return hash, batch.encodeRecords()
}

func TestReferencedValuesSurviveCollectionsAndPowerLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fileSystem := vfs.NewCrashableMem()
		values := testutil.Must(openValueFile(fileSystem, ""))
		var expectedRecords []record
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				value := bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, rapid.IntRange(1, 8*sectorBytes).Draw(t, "length"))
				hash, encoded := encodeValue(value)
				testutil.RequireNoError(t, values.writeRecords(encoded))
				expectedRecords = append(expectedRecords, record{hash, value})
			},
			"collect": func(t *rapid.T) {
				expectedRecords = rapid.Permutation(expectedRecords).Draw(t, "order")[:len(expectedRecords)/2]
				isReferenced := map[Hash]bool{}
				for _, expected := range expectedRecords {
					isReferenced[expected.hash] = true
				}
				values.deleteUnreferenced(isReferenced, time.Now().Add(time.Hour))
			},
			"power_loss": func(*rapid.T) {
				fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
				values = testutil.Must(openValueFile(fileSystem, ""))
			},
			"": func(t *rapid.T) {
				for _, expected := range expectedRecords {
					if value, err := values.readValue(expected.hash); !bytes.Equal(value, expected.value) {
						t.Fatalf("value is %x, %v; expected %x", value, err, expected.value)
					}
				}
			},
		})
	})
}

func TestWriteReusesDeletedExtentButNotPendingOne(t *testing.T) {
	values := testutil.Must(openValueFile(vfs.NewMem(), ""))
	_, encoded := encodeValue([]byte("unreferenced"))
	testutil.RequireNoError(t, values.writeRecords(encoded))
	values.allocateExtent(sectorBytes)
	values.deleteUnreferenced(nil, time.Now().Add(time.Hour))
	for _, expectedOffset := range []int{0, 2 * sectorBytes} {
		if allocated := values.allocateExtent(sectorBytes); allocated.offset != expectedOffset {
			t.Errorf("offset is %d, expected %d", allocated.offset, expectedOffset)
		}
	}
}

func TestConcurrentWritesShareALaterSync(t *testing.T) {
	const writerCount = 100
	var startedCount, finishedCount atomic.Int64
	syncer := groupSyncer{syncFile: func() error {
		startedCount.Add(1)
		time.Sleep(20 * time.Millisecond)
		finishedCount.Add(1)
		return nil
	}}
	var running sync.WaitGroup
	for range writerCount {
		running.Go(func() {
			earlierCount := startedCount.Load()
			if err := syncer.waitForSync(); err != nil || finishedCount.Load() <= earlierCount {
				t.Errorf("waitForSync returned %v; expected nil, after sync %d", err, earlierCount+1)
			}
		})
	}
	running.Wait()
	if syncCount := finishedCount.Load(); syncCount > writerCount/2 {
		t.Errorf("%d writers made %d syncs, expected at most half as many", writerCount, syncCount)
	}
}

func TestSyncErrorIsPermanent(t *testing.T) {
	syncErr := errors.New("input/output error")
	syncer := groupSyncer{syncFile: func() error { return syncErr }}
	for range 2 {
		testutil.RequireErrorText(t, syncer.waitForSync(), "input/output error")
		syncErr = nil
	}
}

func FuzzWriteRecords(f *testing.F) {
	_, encoded := encodeValue([]byte("value"))
	f.Add(encoded)
	f.Add(encoded[:sectorBytes-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		values := testutil.Must(openValueFile(vfs.NewMem(), ""))
		if values.writeRecords(data) == nil && len(data)%sectorBytes != 0 {
			t.Errorf("%d bytes were written, expected a multiple of %d", len(data), sectorBytes)
		}
		for hash := range values.index {
			_, err := values.readValue(hash)
			testutil.RequireNoError(t, err)
		}
	})
}
