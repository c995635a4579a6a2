// Package pebbledisk implements [storage.Disk] on Pebble.
package pebbledisk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
)

// A store draws its memtable size from minMemtableBytes up to maxMemtableBytes. Replicas receive the same
// writes, so with one size a whole quorum would flush at once. The sizes are small because every write
// waits while Pebble allocates a memtable, and because checkpoints of minIngestedBytes or more bypass it.
const minMemtableBytes, maxMemtableBytes = 4 << 20, 6 << 20

// Disk is an open Pebble store. It holds the directory's lock.
type Disk struct {
	reader
	database  *pebble.DB
	options   *pebble.Options
	directory string
	// ingestCount numbers the files of WriteBulk.
	ingestCount atomic.Uint64
	iterators   lookupIterators
}

// Open opens or creates the store in directory.
//
// reportFatal receives the failures that Pebble cannot return to a caller: a
// full disk, a failed log write, errors in background work, and errors of Open
// once that work may have started. Pebble must not continue after any of them, so
// the goroutine that met one, and any call that depends on it, blocks until the
// process exits.
func Open(fileSystem vfs.FS, directory string, logger *slog.Logger, reportFatal func(error)) (*Disk, error) {
	_, isReadOnly := fileSystem.(ReadOnlyFileSystem)
	fileSystem = listingFileSystem{fileSystem}
	events := eventLogger{logger: logger, reportFatal: reportFatal}
	opening := &openingFileSystem{
		FS:     tableFileSystem{vfs.OnDiskFull(fileSystem, func() { events.Fatalf("no space left on device") })},
		events: events,
	}
	cache := newBlockCache()
	defer cache.Unref()
	options := &pebble.Options{
		FS:                 opening,
		ReadOnly:           isReadOnly,
		FormatMajorVersion: pebble.FormatValueSeparation,
		Logger:             events,
		EventListener: &pebble.EventListener{
			// Pebble would retry a failed compaction without a pause, and keep writing to a damaged directory.
			BackgroundError: func(err error) { events.Fatalf("background work failed: %v", err) },
			FlushBegin:      func(pebble.FlushInfo) { opening.isFlushStarted.Store(true) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				reportFatal(fmt.Errorf("%w in %s", storage.ErrCorrupt, info.Path))
			},
		},
		Cache: cache.Cache,
		// A write stall delays every group's log, so the limits that cause one
		// leave room for several checkpoints at once.
		MemTableSize:                minMemtableBytes + rand.Uint64N(maxMemtableBytes-minMemtableBytes),
		MemTableStopWritesThreshold: 64,
		L0StopWritesThreshold:       200,
		LBaseMaxBytes:               512 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
	}
	options.TargetFileSizes[0] = 16 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // Lower levels inherit it.
	// Vectors and pages are in the value store, so most bytes here are the permanent records of transactions.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// Large values are short-lived, so compactions should move only their keys.
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           4 << 10,
			MaxBlobReferenceDepth: 100,
			RewriteMinimumAge:     time.Minute,
			TargetGarbageRatio:    0.5,
		}
	}
	options.Experimental.SpanPolicyFunc = func(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
		return pebble.SpanPolicy{}, statestore.GetPrefixEnd(storage.GetSpanPrefix(startKey)), nil
	}
	// Without its marker file, Pebble would create a new store and delete the tables. The value store is created after it.
	if _, err := fileSystem.Stat(fileSystem.PathJoin(directory, valuestore.FileName)); err == nil {
		options.ErrorIfNotExists = true
	}
	if err := checkManifest(fileSystem, directory); err != nil {
		return nil, err
	}
	if err := checkBlobFilesExist(directory, options); err != nil {
		return nil, err
	}
	database, err := pebble.Open(directory, options)
	if options.ErrorIfNotExists && isIncompleteStore(err) {
		return nil, fmt.Errorf("%w: a file is missing or has the wrong size: %.300s", storage.ErrCorrupt, err.Error())
	}
	if err != nil {
		return nil, redactError(err)
	}
	opening.isOpen.Store(true)
	options.EnsureDefaults()
	disk := &Disk{reader: reader{database, cache}, database: database, options: options, directory: directory}
	if isReadOnly {
		return disk, nil
	}
	if err := disk.removeUningestedTables(); err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	return disk, nil
}

// isIncompleteStore recognizes the errors of [pebble.Open] for damage that Pebble does not mark as corruption.
func isIncompleteStore(err error) bool {
	return errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, pebble.ErrDBNotPristine) ||
		errors.Is(err, fs.ErrNotExist) || err != nil && strings.Contains(err.Error(), "object size mismatch")
}

// redactError drops the details of a corruption error, which can quote keys.
func redactError(err error) error {
	if pebble.IsCorruptionError(err) {
		return storage.ErrCorrupt
	}
	return err
}

