package agent

import (
	"cmp"
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestJoinDeclaresTheLatestSendTime(t *testing.T) {
	for name, testCase := range map[string]struct {
		timing             Timing
		lastUploadDuration time.Duration
		// expectedDelay is 0 for no declaration.
		expectedDelay time.Duration
	}{
		"declared":           {Timing{TrainingTime: 13 * time.Second}, 0, 17 * time.Second},
		"default":            {Timing{}, 0, 2615 * time.Millisecond},
		"slow link":          {Timing{TrainingTime: 13 * time.Second}, 1100 * time.Millisecond, 19 * time.Second},
		"immediate":          {Timing{TrainingTime: 13 * time.Second, SendImmediately: true}, 0, 13 * time.Second},
		"immediate, unbound": {Timing{SendImmediately: true}, 0, 0},
	} {
		fixture := newTimedFixture(t, 1, testCase.timing)
		agent := fixture.newAgent("a")
		agent.lastUploadDuration.Store(int64(testCase.lastUploadDuration))
		update := testutil.Must(fixture.joinAttempt(agent, 0))
		update.discardUnsealed()
		declared := fixture.lastJoin.Load().GetSendDelay()
		if (declared == nil) != (testCase.expectedDelay == 0) || declared.AsDuration().Round(time.Millisecond) != testCase.expectedDelay {
			t.Errorf("%s: send_delay is %v, expected %v", name, declared, testCase.expectedDelay)
		}
		evaluation := *update.attempt
		if evaluation.isEvaluation = true; evaluation.computeSendDelay() != nil {
			t.Errorf("%s: an evaluation has a send_delay, expected none", name)
		}
	}
}

// A postponement is visible to the service. So it must not tell two trainers apart that both upload, or that both drop out.
func TestPostponementDependsOnlyOnTheScheduleAndTheUpload(t *testing.T) {
	const trainingTime, sendDelay, isNever = 13 * time.Second, 17 * time.Second, -1
	fail := func(delay time.Duration) Trainer {
		return func(context.Context, *model.Model, *Update) error {
			time.Sleep(delay)
			return errors.New("the trainer failed")
		}
	}
	delayFirstPatient := func(delay time.Duration) Trainer {
		return newPatientTrainer(func(index patient.Index) {
			if index == 0 {
				time.Sleep(delay)
			}
		})
	}
	for name, testCase := range map[string]struct {
		transitTime, downloadTime time.Duration
		// The test abandons an update without a trainer, and never sends one.
		trainer       Trainer
		expectedDelay time.Duration
	}{
		"unsent upload":                 {0, 0, delayFirstPatient(0), sendDelay + roundwire.PostponeDelay},
		"unsent upload, a slow patient": {0, 0, delayFirstPatient(time.Minute), sendDelay + roundwire.PostponeDelay},
		"trainer fails at once":         {0, 0, fail(0), isNever},
		"trainer blocks":                {0, 0, fail(time.Minute), isNever},
		"abandoned update":              {0, 0, nil, isNever},
		"slow admission":                {time.Second, 0, fail(0), 0},
		"slow download, trainer fails":  {0, 10 * time.Second, fail(0), 10 * time.Second},
		"slow download, trainer blocks": {0, 10 * time.Second, fail(time.Minute), 10 * time.Second},
		"download outlasts sendDelay":   {0, time.Minute, fail(0), sendDelay + roundwire.PostponeDelay},
	} {
		fixture := newTimedFixture(t, 1, Timing{TrainingTime: trainingTime})
		update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), listEvenPatients(10)...))
		synctest.Test(t, func(t *testing.T) {
			attempt, startTime, postponeDelays := update.attempt, time.Now(), make(chan time.Duration, 1)
			update.declaration = attempt.startDeclaration(t.Context(), attempt.computeSendDelay(), startTime,
				attempt.GetUploadDeadline().Add(testCase.transitTime), func(context.Context) { postponeDelays <- time.Since(startTime) })
			time.Sleep(testCase.downloadTime)
			update.uploadDeadline = time.Now().Add(time.Hour)
			mustSucceed(t, update.startSchedule())
			if testCase.trainer != nil && update.Train(t.Context(), nil, testCase.trainer) == nil {
				testutil.Must(update.Seal(t.Context(), nil))
			}
			time.Sleep(time.Hour)
			delay := time.Duration(isNever)
			if len(postponeDelays) > 0 {
				delay = (<-postponeDelays).Round(time.Millisecond)
			}
			if delay != testCase.expectedDelay {
				t.Errorf("%s: postponed after %v, expected %v", name, delay, testCase.expectedDelay)
			}
		})
	}
}

