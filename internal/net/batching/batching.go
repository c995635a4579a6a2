// Package batching gathers concurrent small calls into batches. A batch costs one
// RPC, or one log entry and a sync on each replica, which is far more than a call.
//
// An idle queue sends each call at once, so only a busy one adds latency. Busy
// queues send at multiples of their interval on the wall clock, so that the entries
// of all groups share syncs and network writes. A queue that feeds another sends
// earlier, in time for that one's next batch. A wrong clock costs at most one interval.
//
// Calls that are already a batch gain nothing from another wait. barrier.go takes
// them through later queues together, without a timer.
package batching

import (
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/ops/memory"
)

const (
	// MaxBatchLength bounds the calls of one batch.
	MaxBatchLength = 256
	// MaxQueueLength bounds the calls that wait for a batch.
	MaxQueueLength = 16 << 10
	// ReadInterval is the Interval of a queue of reads. It is long because each batch costs a leader a round
	// of heartbeats, and no transaction waits for it. Clients and nodes share it, so that a read waits only once.
	ReadInterval = 40 * time.Millisecond
	// maxRunningBatchCount keeps a busy queue sending while each batch takes seconds.
	maxRunningBatchCount = 512

	// A queue is busy if it received 1.5 calls for each Interval of its last rateWindow.
	// It then sends a batch every Interval, or when it has fullBatchLength calls.
	// From saturatedCallCount calls on, its callers mostly wait for each other. It then sends
	// saturatedSpeedup times as often, and shorter batches, whose steps overlap.
	// journal/ledger-speed.md and journal/ledger-batches.md compare other values.
	rateWindow           = 100 * time.Millisecond
	fullBatchLength      = 128
	saturatedCallCount   = 250
	saturatedSpeedup     = 5
	saturatedBatchLength = 36
	// sourceTimeout bounds the wait for the other sources' flushes.
	sourceTimeout = 2 * time.Millisecond
	// MaxRemoteLead bounds how much earlier a queue with IsRemote sends.
	MaxRemoteLead = 5 * time.Millisecond

	// A busy queue flushes at most maxSmallFlushCount batches of fewer than
	// smallBatchLength calls in a rateWindow, and one more for every smallBatchLength calls
	// that it has received, so that those of many clients still merge.
	maxSmallFlushCount = 20
	smallBatchLength   = 16
)

// Queue is safe for concurrent use once its exported fields are set.
type Queue[Call any] struct {
	// Send runs one batch to its end, on a goroutine of its own. It owns calls.
	Send func(calls []Call)
	// Interval is the time between two batches of a busy queue.
	Interval time.Duration
	// IsRemote is set if the batches go to a queue in another process.
	IsRemote bool
	// SourceCount is the number of callers that flush at about the same time, if there are several.
	// A busy queue waits for the last of them, unless it is saturated.
	SourceCount int

	mutex             sync.Mutex // guards the fields below
	calls             []Call
	runningBatchCount int
	// flushCount counts the flushes since the last batch.
	flushCount int
	// timer fires at sendTime, which is zero while it is stopped.
	timer    *time.Timer
	sendTime time.Time
	// windowCallCount and windowSmallFlushCount count from windowStartTime.
	windowStartTime                        time.Time
	windowCallCount, windowSmallFlushCount int
	// currentInterval is zero while the queue is idle.
	currentInterval time.Duration
}

// AddCall queues call for Send, unless MaxQueueLength calls are waiting.
func (queue *Queue[Call]) AddCall(call Call) (isQueued bool) {
	now := time.Now()
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	isQueued = queue.appendCall(call, now)
	queue.scheduleBatch(now)
	return isQueued
}

// AddCallBeforeFlush is like AddCall, but lets call wait a full Interval for Flush.
func (queue *Queue[Call]) AddCallBeforeFlush(call Call) (isQueued bool) {
	now := time.Now()
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if isQueued = queue.appendCall(call, now); len(queue.calls) >= MaxBatchLength {
		queue.scheduleBatch(now)
	} else {
		queue.sendWithin(queue.Interval, now)
	}
	return isQueued
}