func checkError(operation string, err error) {
	if err != nil {
		storage.Fail("%s: %w", operation, redactError(err))
	}
}

// Close releases the store. No snapshot may be open.
func (disk *Disk) Close() error {
	return errors.Join(disk.iterators.discardIterators(0), disk.database.Close())
}

// FlushMemtable moves all earlier writes from the write-ahead log to tables.
func (disk *Disk) FlushMemtable() { checkError("flush", disk.database.Flush()) }

func estimateBatchSize(operations storage.Batch) int {
	size := 32
	for _, operation := range operations {
		size += 32 + len(operation.Key) + len(operation.Value)
	}
	return size
}

// Write implements [storage.Disk].
func (disk *Disk) Write(operations storage.Batch, sync bool) {
	batch := disk.database.NewBatch(pebble.WithInitialSizeBytes(estimateBatchSize(operations)))
	// Pebble skips the sync of an empty batch.
	checkError("write", batch.LogData(nil, nil))
	for _, operation := range operations {
		switch operation.Kind {
		case storage.OperationSet:
			checkError("write", batch.Set(operation.Key, operation.Value, nil))
		case storage.OperationDelete:
			checkError("write", batch.Delete(operation.Key, nil))
		case storage.OperationDeleteRange:
			checkError("write", batch.DeleteRange(operation.Key, operation.Value, nil))
		}
	}
	disk.runWrite("write", func() error { return batch.Commit(&pebble.WriteOptions{Sync: sync}) })
	checkError("write", batch.Close())
}

// OpenSnapshot implements [storage.Disk].
func (disk *Disk) OpenSnapshot() storage.Snapshot {
	return snapshot{reader{disk.database.NewSnapshot(), disk.cache}}
}

type snapshot struct{ reader }

func (snapshot snapshot) Close() { checkError("close snapshot", snapshot.source.Close()) }

type reader struct {
	source pebble.Reader
	cache  *blockCache
}

func (reader reader) openIterator(options *pebble.IterOptions) *pebble.Iterator {
	iterator, err := reader.source.NewIter(options)
	checkError("read", err)
	return iterator
}

func (reader reader) iterate(options *pebble.IterOptions, use func(iterator *pebble.Iterator)) {
	iterator := reader.openIterator(options)
	defer func() { checkError("read", iterator.Close()) }()
	use(iterator)
}

// blobFilePanic is what Pebble v2.1.7 panics with in place of reporting a blob file that is missing or has no valid footer.
const blobFilePanic = "unknown metadata type: <nil>"

func copyValue(iterator *pebble.Iterator) []byte {
	defer func() {
		if recovered := recover(); recovered == blobFilePanic {
			storage.Fail("read a *.blob file: %w", storage.ErrCorrupt)
		} else if recovered != nil {
			panic(recovered)
		}
	}()
	value, err := iterator.ValueAndErr()
	checkError("read", err)
	return bytes.Clone(value)
}

// newLookupOptions exists because Pebble's own Get ignores the bloom filters of the last level, which holds most keys.
func newLookupOptions() *pebble.IterOptions { return &pebble.IterOptions{UseL6Filters: true} }

func (reader reader) Get(key []byte) (value []byte, found bool) {
	reader.iterate(newLookupOptions(), func(iterator *pebble.Iterator) { value, found = reader.seekValue(iterator, key) })
	return value, found
}

func (reader reader) seekValue(iterator *pebble.Iterator, key []byte) (value []byte, found bool) {
	if found = iterator.SeekPrefixGE(key); found {
		value = copyValue(iterator)
	}
	reader.cache.recordLookup(iterator)
	iterator.ResetStats()
	return value, found
}

func (reader reader) Scan(start, end []byte, visit func(key, value []byte) bool) {
	if end != nil && bytes.Compare(start, end) >= 0 {
		return
	}
	reader.iterate(&pebble.IterOptions{LowerBound: start, UpperBound: end}, func(iterator *pebble.Iterator) {
		for isValid := iterator.First(); isValid && visit(bytes.Clone(iterator.Key()), copyValue(iterator)); {
			isValid = iterator.Next()
		}
	})
}

type eventLogger struct {
	logger      *slog.Logger
	reportFatal func(error)
}

func (eventLogger) Infof(string, ...any) {}

// Errorf omits the arguments, which can be keys.
func (events eventLogger) Errorf(format string, _ ...any) {
	events.logger.Error("storage error", "template", format)
}

// Fatalf must not return. It reports format and only those arguments that are errors, because the others can be keys.
func (events eventLogger) Fatalf(format string, arguments ...any) {
	err := errors.New(strings.TrimSuffix(format, ": %v"))
	for _, argument := range arguments {
		if cause, isError := argument.(error); isError {
			err = fmt.Errorf("%w: %w", err, redactError(cause))
		}
	}
	events.reportFatal(err)
	select {}
}
