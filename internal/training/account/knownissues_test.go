package account

import (
	"errors"
	"testing"
	"testing/synctest"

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
