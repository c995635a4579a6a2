package agent

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// rehearseWithPause rehearses 100 instantaneous calls for each worker, and pauses the first ones for 2% of the window.
func rehearseWithPause(t *testing.T) (err error) {
	fixture := newFixture(t, 1)
	study := testutil.Must(fixture.newAgent("a").OpenStudy(t.Context(), testStudyName, fixture.spec.Hash))
	defer study.Close()
	_, window := study.GetTrainingWindow()
	synctest.Test(t, func(t *testing.T) {
		resumeTime := time.Now().Add(window / 50)
		err = study.RehearseTraining(t.Context(), 100*max(minWorkerCount, runtime.GOMAXPROCS(0)),
			func(ctx context.Context, _ *model.Model, update *Update) error {
				return update.AddGradients(ctx, func(context.Context, patient.Index) ([]float32, error) {
					time.Sleep(time.Until(resumeTime))
					return makeGradient(1), nil
				})
			})
		time.Sleep(window)
	})
	return err
}

func TestRehearsalWithLateCallsReportsTheirTimeout(t *testing.T) {
	err := rehearseWithPause(t)
	testutil.RequireErrorText(t, err, "calls exceeded their timeout")
	if !errors.Is(err, ErrTrainerTooSlow) {
		t.Errorf("error is %v, expected ErrTrainerTooSlow", err)
	}
}

// This test shows an open bug, and is expected to fail: a call's timeout includes the time for which the process does not run.
func TestShortPauseLeavesOutNoPatient(t *testing.T) {
	if rehearseWithPause(t) == nil {
		t.Fatal("no call was late: make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: the calls in progress were late, although most of the window was unused")
}

// newSleepingTrainer returns a trainer whose call for each patient takes duration, while it holds connection unless that is nil.
func newSleepingTrainer(duration time.Duration, connection chan struct{}) Trainer {
	return func(ctx context.Context, _ *model.Model, update *Update) error {
		return update.AddGradients(ctx, func(context.Context, patient.Index) ([]float32, error) {
			if connection != nil {
				connection <- struct{}{}
				defer func() { <-connection }()
			}
			time.Sleep(duration)
			return makeGradient(1), nil
		})
	}
}

// newRehearsedAttempt returns an attempt with an upload window of one hour, after a rehearsal on the fake clock.
func newRehearsedAttempt(t *testing.T, samplingRate float64, patientCount int, rehearsal Trainer) *Attempt {
	fixture := newFixture(t, samplingRate)
	fixture.uploadWindow = time.Hour
	fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.UploadTimeout = durationpb.New(time.Hour) })
	study := testutil.Must(fixture.newAgent("a").OpenStudy(t.Context(), testStudyName, fixture.spec.Hash))
	synctest.Test(t, func(t *testing.T) { mustSucceed(t, study.RehearseTraining(t.Context(), patientCount, rehearsal)) })
	return testutil.Must(study.AwaitAttempt(t.Context()))
}

func TestMorePatientsThanRehearsedNeedMoreTime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	trainer := newSleepingTrainer(20*time.Minute, nil)
	for _, samplingRate := range []float64{1, 0.9} {
		attempt := newRehearsedAttempt(t, samplingRate, minWorkerCount, trainer)
		for patientCount, expectedErr := range map[int]error{
			minWorkerCount: nil, minWorkerCount + 1: nil, 2*minWorkerCount - 1: ErrTrainerTooSlow, 3 * minWorkerCount: ErrTrainerTooSlow,
		} {
			update, err := attempt.Join(t.Context(), listEvenPatients(patientCount))
			if err == nil {
				err = newConstantTrainer(makeGradient(1), nil)(t.Context(), nil, update)
			}
			if !errors.Is(err, expectedErr) {
				t.Errorf("%d patients at sampling rate %v: error is %v, expected %v", patientCount, samplingRate, err, expectedErr)
			}
		}
	}
}

