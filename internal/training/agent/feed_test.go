package agent

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestTenureEndsSoonAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var feed feed
		holder := feed.setHolder(&pomonav1.StudyLocation{State: pomonav1.StudyState_STUDY_STATE_RUNNING, AggregatorAddress: "old"})
		feed.setHolder(&pomonav1.StudyLocation{State: pomonav1.StudyState_STUDY_STATE_PAUSED})
		errAtPause := holder.tenure.Err()
		time.Sleep(lateCallTimeout + time.Millisecond)
		if errAtPause != nil || holder.tenure.Err() == nil {
			t.Errorf("the tenure has error %v at the pause and %v later, expected only the later one", errAtPause, holder.tenure.Err())
		}
	})
}

func TestEndedStudyIsNotCached(t *testing.T) {
	fixture := newFixture(t, 1)
	study := fixture.openStudy()
	testutil.Must(testutil.Must(study.AwaitAttempt(t.Context())).FetchModel(t.Context()))
	fixture.setRecord(pomonav1.StudyState_STUDY_STATE_COMPLETE, "")
	fixture.isLeaseLost.Store(true)
	if _, err := study.AwaitAttempt(t.Context()); !errors.Is(err, ErrStudyEnded) {
		t.Fatalf("AwaitAttempt returned %v, expected %v", err, ErrStudyEnded)
	}
	_, hasFeed := study.agent.site.feeds.Load(testStudyName)
	if _, hasModel := fixture.shared.models.Load(fixture.spec.Hash); hasFeed || hasModel {
		t.Errorf("hasFeed is %t and hasModel %t, expected neither", hasFeed, hasModel)
	}
}

func TestStudyIsCachedUntilItsLastHandleCloses(t *testing.T) {
	fixture := newFixture(t, 1)
	first := fixture.openStudy()
	agent := first.agent
	second := testutil.Must(agent.OpenStudy(t.Context(), testStudyName, fixture.spec.Hash))
	first.Close()
	first.Close()
	testutil.Must(testutil.Must(second.AwaitAttempt(t.Context())).FetchModel(t.Context()))
	if _, hasFeed := agent.site.feeds.Load(testStudyName); !hasFeed {
		t.Error("hasFeed is false with one open Study, expected true")
	}
	second.Close()
	_, hasFeed := agent.site.feeds.Load(testStudyName)
	if _, hasModel := fixture.shared.models.Load(fixture.spec.Hash); hasFeed || hasModel {
		t.Errorf("hasFeed is %t and hasModel %t with no open Study, expected neither", hasFeed, hasModel)
	}
}

func TestModelThatIsDecodedWithoutAFeedIsFreed(t *testing.T) {
	fixture := newFixture(t, 1)
	decoded := weak.Make(testutil.Must(fixture.shared.decodeModel(fixture.spec, &roundwire.ModelFile{Bytes: fixture.weights})))
	runtime.GC()
	if decoded.Value() != nil {
		t.Error("the model is reachable after a collection, expected it to be freed")
	}
	runtime.KeepAlive(fixture.shared)
}

func TestCanceledRunIsNotCached(t *testing.T) {
	fixture := newFixture(t, 1)
	study := fixture.openStudy()
	study.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	trainer := func(context.Context, *model.Model, *Update) error {
		cancel()
		return ctx.Err()
	}
	err := study.agent.Run(ctx, testStudyName, fixture.spec.Hash, []patient.Index{1}, trainer, RunOptions{})
	if _, hasFeed := study.agent.site.feeds.Load(testStudyName); hasFeed || !errors.Is(err, context.Canceled) {
		t.Errorf("hasFeed is %t after Run returned %v, expected false after %v", hasFeed, err, context.Canceled)
	}
}

func TestReplacedStudyOpensWithItsNewHash(t *testing.T) {
	fixture := newFixture(t, 1)
	agent := fixture.openStudy().agent
	fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.RoundCount++ })
	testutil.Must(agent.OpenStudy(t.Context(), testStudyName, fixture.spec.Hash))
}
