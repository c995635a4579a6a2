package aggregator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestStallDetector(t *testing.T) {
	for name, testCase := range map[string]struct {
		advanceSecond   func(*stallDetector, *pomonav1.Study, time.Time)
		expectedSeconds []int
	}{
		"no client": {func(*stallDetector, *pomonav1.Study, time.Time) {}, []int{70, 210}},
		"clients wait for a slot": {
			func(detector *stallDetector, study *pomonav1.Study, now time.Time) {
				detector.recordClientCall(study.Name, now)
			}, nil,
		},
		"clients of another study": {
			func(detector *stallDetector, _ *pomonav1.Study, now time.Time) {
				detector.recordClientCall("other", now)
			}, []int{70, 210},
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
		if !slices.Equal(seconds, testCase.expectedSeconds) || detector.hasRecentStall(time.Unix(300, 0)) != study.ReleasePending {
			t.Errorf("%s: stalls are at %v s, expected %v s, and deferred moves only after those of trustees", name, seconds, testCase.expectedSeconds)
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

func TestStudyWhoseTrainersStoppedDoesNotDeferMoves(t *testing.T) {
	if isDeferredAfterIdleTime(2, 150*time.Second) {
		t.Error("the aggregator gets no study for balance")
	}
}

// findClientStall fails an attempt of round in each second from startSecond, and returns the second of the report, or -1.
func findClientStall(detector *stallDetector, round uint64, startSecond int64) int64 {
	for second := startSecond; second < startSecond+3600; second++ {
		now := time.Unix(second, 0)
		detector.recordClientCall("study", now)
		detector.recordClientFailure("study", now)
		if detector.listStalledStudies([]*pomonav1.Study{{Name: "study", CurrentRound: round}}, now) != nil {
			return second
		}
	}
	return -1
}

func TestPartlyIsolatedAggregatorGivesItsStudyUp(t *testing.T) {
	var detector stallDetector
	if second := findClientStall(&detector, 2, 0); second != 71 {
		t.Fatalf("the study was reported at %d s, expected 71 s", second)
	}
	// The study advances elsewhere, and returns for balance.
	now := time.Unix(findClientStall(&detector, 3, 100), 0)
	if detector.recordRelease("other"); !detector.hasRecentStall(now) {
		t.Error("moves are not deferred after the second stall")
	}
	if detector.recordRelease("study"); detector.hasRecentStall(now) {
		t.Error("moves are deferred after a release of the study")
	}
}

// reportIdleStudy returns a detector that has reported a study of round 2, which no client called, and the report's time.
func reportIdleStudy(t *testing.T) (*stallDetector, time.Time) {
	detector, studies := &stallDetector{}, []*pomonav1.Study{{Name: "study", CurrentRound: 2}}
	detector.listStalledStudies(studies, time.Unix(0, 0))
	now := time.Unix(0, 0).Add(clientStallTimeout)
	if detector.listStalledStudies(studies, now) == nil {
		t.Fatal("the study was not reported after clientStallTimeout")
	}
	return detector, now
}

func TestFirstClientStallDefersMovesUntilItIsExplained(t *testing.T) {
	for name, explainStall := range map[string]func(*stallDetector, time.Time){
		"release of another study": func(detector *stallDetector, _ time.Time) { detector.recordRelease("other") },
		"return in the same round": func(detector *stallDetector, now time.Time) {
			detector.listStalledStudies([]*pomonav1.Study{{Name: "study", CurrentRound: 2, AssignmentNumber: 2}}, now)
		},
	} {
		detector, now := reportIdleStudy(t)
		if !detector.hasRecentStall(now) {
			t.Fatal("the renewal that reports the stall accepts moves")
		}
		now = now.Add(clientStallTimeout)
		if explainStall(detector, now); detector.hasRecentStall(now) {
			t.Errorf("moves are deferred after a %s", name)
		}
	}
}

// The model's groups move a healthy study here in each second in which the aggregator accepts one. Only the probes of
// one hospital reach it.
func TestAggregatorWithTooFewClientsStallsOneStudyPerDeferral(t *testing.T) {
	detector, startTime := reportIdleStudy(t)
	var studies []*pomonav1.Study
	var moveSeconds []int
	for second := range 2400 {
		now := startTime.Add(time.Duration(second) * time.Second)
		if detector.recordClientCall("", now); !detector.hasRecentStall(now) {
			studies, moveSeconds = append(studies, &pomonav1.Study{Name: fmt.Sprint("healthy-", second), CurrentRound: 2}), append(moveSeconds, second)
		}
		names := detector.listStalledStudies(studies, now)
		studies = slices.DeleteFunc(studies, func(study *pomonav1.Study) bool { return slices.Contains(names, study.Name) })
	}
	if expected := []int{600, 1270, 1940}; !slices.Equal(moveSeconds, expected) {
		t.Errorf("%d studies moved, the first at %d s, expected moves at %v s", len(moveSeconds), slices.Min(append(moveSeconds, 2400)), expected)
	}
}

func TestRoundThatNoAggregatorUnmasksMovesLessOften(t *testing.T) {
	var detector stallDetector
	study, moveCount := &pomonav1.Study{Name: "study", CurrentRound: 2, ReleasePending: true}, 0
	for second := range int64(3600) {
		detector.recordTrusteeFailure(study.Name, time.Unix(second, 0))
		if detector.listStalledStudies([]*pomonav1.Study{study}, time.Unix(second, 0)) != nil {
			study.AssignmentNumber++
			moveCount++
		}
	}
	if isDeferred := detector.hasRecentStall(time.Unix(3600, 0)); moveCount != 10 || isDeferred {
		t.Errorf("the study moved %d times in an hour and deferral is %t, expected 10 and false", moveCount, isDeferred)
	}
}

func TestClientCallsAndRefusedRostersReachTheStallDetector(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var only *aggregator
	cluster.startAggregator(t, "only", func(started *aggregator) { only = started })
	study := cluster.createStudy(t, "called", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.JoinTimeout = durationpb.New(500 * time.Millisecond)
	})
	study.waitForOutcome(study.waitForAttempt(nil).GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED)
	var recorded studyStall
	callTime := time.Now()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	requireValue(only.AwaitAttempt(ctx, &pomonav1.AwaitAttemptRequest{Study: "called"}))(t)
	only.stalls.updateStall("called", func(stall *studyStall) { recorded = *stall })
	if recorded.idleStart.Before(callTime) || recorded.clientFailures.firstTime.IsZero() {
		t.Errorf("stall is %+v, expected a call after %s and a client failure", recorded, callTime)
	}
}

func TestAggregatorWithoutClientsAcceptsNoMove(t *testing.T) {
	detector, reportTime := reportIdleStudy(t)
	laterTime := reportTime.Add(24 * time.Hour)
	if !detector.hasRecentStall(laterTime) || !detector.awaitsClient() {
		t.Fatal("the aggregator accepts moves although no client has called it")
	}
	if detector.recordClientCall("", laterTime); detector.hasRecentStall(laterTime) || detector.awaitsClient() {
		t.Error("moves stay deferred after a client's probe")
	}
}

func TestAnnouncementNamesAnAggregatorUntilAClientReachesIt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "holder", nil)
	study := cluster.createStudy(t, "healthy", threeHospitals, smallParameterCount, nil)
	study.waitForAttempt(nil)
	var isolated *aggregator
	cluster.startAggregator(t, "isolated", func(started *aggregator) {
		isolated = started
		started.stalls.listStalledStudies(nil, time.Now())
		started.stalls.unexplainedStalls["earlier"] = struct{}{}
	})
	waitForProbeAddresses := func(expected ...string) {
		pollUntil(t, func(context.Context) error {
			if announced := study.waitForAttempt(nil); !slices.Equal(announced.GetProbeAddresses(), expected) {
				return fmt.Errorf("probe_addresses is %q, expected %q", announced.GetProbeAddresses(), expected)
			}
			return nil
		})
	}
	waitForProbeAddresses(isolated.address)
	_, err := study.clients[0].getService(isolated.address).AwaitAttempt(t.Context(), &pomonav1.AwaitAttemptRequest{})
	checkError(t, err, apierror.NotLeaseHolder, "")
	waitForProbeAddresses()
}

func TestReleaseEndsTheDeferralOfMoves(t *testing.T) {
	t.Parallel()
	cluster, stallTime := startCluster(t), time.Now()
	var detector *stallDetector
	cluster.startAggregator(t, "only", func(started *aggregator) {
		detector = &started.stalls
		detector.listStalledStudies(nil, stallTime)
		detector.deferralTimesByStudy[allStudies] = stallTime
	})
	cluster.createStudy(t, "released", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) { spec.RoundCount = 2 }).runAttempt(nil)
	pollUntil(t, func(context.Context) error {
		if detector.hasRecentStall(stallTime) {
			return errors.New("hasRecentStall is true after a release")
		}
		return nil
	})
}

