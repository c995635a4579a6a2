// Package valuestore keeps large values in one file. Each is written once, and
// never moved: the blocks of a released value are reused in place, or
// returned to the file system.
//
// The file has no index of its own. Whoever stores a [Reference] durably retains
// it again after a restart, and every other block is then free. So the callers must:
//
//  1. call [Store.Restore] for every stored reference before the first Write;
//  2. store a reference only after the Write that returned it;
//  3. release a reference only after its removal is durable, and no reader uses it.
package valuestore

import (
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
)

const (
	// FileName is the store's file in its directory.
	FileName = "values.dat"
	// writeBytes bounds one write, for which a sync of the log may have to wait.
	writeBytes = 1<<20 + 64<<10
	// cacheBytes holds the values of about the last second under the consortium's load.
	cacheBytes = 48 << 20
	// The part of the file that writes use grows by 1/growthDivisor of its size.
	growthDivisor = 8
)

var writeBuffers = sync.Pool{New: func() any { return (*[writeBytes]byte)(blockfile.Allocate(writeBytes)) }}

// Store is safe for concurrent use. Only a truncation excludes other I/O: a block is
// written only by the Write that allocated it, and read only under a reference.
type Store struct {
	file       blockfile.File
	blockBytes int

	// resizeMutex is held for reading during each Write, and for writing while the file is truncated.
	resizeMutex sync.RWMutex
	// mutex guards the fields below.
	mutex  sync.Mutex
	blocks allocator
	// nextBlock follows the blocks of the latest Write.
	nextBlock int
	// cache has recently used values. A value leaves it no later than its reference is released.
	cache       *simplelru.LRU[Reference, []byte]
	cachedBytes int
}

// Open opens or creates the store, with every block free.
func Open(directory blockfile.Directory) (*Store, error) {
	file, err := directory.OpenFile(FileName)
	if err != nil {
		return nil, err
	}
	store := &Store{file: file, blockBytes: directory.GetBlockBytes()}
	size, sizeErr := file.GetSize()
	store.blocks.grow(int(size / int64(store.blockBytes)))
	store.blocks.limit = store.blocks.getBlockCount()
	store.cache, err = simplelru.NewLRU(math.MaxInt, func(_ Reference, value []byte) { store.cachedBytes -= len(value) })
	if err := errors.Join(err, sizeErr, directory.Sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return store, nil
}

// Close closes the file.
func (store *Store) Close() error { return store.file.Close() }

// GetUsedBytes returns the size of the blocks that have a reference.
func (store *Store) GetUsedBytes() int64 {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return int64(store.blocks.usedCount) * int64(store.blockBytes)
}

func (store *Store) getBlocks(reference Reference) (firstBlock, endBlock int) {
	blockBytes := int64(store.blockBytes)
	return int(reference.Offset / blockBytes), int((reference.GetEnd() + blockBytes - 1) / blockBytes)
}

// Restore retains a reference that was stored before the store was opened.
func (store *Store) Restore(reference Reference) error {
	if _, endBlock := store.getBlocks(reference); endBlock > store.blocks.getBlockCount() {
		return fmt.Errorf("%w: %s ends before offset %d", ErrCorrupt, FileName, reference.GetEnd())
	}
	store.Retain(reference)
	return nil
}

// Retain adds a reference to a value that has one, or to a part of such a value.
func (store *Store) Retain(reference Reference) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.blocks.retain(store.getBlocks(reference))
}

// EndWriteEpoch returns a number that is at least the write epoch of every value so far, and below that of every later one.
func (store *Store) EndWriteEpoch() uint32 {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.blocks.writeEpoch++
	return store.blocks.writeEpoch - 1
}

// GetWriteEpoch returns the epoch in which the value of a retained reference was written or restored.
func (store *Store) GetWriteEpoch(reference Reference) uint32 {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	firstBlock, _ := store.getBlocks(reference)
	return store.blocks.epochs[firstBlock]
}

// Release removes references.
func (store *Store) Release(references ...Reference) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for _, reference := range references {
		store.blocks.release(store.getBlocks(reference))
		store.cache.Remove(reference)
	}
}

// Write stores values durably, and returns a retained reference to each. It suits log entries, which are released
// in order: it continues after the previous Write, and so sweeps the file.
func (store *Store) Write(values [][]byte) ([]Reference, error) {
	return store.writeValues(values, &store.nextBlock, func() {})
}

