package valuestore

import (
	"bytes"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestShrinkReturnsOnlyTheSpaceThatRecentPeriodsDidNotNeed(t *testing.T) {
	const valueBytes, valueCount = 1 << 20, 160
	directory := t.TempDir()
	store := testutil.Must(Open(blockfile.Open(vfs.Default, directory)))
	defer store.Close()
	makeValue := func(index int) []byte { return bytes.Repeat([]byte{byte(index + 1)}, valueBytes) }
	writeValues := func(count int) []Reference {
		var values [][]byte
		for index := range count {
			values = append(values, makeValue(index))
		}
		return testutil.Must(store.Write(values))
	}
	checkValue := func(reference Reference, index int) {
		if value, err := store.Read(reference); !bytes.Equal(value, makeValue(index)) {
			t.Errorf("value %d reads wrongly, with error %v", index, err)
		}
	}
	shrinkAndCheck := func(stage string, minCount, maxCount int64) (sizeCount int64) {
		t.Helper()
		testutil.RequireNoError(t, store.Shrink(func() {}))
		var status syscall.Stat_t
		testutil.RequireNoError(t, syscall.Stat(filepath.Join(directory, FileName), &status))
		if count := status.Blocks * 512 / valueBytes; count < minCount || count > maxCount {
			t.Errorf("%s, the file takes %d MiB, expected %d to %d", stage, count, minCount, maxCount)
		}
		return status.Size / valueBytes
	}

	references := writeValues(valueCount)
	store.Release(references[1 : valueCount-1]...)
	shrinkAndCheck("in the period of the peak", valueCount, 2*valueCount)
	shrinkAndCheck("one period later", valueCount, 2*valueCount)
	shrinkAndCheck("two periods later", 32, 36)
	// A steady load stays below the limit, and so writes into no hole.
	for range 5 {
		store.Release(writeValues(16)...)
	}
	shrinkAndCheck("under a steady load", 32, 36)
	checkValue(references[valueCount-1], valueCount-1)
	store.Release(references[valueCount-1])
	if sizeCount := shrinkAndCheck("without the last value", 32, 36); sizeCount > 36 {
		t.Errorf("the file's size is %d MiB, expected at most 36", sizeCount)
	}

	var shrinking sync.WaitGroup
	shrinking.Go(func() {
		for range 1000 {
			if err := store.Shrink(func() {}); err != nil {
				t.Error(err)
			}
		}
	})
	for range 2 {
		regrown := writeValues(70)
		for index, reference := range regrown {
			checkValue(reference, index)
		}
		store.Release(regrown...)
	}
	shrinking.Wait()
	checkValue(references[0], 0)
}
