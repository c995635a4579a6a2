package account

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// The writer lock is an exclusive flock on the file at path + writerLockSuffix. A waiter preempts a suspended holder:
//
//  1. It renames a new lock file over the old one. That file's size counts the preemptions that lack steps 2 and 3,
//     which whoever holds the lock next performs.
//  2. It removes the temporary snapshots, so that the former holder cannot rename one over the account.
//  3. It reads the account and replaces it with a snapshot, so that the former holder's descriptor writes to an unlinked file.
//
// A holder calls checkWriterLock after it opens the account, creates a temporary snapshot, or appends a frame. If the
// check passes, that action preceded step 1, so steps 2 and 3 cover it.
//
// If another program deletes or replaces the file, that is step 1 without the count. So steps 2 and 3 are also due
// unless lockFile has the file's inode number, which is written after step 3. It is cleared before step 2,
// because a later file may reuse the number of an earlier one.
const (
	writerLockSuffix = ".writer"
	// preemptionTimeout doubles with each incomplete preemption, up to maxTimeoutDoublings times, so that step 3 ends
	// even on a slow disk.
	preemptionTimeout   = 10 * time.Second
	maxTimeoutDoublings = 8
	// writerInodeOffset is the offset of that inode number in lockFile, beyond the syncMark.
	writerInodeOffset = 64
)

// errPreempted fails a transaction, whose record the account may or may not have.
var errPreempted = fmt.Errorf("another agent preempted the writer lock: %w", ErrLocked)

func (store *store) acquireWriterLock(ctx context.Context) error {
	for {
		info, err := store.writerLock.Stat()
		if err != nil {
			return err
		}
		err = store.waitForLock(ctx, store.writerLock, unix.LOCK_EX, preemptionTimeout<<min(info.Size(), maxTimeoutDoublings))
		switch {
		case errors.Is(err, errPreempted):
			err = store.openWriterLock()
		case errors.Is(err, ErrLocked) && !store.isClosing.Load():
			err = store.replaceWriterLock()
		default:
			return err
		}
		if err != nil {
			return err
		}
	}
}

func (store *store) openWriterLock() error {
	file, err := os.OpenFile(store.path+writerLockSuffix, os.O_CREATE|os.O_RDWR, 0o600)
	if err == nil {
		_ = store.writerLock.Close()
		store.writerLock = file
	}
	return err
}

// checkWriterLock returns errPreempted unless writerLock is still the file at its path.
func (store *store) checkWriterLock() error {
	opened, err := store.writerLock.Stat()
	if err != nil {
		return err
	}
	current, err := os.Stat(store.writerLock.Name())
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(opened, current) {
		return errPreempted
	}
	return err
}

// replaceWriterLock is step 1.
func (store *store) replaceWriterLock() error {
	info, err := store.writerLock.Stat()
	if err != nil {
		return err
	}
	path := store.writerLock.Name()
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path))
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	if err := cmp.Or(file.Truncate(info.Size()+1), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// completePreemption performs steps 2 and 3 if they are due. It requires the file lock.
func (store *store) completePreemption() error {
	inode := binary.LittleEndian.AppendUint64(nil, readInode(store.writerLock))
	storedInode := make([]byte, len(inode))
	_, _ = store.lockFile.ReadAt(storedInode, writerInodeOffset) // After an error, storedInode differs from inode.
	if info, err := store.writerLock.Stat(); err != nil || info.Size() == 0 && bytes.Equal(inode, storedInode) {
		return err
	}
	for _, runStep := range []func() error{
		store.clearWriterInode, store.checkWriterLock, store.removeTemporarySnapshots, store.readOrCreateFile, store.writeSnapshot,
	} {
		if err := runStep(); err != nil {
			store.closeFile()
			return err
		}
	}
	if _, err := store.lockFile.WriteAt(inode, writerInodeOffset); err != nil {
		return err
	}
	if err := store.checkWriterLock(); err != nil {
		// The write may have followed a later holder's clearWriterInode.
		return errors.Join(err, store.clearWriterInode())
	}
	return store.writerLock.Truncate(0)
}

func (store *store) clearWriterInode() error {
	_, err := store.lockFile.WriteAt(binary.LittleEndian.AppendUint64(nil, 0), writerInodeOffset)
	return err
}

func (store *store) removeTemporarySnapshots() error { return config.RemovePendingFiles(store.path) }
