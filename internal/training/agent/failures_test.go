package agent

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/noise"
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
	return testutil.Must(fixture.newAgent("a").OpenStudy(fixture.t.Context(), testStudyName, fixture.spec.Hash))
}

// announceRound makes round the latest announcement of study.
func (fixture *fixture) announceRound(study *Study, round uint64, lastCommit *pomonav1.CommitSummary) {
	message := proto.CloneOf(fixture.announcement)
	message.Attempt.Round, message.Model.Version, message.LastCommit = round, round-1, lastCommit
	mustSucceed(fixture.t, study.feed.addAnnouncement(message, study.feed.holder, nil))
}

// newFailingTrainer returns a trainer whose call returns gradient and err for every patient but the first.
func newFailingTrainer(gradient []float32, err error) Trainer {
	return func(ctx context.Context, _ *model.Model, update *Update) error {
		return update.AddGradients(ctx, func(_ context.Context, index patient.Index) ([]float32, error) {
			if index == 0 {
				return makeGradient(1), nil
			}
			return gradient, err
		})
	}
}

func TestFailedPatientsEndParticipationOnlyAfterCharges(t *testing.T) {
	for name, testCase := range map[string]struct {
		trainer       Trainer
		attempt       uint32
		survivorMask  byte
		expectedRound uint64
	}{
		"failed":          {newFailingTrainer(nil, errors.New("failed")), 1, 0xf, 4},
		"not finite":      {newFailingTrainer(makeGradient(float32(math.NaN())), nil), 1, 0xf, 4},
		"all failed":      {newConstantTrainer(nil, errors.New("failed")), 1, 0xf, 4},
		"wrong length":    {newConstantTrainer([]float32{1}, nil), 1, 0xf, 4},
		"skipped":         {func(context.Context, *model.Model, *Update) error { return nil }, 1, 0xf, 0},
		"trained":         {newConstantTrainer(makeGradient(1), nil), 1, 0xf, 0},
		"no survivor":     {newFailingTrainer(nil, errors.New("failed")), 1, 0, 0},
		"another attempt": {newFailingTrainer(nil, errors.New("failed")), 2, 0xf, 0},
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

func TestChargedFailuresOutlastTheStudyHandle(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.RoundCount = 6 })
	agent, failing := fixture.newAgent("a"), newConstantTrainer(nil, errors.New("failed"))
	// The test starts again in round 4, as after a new approval.
	for round, expectedErr := range []error{nil, nil, nil, ErrChargedFailures, nil, nil} {
		study := testutil.Must(agent.OpenStudy(t.Context(), testStudyName, fixture.spec.Hash))
		fixture.announceRound(study, uint64(round+1), &pomonav1.CommitSummary{Round: uint64(round), Attempt: 1, SurvivorMask: []byte{0xf}})
		attempt, err := study.AwaitAttempt(t.Context())
		if !errors.Is(err, expectedErr) {
			t.Fatalf("round %d: error is %v, expected %v", round+1, err, expectedErr)
		}
		if err == nil {
			mustSucceed(t, attempt.ContributeUpdate(t.Context(), listEvenPatients(100), failing))
		}
		study.Close()
	}
}

func TestFailureOfAllSelectedPatientsEndsParticipation(t *testing.T) {
	const roundCount = 6
	for _, testCase := range []struct {
		hasBundle                 bool
		omittedCount, failedCount int
		expectedRound             uint64
	}{{false, 100, 900, 4}, {true, 100, 900, 2}, {true, 700, 300, 2}, {true, 900, 100, 2}, {true, 700, 140, 0}, {true, 1000, 0, 0}} {
		fixture := newFixture(t, 1)
		fixture.editSpec(func(spec *pomonav1.StudySpec) {
			if spec.RoundCount = roundCount; testCase.hasBundle {
				spec.FormatVersion, spec.Data = 0, &pomonav1.DataSpec{Table: "visits", Columns: []string{"x"}}
				spec.Code = &pomonav1.CodeSpec{BundleSha256: make([]byte, 32)}
			}
		})
		trainer := func(_ context.Context, _ *model.Model, update *Update) error {
			mustSucceed(t, update.OmitPatients(update.GetPatients()[:testCase.omittedCount]))
			for position, index := range update.GetPatients()[testCase.omittedCount:] {
				gradient := makeGradient(1)
				if position < testCase.failedCount {
					gradient = makeGradient(float32(math.NaN()))
				}
				mustSucceed(t, update.AddGradient(index, gradient))
			}
			if count := update.CountZeroedPatients(); count != testCase.failedCount {
				t.Errorf("%+v: CountZeroedPatients is %d", testCase, count)
			}
			return nil
		}
		study, failedRound := fixture.openStudy(), uint64(0)
		for round := uint64(1); round <= roundCount && failedRound == 0; round++ {
			fixture.announceRound(study, round, &pomonav1.CommitSummary{Round: round - 1, Attempt: 1, SurvivorMask: []byte{0xf}})
			if attempt, err := study.AwaitAttempt(t.Context()); errors.Is(err, ErrChargedFailures) {
				failedRound = round
			} else {
				mustSucceed(t, err)
				mustSucceed(t, attempt.ContributeUpdate(t.Context(), listEvenPatients(1000), trainer))
			}
		}
		if failedRound != testCase.expectedRound {
			t.Errorf("%+v: AwaitAttempt failed in round %d", testCase, failedRound)
		}
	}
}

