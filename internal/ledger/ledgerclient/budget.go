package ledgerclient

import (
	"container/list"
	"context"
	"reflect"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// budgetPolicy is how a [retryBudget] reacts to one kind of failure.
type budgetPolicy struct {
	// minPermitCount is the number of calls that run at once while all fail.
	minPermitCount float64
	// permitsPerSuccess is the number of permits that each success adds.
	permitsPerSuccess float64
}

var (
	// After an outage the ledger has spare capacity, so the permits double in each round trip.
	outagePolicy = budgetPolicy{minPermitCount: 16, permitsPerSuccess: 1}
	// Under a lasting overload, the ledger refuses one call for every eight that it serves.
	overloadPolicy = budgetPolicy{minPermitCount: 2, permitsPerSuccess: 0.125}
)

const (
	// failurePause is how long a failed call keeps one of the last minPermitCount permits.
	failurePause = 150 * time.Millisecond
	// budgetResetDelay is the time without a failure after which a budget that has no waiting call stops limiting.
	budgetResetDelay = 2 * time.Second
	// maxDeadlineMargin bounds the time before its deadline in which a call that waited out an outage is not started.
	maxDeadlineMargin = time.Second
)

// budgetKey includes the request's type, so that commits do not wait behind the
// reservations that need a lost shard.
type budgetKey struct {
	group       sharding.GroupID
	requestType reflect.Type
}

// retryBudget bounds the calls that are likely to fail, however many are pending. With backoff alone their rate
// grows with their number, and the refusals use up the ledger's capacity.
//
// A budget limits nothing until a call fails. From then on a call needs one of permitCount permits, and waits for
// it in order of arrival. Each failure removes a permit and each success adds some, so the failures are a fixed
// fraction of the successes, plus a small constant rate. The zero value is ready for use, and is safe for
// concurrent use. journal/retry-throttle.md and journal/overload.md have the measurements.
type retryBudget struct {
	mutex        sync.Mutex // guards the fields below
	runningCount int
	// failure is the latest retryable error. It is nil while the budget limits nothing, and no call waits then.
	failure     error
	failureTime time.Time
	policy      budgetPolicy
	permitCount float64
	// waiters holds a chan struct{} for each waiting call, which is closed when the call has its permit.
	waiters list.List
}

// runWithPermit calls run once it has a permit. If isLikelyToSucceed, it waits only during an overload: an
// outage may be that of a shard which the call does not need.
func (budget *retryBudget) runWithPermit(
	ctx context.Context, isLikelyToSucceed bool, run func() (any, error),
) (any, error) {
	if err := budget.acquirePermit(ctx, isLikelyToSucceed); err != nil {
		return nil, err
	}
	response, err := run()
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	switch {
	case err == nil:
		budget.permitCount += budget.policy.permitsPerSuccess
	case apierror.IsRetryable(err) && !isDeadlineExceeded(err):
		if budget.recordFailure(err); float64(budget.runningCount) <= budget.policy.minPermitCount {
			time.AfterFunc(failurePause, func() {
				budget.mutex.Lock()
				defer budget.mutex.Unlock()
				budget.releasePermit()
			})
			return response, err
		}
	}
	budget.releasePermit()
	return response, err
}

func (budget *retryBudget) acquirePermit(ctx context.Context, isLikelyToSucceed bool) error {
	budget.mutex.Lock()
	if budget.failure != nil && budget.waiters.Len() == 0 && time.Since(budget.failureTime) > budgetResetDelay {
		budget.failure = nil
	}
	failure, isOverloaded := budget.failure, budget.policy == overloadPolicy
	if failure == nil || (isLikelyToSucceed && !isOverloaded) || budget.hasFreePermit() {
		budget.runningCount++
		budget.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	waiter := budget.waiters.PushBack(granted)
	budget.mutex.Unlock()

	// The oldest calls of a backlog are always about to expire, and would use the permits in vain.
	deadline, _ := ctx.Deadline()
	remaining := time.Until(deadline)
	margin := min(remaining/4, maxDeadlineMargin)
	if isOverloaded {
		margin = remaining / 2
	}
	select {
	case <-granted:
		return nil
	case <-time.After(remaining - margin):
	case <-ctx.Done():
	}
	budget.removeWaiter(waiter, granted)
	if isOverloaded && ctx.Err() == nil {
		return budgetExhaustedError{failure}
	}
	<-ctx.Done()
	return ctx.Err()
}

// budgetExhaustedError wraps the ledger's latest refusal, for a call that got no permit in time.
type budgetExhaustedError struct{ error }

func (budget *retryBudget) removeWaiter(waiter *list.Element, granted <-chan struct{}) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	select {
	case <-granted:
		budget.releasePermit()
	default:
		budget.waiters.Remove(waiter)
	}
}

// The caller of the methods below holds the mutex.

func (budget *retryBudget) hasFreePermit() bool {
	return float64(budget.runningCount+1) <= budget.permitCount
}

func (budget *retryBudget) recordFailure(err error) {
	if budget.policy = outagePolicy; apierror.GetReason(err) == apierror.Overloaded {
		budget.policy = overloadPolicy
	}
	if running := float64(budget.runningCount); budget.failure == nil || budget.permitCount > running+1 {
		budget.permitCount = running
	}
	budget.permitCount = max(budget.permitCount-1, budget.policy.minPermitCount)
	budget.failure, budget.failureTime = err, time.Now()
}

func (budget *retryBudget) releasePermit() {
	for budget.runningCount--; budget.waiters.Len() > 0 && budget.hasFreePermit(); budget.runningCount++ {
		close(budget.waiters.Remove(budget.waiters.Front()).(chan struct{}))
	}
}