// trackStall returns the detector's entry for the runner's study. The runner's aggregator must not be running.
func (runner *studyRunner) trackStall() *studyStall {
	detector := &runner.aggregator.stalls
	detector.listStalledStudies([]*pomonav1.Study{{Name: runner.name, CurrentRound: 1}}, time.Now())
	return detector.stallsByStudy[runner.name]
}

func (span *failureSpan) hasFailure() bool { return !span.firstTime.IsZero() }

func TestFailedAttemptCountsTowardTheStallOfItsCause(t *testing.T) {
	for _, testCase := range []struct {
		reason                                                    string
		lacksClients, expectsTrusteeFailure, expectsClientFailure bool
	}{
		{reason: reasonNoTrusteeQuorum, expectsTrusteeFailure: true},
		{reason: reasonInterrupted, lacksClients: true, expectsClientFailure: true},
		{reason: reasonInterrupted},
	} {
		runner, id := newStudyRunner(&aggregator{}, "study", nil), &pomonav1.AttemptID{Study: "study", Round: 1, Attempt: 1}
		stall := runner.trackStall()
		failed := &attempt{id: id, log: newStageLog(runner.logger, id, time.Now()), ended: make(chan struct{}), lacksClients: testCase.lacksClients}
		runner.failAttempt(t.Context(), failed, refusal{testCase.reason, errors.New("injected failure")})
		if stall.trusteeFailures.hasFailure() != testCase.expectsTrusteeFailure || stall.clientFailures.hasFailure() != testCase.expectsClientFailure {
			t.Errorf("stall is %+v, expected the failures of %+v", *stall, testCase)
		}
	}
}

