package simulation

import (
	"bytes"
	"math/rand/v2"

	"github.com/google/btree"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// keyValueImage is a copy-on-write key-value store. It implements [storage.Snapshot].
type keyValueImage struct{ pairs *btree.BTreeG[wire.Pair] }

func newKeyValueImage() keyValueImage {
	return keyValueImage{btree.NewG(8, func(left, right wire.Pair) bool { return bytes.Compare(left.Key, right.Key) < 0 })}
}

func (image keyValueImage) clone() keyValueImage { return keyValueImage{image.pairs.Clone()} }

func (image keyValueImage) Get(key []byte) ([]byte, bool) {
	pair, found := image.pairs.Get(wire.Pair{Key: key})
	return pair.Value, found
}

func (image keyValueImage) Scan(start, end []byte, visit func(key, value []byte) bool) {
	image.pairs.AscendGreaterOrEqual(wire.Pair{Key: start}, func(pair wire.Pair) bool {
		return (end == nil || bytes.Compare(pair.Key, end) < 0) && visit(pair.Key, pair.Value)
	})
}

func (image keyValueImage) Close() {}

// keyValueDisk implements [storage.Disk], in place of Pebble.
type keyValueDisk struct {
	keyValueImage
	// crashImages holds the image before each write since the last sync.
	crashImages []keyValueImage
	beforeSync  func()
}

func (disk *keyValueDisk) Write(batch storage.Batch, sync bool) {
	disk.crashImages = append(disk.crashImages, disk.clone())
	for _, operation := range batch {
		switch operation.Kind {
		case storage.OperationSet:
			disk.pairs.ReplaceOrInsert(wire.Pair{Key: bytes.Clone(operation.Key), Value: bytes.Clone(operation.Value)})
		case storage.OperationDelete:
			disk.pairs.Delete(wire.Pair{Key: operation.Key})
		case storage.OperationDeleteRange:
			var keys [][]byte
			disk.Scan(operation.Key, operation.Value, func(key, _ []byte) bool {
				keys = append(keys, key)
				return true
			})
			for _, key := range keys {
				disk.pairs.Delete(wire.Pair{Key: key})
			}
		}
	}
	if sync {
		disk.beforeSync()
		disk.crashImages = nil
	}
}

func (disk *keyValueDisk) WriteBulk(batch storage.Batch) { disk.Write(batch, true) }

func (disk *keyValueDisk) OpenSnapshot() storage.Snapshot { return disk.clone() }

// drawCrashImage returns the disk without a random suffix of its unsynced writes.
func (disk *keyValueDisk) drawCrashImage(random *rand.Rand) (image keyValueImage, hasLostWrites bool) {
	if index := random.IntN(len(disk.crashImages) + 1); index < len(disk.crashImages) {
		return disk.crashImages[index].clone(), true
	}
	return disk.clone(), false
}
