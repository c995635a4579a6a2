package pebbledisk

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func openMemoryDisk(t testing.TB) *Disk {
	disk := testutil.Must(Open(vfs.NewMem(), "/", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }))
	t.Cleanup(func() { testutil.RequireNoError(t, disk.Close()) })
	return disk
}

func TestLookupSeesEveryWriteThatAnotherReaderHasSeen(t *testing.T) {
	disk, key := openMemoryDisk(t), []byte("key")
	var writtenCount atomic.Uint64
	var isFinished atomic.Bool
	checkLookup := func(minCount uint64) {
		if value, _ := disk.Get(key); binary.BigEndian.Uint64(value) < minCount {
			t.Errorf("Get returned write %d, expected %d or a later one", binary.BigEndian.Uint64(value), minCount)
		}
	}
	disk.Write(storage.Batch{{Kind: storage.OperationSet, Key: key, Value: make([]byte, 8)}}, false)
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for !isFinished.Load() {
				checkLookup(writtenCount.Load())
				disk.Scan(key, []byte("l"), func(_, value []byte) bool {
					checkLookup(binary.BigEndian.Uint64(value))
					return false
				})
			}
		})
	}
	for count := uint64(1); count <= 200; count++ {
		batch := storage.Batch{{Kind: storage.OperationSet, Key: key, Value: binary.BigEndian.AppendUint64(nil, count)}}
		if count%50 == 0 {
			batch = append(batch, storage.Operation{Kind: storage.OperationSet, Key: []byte("large"), Value: make([]byte, minIngestedBytes)})
		}
		disk.WriteBulk(batch)
		writtenCount.Store(count)
		checkLookup(count)
	}
	isFinished.Store(true)
	readers.Wait()
}

func TestLookupsInAnyOrderShareAnIteratorUntilItIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, random := openMemoryDisk(t), rand.New(rand.NewPCG(1, 2))
		// The even keys are in two tables and the memtable.
		for first := 0; first < 6; first += 2 {
			disk.FlushMemtable()
			var batch storage.Batch
			for number := first; number < 3000; number += 6 {
				batch = append(batch, storage.Operation{Kind: storage.OperationSet, Key: fmt.Appendf(nil, "k%04d", number), Value: fmt.Append(nil, number)})
			}
			disk.Write(batch, false)
		}
		for range 5000 {
			number := random.IntN(3000)
			if value, found := disk.Get(fmt.Appendf(nil, "k%04d", number)); found != (number%2 == 0) || found && string(value) != fmt.Sprint(number) {
				t.Fatalf("key %d has value %q and found %v, expected only an even key to have its number", number, value, found)
			}
		}
		countIdle := func() int {
			disk.iterators.mutex.Lock()
			defer disk.iterators.mutex.Unlock()
			return len(disk.iterators.idleBySpan)
		}
		earlyCount := countIdle()
		time.Sleep(maxIteratorAge)
		if synctest.Wait(); earlyCount != 1 || countIdle() != 0 {
			t.Errorf("%d iterators were idle, and %d after maxIteratorAge, expected 1 and 0", earlyCount, countIdle())
		}
	})
}

// BenchmarkMissingKey searches overlapping tables for a key that none has.
func BenchmarkMissingKey(b *testing.B) {
	disk, random := openMemoryDisk(b), rand.New(rand.NewPCG(1, 2))
	drawKey := func() []byte { return binary.BigEndian.AppendUint64([]byte("k"), random.Uint64()) }
	for range 3 {
		batch := make(storage.Batch, 60_000)
		for index := range batch {
			batch[index] = storage.Operation{Kind: storage.OperationSet, Key: drawKey(), Value: make([]byte, 8)}
		}
		disk.WriteBulk(batch)
	}
	for name, get := range map[string]func([]byte) ([]byte, bool){"reused": disk.Get, "opened": disk.reader.Get} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				get(drawKey())
			}
		})
	}
}
