package ledger_test

import (
	"testing"

	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestCommitIsCheckedAgainstTheHolds(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleGroupTopology)
	defer f.startStudy(newStudyRequest("study", 10))()
	attempt := f.openAttempt("study", 1)
	admitted := f.reserveAttempt(attempt, f.indexes[:2]...).AdmittedPatientSet

	commit := newCommitRequest(attempt, 10)
	commit.UnchargedPatientSet = encodeIndexes(f.indexes[2])
	for _, commit.AdmittedPatientSet = range [][]byte{nil, admitted} {
		checkError(t, getError(f.aggregator.CommitAttempt(f.ctx, commit)), apierror.InvalidArgument, "not admitted")
	}
	commit.AdmittedPatientSet = encodeIndexes(f.indexes[:3]...)
	checkError(t, getError(f.aggregator.CommitAttempt(f.ctx, commit)), apierror.InvalidArgument, "admitted_patient_set")

	commit.UnchargedPatientSet = encodeIndexes(f.indexes[1])
	for _, commit.AdmittedPatientSet = range [][]byte{admitted, nil} {
		checkEqual(t, "charged_count", testutil.Must(f.aggregator.CommitAttempt(f.ctx, commit)).Outcome.ChargedCount, 1)
	}
	f.waitUntilSettled()
	f.checkBudget(0, costUnits, 0)
	f.checkBudget(1, 0, 0)
}