// The mean of e^increment is at most 1 unless most selected patients fail, so each start of the test ends wrongly with probability e^-21.
func TestBundleThatSelectsNobodyNeverEndsParticipation(t *testing.T) {
	for _, admittedCount := range []int{0, 20, 10000} {
		for _, samplingRate := range []float64{1, 0.01} {
			var monitor failureMonitor
			count := failureCount{admittedCount: admittedCount, samplingRate: samplingRate, maxNoiseMultiplier: 2, hasBundle: true}
			for range 1000 {
				if count.outcomes[outcomeSkipped] = admittedCount; samplingRate < 1 {
					count.outcomes[outcomeSkipped] = len(testutil.Must(noise.SelectPoissonSample(make([]bool, admittedCount), samplingRate)))
				}
				mustSucceed(t, monitor.addChargedCount(count))
			}
		}
	}
}

// A failed patient moves the increment by at most 1/(1.05 z′) of its deviation, and an omitted one by half of that.
func TestScoreOfABundleHasFullNoise(t *testing.T) {
	const sampleCount, noiseMultiplier = 20000, 3
	count := failureCount{admittedCount: 1000, samplingRate: 1, maxNoiseMultiplier: noiseMultiplier, hasBundle: true}
	count.outcomes = outcomeCounts{outcomeFailed: 1, outcomeSkipped: 999}
	var sum, squareSum float64
	for range sampleCount {
		excess := testutil.Must(count.drawScoreIncrement())/maxBundleShift + maxBundleShift/2
		sum, squareSum = sum+excess, squareSum+excess*excess
	}
	// Both estimates have a standard deviation of at most 0.007.
	mean, expectedMean := sum/sampleCount, 0.5/(countNoiseMargin*noiseMultiplier)
	if deviation := math.Sqrt(squareSum/sampleCount - mean*mean); math.Abs(mean-expectedMean) > 0.045 || deviation < 0.965 {
		t.Errorf("the excess has mean %v and deviation %v, expected %v and 1", mean, deviation, expectedMean)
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
		count := failureCount{outcomes: outcomeCounts{outcomeFailed: admittedCount / 40}, admittedCount: admittedCount, samplingRate: 0.5, maxNoiseMultiplier: 10}
		for range 1000 {
			err := monitor.addChargedCount(count)
			mustSucceed(t, err)
		}
	}
}

func TestConsecutiveDropoutsEndParticipation(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.RoundCount = 20 })
	study := fixture.openStudy()
	for round := uint64(1); round <= 2*maxFailedAttemptCount; round++ {
		fixture.announceRound(study, round, nil)
		trainer := func(context.Context, *model.Model, *Update) error { return errors.New("failed") }
		if round == maxFailedAttemptCount {
			trainer = newConstantTrainer(makeGradient(1), nil)
		}
		_ = testutil.Must(study.AwaitAttempt(t.Context())).ContributeUpdate(t.Context(), nil, trainer)
	}
	fixture.announceRound(study, 20, nil)
	if _, err := study.AwaitAttempt(t.Context()); !errors.Is(err, ErrTrainerFailing) || !strings.HasSuffix(err.Error(), ": failed") {
		t.Errorf("AwaitAttempt returned %v, expected %v with the trainer's error", err, ErrTrainerFailing)
	}
}

