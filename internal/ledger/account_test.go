package ledger_test

import (
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestUploadChargeFollowsTheAttempt(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	study := newStudyRequest("study", 10)
	study.Spec.RetainedVersionCount = 1
	f.startStudy(study)
	checkState := func(caller string, attempt *pomonav1.AttemptID, expectedState string) (hasCost bool) {
		t.Helper()
		request := &pomonav1.GetUploadChargeRequest{Attempt: attempt, Client: "agent"}
		charge := testutil.Must(f.NewClient("client/"+caller+"/agent").GetUploadCharge(f.ctx, request))
		checkEqual(t, "state", strings.TrimPrefix(charge.State.String(), "CHARGE_STATE_"), expectedState)
		return len(charge.CostUnits) > 0
	}
	aborted := f.openAttempt("study", 101)
	checkState("hospital-0", aborted, "PENDING")
	released := f.openAttempt("study", 102)
	checkState("hospital-0", aborted, "UNCHARGED")
	f.reserveAttempt(released, f.indexes...)
	checkEqual(t, "a reserved attempt has a cost", checkState("hospital-0", released, "PENDING"), false)
	commit := newCommitRequest(released, 10)
	commit.Survivors = []string{"hospital-0/agent"}
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, commit))
	checkEqual(t, "a committed attempt has a cost", checkState("hospital-0", released, "PENDING"), true)
	testutil.Must(f.aggregator.ReleaseModel(f.ctx, newReleaseRequest(released, 10)))
	checkState("hospital-0", released, "CHARGED")
	checkState("hospital-1", released, "UNCHARGED")
	checkState("hospital-0", &pomonav1.AttemptID{Study: "study", Round: 1, Attempt: 9}, "UNKNOWN")
	f.runRound("study", 2)
	checkState("hospital-0", released, "UNKNOWN")
}
