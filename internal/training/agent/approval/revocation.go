package approval

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// Nothing in a directory can show that the whole of it was rolled back. So a revocation is also an empty file in the account's
// directory, which overrides the study's record until the study is approved again.

func (store *Store) buildMarkerPath(study string) string {
	return store.markerPrefix + study + ".revoked"
}

func (store *Store) hasRevocationMarker(study string) (bool, error) {
	_, err := os.Stat(store.buildMarkerPath(study))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// updateRevocationMarker durably creates or removes the marker of record's study. It requires the store's lock.
func (store *Store) updateRevocationMarker(record Record) error {
	path := store.buildMarkerPath(record.Study)
	switch hasMarker, err := store.hasRevocationMarker(record.Study); {
	case err != nil || hasMarker == record.IsRevoked:
		return err
	case hasMarker:
		return errors.Join(os.Remove(path), config.SyncDirectory(filepath.Dir(path)))
	}
	if err := config.CreatePrivateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return config.WriteSyncedFile(path, nil, 0o600)
}

// CheckRevocation fails with ErrRevoked if study was revoked. It requires no approval, and any study passes if store is nil.
func (store *Store) CheckRevocation(study string) error {
	if store == nil {
		return nil
	}
	_, err := store.FindApproval(study)
	if errors.Is(err, ErrNotApproved) && !errors.Is(err, ErrRevoked) {
		return nil
	}
	return err
}
