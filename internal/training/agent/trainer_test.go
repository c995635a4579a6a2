package agent

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func (fixture *fixture) editSpec(edit func(*pomonav1.StudySpec)) {
	message := proto.CloneOf(fixture.spec.StudySpec)
	edit(message)
	fixture.spec = testutil.Must(studyspec.New(message))
	fixture.setRecord(pomonav1.StudyState_STUDY_STATE_RUNNING, fixture.address)
}

// runWithoutJoin returns the error of Run, which must not have joined.
func (fixture *fixture) runWithoutJoin(trainer Trainer, options RunOptions) error {
	ctx, cancel := context.WithTimeout(fixture.t.Context(), 30*time.Second)
	defer cancel()
	err := fixture.newAgent("run").Run(ctx, testStudyName, fixture.spec.Hash, []patient.Index{2, 4, 6}, trainer, options)
	for range fixture.joinedKeys.Range {
		fixture.t.Error("the agent joined an attempt")
	}
	return err
}

func newConstantTrainer(gradient []float32, err error) Trainer {
	return func(ctx context.Context, _ *model.Model, update *Update) error {
		return update.AddGradients(ctx, func(context.Context, patient.Index) ([]float32, error) { return gradient, err })
	}
}

func TestEvaluationRoundRefusesGradients(t *testing.T) {
	for _, samplingRate := range []float64{1, 0.5} {
		fixture, trainer := newFixture(t, samplingRate), newConstantTrainer(makeGradient(1), nil)
		fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.Evaluation = &pomonav1.EvaluationSpec{Interval: 1} })
		attempt := testutil.Must(fixture.waitForAttempt(fixture.newAgent("a")))
		expectError(t, attempt.ContributeUpdate(t.Context(), nil, trainer), "ContributeEvaluation")
		expectError(t, fixture.runWithoutJoin(trainer, RunOptions{}), "requires client.WithEvaluator")

		update := testutil.Must(attempt.Join(t.Context(), []patient.Index{2}))
		for name, err := range map[string]error{
			"AddGradient":     update.AddGradient(2, makeGradient(1)),
			"AddGradients":    trainer(t.Context(), nil, update),
			"AddClippedSum":   update.AddClippedSum(make([]float64, testParameterCount), 1),
			"AddClippedSumAt": update.AddClippedSumAt(0, []float64{1}, 1),
			"Train":           update.Train(t.Context(), nil, trainer),
		} {
			if !errors.Is(err, errEvaluationRound) {
				t.Errorf("%s at sampling rate %v returned %v, expected %v", name, samplingRate, err, errEvaluationRound)
			}
		}
	}
}

func TestJoinConfirmsOnlyAnEmptyEvaluationList(t *testing.T) {
	for _, testCase := range []struct {
		evaluationInterval uint64
		patients           []patient.Index
		expected           bool
	}{{1, nil, true}, {1, []patient.Index{2}, false}, {2, nil, false}} {
		fixture := newFixture(t, 1)
		fixture.editSpec(func(spec *pomonav1.StudySpec) {
			spec.Evaluation = &pomonav1.EvaluationSpec{Interval: testCase.evaluationInterval}
		})
		_, err := fixture.joinAttempt(fixture.newAgent("agent"), testCase.patients...)
		mustSucceed(t, err)
		if actual := fixture.lastJoin.Load().GetHasNoEvaluationPatient(); actual != testCase.expected {
			t.Errorf("%+v: has_no_evaluation_patient is %t", testCase, actual)
		}
	}
}

func TestTrainingRoundRefusesEvaluation(t *testing.T) {
	fixture := newFixture(t, 1)
	update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), 2))
	expectError(t, update.AddEvaluation(2, []evaluation.Row{{}}), "takes no evaluation")
	expectError(t, update.Evaluate(t.Context(), nil, nil), "takes no evaluation")
	expectError(t, update.GetAttempt().ContributeEvaluation(t.Context(), nil, nil), "takes no evaluation")
}

func newUnexpectedTrainer(t *testing.T) Trainer {
	return func(context.Context, *model.Model, *Update) error {
		t.Error("the agent called a function that reads patients' records")
		return nil
	}
}

func awaitDeadline(ctx context.Context, _ *model.Model, _ *Update) error {
	<-ctx.Done()
	return nil
}

func addEmptyEvaluations(_ context.Context, _ *model.Model, update *Update) (err error) {
	for _, index := range update.GetSampledPatients() {
		err = errors.Join(err, update.AddEvaluation(index, []evaluation.Row{{}}))
	}
	return err
}

func TestRunRefusesEvaluatorBeforeJoining(t *testing.T) {
	for expectedText, rehearsal := range map[string]Trainer{
		"WithEvaluationRehearsal": nil,
		"took more than 1.3s":     awaitDeadline,
		"takes no gradients":      newConstantTrainer(makeGradient(1), nil),
		"added 0 finite results":  func(context.Context, *model.Model, *Update) error { return nil },
	} {
		t.Run(expectedText, func(t *testing.T) {
			t.Parallel()
			fixture, trainer := newFixture(t, 0.5), newUnexpectedTrainer(t)
			fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.Evaluation = &pomonav1.EvaluationSpec{Interval: 1} })
			options := RunOptions{Evaluator: trainer, EvaluationPatients: []patient.Index{2, 4}, EvaluationRehearsal: rehearsal}
			expectError(t, fixture.runWithoutJoin(trainer, options), expectedText)
		})
	}
}

