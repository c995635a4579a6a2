package account

import (
	"testing"
	"testing/synctest"
	"time"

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
