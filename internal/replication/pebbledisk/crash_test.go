package pebbledisk

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// checkpointSizes takes every path: the write-ahead log with a separated value, an
// ingestion that overlaps the memtable, and one that does not.
var checkpointSizes = []int{8 << 10, minIngestedBytes, minIngestedBytes, 10}

func makeStateValue(index int) []byte {
	return bytes.Repeat([]byte{byte(index)}, checkpointSizes[index-1])
}

// writeCheckpoint appends an unsynced entry, and then checkpoints and truncates it.
func writeCheckpoint(disk *Disk, group string, index int) {
	makeKey := func(tag string, index int) []byte { return fmt.Append(nil, tag, group, index) }
	disk.Write(storage.Batch{{Key: makeKey("h", 0), Value: []byte{byte(index)}}, {Key: makeKey("l", index)}}, false)
	disk.WriteBulk(storage.Batch{
		{Key: makeKey("c", 0), Value: []byte{byte(index)}},
		{Key: makeKey("s", index), Value: makeStateValue(index)},
		{Kind: storage.OperationDelete, Key: makeKey("s", index-1)},
		{Kind: storage.OperationDelete, Key: makeKey("l", index)},
	})
}

func checkCheckpoint(t *testing.T, disk *Disk, group string, acknowledgedIndex int) {
	readIndex := func(tag string) int {
		value, _ := disk.Get([]byte(tag + group + "0"))
		return int(append(value, 0)[0])
	}
	checkpointIndex, lastIndex := readIndex("c"), readIndex("h")
	if checkpointIndex < acknowledgedIndex || lastIndex < checkpointIndex {
		t.Errorf("checkpoint index is %d, expected from %d to %d", checkpointIndex, acknowledgedIndex, lastIndex)
	}
	for index := 1; index <= len(checkpointSizes); index++ {
		value, hasState := disk.Get(fmt.Append(nil, "s", group, index))
		if hasState != (index == checkpointIndex) || hasState && !bytes.Equal(value, makeStateValue(index)) {
			t.Errorf("state %d has %d bytes at checkpoint index %d", index, len(value), checkpointIndex)
		}
		if _, hasEntry := disk.Get(fmt.Append(nil, "l", group, index)); !hasEntry && index > checkpointIndex && index <= lastIndex {
			t.Errorf("entry %d is missing at checkpoint index %d", index, checkpointIndex)
		}
	}
}

// lockingFS keeps Link from running during CrashClone, with which MemFS deadlocks.
type lockingFS struct {
	vfs.FS
	mutex *sync.Mutex
}

func (fileSystem lockingFS) Link(oldName, newName string) error {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	return fileSystem.FS.Link(oldName, newName)
}

func TestConcurrentCheckpointsSurvivePowerLossAtEachSync(t *testing.T) {
	openDisk := func(fileSystem vfs.FS) (*Disk, error) {
		return Open(fileSystem, "data", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	}
	groups := []string{"a", "b"}
	var acknowledgedIndexes [2]atomic.Int32
	var mutex sync.Mutex
	fileSystem, random, crashCount := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0)), 0
	checkPowerLoss := func() {
		mutex.Lock()
		defer mutex.Unlock()
		crashCount++
		expectedIndexes := []int32{acknowledgedIndexes[0].Load(), acknowledgedIndexes[1].Load()}
		recovered, err := openDisk(fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * (crashCount % 2), RNG: random}))
		if err != nil {
			t.Errorf("open after power loss %d: %v", crashCount, err)
			return
		}
		defer recovered.Close()
		for position, group := range groups {
			checkCheckpoint(t, recovered, group, int(expectedIndexes[position]))
		}
	}
	disk, err := openDisk(errorfs.Wrap(lockingFS{fileSystem, &mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			checkPowerLoss()
		}
		return nil
	})))
	if err != nil {
		t.Fatal(err)
	}
	var writers sync.WaitGroup
	for position, group := range groups {
		writers.Go(func() {
			for index := 1; index <= len(checkpointSizes); index++ {
				writeCheckpoint(disk, group, index)
				acknowledgedIndexes[position].Store(int32(index))
			}
		})
	}
	writers.Wait()
	if err := disk.Close(); err != nil {
		t.Fatal(err)
	}
	checkPowerLoss()
	t.Logf("checked %d power losses", crashCount)
}
