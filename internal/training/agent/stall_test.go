package agent

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// stallFixture runs charged rounds with a secret sample, whose calls block until release is closed.
type stallFixture struct {
	*fixture
	study   *Study
	round   uint64
	release chan struct{}
}

func newStallFixture(t *testing.T) *stallFixture {
	base := newFixture(t, 0.5)
	base.editSpec(func(spec *pomonav1.StudySpec) { spec.RoundCount = 40 })
	fixture := &stallFixture{fixture: base, study: base.openStudy(), release: make(chan struct{})}
	t.Cleanup(func() { close(fixture.release) })
	return fixture
}

// runLateRounds runs at most maxCount rounds, each with a score increment of 7.5. err is context.Canceled if the agent waits.
func (fixture *stallFixture) runLateRounds(maxCount int) (joinedCount int, err error) {
	t, release := fixture.t, fixture.release
	// AwaitAttempt returns an open attempt even if its context has ended, unless it must wait.
	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	for ; joinedCount < maxCount; joinedCount++ {
		fixture.announceRound(fixture.study, fixture.round+1, &pomonav1.CommitSummary{Round: fixture.round, Attempt: 1, SurvivorMask: []byte{0xf}})
		fixture.round++
		attempt, err := fixture.study.AwaitAttempt(canceledCtx)
		if err != nil {
			return joinedCount, err
		}
		update := testutil.Must(attempt.Join(t.Context(), nil))
		update.trainingDeadline = time.Now()
		mustSucceed(t, update.Train(t.Context(), nil, func(context.Context, *model.Model, *Update) error { <-release; return nil }))
		testutil.Must(update.Seal(t.Context(), nil)).Close()
		// Neither the sample nor the noise can be seeded, so the count is replaced, with negligible noise.
		count := attempt.trainer.failures.pending
		count.patientCount, count.admittedCount, count.maxNoiseMultiplier = 8, 17, 1e-6
	}
	return joinedCount, nil
}

func (fixture *stallFixture) releaseCalls() {
	close(fixture.release)
	<-fixture.study.stall.returned
	fixture.release = make(chan struct{})
}

func TestEarlierFailuresDoNotRevealLateCall(t *testing.T) {
	for name, scores := range map[string][2]float64{"evaluator": {0, minStallScore}, "trainer": {12, 0}} {
		fixture := newStallFixture(t)
		fixture.study.trainer.failures.score, fixture.study.evaluator.failures.score = scores[0], scores[1]
		if joinedCount, err := fixture.runLateRounds(10); joinedCount != 3 || !errors.Is(err, context.Canceled) {
			t.Errorf("%s: error is %v after %d rounds, expected a wait after 3, as without earlier failures", name, err, joinedCount)
		}
	}
}

func TestOneStallDoesNotEndParticipation(t *testing.T) {
	fixture := newStallFixture(t)
	if joinedCount, err := fixture.runLateRounds(10); joinedCount != 3 || !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v after %d rounds, expected a wait after 3", err, joinedCount)
	}

	// This call returns between the third deadline and the next announcement.
	fixture = newStallFixture(t)
	testutil.Must(fixture.runLateRounds(3))
	fixture.releaseCalls()
	if _, err := fixture.runLateRounds(1); err != nil {
		t.Errorf("error is %v after the call returned, expected a join", err)
	}
}

// A call that blocks for 25 s ends in the middle of the third window of 10 s, whose own call needs 7 s.
func TestStallThatEndsInsideAWindowIncludesThatRound(t *testing.T) {
	fixture := newFixture(t, 0.5)
	fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.RoundCount = 20 })
	study := fixture.openStudy()
	var updates []*Update
	for round := range uint64(3) {
		fixture.announceRound(study, round+1, nil)
		updates = append(updates, testutil.Must(testutil.Must(study.AwaitAttempt(t.Context())).Join(t.Context(), nil)))
	}
	synctest.Test(t, func(t *testing.T) {
		stallEndTime := time.Now().Add(25 * time.Second)
		for position, update := range updates {
			update.trainingDeadline = time.Now().Add(10 * time.Second)
			mustSucceed(t, update.Train(t.Context(), nil, func(context.Context, *model.Model, *Update) error {
				time.Sleep(time.Until(stallEndTime) + time.Duration(position/2)*7*time.Second)
				return nil
			}))
			if _, isStalled := study.stall.getCall(); isStalled != (position > 0) {
				t.Errorf("round %d: isStalled is %t, expected that only the first round counts toward leaving", position+1, isStalled)
			}
		}
		time.Sleep(time.Minute)
	})
}

// AddGradients succeeds even if its call starts so late that every patient times out.
func TestDelayedCallThatSucceedsBelongsToTheStall(t *testing.T) {
	var monitor stallMonitor
	lateCall, returnedCall := make(chan struct{}), make(chan struct{})
	close(returnedCall)
	monitor.recordDeadline(lateCall, false, false)
	close(lateCall)
	for _, isDelayed := range []bool{true, false} {
		monitor.recordDeadline(returnedCall, true, isDelayed)
		if _, isStalled := monitor.getCall(); isStalled != isDelayed {
			t.Errorf("isStalled is %t after a success with isDelayed %t, expected the same value", isStalled, isDelayed)
		}
	}
}

func TestRepeatedStallsEndParticipation(t *testing.T) {
	fixture := newStallFixture(t)
	for range 3 {
		if _, err := fixture.runLateRounds(2); errors.Is(err, ErrTrainerFailing) {
			return
		}
		fixture.releaseCalls()
	}
	t.Errorf("the agent still joins after 3 stalls of 2 rounds, expected %v", ErrTrainerFailing)
}
