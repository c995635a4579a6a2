package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
)

// A location or a repository belongs to one ledger: that of its records, or else that of its newest backup. Nothing in it is
// adopted, fenced, pruned or overwritten under another ledger's ID. Version 4 could mix in the backups of other ledgers,
// which are ignored and kept.

// contents is what one key shows of a location or a repository.
type contents struct {
	// ledgerID is zero if there is no record, and no backup of version 4 or later.
	ledgerID uint64
	// hasRecords is set for a location of the archive. Otherwise controlErr may say that the key opens none of its records.
	hasRecords bool
	controlErr error
	// backups are the ledger's intact ones of version 4 or later, newest first.
	backups []*statev1.BackupIndex
	// damagedBackups has the error of each index that is damaged or unreadable, by ID.
	damagedBackups map[string]error
}

func readContents(ctx context.Context, name string, source repository.Repository) (found contents, err error) {
	control, err := archive.Location{Name: name, Store: source.Store}.ReadControl(ctx, source.Key)
	if found.controlErr = err; err != nil && !errors.Is(err, repository.ErrCorrupt) {
		return found, err
	}
	for _, epoch := range slices.Sorted(maps.Keys(control.Records)) {
		found.ledgerID, found.hasRecords = control.Records[epoch].LedgerId, true
	}
	ids, err := source.ListIDs(ctx)
	if err != nil {
		return found, err
	}
	found.damagedBackups = map[string]error{}
	for _, id := range slices.Backward(ids) {
		switch index, err := source.ReadIndex(ctx, id); {
		case err != nil && !repository.IsDamage(err) && (found.ledgerID == 0 || ctx.Err() != nil):
			// Nothing else shows which ledger this is.
			return found, err
		case err != nil:
			found.damagedBackups[id] = err
		case index.GetArchive() == nil, ledgeridentity.IsRehearsal(index.Archive.Epoch):
		case found.ledgerID == 0, found.ledgerID == index.Archive.LedgerId:
			found.ledgerID, found.backups = index.Archive.LedgerId, append(found.backups, index)
		}
	}
	return found, nil
}

// checkOwner takes zero for an ID that is not known.
func checkOwner(name string, ownerID, expectedID uint64) error {
	if ownerID != 0 && expectedID != 0 && ownerID != expectedID {
		return fmt.Errorf("%s belongs to ledger %s, expected ledger %s", name, identity.LedgerID(ownerID), identity.LedgerID(expectedID))
	}
	return nil
}
