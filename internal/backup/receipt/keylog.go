package receipt

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// A node's key log has the direct transactions whose reservations it has answered, so that a restored ledger does not charge
// their retries again. Those are too many for a file each, so a segment of the log has one receipt on each line, and a
// receipt has all the transactions that arrived during the previous write.
const (
	segmentSuffix = ".keys.jsonl"
	// A node starts a new segment at maxSegmentBytes, and then deletes the oldest ones beyond maxKeyLogBytes.
	maxSegmentBytes = 16 << 20
	maxKeyLogBytes  = 256 << 20
	// maxQueuedKeyCount bounds the memory that stalled storage can hold.
	maxQueuedKeyCount = 1 << 14
	// keyWriteTimeout bounds the delay that stalled storage adds to a reservation.
	keyWriteTimeout = time.Second
)

// Transactions is a pointer's target, so that [Details] is comparable.
type Transactions []Transaction

// Transaction identifies a reserved direct transaction.
type Transaction struct {
	Hospital       string `json:"hospital,omitempty"`
	Key            string `json:"key"`
	RequestDigest  []byte `json:"request_digest"`
	OpenTimeUnixMs int64  `json:"open_time_unix_ms"`
}

type queuedTransaction struct {
	transaction Transaction
	written     chan struct{}
}

// KeyLog writes a node's key log. It is safe for concurrent use.
//
// A failure of its storage is only logged. A missing key can only overstate spend, and only after a restore, which does not
// justify refusing every transaction.
type KeyLog struct {
	writer       NodeWriter
	deploymentID string
	logger       *slog.Logger
	queue        chan queuedTransaction
	isFailing    atomic.Bool

	// Only Run uses the remaining fields. segmentPath is empty if the next write starts a segment.
	segmentPath                            string
	segmentBytes, segmentLimit, totalLimit int64
}

// NewKeyLog returns a log in the subdirectory of writer.
func NewKeyLog(writer NodeWriter, deploymentID string, logger *slog.Logger) *KeyLog {
	return &KeyLog{
		writer: writer, deploymentID: deploymentID, logger: logger, queue: make(chan queuedTransaction, maxQueuedKeyCount),
		segmentLimit: maxSegmentBytes, totalLimit: maxKeyLogBytes,
	}
}

// AppendTransaction returns once [KeyLog.Run] has synced transaction or failed to, or after keyWriteTimeout.
func (log *KeyLog) AppendTransaction(transaction Transaction) {
	queued := queuedTransaction{transaction, make(chan struct{})}
	select {
	case log.queue <- queued:
	default:
		log.reportResult(fmt.Errorf("%d keys are waiting for a write", maxQueuedKeyCount))
		return
	}
	select {
	case <-queued.written:
	case <-time.After(keyWriteTimeout):
		log.reportResult(fmt.Errorf("a write has taken over %v", keyWriteTimeout))
	}
}

// Run writes the queued transactions until ctx ends. It then waits up to keyWriteTimeout for a write in progress.
func (log *KeyLog) Run(ctx context.Context) {
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		log.writeBatches(ctx)
	}()
	<-ctx.Done()
	select {
	case <-stopped:
	case <-time.After(keyWriteTimeout):
	}
}

func (log *KeyLog) writeBatches(ctx context.Context) {
	for ctx.Err() == nil {
		var batch []queuedTransaction
		select {
		case first := <-log.queue:
			batch = append(batch, first)
		case <-ctx.Done():
			return
		}
		for range len(log.queue) {
			batch = append(batch, <-log.queue)
		}
		transactions := make(Transactions, len(batch))
		for position, queued := range batch {
			transactions[position] = queued.transaction
		}
		log.reportResult(log.appendReceipt(Receipt{DeploymentID: log.deploymentID, Details: Details{Transactions: &transactions}}))
		for _, queued := range batch {
			close(queued.written)
		}
	}
}

// reportResult logs only the first of consecutive failures.
func (log *KeyLog) reportResult(err error) {
	if wasFailing := log.isFailing.Swap(err != nil); err != nil && !wasFailing {
		log.logger.Warn("cannot record transaction keys in receipt_directory, so a retry after a restore could be charged again", "error", err)
	}
}

func (log *KeyLog) appendReceipt(receipt Receipt) error {
	line, err := encodeReceipt(receipt)
	if err != nil {
		return err
	}
	defer log.writer.trackWrite()()
	// The file is opened for each write, because the operator may have deleted it, or its storage may have been replaced.
	file, err := os.OpenFile(log.segmentPath, os.O_WRONLY|os.O_APPEND, 0)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = log.createSegment()
	}
	if err == nil {
		_, err = file.Write(line)
		err = cmp.Or(err, file.Sync(), file.Close())
	}
	// No line follows one that may be partial.
	if log.segmentBytes += int64(len(line)); err != nil || log.segmentBytes >= log.segmentLimit {
		log.segmentPath = ""
	}
	return err
}

func (log *KeyLog) createSegment() (*os.File, error) {
	directory := filepath.Join(log.writer.directory, log.writer.party)
	if err := cmp.Or(log.writer.checkDirectory(), config.CheckPrivatePath(directory), log.deleteOldSegments(directory)); err != nil {
		return nil, err
	}
	log.segmentPath = filepath.Join(directory, time.Now().UTC().Format("20060102-150405.000000-")+rand.Text()+segmentSuffix)
	file, err := os.OpenFile(log.segmentPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if log.segmentBytes = 0; err != nil {
		return nil, err
	}
	if err := config.SyncDirectory(directory); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// deleteOldSegments leaves room for one segment. It also deletes the empty ones that failed writes have left.
func (log *KeyLog) deleteOldSegments(directory string) error {
	entries, err := os.ReadDir(directory)
	totalBytes := log.segmentLimit
	for _, entry := range slices.Backward(entries) {
		if !strings.HasSuffix(entry.Name(), segmentSuffix) {
			continue
		}
		if info, err := entry.Info(); err == nil {
			if totalBytes += info.Size(); totalBytes > log.totalLimit || info.Size() == 0 {
				_ = os.Remove(filepath.Join(directory, entry.Name())) // The next segment's creation tries again.
			}
		}
	}
	return err
}

// parseSegment omits the last line if its write was interrupted, which leaves it without its end or with zeros.
func parseSegment(encoded []byte) (receipts []Receipt, err error) {
	lines := slices.Collect(bytes.Lines(encoded))
	for position, line := range lines {
		isTorn := position == len(lines)-1 && (!bytes.ContainsAny(line, "\r\n") || bytes.ContainsRune(line, 0))
		if receipt, err := parseReceipt(line); err == nil {
			receipts = append(receipts, receipt)
		} else if !isTorn {
			return nil, fmt.Errorf("line %d: %w", position+1, err)
		}
	}
	return receipts, nil
}
