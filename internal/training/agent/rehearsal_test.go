package agent

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// rehearseWithPause rehearses 100 instantaneous calls for each worker, and pauses the first ones for 2% of the window.
func rehearseWithPause(t *testing.T) (err error) {
	fixture := newFixture(t, 1)
	study := testutil.Must(fixture.newAgent("a").OpenStudy(t.Context(), testStudyName, fixture.spec.Hash))
	defer study.Close()
	_, window := study.GetTrainingWindow()
	synctest.Test(t, func(t *testing.T) {
		resumeTime := time.Now().Add(window / 50)
		err = study.RehearseTraining(t.Context(), 100*max(minWorkerCount, runtime.GOMAXPROCS(0)),
			func(ctx context.Context, _ *model.Model, update *Update) error {
				return update.AddGradients(ctx, func(context.Context, patient.Index) ([]float32, error) {
					time.Sleep(time.Until(resumeTime))
					return makeGradient(1), nil
				})
			})
		time.Sleep(window)
	})
	return err
}

func TestRehearsalWithLateCallsReportsTheirTimeout(t *testing.T) {
	err := rehearseWithPause(t)
	testutil.RequireErrorText(t, err, "calls exceeded their timeout")
	if !errors.Is(err, ErrTrainerTooSlow) {
		t.Errorf("error is %v, expected ErrTrainerTooSlow", err)
	}
}

// This test shows an open bug, and is expected to fail: a call's timeout includes the time for which the process does not run.
func TestShortPauseLeavesOutNoPatient(t *testing.T) {
	if rehearseWithPause(t) == nil {
		t.Fatal("no call was late: make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: the calls in progress were late, although most of the window was unused")
}
