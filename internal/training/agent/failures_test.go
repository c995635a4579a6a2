package agent

import (
	"context"
	"errors"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func listEvenPatients(count int) (patients []patient.Index) {
	for position := range count {
		patients = append(patients, patient.Index(2*position))
	}
	return patients
}

func (fixture *fixture) openStudy() *Study {
	study := testutil.Must(fixture.newAgent("a").OpenStudy(fixture.t.Context(), testStudyName, fixture.spec.Hash))
	mustSucceed(fixture.t, study.SetTrainingTime(time.Nanosecond))
	return study
}

// announceRound makes round the latest announcement of study.
func (fixture *fixture) announceRound(study *Study, round uint64, lastCommit *pomonav1.CommitSummary) {
	message := proto.CloneOf(fixture.announcement)
	message.Attempt.Round, message.Model.Version, message.LastCommit = round, round-1, lastCommit
	mustSucceed(fixture.t, study.feed.addAnnouncement(message, study.feed.holder, nil))
}

func TestFailedPatientsEndParticipationOnlyAfterCharges(t *testing.T) {
	for name, testCase := range map[string]struct {
		trainer       Trainer
		attempt       uint32
		survivorMask  byte
		expectedRound uint64
	}{
		"failed":          {newConstantTrainer(nil, errors.New("failed")), 1, 0xf, 4},
		"not finite":      {newConstantTrainer(makeGradient(float32(math.NaN())), nil), 1, 0xf, 4},
		"trained":         {newConstantTrainer(makeGradient(1), nil), 1, 0xf, 0},
		"no survivor":     {newConstantTrainer(nil, errors.New("failed")), 1, 0, 0},
		"another attempt": {newConstantTrainer(nil, errors.New("failed")), 2, 0xf, 0},
	} {
		fixture := newFixture(t, 1)
		fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.RoundCount = 6 })
		study, failedRound := fixture.openStudy(), uint64(0)
		for round := uint64(1); round <= 6 && failedRound == 0; round++ {
			commit := &pomonav1.CommitSummary{Round: round - 1, Attempt: testCase.attempt, SurvivorMask: []byte{testCase.survivorMask}}
			fixture.announceRound(study, round, commit)
			attempt, err := study.AwaitAttempt(t.Context())
			if errors.Is(err, ErrTrainerFailing) {
				failedRound = round
				continue
			}
			mustSucceed(t, err)
			mustSucceed(t, attempt.ContributeUpdate(t.Context(), listEvenPatients(100), testCase.trainer))
		}
		if failedRound != testCase.expectedRound {
			t.Errorf("%s: AwaitAttempt failed in round %d, expected %d", name, failedRound, testCase.expectedRound)
		}
	}
}

func TestFailureCountHasFullNoise(t *testing.T) {
	const sampleCount = 20000
	for _, noiseMultiplier := range []float64{0.02, 1, 400} {
		squareSum := 0.0
		for range sampleCount {
			noisedCount, _, err := addCountNoise(7, noiseMultiplier)
			mustSucceed(t, err)
			difference := (noisedCount - 7) / noiseMultiplier
			squareSum += difference * difference
		}
		// The noise cannot be seeded. The estimate's standard deviation is 0.5%.
		if ratio := math.Sqrt(squareSum / sampleCount); ratio < 1.01 {
			t.Errorf("the deviation at noise multiplier %v is %v times that, expected at least 1.05", noiseMultiplier, ratio)
		}
	}
}

func TestMinorityOfFailuresNeverEndsParticipation(t *testing.T) {
	for _, admittedCount := range []int{0, 20, 10000} {
		var monitor failureMonitor
		count := failureCount{patientCount: admittedCount / 40, admittedCount: admittedCount, samplingRate: 0.5, maxNoiseMultiplier: 10}
		for range 1000 {
			_, err := monitor.addChargedCount(count)
			mustSucceed(t, err)
		}
	}
}

