package storage

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
)

// BufferedStore is a [statestore.Store] that keeps writes in memory until a
// checkpoint. Reads see the active buffer, then the frozen buffer that a
// checkpoint is writing, then the disk.
//
// A large value that is part of the command being applied is already in the value
// store, as part of its log entry. The buffer then holds only a reference to that
// part, and so does the checkpoint. The value is never written again.
//
// Set, Delete and Freeze must exclude each other and reads. WriteFrozen may run
// concurrently with all of them, so a checkpoint does not delay commands.
type BufferedStore struct {
	disk        *GroupDisk
	space       KeySpace
	active      *writeBuffer
	activeBytes uint64
	frozen      atomic.Pointer[writeBuffer]
	// spillable has the writes of active whose large values are in memory. See spill.go.
	spillable      *writeBuffer
	spillableBytes uint64
	spill          spill
	// entryData is that of the entry being applied, if the value store has it at entryReference.
	entryData      []byte
	entryReference valuestore.Reference
}

type writeBuffer = btree.BTreeG[bufferedWrite]

type bufferedWrite struct {
	key, value []byte
	// reference, if set, replaces value. The buffer retains it.
	reference *valuestore.Reference
	// lazy, if set, replaces value.
	lazy      *lazyValue
	isDeleted bool
	// wasSet marks a deletion that replaced a buffered write, so that the key
	// is probably not on disk.
	wasSet bool
}

// lazyValue is encoded by the first call of getValue.
type lazyValue struct {
	sizeBytes int
	getValue  func() []byte
}

// getValue returns nil for a reference.
func (write bufferedWrite) getValue() []byte {
	if write.lazy != nil {
		return write.lazy.getValue()
	}
	return write.value
}

func (write bufferedWrite) estimateSize() uint64 {
	const overheadBytes = 96
	if write.lazy != nil {
		return uint64(overheadBytes + len(write.key) + write.lazy.sizeBytes)
	}
	return uint64(overheadBytes + len(write.key) + len(write.value))
}

func newWriteBuffer() *writeBuffer {
	return btree.NewG(16, func(left, right bufferedWrite) bool { return bytes.Compare(left.key, right.key) < 0 })
}

// NewBufferedStore returns a store with no buffered writes.
func NewBufferedStore(engine *Engine, group Group, generation uint8) *BufferedStore {
	disk := engine.GetGroupDisk(group)
	return &BufferedStore{disk: disk, space: group.OpenKeySpace(disk, generation), active: newWriteBuffer(), spillable: newWriteBuffer()}
}

// Close discards the buffered writes. No other call may be in progress or follow.
func (store *BufferedStore) Close() {
	store.releaseReferences(store.active)
	store.disk.pins.release(store.spill.references...)
	if frozen := store.frozen.Load(); frozen != nil {
		store.releaseReferences(frozen)
	}
}

func (store *BufferedStore) releaseReferences(buffer *writeBuffer) {
	buffer.Ascend(func(write bufferedWrite) bool {
		if write.reference != nil {
			store.disk.pins.release(*write.reference)
		}
		return true
	})
}

// SetEntry declares that the value store holds data at reference, until the next call. data may be nil.
func (store *BufferedStore) SetEntry(data []byte, reference valuestore.Reference) {
	store.entryData, store.entryReference = data, reference
}

// GetBufferedBytes returns the size of the writes since the last Freeze.
func (store *BufferedStore) GetBufferedBytes() uint64 { return store.activeBytes }

// Set implements [statestore.Store].
func (store *BufferedStore) Set(key, value []byte) {
	write := bufferedWrite{key: key, value: value}
	if engine := store.disk.engine; len(value) >= engine.options.LargeValueBytes {
		if offset := findPart(store.entryData, value); offset >= 0 {
			write.value, write.reference = nil, new(store.entryReference.SelectPart(store.entryData, offset, offset+len(value)))
			engine.values.Retain(*write.reference)
			engine.values.Cache(*write.reference, value)
		}
	}
	store.put(write)
}

// SetLazily implements [statestore.LazyStore].
func (store *BufferedStore) SetLazily(key []byte, sizeBytes int, encode func() []byte) {
	store.put(bufferedWrite{key: key, lazy: &lazyValue{sizeBytes, sync.OnceValue(encode)}})
}

