package aggregator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

func TestFailedAttemptNamesMissingHospitalsOnlyToTheOperator(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "only", nil)
	dialer := transport.NewDialer(identitytest.IssueIdentity(t, cluster.Deployment, "researcher/a"), nil)
	researcher := ledgerclient.New(dialer, cluster.ListLedgerAddresses())
	defer researcher.Close()
	cluster.owner = researcher
	study := cluster.createStudy(t, "missing", []int{0, 1, 2, 3, 3}, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.JoinTimeout, spec.UploadTimeout = durationpb.New(3*time.Second), durationpb.New(4*time.Second)
	})
	var announced announcedAttempt
	for _, testCase := range []struct {
		joinCount, uploadCount         int
		expectedReason, expectedDetail string
	}{
		{2, 0, reasonAwaitingApprovals, "hospitals that did not join (10): hospital-10, hospital-11, hospital-2, "},
		{5, 2, reasonTooManyDropouts, "hospitals that did not upload (2): hospital-2, hospital-3"},
		{1, 0, reasonRosterRefused, "hospitals missing since the last roster (3): hospital-1, hospital-2, hospital-3"},
	} {
		announced = study.waitForAttempt(announced.GetAttempt())
		joined, joinErr := study.tryJoins(announced, study.clients[:testCase.joinCount])
		study.uploadVectors(joined[:testCase.uploadCount])
		outcome := study.waitForOutcome(announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED)
		if outcome.GetReason() != testCase.expectedReason || !strings.Contains(outcome.GetDetail(), testCase.expectedDetail) {
			t.Errorf("outcome is %v, expected %+v", outcome, testCase)
		}
		if strings.Contains(fmt.Sprint(joinErr), "hospital-") {
			t.Errorf("a client's error is %v, expected no hospital's name", joinErr)
		}
	}
	listed := requireValue(researcher.ListAttempts(t.Context(), &pomonav1.ListAttemptsRequest{Study: "missing"}))(t)
	if text := listed.String(); !strings.Contains(text, reasonAwaitingApprovals) || strings.Contains(text, "hospital-") {
		t.Errorf("a researcher sees %s, expected the reasons and no hospital's name", text)
	}
}
