package approval

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var testScope = Scope{Project: "heart", Bundle: Hash{7}, Table: "visits", Columns: []string{"age", "sex"}}

const distantDate = "2999-01-01"

func createCandidate(number int, share float64) Candidate {
	return Candidate{testScope, Admission{fmt.Sprint("study-", number), Hash{byte(number), 1}, map[string]float64{"standard": share}}, 5}
}

func openStandingStore(t *testing.T, endDate Date) *Store {
	store := openApprovedStore(t, 1)
	testutil.Must(store.ApproveStanding("models", testScope, 1, endDate))
	return store
}

func admitStudy(store *Store, candidate Candidate) error {
	_, err := store.AdmitStudy(candidate)
	return err
}

func findApproval(store *Store, study string) error {
	_, err := store.FindApproval(study)
	return err
}

func TestStandingApprovalCoversOnlyItsScope(t *testing.T) {
	store := openStandingStore(t, distantDate)
	for expectedText, change := range map[string]func(*Candidate){
		`its project is "lung"`:  func(candidate *Candidate) { candidate.Project = "lung" },
		"it runs bundle 0700":    func(candidate *Candidate) { candidate.Bundle[31] = 1 },
		"it runs statistics":     func(candidate *Candidate) { candidate.Bundle = Hash{} },
		`its table is "labs"`:    func(candidate *Candidate) { candidate.Table = "labs" },
		`the column "diagnosis"`: func(candidate *Candidate) { candidate.Columns = []string{"age", "diagnosis"} },
		"its share is 1.001":     func(candidate *Candidate) { candidate.SharesByPolicy["strict"] = 1.001 },
	} {
		candidate := createCandidate(1, 0.1)
		change(&candidate)
		expectError(t, admitStudy(store, candidate), ErrNotApproved)
		testutil.RequireErrorText(t, testutil.Must(store.ListStanding())[0].CheckCovers(candidate, time.Now()), expectedText)
	}
	candidate := createCandidate(1, 1)
	candidate.Columns = []string{"sex"}
	expectError(t, admitStudy(store, candidate), nil)
	if record := testutil.Must(store.CheckApproval(candidate.Study, candidate.Hash)); record.RoundLimit != 5 || record.Standing != "models" {
		t.Errorf("the record is %+v, expected 5 rounds under the standing approval", record)
	}
	_, err := store.ApproveStanding("models", candidate.Scope, 1, distantDate)
	testutil.RequireErrorText(t, err, "choose a new name")
	_, err = store.ApproveStanding("percentage", testScope, 5, distantDate)
	testutil.RequireErrorText(t, err, "expected a fraction")
}

func TestConcurrentAdmissionsKeepTheShare(t *testing.T) {
	store := openStandingStore(t, distantDate)
	var admittedCount atomic.Int32
	var callers sync.WaitGroup
	for number := range 14 {
		callers.Go(func() {
			if admitStudy(&Store{directory: store.directory, markerPrefixes: store.markerPrefixes}, createCandidate(number, 0.1)) == nil {
				admittedCount.Add(1)
			}
		})
	}
	callers.Wait()
	if admittedCount.Load() != 10 {
		t.Errorf("%d studies of share 0.1 are admitted, expected 10", admittedCount.Load())
	}
}

func TestLossOfTheDataDirectoryReturnsNoShareRoundOrRevokedStudy(t *testing.T) {
	store, kept, revoked := openStandingStore(t, distantDate), createCandidate(1, 0.5), createCandidate(2, 0.5)
	expectError(t, errors.Join(admitStudy(store, kept), admitStudy(store, revoked), store.UseRound(kept.Study, kept.Hash, 1)), nil)
	testutil.Must(store.RevokeStudy(revoked.Study))
	expectError(t, admitStudy(store, revoked), ErrNotApproved)
	expectError(t, errors.Join(os.RemoveAll(store.directory), store.CreateDirectory()), nil)

	expectError(t, admitStudy(store, createCandidate(3, 0.1)), ErrNotApproved)
	expectError(t, admitStudy(store, revoked), ErrNotApproved)
	if standing := testutil.Must(store.AdmitStudy(kept)); standing.SumShares() != 1 || testutil.Must(store.FindApproval(kept.Study)).UsedRoundCount != 1 {
		t.Errorf("the approval is %+v, expected the same shares and one used round", standing)
	}
}

func TestCopyOfStandingApprovalsAdmitsNothingUntilApprovedAgain(t *testing.T) {
	store := openStandingStore(t, distantDate)
	path := store.getStandingPath()
	content := testutil.Must(os.ReadFile(path))
	expectError(t, errors.Join(os.WriteFile(path+".copy", content, 0o600), os.Rename(path+".copy", path)), nil)
	// A write for another approval must not end the suspension.
	testutil.Must(store.ApproveStanding("counts", Scope{Project: "lung"}, 1, distantDate))
	expectError(t, admitStudy(store, createCandidate(1, 0.1)), ErrNotApproved)
	testutil.Must(store.ApproveStanding("models", testScope, 1, distantDate))
	expectError(t, admitStudy(store, createCandidate(1, 0.1)), nil)

	content = testutil.Must(os.ReadFile(path))
	content[len(content)/2] ^= 1
	expectError(t, os.WriteFile(path, content, 0o600), nil)
	testutil.RequireErrorText(t, admitStudy(store, createCandidate(2, 0.1)), "delete it")
}

