package agent

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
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

func TestReplacedStudyOpensWithItsNewHash(t *testing.T) {
	fixture := newFixture(t, 1)
	agent := fixture.openStudy().agent
	fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.RoundCount++ })
	testutil.Must(agent.OpenStudy(t.Context(), testStudyName, fixture.spec.Hash))
}
