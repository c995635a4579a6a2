package aggregator

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// The upload deadline is beyond the test's timeout. The first overdueCount clients declare a send_delay, and miss it.
func TestUploadsCloseEarlyOnlyIfTheRoundCanOmitTheOverdueClients(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var started *aggregator
	cluster.startAggregator(t, "only", func(configured *aggregator) { started = configured })
	for name, testCase := range map[string]struct {
		clientCount, overdueCount int
		modify                    func(*pomonav1.StudySpec)
		isOmitted                 bool
	}{
		"one":          {6, 1, func(*pomonav1.StudySpec) {}, true},
		"tenth":        {20, 2, func(*pomonav1.StudySpec) {}, true},
		"more":         {19, 2, func(*pomonav1.StudySpec) {}, false},
		"client-count": {6, 1, func(spec *pomonav1.StudySpec) { spec.MinClientCount = 6 }, false},
		"noise":        {6, 1, func(spec *pomonav1.StudySpec) { spec.MaxDropout = new(0.0) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			hospitalIndexes := make([]int, testCase.clientCount)
			for index := range hospitalIndexes {
				hospitalIndexes[index] = index % 12
			}
			study := cluster.createStudy(t, name, hospitalIndexes, smallParameterCount, testCase.modify)
			for _, client := range study.clients[:testCase.overdueCount] {
				client.sendDelay = durationpb.New(0)
			}
			announced := study.waitForAttempt(nil)
			joined := study.joinClients(announced, study.clients)
			overdue, others := joined[:testCase.overdueCount], joined[testCase.overdueCount:]
			_, err := others[0].client.getService(announced.address).PostponeUpload(t.Context(),
				&pomonav1.PostponeUploadRequest{Attempt: announced.GetAttempt(), ClientIndex: overdue[0].assignment.ClientIndex})
			checkError(t, err, apierror.PermissionDenied, "not the roster index")
			uploads := requireValue(started.findAttempt(announced.GetAttempt()))(t).admission.uploads
			study.uploadVectors(others)
			if testCase.isOmitted {
				study.waitForRelease(others)
				return
			}
			pollUntil(t, func(context.Context) error {
				if expectedCount, _ := uploads.CountClients(); expectedCount > 0 || len(uploads.GetSettledChannel()) > 0 {
					return fmt.Errorf("%d clients are expected, or the runner has not woken", expectedCount)
				}
				return nil
			})
			// A wrong close would precede each of these uploads.
			for _, participation := range overdue {
				time.Sleep(roundwire.GracePeriod)
				requireValue(participation.sendUpload())(t)
			}
			study.waitForRelease(joined)
		})
	}
}

func TestEvaluationAwaitsTheDeadlineOfARoundThatClosedEarly(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var started *aggregator
	cluster.startAggregator(t, "only", func(configured *aggregator) { started = configured })
	study := cluster.createStudy(t, "evaluated", []int{0, 1, 2, 3, 4, 5}, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.RoundCount, spec.Evaluation = 3, &pomonav1.EvaluationSpec{}
		spec.JoinTimeout, spec.UploadTimeout = durationpb.New(15*time.Second), durationpb.New(30*time.Second)
	})
	study.clients[0].sendDelay = durationpb.New(0)
	first := study.waitForAttempt(nil)
	survivors := study.joinClients(first, study.clients)[1:]
	uploadDeadline := requireValue(started.findAttempt(first.GetAttempt()))(t).admission.uploadDeadline
	study.uploadVectors(survivors)
	study.waitForRelease(survivors)

	study.clients[0].sendDelay = nil
	second, survivors := study.runAttempt(first.GetAttempt())
	study.waitForRelease(survivors)
	if third := study.waitForAttempt(second.GetAttempt()); third.GetAttempt().GetRound() != 3 || time.Now().Before(uploadDeadline) {
		t.Errorf("attempt %v opened %v before round 1's upload deadline, expected the evaluation after it", third.GetAttempt(), time.Until(uploadDeadline))
	}
}
