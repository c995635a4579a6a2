package pebbledisk

import (
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// maxIteratorAge bounds how long an idle iterator keeps the memtables and files that a flush or a compaction has replaced.
const maxIteratorAge = 250 * time.Millisecond

// lookupIterators keeps an iterator for each span of keys between lookups. Most of a lookup's time is otherwise spent on opening
// an iterator for each table, and every direct transaction looks up its key. An iterator does not see later writes, so
// none is kept across one. It is safe for concurrent use, and the zero value is ready.
type lookupIterators struct {
	mutex      sync.Mutex // guards the fields below
	idleBySpan map[string]*pebble.Iterator
	// generation increases whenever the existing iterators become unfit for reuse.
	generation        uint64
	pendingWriteCount int
	// timer is nil unless it will end the current generation.
	timer *time.Timer
	// err has the errors of closing iterators.
	err error
}

// takeIterator returns nil if span has no idle iterator. The caller then opens one.
func (iterators *lookupIterators) takeIterator(span []byte) (_ *pebble.Iterator, generation uint64) {
	iterators.mutex.Lock()
	defer iterators.mutex.Unlock()
	iterator := iterators.idleBySpan[string(span)]
	delete(iterators.idleBySpan, string(span))
	return iterator, iterators.generation
}

// keepIterator reports whether it has taken ownership of iterator. generation is the result of takeIterator.
func (iterators *lookupIterators) keepIterator(span []byte, iterator *pebble.Iterator, generation uint64) bool {
	iterators.mutex.Lock()
	defer iterators.mutex.Unlock()
	if generation != iterators.generation || iterators.pendingWriteCount > 0 || iterators.idleBySpan[string(span)] != nil {
		return false
	}
	if iterators.timer == nil {
		iterators.idleBySpan = map[string]*pebble.Iterator{}
		iterators.timer = time.AfterFunc(maxIteratorAge, func() { _ = iterators.discardIterators(0) })
	}
	iterators.idleBySpan[string(span)] = iterator
	return true
}

// discardIterators starts a generation, and adds writeCount to the pending writes. Its error lasts.
func (iterators *lookupIterators) discardIterators(writeCount int) error {
	iterators.mutex.Lock()
	defer iterators.mutex.Unlock()
	iterators.generation, iterators.pendingWriteCount = iterators.generation+1, iterators.pendingWriteCount+writeCount
	for _, iterator := range iterators.idleBySpan {
		iterators.err = errors.Join(iterators.err, iterator.Close())
	}
	if iterators.timer != nil {
		iterators.timer.Stop()
	}
	iterators.idleBySpan, iterators.timer = nil, nil
	return iterators.err
}

// runWrite must make every change of the keys.
func (disk *Disk) runWrite(operation string, write func() error) {
	checkError("read", disk.iterators.discardIterators(1))
	checkError(operation, errors.Join(write(), disk.iterators.discardIterators(-1)))
}

// Get implements [storage.Disk].
func (disk *Disk) Get(key []byte) (value []byte, found bool) {
	span := storage.GetSpanPrefix(key)
	iterator, generation := disk.iterators.takeIterator(span)
	if iterator == nil {
		iterator = disk.openIterator(newLookupOptions())
	}
	isKept := false
	defer func() {
		if !isKept {
			checkError("read", iterator.Close())
		}
	}()
	value, found = disk.seekValue(iterator, key)
	isKept = iterator.Error() == nil && disk.iterators.keepIterator(span, iterator, generation)
	return value, found
}
