package approval

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/training/account"
)

var testHash = Hash{1, 2, 3}

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func openApprovedStore(t *testing.T, roundLimit uint64) *Store {
	store := &Store{directory: filepath.Join(t.TempDir(), "data"), markerPrefixes: []string{filepath.Join(t.TempDir(), "account", "agent.")}}
	err := store.CreateDirectory()
	expectError(t, err, nil)
	_, err = store.ApproveStudy("heart", testHash, roundLimit)
	expectError(t, err, nil)
	return store
}

func TestRoundLimitSurvivesReopeningAndRevocation(t *testing.T) {
	store := openApprovedStore(t, 2)
	for _, round := range []uint64{3, 3, 7, 7} {
		expectError(t, store.UseRound("heart", testHash, round), nil)
	}
	store = &Store{directory: store.directory, markerPrefixes: store.markerPrefixes}
	err := store.CreateDirectory()
	expectError(t, err, nil)
	expectError(t, store.UseRound("heart", testHash, 8), ErrRoundLimit)
	expectError(t, store.UseRound("heart", testHash, 3), ErrRoundLimit)

	_, err = store.RevokeStudy("heart")
	expectError(t, err, nil)
	expectError(t, store.UseRound("heart", testHash, 7), ErrNotApproved)
	_, err = store.ApproveStudy("heart", testHash, 3)
	expectError(t, err, nil)
	expectError(t, store.UseRound("heart", testHash, 8), nil)
	expectError(t, store.UseRound("heart", testHash, 9), ErrRoundLimit)
}

func TestOnlyTheApprovedNameAndHashAreAllowed(t *testing.T) {
	store := openApprovedStore(t, 2)
	expectError(t, store.UseRound("heart", Hash{9}, 1), ErrNotApproved)
	expectError(t, store.UseRound("lung", testHash, 1), ErrNotApproved)
	_, err := store.RevokeStudy("lung")
	expectError(t, err, ErrNotApproved)
	if _, err := store.ApproveStudy("../heart", testHash, 1); err == nil {
		t.Error("a name with a path separator was approved")
	}
	if records, err := store.ListRecords(); err != nil || len(records) != 1 || records[0].UsedRoundCount != 0 {
		t.Errorf("records are %v with error %v, expected one with no rounds used", records, err)
	}
}

func TestConcurrentWritersStayWithinTheLimit(t *testing.T) {
	store := openApprovedStore(t, 5)
	var allowedCount atomic.Int32
	var writers sync.WaitGroup
	for round := range uint64(20) {
		writers.Go(func() {
			if store.UseRound("heart", testHash, round+1) == nil {
				allowedCount.Add(1)
			}
		})
	}
	writers.Wait()
	if allowedCount.Load() != 5 {
		t.Errorf("%d rounds were allowed, expected 5", allowedCount.Load())
	}
}

func TestDamagedRecordIsRefused(t *testing.T) {
	store := openApprovedStore(t, 2)
	valid := string(encodeRecord(recordFile{FormatVersion: 1, Record: Record{Study: "heart", Hash: testHash, RoundLimit: 2}}))
	for content, expected := range map[string]string{
		strings.Replace(valid, `"format_version":1`, `"format_version":4`, 1): "format_version is 4",
		strings.Replace(valid, `"used_round_count":0,`, "", 1):                "corrupt",
		strings.Replace(valid, "heart", "lung", 1):                            "corrupt",
		valid[:20]: "unexpected end",
	} {
		expectError(t, os.WriteFile(filepath.Join(store.directory, "heart"+fileSuffix), []byte(content), 0o600), nil)
		_, approveErr := store.ApproveStudy("heart", testHash, 2)
		for _, err := range []error{store.UseRound("heart", testHash, 1), approveErr} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("record %q: error is %v, expected %q", content, err, expected)
			}
		}
	}
}

// The record starts as release 7ade453 wrote it.
func TestCopiedApprovalIsSuspendedUntilApprovedAgain(t *testing.T) {
	store := openApprovedStore(t, 2)
	path := filepath.Join(store.directory, "heart"+fileSuffix)
	content := `{"format_version":1,"study":"heart","hash":"010203` + strings.Repeat("0", 58) +
		`","revoked":false,"round_limit":2,"used_round_count":1,"last_round":1}` + "\n"
	expectError(t, os.WriteFile(path, []byte(content), 0o600), nil)
	expectError(t, store.UpgradeRecords(), nil)
	expectError(t, store.CheckRound("heart", testHash, 2), nil)
	copied, err := os.ReadFile(path)
	expectError(t, err, nil)
	_, err = store.RevokeStudy("heart")
	expectError(t, err, nil)

	expectError(t, os.WriteFile(path, copied, 0o600), nil)
	expectError(t, store.UpgradeRecords(), nil)
	expectError(t, store.UseRound("heart", testHash, 2), ErrNotApproved)
	_, err = store.ApproveStudy("heart", testHash, 2)
	expectError(t, err, nil)
	moved := &Store{directory: store.directory + "-moved", markerPrefixes: store.markerPrefixes}
	expectError(t, os.Rename(store.directory, moved.directory), nil)
	expectError(t, moved.UseRound("heart", testHash, 2), nil)
	expectError(t, moved.UseRound("heart", testHash, 3), ErrRoundLimit)
}

