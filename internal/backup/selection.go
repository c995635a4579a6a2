package backup

import (
	"cmp"
	"context"
	"net/url"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

// Selection is the result of [SelectLocation].
type Selection struct {
	repository.Repository
	name   string
	opener storeOpener
	// failures has the error of each location that was not compared, by name. It may have the newest record.
	failures map[string]error
}

// SelectLocation returns the first of names that has the ledger's newest record, or else the first that can be opened. A
// location that was removed as lost has only older records, which need not lead to its successor. proxyURL may be nil.
func SelectLocation(ctx context.Context, names []string, key *repository.Key, proxyURL *url.URL) (Selection, error) {
	return newOpener(proxyURL).selectLocation(ctx, names, key)
}

func (opener storeOpener) selectLocation(ctx context.Context, names []string, key *repository.Key) (selected Selection, err error) {
	selected.Key, selected.opener, selected.failures = key, opener, map[string]error{}
	var newest *statev1.ArchiveRecord
	for _, name := range names {
		store, openErr := opener.openStore(name)
		if err = cmp.Or(err, openErr); openErr != nil {
			selected.failures[name] = openErr
			continue
		}
		if len(names) > 1 {
			control, err := archive.Location{Name: name, Store: store}.ReadControl(ctx, key)
			if err != nil {
				selected.failures[name] = err
			}
			for _, record := range control.Records {
				if newest == nil || isLaterRecord(record, newest) {
					selected.name, selected.Store, newest = name, store, record
				}
			}
		}
		if selected.Store == nil {
			selected.name, selected.Store = name, store
		}
	}
	if selected.Store != nil {
		return selected, nil
	}
	return selected, err
}

// isLaterRecord reports whether record follows other in one ledger's history. A restore that has not run is earlier than
// any epoch that has, because the next restore passes over it.
func isLaterRecord(record, other *statev1.ArchiveRecord) bool {
	if hasRun(record) != hasRun(other) {
		return hasRun(record)
	}
	order := cmp.Or(cmp.Compare(record.Epoch, other.Epoch), cmp.Compare(record.Settings.GetVersion(), other.Settings.GetVersion()))
	return record.LedgerId == other.LedgerId && order > 0
}
