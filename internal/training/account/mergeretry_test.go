package account

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// unavailablePolicyLedger fails GetPatientPolicies while isDown is set.
type unavailablePolicyLedger struct {
	*mockLedger

	isDown atomic.Bool
}

func (ledger *unavailablePolicyLedger) GetPatientPolicies(
	ctx context.Context, request *pomonav1.GetPatientPoliciesRequest,
) (*pomonav1.GetPatientPoliciesResponse, error) {
	if ledger.isDown.Load() {
		return nil, errors.New("the shard is unavailable")
	}
	return ledger.mockLedger.GetPatientPolicies(ctx, request)
}

func TestAccountRetriesFailedMergeQuery(t *testing.T) {
	// A regular poll has a random time, and precedes the retry with a probability of about a half.
	for range 40 {
		synctest.Test(t, func(t *testing.T) {
			ledger := &unavailablePolicyLedger{mockLedger: newMockLedger(2 * worstCaseUnits)}
			options := makeOptions(t, ledger.mockLedger)
			options.Ledger = ledger
			account := openAccount(t, options)
			joinAttempt(t, account, makeAttempt("study", 1, 1, nil), 1, 2)
			ledger.setMerge(2, 1)
			attempt := makeAttempt("study", 2, 1, makeCommit(1, worstCaseUnits))
			for index, delay := range []time.Duration{mergeQueryInterval, mergeRetryDelay} {
				ledger.isDown.Store(index == 0)
				time.Sleep(delay)
				synctest.Wait()
			}
			if hold := joinAttempt(t, account, attempt, 1, 2); len(hold.Patients) != 0 {
				t.Errorf("patients are %v, expected no token of the exhausted person", hold.Patients)
			}
		})
	}
}
