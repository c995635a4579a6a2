package agent

import (
	"context"
	"errors"
	"math"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/model"
)

func TestClientLeavesAnEndedAttemptAtEveryStage(t *testing.T) {
	t.Parallel()
	endings := map[string]func(*fixture){
		"lease moved": func(fixture *fixture) {
			fixture.setRecord(pomonav1.StudyState_STUDY_STATE_RUNNING, "127.0.0.1:1")
			fixture.isLeaseLost.Store(true)
		},
		"retry announced": func(fixture *fixture) {
			retry := proto.CloneOf(fixture.announcement)
			retry.Attempt.Attempt++
			fixture.laterAnnouncement.Store(retry)
		},
	}
	stages := map[string]func(context.Context, *Update) error{
		"training": func(ctx context.Context, update *Update) error {
			return update.Train(ctx, nil, func(ctx context.Context, _ *model.Model, _ *Update) error {
				<-ctx.Done()
				return nil
			})
		},
		"waiting for the deadline": func(ctx context.Context, update *Update) error {
			_, err := update.Seal(ctx, nil)
			return err
		},
		"waiting for the send time": func(ctx context.Context, update *Update) error {
			update.schedule.deadline = time.Now().Add(time.Minute)
			if err := update.endTraining(nil, false); err != nil {
				return err
			}
			update.schedule.deadline = time.Now()
			upload, err := update.Seal(ctx, nil)
			if err != nil {
				return err
			}
			defer upload.Close()
			return upload.Send(ctx)
		},
	}
	for endingName, endAttempt := range endings {
		for stageName, runStage := range stages {
			t.Run(endingName+" while "+stageName, func(t *testing.T) {
				t.Parallel()
				fixture := newFixture(t, 1)
				fixture.timing = Timing{}
				update, err := fixture.joinAttempt(fixture.newAgent("first"), 2)
				mustSucceed(t, err)
				// Only the end of the attempt can precede the test's timeout.
				update.schedule.deadline, update.schedule.sendTime = time.Now().Add(time.Hour), time.Now().Add(time.Hour)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				endAttempt(fixture)
				if err := runStage(ctx, update); !errors.Is(err, ErrAttemptEnded) || len(fixture.uploads) > 0 {
					t.Errorf("error is %v after %d uploads, expected ErrAttemptEnded and none", err, len(fixture.uploads))
				}
			})
		}
	}
}

func TestFailingUploadEndsWithItsAttempt(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t, 1)
	fixture.announcement.UploadTimeLeft, fixture.uploadWindow = durationpb.New(time.Hour), time.Hour
	fixture.failedUploadCount.Store(math.MaxInt32)
	update, err := fixture.joinAttempt(fixture.newAgent("first"), 2)
	mustSucceed(t, err)
	upload, err := update.Seal(t.Context(), nil)
	mustSucceed(t, err)
	defer upload.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	result := make(chan error)
	go func() { result <- upload.Send(ctx) }()
	announceNextRound := sync.OnceFunc(func() {
		next := proto.CloneOf(fixture.announcement)
		next.Attempt.Round++
		fixture.laterAnnouncement.Store(next)
	})
	for {
		select {
		case <-fixture.uploads:
			announceNextRound()
		case err := <-result:
			if !errors.Is(err, ErrAttemptEnded) {
				t.Errorf("error is %v, expected ErrAttemptEnded", err)
			}
			return
		}
	}
}
