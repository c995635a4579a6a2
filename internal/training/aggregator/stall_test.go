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

// isDeferredAfterIdleTime reports whether a process without clients defers moves after holding a study in round for duration.
func isDeferredAfterIdleTime(round uint64, duration time.Duration) bool {
	var detector stallDetector
	var now time.Time
	for second := range int64(duration.Seconds()) {
		now = time.Unix(second, 0)
		detector.listStalledStudies([]*pomonav1.Study{{Name: "study", CurrentRound: round}}, now)
	}
	return detector.hasRecentStall(now)
}

func TestIdleStudyDoesNotDeferMoves(t *testing.T) {
	if isDeferredAfterIdleTime(1, 150*time.Second) {
		t.Error("a study in round 1 defers moves")
	}
	if isDeferredAfterIdleTime(2, clientStallTimeout+maxStallTimeout+time.Minute) {
		t.Error("a repeated stall in one round defers moves")
	}
}

// This test shows an open bug, and is expected to fail: a study whose trainers have stopped looks like lost clients.
func TestStudyWhoseTrainersStoppedDoesNotDeferMoves(t *testing.T) {
	if !isDeferredAfterIdleTime(2, 150*time.Second) {
		t.Fatal("moves are not deferred: if the bug is fixed, make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: the aggregator gets no study for balance for 10 minutes")
}

// This test shows an open bug, and is expected to fail: refused rosters are no stall.
func TestPartlyIsolatedAggregatorGivesItsStudyUp(t *testing.T) {
	var detector stallDetector
	for second := range int64(3600) {
		now := time.Unix(second, 0)
		detector.recordClientCall(now)
		if detector.listStalledStudies([]*pomonav1.Study{{Name: "study", CurrentRound: 2}}, now) != nil {
			t.Fatal("the study was reported: if the bug is fixed, make this the expected result and delete the known issue")
		}
	}
	t.Skip("expected failure: one client's calls keep a study that has not advanced for an hour")
}

func TestAwaitAttemptRecordsAClientCall(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var detector *stallDetector
	cluster.startAggregator(t, "only", func(started *aggregator) { detector = &started.stalls })
	cluster.createStudy(t, "called", threeHospitals, smallParameterCount, nil).waitForAttempt(nil)
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	if detector.lastClientTime.IsZero() {
		t.Error("lastClientTime is zero after AwaitAttempt")
	}
}