// Flush sends the waiting calls at once, within maxSmallFlushCount.
func (queue *Queue[Call]) Flush() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if !queue.canSend() {
		return
	}
	if queue.flushCount++; queue.flushCount < queue.SourceCount && queue.currentInterval == queue.Interval && len(queue.calls) < fullBatchLength/2 {
		queue.sendWithin(sourceTimeout, time.Now())
		return
	}
	if len(queue.calls) < smallBatchLength {
		if queue.windowSmallFlushCount >= maxSmallFlushCount+queue.windowCallCount/smallBatchLength {
			queue.scheduleBatch(time.Now())
			return
		}
		queue.windowSmallFlushCount++
	}
	go queue.sendBatch(queue.takeBatch())
}

// appendCall also measures the rate of calls. The caller holds the mutex.
func (queue *Queue[Call]) appendCall(call Call, now time.Time) (isQueued bool) {
	if len(queue.calls) == MaxQueueLength {
		return false
	}
	if elapsed := now.Sub(queue.windowStartTime); elapsed >= rateWindow {
		switch {
		case elapsed >= 2*rateWindow || time.Duration(queue.windowCallCount)*queue.Interval < rateWindow*3/2:
			queue.currentInterval = 0
		case queue.windowCallCount < saturatedCallCount:
			queue.currentInterval = queue.Interval
		default:
			queue.currentInterval = queue.Interval / saturatedSpeedup
		}
		queue.windowStartTime, queue.windowCallCount, queue.windowSmallFlushCount = now, 0, 0
	}
	queue.windowCallCount++
	queue.calls = append(queue.calls, call)
	return true
}

func (queue *Queue[Call]) canSend() bool {
	return len(queue.calls) > 0 && queue.runningBatchCount < maxRunningBatchCount
}

// scheduleBatch starts a batch or the timer. The caller holds the mutex.
func (queue *Queue[Call]) scheduleBatch(now time.Time) {
	switch {
	case !queue.canSend():
	case queue.currentInterval == 0 || len(queue.calls) >= fullBatchLength,
		queue.currentInterval < queue.Interval && len(queue.calls) >= saturatedBatchLength:
		go queue.sendBatch(queue.takeBatch())
	default:
		var lead time.Duration
		if queue.IsRemote {
			lead = min(queue.currentInterval/2, MaxRemoteLead)
		}
		queue.sendWithin(GetTickDelay(now, queue.currentInterval, lead), now)
	}
}

// GetTickDelay returns the time from now until lead before a multiple of interval on the wall clock.
func GetTickDelay(now time.Time, interval, lead time.Duration) time.Duration {
	return interval - time.Duration(uint64(now.Add(lead).UnixNano())%uint64(interval))
}

// sendWithin sets the timer, unless it fires soon enough. The caller holds the mutex.
func (queue *Queue[Call]) sendWithin(delay time.Duration, now time.Time) {
	// The tolerance covers the jitter between the wall clock and the monotonic one.
	const tolerance = 100 * time.Microsecond
	if !queue.sendTime.IsZero() && queue.sendTime.Sub(now) <= delay+tolerance {
		return
	}
	if queue.sendTime = now.Add(delay); queue.timer == nil {
		queue.timer = time.AfterFunc(delay, queue.handleTimer)
	} else {
		queue.timer.Reset(delay)
	}
}

func (queue *Queue[Call]) handleTimer() {
	queue.mutex.Lock()
	if queue.sendTime = (time.Time{}); !queue.canSend() {
		queue.mutex.Unlock()
		return
	}
	batch := queue.takeBatch()
	queue.mutex.Unlock()
	queue.sendBatch(batch)
}

// takeBatch removes the oldest calls. The caller holds the mutex, and must send them.
func (queue *Queue[Call]) takeBatch() []Call {
	length := min(len(queue.calls), MaxBatchLength)
	batch := queue.calls[:length:length]
	queue.calls = append(make([]Call, 0, len(queue.calls)), queue.calls[length:]...)
	if len(queue.calls) == 0 && !queue.sendTime.IsZero() {
		queue.sendTime = time.Time{}
		queue.timer.Stop()
	}
	queue.runningBatchCount++
	queue.flushCount = 0
	return batch
}

func (queue *Queue[Call]) sendBatch(batch []Call) {
	memory.GrowStack()
	queue.Send(batch)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	// Calls without a timer were left over by a limit.
	if queue.runningBatchCount--; queue.sendTime.IsZero() {
		queue.scheduleBatch(time.Now())
	}
}
