package agent

import (
	"context"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const (
	// breakerFailureCount consecutive polls of a study must fail before it uses the circuit breaker, so that one
	// lost connection delays none.
	breakerFailureCount = 2
	// breakerInterval is shorter than locateInterval, so one trial follows each batch of lookups.
	breakerInterval = locateInterval / 2
)

var errHolderUnreachable = apierror.New(apierror.Unavailable, "the study's aggregator is unreachable")

// circuitBreaker lets one of a site's studies poll an unreachable aggregator on behalf of all, until its leases
// expire. A successful long poll has no prompt answer, so a trial succeeds by not failing within breakerInterval.
// It is safe for concurrent use.
type circuitBreaker struct {
	mutex sync.Mutex // guards the fields below
	// A trial is in progress, or has succeeded, while trialTime is after failureTime.
	failureTime, trialTime time.Time
}

func (site *site) getBreaker(address string) *circuitBreaker {
	breaker, _ := site.breakers.LoadOrStore(address, &circuitBreaker{})
	return breaker.(*circuitBreaker)
}

func (breaker *circuitBreaker) recordFailure() {
	breaker.mutex.Lock()
	defer breaker.mutex.Unlock()
	breaker.failureTime = time.Now()
}

// admitPoll returns nil if the caller's poll is the trial, or once the trial has succeeded.
func (breaker *circuitBreaker) admitPoll(ctx context.Context) error {
	for {
		delay, err := breaker.tryAdmitPoll()
		if delay <= 0 {
			return err
		}
		if err := transport.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// tryAdmitPoll returns a positive delay while the result of another caller's trial is unknown.
func (breaker *circuitBreaker) tryAdmitPoll() (delay time.Duration, err error) {
	breaker.mutex.Lock()
	defer breaker.mutex.Unlock()
	switch {
	case time.Since(breaker.failureTime) <= breakerInterval:
		return 0, errHolderUnreachable
	case breaker.trialTime.After(breaker.failureTime):
		return breakerInterval - time.Since(breaker.trialTime), nil
	default:
		breaker.trialTime = time.Now()
		return 0, nil
	}
}
