package relay

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// failingAggregator answers every poll with err.
type failingAggregator struct {
	pomonav1connect.AggregatorServiceClient
	err       error
	pollCount int
}

func (service *failingAggregator) AwaitAttempt(context.Context, *pomonav1.AwaitAttemptRequest) (*pomonav1.AwaitAttemptResponse, error) {
	service.pollCount++
	return nil, service.err
}

func TestRelayWithoutARouteFailsPollsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasRoute atomic.Bool
		errTimeout := connect.NewError(connect.CodeUnavailable, errors.New("i/o timeout"))
		service := &failingAggregator{err: apierror.New(apierror.NotLeaseHolder, "the study has moved")}
		holder := &leaseHolder{service: service, breaker: &circuitBreaker{lifetime: t.Context(), probePeer: func(context.Context) error {
			if hasRoute.Load() {
				return nil
			}
			return errTimeout
		}}}
		checkPolls := func(situation string, expectedCount int) {
			service.pollCount = 0
			for range 5 {
				if _, err := (&study{}).pollHolder(t.Context(), holder, nil); !errors.Is(err, service.err) && !apierror.IsRetryable(err) {
					t.Errorf("%s: error is %v, expected one after which a client goes direct", situation, err)
				}
				synctest.Wait()
			}
			if service.pollCount != expectedCount {
				t.Errorf("%s: %d of 5 polls waited for the aggregator, expected %d", situation, service.pollCount, expectedCount)
			}
		}
		checkPolls("refusals", 5)
		service.err = errTimeout
		checkPolls("no route", 1)
		service.err = nil
		hasRoute.Store(true)
		checkPolls("restored route", 4)
	})
}
