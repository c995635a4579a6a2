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
			mustSucceed(t, monitor.addChargedCount(count))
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

func TestNoAttemptWhileLateTrainerRuns(t *testing.T) {
	t.Parallel()
	fixture, release := newFixture(t, 0.5), make(chan struct{})
	fixture.uploadWindow = time.Second
	study := fixture.openStudy()
	update := testutil.Must(testutil.Must(study.AwaitAttempt(t.Context())).Join(t.Context(), nil))
	mustSucceed(t, update.Train(t.Context(), nil, func(context.Context, *model.Model, *Update) error { <-release; return nil }))
	fixture.announceRound(study, 2, nil)
	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := study.AwaitAttempt(canceledCtx); !errors.Is(err, context.Canceled) {
		t.Errorf("AwaitAttempt returned %v while the trainer runs, expected it to wait", err)
	}
	close(release)
	testutil.Must(study.AwaitAttempt(t.Context()))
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

// The calls share one simulated processor, in time slices of the fake clock. Patient 0 ignores its context.
func TestAbandonedCallLeavesOthersTheirTime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const patientCount = 100
	fixture := newFixture(t, 1)
	update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), listEvenPatients(patientCount)...))
	synctest.Test(t, func(t *testing.T) {
		update.trainingDeadline = time.Now().Add(20 * time.Second)
		processor := make(chan struct{}, 1)
		mustSucceed(t, update.AddGradients(t.Context(), func(_ context.Context, index patient.Index) ([]float32, error) {
			for slice := 0; slice < 12 || index == 0 && slice < 5000; slice++ {
				processor <- struct{}{}
				time.Sleep(10 * time.Millisecond)
				<-processor
			}
			return makeGradient(1), nil
		}))
		time.Sleep(time.Hour)
	})
	if count := update.countFiniteGradients(); count != patientCount-1 {
		t.Errorf("the sum has %d gradients, expected %d", count, patientCount-1)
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
