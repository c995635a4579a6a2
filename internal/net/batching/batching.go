// Package batching gathers concurrent small calls into batches. A batch costs one
// RPC, or one log entry and a sync on each replica, which is far more than a call.
//
// Load alone sets the length of a batch. An idle queue sends a call at once, and the calls that arrive
// while a batch is in progress form the next one.
package batching

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/ops/memory"
)

const (
	// MaxBatchLength bounds the calls of one batch.
	MaxBatchLength = 256
	// MaxQueueLength bounds the calls that wait for a batch.
	MaxQueueLength = 16 << 10
	// maxRunningBatchCount keeps a queue sending while each batch takes seconds.
	maxRunningBatchCount = 512
	// maxBatchTimeout bounds a batch that has a call without a deadline.
	maxBatchTimeout = 30 * time.Second
	// A timer cannot wait for less than minDelay. Calls that should are not blocked, until maxUnblockedBatchCount batches run.
	minDelay               = time.Millisecond
	maxUnblockedBatchCount = 4
)

// Queue is safe for concurrent use. Its exported fields are required, and must not change after the first call.
//
// Waiting calls are blocked by the latest batch only. Their own batch starts when that one ends, when they
// have waited for their delay, or when there are FullBatchLength of them, whichever is first.
type Queue[Call any] struct {
	// Send runs one batch to its end, on a goroutine of its own. It owns calls.
	Send func(calls []Call)
	// MaxDelay bounds the time for which a slow batch blocks later calls.
	MaxDelay time.Duration
	// MaxDelayFraction bounds it too, as a fraction of the duration of the batch that ended last. Callers that each wait for
	// their previous call lose no more than that fraction of their throughput.
	MaxDelayFraction float64
	// FullBatchLength is the length from which a batch gains more from overlapping the previous one than from
	// growing. No batch is more than twice as long, because the server runs a batch as one burst.
	FullBatchLength int

	mutex             sync.Mutex // guards the fields below
	calls             []Call
	runningBatchCount int
	// latestBatchID counts the batches. isBlocked is set while the latest one blocks the waiting calls.
	latestBatchID uint64
	isBlocked     bool
	// isStarting is set from the start of a batch's goroutine until it takes its calls.
	isStarting bool
	// delayTimer is not nil while calls are blocked.
	delayTimer *time.Timer
	// batchDuration is that of the batch that ended last, or zero.
	batchDuration time.Duration
}

// AddCall queues call for Send, unless MaxQueueLength calls are waiting.
func (queue *Queue[Call]) AddCall(call Call) (isQueued bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.calls) == MaxQueueLength {
		return false
	}
	queue.calls = append(queue.calls, call)
	queue.scheduleBatch()
	return true
}

// scheduleBatch starts a batch or delayTimer, if one is due. The caller holds the mutex.
func (queue *Queue[Call]) scheduleBatch() {
	delay := queue.MaxDelay
	if queue.batchDuration > 0 {
		delay = min(delay, time.Duration(queue.MaxDelayFraction*float64(queue.batchDuration)))
	}
	switch {
	case len(queue.calls) == 0 || queue.isStarting || queue.runningBatchCount == maxRunningBatchCount:
	case !queue.isBlocked || len(queue.calls) >= queue.FullBatchLength || delay < minDelay && queue.runningBatchCount < maxUnblockedBatchCount:
		if queue.delayTimer != nil {
			queue.delayTimer.Stop()
		}
		queue.isStarting, queue.isBlocked, queue.delayTimer = true, true, nil
		queue.runningBatchCount++
		queue.latestBatchID++
		go queue.runBatch(queue.latestBatchID)
	case queue.delayTimer == nil:
		batchID := queue.latestBatchID
		queue.delayTimer = time.AfterFunc(max(delay, minDelay), func() {
			queue.mutex.Lock()
			defer queue.mutex.Unlock()
			queue.unblockCalls(batchID)
		})
	}
}

// unblockCalls ends the wait for batchID. The caller holds the mutex.
func (queue *Queue[Call]) unblockCalls(batchID uint64) {
	queue.isBlocked = queue.isBlocked && batchID != queue.latestBatchID
	queue.scheduleBatch()
}

func (queue *Queue[Call]) runBatch(batchID uint64) {
	memory.GrowStack()
	// The callers that one batch has answered are runnable together. Yielding lets their next calls share a batch too.
	runtime.Gosched()
	startTime := time.Now()
	queue.Send(queue.takeBatch())
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.batchDuration = time.Since(startTime)
	queue.runningBatchCount--
	queue.unblockCalls(batchID)
}

func (queue *Queue[Call]) takeBatch() []Call {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	length := min(len(queue.calls), 2*queue.FullBatchLength, MaxBatchLength)
	batch := queue.calls[:length:length]
	queue.calls, queue.isStarting = append(make([]Call, 0, len(queue.calls)), queue.calls[length:]...), false
	queue.scheduleBatch()
	return batch
}

// WithLatestDeadline returns the context of a batch, which ends when the last of its calls has expired.
func WithLatestDeadline[Call interface{ GetContext() context.Context }](
	parent context.Context, batch []Call,
) (context.Context, context.CancelFunc) {
	var latestDeadline time.Time
	for _, call := range batch {
		deadline, hasDeadline := call.GetContext().Deadline()
		if !hasDeadline {
			deadline = time.Now().Add(maxBatchTimeout)
		}
		if deadline.After(latestDeadline) {
			latestDeadline = deadline
		}
	}
	return context.WithDeadline(parent, latestDeadline)
}
