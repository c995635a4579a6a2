package approval

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// A standing approval gives each study that it covers an ordinary Record, so that one check guards every round. It first
// counts the study's share durably, so a crash can waste a share but never exceed the total.
//
// All of an agent's standing approvals are one JSON object, a standingFile. It is in the account's directory, so that a rollback
// of the data directory returns no share and undoes no revocation.
const (
	standingFileVersion  = 1
	maxStandingFileBytes = 64 << 20
	// maxStandingShare refuses a percentage. Each study charges every patient of the table, so a larger share would bound nothing.
	maxStandingShare = 1
	// shareTolerance lets ten shares of 0.1 fit in 1.
	shareTolerance = 1e-9
)

// Admission is a study that a standing approval has admitted.
type Admission struct {
	Study string `json:"study"`
	Hash  Hash   `json:"hash"`
	// SharesByPolicy has what all of its rounds take of a patient's allowance. A study that ended before a policy's creation
	// lacks that policy.
	SharesByPolicy map[string]float64 `json:"shares"`
}

// Standing approves every study within its scope, until their shares under one policy reach Share or EndDate has passed.
type Standing struct {
	Name string `json:"name"`
	Scope
	Share     float64 `json:"share"`
	EndDate   Date    `json:"end_date"`
	IsRevoked bool    `json:"revoked"`
	// IsSuspended means that it was read from a copy, which may lack admissions or a revocation.
	IsSuspended bool        `json:"suspended"`
	Admissions  []Admission `json:"studies"`
}

// SumShares returns the part of Share that is used, under the policy for which that is highest.
func (standing Standing) SumShares() (total float64) {
	for _, share := range standing.sumSharesByPolicy() {
		total = max(total, share)
	}
	return total
}

func (standing Standing) sumSharesByPolicy() map[string]float64 {
	totals := map[string]float64{}
	for _, admission := range standing.Admissions {
		for policy, share := range admission.SharesByPolicy {
			totals[policy] += share
		}
	}
	return totals
}

// DescribeState returns "active" if the approval admits studies, and otherwise "revoked", "suspended" or "expired".
func (standing Standing) DescribeState(now time.Time) string {
	switch {
	case standing.IsRevoked:
		return "revoked"
	case standing.IsSuspended:
		return "suspended"
	case standing.EndDate.HasPassed(now):
		return "expired"
	default:
		return StandingActive
	}
}

// StandingActive is a result of DescribeState.
const StandingActive = "active"

// findAdmission returns the index in Admissions of the study with hash, or -1.
func (standing Standing) findAdmission(hash Hash) int {
	return slices.IndexFunc(standing.Admissions, func(admission Admission) bool { return admission.Hash == hash })
}

// computeUncountedShares returns, by policy, the part of candidate's share that Admissions lacks. It omits zeros.
func (standing Standing) computeUncountedShares(candidate Candidate) map[string]float64 {
	var counted map[string]float64
	if index := standing.findAdmission(candidate.Hash); index >= 0 {
		counted = standing.Admissions[index].SharesByPolicy
	}
	uncounted := map[string]float64{}
	for policy, share := range candidate.SharesByPolicy {
		if !(share <= counted[policy]*(1+shareTolerance)) {
			uncounted[policy] = share - counted[policy]
		}
	}
	return uncounted
}

// countShares adds the uncounted shares of candidate to Admissions.
func (standing *Standing) countShares(candidate Candidate) {
	if standing.findAdmission(candidate.Hash) < 0 {
		standing.Admissions = append(standing.Admissions, Admission{candidate.Study, candidate.Hash, map[string]float64{}})
	}
	for policy := range standing.computeUncountedShares(candidate) {
		standing.Admissions[standing.findAdmission(candidate.Hash)].SharesByPolicy[policy] = candidate.SharesByPolicy[policy]
	}
}

// CheckCovers returns why the approval does not cover candidate, or nil.
func (standing Standing) CheckCovers(candidate Candidate, now time.Time) error {
	if state := standing.DescribeState(now); state != StandingActive {
		return errors.New("the standing approval is " + state)
	}
	if err := standing.checkCovers(candidate.Scope); err != nil {
		return err
	}
	used, uncounted := standing.sumSharesByPolicy(), standing.computeUncountedShares(candidate)
	for _, policy := range slices.Sorted(maps.Keys(uncounted)) {
		if !(used[policy]+uncounted[policy] <= standing.Share*(1+shareTolerance)) {
			return fmt.Errorf("its share is %.4g under policy %q, and %.4g of the approved %v is used",
				candidate.SharesByPolicy[policy], policy, used[policy], standing.Share)
		}
	}
	return nil
}

