package account

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// In the second case, the kept token is another hospital's until a further merge.
func TestAccountLearnsMergeByTheNextRound(t *testing.T) {
	for _, keptIndexes := range [][]patient.Index{{1}, {9, 1}} {
		synctest.Test(t, func(t *testing.T) {
			ledger := newMockLedger(3 * worstCaseUnits)
			account := openAccount(t, makeOptions(t, ledger))
			joinAttempt(t, account, makeAttempt("study", 1, 1, nil), 1)
			joinAttempt(t, account, makeAttempt("study", 2, 1, makeCommit(1, worstCaseUnits)), 2)
			joinAttempt(t, account, makeAttempt("study", 3, 1, makeCommit(2, worstCaseUnits)), 2)
			for _, kept := range keptIndexes {
				ledger.setMerge(2, kept)
				time.Sleep(30 * time.Second)
			}
			if hold := joinAttempt(t, account, makeAttempt("study", 4, 1, makeCommit(3, worstCaseUnits)), 1); len(hold.Patients) != 0 {
				t.Errorf("kept indexes %v: the account permits a person whom a merge has exhausted", keptIndexes)
			}
		})
	}
}

func TestMergePollsHaveABoundedRateAndListOnlyNewDuplicates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := newMockLedger(worstCaseUnits)
		var patients []patient.Index
		for shard := range uint32(100) {
			patients = append(patients, patient.MakeIndex(shard, 1))
		}
		joinAttempt(t, openAccount(t, makeOptions(t, ledger)), makeAttempt("study", 1, 1, nil), patients...)
		time.Sleep(10 * time.Minute)
		ledger.callCount.Store(0)
		ledger.listedCount.Store(0)
		ledger.setMerge(patients[0], patients[1])
		time.Sleep(1000 * mergePollSpacing)
		if callCount, listedCount := ledger.callCount.Load(), ledger.listedCount.Load(); callCount > 1100 || listedCount != 1 {
			t.Errorf("%d calls list %d patients, expected about 1000 and 1", callCount, listedCount)
		}
	})
}

// unavailableKeptLedger omits the kept tokens of its first response that has any.
type unavailableKeptLedger struct {
	*mockLedger

	hasOmitted atomic.Bool
}

func (ledger *unavailableKeptLedger) GetPatientPolicies(
	ctx context.Context, request *pomonav1.GetPatientPoliciesRequest,
) (*pomonav1.GetPatientPoliciesResponse, error) {
	response, err := ledger.mockLedger.GetPatientPolicies(ctx, request)
	if len(response.GetKeptIndexes()) > 0 && !ledger.hasOmitted.Swap(true) {
		response.DuplicateIndexes, response.KeptIndexes = nil, nil
	}
	return response, err
}

func TestMergePollRepeatsAnOmittedKeptToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := &unavailableKeptLedger{mockLedger: newMockLedger(worstCaseUnits)}
		options := makeOptions(t, ledger)
		joinAttempt(t, openAccount(t, options), makeAttempt("study", 1, 1, nil), 1, 2)
		ledger.setMerge(2, 1)
		time.Sleep(time.Minute)
		if keptIndexes := testutil.Must(readState(options.Path)).keptIndexes; keptIndexes[2] != 1 {
			t.Errorf("keptIndexes is %v, expected that 2 is a duplicate of 1", keptIndexes)
		}
	})
}