func TestJoinRequiresRehearsalOfItsKindOfRound(t *testing.T) {
	for _, isEvaluation := range []bool{false, true} {
		for _, rehearsesEvaluation := range []bool{false, true} {
			fixture := newFixture(t, 0.5)
			if isEvaluation {
				fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.Evaluation = &pomonav1.EvaluationSpec{Interval: 1} })
			}
			study := testutil.Must(fixture.newAgent("a").OpenStudy(t.Context(), testStudyName, fixture.spec.Hash))
			if rehearsesEvaluation {
				mustSucceed(t, study.RehearseEvaluation(t.Context(), 3, addEmptyEvaluations))
			} else {
				mustSucceed(t, study.RehearseTraining(t.Context(), 3, newConstantTrainer(makeGradient(1), nil)))
			}
			_, err := testutil.Must(study.AwaitAttempt(t.Context())).Join(t.Context(), []patient.Index{2, 4, 6})
			if isEvaluation == rehearsesEvaluation {
				mustSucceed(t, err)
				continue
			}
			expectError(t, err, ErrRehearsalRequired.Error())
			for range fixture.joinedKeys.Range {
				t.Error("the agent sent a join before it refused")
			}
		}
	}
}

func TestUnrehearsedAddGradientsUploadsNothing(t *testing.T) {
	fixture, trainer := newFixture(t, 1), newConstantTrainer([]float32{1}, nil)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err := fixture.newAgent("a").Run(ctx, testStudyName, fixture.spec.Hash, []patient.Index{2, 4}, trainer, RunOptions{})
	if !errors.Is(err, ErrRehearsalRequired) || len(fixture.uploads) > 0 {
		t.Errorf("Run returned %v after %d uploads, expected ErrRehearsalRequired and 0", err, len(fixture.uploads))
	}
}

func TestRunRefusesTrainerBeforeJoining(t *testing.T) {
	for _, testCase := range []struct {
		name         string
		rehearsal    Trainer
		expectedText string
	}{
		{"no rehearsal", nil, "less than 1s for each of 3 patients: a rehearsal"},
		{"late", awaitDeadline, "with 3 patients took more than 1.3s"},
		{"error", newConstantTrainer(nil, errors.New("failed")), "added 0 finite results, expected 3"},
		{"wrong length", newConstantTrainer([]float32{1}, nil), "added 0 finite results"},
		{"not finite", newConstantTrainer(makeGradient(float32(math.NaN())), nil), "added 0 finite results"},
		{"panic", func(context.Context, *model.Model, *Update) error { panic("failed") }, "panicked: failed"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			err := newFixture(t, 0.5).runWithoutJoin(newUnexpectedTrainer(t), RunOptions{Rehearsal: testCase.rehearsal})
			expectError(t, err, testCase.expectedText)
		})
	}
}

func TestRehearsedTrainerDropsOutOfShortWindow(t *testing.T) {
	t.Parallel()
	for uploadWindow, expectedErr := range map[time.Duration]error{time.Second: ErrTrainerTooSlow, time.Hour: nil} {
		fixture := newFixture(t, 0.5)
		fixture.uploadWindow = uploadWindow
		fixture.editSpec(func(spec *pomonav1.StudySpec) {
			spec.JoinTimeout, spec.UploadTimeout = durationpb.New(time.Hour-time.Millisecond), durationpb.New(time.Hour)
		})
		study := testutil.Must(fixture.newAgent("a").OpenStudy(t.Context(), testStudyName, fixture.spec.Hash))
		rehearsal := func(ctx context.Context, _ *model.Model, update *Update) error {
			if count := len(update.GetSampledPatients()); count != 243 {
				t.Errorf("the rehearsal has %d patients, expected 243", count)
			}
			time.Sleep(700 * time.Millisecond)
			return newConstantTrainer(makeGradient(1), nil)(ctx, nil, update)
		}
		mustSucceed(t, study.RehearseTraining(t.Context(), 400, rehearsal))
		attempt := testutil.Must(study.AwaitAttempt(t.Context()))
		if _, err := attempt.Join(t.Context(), nil); !errors.Is(err, expectedErr) {
			t.Errorf("Join with upload window %v returned %v, expected %v", uploadWindow, err, expectedErr)
		}
	}
}

// logLines receives each record of a logger.
type logLines chan string

func (lines logLines) Write(line []byte) (int, error) {
	lines <- string(line)
	return len(line), nil
}

func TestOnePatientCannotDiscardOthersGradients(t *testing.T) {
	t.Parallel()
	fixture, lines := newFixture(t, 1), make(logLines, 2)
	fixture.uploadWindow = 10 * time.Second
	agent := fixture.newAgent("a")
	agent.logger = slog.New(slog.NewTextHandler(lines, nil))
	update := testutil.Must(fixture.joinAttempt(agent, 0, 2, 4, 6, 8, 10, 12, 14))
	mustSucceed(t, update.Train(t.Context(), nil, func(ctx context.Context, _ *model.Model, update *Update) error {
		return update.AddGradients(ctx, func(_ context.Context, index patient.Index) ([]float32, error) {
			switch index {
			case 0:
				<-t.Context().Done()
			case 2:
				panic("invalid label")
			case 4:
				return nil, errors.New("invalid label")
			case 6:
				return []float32{1}, nil
			case 8:
				return makeGradient(float32(math.Inf(1))), nil
			}
			return makeGradient(1), nil
		})
	}))
	var trace Trace
	testutil.Must(update.Seal(t.Context(), &trace))
	if sum := decodeTrace(t, update, &trace); math.Abs(sum.Gradient[0]-3) > 1e-3 {
		t.Errorf("sum is %v, expected 3", sum.Gradient[0])
	}
	log := <-lines + <-lines
	if !strings.Contains(log, "failed_count=3 late_count=1") || !strings.Contains(log, "patient_count=1") {
		t.Errorf("log is %q, expected 3 failed patients, 1 late one and 1 that is not finite", log)
	}
}