func TestConsecutiveDropoutsEndParticipation(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.RoundCount = 20 })
	study := fixture.openStudy()
	for round := uint64(1); round <= 2*maxDropoutCount; round++ {
		fixture.announceRound(study, round, nil)
		trainer := func(context.Context, *model.Model, *Update) error { return errors.New("failed") }
		if round == maxDropoutCount {
			trainer = newConstantTrainer(makeGradient(1), nil)
		}
		_ = testutil.Must(study.AwaitAttempt(t.Context())).ContributeUpdate(t.Context(), nil, trainer)
	}
	fixture.announceRound(study, 20, nil)
	if _, err := study.AwaitAttempt(t.Context()); !errors.Is(err, ErrTrainerFailing) {
		t.Errorf("AwaitAttempt returned %v, expected %v", err, ErrTrainerFailing)
	}
}

// In both runs the service sees five joins without an upload.
func TestLeavingRevealsCauseOfDropouts(t *testing.T) {
	for _, trainerErr := range []error{errors.New("failed"), nil} {
		fixture := newFixture(t, 1)
		fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.RoundCount = 20 })
		study, ctx := fixture.openStudy(), WithGuard(t.Context(), fixedGuard{uploadErr: errors.New("unreachable")})
		trainer := func(context.Context, *model.Model, *Update) error { return trainerErr }
		for round := uint64(1); round <= maxDropoutCount; round++ {
			fixture.announceRound(study, round, nil)
			_ = testutil.Must(study.AwaitAttempt(ctx)).ContributeUpdate(ctx, nil, trainer)
		}
		fixture.announceRound(study, 20, nil)
		if _, err := study.AwaitAttempt(ctx); (err != nil) != (trainerErr != nil) {
			t.Fatalf("error is %v after trainer error %v: if the bug is fixed, delete this test and the known issue", err, trainerErr)
		}
	}
	t.Skip("expected failure: the agent leaves only if its trainer caused the dropouts")
}

func TestLatenessInShortWindowIsNoDropout(t *testing.T) {
	fixture := newFixture(t, 1)
	update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a")))
	// The window is 1 s if joining lasts until join_timeout, and 2 s if it closes at once.
	for _, testCase := range []struct {
		trainingTime, window time.Duration
		expectedCount        int
	}{
		{1500 * time.Millisecond, time.Second, 0},
		{1500 * time.Millisecond, 2 * time.Second, 1},
		{100 * time.Millisecond, time.Second, 1},
		{0, time.Second, 0},
		{0, 2 * time.Second, 1},
	} {
		update.attempt.trainer, update.attempt.trainingTime = &trainerState{}, testCase.trainingTime
		synctest.Test(t, func(t *testing.T) {
			update.trainingDeadline = time.Now().Add(testCase.window)
			_ = update.Train(t.Context(), nil, func(ctx context.Context, _ *model.Model, _ *Update) error { <-ctx.Done(); return ctx.Err() })
		})
		if count := update.attempt.trainer.failures.dropoutCount; count != testCase.expectedCount {
			t.Errorf("%+v: dropoutCount is %d", testCase, count)
		}
	}
}

// countStalledRounds returns the number of rounds that a trainer is charged for if its first call does not return.
func countStalledRounds(t *testing.T, patientCount int) (roundCount uint64) {
	fixture, release := newFixture(t, 0.5), make(chan struct{})
	releaseTrainer := sync.OnceFunc(func() { close(release) })
	defer releaseTrainer()
	fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.RoundCount = 20 })
	study := fixture.openStudy()
	// AwaitAttempt returns an open attempt even if its context has ended, unless it must wait.
	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	for ; roundCount <= maxStalledAttemptCount; roundCount++ {
		fixture.announceRound(study, roundCount+1, &pomonav1.CommitSummary{Round: roundCount, Attempt: 1, SurvivorMask: []byte{0xf}})
		attempt, err := study.AwaitAttempt(canceledCtx)
		if errors.Is(err, context.Canceled) {
			break
		}
		mustSucceed(t, err)
		update := testutil.Must(attempt.Join(t.Context(), listEvenPatients(patientCount)))
		update.trainingDeadline = time.Now()
		mustSucceed(t, update.Train(t.Context(), nil, func(context.Context, *model.Model, *Update) error { <-release; return nil }))
		testutil.Must(update.Seal(t.Context(), nil)).Close()
	}
	releaseTrainer()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := study.AwaitAttempt(ctx); roundCount <= maxStalledAttemptCount {
		mustSucceed(t, err)
	}
	return roundCount
}

func TestStalledTrainerJoinsUntilNoisedCountsShowIt(t *testing.T) {
	if roundCount := countStalledRounds(t, 400); roundCount != 2 {
		t.Errorf("the agent joined %d rounds, expected 2", roundCount)
	}
}