// findPart is [bytes.Index], but needs no search if part is a nonempty slice of whole.
func findPart(whole, part []byte) int {
	offset := cap(whole) - cap(part)
	if len(part) > 0 && offset >= 0 && offset+len(part) <= len(whole) && &whole[offset] == &part[0] {
		return offset
	}
	return bytes.Index(whole, part)
}

// Delete implements [statestore.Store].
func (store *BufferedStore) Delete(key []byte) {
	store.put(bufferedWrite{key: key, isDeleted: true, wasSet: store.active.Has(bufferedWrite{key: key})})
}

func (store *BufferedStore) put(write bufferedWrite) {
	store.activeBytes += write.estimateSize()
	if replaced, found := store.active.ReplaceOrInsert(write); found {
		store.activeBytes -= replaced.estimateSize()
		if replaced.reference != nil {
			store.disk.pins.release(*replaced.reference)
		} else if store.isSpillable(replaced) {
			store.spillable.Delete(replaced)
			store.spillableBytes -= uint64(len(replaced.value))
		}
	}
	if store.isSpillable(write) {
		store.spillable.ReplaceOrInsert(write)
		store.spillableBytes += uint64(len(write.value))
	}
}

// Get implements [statestore.Reader].
func (store *BufferedStore) Get(key []byte) ([]byte, bool) {
	defer store.disk.pins.unpin(store.disk.pins.pin())
	for _, buffer := range [...]*writeBuffer{store.active, store.frozen.Load()} {
		if buffer == nil {
			continue
		}
		if write, found := buffer.Get(bufferedWrite{key: key}); write.reference != nil {
			return store.disk.readCachedValue(*write.reference), true
		} else if found {
			return write.getValue(), !write.isDeleted
		}
	}
	return store.space.Get(key)
}

// Scan implements [statestore.Reader].
func (store *BufferedStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	defer store.disk.pins.unpin(store.disk.pins.pin())
	scanLower := store.space.Scan
	if frozen := store.frozen.Load(); frozen != nil {
		scanLower = store.overlayBuffer(frozen, scanLower)
	}
	store.overlayBuffer(store.active, scanLower)(start, end, visit)
}

type scanFunc = func(start, end []byte, visit func(key, value []byte) bool)

// overlayBuffer returns a scan of scanLower's keys with buffer's writes applied.
func (store *BufferedStore) overlayBuffer(buffer *writeBuffer, scanLower scanFunc) scanFunc {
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
			if next.reference != nil {
				next.value = store.disk.readValue(*next.reference)
			}
			isRunning = next.isDeleted || visit(next.key, next.getValue())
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
func (store *BufferedStore) OpenSnapshot() Snapshot {
	return store.disk.pins.openSnapshot(func() Snapshot {
		view := &BufferedStore{disk: store.disk, active: store.active.Clone()}
		// The frozen writes are taken first, since they are discarded once they are on disk.
		view.frozen.Store(store.frozen.Load())
		stored := store.disk.openUnpinnedSnapshot()
		view.space = KeySpace{reader: stored, prefix: store.space.prefix}
		return closableReader{view, stored.Close}
	})
}

// Freeze sets the buffered writes aside for WriteFrozen, which must return
// before the next Freeze.
func (store *BufferedStore) Freeze() {
	if store.frozen.Swap(store.active) != nil {
		panic("Freeze called before the previous WriteFrozen returned")
	}
	store.active, store.activeBytes = newWriteBuffer(), 0
	store.spillable, store.spillableBytes = newWriteBuffer(), 0
}

// WriteFrozen writes the frozen writes and batch to disk, atomically and durably.
func (store *BufferedStore) WriteFrozen(batch Batch) {
	frozen := store.frozen.Load()
	batch = slices.Grow(batch, frozen.Len())
	frozen.Ascend(func(write bufferedWrite) bool {
		key := slices.Concat(store.space.prefix, write.key)
		if !write.isDeleted {
			batch = append(batch, Operation{Kind: OperationSet, Key: key, Value: write.getValue(), reference: write.reference})
		} else if !write.wasSet || hasKey(store.disk.engine.disk, key) {
			batch.add(OperationDelete, key, nil)
		}
		return true
	})
	store.disk.writeBulkWithPauses(batch, store.disk.engine.newPauseFunc())
	store.frozen.Store(nil)
	store.releaseReferences(frozen)
}

func hasKey(reader statestore.Reader, key []byte) bool {
	_, found := reader.Get(key)
	return found
}
