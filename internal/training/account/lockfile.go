package account

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// lockTimeout exceeds the compaction of the largest account.
	lockTimeout = 20 * time.Second
	// The delay between two tries of the lock doubles from minLockDelay to maxLockDelay.
	minLockDelay = 50 * time.Microsecond
	maxLockDelay = 5 * time.Millisecond
)

// ErrLocked means that the wait for the lock of a shared account has ended. A later call may succeed.
var ErrLocked = errors.New("resume or end a suspended agent that shares the account")

// acquireFileLock takes the writer lock, and then a shared lock on lockFile. The latter excludes agents of version 2,
// which lock only that file, exclusively, and cannot be preempted.
func (store *store) acquireFileLock(ctx context.Context) error {
	// The first wait keeps the waiters for an agent of version 2 from preempting each other.
	err := store.waitForLock(ctx, store.lockFile, unix.LOCK_SH, lockTimeout)
	if unlockFile(store.lockFile); err == nil {
		err = store.acquireWriterLock(ctx)
	}
	if err == nil {
		err = store.waitForLock(ctx, store.lockFile, unix.LOCK_SH, lockTimeout)
	}
	if err == nil {
		err = store.completePreemption()
	}
	if err != nil {
		store.releaseFileLock()
	}
	return err
}

// waitForLock polls, because a blocked flock can be neither canceled nor given a timeout. It adds up its delays, so
// the time for which this process was suspended does not count toward timeout.
func (store *store) waitForLock(ctx context.Context, file *os.File, mode int, timeout time.Duration) error {
	for delay := minLockDelay; ; delay = min(2*delay, maxLockDelay) {
		err := unix.Flock(int(file.Fd()), mode|unix.LOCK_NB)
		if file == store.writerLock {
			if err := store.checkWriterLock(); err != nil {
				return err
			}
		}
		if !errors.Is(err, unix.EWOULDBLOCK) && !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("flock", err)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if store.isClosing.Load() || timeout < 0 {
			return fmt.Errorf("another process holds %s: %w", file.Name(), ErrLocked)
		}
		time.Sleep(delay)
		timeout -= delay
	}
}

func (store *store) releaseFileLock() {
	unlockFile(store.lockFile)
	unlockFile(store.writerLock)
}

// unlockFile cannot fail while file is open.
func unlockFile(file *os.File) { _ = unix.Flock(int(file.Fd()), unix.LOCK_UN) }

// syncMark is at the start of lockFile, in little-endian order and followed by its CRC-32C. It distinguishes the loss
// of synced frames from a torn write. It is written after each sync and never synced itself, so it is a lower bound.
type syncMark struct {
	SnapshotHeader [frameHeaderBytes]byte
	SyncedBytes    int64
	// LockInode is that of the lock file to which the mark was written.
	LockInode uint64
}

// readInode returns 0 after an error.
func readInode(file *os.File) uint64 {
	var status unix.Stat_t
	_ = unix.Fstat(int(file.Fd()), &status)
	return status.Ino
}

// writeSyncMark ignores errors, which leave an earlier mark or an invalid one.
func (store *store) writeSyncMark(mark syncMark) {
	data, _ := binary.Append(nil, binary.LittleEndian, mark)
	_, _ = store.lockFile.WriteAt(binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable)), 0)
}

func readSyncMark(lockFile *os.File) (mark syncMark, found bool) {
	markBytes := binary.Size(mark)
	data := make([]byte, markBytes+crc32.Size)
	if _, err := lockFile.ReadAt(data, 0); err != nil {
		return syncMark{}, false
	}
	_, err := binary.Decode(data, binary.LittleEndian, &mark)
	if err != nil || crc32.Checksum(data[:markBytes], checksumTable) != binary.LittleEndian.Uint32(data[markBytes:]) {
		return syncMark{}, false
	}
	return mark, true
}

// checkSyncMark fails if the valid frames of the file at path end before the length that was synced. A zero mark passes.
func (replay *replay) checkSyncMark(mark syncMark, path string) error {
	if mark.SnapshotHeader != replay.snapshotHeader || mark.SyncedBytes <= replay.appliedBytes {
		return nil
	}
	return describeLoss(path, fmt.Sprintf("it has %d valid bytes, expected at least %d", replay.appliedBytes, mark.SyncedBytes))
}

func describeLoss(path, symptom string) error {
	return fmt.Errorf("%w: %s: restore it, or remove %s.lock to continue without the lost spend", ErrCorrupt, symptom, path)
}