func encodeFirstVersion(study string) []byte {
	return encodeRecord(recordFile{FormatVersion: 1, Record: Record{Study: study, Hash: testHash, RoundLimit: 2}})
}

func TestCorruptRecordDoesNotStopUpgrade(t *testing.T) {
	store := openApprovedStore(t, 2)
	path := filepath.Join(store.directory, "lung"+fileSuffix)
	expectError(t, os.WriteFile(path, encodeFirstVersion("lung"), 0o600), nil)
	expectError(t, os.WriteFile(filepath.Join(store.directory, "heart"+fileSuffix), []byte("{"), 0o600), nil)
	if err := store.UpgradeRecords(); err == nil || !strings.Contains(err.Error(), "heart"+fileSuffix) {
		t.Errorf("error is %v, expected the path of the corrupt record", err)
	}
	if content, err := os.ReadFile(path); !bytes.Contains(content, []byte(`"format_version":2`)) {
		t.Errorf("the other record is %q with error %v, expected format_version 2", content, err)
	}
}

// A hard link keeps the file's identity, as a block-level snapshot does.
func TestSnapshotOrFirstVersionCopyRevivesNoApproval(t *testing.T) {
	store := openApprovedStore(t, 2)
	path := filepath.Join(store.directory, "heart"+fileSuffix)
	expectError(t, os.Link(path, path+".snapshot"), nil)
	expectError(t, os.WriteFile(path+".copy", encodeFirstVersion("heart"), 0o600), nil)
	for _, suffix := range []string{".snapshot", ".copy"} {
		_, err := store.RevokeStudy("heart")
		expectError(t, err, nil)
		expectError(t, os.Rename(path+suffix, path), nil)
		expectError(t, store.CheckRound("heart", testHash, 1), ErrNotApproved)
		expectError(t, store.UpgradeRecords(), nil)
		expectError(t, store.CheckRound("heart", testHash, 1), ErrNotApproved)
		_, err = store.ApproveStudy("heart", testHash, 2)
		expectError(t, err, nil)
		expectError(t, store.CheckRound("heart", testHash, 1), nil)
	}
}

func TestSnapshotOfTheDataDirectoryRestoresNoUsedRound(t *testing.T) {
	store := openApprovedStore(t, 2)
	path := filepath.Join(store.directory, "heart"+fileSuffix)
	expectError(t, os.Link(path, path+".snapshot"), nil)
	expectError(t, store.UseRound("heart", testHash, 1), nil)
	expectError(t, store.UseRound("heart", testHash, 2), nil)
	expectError(t, os.Rename(path+".snapshot", path), nil)
	expectError(t, store.UseRound("heart", testHash, 3), ErrRoundLimit)
	expectError(t, store.UseRound("heart", testHash, 2), nil)

	// An approval of another hash starts from no used round.
	for _, hash := range []Hash{{9}, testHash} {
		_, err := store.ApproveStudy("heart", hash, 1)
		expectError(t, err, nil)
		expectError(t, store.CheckRound("heart", hash, 3), nil)
	}
}

func TestRollbackToBeforeTheApprovalRestoresNoUsedRound(t *testing.T) {
	store := openApprovedStore(t, 1)
	expectError(t, store.UseRound("heart", testHash, 1), nil)
	expectError(t, os.Remove(filepath.Join(store.directory, "heart"+fileSuffix)), nil)
	_, err := store.ApproveStudy("heart", testHash, 1)
	expectError(t, err, nil)
	expectError(t, store.UseRound("heart", testHash, 2), ErrRoundLimit)
	expectError(t, store.UseRound("heart", testHash, 1), nil)
}

func TestCorruptRoundCountSuspendsTheApproval(t *testing.T) {
	for _, shouldRevoke := range []bool{false, true} {
		store := openApprovedStore(t, 1)
		expectError(t, store.UseRound("heart", testHash, 1), nil)
		expectError(t, os.Truncate(store.buildRoundCountPath("heart"), 20), nil)
		expectError(t, store.UpgradeRecords(), nil)
		expectError(t, store.UseRound("heart", testHash, 1), ErrNotApproved)
		if records, err := store.ListRecords(); err != nil || len(records) != 1 || !records[0].IsSuspended {
			t.Fatalf("records are %+v with error %v, expected one that is suspended", records, err)
		}
		if shouldRevoke {
			_, err := store.RevokeStudy("heart")
			expectError(t, err, nil)
			expectError(t, store.CheckRevocation("heart"), ErrRevoked)
		}
		_, err := store.ApproveStudy("heart", testHash, 1)
		expectError(t, err, nil)
		expectError(t, store.UseRound("heart", testHash, 2), ErrRoundLimit)
		expectError(t, store.UseRound("heart", testHash, 1), nil)
	}
}

