package history

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"unsafe"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sys/unix"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

const (
	// spoolSegmentBytes is the unit in which the file is mapped. A process can have only about 65,000 mappings.
	spoolSegmentBytes = 256 << 20
	spoolAlignment    = 8
)

// Spool moves the sums and patient sets of a history from the heap to a temporary file. They are nearly all of its
// size: 6 MB for a round of a million parameters and 3M of 14M patients.
//
// A stored value is replaced by a read-only view of the mapped file, whose pages the kernel can evict. Such a value, and
// every set that is derived from it, is valid until Close. A nil Spool stores nothing. A Spool is safe for concurrent use.
type Spool struct {
	file   *os.File
	logger *slog.Logger

	mutex    sync.Mutex // guards the fields below
	segments [][]byte
	// unused is the end of the last segment, which ends at the file offset mappedBytes.
	unused      []byte
	mappedBytes int64
	hasFailed   bool
}

// OpenSpool creates a file without a name in directory, or in the default one for temporary files if that is empty.
// After a failed write, logger gets one error, and further values stay on the heap.
func OpenSpool(directory string, logger *slog.Logger) (*Spool, error) {
	file, err := os.CreateTemp(directory, "pomona-bench-spool-")
	if err != nil {
		return nil, fmt.Errorf("create the history's spool: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Spool{file: file, logger: logger}, nil
}

// Close frees the file.
func (spool *Spool) Close() {
	for _, segment := range spool.segments {
		_ = unix.Munmap(segment) // It fails only for a slice that Mmap did not return.
	}
	_ = spool.file.Close() // The content is discarded.
}

// StoreAttempt replaces the sum and the sets of attempt with views.
func (spool *Spool) StoreAttempt(attempt *Attempt) {
	if view := spool.storeBytes(kernel.ViewBytes(attempt.Sum)); view != nil {
		attempt.Sum = unsafe.Slice((*uint32)(unsafe.Pointer(unsafe.SliceData(view))), len(attempt.Sum))
	}
	attempt.Contributed, attempt.Unused = spool.StoreSet(attempt.Contributed), spool.StoreSet(attempt.Unused)
}

// StoreSet returns a view that equals set, which may be nil.
func (spool *Spool) StoreSet(set *roaring.Bitmap) *roaring.Bitmap {
	if spool == nil || set == nil {
		return set
	}
	encoded, _ := set.ToBytes() // A write to a buffer does not fail.
	view := spool.storeBytes(encoded)
	if view == nil {
		// Unlike set, a clone shares no memory with another spool.
		return set.Clone()
	}
	stored := roaring.New()
	if _, err := stored.FromUnsafeBytes(view); err != nil {
		panic(fmt.Sprintf("decode a spooled set of %d bytes: %v", len(view), err))
	}
	return stored
}

// storeBytes returns a view of a copy of data, or nil if data is empty or was not stored.
func (spool *Spool) storeBytes(data []byte) []byte {
	if spool == nil || len(data) == 0 {
		return nil
	}
	spool.mutex.Lock()
	defer spool.mutex.Unlock()
	if spool.hasFailed {
		return nil
	}
	view, err := spool.appendBytes(data)
	if err != nil {
		spool.hasFailed = true
		spool.logger.Error("cannot spool the history, which may now exhaust the memory; set TMPDIR to a larger disk", "error", err)
	}
	return view
}

// appendBytes requires mutex. It writes to the file, because a write to a mapping would report a full disk as a signal.
func (spool *Spool) appendBytes(data []byte) ([]byte, error) {
	if len(data) > len(spool.unused) {
		segment, err := unix.Mmap(int(spool.file.Fd()), spool.mappedBytes, roundUp(len(data), spoolSegmentBytes), unix.PROT_READ, unix.MAP_SHARED)
		if err != nil {
			return nil, fmt.Errorf("map %s at offset %d: %w", spool.file.Name(), spool.mappedBytes, err)
		}
		spool.segments, spool.unused = append(spool.segments, segment), segment
		spool.mappedBytes += int64(len(segment))
	}
	if _, err := spool.file.WriteAt(data, spool.mappedBytes-int64(len(spool.unused))); err != nil {
		return nil, err
	}
	view := spool.unused[:len(data):len(data)]
	spool.unused = spool.unused[roundUp(len(data), spoolAlignment):]
	return view, nil
}

func roundUp(value, multiple int) int { return (value + multiple - 1) / multiple * multiple }