// WriteWithPauses is like [Store.Write], but suits a checkpoint. It calls pause after about every megabyte or larger value.
// It searches from the start of the file, so that it fills the short gaps that earlier checkpoints' values have left.
func (store *Store) WriteWithPauses(values [][]byte, pause func()) ([]Reference, error) {
	return store.writeValues(values, new(0), pause)
}

// writeValues searches for free blocks from *nextBlock on, which it advances under mutex.
func (store *Store) writeValues(values [][]byte, nextBlock *int, pause func()) ([]Reference, error) {
	if len(values) == 0 {
		return nil, nil
	}
	store.resizeMutex.RLock()
	defer store.resizeMutex.RUnlock()
	buffer := writeBuffers.Get().(*[writeBytes]byte)
	defer writeBuffers.Put(buffer)
	references := make([]Reference, len(values))
	for index, value := range values {
		references[index] = MakeReference(0, value)
	}
	var unpausedBytes int64
	for start := 0; start < len(values); {
		valueCount, err := store.allocateRun(references[start:], nextBlock)
		if err != nil {
			return nil, err
		}
		end := start + valueCount
		runBytes := references[end-1].GetEnd() - references[start].Offset
		if unpausedBytes += runBytes; start > 0 && unpausedBytes > writeBytes {
			unpausedBytes = runBytes
			pause()
		}
		if err := store.writeRun(references[start].Offset, values[start:end], buffer[:0]); err != nil {
			return nil, err
		}
		start = end
	}
	return references, store.file.Sync()
}

// allocateRun finds free blocks for the first of references, and adds the following ones while they fit there and in
// one write. It moves those references from offset zero to their blocks, retains them, and returns their count.
func (store *Store) allocateRun(references []Reference, nextBlock *int) (valueCount int, err error) {
	blockBytes := int64(store.blockBytes)
	_, blockCount := store.getBlocks(references[0])
	store.mutex.Lock()
	fileBlockCount := store.blocks.getBlockCount()
	firstBlock, freeCount := store.blocks.findFree(*nextBlock, blockCount)
	for length, maxLength := int64(0), min(int64(freeCount)*blockBytes, writeBytes); valueCount < len(references); valueCount++ {
		reference, offset := &references[valueCount], int64(firstBlock)*blockBytes+length
		if length += reference.GetEnd(); valueCount > 0 && length > maxLength {
			break
		}
		reference.Offset = offset
		store.blocks.retain(store.getBlocks(*reference))
	}
	_, endBlock := store.getBlocks(references[valueCount-1])
	if *nextBlock = endBlock; endBlock > store.blocks.limit {
		store.blocks.limit = endBlock + endBlock/growthDivisor
	}
	store.blocks.peakCount = max(store.blocks.peakCount, store.blocks.usedCount)
	limit := store.blocks.limit
	store.blocks.grow(limit)
	store.mutex.Unlock()
	if limit <= fileBlockCount {
		return valueCount, nil
	}
	return valueCount, store.file.Reserve(int64(limit) * blockBytes)
}

// writeRun writes values consecutively from offset, through buffer.
func (store *Store) writeRun(offset int64, values [][]byte, buffer []byte) error {
	for index, value := range values {
		for isLast := false; !isLast; {
			copiedBytes := min(len(value), cap(buffer)-len(buffer))
			buffer, value = append(buffer, value[:copiedBytes]...), value[copiedBytes:]
			if isLast = len(value) == 0; isLast && index < len(values)-1 {
				break
			}
			padded := buffer[:blockfile.RoundUp(len(buffer), store.blockBytes)]
			clear(padded[len(buffer):])
			if _, err := store.file.WriteAt(padded, offset); err != nil {
				return err
			}
			offset, buffer = offset+int64(len(buffer)), buffer[:0]
		}
	}
	return nil
}

// Read returns the value of a retained reference. The caller must not modify it.
func (store *Store) Read(reference Reference) ([]byte, error) {
	store.mutex.Lock()
	value, isCached := store.cache.Get(reference)
	store.mutex.Unlock()
	if isCached {
		return value, nil
	}
	data, dataOffset, err := blockfile.ReadRange(store.file, store.blockBytes, reference.Offset, reference.GetEnd(), nil)
	if err == nil {
		value, err = reference.Extract(data, dataOffset)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", FileName, err)
	}
	return value, nil
}

// Cache keeps the value of a retained reference in memory until more recently used ones displace it.
func (store *Store) Cache(reference Reference, value []byte) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if !store.cache.Contains(reference) {
		store.cache.Add(reference, value)
		store.cachedBytes += len(value)
	}
	for store.cachedBytes > cacheBytes {
		store.cache.RemoveOldest()
	}
}
