package aggregator

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
)

func TestStallDetector(t *testing.T) {
	for name, testCase := range map[string]struct {
		advanceSecond   func(*stallDetector, *pomonav1.Study, time.Time)
		expectedSeconds []int
	}{
		"no client": {func(*stallDetector, *pomonav1.Study, time.Time) {}, []int{70, 210}},
		"clients of any study": {
			func(detector *stallDetector, _ *pomonav1.Study, now time.Time) { detector.recordClientCall(now) }, nil,
		},
		"clients are training": {
			func(_ *stallDetector, study *pomonav1.Study, _ time.Time) {
				study.UndecidedState = pomonav1.OutcomeState_OUTCOME_STATE_RESERVED
			}, nil,
		},
		"trustees fail in every round once": {
			func(detector *stallDetector, study *pomonav1.Study, now time.Time) {
				detector.recordTrusteeFailure(study.Name, now)
				study.CurrentRound++
			}, nil,
		},
		"trustees fail for 30 s": {
			func(detector *stallDetector, study *pomonav1.Study, now time.Time) {
				if study.ReleasePending = true; now.Unix() < 30 {
					detector.recordTrusteeFailure(study.Name, now)
				}
			}, []int{11, 22},
		},
	} {
		var detector stallDetector
		var seconds []int
		study := &pomonav1.Study{Name: "study", CurrentRound: 2}
		for second := range 300 {
			now := time.Unix(int64(second), 0)
			testCase.advanceSecond(&detector, study, now)
			if detector.listStalledStudies([]*pomonav1.Study{study}, now) != nil {
				seconds = append(seconds, second)
			}
		}
		if !slices.Equal(seconds, testCase.expectedSeconds) || detector.hasRecentStall(time.Unix(300, 0)) != (seconds != nil) {
			t.Errorf("%s: stalls are at %v s, expected %v s, and deferred moves after any", name, seconds, testCase.expectedSeconds)
		}
	}
}

type unrevealingTrustee struct {
	pomonav1connect.TrusteeServiceClient
}

func (unrevealingTrustee) RevealShares(context.Context, *pomonav1.RevealSharesRequest) (*pomonav1.RevealSharesResponse, error) {
	return nil, errors.New("the trustee is unreachable")
}

func TestAggregatorThatCannotUnmaskGivesItsStudyUp(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "isolated", func(started *aggregator) {
		for _, processes := range requireValue(started.trustees.getCurrentClients())(t).processes {
			processes[0].TrusteeServiceClient = unrevealingTrustee{processes[0].TrusteeServiceClient}
		}
	})
	study := cluster.createStudy(t, "moved", threeHospitals, smallParameterCount, nil)
	_, survivors := study.runAttempt(nil)
	cluster.startAggregator(t, "connected", nil)
	study.waitForRelease(survivors)
}
