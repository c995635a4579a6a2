package repository

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"
)

// A writer shares chunks with an index that may be deleted meanwhile, so it holds a lock, under which no chunk is
// deleted. Locks are shared, and nobody waits for one. Clocks decide only when a lock is revoked: its holder then fails.
const (
	lockCollection = "locks"

	lockRenewalInterval = time.Minute
	lockTimeout         = 10 * time.Minute
	// unlockTimeout applies even after a cancellation.
	unlockTimeout = 20 * time.Second

	// lockedIDSuffix ends the ID of every writer that takes a lock, and no result of [NewID].
	lockedIDSuffix = "0"
	// unlockedWriterTimeout bounds the duration of a backup by the previous release, which takes no lock.
	unlockedWriterTimeout = 24 * time.Hour
)

// mayWriteUnlocked reports whether uploaderID can be a running writer that holds no lock. ids are the sorted indexes.
// An ID below all of them is that of a pruned backup.
func mayWriteUnlocked(uploaderID string, ids []string) bool {
	return !strings.HasSuffix(uploaderID, lockedIDSuffix) && (len(ids) == 0 || uploaderID > ids[0]) &&
		time.Since(parseIDTime(uploaderID)) < unlockedWriterTimeout
}

// WriteLocked calls write under a lock, with an ID that sorts after every index. write must read its parent itself,
// and commit an index with that ID.
func (repository Repository) WriteLocked(ctx context.Context, write func(id string) error) error {
	ids, err := repository.ListIDs(ctx)
	if err != nil {
		return err
	}
	startTime := time.Now()
	for _, earlierID := range ids {
		if earlierTime := parseIDTime(earlierID).Add(time.Millisecond); earlierTime.After(startTime) {
			startTime = earlierTime
		}
	}
	id := NewID(startTime)
	id = id[:len(id)-len(lockedIDSuffix)] + lockedIDSuffix
	unlock, err := repository.acquireLock(ctx, id)
	defer unlock()
	if err == nil {
		err = write(id)
	}
	if err != nil {
		return err
	}
	// Whoever revokes the lock after this listing also sees the index.
	names, err := repository.listNames(ctx, lockCollection)
	if err != nil || slices.Contains(names, id) {
		return err
	}
	return errors.Join(
		fmt.Errorf("the lock of %s was not renewed for %v, and its objects may be deleted: repeat the command", id, lockTimeout),
		repository.Store.DeleteObject(ctx, path.Join(indexCollection, id)))
}

// acquireLock returns the function that releases the lock, also with an error. A renewal is a separate object, so
// that it cannot recreate a revoked lock.
func (repository Repository) acquireLock(ctx context.Context, id string) (unlock func(), err error) {
	store, lockName := repository.Store, path.Join(lockCollection, id)
	formatRenewalName := func() string { return lockName + "." + NewID(time.Now()) }
	renewalName := formatRenewalName()
	if err = store.PutObject(ctx, renewalName, markerContent); err == nil {
		err = store.PutObject(ctx, lockName, markerContent)
	}
	renewalCtx, stopRenewal := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for {
			select {
			case <-renewalCtx.Done():
				return
			case <-time.After(lockRenewalInterval):
			}
			if nextName := formatRenewalName(); store.PutObject(renewalCtx, nextName, markerContent) == nil {
				_ = store.DeleteObject(renewalCtx, renewalName)
				renewalName = nextName
			}
		}
	})
	return func() {
		stopRenewal()
		renewing.Wait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unlockTimeout)
		defer cancel()
		// An object that remains expires.
		_ = store.DeleteObject(ctx, lockName)
		_ = store.DeleteObject(ctx, renewalName)
	}, err
}

// revokeExpiredLocks reports whether any lock remains.
func (repository Repository) revokeExpiredLocks(ctx context.Context) (isLocked bool, err error) {
	names, err := repository.listNames(ctx, lockCollection)
	if err != nil {
		return false, err
	}
	isRenewed := map[string]bool{}
	for _, name := range names {
		if id, renewalID, _ := strings.Cut(name, "."); time.Since(parseIDTime(renewalID)).Abs() < lockTimeout {
			isRenewed[id] = true
		}
	}
	for _, name := range names {
		if id, _, _ := strings.Cut(name, "."); isRenewed[id] {
			isLocked = isLocked || name == id
		} else if err := repository.Store.DeleteObject(ctx, path.Join(lockCollection, name)); err != nil {
			return false, err
		}
	}
	return isLocked, nil
}