func TestStudyThatReturnsWithoutAChargedRoundRestartsItsTimeouts(t *testing.T) {
	runner := newStudyRunner(&aggregator{}, "study", nil)
	stall, detector := runner.trackStall(), &runner.aggregator.stalls
	returnTime := stall.idleStart.Add(time.Hour)
	for _, failureTime := range []time.Time{stall.idleStart, returnTime} {
		detector.recordTrusteeFailure("study", failureTime)
		detector.recordClientFailure("study", failureTime)
	}
	names := detector.listStalledStudies([]*pomonav1.Study{{Name: "study", CurrentRound: 1, AssignmentNumber: 2}}, returnTime)
	if names != nil || stall.trusteeTimeout != trusteeStallTimeout {
		t.Errorf("stalled studies are %v and trusteeTimeout is %v, expected none and %v", names, stall.trusteeTimeout, trusteeStallTimeout)
	}
}

func TestStallAfterAReleaseCountsAsTheFirst(t *testing.T) {
	detector, _ := reportIdleStudy(t)
	detector.recordRelease("study")
	second := findClientStall(detector, 3, 100)
	detector.recordRelease("other")
	if isDeferred := detector.hasRecentStall(time.Unix(second, 0)); second < 0 || isDeferred {
		t.Errorf("the report is at %d s and deferral is %t, expected a report and false", second, isDeferred)
	}
}

func TestOnlyANewRoundRenewsAnExpiredDeferral(t *testing.T) {
	detector, reportTime := reportIdleStudy(t)
	detector.recordClientCall("", reportTime)
	other := &pomonav1.Study{Name: "other", CurrentRound: 2, ReleasePending: true}
	expiryTime := reportTime.Add(maxStallTimeout)
	for _, renewalTime := range []time.Time{expiryTime.Add(-time.Second), expiryTime} {
		if detector.listStalledStudies([]*pomonav1.Study{other}, renewalTime); detector.hasRecentStall(expiryTime) {
			t.Fatalf("a renewal %v before the expiry extended the deferral", expiryTime.Sub(renewalTime))
		}
	}
	other.CurrentRound++
	if detector.listStalledStudies([]*pomonav1.Study{other}, expiryTime); !detector.hasRecentStall(expiryTime) {
		t.Error("hasRecentStall is false after a new round, expected a renewed deferral")
	}
}

func TestRoundThatNoAggregatorCommitsMovesLessOften(t *testing.T) {
	var detector stallDetector
	study, moveCount := &pomonav1.Study{Name: "study", CurrentRound: 2}, 0
	for second := range int64(3600) {
		now := time.Unix(second, 0)
		detector.recordClientCall(study.Name, now)
		detector.recordLedgerFailure(study.Name, now)
		if detector.listStalledStudies([]*pomonav1.Study{study}, now) != nil {
			study.AssignmentNumber++
			moveCount++
		}
	}
	if isDeferred := detector.hasRecentStall(time.Unix(3600, 0)); moveCount != 10 || isDeferred {
		t.Errorf("the study moved %d times in an hour and deferral is %t, expected 10 and false", moveCount, isDeferred)
	}
}
