package repository

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func newRepository(t *testing.T) Repository {
	return Repository{testutil.Must(objectstore.Open(t.TempDir())), newKey()}
}

func pruneRepository(t *testing.T, target Repository, keptCount int) {
	testutil.Must(target.PruneBackups(t.Context(), 0, keptCount, func(*statev1.BackupIndex) error { return nil }))
	testutil.RequireNoError(t, target.DeleteUnusedChunks(t.Context()))
}

// startBackup uploads one chunk of its own and shares the rest of makeKeySpace(3, 10) with parent.
func startBackup(t *testing.T, target Repository, id string, parent *statev1.BackupIndex) (*Writer, statestore.MemoryStore) {
	writer, space := target.NewWriter(&statev1.BackupIndex{Id: id}, parent), makeKeySpace(3, 10)
	space.Set([]byte("z"), []byte(id))
	testutil.RequireNoError(t, writer.WriteGroup(t.Context(), 1, func(addPair AddPairFunc) error {
		space.Scan(nil, nil, func(key, value []byte) bool { return addPair(&statev1.KeyValuePair{Key: key, Value: value}) == nil })
		return nil
	}))
	return writer, space
}

func checkRunningWriterKeepsChunks(t *testing.T, target Repository) {
	parent, _, err := writeBackup(t, target, makeKeySpace(3, 10), nil, 1)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, target.WriteLocked(t.Context(), func(id string) error {
		writer, space := startBackup(t, target, id, parent)
		_, _, err := writeBackup(t, target, makeKeySpace(3, 20), parent, 2)
		testutil.RequireNoError(t, err)
		pruneRepository(t, target, 1)
		testutil.Must(writer.Commit(t.Context()))
		return compareBackup(t, target, id, space)
	}))
	pruneRepository(t, target, 1)
	if names := testutil.Must(target.listNames(t.Context(), chunkCollection)); len(names) != 4 {
		t.Errorf("chunks are %v after the writer has ended, expected its 4", names)
	}
}

// checkUnlockedWriterKeepsChunks has a writer of the previous release, which takes no lock.
func checkUnlockedWriterKeepsChunks(t *testing.T, target Repository) {
	ctx, startTime := t.Context(), time.Now().Add(-time.Hour)
	parent, _, err := writeBackup(t, target, makeKeySpace(3, 10), nil, startTime.Add(-2*unlockedWriterTimeout).Unix())
	testutil.RequireNoError(t, err)
	startBackup(t, target, NewID(startTime.Add(-unlockedWriterTimeout)), parent)
	testutil.RequireErrorText(t, target.WriteLocked(ctx, func(id string) error {
		startBackup(t, target, id, parent)
		return errors.New("the export failed")
	}), "the export failed")
	runningID := NewID(startTime)
	writer, space := startBackup(t, target, runningID, parent)
	pruneRepository(t, target, 1)
	// A later backup starts and ends meanwhile.
	_, _, err = writeBackup(t, target, makeKeySpace(3, 10), parent, startTime.Unix()+1)
	testutil.RequireNoError(t, err)
	pruneRepository(t, target, 2)
	testutil.Must(writer.Commit(ctx))
	testutil.RequireNoError(t, compareBackup(t, target, runningID, space))
	if names := testutil.Must(target.listNames(ctx, chunkCollection)); len(names) != 4 {
		t.Errorf("chunks are %v, expected the running writer's 4, and none of the 2 failed writers", names)
	}
}

func TestWriterWhoseLockExpiresLeavesNoIndex(t *testing.T) {
	ctx, target := t.Context(), newRepository(t)
	err := target.WriteLocked(ctx, func(id string) error {
		writer, _ := startBackup(t, target, id, nil)
		renewalName := testutil.Must(target.listNames(ctx, lockCollection))[1]
		testutil.RequireNoError(t, target.Store.DeleteObject(ctx, "locks/"+renewalName))
		testutil.RequireNoError(t, target.Store.PutObject(ctx, "locks/"+id+"."+NewID(time.Now().Add(-lockTimeout)), markerContent))
		if testutil.Must(target.revokeExpiredLocks(ctx)) {
			t.Error("an expired lock is still held")
		}
		_, err := writer.Commit(ctx)
		return err
	})
	testutil.RequireErrorText(t, err, "was not renewed")
	testutil.RequireNoError(t, target.DeleteUnusedChunks(ctx))
	for _, collection := range []string{indexCollection, chunkCollection, lockCollection} {
		if names := testutil.Must(target.listNames(ctx, collection)); len(names) > 0 {
			t.Errorf("%s has %v, expected nothing", collection, names)
		}
	}
}

func TestPruningCountsOnlyCompleteBackups(t *testing.T) {
	ctx, target := t.Context(), newRepository(t)
	const oldRestore, old, kept, restore, damaged, truncated, rejected, newest = 0, 1, 2, 3, 4, 5, 6, 7
	var ids []string
	for position := range newest + 1 {
		ids = append(ids, NewID(time.Unix(int64(position), 0)))
		writer, _ := startBackup(t, target, ids[position], nil)
		if position == oldRestore || position == restore {
			writer.index.SourceId = "source"
		}
		testutil.Must(writer.Commit(ctx))
	}
	testutil.RequireNoError(t, target.Store.PutObject(ctx, "indexes/"+ids[damaged], []byte("damaged")))
	missingChunk := ListChunks(testutil.Must(target.ReadIndex(ctx, ids[truncated])))[0]
	testutil.RequireNoError(t, target.Store.DeleteObject(ctx, formatChunkName(missingChunk)))
	pruneWithError := func(checkErr error) (int, error) {
		return target.PruneBackups(ctx, 0, 2, func(index *statev1.BackupIndex) error {
			return map[string]error{ids[rejected]: checkErr}[index.Id]
		})
	}
	if deletedCount, err := pruneWithError(errors.New("timeout")); err == nil || deletedCount > 0 {
		t.Errorf("a failure of the store deleted %d indexes with error %v, expected none and an error", deletedCount, err)
	}
	testutil.Must(pruneWithError(fmt.Errorf("it %w", ErrCorrupt)))
	testutil.RequireNoError(t, target.DeleteUnusedChunks(ctx))
	if remaining := testutil.Must(target.ListIDs(ctx)); !slices.Equal(remaining, ids[kept:]) {
		t.Errorf("indexes are %v, expected %v", remaining, ids[kept:])
	}
	if names := testutil.Must(target.listNames(ctx, chunkCollection)); len(names) != 4*(newest-old)-1 {
		t.Errorf("%d chunks remain, expected those of every remaining index", len(names))
	}
}

func TestNewIDFollowsIndexFromFasterClock(t *testing.T) {
	target := newRepository(t)
	earlier, _, err := writeBackup(t, target, makeKeySpace(1, 1), nil, time.Now().Add(time.Hour).Unix())
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, target.WriteLocked(t.Context(), func(id string) error {
		if id <= earlier.Id {
			t.Errorf("ID is %s, expected one after %s", id, earlier.Id)
		}
		return nil
	}))
}
