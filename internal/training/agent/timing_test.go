package agent

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// newTimedFixture returns a fixture whose study has a window of 39 minutes, so that only timing limits the trainer.
func newTimedFixture(t *testing.T, samplingRate float64, timing Timing) *fixture {
	fixture := newFixture(t, samplingRate)
	fixture.timing, fixture.uploadWindow = timing, time.Hour
	fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.RoundCount, spec.UploadTimeout = 20, durationpb.New(time.Hour) })
	return fixture
}

// restartSchedule starts the training time now, for a test that has joined outside of its fake clock.
func restartSchedule(update *Update, uploadWindow time.Duration) {
	update.schedule = testutil.Must(update.planSchedule(time.Now().Add(uploadWindow)))
}

// newPatientTrainer returns a trainer that gives a patient the gradient 1 once compute has returned.
func newPatientTrainer(compute func(patient.Index)) Trainer {
	return func(ctx context.Context, _ *model.Model, update *Update) error {
		return update.AddGradients(ctx, func(_ context.Context, index patient.Index) ([]float32, error) {
			compute(index)
			return makeGradient(1), nil
		})
	}
}

func countFiniteResults(update *Update) int {
	update.mutex.Lock()
	defer update.mutex.Unlock()
	if update.accumulator == nil {
		return 0
	}
	return update.accumulator.GetPatientCount()
}

// The fake clock shows that sealing starts and the send time stays where they were planned. The real one shows that Send waits.
func TestSlowPatientDoesNotMoveTheUpload(t *testing.T) {
	const trainingTime = 2 * time.Second
	for _, samplingRate := range []float64{1, 0.1} {
		for _, delay := range []time.Duration{0, 200 * time.Millisecond, time.Minute} {
			t.Run(fmt.Sprint(samplingRate, "/", delay), func(t *testing.T) {
				t.Parallel()
				fixture := newTimedFixture(t, samplingRate, Timing{TrainingTime: trainingTime})
				update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), listEvenPatients(100)...))
				var upload *Upload
				synctest.Test(t, func(t *testing.T) {
					restartSchedule(update, time.Hour)
					startTime, sendTime := time.Now(), update.schedule.sendTime
					mustSucceed(t, update.Train(t.Context(), nil, newPatientTrainer(func(index patient.Index) {
						if index == 50 {
							time.Sleep(delay)
						}
					})))
					upload = testutil.Must(update.Seal(t.Context(), nil))
					if elapsed := time.Since(startTime); elapsed != trainingTime || !upload.sendTime.Equal(sendTime) ||
						time.Until(sendTime) < trainingTime*15/100 || time.Until(sendTime) > trainingTime*31/100 {
						t.Errorf("sealed after %v to send %v later, expected %v and 15%% to 31%% of it", elapsed, time.Until(upload.sendTime), trainingTime)
					}
					time.Sleep(time.Hour)
				})
				upload.sendTime = time.Now().Add(100 * time.Millisecond)
				mustSucceed(t, upload.Send(t.Context()))
				if arrivalTime := (<-fixture.uploads).arrivalTime; arrivalTime.Before(upload.sendTime) {
					t.Errorf("the upload arrived %v before its send time", upload.sendTime.Sub(arrivalTime))
				}
			})
		}
	}
}

// A call that keeps computing past the deadline takes half of the only processor, and sealing must still end before the send time.
func TestSendTimeLeavesTimeToSealALargeModel(t *testing.T) {
	const parameterCount = 1 << 20
	fixture := newSizedFixture(t, 1, parameterCount)
	fixture.timing = Timing{TrainingTime: 100 * time.Millisecond}
	update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), 2, 4))
	for _, neighborCount := range []int{3, 256} {
		update.assignment.Neighbors = make([]secagg.KeyID, neighborCount)
		// These are the slowest measured times of one processor.
		sealTime := parameterCount * (36*time.Nanosecond + time.Duration(neighborCount)*time.Nanosecond/2)
		plannedCount := 0
		for uploadWindow := 10 * time.Millisecond; uploadWindow < 2*time.Second; uploadWindow += 10 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				planned, err := update.planSchedule(time.Now().Add(uploadWindow))
				if err != nil {
					return
				}
				plannedCount++
				if gap := planned.sendTime.Sub(planned.deadline); gap < 2*sealTime || time.Until(planned.sendTime) > uploadWindow*86/100 {
					t.Fatalf("%d neighbors, window %v: the send time is in %v and %v after the deadline, expected within 85%% of the window and at least %v",
						neighborCount, uploadWindow, time.Until(planned.sendTime), gap, 2*sealTime)
				}
			})
		}
		if plannedCount < 100 {
			t.Errorf("%d neighbors: %d windows have a schedule, expected every one from 1 s", neighborCount, plannedCount)
		}
	}
}

