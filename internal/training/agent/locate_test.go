package agent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

func TestLookupRateIsIndependentOfStudyCount(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t, 1)
	agent, studies := fixture.newAgent("agent"), make([]*Study, 50)
	for index := range studies {
		message := proto.CloneOf(fixture.spec.StudySpec)
		message.Name = fmt.Sprint("study-", index)
		spec, err := studyspec.New(message)
		mustSucceed(t, err)
		fixture.record.Store(&pomonav1.Study{Spec: spec.Encoded, State: pomonav1.StudyState_STUDY_STATE_RUNNING})
		studies[index], err = agent.OpenStudy(t.Context(), message.Name, spec.Hash)
		mustSucceed(t, err)
	}

	fixture.lookupCount.Store(0)
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var waiters sync.WaitGroup
	for _, study := range studies {
		waiters.Go(func() {
			if _, err := study.AwaitAttempt(ctx); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("error is %v, expected a timeout for a study without a lease holder", err)
			}
		})
	}
	waiters.Wait()
	if count, maxCount := int(fixture.lookupCount.Load()), 1+int(time.Since(startTime)/locateInterval); count > maxCount {
		t.Errorf("lookupCount is %d, expected at most %d", count, maxCount)
	}
}

func TestRelaysConfirmOnlyTheLatestManifest(t *testing.T) {
	older, same, newer := new(uint64(4)), new(uint64(5)), new(uint64(6))
	for name, testCase := range map[string]struct {
		sequences []*uint64
		expected  bool
	}{
		"no relay":           {nil, false},
		"relay of version 1": {[]*uint64{nil}, false},
		"older":              {[]*uint64{older}, false},
		"same and older":     {[]*uint64{same, older}, true},
		"same and newer":     {[]*uint64{same, newer}, false},
	} {
		set := &relaySet{relays: []*relay{{address: "failed"}}}
		for _, sequence := range testCase.sequences {
			added, session := &relay{}, &relaySession{}
			session.manifestSequence.Store(sequence)
			added.session.Store(session)
			set.relays = append(set.relays, added)
		}
		if actual := set.hasManifest(*same); actual != testCase.expected {
			t.Errorf("%s: hasManifest is %t, expected %t", name, actual, testCase.expected)
		}
	}
}
