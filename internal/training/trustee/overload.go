package trustee

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// An overloaded trustee refuses its nonce. The attempt then proceeds without this trustee, or is shed before any
// client trains, and the attempts that have trained get the capacity.
const (
	maxQueueDelay = 2 * time.Second
	maxMemoryLoad = 0.5
	retryDelay    = 500 * time.Millisecond
)

// callLimit divides maxConcurrentPrepares among the aggregators. Its zero value is ready, and it is safe for concurrent use.
type callLimit struct {
	mutex          sync.Mutex // guards the fields below
	totalCount     int64
	countsByCaller map[string]int64
}

// tryStartCall reports whether caller is within its share. If so, finishCall must follow.
func (limit *callLimit) tryStartCall(caller string) bool {
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	if !transport.IsWithinShare(limit.countsByCaller[caller]+1, maxConcurrentPrepares-limit.totalCount-1) {
		return false
	}
	if limit.countsByCaller == nil {
		limit.countsByCaller = map[string]int64{}
	}
	limit.totalCount++
	limit.countsByCaller[caller]++
	return true
}

func (limit *callLimit) finishCall(caller string) {
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	limit.totalCount--
	limit.countsByCaller[caller]--
}

// cpuQueue runs one computation on each core, in order of arrival. It is safe for concurrent use.
type cpuQueue struct {
	cores *semaphore.Weighted

	mutex sync.Mutex // guards overloadEndTime
	// overloadEndTime is when the longest recent backlog will have drained.
	overloadEndTime time.Time
}

func newCPUQueue() *cpuQueue {
	return &cpuQueue{cores: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))}
}

// runComputation calls compute, unless ctx ends while it waits.
func (queue *cpuQueue) runComputation(ctx context.Context, compute func()) error {
	startTime := time.Now()
	err := queue.cores.Acquire(ctx, 1)
	if delay := time.Since(startTime); delay > maxQueueDelay {
		queue.mutex.Lock()
		queue.overloadEndTime = time.Now().Add(min(delay, 2*maxQueueDelay))
		queue.mutex.Unlock()
	}
	if err == nil {
		defer queue.cores.Release(1)
		compute()
	}
	return err
}

func (queue *cpuQueue) isOverloaded() bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return time.Now().Before(queue.overloadEndTime)
}

// admitAttempt returns a refusal if the trustee cannot take on another attempt.
func (service *service) admitAttempt(ctx context.Context) error {
	switch {
	case transport.GetMemoryLoad(ctx) > maxMemoryLoad:
		return service.refuseCall(ctx, "GetNonce", pomonav1.Resource_RESOURCE_MEMORY)
	case service.cpu.isOverloaded():
		return service.refuseCall(ctx, "GetNonce", pomonav1.Resource_RESOURCE_CPU)
	}
	return nil
}

func (service *service) refuseCall(ctx context.Context, method string, resource pomonav1.Resource) error {
	service.refusals.RecordRefusal(method, transport.GetPrincipal(ctx).String(), resource)
	return apierror.FromDetail(
		apierror.NewOverloadDetail(resource, retryDelay, "the trustee is overloaded, and refuses %s", method))
}
