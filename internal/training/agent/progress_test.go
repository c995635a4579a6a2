package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	simulatedPatientCount = 100
	// droppedOut stands for the number of omitted patients of an update that is not uploaded.
	droppedOut = -1
)

// simulateStudies trains studyCount updates of attempt at once on the fake clock, all with one result of newTrainer. It returns
// the number of admitted patients whom each update omits, or droppedOut.
func simulateStudies(t *testing.T, attempt *Attempt, studyCount int, newTrainer func() Trainer) []int {
	// The number of workers is then the same on every machine.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	updates, omittedCounts := make([]*Update, studyCount), make([]int, studyCount)
	for position := range updates {
		studyAttempt := *attempt
		studyAttempt.trainer = &trainerState{}
		updates[position] = testutil.Must(studyAttempt.Join(t.Context(), listEvenPatients(simulatedPatientCount)))
	}
	synctest.Test(t, func(t *testing.T) {
		trainer := newTrainer()
		var running sync.WaitGroup
		for position, update := range updates {
			restartSchedule(update, time.Hour)
			running.Go(func() {
				omittedCounts[position] = droppedOut
				if err := update.Train(t.Context(), nil, trainer); err == nil {
					omittedCounts[position] = simulatedPatientCount - countFiniteResults(update)
					if update.unsampledSum != nil {
						omittedCounts[position] -= update.unsampledSum.GetPatientCount()
					}
				} else if _, sealErr := update.Seal(t.Context(), nil); !errors.Is(err, ErrTrainerTooSlow) || sealErr == nil {
					t.Errorf("Train returned %v and Seal %v, expected %v and an error", err, sealErr, ErrTrainerTooSlow)
				}
			})
		}
		running.Wait()
		time.Sleep(24 * time.Hour)
	})
	return omittedCounts
}

func newTimedAttempt(t *testing.T, samplingRate float64, trainingTime time.Duration) *Attempt {
	return testutil.Must(newTimedFixture(t, samplingRate, Timing{TrainingTime: trainingTime}).openStudy().AwaitAttempt(t.Context()))
}

// newSharingTrainer returns a trainer whose calls share one resource. A call holds it for sliceTime at a time, so a short slice
// simulates a processor, and a long one a connection.
func newSharingTrainer(sliceTime time.Duration, getDuration func(patient.Index) time.Duration) Trainer {
	resource := make(chan struct{}, 1)
	return newPatientTrainer(func(index patient.Index) {
		for remaining := getDuration(index); remaining > 0; remaining -= sliceTime {
			resource <- struct{}{}
			time.Sleep(min(remaining, sliceTime))
			<-resource
		}
	})
}

func TestRuleAtTheDeadline(t *testing.T) {
	startTime := time.Now()
	planned := schedule{startTime: startTime, deadline: startTime.Add(2 * time.Second)}
	for _, testCase := range []struct {
		patientCount, finishedCount int
		lastFinishTime              time.Duration
		expectedText                string
	}{
		{0, 0, 0, ""},
		{1, 0, 0, ""},
		{1000, 1000, 1999 * time.Millisecond, ""},
		{1000, 999, time.Second, ""},
		{1000, 999, time.Second + 1, "at most half of it; they took 1s, so it should declare 3s"},
		{1000, 998, time.Millisecond, "none after the first 1ms, so the other 2 are blocked"},
		{1000, 400, 1999 * time.Millisecond, "training time of 2s, so it needs about 5s, or 2.50 times as long, and should declare 15s"},
		{2, 0, 0, "finished 0 of 2 patients"},
	} {
		counts := progress{outcomes: outcomeCounts{outcomeResult: testCase.finishedCount, outcomeUnfinished: testCase.patientCount - testCase.finishedCount}}
		if testCase.finishedCount > 0 {
			counts.lastFinishTime = startTime.Add(testCase.lastFinishTime)
		}
		if err := counts.checkDeadline(planned); testCase.expectedText != "" {
			expectError(t, err, testCase.expectedText)
		} else if err != nil {
			t.Errorf("%+v: error is %v, expected none", testCase, err)
		}
	}
}

// Without the pause, the patients take 0.9 s of the 2 s that are the default. The pause starts at every point of them.
func TestShortPauseLeavesOutNoPatient(t *testing.T) {
	for _, samplingRate := range []float64{1, 0.1} {
		attempt := newTimedAttempt(t, samplingRate, firstTrainingTime)
		for _, pauseTime := range []time.Duration{time.Second, 1500 * time.Millisecond} {
			for pausedIndex := patient.Index(0); pausedIndex < 2*simulatedPatientCount; pausedIndex += 14 {
				omittedCount := simulateStudies(t, attempt, 1, func() Trainer {
					return newSharingTrainer(time.Hour, func(index patient.Index) time.Duration {
						if index == pausedIndex {
							return pauseTime + 9*time.Millisecond
						}
						return 9 * time.Millisecond
					})
				})[0]
				if expected := map[bool]int{true: 0, false: droppedOut}[pauseTime == time.Second]; omittedCount != expected {
					t.Errorf("pause of %v at patient %d, sampling rate %v: omittedCount is %d, expected %d",
						pauseTime, pausedIndex, samplingRate, omittedCount, expected)
				}
			}
		}
	}
}

