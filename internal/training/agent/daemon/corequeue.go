package daemon

import (
	"context"
	"slices"
	"sync"
	"time"
)

// slowTurnFraction is the part of its remaining time after which a program stops counting toward the cores. It runs on, but
// cannot make every program with the same deadline late.
const slowTurnFraction = 0.25

// coreQueue lets a fixed number of programs compute at once, the earliest deadline first. Sharing the cores among all of them
// would finish every round at the end, and need all rounds' working memory together. It is safe for concurrent use.
type coreQueue struct {
	mutex sync.Mutex // guards the fields below
	// freeCount is 0 while a program waits.
	freeCount int
	// waiters is in order of deadline, and then of arrival.
	waiters []*coreWaiter
}

type coreWaiter struct {
	deadline time.Time
	granted  chan struct{}
}

// acquireTurn waits for the cores of one program. The caller must call release, which it may repeat, also after an error.
func (queue *coreQueue) acquireTurn(ctx context.Context, deadline time.Time) (release func(), err error) {
	waiter := &coreWaiter{deadline, make(chan struct{})}
	queue.mutex.Lock()
	index := slices.IndexFunc(queue.waiters, func(other *coreWaiter) bool { return other.deadline.After(deadline) })
	if index < 0 {
		index = len(queue.waiters)
	}
	queue.waiters = slices.Insert(queue.waiters, index, waiter)
	queue.grantTurns()
	queue.mutex.Unlock()

	leaveQueue := sync.OnceFunc(func() { queue.removeWaiter(waiter) })
	select {
	case <-waiter.granted:
		timer := time.AfterFunc(time.Duration(slowTurnFraction*float64(time.Until(deadline))), leaveQueue)
		return func() { timer.Stop(); leaveQueue() }, nil
	case <-ctx.Done():
		return leaveQueue, ctx.Err()
	}
}

// removeWaiter frees the waiter's cores if it has got them.
func (queue *coreQueue) removeWaiter(waiter *coreWaiter) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if index := slices.Index(queue.waiters, waiter); index >= 0 {
		queue.waiters = slices.Delete(queue.waiters, index, index+1)
	} else {
		queue.freeCount++
		queue.grantTurns()
	}
}

// grantTurns requires mutex.
func (queue *coreQueue) grantTurns() {
	for ; queue.freeCount > 0 && len(queue.waiters) > 0; queue.freeCount-- {
		close(queue.waiters[0].granted)
		queue.waiters = queue.waiters[1:]
	}
}