func (standing Standing) validate(now time.Time) error {
	if _, err := time.Parse(time.DateOnly, string(standing.EndDate)); err != nil || standing.EndDate.HasPassed(now) {
		return fmt.Errorf("the end date is %.32q, expected today or a later day, as YYYY-MM-DD", standing.EndDate)
	}
	if !(standing.Share > 0 && standing.Share <= maxStandingShare) {
		return fmt.Errorf("the share is %v, expected a fraction of an allowance above 0, such as 0.1, and at most %d", standing.Share, maxStandingShare)
	}
	return identity.ValidateName("the standing approval's name", standing.Name)
}

type standingFile struct {
	FormatVersion int        `json:"format_version"`
	Approvals     []Standing `json:"approvals"`
	// These are as in recordFile.
	FileID   string `json:"file_id"`
	Checksum string `json:"crc32,omitempty"`
}

func encodeStanding(approvals []Standing, fileID string) []byte {
	file := standingFile{FormatVersion: standingFileVersion, Approvals: approvals, FileID: fileID}
	file.Checksum = fmt.Sprintf("%08x", crc32.ChecksumIEEE(marshalRecord(file)))
	return marshalRecord(file)
}

func parseStanding(data []byte, fileID string) ([]Standing, error) {
	var file standingFile
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, err
	}
	if file.FormatVersion != standingFileVersion {
		return nil, fmt.Errorf("format_version is %d, expected %d", file.FormatVersion, standingFileVersion)
	}
	if !bytes.Equal(data, encodeStanding(file.Approvals, file.FileID)) {
		return nil, errors.New("the file is corrupt or was edited")
	}
	for index := range file.Approvals {
		file.Approvals[index].IsSuspended = file.Approvals[index].IsSuspended || file.FileID != fileID
	}
	return file.Approvals, nil
}

func (store *Store) getStandingPath() string {
	return buildStudyPath(store.markerPrefixes[0], "", ".standing")
}