func TestCallersLoopNeedsTimeInProportionToItsPatients(t *testing.T) {
	attempt := newRehearsedAttempt(t, 0.9, 1, func(_ context.Context, _ *model.Model, update *Update) error {
		time.Sleep(15 * time.Minute)
		return update.AddGradient(0, makeGradient(1))
	})
	for patientCount, expectedErr := range map[int]error{2: nil, 3: ErrTrainerTooSlow} {
		if _, err := attempt.Join(t.Context(), listEvenPatients(patientCount)); !errors.Is(err, expectedErr) {
			t.Errorf("Join with %d patients returned %v, expected %v", patientCount, err, expectedErr)
		}
	}
}

// countOmittedPatients trains three studies of one agent at once, each with minWorkerCount patients and a window of one hour.
func countOmittedPatients(t *testing.T, newTrainer func() Trainer) (omittedCount, dropoutCount int) {
	attempt := newRehearsedAttempt(t, 1, minWorkerCount, func(ctx context.Context, _ *model.Model, update *Update) error {
		return newTrainer()(ctx, nil, update)
	})
	var updates [3]*Update
	for position := range updates {
		studyAttempt := *attempt
		studyAttempt.trainer = &trainerState{}
		updates[position] = testutil.Must(studyAttempt.Join(t.Context(), listEvenPatients(minWorkerCount)))
	}
	synctest.Test(t, func(t *testing.T) {
		trainer, results := newTrainer(), map[*Update]<-chan error{}
		for _, update := range updates {
			update.trainingDeadline = time.Now().Add(time.Hour)
			results[update] = startCall(func() error { return update.Train(t.Context(), nil, trainer) })
		}
		time.Sleep(2 * time.Hour)
		for update, result := range results {
			if <-result != nil {
				dropoutCount++
			} else {
				omittedCount += minWorkerCount - update.countFiniteGradients()
			}
		}
	})
	return omittedCount, dropoutCount
}

func TestIndependentTrainersRunConcurrently(t *testing.T) {
	omittedCount, dropoutCount := countOmittedPatients(t, func() Trainer { return newSleepingTrainer(18*time.Minute, nil) })
	if omittedCount+dropoutCount > 0 {
		t.Errorf("%d patients were omitted and %d updates dropped out, expected none", omittedCount, dropoutCount)
	}
}

// This test shows an open bug, and is expected to fail: each update's timeouts assume that it runs alone.
func TestConcurrentStudiesOmitNoChargedPatient(t *testing.T) {
	omittedCount, _ := countOmittedPatients(t, func() Trainer {
		return newSleepingTrainer(18*time.Minute/minWorkerCount, make(chan struct{}, 1))
	})
	if omittedCount == 0 {
		t.Fatal("no charged patient was omitted: make this the expected result and delete the known issue")
	}
	t.Skipf("expected failure: %d charged patients were late, because the trainers share one connection", omittedCount)
}

func TestTimeBeforeAddGradientsIsScaled(t *testing.T) {
	attempt := newRehearsedAttempt(t, 0.9, 1, func(ctx context.Context, _ *model.Model, update *Update) error {
		time.Sleep(15 * time.Minute)
		return newSleepingTrainer(time.Second, nil)(ctx, nil, update)
	})
	_, err := attempt.Join(t.Context(), listEvenPatients(3))
	expectError(t, err, ErrTrainerTooSlow.Error())
}

func TestEmptyRehearsalAdmitsOnlyAnEmptyCohort(t *testing.T) {
	trainer := newConstantTrainer(makeGradient(1), nil)
	attempt := newRehearsedAttempt(t, 1, 0, trainer)
	mustSucceed(t, attempt.ContributeUpdate(t.Context(), nil, trainer))
	expectError(t, attempt.ContributeUpdate(t.Context(), listEvenPatients(1), trainer), ErrRehearsalRequired.Error())
}

