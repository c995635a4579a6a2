package agent

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/locator"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// takeoverNetwork is a silent aggregator, a relay that cannot reach it, and a ledger that names a successor from takeoverTime on.
type takeoverNetwork struct {
	takeoverTime time.Time
	// successorPolled gets the time of the successor's first poll.
	successorPolled chan time.Time
}

func (network *takeoverNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	switch ctx := request.Context(); request.URL.Host {
	case "successor:1":
		network.successorPolled <- time.Now()
		<-ctx.Done()
	case "silent:1":
		_ = transport.Sleep(ctx, watchFailureTimeout)
	}
	return nil, cmp.Or(request.Context().Err(), error(connect.NewError(connect.CodeUnavailable, errors.New("no answer"))))
}

func (network *takeoverNetwork) fetchLocations(context.Context, []string) ([]*pomonav1.StudyLocation, error) {
	location := &pomonav1.StudyLocation{State: pomonav1.StudyState_STUDY_STATE_RUNNING, AggregatorAddress: "silent:1"}
	if !time.Now().Before(network.takeoverTime) {
		location.AggregatorAddress = "successor:1"
	}
	return []*pomonav1.StudyLocation{location}, nil
}

func (network *takeoverNetwork) newFeed(ctx context.Context, hasRelay bool) *feed {
	watch := newConnection(&http.Client{Transport: network}, Options{})
	site := &site{
		watch: watch, relays: &relaySet{watch: watch, startProbes: func() {}},
		locator: &locator.Locator{Fetch: network.fetchLocations, MinInterval: locateInterval, Timeout: lookupTimeout},
	}
	if hasRelay {
		added := &relay{probed: make(chan struct{})}
		close(added.probed)
		added.session.Store(&relaySession{address: "relay:1", watch: watch, lifetime: ctx})
		site.relays.relays = append(site.relays.relays, added)
	}
	created := &feed{site: site, study: secagg.Study{Name: testStudyName}}
	created.setHolder(&pomonav1.StudyLocation{State: pomonav1.StudyState_STUDY_STATE_RUNNING, AggregatorAddress: "silent:1"})
	return created
}

func TestSuccessorOfASilentAggregatorIsFoundDuringAPoll(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasRelay bool
		// idleTime precedes the first poll, and firstTakeoverDelay counts from that.
		idleTime, firstTakeoverDelay time.Duration
	}{
		"after a failed poll":    {firstTakeoverDelay: watchFailureTimeout},
		"after a relay's error":  {hasRelay: true},
		"after a time of no use": {idleTime: time.Minute},
	} {
		for delay := testCase.firstTakeoverDelay; delay < 4*watchFailureTimeout; delay += 100 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				network := &takeoverNetwork{time.Now().Add(testCase.idleTime + delay), make(chan time.Time)}
				feed := network.newFeed(ctx, testCase.hasRelay)
				time.Sleep(testCase.idleTime)
				go func() { _ = feed.waitForChange(ctx, nil) }()
				// Between two polls, the backoff precedes the wait for a batch of lookups.
				if lag := (<-network.successorPolled).Sub(network.takeoverTime); lag > 2*locateInterval {
					t.Errorf("%s: a takeover after %v is found %v later, expected at most %v", name, delay, lag, 2*locateInterval)
				}
				cancel()
				time.Sleep(lookupTimeout)
			})
		}
	}
}

func TestUploadToALostAggregatorDelaysNoLaterDeclaration(t *testing.T) {
	fixture := newFixture(t, 1)
	agent := fixture.newAgent("a")
	upload := testutil.Must(testutil.Must(fixture.joinAttempt(agent)).Seal(t.Context(), nil))
	defer upload.Close()
	fixture.failedUploadCount.Store(math.MaxInt32)
	fixture.setRecord(pomonav1.StudyState_STUDY_STATE_RUNNING, "successor:1")
	fixture.isLeaseLost.Store(true)
	if err := upload.Send(t.Context()); !errors.Is(err, errLeaseMoved) || agent.lastUploadDuration.Load() != 0 {
		t.Errorf("the upload has error %v and lastUploadDuration is %d, expected a moved lease and 0", err, agent.lastUploadDuration.Load())
	}
}
