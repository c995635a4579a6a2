package receipt

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// creationFileName has the time from which a node's subdirectory has all its receipts. A node that has lost the
// subdirectory creates an empty one, which a restore must not take for the complete record.
const creationFileName = ".created"

// firstStartFileName exists in a node's data directory from the initialization of its replicas until its first start.
const firstStartFileName = "receipts.first-start"

const (
	copyTimeout = time.Second
	// stallThreshold is the duration after which a write in progress counts as stalled.
	stallThreshold = time.Second
	// writeTimeout leaves a caller time to repeat its call at another node.
	writeTimeout         = 10 * time.Second
	maxPendingCopyCount  = 256
	maxPendingWriteCount = 256
)

// NodeWriter writes the receipts of a ledger node. It is safe for concurrent use.
type NodeWriter struct {
	directory, party string
	// IsRequired is set if the subdirectory has ever existed, so that a restore would not miss one of its receipts.
	IsRequired bool
	// pendingCopies has an element for each write that [NodeWriter.WriteCopy] has in progress, and pendingWrites for each other one.
	pendingCopies, pendingWrites chan struct{}
	// stalledWriteCount includes the writes of the [KeyLog].
	stalledWriteCount *atomic.Int64
}

// MarkFirstStart records that the node of dataDirectory has answered no call of its new or restored ledger.
func MarkFirstStart(dataDirectory string) error {
	return config.WriteSyncedFile(filepath.Join(dataDirectory, firstStartFileName), nil, 0o600)
}

// OpenNodeWriter creates the node's subdirectory, as [Location] allows. The writer is usable even with an error.
func OpenNodeWriter(configuration *config.Config) (NodeWriter, error) {
	dataDirectory := configuration.Server.DataDirectory
	writer := NodeWriter{directory: configuration.GetReceiptDirectory(), party: FormatNodeParty(configuration.Ledger.NodeID)}
	writer.pendingCopies, writer.pendingWrites = make(chan struct{}, maxPendingCopyCount), make(chan struct{}, maxPendingWriteCount)
	writer.stalledWriteCount = new(atomic.Int64)
	location := Location{
		Path:              filepath.Join(writer.directory, writer.party),
		MarkerDirectories: []string{dataDirectory, configuration.GetReceiptMarkerDirectory()},
	}
	creationTime := time.Now()
	if os.Remove(filepath.Join(dataDirectory, firstStartFileName)) == nil && config.SyncDirectory(dataDirectory) == nil {
		creationTime = time.Time{}
	}
	err := location.PrepareDirectory()
	if err == nil {
		err = CreateNodeDirectory(writer.directory, writer.party, creationTime)
	}
	writer.IsRequired = location.hasMarker() || writer.checkDirectory() == nil
	return writer, err
}

// WriteReceipt fails unless the node's own subdirectory is present before and after the write, and that takes at most writeTimeout.
func (writer NodeWriter) WriteReceipt(receipt Receipt) error {
	deadline := time.Now().Add(writeTimeout)
	select {
	case writer.pendingWrites <- struct{}{}:
		return writer.waitForWrite(receipt, writer.pendingWrites, time.Until(deadline))
	case <-time.After(writeTimeout):
		return fmt.Errorf("%d receipts are waiting for a write", maxPendingWriteCount)
	}
}

// HasStalledWrite reports whether a write has been in progress for over stallThreshold. It does not access the storage.
func (writer NodeWriter) HasStalledWrite() bool { return writer.stalledWriteCount.Load() > 0 }

// trackWrite counts a write as stalled from stallThreshold after this call until the call of finishWrite.
func (writer NodeWriter) trackWrite() (finishWrite func()) {
	timer := time.AfterFunc(stallThreshold, func() { writer.stalledWriteCount.Add(1) })
	return func() {
		if !timer.Stop() {
			writer.stalledWriteCount.Add(-1)
		}
	}
}

func (writer NodeWriter) writeFile(receipt Receipt) error {
	defer writer.trackWrite()()
	return cmp.Or(writer.checkDirectory(), WriteReceipt(receipt.MakePath(writer.directory, writer.party), receipt), writer.checkDirectory())
}

// WriteCopy is [NodeWriter.WriteReceipt] for a receipt that the caller also keeps. It waits at most copyTimeout, so that
// storage that hangs blocks no such call.
func (writer NodeWriter) WriteCopy(receipt Receipt) error {
	select {
	case writer.pendingCopies <- struct{}{}:
	default:
		return fmt.Errorf("%d receipts are waiting for a write", maxPendingCopyCount)
	}
	return writer.waitForWrite(receipt, writer.pendingCopies, copyTimeout)
}

// waitForWrite starts a write, which continues after timeout, and removes one element of pending at its end.
func (writer NodeWriter) waitForWrite(receipt Receipt, pending <-chan struct{}, timeout time.Duration) error {
	result := make(chan error, 1)
	go func() {
		result <- writer.writeFile(receipt)
		<-pending
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		return fmt.Errorf("a write has taken over %v", timeout)
	}
}

func (writer NodeWriter) checkDirectory() error {
	if _, found := ReadCreationTime(writer.directory, writer.party); !found {
		return fmt.Errorf("cannot read %s: mount its storage or, if that is lost, create its directory with mode 0700 and restart the node",
			filepath.Join(writer.directory, writer.party, creationFileName))
	}
	return nil
}

// CreateNodeDirectory creates the subdirectory of a node's party, unless it exists.
func CreateNodeDirectory(directory, party string, creationTime time.Time) error {
	if err := config.CreatePrivateDirectory(filepath.Join(directory, party)); err != nil {
		return err
	}
	encodedTime := creationTime.UTC().Format(time.RFC3339Nano)
	if err := config.CreateSyncedFile(filepath.Join(directory, party, creationFileName), []byte(encodedTime), 0o600); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// ReadCreationTime returns the creationTime of the first [CreateNodeDirectory] for the subdirectory.
func ReadCreationTime(directory, party string) (creationTime time.Time, found bool) {
	encoded, err := os.ReadFile(filepath.Join(directory, party, creationFileName))
	found = err == nil && creationTime.UnmarshalText(encoded) == nil
	return creationTime, found
}
