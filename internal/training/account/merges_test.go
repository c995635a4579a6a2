package account

import (
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func (ledger *mockLedger) setMerge(duplicate, kept patient.Index) {
	ledger.budgets = &pomonav1.ListHospitalBudgetsResponse{KeptBudgets: []*pomonav1.KeptBudget{{DuplicateIndex: duplicate, KeptIndex: kept}}}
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
