package pebbledisk

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// createStoreWithUnflushedWrite returns a closed store whose next flush overlaps its table, and so starts a compaction.
func createStoreWithUnflushedWrite(t *testing.T) vfs.FS {
	fileSystem := vfs.NewMem()
	disk := testutil.Must(Open(fileSystem, "data", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }))
	batch := storage.Batch{{Key: []byte("key"), Value: []byte("value")}}
	disk.Write(batch, true)
	disk.FlushMemtable()
	disk.Write(batch, true)
	testutil.RequireNoError(t, disk.Close())
	return fileSystem
}

func TestErrorAfterTheFlushOfOpenIsFatal(t *testing.T) {
	for name, failure := range map[string]struct {
		kind       errorfs.OpKind
		pathSuffix string
	}{
		"create the log":      {errorfs.OpCreate, ".log"},
		"sync the directory":  {errorfs.OpFileSync, "data"},
		"create the options":  {errorfs.OpCreate, ".dbtmp"},
		"write the options":   {errorfs.OpFileWrite, ".dbtmp"},
		"sync the options":    {errorfs.OpFileSync, ".dbtmp"},
		"rename the options":  {errorfs.OpRename, ".dbtmp"},
		"list obsolete files": {errorfs.OpList, "data"},
	} {
		t.Run(name, func(t *testing.T) {
			// The creation of the log is the first call after the flush.
			var isFlushed atomic.Bool
			fileSystem := errorfs.Wrap(createStoreWithUnflushedWrite(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".log") {
					isFlushed.Store(true)
				}
				if isFlushed.Load() && operation.Kind == failure.kind && strings.HasSuffix(operation.Path, failure.pathSuffix) {
					return syscall.EIO
				}
				return nil
			}))
			fatalErrors, openErrors := make(chan error), make(chan error, 1)
			go func() {
				_, err := Open(fileSystem, "data", slog.New(slog.DiscardHandler), func(err error) { fatalErrors <- err })
				openErrors <- err
			}()
			select {
			case err := <-openErrors:
				t.Errorf("Open returned %v, expected it to report a fatal error and block", err)
			case err := <-fatalErrors:
				if !errors.Is(err, syscall.EIO) {
					t.Errorf("fatal error is %v, expected %v", err, syscall.EIO)
				}
			}
		})
	}
}
