package account

import (
	"math"
	"testing"
	"testing/synctest"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// Another study runs a round between the join and the admission. The allowance covers both only at its actual cost.
func TestHoldSettlesUploadsThatBlockAdmittedPatients(t *testing.T) {
	for state, expectedCount := range map[pomonav1.ChargeState]int{
		pomonav1.ChargeState_CHARGE_STATE_CHARGED: 1, pomonav1.ChargeState_CHARGE_STATE_PENDING: 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			ledger := newMockLedger(worstCaseUnits + bestCaseUnits)
			account, patients := openAccount(t, makeOptions(t, ledger)), []patient.Index{1}
			first, second := makeAttempt("first", 1, 1, nil), makeAttempt("second", 1, 1, nil)
			testutil.Must(account.SelectPatients(t.Context(), first, patients))
			joinAttempt(t, account, second, 1)
			ledger.setCharge(second, state, bestCaseUnits)
			hold := testutil.Must(account.HoldAllowance(first, Admission{Patients: patients, MaxNoiseMultiplier: testNoiseMultiplier * math.Sqrt2}))
			if len(hold.Patients) != expectedCount {
				t.Errorf("%v: patients are %v, expected %d", state, hold.Patients, expectedCount)
			}
		})
	}
}
