package account

import (
	"context"
	"errors"
	"math"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func compactAccount(t *testing.T, account *Account) {
	testutil.RequireNoError(t, account.store.runTransaction(func(*state) (*statev1.AccountRecord, error) {
		return nil, account.store.writeSnapshot()
	}))
}

// The first client's upload is settled, and the file compacted, before the second client is admitted.
func TestPatientIsInOneUploadOfAnAttempt(t *testing.T) {
	for compactionCount, expected := range [][]patient.Index{{3}, {3}, nil} {
		options, attempt := makeOptions(t, newMockLedger(10*worstCaseUnits)), makeAttempt("study", 1, 1, nil)
		first := openAccount(t, options)
		options.Client = "second"
		second := openAccount(t, options)
		testutil.Must(second.SelectPatients(t.Context(), attempt, []patient.Index{2, 3}))
		joinAttempt(t, first, attempt, 1, 2)
		joinAttempt(t, first, makeAttempt("study", 2, 1, makeCommit(1)))
		for range compactionCount {
			compactAccount(t, first)
		}
		admission := Admission{Patients: []patient.Index{2, 3}, MaxNoiseMultiplier: testNoiseMultiplier * math.Sqrt2}
		hold, err := second.HoldAllowance(attempt, admission)
		if !slices.Equal(hold.Patients, expected) || (err != nil) != (expected == nil) {
			t.Errorf("%d compactions: the hold has %v with error %v, expected %v", compactionCount, hold.Patients, err, expected)
		}
	}
}

func TestReleasedHoldCostsAStrictAccountNothing(t *testing.T) {
	options := makeOptions(t, newMockLedger(worstCaseUnits))
	options.IsStrict = true
	account := openAccount(t, options)
	for number := range uint32(3) {
		hold := joinAttempt(t, account, makeAttempt("study", 1, number+1, nil), 1)
		if len(hold.Patients) != 1 {
			t.Fatalf("attempt %d holds %v, expected patient 1", number+1, hold.Patients)
		}
		testutil.RequireNoError(t, hold.Release())
	}
}

func TestLossOfSyncedFramesIsCorruption(t *testing.T) {
	for _, name := range []string{"zeroed", "truncated", "removed"} {
		options, content, lastOffset := writeTwoUploads(t)
		account := openAccount(t, options)
		testutil.RequireNoError(t, account.store.syncFile())
		account.Close()
		if clear(content[lastOffset:]); name == "truncated" {
			content = content[:lastOffset]
		}
		if testutil.RequireNoError(t, os.WriteFile(options.Path, content, 0o600)); name == "removed" {
			testutil.RequireNoError(t, os.Remove(options.Path))
		}
		for range 2 {
			if _, err := Open(options); !errors.Is(err, ErrCorrupt) {
				t.Errorf("%s: error is %v, expected ErrCorrupt", name, err)
			}
		}
		if _, err := readState(options.Path); name != "removed" && !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: the reconciliation's error is %v, expected ErrCorrupt", name, err)
		}
		testutil.RequireNoError(t, os.Remove(options.Path+".lock"))
		openAccount(t, options)
	}
}

func TestFailedWritePreventsJoinsUntilOneSucceeds(t *testing.T) {
	options := makeOptions(t, newMockLedger(10*worstCaseUnits))
	account, attempt := openAccount(t, options), makeAttempt("study", 1, 1, nil)
	makeReadOnly := func() {
		testutil.RequireNoError(t, account.store.readChanges())
		testutil.RequireNoError(t, account.store.file.Close())
		account.store.file = testutil.Must(os.Open(options.Path))
	}
	testutil.Must(account.SelectPatients(t.Context(), attempt, []patient.Index{1}))
	makeReadOnly()
	if _, err := account.HoldAllowance(attempt, Admission{Patients: []patient.Index{1}, MaxNoiseMultiplier: 20}); err == nil {
		t.Fatal("HoldAllowance succeeded on a read-only file")
	}
	makeReadOnly()
	_, err := account.SelectPatients(t.Context(), makeAttempt("study", 1, 2, nil), []patient.Index{1})
	testutil.RequireErrorText(t, err, "cannot be written")
	account.store.closeFile()
	if hold := joinAttempt(t, account, makeAttempt("study", 1, 3, nil), 1); len(hold.Patients) != 1 {
		t.Errorf("the hold has %v once the file is writable, expected patient 1", hold.Patients)
	}
}

