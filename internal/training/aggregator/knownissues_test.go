package aggregator

import (
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// Each test in this file shows an open bug, and is expected to fail.

// findStallDelay calls advanceSecond until the runner's study is reported, and returns how long that took, or maxStallTimeout.
func findStallDelay(t *testing.T, advanceSecond func(*testing.T, *studyRunner)) (delay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		runner, studies := newStudyRunner(&aggregator{}, "study", nil), []*pomonav1.Study{{Name: "study", CurrentRound: 1}}
		for ; delay < maxStallTimeout && runner.aggregator.stalls.listStalledStudies(studies, time.Now()) == nil; delay += time.Second {
			advanceSecond(t, runner)
			time.Sleep(time.Second)
		}
	})
	return delay
}

func TestAggregatorWithoutClientsGivesItsStudyUpWithinALease(t *testing.T) {
	delay := findStallDelay(t, func(*testing.T, *studyRunner) {})
	testutil.ExpectFailure(t, delay > 2*leaseDuration, "the study is reported after %v", delay)
}

func TestOverloadedAggregatorGivesAFailingStudyUpSoon(t *testing.T) {
	delay := findStallDelay(t, func(_ *testing.T, runner *studyRunner) {
		runner.aggregator.overload.lateStudyCount.Store(minLateStudyCount + 1)
		runner.aggregator.stalls.recordClientCall(runner.name, time.Now())
		runner.aggregator.stalls.recordClientFailure(runner.name, time.Now())
	})
	testutil.ExpectFailure(t, delay > time.Minute, "the study is reported after %v", delay)
}
