package agent

import (
	"context"
	"errors"
	"slices"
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
	check := speedCheck{
		study: testutil.Must(fixture.newAgent("a").OpenStudy(t.Context(), testStudyName, fixture.spec.Hash)),
		trainer: func(ctx context.Context, _ *model.Model, update *Update) error {
			if slowPatient == nil {
				slowPatient = &update.sampled[0]
			}
			if slices.Contains(update.sampled, *slowPatient) {
				<-ctx.Done()
			}
			return nil
		},
	}
	err := check.checkTrainer(t.Context(), nil, &Update{admitted: listPatientIndexes(100), maxSampleSize: 73})
	if err != nil || !check.hasPassed {
		t.Errorf("the check returned %v with hasPassed %t, expected nil and true", err, check.hasPassed)
	}
}
