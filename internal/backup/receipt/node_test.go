package receipt

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestWriteCopyReturnsWhileTheStorageHangs(t *testing.T) {
	t.Parallel()
	writer := NodeWriter{directory: t.TempDir(), pendingCopies: make(chan struct{}, 1), stalledWriteCount: new(atomic.Int64)}
	// A read of a FIFO blocks until it has a writer.
	path := filepath.Join(writer.directory, creationFileName)
	testutil.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	testutil.RequireErrorText(t, writer.WriteCopy(Receipt{}), "a write has taken over")
	testutil.RequireErrorText(t, writer.WriteCopy(Receipt{}), "receipts are waiting")
	fifo := testutil.Must(os.OpenFile(path, os.O_WRONLY, 0))
	testutil.RequireNoError(t, errors.Join(os.Remove(path), fifo.Close()))
	testutil.WaitUntil(t, "the write ends", func() bool { return len(writer.pendingCopies) == 0 })
}

func TestWriteReceiptReturnsWhileTheStorageHangs(t *testing.T) {
	t.Parallel()
	writer := NodeWriter{directory: t.TempDir(), pendingWrites: make(chan struct{}, 1), stalledWriteCount: new(atomic.Int64)}
	path := filepath.Join(writer.directory, creationFileName)
	testutil.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	concurrentErr := make(chan error)
	go func() { concurrentErr <- writer.WriteReceipt(Receipt{}) }()
	err := writer.WriteReceipt(Receipt{})
	err = errors.Join(err, <-concurrentErr)
	testutil.RequireErrorText(t, err, "a write has taken over")
	testutil.RequireErrorText(t, err, "receipts are waiting")
	fifo := testutil.Must(os.OpenFile(path, os.O_WRONLY, 0))
	testutil.RequireNoError(t, errors.Join(os.Remove(path), fifo.Close()))
	testutil.WaitUntil(t, "the write ends", func() bool { return len(writer.pendingWrites) == 0 })
}
