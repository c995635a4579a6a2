// Package approval stores a hospital's consent to studies, and the rounds that its agent has used.
//
// The daemon and the command line share a store from different processes. A writer holds a file lock,
// and replaces a record atomically and durably, so a reader needs no lock.
package approval

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/study/bundle"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// A study's record is the file STUDY.approval: one JSON object with "format_version", the fields
// of Record and, from version 2, "file_id" and "crc32". Only a record with Standing has version 3.
const (
	formatVersion         = 2
	standingFormatVersion = 3
	lockTimeout           = 20 * time.Second
	lockRetryDelay        = 2 * time.Millisecond
	fileSuffix            = ".approval"
	lockFileName          = "approvals.lock"
	maxRecordBytes        = 4 << 10
)

// recordNamePattern matches a valid study name with fileSuffix, and so not the "._STUDY.approval" that macOS adds.
var recordNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}\.approval$`)

var (
	// ErrNotApproved means that the study was never approved, is revoked, or is approved under another hash.
	ErrNotApproved = errors.New("not approved")
	// ErrRevoked is the ErrNotApproved of a study that was revoked.
	ErrRevoked = fmt.Errorf("was revoked, and is %w", ErrNotApproved)
	// errSuspended is the ErrNotApproved of a record with IsSuspended.
	errSuspended = fmt.Errorf("%w until you approve it again", ErrNotApproved)
	// ErrExpired is the ErrNotApproved of a study whose standing approval has passed its end date.
	ErrExpired = fmt.Errorf("has expired, and is %w", ErrNotApproved)
	// ErrRoundLimit means that the agent has joined all the rounds that were approved.
	ErrRoundLimit = errors.New("all approved rounds are used")
)

// Hash is the SHA-256 of a study's specification. Its text is hex.
type Hash = bundle.Digest

// Record is the state of one study's approval.
type Record struct {
	Study     string `json:"study"`
	Hash      Hash   `json:"hash"`
	IsRevoked bool   `json:"revoked"`
	// RoundLimit bounds UsedRoundCount, the number of distinct rounds that the agent has joined.
	RoundLimit     uint64 `json:"round_limit"`
	UsedRoundCount uint64 `json:"used_round_count"`
	// LastRound is the latest round joined. Its retries are free, because at most one attempt commits.
	LastRound uint64 `json:"last_round"`
	// Standing names the standing approval that admitted the study, if one did, and EndDate is its last day.
	Standing string `json:"standing,omitempty"`
	EndDate  Date   `json:"end_date,omitempty"`
	// IsSuspended means that the file may lack a revocation or used rounds: it is a copy, or the account's count is corrupt.
	// It is not stored.
	IsSuspended bool `json:"suspended,omitempty"`
}

type recordFile struct {
	FormatVersion int `json:"format_version"`
	Record
	// FileID is that of the file to which the record was written.
	FileID string `json:"file_id,omitempty"`
	// Checksum is the CRC-32, in hex, of the record's encoding without it. encodeRecord sets it.
	Checksum string `json:"crc32,omitempty"`
}

func parseRecord(data []byte, study string) (recordFile, error) {
	var file recordFile
	if err := json.Unmarshal(data, &file); err != nil {
		return recordFile{}, err
	}
	if file.FormatVersion < 1 || file.FormatVersion > standingFormatVersion {
		return recordFile{}, fmt.Errorf("format_version is %d, expected 1 to %d", file.FormatVersion, standingFormatVersion)
	}
	// A missing or misspelled field would otherwise read as zero rounds used, or as not revoked. This also compares the checksum.
	if file.Study, file.IsSuspended = study, false; !bytes.Equal(data, encodeRecord(file)) {
		return recordFile{}, errors.New("the record is corrupt or was edited")
	}
	return file, nil
}

func encodeRecord(file recordFile) []byte {
	if file.Checksum = ""; file.FormatVersion > 1 {
		file.Checksum = fmt.Sprintf("%08x", crc32.ChecksumIEEE(marshalRecord(file)))
	}
	return marshalRecord(file)
}

func marshalRecord(file any) []byte {
	data, err := json.Marshal(file)
	if err != nil {
		panic(err) // Strings, finite numbers and hashes always marshal.
	}
	return append(data, '\n')
}

// Store is a directory of records. It is safe for concurrent use.
type Store struct {
	directory string
	// markerPrefixes start the paths at which a revocation's marker may be, in order of preference.
	markerPrefixes []string
	batcher        roundBatcher
}

// NewStore returns the store of a client's configuration, which has the table [agent]. It changes no file.
func NewStore(loaded *config.Config) *Store {
	return &Store{directory: loaded.Agent.DataDirectory, markerPrefixes: listMarkerPrefixes(loaded)}
}

// CreateDirectory must precede the first change.
func (store *Store) CreateDirectory() error {
	if err := config.CreatePrivateDirectory(store.directory); err != nil {
		return fmt.Errorf("agent.data_directory: %w", err)
	}
	return nil
}

// readRecord fails with ErrNotApproved if study has no record, or with ErrRevoked if it has only a marker.
func (store *Store) readRecord(study string) (Record, error) {
	if err := studyspec.ValidateName(study); err != nil {
		return Record{}, err
	}
	path := filepath.Join(store.directory, study+fileSuffix)
	data, fileID, err := readIdentifiedFile(path, maxRecordBytes)
	if errors.Is(err, fs.ErrNotExist) {
		if hasMarker, err := store.hasRevocationMarker(study); err != nil {
			return Record{}, err
		} else if hasMarker {
			return Record{}, fmt.Errorf("study %q %w", study, ErrRevoked)
		}
		return Record{}, fmt.Errorf("study %q is %w", study, ErrNotApproved)
	}
	if err != nil {
		return Record{}, err
	}
	stored, err := parseRecord(data, study)
	if err != nil {
		return Record{}, fmt.Errorf("%s: %w", path, err)
	}
	if !stored.IsRevoked {
		if stored.IsRevoked, err = store.hasRevocationMarker(study); err != nil {
			return Record{}, err
		}
	}
	if err := store.restoreRoundCount(&stored.Record); err != nil {
		return Record{}, err
	}
	isCopy := stored.FormatVersion >= formatVersion && stored.FileID != fileID
	stored.IsSuspended = (stored.IsSuspended || isCopy) && !stored.IsRevoked
	return stored.Record, nil
}

// FindApproval returns the record of a study that is approved, and not revoked, suspended or expired.
func (store *Store) FindApproval(study string) (Record, error) {
	record, err := store.readRecord(study)
	if err == nil && record.IsRevoked {
		return Record{}, fmt.Errorf("study %q %w", study, ErrRevoked)
	}
	if record.IsSuspended {
		return Record{}, fmt.Errorf("the approval of study %q is a copy or has a corrupt round count, and may lack a revocation "+
			"or used rounds, so it is %w", study, errSuspended)
	}
	if record.EndDate.HasPassed(time.Now()) {
		return Record{}, fmt.Errorf("study %q, which the standing approval %q covered until %s, %w", study, record.Standing, record.EndDate, ErrExpired)
	}
	return record, err
}

// CheckApproval is FindApproval, and also requires the hash.
func (store *Store) CheckApproval(study string, hash Hash) (Record, error) {
	record, err := store.FindApproval(study)
	if err == nil && record.Hash != hash {
		return Record{}, fmt.Errorf("study %q with hash %x is %w", study, hash, ErrNotApproved)
	}
	return record, err
}

// GetWriteTime returns when a study's record was last written, or the zero time.
func (store *Store) GetWriteTime(study string) time.Time {
	info, err := os.Stat(filepath.Join(store.directory, study+fileSuffix))
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// ListStudies returns the name of each study that has a record, and reads none.
func (store *Store) ListStudies() ([]string, error) {
	names, err := config.ListNames(store.directory, recordNamePattern)
	for index, name := range names {
		names[index] = strings.TrimSuffix(name, fileSuffix)
	}
	return names, err
}

// ListRecords returns every record, the revoked ones included.
func (store *Store) ListRecords() ([]Record, error) {
	names, err := store.ListStudies()
	if err != nil {
		return nil, err
	}
	records := []Record{}
	for _, name := range names {
		record, err := store.readRecord(name)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// UpgradeRecords rewrites each record that is not suspended, which gives one of format_version 1 its file_id, and a
// revocation its marker. A record that fails does not stop the others.
func (store *Store) UpgradeRecords() error {
	names, err := store.ListStudies()
	for _, name := range names {
		_, writeErr := store.replaceRecord(func() (Record, error) {
			record, err := store.readRecord(name)
			if record.IsSuspended {
				return Record{}, ErrNotApproved
			}
			return record, err
		})
		if !errors.Is(writeErr, ErrNotApproved) {
			err = errors.Join(err, writeErr)
		}
	}
	return err
}

// ApproveStudy allows roundLimit rounds in total. The rounds already used under the same hash still
// count, also after a revocation. It ends a suspension, and makes the study independent of a standing approval.
func (store *Store) ApproveStudy(study string, hash Hash, roundLimit uint64) (Record, error) {
	return store.replaceRecord(func() (Record, error) {
		record, err := store.readRecord(study)
		if err != nil && !errors.Is(err, ErrNotApproved) {
			return Record{}, err
		}
		if err != nil || record.Hash != hash {
			record = Record{Study: study, Hash: hash}
		}
		record.IsRevoked, record.RoundLimit, record.Standing, record.EndDate = false, roundLimit, "", ""
		err = store.restoreRoundCount(&record)
		return record, err
	})
}

// RevokeStudy ends an approval, and is safe to repeat. A Go program needs no approval, so a study without a record gets a
// marker. The result is still ErrNotApproved, because a mistyped name must not look like a success. A study whose record
// is unreadable also gets a marker, and the result is the read's error.
func (store *Store) RevokeStudy(study string) (Record, error) {
	if err := studyspec.ValidateName(study); err != nil {
		return Record{}, err
	}
	hasMarker := false
	record, err := store.replaceRecord(func() (Record, error) {
		record, err := store.readRecord(study)
		if err == nil {
			record.IsRevoked = true
			// The marker is first, because it needs no free block.
			hasMarker = store.updateRevocationMarker(record) == nil
			return record, nil
		}
		if err := store.updateRevocationMarker(Record{Study: study, IsRevoked: true}); err != nil {
			return Record{}, err
		}
		if errors.Is(err, ErrNotApproved) {
			return Record{}, fmt.Errorf("study %q is now revoked for Go programs with this configuration, but was %w: check its name",
				study, ErrNotApproved)
		}
		return Record{}, fmt.Errorf("study %q is now revoked, but its record is unreadable: %w", study, err)
	})
	if err != nil && hasMarker {
		err = fmt.Errorf("study %q is now revoked, but its record cannot be written: %w", study, err)
	}
	return record, err
}

// CheckRound returns the error that UseRound would, and counts nothing.
func (store *Store) CheckRound(study string, hash Hash, round uint64) error {
	_, err := store.countRound(study, hash, round)
	return err
}

// countRound returns the study's record with round counted.
func (store *Store) countRound(study string, hash Hash, round uint64) (Record, error) {
	record, err := store.CheckApproval(study, hash)
	if err != nil {
		return Record{}, err
	}
	// An earlier round counts again, so no sequence of announcements gets more than the limit.
	if round != record.LastRound {
		record.UsedRoundCount, record.LastRound = record.UsedRoundCount+1, round
	}
	if record.UsedRoundCount > record.RoundLimit {
		return Record{}, fmt.Errorf("study %q has round_limit %d: %w", study, record.RoundLimit, ErrRoundLimit)
	}
	return record, nil
}

// lockStore excludes every other writer until the result is closed.
func (store *Store) lockStore() (io.Closer, error) {
	lock := flock.New(filepath.Join(store.directory, lockFileName))
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	if _, err := lock.TryLockContext(ctx, lockRetryDelay); err != nil {
		return nil, fmt.Errorf("lock %s, which a suspended agent may hold: %w", lock.Path(), err)
	}
	return lock, nil
}

// replaceRecord calls computeRecord and stores its result, under the lock.
func (store *Store) replaceRecord(computeRecord func() (Record, error)) (Record, error) {
	lock, err := store.lockStore()
	if err != nil {
		return Record{}, err
	}
	defer lock.Close()
	record, err := computeRecord()
	if err != nil {
		return Record{}, err
	}
	record.IsSuspended = false
	return record, store.writeRecord(record)
}

// writeRecord requires the lock.
func (store *Store) writeRecord(record Record) error {
	file := recordFile{FormatVersion: formatVersion, Record: record}
	if record.Standing != "" {
		file.FormatVersion = standingFormatVersion
	}
	err := writeIdentifiedFile(filepath.Join(store.directory, record.Study+fileSuffix), func(fileID string) []byte {
		file.FileID = fileID
		return encodeRecord(file)
	})
	if err != nil {
		return err
	}
	return errors.Join(store.updateRevocationMarker(record), store.writeRoundCount(record))
}

// writeIdentifiedFile durably replaces path by a file whose content has its own ID, which a copy lacks.
func writeIdentifiedFile(path string, encodeContent func(fileID string) []byte) error {
	return config.ReplaceFiles([]string{path}, 0o600, func(_ string, file *os.File) error {
		fileID, err := getFileID(file)
		if err == nil {
			_, err = file.Write(encodeContent(fileID))
		}
		return err
	})
}

// readIdentifiedFile returns at most maxBytes of a file, and its ID.
func readIdentifiedFile(path string, maxBytes int64) (data []byte, fileID string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, "", err
	}
	defer file.Close()
	data, readErr := io.ReadAll(io.LimitReader(file, maxBytes))
	fileID, err = getFileID(file)
	return data, fileID, errors.Join(readErr, err)
}