func TestConcurrentStudiesOmitNoChargedPatient(t *testing.T) {
	for _, samplingRate := range []float64{1, 0.1} {
		attempt := newTimedAttempt(t, samplingRate, 10*time.Second)
		for name, sliceTime := range map[string]time.Duration{"processor": 10 * time.Millisecond, "connection": time.Hour} {
			// One study alone takes 30% or 50% of the training time.
			for patientTime, expected := range map[time.Duration]int{30 * time.Millisecond: 0, 50 * time.Millisecond: droppedOut} {
				omittedCounts := simulateStudies(t, attempt, 3, func() Trainer {
					return newSharingTrainer(sliceTime, func(patient.Index) time.Duration { return patientTime })
				})
				if fmt.Sprint(omittedCounts) != fmt.Sprint([]int{expected, expected, expected}) {
					t.Errorf("one %s, %v for each patient, sampling rate %v: omittedCounts is %v, expected %d for each",
						name, patientTime, samplingRate, omittedCounts, expected)
				}
			}
		}
	}
}

// The first patients ignore their context, and keep the only processor busy. The others need 12 s of it.
func TestAbandonedCallsOmitNoOtherPatient(t *testing.T) {
	for _, testCase := range []struct {
		abandonedCount int
		trainingTime   time.Duration
		expected       int
	}{{1, 30 * time.Second, 1}, {1, 20 * time.Second, droppedOut}, {2, 30 * time.Second, droppedOut}, {12, 20 * time.Second, droppedOut}} {
		omittedCount := simulateStudies(t, newTimedAttempt(t, 1, testCase.trainingTime), 1, func() Trainer {
			return newSharingTrainer(10*time.Millisecond, func(index patient.Index) time.Duration {
				if int(index) < 2*testCase.abandonedCount {
					return 50 * time.Second
				}
				return 120 * time.Millisecond
			})
		})[0]
		if omittedCount != testCase.expected {
			t.Errorf("%+v: omittedCount is %d", testCase, omittedCount)
		}
	}
}

// One patient holds the only connection for a random time, while a random number of others have yet to finish.
func TestPatientWhoBlocksOthersOmitsOnlyThemself(t *testing.T) {
	attempt, random := newTimedAttempt(t, 1, 10*time.Second), rand.New(rand.NewPCG(1, 1))
	caseCounts := map[int]int{}
	for range 150 {
		blockingIndex, blockTime := patient.Index(2*(simulatedPatientCount-1-random.IntN(20))), time.Duration(random.IntN(20_000))*time.Millisecond
		var finishedCount atomic.Int64
		omittedCount := simulateStudies(t, attempt, 1, func() Trainer {
			connection, deadline := make(chan struct{}, 1), time.Now().Add(10*time.Second)
			return newPatientTrainer(func(index patient.Index) {
				connection <- struct{}{}
				defer func() { <-connection }()
				if index == blockingIndex {
					time.Sleep(blockTime)
				} else if time.Sleep(10 * time.Millisecond); time.Now().Before(deadline) {
					finishedCount.Add(1)
				}
			})
		})[0]
		if caseCounts[omittedCount]++; omittedCount != droppedOut && finishedCount.Load() != simulatedPatientCount-1 {
			t.Errorf("patient %d blocks for %v: the update is kept with %d others, expected all", blockingIndex, blockTime, finishedCount.Load())
		}
	}
	if len(caseCounts) != 3 {
		t.Errorf("the cases by omittedCount are %v, expected dropouts, complete sums and sums that lack one patient", caseCounts)
	}
}

// This test shows an open bug, and is expected to fail: an upload may lack one unfinished patient, so the second one decides.
func TestOnePatientDecidesNoDropout(t *testing.T) {
	var hasDroppedOut [2]bool
	for position := range hasDroppedOut {
		hasDroppedOut[position] = simulateStudies(t, newTimedAttempt(t, 1, time.Second), 1, func() Trainer {
			return newPatientTrainer(func(index patient.Index) {
				if int(index) <= 2*position {
					time.Sleep(2 * time.Second)
				}
			})
		})[0] == droppedOut
	}
	testutil.ExpectFailure(t, hasDroppedOut[0] != hasDroppedOut[1], "the dropouts with 1 and 2 late patients are %v, expected equal ones", hasDroppedOut)
}

func TestCallsOwnTimeoutIsLatenessAndNoFailure(t *testing.T) {
	for lateCount, expected := range map[int]int{1: 1, 2: droppedOut} {
		omittedCount := simulateStudies(t, newTimedAttempt(t, 1, time.Second), 1, func() Trainer {
			return func(ctx context.Context, _ *model.Model, update *Update) error {
				return update.AddGradients(ctx, func(_ context.Context, index patient.Index) ([]float32, error) {
					if int(index) < 2*lateCount {
						return nil, fmt.Errorf("read the records: %w", context.DeadlineExceeded)
					}
					return makeGradient(1), nil
				})
			}
		})[0]
		if omittedCount != expected {
			t.Errorf("%d calls time out: omittedCount is %d, expected %d", lateCount, omittedCount, expected)
		}
	}
}

func TestPatientHasAtMostOneAbandonedCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runningCalls sync.Map
		var callCount atomic.Int32
		for _, delay := range []time.Duration{0, time.Second, time.Hour} {
			time.Sleep(delay)
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, _ = callExclusively(ctx, &runningCalls, 2, func(context.Context, patient.Index) (int32, error) {
					defer time.Sleep(time.Minute)
					return callCount.Add(1), nil
				})
			}()
		}
		if time.Sleep(time.Hour); callCount.Load() != 2 {
			t.Errorf("%d calls started, expected 2", callCount.Load())
		}
	})
}
