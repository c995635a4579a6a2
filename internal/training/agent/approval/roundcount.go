package approval

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// A rollback of the data directory restores a record's used_round_count. So the account's directory has a second record, with
// only the hash, that count and the last round, and the higher count applies.

var errCorruptRoundCount = errors.New("the round count is corrupt")

func (store *Store) buildRoundCountPath(study string) string {
	return buildStudyPath(store.markerPrefixes[0], study, ".rounds")
}

// readRoundCount returns the second record of study, or the zero Record if it has none.
func (store *Store) readRoundCount(study string) (Record, error) {
	data, err := os.ReadFile(store.buildRoundCountPath(study))
	if errors.Is(err, fs.ErrNotExist) {
		return Record{}, nil
	} else if err != nil {
		return Record{}, err
	}
	stored, err := parseRecord(data, study)
	if err != nil {
		return Record{}, errCorruptRoundCount
	}
	return stored.Record, nil
}

// restoreRoundCount gives record the used rounds that a rollback has removed from it. A corrupt count suspends record,
// until an approval or a revocation rewrites both.
func (store *Store) restoreRoundCount(record *Record) error {
	counted, err := store.readRoundCount(record.Study)
	if errors.Is(err, errCorruptRoundCount) {
		record.IsSuspended = true
		return nil
	}
	if counted.Hash == record.Hash && counted.UsedRoundCount > record.UsedRoundCount {
		record.UsedRoundCount, record.LastRound = counted.UsedRoundCount, counted.LastRound
	}
	return err
}

// writeRoundCount durably stores the used rounds of record, unless they are stored already. It requires the store's lock.
func (store *Store) writeRoundCount(record Record) error {
	counted := Record{Study: record.Study, Hash: record.Hash, UsedRoundCount: record.UsedRoundCount, LastRound: record.LastRound}
	if stored, err := store.readRoundCount(record.Study); err == nil && (stored == counted || stored.UsedRoundCount+counted.UsedRoundCount == 0) {
		return nil
	}
	path := store.buildRoundCountPath(record.Study)
	if err := config.CreatePrivateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return config.WriteSyncedFile(path, encodeRecord(recordFile{FormatVersion: formatVersion, Record: counted}), 0o600)
}

// CheckWritable fails if a directory that UseRound writes is full or read-only. An agent would otherwise join each attempt and drop out.
func (store *Store) CheckWritable() error {
	for _, directory := range []string{store.directory, filepath.Dir(store.markerPrefixes[0])} {
		file, err := os.CreateTemp(directory, ".probe")
		if err == nil {
			removeErr := os.Remove(file.Name())
			_, err = file.Write(make([]byte, maxRecordBytes))
			err = errors.Join(err, removeErr, file.Close())
		}
		if err != nil {
			return fmt.Errorf("the used rounds cannot be written: %w", err)
		}
	}
	return nil
}
