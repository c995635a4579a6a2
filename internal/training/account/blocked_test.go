package account

import (
	"errors"
	"math"
	"slices"
	"testing"
	"testing/synctest"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// Another study runs a round between the join and the admission. The allowance covers both only at its actual cost.
func TestHoldSettlesUploadsThatBlockAdmittedPatients(t *testing.T) {
	for name, testCase := range map[string]struct {
		state         pomonav1.ChargeState
		costUnits     []uint64
		expectedCount int
		expectedErr   error
	}{
		"released":   {stateCharged, []uint64{bestCaseUnits}, 2, nil},
		"unreleased": {statePending, []uint64{bestCaseUnits}, 0, errAdmissionBlocked},
		// This ledger admits a patient beyond the allowance.
		"undecided": {statePending, nil, 1, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			ledger := newMockLedger(worstCaseUnits + bestCaseUnits)
			account, patients := openAccount(t, makeOptions(t, ledger)), []patient.Index{1, 2}
			first, second := makeAttempt("first", 1, 1, nil), makeAttempt("second", 1, 1, nil)
			testutil.Must(account.SelectPatients(t.Context(), first, patients))
			joinAttempt(t, account, second, 1)
			ledger.setCharge(second, testCase.state, testCase.costUnits...)
			hold, err := account.HoldAllowance(first, Admission{Patients: patients, MaxNoiseMultiplier: testNoiseMultiplier * math.Sqrt2})
			if len(hold.Patients) != testCase.expectedCount || !errors.Is(err, testCase.expectedErr) {
				t.Errorf("%s: patients are %v with error %v, expected %d with %v", name, hold.Patients, err, testCase.expectedCount, testCase.expectedErr)
			}
			if err == nil {
				return
			}
			if selected := testutil.Must(account.SelectPatients(t.Context(), makeAttempt("first", 1, 2, nil), patients)); !slices.Equal(selected, patients[1:]) {
				t.Errorf("%s: the retry names %v, expected only the patient who is not blocked", name, selected)
			}
		})
	}
}
