package agent

import (
	"context"
	"errors"
	"math"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// The service chooses the weights, and can choose them so that only the patients with some property have a result.
func TestWeightsCannotDecideADropout(t *testing.T) {
	succeeding, failing := newConstantTrainer(makeGradient(1), nil), newConstantTrainer(nil, errors.New("the prediction is NaN"))
	for name, trainers := range map[string][]Trainer{
		"results that are not finite": {newConstantTrainer(makeGradient(float32(math.NaN())), nil)},
		"errors before an upload":     {failing},
		"errors after an upload":      {succeeding, failing},
	} {
		fixture := newTimedFixture(t, 1, Timing{SendImmediately: true})
		study := fixture.openStudy()
		for round, trainer := range trainers {
			fixture.announceRound(study, uint64(round+1), nil)
			if err := testutil.Must(study.AwaitAttempt(t.Context())).ContributeUpdate(t.Context(), listEvenPatients(100), trainer); err != nil {
				t.Errorf("%s: round %d has error %v, expected an upload", name, round+1, err)
			}
		}
	}
}

// The aggregator chooses the time that is left. A hospital that has declared three times its 1 s must upload or drop out
// whatever the first patient takes.
func TestShortenedTimeCannotMeasureAPatient(t *testing.T) {
	attempt := newTimedAttempt(t, 1, 3*time.Second)
	for uploadWindow := 100 * time.Millisecond; uploadWindow < 5*time.Second; uploadWindow += 100 * time.Millisecond {
		var isUploaded [2]bool
		for position, delay := range []time.Duration{0, time.Minute} {
			update := testutil.Must(attempt.Join(t.Context(), listEvenPatients(3)))
			synctest.Test(t, func(t *testing.T) {
				var err error
				if update.schedule, err = update.planSchedule(time.Now().Add(uploadWindow)); err == nil {
					err = update.Train(t.Context(), nil, newPatientTrainer(func(index patient.Index) {
						if time.Sleep(time.Second); index == 0 {
							time.Sleep(delay)
						}
					}))
				}
				isUploaded[position] = err == nil
				time.Sleep(time.Hour)
			})
		}
		if isUploaded[0] != isUploaded[1] || uploadWindow > 4*time.Second && !isUploaded[0] {
			t.Errorf("uploadWindow %v: isUploaded is %v without and with a slow patient", uploadWindow, isUploaded)
		}
	}
}

// One patient holds a lock, and the others' reads time out.
func TestTimeoutsOfTheUsersCodeOmitNoPatients(t *testing.T) {
	for name, trainer := range map[string]Trainer{
		"read deadline": newFailingTrainer(nil, &net.OpError{Op: "read", Err: os.ErrDeadlineExceeded}),
		"ignored timeout of AddGradients": func(ctx context.Context, _ *model.Model, update *Update) error {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			_ = newPatientTrainer(func(index patient.Index) { time.Sleep(time.Duration(index) * time.Minute) })(ctx, nil, update)
			return nil
		},
	} {
		if omittedCount := simulateStudies(t, newTimedAttempt(t, 1, time.Minute), 1, func() Trainer { return trainer })[0]; omittedCount != droppedOut {
			t.Errorf("%s: the upload omits %d patients, expected a dropout", name, omittedCount)
		}
	}
}

// By default a study evaluates once, so a hospital that drops out has no second attempt.
func TestEvaluationGetsTheWholeWindowByDefault(t *testing.T) {
	for _, samplingRate := range []float64{1, 0.1} {
		fixture := newTimedFixture(t, samplingRate, Timing{})
		fixture.editSpec(func(spec *pomonav1.StudySpec) {
			spec.FormatVersion, spec.Evaluation = 2, &pomonav1.EvaluationSpec{Interval: 1}
		})
		study := fixture.openStudy()
		_, expected := study.GetTrainingWindow()
		if actual := testutil.Must(study.AwaitAttempt(t.Context())).selectTrainingTime(); actual != expected {
			t.Errorf("samplingRate %v: the evaluation gets %v, expected %v", samplingRate, actual, expected)
		}
	}
}
