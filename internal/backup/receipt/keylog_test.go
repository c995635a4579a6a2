package receipt

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func newTestKeyLog(t *testing.T) *KeyLog {
	writer := NodeWriter{directory: t.TempDir(), party: FormatNodeParty(1), pendingWrites: make(chan struct{}, 1), stalledWriteCount: new(atomic.Int64)}
	testutil.RequireNoError(t, CreateNodeDirectory(writer.directory, writer.party, time.Now()))
	return NewKeyLog(writer, "deployment", slog.New(slog.DiscardHandler))
}

func (log *KeyLog) appendKey(key string) error {
	return log.appendReceipt(Receipt{DeploymentID: log.deploymentID, Details: Details{Transactions: &Transactions{{Key: key}}}})
}

func (log *KeyLog) readKeys() (keys []string, err error) {
	_, err = ReadDirectory(log.writer.directory, log.deploymentID, func(_ string, receipt Receipt) error {
		for _, transaction := range *receipt.Details.Transactions {
			keys = append(keys, transaction.Key)
		}
		return nil
	})
	slices.Sort(keys)
	return keys, err
}

// The bubble's clock stands still during a write, so keyWriteTimeout cannot end a call.
func TestKeyLogHasEachKeyWhenItsCallReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newTestKeyLog(t)
		go log.Run(t.Context())
		var callers sync.WaitGroup
		for number := range 100 {
			callers.Go(func() {
				key := fmt.Sprint(number)
				log.AppendTransaction(Transaction{Key: key})
				if keys, err := log.readKeys(); !slices.Contains(keys, key) {
					t.Errorf("the log lacks key %q, with error %v", key, err)
				}
			})
		}
		callers.Wait()
	})
}

func TestStalledKeyLogDelaysACallOnlyUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newTestKeyLog(t)
		log.queue = make(chan queuedTransaction, 1)
		for _, expectedDelay := range []time.Duration{keyWriteTimeout, 0} {
			startTime := time.Now()
			if log.AppendTransaction(Transaction{}); time.Since(startTime) != expectedDelay {
				t.Errorf("the call took %v, expected %v", time.Since(startTime), expectedDelay)
			}
		}
	})
}

// Opening a FIFO blocks like a hard mount whose server is gone.
func TestBlockedKeyLogWarnsAndLetsTheNodeStop(t *testing.T) {
	log, output := newTestKeyLog(t), new(bytes.Buffer)
	log.logger, log.segmentPath = slog.New(slog.NewTextHandler(output, nil)), filepath.Join(t.TempDir(), "fifo")
	fifoPath := log.segmentPath
	testutil.RequireNoError(t, syscall.Mkfifo(fifoPath, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	var hasStopped atomic.Bool
	go func() {
		log.Run(ctx)
		hasStopped.Store(true)
	}()
	if log.AppendTransaction(Transaction{}); !bytes.Contains(output.Bytes(), []byte("a write has taken over")) {
		t.Errorf("the output is %q, expected a warning", output)
	}
	cancel()
	testutil.WaitUntil(t, "Run has returned", hasStopped.Load)
	testutil.RequireNoError(t, testutil.Must(os.OpenFile(fifoPath, os.O_RDWR, 0)).Close())
}

func TestKeyLogOmitsOnlyATornLastLine(t *testing.T) {
	log := newTestKeyLog(t)
	for _, key := range []string{"first", "second"} {
		testutil.RequireNoError(t, log.appendKey(key))
	}
	intact := testutil.Must(os.ReadFile(log.segmentPath))
	for _, torn := range [][]byte{intact[:len(intact)-9], bytes.Replace(intact, []byte("second"), make([]byte, 6), 1)} {
		testutil.RequireNoError(t, os.WriteFile(log.segmentPath, torn, 0o600))
		if keys := testutil.Must(log.readKeys()); !slices.Equal(keys, []string{"first"}) {
			t.Errorf("keys are %q, expected only the first", keys)
		}
	}
	testutil.RequireNoError(t, os.WriteFile(log.segmentPath, bytes.Replace(intact, []byte("second"), []byte("seconD"), 1), 0o600))
	_, err := log.readKeys()
	testutil.RequireErrorText(t, err, "line 2: the receipt is damaged")
}

func TestKeyLogKeepsItsNewestSegmentsAndOtherReceipts(t *testing.T) {
	log := newTestKeyLog(t)
	other := Receipt{DeploymentID: log.deploymentID, Details: Details{Transactions: &Transactions{{Key: "other"}}}}
	testutil.RequireNoError(t, log.writer.WriteReceipt(other))
	testutil.RequireNoError(t, log.appendKey("0"))
	// Each further segment has one line, and the limit has room for two earlier ones.
	log.segmentLimit, log.totalLimit = 1, log.segmentBytes*5/2
	for _, key := range []string{"1", "2", "3", "4", "5"} {
		testutil.RequireNoError(t, log.appendKey(key))
	}
	if keys := testutil.Must(log.readKeys()); !slices.Equal(keys, []string{"3", "4", "5", "other"}) {
		t.Errorf("keys are %q, expected the last three and the other receipt", keys)
	}
}

func TestKeyLogResumesWhenItsStorageReturns(t *testing.T) {
	log := newTestKeyLog(t)
	directory := filepath.Join(log.writer.directory, log.writer.party)
	testutil.RequireNoError(t, log.appendKey("before"))
	testutil.RequireNoError(t, os.Rename(directory, directory+".detached"))
	testutil.RequireErrorText(t, log.appendKey("during"), "mount its storage")
	testutil.RequireNoError(t, os.Rename(directory+".detached", directory))
	testutil.RequireNoError(t, log.appendKey("after"))
	if keys := testutil.Must(log.readKeys()); !slices.Equal(keys, []string{"after", "before"}) {
		t.Errorf("keys are %q, expected after and before", keys)
	}
}