func TestStudyWithUnreadableRecordIsRevoked(t *testing.T) {
	store := openApprovedStore(t, 1)
	path := store.buildRoundCountPath("heart")
	expectError(t, os.MkdirAll(path, 0o700), nil)
	if _, err := store.RevokeStudy("heart"); err == nil || !strings.Contains(err.Error(), "is now revoked") {
		t.Errorf("error is %v, expected one that confirms the revocation", err)
	}
	expectError(t, os.Remove(path), nil)
	expectError(t, store.CheckRevocation("heart"), ErrRevoked)
}

func TestNamesOfMaximumLengthAreSupported(t *testing.T) {
	store, name := openApprovedStore(t, 1), strings.Repeat("a", 63)
	store.markerPrefixes = []string{account.BuildPath(filepath.Join(t.TempDir(), "account"), identity.DeploymentID{}, name) + "." + name + "."}
	for _, study := range []string{name, name[1:] + "b"} {
		_, err := store.ApproveStudy(study, testHash, 1)
		expectError(t, err, nil)
		expectError(t, store.UseRound(study, testHash, uint64(study[62])), nil)
		_, err = store.RevokeStudy(study)
		expectError(t, err, nil)
		expectError(t, os.Remove(filepath.Join(store.directory, study+fileSuffix)), nil)
		expectError(t, store.CheckRevocation(study), ErrRevoked)
	}
}

func TestStudyWithoutApprovalIsRevoked(t *testing.T) {
	store := openApprovedStore(t, 2)
	expectError(t, store.CheckRevocation("lung"), nil)
	for range 2 {
		_, err := store.RevokeStudy("lung")
		expectError(t, err, ErrNotApproved)
		expectError(t, store.CheckRevocation("lung"), ErrRevoked)
	}
	expectError(t, store.CheckRevocation("heart"), nil)
	_, err := store.ApproveStudy("lung", testHash, 2)
	expectError(t, err, nil)
	expectError(t, store.CheckRevocation("lung"), nil)
}

func TestUpgradeProtectsFirstVersionRevocation(t *testing.T) {
	store := openApprovedStore(t, 2)
	path := filepath.Join(store.directory, "heart"+fileSuffix)
	revoked := recordFile{FormatVersion: 1, Record: Record{Study: "heart", Hash: testHash, RoundLimit: 2, IsRevoked: true}}
	expectError(t, os.WriteFile(path, encodeRecord(revoked), 0o600), nil)
	expectError(t, store.UpgradeRecords(), nil)
	expectError(t, os.WriteFile(path, encodeFirstVersion("heart"), 0o600), nil)
	expectError(t, store.CheckRound("heart", testHash, 1), ErrNotApproved)
}

// A marker cannot be created in a directory that does not exist, even by root.
func TestRevocationUsesFirstWritableDirectoryOutsideDataDirectory(t *testing.T) {
	for _, hasWritableDirectory := range []bool{true, false} {
		store, external, link := openApprovedStore(t, 2), t.TempDir(), filepath.Join(t.TempDir(), "link")
		expectError(t, os.Symlink(store.directory, link), nil)
		store.markerPrefixes = []string{link + "/account/agent.", store.directory + "/agent.", external + "/missing/agent."}
		if hasWritableDirectory {
			store.markerPrefixes = append(store.markerPrefixes, external+"/agent.", external+"/agent.")
		}
		if _, err := store.RevokeStudy("heart"); (err == nil) != hasWritableDirectory {
			t.Fatalf("hasWritableDirectory is %t, but the error is %v", hasWritableDirectory, err)
		}
		expectError(t, store.CheckRevocation("heart"), ErrRevoked)
		if hasWritableDirectory {
			expectError(t, errors.Join(os.RemoveAll(store.directory), store.CreateDirectory()), nil)
			expectError(t, store.CheckRevocation("heart"), ErrRevoked)
		}
		_, err := store.ApproveStudy("heart", testHash, 2)
		expectError(t, errors.Join(err, store.CheckRound("heart", testHash, 1)), nil)
	}
}

func FuzzParseRecord(f *testing.F) {
	f.Add(encodeRecord(recordFile{formatVersion, Record{"heart", testHash, true, 5, 2, 9, "", "", false}, "1/2", ""}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := parseRecord(data, "heart"); err == nil && (record.Study != "heart" || !bytes.Equal(encodeRecord(record), data)) {
			t.Errorf("%q parses as %+v, which is another study's or encodes differently", data, record)
		}
	})
}
