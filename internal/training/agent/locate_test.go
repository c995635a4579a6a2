package agent

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// waitForUnservedStudies waits in studyCount studies whose lease holder is address, and returns the number of
// locateInterval periods that this has taken.
func (fixture *fixture) waitForUnservedStudies(agent *Agent, studyCount int, address string) (intervalCount int) {
	t, studies := fixture.t, make([]*Study, studyCount)
	for index := range studies {
		message := proto.CloneOf(fixture.spec.StudySpec)
		message.Name = fmt.Sprint("study-", index)
		spec, err := studyspec.New(message)
		mustSucceed(t, err)
		fixture.record.Store(&pomonav1.Study{
			Spec: spec.Encoded, State: pomonav1.StudyState_STUDY_STATE_RUNNING, AggregatorAddress: address,
		})
		studies[index], err = agent.OpenStudy(t.Context(), message.Name, spec.Hash)
		mustSucceed(t, err)
	}

	fixture.lookupCount.Store(0)
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	var waiters sync.WaitGroup
	for _, study := range studies {
		waiters.Go(func() {
			if _, err := study.AwaitAttempt(ctx); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("error is %v, expected a timeout for an unserved study", err)
			}
		})
	}
	waiters.Wait()
	return 1 + int(time.Since(startTime)/locateInterval)
}

func TestLookupRateIsIndependentOfStudyCount(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t, 1)
	maxCount := fixture.waitForUnservedStudies(fixture.newAgent("agent"), 50, "")
	if count := int(fixture.lookupCount.Load()); count > maxCount {
		t.Errorf("lookupCount is %d, expected at most %d", count, maxCount)
	}
}

type refusingTransport struct{ requestCount atomic.Int32 }

func (refusing *refusingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	refusing.requestCount.Add(1)
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("connection refused"))
}

func TestOneStudyPollsAnUnreachableAggregator(t *testing.T) {
	t.Parallel()
	const studyCount = 50
	fixture, refusing := newFixture(t, 1), &refusingTransport{}
	agent := fixture.newAgent("agent")
	agent.site.watch.Transport = refusing
	intervalCount := fixture.waitForUnservedStudies(agent, studyCount, fixture.address)
	pollCount := int(refusing.requestCount.Load())
	t.Logf("pollCount is %d and lookupCount %d", pollCount, fixture.lookupCount.Load())
	// The margin of 2 polls for each study allows for trials that a busy machine delays.
	if maxCount := 4*studyCount + 2*intervalCount; pollCount > maxCount {
		t.Errorf("pollCount is %d, expected at most %d", pollCount, maxCount)
	}
}

func TestBreakerAdmitsAllPollsAfterASuccessfulTrial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var breaker circuitBreaker
		breaker.recordFailure()
		time.Sleep(locateInterval)
		for index, expectedDelay := range []time.Duration{0, breakerInterval, 0} {
			startTime := time.Now()
			if err := breaker.admitPoll(t.Context()); err != nil || time.Since(startTime) != expectedDelay {
				t.Errorf("poll %d: error is %v after %v, expected nil after %v", index, err, time.Since(startTime), expectedDelay)
			}
		}
	})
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