// The agent outlasts an outage, and reports a broken trainer. That the service can tell the two apart is a documented limit.
func TestOnlyTheTrainersDropoutsEndParticipation(t *testing.T) {
	for _, trainerErr := range []error{errors.New("failed"), nil} {
		fixture := newFixture(t, 1)
		fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.RoundCount = 20 })
		study, ctx := fixture.openStudy(), WithGuard(t.Context(), fixedGuard{uploadErr: errors.New("unreachable")})
		trainer := func(context.Context, *model.Model, *Update) error { return trainerErr }
		for round := uint64(1); round <= maxFailedAttemptCount; round++ {
			fixture.announceRound(study, round, nil)
			_ = testutil.Must(study.AwaitAttempt(ctx)).ContributeUpdate(ctx, nil, trainer)
		}
		fixture.announceRound(study, 20, nil)
		if _, err := study.AwaitAttempt(ctx); (err != nil) != (trainerErr != nil) {
			t.Errorf("error is %v after trainer error %v, expected both or neither", err, trainerErr)
		}
	}
}

func TestLatenessInShortWindowIsNoFailure(t *testing.T) {
	// The window is 650 ms if joining lasts until join_timeout, and 1.3 s if it closes at once.
	for _, testCase := range []struct {
		trainingTime, uploadWindow time.Duration
		expectedCount              int
	}{
		{time.Second, time.Second, 0},
		{time.Second, 2 * time.Second, 1},
		{100 * time.Millisecond, time.Second, 1},
		{0, time.Second, 0},
		{0, 2 * time.Second, 1},
	} {
		fixture := newFixture(t, 1)
		fixture.timing = Timing{TrainingTime: testCase.trainingTime}
		update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), 2, 4))
		synctest.Test(t, func(t *testing.T) {
			restartSchedule(update, testCase.uploadWindow)
			expectError(t, update.Train(t.Context(), nil, waitForDeadline), ErrTrainerTooSlow.Error())
		})
		if count := update.attempt.trainer.attempts.failedAttemptCount; count != testCase.expectedCount {
			t.Errorf("%+v: failedAttemptCount is %d", testCase, count)
		}
	}
}

// The trainer never finishes a patient. Two patients are too few for the noised counts to show that.
func TestLongStallIsChargedOnlyIfUnsampledPatientsAreSkipped(t *testing.T) {
	for _, testCase := range []struct {
		skipUnsampled                                       bool
		patientCount, expectedRoundCount, expectedSealCount int
	}{{false, 2, 5, 0}, {false, 400, 5, 0}, {true, 2, 5, 5}, {true, 400, 3, 3}} {
		fixture := newFixture(t, 1-1e-9)
		fixture.timing = Timing{SkipUnsampled: testCase.skipUnsampled}
		fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.RoundCount, spec.NoiseMultiplier = 20, 5 })
		study, roundCount, sealCount := fixture.openStudy(), 0, 0
		for ; roundCount < 20; roundCount++ {
			fixture.announceRound(study, uint64(roundCount+1), &pomonav1.CommitSummary{Round: uint64(roundCount), Attempt: 1, SurvivorMask: []byte{0xf}})
			attempt, err := study.AwaitAttempt(t.Context())
			if errors.Is(err, ErrTrainerFailing) {
				break
			}
			update := testutil.Must(attempt.Join(t.Context(), listEvenPatients(testCase.patientCount)))
			synctest.Test(t, func(t *testing.T) {
				restartSchedule(update, time.Minute)
				_ = update.Train(t.Context(), nil, waitForDeadline)
				if _, err := update.Seal(t.Context(), nil); err == nil {
					sealCount++
				}
			})
			// After a dropout, the next round starts after this one's upload deadline. A charged failure counts in every round.
			if !testCase.skipUnsampled {
				update.uploadDeadline = time.Now()
			}
		}
		if roundCount != testCase.expectedRoundCount || sealCount != testCase.expectedSealCount {
			t.Errorf("%+v: the agent joined %d rounds and sealed %d updates", testCase, roundCount, sealCount)
		}
	}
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

func TestPatientWithoutRowsIsNoFailure(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.Evaluation = &pomonav1.EvaluationSpec{Interval: 1} })
	update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), listEvenPatients(3)...))
	mustSucceed(t, update.Evaluate(t.Context(), nil, func(ctx context.Context, _ *model.Model, update *Update) error {
		return update.AddEvaluatedPatients(ctx, func(context.Context, patient.Index) (evaluation.Patient, error) { return evaluation.Patient{}, nil })
	}))
	if expected := (outcomeCounts{outcomeSkipped: 3}); update.sampledOutcomes != expected {
		t.Errorf("the outcomes are %v, expected %v", update.sampledOutcomes, expected)
	}
}
