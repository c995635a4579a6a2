package frozen

import (
	"context"
	"fmt"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

// The restores of a repository form one chain: each starts from the previous one, or from a backup of its ledger.
// Otherwise two ledgers would assign the same indexes and version numbers.

// selectRestoreSource is [backup.SelectBackup], but refuses an index that is older than an applied restore.
func selectRestoreSource(ctx context.Context, source repository.Repository, id string) (*statev1.BackupIndex, error) {
	index, err := backup.SelectBackup(ctx, source, id)
	if err != nil {
		return nil, err
	}
	if id == "" {
		if err := checkUnrecordedRestores(ctx, source, index.Id); err != nil {
			return nil, err
		}
	}
	witnessesByID, err := source.ListApplied(ctx)
	newestID := index.Id
	for restoreID := range witnessesByID {
		newestID = max(newestID, restoreID)
	}
	if newestID != index.Id {
		return nil, fmt.Errorf("the ledger was restored after %s, and has since assigned indexes and versions: "+
			"start from backup %s or a later one", index.Id, newestID)
	}
	return index, err
}

// isSecondVersionRestore reports whether version 2 prepared index. That release did not record whether it was applied.
func isSecondVersionRestore(index *statev1.BackupIndex) bool {
	return index.GetSourceId() != "" && len(index.Manifest) == 0
}

// checkUnrecordedRestores fails if a restore that follows selectedID may have been applied without a record.
func checkUnrecordedRestores(ctx context.Context, source repository.Repository, selectedID string) error {
	ids, err := source.ListIDs(ctx)
	for _, id := range slices.Backward(ids[slices.Index(ids, selectedID)+1:]) {
		index, err := source.ReadIndex(ctx, id)
		if err != nil {
			return err
		}
		if isSecondVersionRestore(index) {
			return fmt.Errorf("version 2 prepared the restore %s after backup %s, and did not record whether it was applied: "+
				"pass the ledger.restore_id with which the lost nodes ran as the ID if it is newer than that backup, and otherwise the backup's ID",
				id, selectedID)
		}
	}
	return err
}