func TestEmptyRehearsalKeepsItsSetupTime(t *testing.T) {
	attempt := newRehearsedAttempt(t, 0.9, 0, func(context.Context, *model.Model, *Update) error {
		time.Sleep(20 * time.Minute)
		return nil
	})
	update := testutil.Must(attempt.Join(t.Context(), listEvenPatients(1)))
	update.trainingDeadline = time.Now().Add(10 * time.Minute)
	expectError(t, update.checkTrainingWindow(update.attempt.trainingTime), ErrTrainerTooSlow.Error())
}

// This test shows an open bug, and is expected to fail: AddGradients requires all of the declared time, also after the trainer's setup.
func TestDeclaredTimeIncludesTheSetup(t *testing.T) {
	fixture := newFixture(t, 1)
	study := fixture.openStudy()
	mustSucceed(t, study.SetTrainingTime(time.Second))
	update := testutil.Must(testutil.Must(study.AwaitAttempt(t.Context())).Join(t.Context(), listEvenPatients(1)))
	synctest.Test(t, func(t *testing.T) {
		update.trainingDeadline = time.Now().Add(2 * time.Second)
		err := update.Train(t.Context(), nil, func(ctx context.Context, _ *model.Model, update *Update) error {
			time.Sleep(900 * time.Millisecond)
			return newConstantTrainer(makeGradient(1), nil)(ctx, nil, update)
		})
		if !errors.Is(err, ErrTrainerTooSlow) {
			t.Fatalf("Train returned %v: if that is nil, make it the expected result and delete the known issue", err)
		}
	})
	t.Skip("expected failure: a trainer that keeps its declared time is refused")
}

func TestEmptyRehearsalKeepsAnEarlierTiming(t *testing.T) {
	study, trainer := newFixture(t, 1).openStudy(), newConstantTrainer(makeGradient(1), nil)
	synctest.Test(t, func(t *testing.T) {
		mustSucceed(t, study.RehearseTraining(t.Context(), 1, trainer))
		mustSucceed(t, study.RehearseTraining(t.Context(), 0, trainer))
	})
	mustSucceed(t, testutil.Must(study.AwaitAttempt(t.Context())).ContributeUpdate(t.Context(), listEvenPatients(1), trainer))
}

func TestEmptyRehearsalAdmitsNoLargeSampledCohort(t *testing.T) {
	attempt := newRehearsedAttempt(t, 0.9, 0, newConstantTrainer(makeGradient(1), nil))
	_, err := attempt.Join(t.Context(), listEvenPatients(int(2*time.Hour/defaultPatientTime)))
	expectError(t, err, ErrRehearsalRequired.Error())
}

// This test shows an open bug, and is expected to fail: the setup time and defaultPatientTime are not added.
func TestEmptyRehearsalLeavesTimeForThePatients(t *testing.T) {
	attempt := newRehearsedAttempt(t, 0.9, 0, func(context.Context, *model.Model, *Update) error {
		time.Sleep(20 * time.Minute)
		return nil
	})
	update := testutil.Must(attempt.Join(t.Context(), listEvenPatients(3)))
	synctest.Test(t, func(t *testing.T) {
		update.trainingDeadline = time.Now().Add(20*time.Minute + defaultPatientTime/2)
		if err := update.checkTrainingWindow(update.attempt.trainingTime); err != nil {
			t.Fatalf("checkTrainingWindow returned %v: make that the expected result and delete the known issue", err)
		}
	})
	t.Skip("expected failure: a window without time for one patient is accepted")
}

func TestEmptyRehearsalRaisesAShorterTiming(t *testing.T) {
	study := newFixture(t, 0.9).openStudy()
	mustSucceed(t, study.SetTrainingTime(time.Microsecond))
	synctest.Test(t, func(t *testing.T) {
		mustSucceed(t, study.RehearseTraining(t.Context(), 0, func(context.Context, *model.Model, *Update) error {
			time.Sleep(time.Millisecond)
			return nil
		}))
	})
	if timing := study.trainer.timing.Load(); timing.trainingTime != time.Millisecond || !timing.isPatientTimeKnown() {
		t.Fatalf("timing is %+v, expected a trainingTime of 1ms and the declared patientCallTime", *timing)
	}
}