func TestEndDateAndRevocationStopOnlyDependentStudies(t *testing.T) {
	// The clock starts at 2000-01-01T00:00:00Z.
	synctest.Test(t, func(t *testing.T) {
		store, dependent, independent := openStandingStore(t, "2000-01-01"), createCandidate(1, 0.1), createCandidate(2, 0.1)
		expectError(t, errors.Join(admitStudy(store, dependent), admitStudy(store, independent)), nil)
		testutil.Must(store.ApproveStudy(independent.Study, independent.Hash, 5))
		time.Sleep(24*time.Hour - time.Second)
		expectError(t, store.UseRound(dependent.Study, dependent.Hash, 1), nil)
		time.Sleep(time.Second)
		expectError(t, store.UseRound(dependent.Study, dependent.Hash, 2), ErrExpired)
		expectError(t, admitStudy(store, createCandidate(3, 0.1)), ErrNotApproved)
		_, err := store.ApproveStanding("models", testScope, 1, "2000-01-01")
		testutil.RequireErrorText(t, err, "expected today or a later day")

		testutil.Must(store.ApproveStanding("models", testScope, 1, "2000-01-02"))
		expectError(t, findApproval(store, dependent.Study), nil)
		testutil.Must(store.RevokeStanding("models"))
		expectError(t, findApproval(store, dependent.Study), ErrRevoked)
		expectError(t, findApproval(store, independent.Study), nil)
		expectError(t, admitStudy(store, createCandidate(3, 0.1)), ErrNotApproved)
	})
}

func TestRoundsOfManyStudiesAreCountedTogether(t *testing.T) {
	store := openStandingStore(t, distantDate)
	var callers sync.WaitGroup
	for number := range 8 {
		candidate := createCandidate(number, 0.1)
		expectError(t, admitStudy(store, candidate), nil)
		for round := range uint64(7) {
			callers.Go(func() { _ = store.UseRound(candidate.Study, candidate.Hash, 1+round) })
		}
	}
	callers.Wait()
	for number := range 8 {
		if record := testutil.Must(store.FindApproval(createCandidate(number, 0).Study)); record.UsedRoundCount != 5 {
			t.Errorf("the record is %+v, expected its limit of 5 used rounds", record)
		}
	}
}

func FuzzParseStanding(f *testing.F) {
	f.Add(encodeStanding([]Standing{{Name: "models", Scope: testScope, Share: 1, Admissions: []Admission{{Study: "heart"}}}}, "1/2"))
	f.Fuzz(func(t *testing.T, data []byte) {
		approvals, _ := parseStanding(data, "another file")
		if len(approvals) > 0 && SelectStanding(approvals, createCandidate(1, 0.1), time.Now()) >= 0 {
			t.Errorf("a copy of %q admits a study", data)
		}
	})
}

func TestStandingApprovalCountsALaterPolicy(t *testing.T) {
	store := openStandingStore(t, distantDate)
	var candidates []Candidate
	for number := range 4 {
		candidates = append(candidates, createCandidate(number, 0.25))
		expectError(t, admitStudy(store, candidates[number]), nil)
		// The same study, after the creation of a policy with a third of the allowance.
		candidates[number].SharesByPolicy["strict"] = 0.75
	}
	// The first study has ended, and is not recounted.
	kept, stopped, independent := candidates[1], candidates[2], candidates[3]
	testutil.Must(store.ApproveStudy(independent.Study, independent.Hash, 5))
	expectError(t, store.UseRound(stopped.Study, stopped.Hash, 1), nil)

	expectError(t, errors.Join(store.RecountStudy(independent), store.RecountStudy(kept), store.RecountStudy(kept)), nil)
	testutil.RequireErrorText(t, store.RecountStudy(stopped), `its share is 0.75 under policy "strict", and 0.75 of the approved 1 is used`)
	expectError(t, store.UseRound(stopped.Study, stopped.Hash, 2), ErrNotApproved)
	expectError(t, admitStudy(store, stopped), ErrNotApproved)
	expectError(t, errors.Join(findApproval(store, kept.Study), findApproval(store, independent.Study)), nil)
	if usedShare := testutil.Must(store.ListStanding())[0].SumShares(); usedShare != 1 {
		t.Errorf("the used share is %v, expected the 1 of the first policy", usedShare)
	}
	if record := testutil.Must(store.ApproveStudy(stopped.Study, stopped.Hash, 5)); record.UsedRoundCount != 1 {
		t.Errorf("the record is %+v, expected the one used round", record)
	}
}
