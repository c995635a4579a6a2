package ledgerclient

import (
	"context"
	"reflect"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const (
	// maxThrottledCount is the number of calls of one queue that run at once while they fail.
	maxThrottledCount = 16
	// failurePause is how long a call that failed again delays the next of its queue.
	failurePause = 150 * time.Millisecond
	// A queued call is not started in the last quarter of its remaining time, up to maxDeadlineMargin.
	// The oldest calls of a backlog are always about to expire, and would use its slots in vain.
	maxDeadlineMargin = time.Second
)

// throttle bounds the rate of calls that are likely to fail, however many are
// pending. With backoff alone that rate grows with their number, and the retries
// for one lost group overload the nodes that serve the others. Each call that succeeds
// starts an additional one, so a queue drains quickly once its group is back.
// journal/retry-throttle.md has the measurements. The zero value is ready for use.
type throttle struct {
	// downErrors maps a sharding.GroupID to the error that reported it down, until
	// some node answers a call for it.
	downErrors sync.Map
	// queues maps a queueKey to a throttleQueue.
	queues sync.Map
}

// throttleQueue admits a call when it gets a slot, or when another has succeeded. With slots alone,
// a backlog may drain more slowly than its deadlines pass.
type throttleQueue struct{ slots, successes chan struct{} }

// queueKey includes the request's type, so that commits do not wait behind the
// reservations that need a lost shard.
type queueKey struct {
	group       sharding.GroupID
	requestType reflect.Type
}

// getDownError returns nil unless group is reported down.
func (throttle *throttle) getDownError(group sharding.GroupID) error {
	stored, _ := throttle.downErrors.Load(group)
	err, _ := stored.(error)
	return err
}

// setDownError marks group as down, or as up if err is nil.
func (throttle *throttle) setDownError(group sharding.GroupID, err error) {
	if err != nil && group != 0 {
		throttle.downErrors.Store(group, err)
	} else if throttle.getDownError(group) != nil {
		throttle.downErrors.Delete(group)
	}
}

// runInTurn calls run once request's queue has room, in order of arrival.
func (throttle *throttle) runInTurn(ctx context.Context, group sharding.GroupID, request any, run func() (any, error)) (any, error) {
	stored, _ := throttle.queues.LoadOrStore(queueKey{group, reflect.TypeOf(request)}, throttleQueue{make(chan struct{}, maxThrottledCount), make(chan struct{})})
	queue := stored.(throttleQueue)
	var cutoff <-chan time.Time
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		remaining := time.Until(deadline)
		cutoff = time.After(remaining - min(remaining/4, maxDeadlineMargin))
	}
	select {
	case queue.slots <- struct{}{}:
		defer func() { <-queue.slots }()
	case <-queue.successes:
	case <-cutoff:
		<-ctx.Done()
		return nil, ctx.Err()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	response, err := run()
	if apierror.IsRetryable(err) {
		_ = transport.Sleep(ctx, failurePause)
	} else if err == nil {
		select {
		case queue.successes <- struct{}{}:
		default:
		}
	}
	return response, err
}