func TestStagesWithoutTrainKeepTheSchedule(t *testing.T) {
	for delay, expectedErr := range map[time.Duration]error{200 * time.Millisecond: nil, time.Minute: ErrTrainerTooSlow} {
		fixture := newTimedFixture(t, 1, Timing{})
		update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), 2, 4))
		synctest.Test(t, func(t *testing.T) {
			restartSchedule(update, time.Hour)
			time.Sleep(delay)
			addErr := errors.Join(update.AddGradient(2, makeGradient(1)), update.AddGradient(4, makeGradient(1)))
			_, err := update.Seal(t.Context(), nil)
			if elapsed := time.Since(update.schedule.startTime); !errors.Is(err, expectedErr) || (addErr == nil) != (err == nil) || elapsed < firstTrainingTime {
				t.Errorf("delay %v: AddGradient returned %v, and Seal %v after %v, expected %v at the deadline", delay, addErr, err, elapsed, expectedErr)
			}
		})
	}
}

func TestCoinsOnlyWeightTheSum(t *testing.T) {
	const patientCount = 400
	for _, skipUnsampled := range []bool{false, true} {
		fixture := newTimedFixture(t, 0.5, Timing{SkipUnsampled: skipUnsampled, SendImmediately: true})
		update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), listEvenPatients(patientCount)...))
		var callCount atomic.Int64
		mustSucceed(t, update.Train(t.Context(), nil, newPatientTrainer(func(patient.Index) { callCount.Add(1) })))
		sampledCount, expectedCallCount := len(update.sampled), patientCount
		if skipUnsampled {
			expectedCallCount = sampledCount
		}
		var trace Trace
		testutil.Must(update.Seal(t.Context(), &trace))
		// 80 is eight standard deviations of the sample's size.
		if sum := decodeTrace(t, update, &trace); int(callCount.Load()) != expectedCallCount || math.Abs(float64(sampledCount)-200) > 80 ||
			math.Abs(sum.Gradient[0]-float64(sampledCount)) > 1e-3 || math.Abs(sum.NoisedCount-float64(sampledCount)) > 1e-2 {
			t.Errorf("skipUnsampled %t: %d calls, sum %v and count %v, expected %d calls and %d sampled patients of about 200",
				skipUnsampled, callCount.Load(), sum.Gradient[0], sum.NoisedCount, expectedCallCount, sampledCount)
		}
	}
}

func TestBatchCountsOnlyItsSampledPatients(t *testing.T) {
	fixture := newTimedFixture(t, 0.5, Timing{SendImmediately: true})
	update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), listEvenPatients(100)...))
	patients, sum := update.GetPatients(), make([]float64, testParameterCount)
	expectError(t, update.AddClippedSum(sum, len(patients)), "use AddGradient or AddClippedBatch")
	mustSucceed(t, update.AddFailures(patients[:1]))
	expectError(t, update.AddClippedBatch(patients, sum), "already added")
	expectError(t, update.AddClippedBatch([]patient.Index{2, 2}, sum), "already added")
	expectError(t, update.AddClippedBatch([]patient.Index{2, 3}, sum), "patient 2 of 2 is not among")
	sum[0] = float64(len(patients) - 1)
	expectError(t, update.AddClippedBatch(patients[1:], sum), "norm exceeds")
	sum[0] = float64(len(slices.DeleteFunc(update.GetSamplingCoins()[1:], func(coin bool) bool { return !coin })))
	mustSucceed(t, update.AddClippedBatch(patients[1:], sum))
	if count := countFiniteResults(update); count != int(sum[0]) || update.CountUnfinishedPatients() != 0 {
		t.Errorf("the sum counts %d patients with %d unfinished, expected %v and 0", count, update.CountUnfinishedPatients(), sum[0])
	}
}

