package storage_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// lossyDisk drops the writes whose bits are set in lostMask, the first write being bit 0.
type lossyDisk struct {
	storage.Disk
	lostMask uint
}

func (disk *lossyDisk) Write(batch storage.Batch, sync bool) {
	if disk.lostMask&1 == 0 {
		disk.Disk.Write(batch, sync)
	}
	disk.lostMask >>= 1
}

func (disk *lossyDisk) WriteBulk(batch storage.Batch) { disk.Write(batch, true) }

func makeCheckpointBatch(key byte) (batch storage.Batch) {
	storage.Group(1).SetPairs(&batch, 0, []wire.Pair{{Key: []byte{key}}})
	storage.Group(1).SetCheckpoint(&batch, storage.Checkpoint{Position: wire.Position{Index: uint64(key), Term: 1}})
	return batch
}

func TestOpenDetectsEveryLostWriteThatAnotherFollows(t *testing.T) {
	const writeCount = 5
	for lostMask := range uint(1 << writeCount) {
		disk := openDisk(t, vfs.NewMem(), "data")
		engine := openEngine(&lossyDisk{disk, lostMask})
		if err := engine.ImportGroups(map[uint32][]uint64{1: {1}}, func() error {
			engine.GetGroupDisk(1).WriteBulk(storage.Batch{{Key: []byte("s\x00\x00\x00\x01\x00imported")}})
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		for key := range byte(writeCount - 2) {
			engine.GetGroupDisk(1).WriteBulk(makeCheckpointBatch(key + 2))
		}
		keptMask := ^lostMask & (1<<writeCount - 1)
		isPrefixKept := keptMask&(keptMask+1) == 0
		if err := storage.CatchFailure(func() { openEngine(disk) }); errors.Is(err, storage.ErrCorrupt) == isPrefixKept {
			t.Errorf("lostMask %05b: error is %v", lostMask, err)
		}
	}
}

// A release without the chain writes checkpoints, and deletes a group by the tags that it knows.
func TestChainStaysValidUnderEarlierRelease(t *testing.T) {
	disk := openDisk(t, vfs.NewMem(), "data")
	deletion := storage.Batch{
		{Kind: storage.OperationDeleteRange, Key: []byte("c"), Value: []byte("e")},
		{Kind: storage.OperationDeleteRange, Key: []byte("s"), Value: []byte("t")},
	}
	for _, earlierBatch := range []storage.Batch{makeCheckpointBatch(2), makeCheckpointBatch(4), deletion, nil} {
		disk.Write(earlierBatch, true)
		if err := storage.CatchFailure(func() { openEngine(disk).GetGroupDisk(1).WriteBulk(makeCheckpointBatch(9)) }); err != nil {
			t.Fatal(err)
		}
	}
}

func TestDiskWithRecordsAndNoOwnerIsCorrupt(t *testing.T) {
	disk := openDisk(t, vfs.NewMem(), "data")
	disk.Write(makeCheckpointBatch(2), true)
	if err := storage.ClaimDisk(disk, "test", 1); !errors.Is(err, storage.ErrCorrupt) {
		t.Errorf("error is %v, expected %v", err, storage.ErrCorrupt)
	}
}
