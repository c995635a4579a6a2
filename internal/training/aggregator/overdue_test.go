package aggregator

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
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

func TestEvaluationAwaitsTheDeadlineOfARoundThatClosedEarlyAtAnotherAggregator(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var started *aggregator
	stopFirst := cluster.startAggregator(t, "first", func(configured *aggregator) { started = configured })
	study := cluster.createStudy(t, "evaluated", []int{0, 1, 2, 3, 4, 5}, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.RoundCount, spec.Evaluation = 2, &pomonav1.EvaluationSpec{}
		spec.JoinTimeout, spec.UploadTimeout = durationpb.New(15*time.Second), durationpb.New(30*time.Second)
	})
	study.clients[0].sendDelay = durationpb.New(0)
	first := study.waitForAttempt(nil)
	survivors := study.joinClients(first, study.clients)[1:]
	uploadDeadline := requireValue(started.findAttempt(first.GetAttempt()))(t).admission.uploadDeadline
	study.uploadVectors(survivors)
	study.waitForRelease(survivors)

	stopFirst()
	cluster.startAggregator(t, "second", nil)
	if second := study.waitForAttempt(first.GetAttempt()); second.GetAttempt().GetRound() != 2 || time.Now().Before(uploadDeadline) {
		t.Errorf("attempt %v opened %v before round 1's upload deadline, expected the evaluation after it", second.GetAttempt(), time.Until(uploadDeadline))
	}
}

// latestVersionLedger answers GetModel with response and err.
type latestVersionLedger struct {
	pomonav1connect.LedgerServiceClient
	response *pomonav1.GetModelResponse
	err      error
}

func (ledger *latestVersionLedger) GetModel(context.Context, *pomonav1.GetModelRequest) (*pomonav1.GetModelResponse, error) {
	return ledger.response, ledger.err
}

func TestTakeoverDelaysAnEvaluationOnlyIfAClientMayHaveBeenOmitted(t *testing.T) {
	type scenario struct {
		spec   *pomonav1.StudySpec
		runner *studyRunner
		ledger *latestVersionLedger
	}
	for name, testCase := range map[string]struct {
		modify    func(scenario)
		isDelayed bool
	}{
		"missing client": {func(scenario) {}, true},
		"all clients":    {func(s scenario) { s.spec.ClientCount = 3 }, false},
		"round without a version": {func(s scenario) {
			s.spec.ClientCount, s.ledger.response.Model.Version = 3, 2
		}, true},
		"failed read":       {func(s scenario) { s.spec.ClientCount, s.ledger.err = 3, context.DeadlineExceeded }, true},
		"training round":    {func(s scenario) { s.runner.record.CurrentRound = 3 }, false},
		"only evaluations":  {func(s scenario) { s.spec.Evaluation.Interval = 1 }, false},
		"pending release":   {func(s scenario) { s.runner.record.ReleasePending = true }, false},
		"repeated attempt":  {func(s scenario) { s.runner.record.LatestAttempt = 1 }, false},
		"long period":       {func(s scenario) { s.runner.definition.schedule.period = time.Hour }, false},
		"short period":      {func(s scenario) { s.runner.definition.schedule.period = time.Minute }, true},
		"no earlier runner": {func(s scenario) { s.runner.takeoverDeadline = time.Time{} }, false},
	} {
		spec := &pomonav1.StudySpec{ClientCount: 4, RoundCount: 4, Evaluation: &pomonav1.EvaluationSpec{Interval: 4}}
		ledger := &latestVersionLedger{response: &pomonav1.GetModelResponse{
			Model: &pomonav1.ModelVersion{Version: 3}, Survivors: []string{"a/0", "b/0", "c/0"},
		}}
		runner := &studyRunner{
			aggregator: &aggregator{ledger: ledger}, record: &pomonav1.Study{CurrentRound: 4}, takeoverDeadline: time.Now().Add(time.Hour),
			definition: &studyDefinition{spec: &studyspec.Spec{StudySpec: spec}, schedule: schedule{uploadTimeout: time.Hour}},
		}
		testCase.modify(scenario{spec, runner, ledger})
		if openTime := runner.findEvaluationOpenTime(t.Context()); openTime.IsZero() == testCase.isDelayed {
			t.Errorf("%s: the open time is %v, expected isDelayed %t", name, openTime, testCase.isDelayed)
		}
	}
}