func TestOnlyTheDefaultTrainingTimeGrowsAfterLateness(t *testing.T) {
	const window = 39 * time.Minute
	for _, testCase := range []struct {
		samplingRate float64
		timing       Timing
		expected     []time.Duration
	}{
		{1, Timing{}, []time.Duration{2 * time.Second, window / 3, window, window}},
		{0.5, Timing{}, []time.Duration{window, window}},
		{1, Timing{TrainingTime: time.Second}, []time.Duration{time.Second, time.Second}},
		{0.5, Timing{TrainingTime: math.MaxInt64}, []time.Duration{window}},
	} {
		fixture := newTimedFixture(t, testCase.samplingRate, testCase.timing)
		study := fixture.openStudy()
		var trainingTimes []time.Duration
		for round := range testCase.expected {
			fixture.announceRound(study, uint64(round+1), nil)
			update := testutil.Must(testutil.Must(study.AwaitAttempt(t.Context())).Join(t.Context(), listEvenPatients(2)))
			synctest.Test(t, func(t *testing.T) {
				restartSchedule(update, time.Hour)
				expectError(t, update.Train(t.Context(), nil, waitForDeadline), ErrTrainerTooSlow.Error())
				trainingTimes = append(trainingTimes, time.Since(update.schedule.startTime))
			})
			// The next round starts after this one's upload deadline.
			update.uploadDeadline = time.Now()
		}
		if !slices.Equal(trainingTimes, testCase.expected) {
			t.Errorf("%+v: the training times are %v", testCase, trainingTimes)
		}
	}
}

func TestStatisticsGetTheTimeThatTheirSumMayNeed(t *testing.T) {
	attempt := newTimedAttempt(t, 1, 0)
	_, longest := attempt.feed.computeTrainingWindow()
	for summationTime, expectedTime := range map[time.Duration]time.Duration{time.Second: firstTrainingTime, time.Minute: time.Minute, 2 * longest: longest / 2} {
		if attempt.summationTime = summationTime; attempt.selectTrainingTime() != expectedTime {
			t.Errorf("with a summationTime of %v the training time is %v, expected %v", summationTime, attempt.selectTrainingTime(), expectedTime)
		}
	}
}

func TestRunRefusesAnImpossibleTimingBeforeJoining(t *testing.T) {
	for timing, expectedText := range map[Timing]string{
		{TrainingTime: -1}: "Timing.TrainingTime is -1ns",
		{TrainingTime: time.Hour, SkipUnsampled: true}: "expected at most the study's window of 1.3s",
	} {
		expectError(t, newFixture(t, 0.5).runWithoutJoin(newUnexpectedTrainer(t), RunOptions{Timing: &timing}), expectedText)
	}
}

// trainAfterSetup runs a trainer that sets up for setupTime, and then takes patientTime for each of its three patients at once.
func trainAfterSetup(t *testing.T, fixture *fixture, uploadWindow, setupTime, patientTime time.Duration) (err error) {
	update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), 2, 4, 6))
	synctest.Test(t, func(t *testing.T) {
		if update.schedule, err = update.planSchedule(time.Now().Add(uploadWindow)); err == nil {
			err = update.Train(t.Context(), nil, func(ctx context.Context, _ *model.Model, update *Update) error {
				time.Sleep(setupTime)
				return newPatientTrainer(func(patient.Index) { time.Sleep(patientTime) })(ctx, nil, update)
			})
		}
		time.Sleep(time.Hour)
	})
	if count := countFiniteResults(update); err == nil && count != len(update.sampled) {
		t.Errorf("the update is kept with %d of %d sampled patients", count, len(update.sampled))
	}
	return err
}

func TestDeclaredTimeIncludesTheSetup(t *testing.T) {
	mustSucceed(t, trainAfterSetup(t, newTimedFixture(t, 1, Timing{TrainingTime: time.Second}), 2*time.Second, 900*time.Millisecond, 0))
}

// An absent client leaves the time for the setup, and half of a patient's.
func TestWindowWithoutTimeForThePatientsIsNotCharged(t *testing.T) {
	const setupTime = 20 * time.Minute
	for _, timing := range []Timing{{}, {TrainingTime: setupTime + 3*time.Second, SkipUnsampled: true}} {
		uploadWindow := scaleDuration(setupTime+time.Second/2, 1/trainingEndFraction)
		if err := trainAfterSetup(t, newTimedFixture(t, 0.9, timing), uploadWindow, setupTime, time.Second); !errors.Is(err, ErrTrainerTooSlow) {
			t.Errorf("%+v: error is %v, expected a dropout with %v", timing, err, ErrTrainerTooSlow)
		}
		mustSucceed(t, trainAfterSetup(t, newTimedFixture(t, 0.9, timing), time.Hour, setupTime, time.Second))
	}
}