func TestTornTailBeyondSyncMarkIsDiscarded(t *testing.T) {
	options, content, lastOffset := writeTwoUploads(t)
	for length := lastOffset; length < len(content); length++ {
		testutil.RequireNoError(t, os.WriteFile(options.Path, content[:lastOffset], 0o600))
		lockContent := testutil.Must(os.ReadFile(options.Path + ".lock"))
		clear(lockContent[:writerInodeOffset])
		testutil.RequireNoError(t, os.WriteFile(options.Path+".lock", lockContent, 0o600))
		account := openAccount(t, options)
		testutil.RequireNoError(t, account.store.syncFile())
		if mark, _ := readSyncMark(account.store.lockFile); mark.SyncedBytes != int64(lastOffset) {
			t.Fatalf("SyncedBytes is %d, expected %d", mark.SyncedBytes, lastOffset)
		}
		account.Close()
		torn := append(slices.Clone(content[:length]), make([]byte, length%2*500)...)
		testutil.RequireNoError(t, os.WriteFile(options.Path, torn, 0o600))
		testutil.Must(readState(options.Path))
		openAccount(t, options).Close()
		if actual := testutil.Must(os.ReadFile(options.Path)); !slices.Equal(actual, content[:lastOffset]) {
			t.Errorf("length %d: the file has %d bytes, expected the %d synced ones", length, len(actual), lastOffset)
		}
	}
}

func TestWaitForLockEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := makeOptions(t, newMockLedger(worstCaseUnits))
		holder, waiter := openAccount(t, options), openAccount(t, options)
		testutil.RequireNoError(t, lockAsSecondVersion(holder))
		startTime := time.Now()
		_, err := waiter.SelectPatients(t.Context(), makeAttempt("study", 1, 1, nil), nil)
		testutil.RequireErrorText(t, err, "another process holds "+options.Path)
		if elapsed := time.Since(startTime).Truncate(time.Second); elapsed != lockTimeout {
			t.Errorf("the wait took %v, expected %v", elapsed, lockTimeout)
		}

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, openErr := OpenContext(ctx, options)
		for _, err := range []error{openErr, waiter.RecordTokens(ctx, nil, nil)} {
			if !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("error is %v, expected the context's", err)
			}
		}
	})
}

// A fake clock would not advance while Close waits for the store's mutex.
func TestCloseEndsWaitForLock(t *testing.T) {
	options := makeOptions(t, newMockLedger(worstCaseUnits))
	holder, waiter := openAccount(t, options), openAccount(t, options)
	testutil.RequireNoError(t, lockAsSecondVersion(holder))
	// The test takes the mutex as a transaction does, and waits for the lock while Close runs.
	waiter.store.mutex.Lock()
	defer waiter.store.mutex.Unlock()
	go waiter.Close()
	ctx, cancel := context.WithTimeout(t.Context(), lockTimeout/2)
	defer cancel()
	if err := waiter.store.acquireFileLock(ctx); !errors.Is(err, ErrLocked) {
		t.Errorf("error is %v, expected Close to end the wait with ErrLocked", err)
	}
}

