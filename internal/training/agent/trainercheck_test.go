package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func listPatientIndexes(count patient.Index) (patients []patient.Index) {
	for index := range count {
		patients = append(patients, index)
	}
	return patients
}

func TestRunRefusesSlowTrainerWithoutRehearsal(t *testing.T) {
	for name, trainer := range map[string]Trainer{
		"own loop": func(ctx context.Context, _ *model.Model, update *Update) error {
			// The fixture denies odd indexes.
			if slices.ContainsFunc(update.GetSampledPatients(), func(index patient.Index) bool { return index%2 == 1 }) {
				t.Error("the trainer received a denied patient")
			}
			return transport.Sleep(ctx, time.Duration(len(update.GetSampledPatients()))*time.Second)
		},
		"AddGradients": func(ctx context.Context, _ *model.Model, update *Update) error {
			return update.AddGradients(ctx, func(ctx context.Context, _ patient.Index) ([]float32, error) {
				return makeGradient(1), transport.Sleep(ctx, time.Minute)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture, patients := newFixture(t, 0.5), listPatientIndexes(100)
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			err := fixture.newAgent("a").Run(ctx, testStudyName, fixture.spec.Hash, patients, trainer, RunOptions{})
			if !errors.Is(err, ErrTrainerTooSlow) || len(fixture.uploads) > 0 {
				t.Errorf("Run returned %v after %d uploads, expected ErrTrainerTooSlow and 0", err, len(fixture.uploads))
			}
		})
	}
}

func TestOneSlowPatientDoesNotFailSpeedCheck(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t, 0.5)
	var slowPatient *patient.Index
	check := trainerCheck{
		maxFailedFraction: 0.5,
		study:             testutil.Must(fixture.newAgent("a").OpenStudy(t.Context(), testStudyName, fixture.spec.Hash)),
		trainer: func(ctx context.Context, _ *model.Model, update *Update) error {
			if slowPatient == nil {
				slowPatient = &update.sampled[0]
			}
			if slices.Contains(update.sampled, *slowPatient) {
				<-ctx.Done()
			}
			return update.AddClippedSum(make([]float64, testParameterCount), len(update.sampled))
		},
	}
	err := check.checkTrainer(t.Context(), nil, newSecretUpdate(100))
	if err != nil || !check.hasPassed {
		t.Errorf("the check returned %v with hasPassed %t, expected nil and true", err, check.hasPassed)
	}
}

func newSecretUpdate(patientCount patient.Index) *Update {
	return &Update{
		admitted: listPatientIndexes(patientCount), maxSampleSize: computeMaxSampleSize(int(patientCount), 0.5),
		isSampleSecret: true, trainingDeadline: time.Now().Add(time.Hour),
	}
}

func TestRunDropsOutIfTrainerFailsForEveryPatient(t *testing.T) {
	for name, trainer := range map[string]Trainer{
		"callback error": newConstantTrainer(nil, errors.New("failed")),
		"wrong length":   newConstantTrainer([]float32{1}, nil),
		"not finite":     newConstantTrainer(makeGradient(float32(math.NaN())), nil),
		"no gradient":    func(context.Context, *model.Model, *Update) error { return nil },
		"trainer error":  func(context.Context, *model.Model, *Update) error { return errTrainerFails },
	} {
		for _, samplingRate := range []float64{1, 0.5} {
			t.Run(fmt.Sprint(name, " at rate ", samplingRate), func(t *testing.T) {
				t.Parallel()
				fixture, lines := newFixture(t, samplingRate), make(logLines, 100)
				fixture.uploadWindow = 10 * time.Second
				agent := fixture.newAgent("a")
				agent.logger = slog.New(slog.NewTextHandler(lines, nil))
				result := startCall(func() error {
					patients := listPatientIndexes(100)
					return agent.Run(t.Context(), testStudyName, fixture.spec.Hash, patients, trainer, RunOptions{})
				})
				for line := ""; !strings.Contains(line, "missed an attempt") ||
					!strings.Contains(line, errTrainerFails.Error()); {
					select {
					case line = <-lines:
					case err := <-result:
						t.Fatalf("Run returned %v, expected it to await the next attempt", err)
					case <-fixture.uploads:
						t.Fatal("the agent uploaded, expected a dropout")
					}
				}
				t.Cleanup(func() { <-result })
			})
		}
	}
}

func TestTrainerCheckIgnoresOnePatientAndDetectsLaterFailure(t *testing.T) {
	fixture := newFixture(t, 0.5)
	study := testutil.Must(fixture.newAgent("a").OpenStudy(t.Context(), testStudyName, fixture.spec.Hash))
	for _, patientCount := range []patient.Index{1, 2, 3, 100} {
		var failedCount patient.Index
		trainer := func(_ context.Context, _ *model.Model, update *Update) (err error) {
			for _, index := range update.sampled {
				if index >= failedCount {
					err = errors.Join(err, update.AddGradient(index, makeGradient(1)))
				}
			}
			return err
		}
		check := newTrainerCheck(study, trainer)
		for _, failedCount = range slices.Repeat([]patient.Index{1, patientCount}, 20) {
			update := study.newRehearsalUpdate(listPatientIndexes(patientCount), time.Time{})
			mustSucceed(t, trainer(t.Context(), nil, update))
			sampledErr := check.checkTrainer(t.Context(), nil, newSecretUpdate(patientCount))
			for _, err := range []error{sampledErr, check.checkUpdate(update)} {
				if (err != nil) != (failedCount > 1) {
					t.Fatalf("%d of %d patients fail: the check returned %v", failedCount, patientCount, err)
				}
			}
		}
	}
}
