package archive

import (
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	// maxAbandonedCount bounds the threads that one location holds. The runtime fails at 10,000.
	maxAbandonedCount = 1000
	// probeBackoff is added to the pause between two calls by each one that is abandoned, so that a location that hangs for
	// days stays below maxAbandonedCount.
	probeBackoff = time.Second
)

// CallTracker ends the calls of one location at their timeout, although a hung mount ignores their context. A call that
// never returns keeps its thread, and a new one can succeed beside it once the location is mounted again.
// It is safe for concurrent use.
type CallTracker struct {
	mutex sync.Mutex // guards the fields below
	// abandonedCount counts the abandoned calls that have not returned, and recentCount those since any call last did.
	abandonedCount, recentCount int
	lastStartTime               time.Time
}

// RunCall returns the result of run, or an error if it is abandoned or, after such calls, not yet due. The end of ctx only
// cancels run, so that a call that is about to end leaves no file after a stop.
func (tracker *CallTracker) RunCall(ctx context.Context, locationName string, timeout time.Duration, run func(context.Context) error) error {
	if err := tracker.admitCall(); err != nil {
		return Location{Name: locationName}.wrapError(err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, isAbandoned := make(chan error, 1), false
	go func() {
		err := run(ctx)
		tracker.mutex.Lock()
		defer tracker.mutex.Unlock()
		if tracker.recentCount = 0; isAbandoned {
			tracker.abandonedCount--
		}
		results <- err
	}()
	select {
	case err := <-results:
		return err
	case <-time.After(timeout):
	}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if len(results) > 0 {
		return <-results
	}
	isAbandoned, tracker.abandonedCount, tracker.recentCount = true, tracker.abandonedCount+1, tracker.recentCount+1
	return fmt.Errorf("archive location %s: a write has had no answer for %v", locationName, timeout.Round(time.Second))
}

func (tracker *CallTracker) admitCall() error {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	switch {
	case tracker.abandonedCount >= maxAbandonedCount:
		return fmt.Errorf("%d writes have had no answer: repair the mount, and restart this node", tracker.abandonedCount)
	case time.Since(tracker.lastStartTime) < time.Duration(tracker.recentCount)*probeBackoff:
		return fmt.Errorf("the last %d writes have had no answer", tracker.recentCount)
	}
	tracker.lastStartTime = time.Now()
	return nil
}