func TestSpendFollowsATokenToItsNewIndex(t *testing.T) {
	ledger := newMockLedger(2 * worstCaseUnits)
	options, tokens := makeOptions(t, ledger), []patient.Token{{1}, {2}}
	account := openAccount(t, options)
	testutil.RequireNoError(t, account.RecordTokens(t.Context(), tokens, []patient.Index{1, 2}))
	joinAttempt(t, account, makeAttempt("study", 1, 1, nil), 1, 2)
	joinAttempt(t, account, makeAttempt("study", 2, 1, makeCommit(1, worstCaseUnits)), 1)
	compactAccount(t, account)
	// The exhausted token takes the other one's old index.
	testutil.RequireNoError(t, openAccount(t, options).RecordTokens(t.Context(), tokens, []patient.Index{2, 3}))
	// Release 7ade453 ignores the tokens.
	snapshot, _, err := decodeFrame(testutil.Must(os.ReadFile(options.Path)))
	if !slices.Contains(snapshot.GetPatientIndexes(), 3) {
		t.Errorf("the snapshot has indexes %v with error %v, expected the new index 3", snapshot.GetPatientIndexes(), err)
	}

	selected := testutil.Must(openAccount(t, options).SelectPatients(t.Context(), makeAttempt("other", 1, 1, nil), []patient.Index{1, 2, 3}))
	if !slices.Equal(selected, []patient.Index{3}) {
		t.Errorf("selected %v, expected only index 3", selected)
	}
	ledger.budgets = &pomonav1.ListHospitalBudgetsResponse{
		PatientIndexes: []patient.Index{2, 3}, PolicyIds: make([]byte, 2), RemainingUnits: make([]uint64, 2), HeldUnits: make([]uint64, 2),
	}
	balances := testutil.Must(ReconcileAccounts(t.Context(), ledger, []string{options.Path}))
	if len(balances) != 2 || balances[0].Spend.MaxUnits != 2*worstCaseUnits || balances[1].Spend.MinUnits != worstCaseUnits {
		t.Errorf("balances are %+v, expected 2 worst cases and 1, and no missing patient", balances)
	}
}

// Each odd index is a duplicate of the one before it, except that the hospital has not enrolled index 6.
func TestReconciliationAddsUpAMergedPerson(t *testing.T) {
	capacityUnits := worstCaseUnits * 5 / 2
	ledger := newMockLedger(capacityUnits)
	options := makeOptions(t, ledger)
	account := openAccount(t, options)
	for study, patients := range map[string][]patient.Index{"first": {0, 1, 2, 3, 4, 5, 7}, "second": {0}} {
		attempt := makeAttempt(study, 1, 1, nil)
		joinAttempt(t, account, attempt, patients...)
		ledger.setCharge(attempt, stateCharged, worstCaseUnits)
	}
	afterOne, afterTwo := capacityUnits-worstCaseUnits, capacityUnits-2*worstCaseUnits
	ledger.budgets = &pomonav1.ListHospitalBudgetsResponse{
		PatientIndexes: []patient.Index{0, 1, 2, 3, 4, 5, 7}, PolicyIds: make([]byte, 7), HeldUnits: make([]uint64, 7),
		RemainingUnits: []uint64{0, 0, afterTwo, 0, afterOne, 0, 0},
	}
	for position, remainingUnits := range []uint64{0, afterTwo, afterOne, afterOne} {
		kept := &pomonav1.KeptBudget{DuplicateIndex: uint32(2*position + 1), KeptIndex: uint32(2 * position), RemainingUnits: remainingUnits}
		ledger.budgets.KeptBudgets = append(ledger.budgets.KeptBudgets, kept)
	}
	expected := []Status{
		StatusOverspent, StatusOverspent, StatusConsistent, StatusConsistent, StatusUndercharged, StatusUndercharged, StatusConsistent,
	}
	balances := testutil.Must(ReconcileAccounts(t.Context(), ledger, []string{options.Path}))
	for position, balance := range balances {
		if balance.Status != expected[position] {
			t.Errorf("index %d is %s, expected %s", balance.Index, balance.Status, expected[position])
		}
	}
	if balances[3].CommittedUnits != 2*worstCaseUnits {
		t.Errorf("a duplicate has CommittedUnits %d, expected the person's %d", balances[3].CommittedUnits, 2*worstCaseUnits)
	}
}

func TestCopyWithANewerLockFileIsReadable(t *testing.T) {
	options, content, lastOffset := writeTwoUploads(t)
	testutil.RequireNoError(t, openAccount(t, options).store.syncFile())
	path, mark := options.Path+"-copy", testutil.Must(os.ReadFile(options.Path+".lock"))
	testutil.RequireNoError(t, errors.Join(os.WriteFile(path, content[:lastOffset], 0o600), os.WriteFile(path+".lock", mark, 0o600)))
	_, err := readState(path)
	testutil.RequireNoError(t, err)
}
