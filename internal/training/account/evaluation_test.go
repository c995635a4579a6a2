package account

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/patient"
)

func TestEvaluationFailsIfAllItsPatientsAwaitALookup(t *testing.T) {
	silent := patient.MakeIndex(silentShard, 0)
	for _, testCase := range []struct {
		isEvaluation, expectsError bool
		patients                   []patient.Index
	}{{true, true, []patient.Index{silent}}, {true, false, []patient.Index{1, silent}}, {true, false, nil}, {false, false, []patient.Index{silent}}} {
		synctest.Test(t, func(t *testing.T) {
			account := openAccount(t, makeOptions(t, newMockLedger(worstCaseUnits)))
			attempt := makeAttempt("study", 1, 1, nil)
			attempt.IsEvaluation = testCase.isEvaluation
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := account.SelectPatients(ctx, attempt, testCase.patients); (err != nil) != testCase.expectsError {
				t.Errorf("%+v: error is %v", testCase, err)
			}
		})
	}
}