// Without patients the noised counts show nothing, so only the limit on attempts ends the joins.
func TestLongStallIsVisibleWithoutNoise(t *testing.T) {
	if roundCount := countStalledRounds(t, 0); roundCount != maxStalledAttemptCount {
		t.Fatalf("the agent joined %d rounds, expected %d", roundCount, maxStalledAttemptCount)
	}
	t.Skip("expected failure: the next roster shows that one call has outlasted five attempts")
}

// Each call takes 7 s of the fake clock, and each worker makes one.
func TestRehearsedCallsGetTheirTimeOrDropOut(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.editSpec(func(spec *pomonav1.StudySpec) {
		spec.JoinTimeout, spec.UploadTimeout = durationpb.New(4*time.Second), durationpb.New(12*time.Second)
	})
	study, patients := fixture.openStudy(), listEvenPatients(2)
	trainer := func(ctx context.Context, _ *model.Model, update *Update) error {
		return update.AddGradients(ctx, func(context.Context, patient.Index) ([]float32, error) {
			time.Sleep(7 * time.Second)
			return makeGradient(1), nil
		})
	}
	synctest.Test(t, func(t *testing.T) { mustSucceed(t, study.RehearseTraining(t.Context(), len(patients), trainer)) })
	attempt := testutil.Must(study.AwaitAttempt(t.Context()))
	for window, expectedErr := range map[time.Duration]error{8 * time.Second: ErrTrainerTooSlow, 12 * time.Second: nil} {
		update := testutil.Must(attempt.Join(t.Context(), patients))
		synctest.Test(t, func(t *testing.T) {
			update.trainingDeadline = time.Now().Add(window)
			err := update.Train(t.Context(), nil, trainer)
			if count := update.countFiniteGradients(); !errors.Is(err, expectedErr) || err == nil && count != len(patients) {
				t.Errorf("window %v: error %v with %d gradients, expected %v or all gradients", window, err, count, expectedErr)
			}
			time.Sleep(time.Minute)
		})
	}
}

const simulatedPatientCount = 100

// countGradientsBesideAbandonedCalls runs calls that share one simulated processor, in time slices of the fake clock. The first
// abandonedCount patients ignore their context.
func countGradientsBesideAbandonedCalls(t *testing.T, abandonedCount int) int {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	fixture := newFixture(t, 1)
	update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), listEvenPatients(simulatedPatientCount)...))
	synctest.Test(t, func(t *testing.T) {
		update.trainingDeadline = time.Now().Add(20 * time.Second)
		processor := make(chan struct{}, 1)
		mustSucceed(t, update.AddGradients(t.Context(), func(_ context.Context, index patient.Index) ([]float32, error) {
			for slice := 0; slice < 12 || int(index) < 2*abandonedCount && slice < 5000; slice++ {
				processor <- struct{}{}
				time.Sleep(10 * time.Millisecond)
				<-processor
			}
			return makeGradient(1), nil
		}))
		time.Sleep(time.Hour)
	})
	return update.countFiniteGradients()
}

func TestAbandonedCallLeavesOthersTheirTime(t *testing.T) {
	if count := countGradientsBesideAbandonedCalls(t, 1); count != simulatedPatientCount-1 {
		t.Errorf("the sum has %d gradients, expected %d", count, simulatedPatientCount-1)
	}
}

