package account

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// lockAsSecondVersion takes the only lock that an agent of version 2 knows.
func lockAsSecondVersion(account *Account) error {
	return unix.Flock(int(account.store.lockFile.Fd()), unix.LOCK_EX|unix.LOCK_NB)
}

func TestSuspendedLockHolderIsPreemptedAndErasesNothing(t *testing.T) {
	checkSuspendedHolder(t, func(string) error { return nil })
}

func TestHolderOfAnUnlinkedLockFileErasesNothing(t *testing.T) {
	for name, changeLockFiles := range map[string]func(string) error{
		"deleted":      func(path string) error { return os.Remove(path + writerLockSuffix) },
		"both deleted": func(path string) error { return errors.Join(os.Remove(path+writerLockSuffix), os.Remove(path+".lock")) },
		"replaced by a copy": func(path string) error {
			content := testutil.Must(os.ReadFile(path + writerLockSuffix))
			return errors.Join(os.WriteFile(path+".copy", content, 0o600), os.Rename(path+".copy", path+writerLockSuffix))
		},
	} {
		t.Run(name, func(t *testing.T) { checkSuspendedHolder(t, changeLockFiles) })
	}
}

// checkSuspendedHolder calls changeLockFiles while a holder is suspended, before another agent's transaction.
func checkSuspendedHolder(t *testing.T, changeLockFiles func(accountPath string) error) {
	record := &statev1.AccountRecord{DuplicateIndexes: []uint32{8}, KeptIndexes: []uint32{9}}
	// Each case is the rest of the holder's transaction, which calls runWaiter where it is suspended.
	for name, finishTransaction := range map[string]func(holder *store, runWaiter func()) error{
		"before reading":    func(holder *store, runWaiter func()) error { runWaiter(); return holder.readChanges() },
		"before appending":  func(holder *store, runWaiter func()) error { runWaiter(); return holder.appendRecord(record) },
		"before compacting": func(holder *store, runWaiter func()) error { runWaiter(); return holder.writeSnapshot() },
		"before renaming": func(holder *store, runWaiter func()) error {
			return config.ReplaceFiles([]string{holder.path}, 0o600, func(string, *os.File) error { runWaiter(); return nil })
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			options := makeOptions(t, newMockLedger(worstCaseUnits))
			holder, waiter := openAccount(t, options), openAccount(t, options)
			testutil.RequireNoError(t, joinAttempt(t, holder, makeAttempt("first", 1, 1, nil), 1).WaitUntilDurable())
			err := holder.store.runTransaction(func(*state) (*statev1.AccountRecord, error) {
				defer holder.store.closeFile()
				return nil, finishTransaction(holder.store, func() {
					testutil.RequireNoError(t, changeLockFiles(options.Path))
					testutil.RequireNoError(t, joinAttempt(t, waiter, makeAttempt("second", 1, 1, nil), 2).WaitUntilDurable())
				})
			})
			if !errors.Is(err, errPreempted) && !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("%s: the holder's error is %v, expected a preemption", name, err)
			}
			for _, account := range []*Account{holder, waiter, openAccount(t, options)} {
				selected := testutil.Must(account.SelectPatients(t.Context(), makeAttempt("third", 1, 1, nil), []patient.Index{1, 2, 3}))
				if !slices.Equal(selected, []patient.Index{3}) {
					t.Errorf("%s: selected %v, expected only the patient without a hold", name, selected)
				}
			}
		})
	}
}

// Each preempting agent is itself suspended before it has replaced the account.
func TestIncompletePreemptionDoublesTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := makeOptions(t, newMockLedger(worstCaseUnits))
		suspended, waiter := openAccount(t, options).store, openAccount(t, options).store
		for range 2 {
			testutil.RequireNoError(t, errors.Join(suspended.replaceWriterLock(), suspended.acquireWriterLock(t.Context())))
		}
		startTime := time.Now()
		testutil.RequireNoError(t, waiter.acquireFileLock(t.Context()))
		if elapsed := time.Since(startTime).Truncate(time.Second); elapsed != 4*preemptionTimeout {
			t.Errorf("the wait took %v, expected %v", elapsed, 4*preemptionTimeout)
		}
		if os.SameFile(suspended.fileInfo, waiter.fileInfo) || testutil.Must(waiter.writerLock.Stat()).Size() != 0 {
			t.Error("the preemption is incomplete, expected a new account file and an empty lock file")
		}
	})
}

func TestFileLockExcludesSecondVersion(t *testing.T) {
	options := makeOptions(t, newMockLedger(worstCaseUnits))
	holder, other := openAccount(t, options), openAccount(t, options)
	testutil.RequireNoError(t, holder.store.acquireFileLock(t.Context()))
	if err := lockAsSecondVersion(other); !errors.Is(err, unix.EWOULDBLOCK) {
		t.Errorf("error is %v, expected EWOULDBLOCK", err)
	}
	holder.store.releaseFileLock()
	testutil.RequireNoError(t, lockAsSecondVersion(other))
}

func TestWaitForWriterLockEndsWithoutPreemption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := makeOptions(t, newMockLedger(worstCaseUnits))
		holder, waiter := openAccount(t, options).store, openAccount(t, options).store
		testutil.RequireNoError(t, holder.acquireFileLock(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := waiter.acquireFileLock(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error is %v, expected the context's", err)
		}
		waiter.isClosing.Store(true)
		startTime := time.Now()
		if err := waiter.acquireFileLock(t.Context()); !errors.Is(err, ErrLocked) || time.Since(startTime) > 0 {
			t.Errorf("error during Close is %v after %v, expected ErrLocked at once", err, time.Since(startTime))
		}
		testutil.RequireNoError(t, holder.checkWriterLock())
	})
}

func TestPreemptionKeepsOtherTemporaryFiles(t *testing.T) {
	options := makeOptions(t, newMockLedger(worstCaseUnits))
	store := openAccount(t, options).store
	path := filepath.Join(filepath.Dir(options.Path), "."+filepath.Base(options.Path)+".agent+study.rounds123")
	testutil.RequireNoError(t, errors.Join(os.WriteFile(path, nil, 0o600), store.removeTemporarySnapshots(), os.Remove(path)))
}

// Moving the lock file away and back equals two deletions, after which the file system reuses the first inode number.
func TestReusedInodeDoesNotHideAnIncompletePreemption(t *testing.T) {
	options := makeOptions(t, newMockLedger(worstCaseUnits))
	holder, waiter := openAccount(t, options), openAccount(t, options)
	testutil.RequireNoError(t, joinAttempt(t, holder, makeAttempt("first", 1, 1, nil), 1).WaitUntilDurable())
	paths := []string{options.Path, options.Path + writerLockSuffix}
	for _, path := range paths {
		testutil.RequireNoError(t, os.Rename(path, path+".moved"))
	}
	if err := holder.store.acquireFileLock(t.Context()); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error is %v, expected the missing account to interrupt step 3", err)
	}
	for _, path := range paths {
		testutil.RequireNoError(t, os.Rename(path+".moved", path))
	}
	err := config.ReplaceFiles([]string{options.Path}, 0o600, func(string, *os.File) error {
		testutil.RequireNoError(t, joinAttempt(t, waiter, makeAttempt("second", 1, 1, nil), 2).WaitUntilDurable())
		return nil
	})
	if !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error is %v, expected the holder's temporary snapshot to be removed", err)
	}
}
