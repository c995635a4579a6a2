package account

import (
	"errors"
	"testing"
	"testing/synctest"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestSuspendedLockHolderBlocksOtherAgents(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		options := makeOptions(t, newMockLedger(worstCaseUnits))
		holder, waiter := openAccount(t, options), openAccount(t, options)
		testutil.RequireNoError(t, holder.store.acquireFileLock(t.Context()))
		_, err = waiter.SelectPatients(t.Context(), makeAttempt("study", 1, 1, nil), []patient.Index{1})
	})
	if !errors.Is(err, ErrLocked) {
		t.Fatalf("error is %v: if the bug is fixed, make this the expected result and delete the known issue", err)
	}
	t.Skip("expected failure: the other agent misses the attempt")
}

func TestAccountLimitsMergedTokensSeparately(t *testing.T) {
	ledger := newMockLedger(worstCaseUnits)
	ledger.budgets = &pomonav1.ListHospitalBudgetsResponse{
		PatientIndexes: []patient.Index{1, 2}, PolicyIds: make([]byte, 2), RemainingUnits: make([]uint64, 2), HeldUnits: make([]uint64, 2),
		KeptBudgets: []*pomonav1.KeptBudget{{DuplicateIndex: 2, KeptIndex: 1}},
	}
	account := openAccount(t, makeOptions(t, ledger))
	joinAttempt(t, account, makeAttempt("study", 1, 1, nil), 1)
	if hold := joinAttempt(t, account, makeAttempt("study", 2, 1, makeCommit(1, worstCaseUnits)), 2); len(hold.Patients) == 0 {
		t.Fatal("the duplicate was omitted: the bug is fixed, so make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: the account admits the duplicate of an exhausted person")
}

func TestAccountKeepsPolicyOfReassignedID(t *testing.T) {
	ledger := newMockLedger(10 * worstCaseUnits)
	account := openAccount(t, makeOptions(t, ledger))
	joinAttempt(t, account, makeAttempt("first", 1, 1, nil), 1)
	ledger.policy = newMockLedger(worstCaseUnits / 2).policy
	ledger.policy.Name = "restored"
	if hold := joinAttempt(t, account, makeAttempt("second", 1, 1, nil), 2); len(hold.Patients) == 0 {
		t.Fatal("the new patient was omitted: the bug is fixed, so make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: a new patient gets the capacity of the ID's earlier policy")
}
