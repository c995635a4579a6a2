package storage

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// BufferedStore is a [statestore.Store] that keeps writes in memory until a
// checkpoint. Reads see the active buffer, then the frozen buffer that a
// checkpoint is writing, then the disk.
//
// Set, Delete and Freeze must exclude each other and reads. WriteFrozen may run
// concurrently with all of them, so a checkpoint does not delay commands.
type BufferedStore struct {
	space       KeySpace
	active      *writeBuffer
	activeBytes uint64
	frozen      atomic.Pointer[writeBuffer]
}

type writeBuffer = btree.BTreeG[bufferedWrite]

type bufferedWrite struct {
	key, value []byte
	isDeleted  bool
	// wasSet marks a deletion that replaced a buffered write, so that the key
	// is probably not on disk.
	wasSet bool
}

func (write bufferedWrite) estimateSize() uint64 {
	const overheadBytes = 96
	return uint64(overheadBytes + len(write.key) + len(write.value))
}

func newWriteBuffer() *writeBuffer {
	return btree.NewG(16, func(left, right bufferedWrite) bool { return bytes.Compare(left.key, right.key) < 0 })
}

// NewBufferedStore returns a store with no buffered writes.
func NewBufferedStore(space KeySpace) *BufferedStore {
	return &BufferedStore{space: space, active: newWriteBuffer()}
}

// GetBufferedBytes returns the size of the writes since the last Freeze.
func (store *BufferedStore) GetBufferedBytes() uint64 { return store.activeBytes }

// Set implements [statestore.Store].
func (store *BufferedStore) Set(key, value []byte) {
	store.put(bufferedWrite{key: key, value: value})
}

// Delete implements [statestore.Store].
func (store *BufferedStore) Delete(key []byte) {
	store.put(bufferedWrite{key: key, isDeleted: true, wasSet: store.active.Has(bufferedWrite{key: key})})
}

func (store *BufferedStore) put(write bufferedWrite) {
	store.activeBytes += write.estimateSize()
	if replaced, found := store.active.ReplaceOrInsert(write); found {
		store.activeBytes -= replaced.estimateSize()
	}
}

// Get implements [statestore.Reader].
func (store *BufferedStore) Get(key []byte) ([]byte, bool) {
	for _, buffer := range [...]*writeBuffer{store.active, store.frozen.Load()} {
		if buffer == nil {
			continue
		}
		if write, found := buffer.Get(bufferedWrite{key: key}); found {
			return write.value, !write.isDeleted
		}
	}
	return store.space.Get(key)
}

// Scan implements [statestore.Reader].
func (store *BufferedStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	scanLower := store.space.Scan
	if frozen := store.frozen.Load(); frozen != nil {
		scanLower = overlayBuffer(frozen, scanLower)
	}
	overlayBuffer(store.active, scanLower)(start, end, visit)
}

type scanFunc = func(start, end []byte, visit func(key, value []byte) bool)

// overlayBuffer returns a scan of scanLower's keys with buffer's writes applied.
func overlayBuffer(buffer *writeBuffer, scanLower scanFunc) scanFunc {
	return func(start, end []byte, visit func(key, value []byte) bool) {
		// next is the first buffered write in the range that is not yet visited.
		var next bufferedWrite
		var hasNext bool
		seek := func(key []byte, isInclusive bool) {
			hasNext = false
			buffer.AscendGreaterOrEqual(bufferedWrite{key: key}, func(write bufferedWrite) bool {
				if !isInclusive && bytes.Equal(write.key, key) {
					return true
				}
				next, hasNext = write, end == nil || bytes.Compare(write.key, end) < 0
				return false
			})
		}
		isRunning := true
		visitNext := func() {
			isRunning = next.isDeleted || visit(next.key, next.value)
			seek(next.key, false)
		}
		seek(start, true)
		scanLower(start, end, func(key, value []byte) bool {
			for isRunning && hasNext && bytes.Compare(next.key, key) < 0 {
				visitNext()
			}
			if isRunning && hasNext && bytes.Equal(next.key, key) {
				visitNext()
			} else if isRunning {
				isRunning = visit(key, value)
			}
			return isRunning
		})
		for isRunning && hasNext {
			visitNext()
		}
	}
}

// OpenSnapshot returns a view of the store that later writes do not change. It is synchronized like Set.
func (store *BufferedStore) OpenSnapshot(disk Disk) Snapshot {
	view := &BufferedStore{active: store.active.Clone()}
	// The frozen writes are taken first, since they are discarded once they are on disk.
	view.frozen.Store(store.frozen.Load())
	stored := disk.OpenSnapshot()
	view.space = KeySpace{reader: stored, prefix: store.space.prefix}
	return bufferedSnapshot{Reader: view, stored: stored}
}

type bufferedSnapshot struct {
	statestore.Reader
	stored Snapshot
}

func (snapshot bufferedSnapshot) Close() { snapshot.stored.Close() }

// Freeze sets the buffered writes aside for WriteFrozen, which must return
// before the next Freeze.
func (store *BufferedStore) Freeze() {
	if store.frozen.Swap(store.active) != nil {
		panic("Freeze called before the previous WriteFrozen returned")
	}
	store.active, store.activeBytes = newWriteBuffer(), 0
}

// WriteFrozen writes the frozen writes and batch to disk, atomically and durably.
func (store *BufferedStore) WriteFrozen(disk Disk, batch Batch) {
	store.frozen.Load().Ascend(func(write bufferedWrite) bool {
		key := slices.Concat(store.space.prefix, write.key)
		if !write.isDeleted {
			batch.add(OperationSet, key, write.value)
		} else if !write.wasSet || hasKey(disk, key) {
			batch.add(OperationDelete, key, nil)
		}
		return true
	})
	if bulkWriter, isBulkWriter := disk.(BulkWriter); isBulkWriter {
		bulkWriter.WriteBulk(batch)
	} else {
		disk.Write(batch, true)
	}
	store.frozen.Store(nil)
}

func hasKey(reader statestore.Reader, key []byte) bool {
	_, found := reader.Get(key)
	return found
}