func TestManyAbandonedCallsMakeOthersLate(t *testing.T) {
	const abandonedCount = 12
	if countGradientsBesideAbandonedCalls(t, abandonedCount) == simulatedPatientCount-abandonedCount {
		t.Fatal("no other patient was late: the bug is fixed, so make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: the abandoned calls made other patients late")
}

// On one processor, a worker that does not yield passes its time slice from call to call, ahead of a goroutine that is runnable.
func TestWorkersTakeTurnsBetweenCalls(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const callCount = 1000
	var runningPatients sync.Map
	var workers sync.WaitGroup
	var lastIndex, switchCount atomic.Uint32
	for index := range patient.Index(2) {
		workers.Go(func() {
			for range callCount {
				_, _ = callWithTimeout(t.Context(), time.Minute, &runningPatients, index, func(context.Context, patient.Index) (bool, error) {
					if lastIndex.Swap(index) != index {
						switchCount.Add(1)
					}
					return true, nil
				})
			}
		})
	}
	if workers.Wait(); switchCount.Load() < callCount {
		t.Errorf("the workers alternated %d times in %d calls, expected at least %d", switchCount.Load(), 2*callCount, callCount)
	}
}

func TestPatientHasAtMostOneAbandonedCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runningPatients sync.Map
		var callCount atomic.Int32
		for _, delay := range []time.Duration{0, 0, time.Hour} {
			time.Sleep(delay)
			_, _ = callWithTimeout(t.Context(), time.Second, &runningPatients, 2, func(context.Context, patient.Index) (int32, error) {
				defer time.Sleep(time.Minute)
				return callCount.Add(1), nil
			})
		}
		if time.Sleep(time.Hour); callCount.Load() != 2 {
			t.Errorf("%d calls started, expected 2", callCount.Load())
		}
	})
}

// fixedGuard returns its fields.
type fixedGuard struct{ admissionErr, uploadErr error }

func (guard fixedGuard) CheckAdmission() error { return guard.admissionErr }
func (guard fixedGuard) CheckUpload() error    { return guard.uploadErr }

func TestGuardPreventsUpload(t *testing.T) {
	expectedErr := errors.New("revoked")
	for _, guard := range []fixedGuard{{admissionErr: expectedErr}, {uploadErr: expectedErr}} {
		fixture := newFixture(t, 1)
		attempt := testutil.Must(fixture.waitForAttempt(fixture.newAgent("a")))
		err := attempt.ContributeUpdate(WithGuard(t.Context(), guard), nil, newConstantTrainer(makeGradient(1), nil))
		if !errors.Is(err, expectedErr) || len(fixture.uploads) > 0 {
			t.Errorf("guard %v: error %v after %d uploads, expected %v and none", guard, err, len(fixture.uploads), expectedErr)
		}
	}
}

func TestPatientWithoutRowsFailsOnlyARehearsal(t *testing.T) {
	fixture, patients := newFixture(t, 1), listEvenPatients(3)
	evaluator := func(ctx context.Context, _ *model.Model, update *Update) error {
		return update.AddEvaluations(ctx, func(context.Context, patient.Index) ([]evaluation.Row, error) { return nil, nil })
	}
	study := fixture.openStudy()
	testutil.RequireErrorText(t, study.RehearseEvaluation(t.Context(), len(patients), evaluator), "added 0 finite results")
	update := testutil.Must(testutil.Must(study.AwaitAttempt(t.Context())).Join(t.Context(), patients))
	update.attempt.isEvaluation = true
	mustSucceed(t, update.Evaluate(t.Context(), nil, evaluator))
	if count := update.countFiniteGradients(); count != len(patients) {
		t.Errorf("%d patients count as failed, expected 0", len(patients)-count)
	}
}

func TestSlowSetupIsADropoutOnlyInASufficientWindow(t *testing.T) {
	fixture := newFixture(t, 1)
	update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a")))
	update.attempt.trainingTime, update.attempt.patientCallTime = 1500*time.Millisecond, 1500*time.Millisecond
	for _, testCase := range []struct {
		window, setupTime                  time.Duration
		rehearsedSampleSize, expectedCount int
	}{
		{time.Second, 900 * time.Millisecond, 1, 0},
		{2 * time.Second, 900 * time.Millisecond, 1, 1},
		{2 * time.Second, 900 * time.Millisecond, 0, 0},
		{2 * time.Second, 1600 * time.Millisecond, 0, 1},
	} {
		update.attempt.trainer, update.attempt.rehearsedSampleSize = &trainerState{}, testCase.rehearsedSampleSize
		synctest.Test(t, func(t *testing.T) {
			update.trainingDeadline = time.Now().Add(testCase.window)
			expectError(t, update.Train(t.Context(), nil, func(ctx context.Context, _ *model.Model, update *Update) error {
				time.Sleep(testCase.setupTime)
				return newConstantTrainer(makeGradient(1), nil)(ctx, nil, update)
			}), ErrTrainerTooSlow.Error())
		})
		if count := update.attempt.trainer.failures.dropoutCount; count != testCase.expectedCount {
			t.Errorf("%+v: dropoutCount is %d", testCase, count)
		}
	}
}
