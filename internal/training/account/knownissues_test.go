package account

import (
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This test shows an open bug, and is expected to fail: two tokens in one sum cost four times one, and the account counts two.
func TestAccountCountsReleaseThatHadBothTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := newMockLedger(4 * worstCaseUnits)
		account := openAccount(t, makeOptions(t, ledger))
		joinAttempt(t, account, makeAttempt("study", 1, 1, nil), 1, 2)
		ledger.setMerge(2, 1)
		time.Sleep(mergeQueryInterval)
		attempt := makeAttempt("study", 2, 1, makeCommit(1, worstCaseUnits))
		testutil.Must(account.SelectPatients(t.Context(), attempt, nil))
		synctest.Wait()
		if len(joinAttempt(t, account, attempt, 1).Patients) == 0 {
			t.Fatal("the exhausted person is omitted: make this the expected result and delete the known issue")
		}
	})
	t.Skip("expected failure: the account omits the extra cost of the shared release")
}

// This test shows an open bug, and is expected to fail: both joins name a patient who has one round left in the strict account,
// and two in the ledger.
func TestStrictAccountOmitsNoAdmittedPatient(t *testing.T) {
	ledger, patients := newMockLedger(2*worstCaseUnits), []patient.Index{1}
	options := makeOptions(t, ledger)
	options.IsStrict = true
	account := openAccount(t, options)
	aborted, first, second := makeAttempt("aborted", 1, 1, nil), makeAttempt("first", 1, 1, nil), makeAttempt("second", 1, 1, nil)
	joinAttempt(t, account, aborted, 1)
	ledger.setCharge(aborted, pomonav1.ChargeState_CHARGE_STATE_UNCHARGED)
	named := testutil.Must(account.SelectPatients(t.Context(), first, patients))
	joinAttempt(t, account, second, 1)
	hold, err := account.HoldAllowance(first, Admission{Patients: named, MaxNoiseMultiplier: testNoiseMultiplier})
	if err != nil || len(hold.Patients) == len(named) {
		t.Fatal("no omitted patient is charged: make this the expected result and delete the known issue")
	}
	if named = testutil.Must(account.SelectPatients(t.Context(), makeAttempt("first", 2, 1, nil), patients)); len(named) != 0 {
		t.Fatalf("the next join names %v, expected that the charge is not repeated", named)
	}
	t.Skip("expected failure: the round charges a patient whom the update omits")
}
