package repository

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

// IsDamage reports whether err is from an object that is corrupt or missing, and not from a failure of the store.
func IsDamage(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) }

// PruneBackups deletes the indexes that are older than keptCount complete backups, and returns their number. keptCount
// must be positive. A backup is complete if the store has all of its chunks, and checkBackup reports no damage.
// Prepared restores are not counted, and the backups of a ledger other than ledgerID are neither counted nor deleted.
// [Repository.DeleteUnusedChunks] frees the space.
func (repository Repository) PruneBackups(
	ctx context.Context, ledgerID uint64, keptCount int, checkBackup func(*statev1.BackupIndex) error,
) (deletedCount int, err error) {
	ids, err := repository.ListIDs(ctx)
	if err != nil || len(ids) <= keptCount {
		return 0, err
	}
	chunkNames, err := repository.listNames(ctx, chunkCollection)
	if err != nil {
		return 0, err
	}
	isForeign := func(index *statev1.BackupIndex) bool {
		ownerID := index.GetArchive().GetLedgerId()
		return ownerID != 0 && ownerID != ledgerID
	}
	for completeCount := 0; completeCount < keptCount && len(ids) > 0; ids = ids[:len(ids)-1] {
		index, err := repository.ReadIndex(ctx, ids[len(ids)-1])
		if err == nil && (index.SourceId != "" || isForeign(index) || findMissingChunk(index, chunkNames) != nil) {
			continue
		}
		if err == nil {
			err = checkBackup(index)
		}
		if err == nil {
			completeCount++
		} else if !IsDamage(err) {
			return 0, err
		}
	}
	for _, id := range ids {
		if index, err := repository.ReadIndex(ctx, id); err != nil && !IsDamage(err) {
			return deletedCount, err
		} else if isForeign(index) {
			continue
		}
		if err := repository.Store.DeleteObject(ctx, path.Join(indexCollection, id)); err != nil {
			return deletedCount, err
		}
		deletedCount++
	}
	return deletedCount, nil
}

// DeleteUnusedChunks deletes the chunks of deleted and failed backups. It leaves them to a later call if another
// writer is running. The caller must know that the key is the repository's.
func (repository Repository) DeleteUnusedChunks(ctx context.Context) error {
	chunkNames, err := repository.listNames(ctx, chunkCollection)
	if err != nil {
		return err
	}
	ids, err := repository.ListIDs(ctx)
	if err != nil {
		return err
	}
	isReferenced, isDamaged := map[string]bool{}, map[string]bool{}
	for _, id := range ids {
		index, err := repository.ReadIndex(ctx, id)
		if errors.Is(err, fs.ErrNotExist) {
			// Another command is pruning, or the index is unreadable and may share any chunk.
			return nil
		} else if isDamaged[id] = IsDamage(err); err != nil && !isDamaged[id] {
			return err
		}
		for _, chunk := range ListChunks(index) {
			isReferenced[formatChunkName(chunk)] = true
		}
	}
	// The order matters. A writer that ended before the locks were listed has changed the IDs. One that starts later
	// shares only referenced chunks, and uploads none of chunkNames.
	if isLocked, err := repository.revokeExpiredLocks(ctx); err != nil || isLocked {
		return err
	}
	if laterIDs, err := repository.ListIDs(ctx); err != nil || !slices.Equal(laterIDs, ids) {
		return err
	}
	for _, baseName := range chunkNames {
		// A damaged index keeps its own chunks, because an intact copy of it may exist.
		uploaderID, _, _ := strings.Cut(baseName, ".")
		if name := path.Join(chunkCollection, baseName); !isReferenced[name] && !isDamaged[uploaderID] && !mayWriteUnlocked(uploaderID, ids) {
			if err := repository.Store.DeleteObject(ctx, name); err != nil {
				return err
			}
		}
	}
	return nil
}

// findMissingChunk returns a chunk of index that is not among the sorted storedNames, or nil.
func findMissingChunk(index *statev1.BackupIndex, storedNames []string) *statev1.ChunkReference {
	for _, chunk := range ListChunks(index) {
		if _, found := slices.BinarySearch(storedNames, path.Base(formatChunkName(chunk))); !found {
			return chunk
		}
	}
	return nil
}
