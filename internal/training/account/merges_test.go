package account

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func (ledger *mockLedger) setMerge(duplicate, kept patient.Index) {
	merge := &mockMerge{duplicate, kept, 2}
	if previous := ledger.merge.Load(); previous != nil && previous.kept != kept {
		merge.tokenCount = previous.tokenCount + 1
	}
	ledger.merge.Store(merge)
}

// Patient 1 spends the whole allowance, and is then merged with the new patient 2.
func TestAccountLimitsMergedTokensTogether(t *testing.T) {
	for _, duplicate := range []patient.Index{1, 2} {
		ledger := newMockLedger(worstCaseUnits)
		options := makeOptions(t, ledger)
		account := openAccount(t, options)
		joinAttempt(t, account, makeAttempt("study", 1, 1, nil), 1)
		ledger.setMerge(duplicate, 3-duplicate)
		if hold := joinAttempt(t, account, makeAttempt("study", 2, 1, makeCommit(1, worstCaseUnits)), 2); len(hold.Patients) != 0 {
			t.Errorf("duplicate %d: the other token of an exhausted person was admitted", duplicate)
		}

		// The merge outlasts a compaction, and a ledger that forgets it.
		compactAccount(t, account)
		options.Ledger = newMockLedger(worstCaseUnits)
		if hold := joinAttempt(t, openAccount(t, options), makeAttempt("study", 3, 1, nil), 2, 3); len(hold.Patients) != 1 {
			t.Errorf("duplicate %d: patients are %v after a restart, expected only 3", duplicate, hold.Patients)
		}
	}
}

func TestAccountLearnsMergeOfKnownPatients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := newMockLedger(3 * worstCaseUnits)
		account := openAccount(t, makeOptions(t, ledger))
		joinAttempt(t, account, makeAttempt("study", 1, 1, nil), 1, 2)
		ledger.setMerge(2, 1)
		time.Sleep(mergeQueryInterval)
		for position, expectedCount := range []int{1, 0} {
			round := uint64(position + 2)
			attempt := makeAttempt("study", round, 1, makeCommit(round-1, worstCaseUnits))
			testutil.Must(account.SelectPatients(t.Context(), attempt, nil))
			synctest.Wait()
			if hold := joinAttempt(t, account, attempt, 1, 2); len(hold.Patients) != expectedCount {
				t.Errorf("round %d: patients are %v, expected %d", round, hold.Patients, expectedCount)
			}
		}
	})
}

func TestNewPatientGetsPolicyOfReassignedID(t *testing.T) {
	ledger := newMockLedger(10 * worstCaseUnits)
	options := makeOptions(t, ledger)
	account := openAccount(t, options)
	joinAttempt(t, account, makeAttempt("first", 1, 1, nil), 1)
	ledger.policy = newMockLedger(worstCaseUnits / 2).policy
	ledger.policy.Name = "restored"
	if hold := joinAttempt(t, account, makeAttempt("second", 1, 1, nil), 1, 2); len(hold.Patients) != 1 || hold.Patients[0] != 1 {
		t.Errorf("patients are %v, expected only 1, who keeps the earlier policy", hold.Patients)
	}

	// The ledger reports this policy's cost under ID 0, and the account has it under ID 2.
	ledger.policy = newMockLedger(10 * worstCaseUnits).policy
	ledger.policy.Order = 2 * testOrder
	joinAttempt(t, account, makeAttempt("third", 1, 1, nil), 3)
	compactAccount(t, account)
	costUnits := testutil.Must(accounting.ComputeCostUnits(1.2*testNoiseMultiplier, 1, 2*testOrder))
	joinAttempt(t, openAccount(t, options), makeAttempt("third", 2, 1, makeCommit(1, costUnits)))
	if spend := testutil.Must(readState(options.Path)).entries.findEntry(3).settled; spend.MinUnits != costUnits {
		t.Errorf("spend is %+v, expected MinUnits %d", spend, costUnits)
	}
}

