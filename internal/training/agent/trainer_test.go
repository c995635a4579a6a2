package agent

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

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
			"AddClippedBatch": update.AddClippedBatch([]patient.Index{2}, make([]float64, testParameterCount)),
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

func waitForDeadline(ctx context.Context, _ *model.Model, _ *Update) error {
	<-ctx.Done()
	return nil
}

// logLines receives each record of a logger.
type logLines chan string

func (lines logLines) Write(line []byte) (int, error) {
	lines <- string(line)
	return len(line), nil
}

func TestOnePatientCannotDiscardOthersGradients(t *testing.T) {
	fixture, lines := newFixture(t, 1), make(logLines, 1)
	fixture.timing = Timing{TrainingTime: time.Second}
	agent := fixture.newAgent("a")
	agent.logger = slog.New(slog.NewTextHandler(lines, nil))
	update := testutil.Must(fixture.joinAttempt(agent, 0, 2, 4, 6, 8, 10, 12, 14))
	var trace Trace
	trainer := func(ctx context.Context, _ *model.Model, update *Update) error {
		return update.AddGradients(ctx, func(_ context.Context, index patient.Index) ([]float32, error) {
			switch index {
			case 0:
				time.Sleep(time.Minute)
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
	}
	synctest.Test(t, func(t *testing.T) {
		restartSchedule(update, time.Minute)
		mustSucceed(t, update.Train(t.Context(), nil, trainer))
		testutil.Must(update.Seal(t.Context(), &trace))
		time.Sleep(time.Hour)
	})
	if sum := decodeTrace(t, update, &trace); math.Abs(sum.Gradient[0]-3) > 1e-3 {
		t.Errorf("sum is %v, expected 3", sum.Gradient[0])
	}
	if log := <-lines; !strings.Contains(log, "failed_count=3 non_finite_count=1 unfinished_count=1") {
		t.Errorf("log is %q, expected 3 failed patients, 1 late one and 1 that is not finite", log)
	}
}

func newUnexpectedTrainer(t *testing.T) Trainer {
	return func(context.Context, *model.Model, *Update) error {
		t.Error("the agent called a function that reads patients' records")
		return nil
	}
}