// ListStanding returns the standing approvals in order of creation, the ended ones included.
func (store *Store) ListStanding() (approvals []Standing, err error) {
	data, fileID, err := readIdentifiedFile(store.getStandingPath(), maxStandingFileBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if approvals, err = parseStanding(data, fileID); err != nil {
		return nil, fmt.Errorf("%s: %w: delete it, and approve the shares that remain", store.getStandingPath(), err)
	}
	return approvals, nil
}

// updateStanding stores the approvals that change returns, and then calls updateRecords with the one at index, all under the lock.
func (store *Store) updateStanding(
	change func(approvals []Standing) (changed []Standing, index int, err error), updateRecords func(Standing) error,
) (Standing, error) {
	lock, err := store.lockStore()
	if err != nil {
		return Standing{}, err
	}
	defer lock.Close()
	approvals, err := store.ListStanding()
	if err != nil {
		return Standing{}, err
	}
	approvals, index, err := change(approvals)
	if err != nil {
		return Standing{}, err
	}
	if err := store.writeStanding(approvals); err != nil {
		return Standing{}, err
	}
	return approvals[index], updateRecords(approvals[index])
}

// writeStanding requires the lock.
func (store *Store) writeStanding(approvals []Standing) error {
	path := store.getStandingPath()
	if err := config.CreatePrivateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return writeIdentifiedFile(path, func(fileID string) []byte { return encodeStanding(approvals, fileID) })
}

// copyToRecords gives the studies that still depend on standing its end date and its revocation. It requires the lock.
func (store *Store) copyToRecords(standing Standing) (err error) {
	for _, admission := range standing.Admissions {
		record, readErr := store.readRecord(admission.Study)
		switch {
		case readErr != nil && standing.IsRevoked:
			// A rollback may bring the record back.
			err = errors.Join(err, store.updateRevocationMarker(Record{Study: admission.Study, IsRevoked: true}))
		case readErr == nil && record.Standing == standing.Name && (standing.IsRevoked || !record.IsSuspended):
			record.EndDate, record.IsRevoked, record.IsSuspended = standing.EndDate, record.IsRevoked || standing.IsRevoked, false
			err = errors.Join(err, store.writeRecord(record))
		}
	}
	return err
}

func findStanding(approvals []Standing, name string) int {
	return slices.IndexFunc(approvals, func(standing Standing) bool { return standing.Name == name })
}

// ApproveStanding creates a standing approval, or changes the share and the end date of the one with the same name and scope.
// The shares of its earlier studies still count, also after a revocation.
func (store *Store) ApproveStanding(name string, scope Scope, share float64, endDate Date) (Standing, error) {
	approved := Standing{Name: name, Scope: scope, Share: share, EndDate: endDate, Admissions: []Admission{}}
	if err := approved.validate(time.Now()); err != nil {
		return Standing{}, err
	}
	return store.updateStanding(func(approvals []Standing) ([]Standing, int, error) {
		index := findStanding(approvals, name)
		if index < 0 {
			return append(approvals, approved), len(approvals), nil
		}
		if existing := approvals[index]; existing.checkCovers(scope) != nil || scope.checkCovers(existing.Scope) != nil {
			return nil, 0, fmt.Errorf("the standing approval %q exists with another project, bundle, table or columns: choose a new name", name)
		}
		approved.Admissions = approvals[index].Admissions
		approvals[index] = approved
		return approvals, index, nil
	}, store.copyToRecords)
}

// RevokeStanding also revokes the studies that the approval has admitted, except those that were then approved by their hash.
func (store *Store) RevokeStanding(name string) (Standing, error) {
	return store.updateStanding(func(approvals []Standing) ([]Standing, int, error) {
		index := findStanding(approvals, name)
		if index < 0 {
			return nil, 0, fmt.Errorf("no standing approval has the name %.64q", name)
		}
		approvals[index].IsRevoked = true
		return approvals, index, nil
	}, store.copyToRecords)
}

// IsUndecided reports whether the hospital has neither approved nor revoked study.
func (store *Store) IsUndecided(study string) bool {
	_, err := store.readRecord(study)
	return errors.Is(err, ErrNotApproved) && !errors.Is(err, ErrRevoked)
}

// SelectStanding returns the index of the approval that would admit candidate, or -1. One that has admitted it comes first,
// so that no study takes a share twice.
func SelectStanding(approvals []Standing, candidate Candidate, now time.Time) int {
	index := slices.IndexFunc(approvals, func(standing Standing) bool { return standing.findAdmission(candidate.Hash) >= 0 })
	if index >= 0 && approvals[index].CheckCovers(candidate, now) != nil {
		return -1
	} else if index >= 0 {
		return index
	}
	return slices.IndexFunc(approvals, func(standing Standing) bool { return standing.CheckCovers(candidate, now) == nil })
}

// AdmitStudy approves an undecided study under a standing approval, or fails with ErrNotApproved.
func (store *Store) AdmitStudy(candidate Candidate) (Standing, error) {
	return store.updateStanding(func(approvals []Standing) ([]Standing, int, error) {
		index := SelectStanding(approvals, candidate, time.Now())
		if index < 0 || !store.IsUndecided(candidate.Study) {
			return nil, 0, fmt.Errorf("study %q is %w by a standing approval", candidate.Study, ErrNotApproved)
		}
		approvals[index].countShares(candidate)
		return approvals, index, nil
	}, func(standing Standing) error {
		record := Record{
			Study: candidate.Study, Hash: candidate.Hash, RoundLimit: candidate.RoundCount, Standing: standing.Name, EndDate: standing.EndDate,
		}
		if err := store.restoreRoundCount(&record); err != nil || record.IsSuspended {
			return cmp.Or(err, errCorruptRoundCount)
		}
		return store.writeRecord(record)
	})
}

// RecountStudy counts an admitted study's shares under the policies that were created since its admission. If its standing
// approval does not cover those, the study becomes undecided, and the result is ErrNotApproved. Its used rounds and its earlier
// shares still count. A study that depends on no standing approval is unchanged.
func (store *Store) RecountStudy(candidate Candidate) error {
	lock, err := store.lockStore()
	if err != nil {
		return err
	}
	defer lock.Close()
	record, err := store.CheckApproval(candidate.Study, candidate.Hash)
	if err != nil || record.Standing == "" {
		return err
	}
	approvals, err := store.ListStanding()
	index := findStanding(approvals, record.Standing)
	if index < 0 || len(approvals[index].computeUncountedShares(candidate)) == 0 {
		return err
	}
	if refusal := approvals[index].CheckCovers(candidate, time.Now()); refusal != nil {
		// The removal needs no sync, because a study is recounted before it starts.
		return cmp.Or(os.Remove(filepath.Join(store.directory, candidate.Study+fileSuffix)),
			fmt.Errorf("study %q is %w by the standing approval %q: %w", candidate.Study, ErrNotApproved, record.Standing, refusal))
	}
	approvals[index].countShares(candidate)
	return store.writeStanding(approvals)
}

// ExplainRefusals returns, for each approval of candidate's project that does not cover it, the reason.
func ExplainRefusals(approvals []Standing, candidate Candidate, now time.Time) (reasons []string) {
	for _, standing := range approvals {
		if err := standing.CheckCovers(candidate, now); err != nil && standing.Project == candidate.Project {
			reasons = append(reasons, fmt.Sprintf("outside the standing approval %q: %v", standing.Name, err))
		}
	}
	return reasons
}