func TestPostponementEndsBeforeTrainingStarts(t *testing.T) {
	fixture := newTimedFixture(t, 1, Timing{TrainingTime: time.Second})
	update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), 0))
	update.declaration.stopTimer()
	synctest.Test(t, func(t *testing.T) {
		attempt, endTimes := update.attempt, make(chan time.Time, 1)
		update.uploadDeadline = time.Now().Add(time.Minute)
		update.declaration = attempt.startDeclaration(t.Context(), durationpb.New(0), time.Now(), attempt.GetUploadDeadline(), func(ctx context.Context) {
			<-ctx.Done()
			endTimes <- time.Now()
		})
		update.declaration.stopTimer()
		mustSucceed(t, update.startSchedule())
		if endTime := <-endTimes; !update.schedule.startTime.Equal(endTime) || time.Until(update.uploadDeadline) != time.Minute*7/8 {
			t.Errorf("training starts at %v, expected when the unanswered postponement timed out, at %v", update.schedule.startTime, endTime)
		}
	})
}

// Without this rule, one stall of 15 s fails five short rounds, and ends the participation.
func TestDropoutCountsOnceInEachUploadTimeout(t *testing.T) {
	for timing, expectedCounts := range map[Timing][2]int{{}: {2, 0}, {TrainingTime: time.Second}: {0, 2}} {
		fixture := newTimedFixture(t, 1, timing)
		study := fixture.openStudy()
		var firstUpdate *Update
		for round, isDeclared := range []bool{true, false, false, true} {
			// Only the first deadline passes. If an uncounted dropout set another, a trainer that always fails would never leave.
			if isDeclared && firstUpdate != nil {
				firstUpdate.uploadDeadline = time.Now()
			}
			fixture.announceRound(study, uint64(round+1), nil)
			update := testutil.Must(testutil.Must(study.AwaitAttempt(t.Context())).Join(t.Context(), listEvenPatients(2)))
			firstUpdate = cmp.Or(firstUpdate, update)
			if sendDelay := fixture.lastJoin.Load().GetSendDelay(); (sendDelay != nil) != isDeclared {
				t.Errorf("%+v: round %d has the send_delay %v, expected one: %t", timing, round+1, sendDelay, isDeclared)
			}
			synctest.Test(t, func(t *testing.T) {
				restartSchedule(update, time.Hour)
				expectError(t, update.Train(t.Context(), nil, waitForDeadline), ErrTrainerTooSlow.Error())
			})
		}
		if counts := [2]int{int(study.trainer.lateCount.Load()), study.trainer.attempts.failedAttemptCount}; counts != expectedCounts {
			t.Errorf("%+v: lateCount and failedAttemptCount are %v after two upload timeouts, expected %v", timing, counts, expectedCounts)
		}
	}
}

func TestDropoutThatRaisesTheDefaultTrainingTimePostpones(t *testing.T) {
	fixture := newTimedFixture(t, 1, Timing{})
	update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), listEvenPatients(2)...))
	update.declaration.stopTimer()
	synctest.Test(t, func(t *testing.T) {
		attempt, startTime, postponeDelays := update.attempt, time.Now(), make(chan time.Duration, 1)
		sendDelay := attempt.computeSendDelay()
		update.uploadDeadline = startTime.Add(time.Hour)
		update.declaration = attempt.startDeclaration(t.Context(), sendDelay, startTime, attempt.GetUploadDeadline(),
			func(context.Context) { postponeDelays <- time.Since(startTime) })
		mustSucceed(t, update.startSchedule())
		expectError(t, update.Train(t.Context(), nil, waitForDeadline), ErrTrainerTooSlow.Error())
		if delay, expectedDelay := <-postponeDelays, sendDelay.AsDuration()+roundwire.PostponeDelay; delay != expectedDelay {
			t.Errorf("the client postponed after %v, expected %v", delay, expectedDelay)
		}
	})
}