// The ledger admits patient 2, and another agent then records in the shared account that 2 is a duplicate.
func TestHoldKeepsPatientWhoWasMergedDuringTheJoin(t *testing.T) {
	for name, testCase := range map[string]struct {
		capacityCount                         uint64
		keptIndex                             patient.Index
		isKnownBeforeJoin                     bool
		admittedPatients, expectedHeldIndexes []patient.Index
	}{
		"both tokens":               {4, 1, false, []patient.Index{1, 2}, []patient.Index{1, 2}},
		"only the duplicate":        {4, 1, false, []patient.Index{2}, []patient.Index{2}},
		"kept token is elsewhere":   {2, 9, false, []patient.Index{2}, []patient.Index{2}},
		"allowance for one token":   {3, 1, false, []patient.Index{1, 2}, []patient.Index{1}},
		"exhausted person":          {2, 1, false, []patient.Index{1, 2}, nil},
		"merge precedes the select": {4, 1, true, []patient.Index{1, 2}, []patient.Index{1}},
	} {
		ledger := newMockLedger(testCase.capacityCount * worstCaseUnits)
		options := makeOptions(t, ledger)
		account, other := openAccount(t, options), openAccount(t, options)
		joinAttempt(t, account, makeAttempt("study", 1, 1, nil), 1, 2)
		recordMerge := func() {
			ledger.setMerge(2, testCase.keptIndex)
			if err := other.pollShard(t.Context(), 0); err != nil {
				t.Fatal(err)
			}
		}
		if testCase.isKnownBeforeJoin {
			recordMerge()
		}
		attempt := makeAttempt("study", 2, 1, makeCommit(1, worstCaseUnits))
		testutil.Must(account.SelectPatients(t.Context(), attempt, testCase.admittedPatients))
		recordMerge()
		admission := Admission{Patients: testCase.admittedPatients, MaxNoiseMultiplier: testNoiseMultiplier}
		if hold := testutil.Must(account.HoldAllowance(attempt, admission)); !slices.Equal(hold.Patients, testCase.expectedHeldIndexes) {
			t.Errorf("%s: patients are %v, expected %v", name, hold.Patients, testCase.expectedHeldIndexes)
		}
	}
}

func TestMergeDuringTheJoinKeepsCapacityOfDuplicate(t *testing.T) {
	ledger := newMockLedger(10 * worstCaseUnits)
	account := openAccount(t, makeOptions(t, ledger))
	joinAttempt(t, account, makeAttempt("first", 1, 1, nil), 1)
	ledger.policy = newMockLedger(worstCaseUnits).policy
	ledger.policy.Name = "strict"
	attempt := makeAttempt("second", 1, 1, nil)
	testutil.Must(account.SelectPatients(t.Context(), attempt, []patient.Index{2}))
	joinAttempt(t, account, makeAttempt("third", 1, 1, nil), 2)
	ledger.setMerge(2, 1)
	if err := account.pollShard(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	admission := Admission{Patients: []patient.Index{2}, MaxNoiseMultiplier: testNoiseMultiplier}
	if hold := testutil.Must(account.HoldAllowance(attempt, admission)); len(hold.Patients) != 0 {
		t.Errorf("patients are %v, expected none, because another study holds the duplicate's capacity", hold.Patients)
	}
}

// Two tokens in one sum cost four times one. The account counts two, and the ledger states the rest once the merge is finished.
func TestAccountCountsReleaseThatHadBothTokens(t *testing.T) {
	for capacityUnits, expectedCount := range map[uint64]int{4 * worstCaseUnits: 0, 5 * worstCaseUnits: 1} {
		synctest.Test(t, func(t *testing.T) {
			ledger := newMockLedger(capacityUnits)
			options := makeOptions(t, ledger)
			account := openAccount(t, options)
			joinAttempt(t, account, makeAttempt("study", 1, 1, nil), 1, 2)
			ledger.overlapUnits.Store(math.MaxUint64)
			ledger.setMerge(2, 1)
			time.Sleep(time.Minute)
			attempt := makeAttempt("study", 2, 1, makeCommit(1, worstCaseUnits))
			if selected := testutil.Must(account.SelectPatients(t.Context(), attempt, []patient.Index{1})); len(selected) != 0 {
				t.Errorf("capacityUnits %d: patients are %v during the merge, expected none", capacityUnits, selected)
			}
			ledger.overlapUnits.Store(2 * worstCaseUnits)
			time.Sleep(time.Minute)
			compactAccount(t, account)
			if overlapUnits := testutil.Must(readState(options.Path)).overlapUnits[2]; overlapUnits != 2*worstCaseUnits {
				t.Errorf("the stored overlap is %d, expected %d", overlapUnits, 2*worstCaseUnits)
			}
			if hold := joinAttempt(t, account, attempt, 1); len(hold.Patients) != expectedCount {
				t.Errorf("capacityUnits %d: patients are %v, expected %d", capacityUnits, hold.Patients, expectedCount)
			}
		})
	}
}
