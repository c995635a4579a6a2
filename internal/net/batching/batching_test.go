package batching

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const interval = 10 * time.Millisecond

// recorder is a queue whose calls are their arrival times.
type recorder struct {
	Queue[time.Time]
	mutex                 sync.Mutex
	batchCount, callCount int
	maxDelay              time.Duration
	lastSendTime          time.Time
}

func newRecorder(isRemote bool) *recorder {
	queue := &recorder{}
	queue.Interval, queue.IsRemote = interval, isRemote
	queue.Send = func(calls []time.Time) {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		queue.batchCount, queue.callCount = queue.batchCount+1, queue.callCount+len(calls)
		queue.maxDelay, queue.lastSendTime = max(queue.maxDelay, time.Since(calls[0])), time.Now()
	}
	return queue
}

func (queue *recorder) addCalls(count int, gap time.Duration) {
	for range count {
		queue.AddCall(time.Now())
		time.Sleep(gap)
	}
	time.Sleep(interval)
	synctest.Wait()
}

func TestOnlyBusyQueueDelaysCalls(t *testing.T) {
	for isRemote, expectedPhase := range map[bool]time.Duration{false: 0, true: interval / 2} {
		synctest.Test(t, func(t *testing.T) {
			queue := newRecorder(isRemote)
			if queue.addCalls(50, 11*time.Millisecond); queue.batchCount != 50 || queue.maxDelay != 0 {
				t.Errorf("an idle queue sent %d batches with delay %v, expected 50 at once", queue.batchCount, queue.maxDelay)
			}
			queue.addCalls(2000, time.Millisecond)
			if queue.callCount != 2050 || queue.batchCount > 650 || queue.maxDelay > interval {
				t.Errorf("a busy queue sent %d calls in %d batches with delay %v", queue.callCount, queue.batchCount, queue.maxDelay)
			}
			if phase := time.Duration(queue.lastSendTime.UnixNano()) % interval; phase != expectedPhase {
				t.Errorf("phase is %v, expected %v", phase, expectedPhase)
			}
			time.Sleep(time.Second)
			queue.maxDelay = 0
			if queue.addCalls(1, 0); queue.maxDelay != 0 {
				t.Errorf("delay after a pause is %v, expected 0", queue.maxDelay)
			}
		})
	}
}

func TestBlockedQueueIsBoundedAndDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unblocked, batches := make(chan struct{}), make(chan []int, MaxQueueLength)
		queue := Queue[int]{Interval: interval, Send: func(calls []int) {
			<-unblocked
			batches <- calls
		}}
		var expected, sent []int
		for queue.AddCall(len(expected)) {
			expected = append(expected, len(expected))
		}
		close(unblocked)
		synctest.Wait()
		for len(batches) > 0 {
			batch := <-batches
			if sent = append(sent, batch...); len(batch) > MaxBatchLength {
				t.Errorf("a batch has %d calls, expected at most %d", len(batch), MaxBatchLength)
			}
		}
		if slices.Sort(sent); len(expected) != MaxQueueLength+maxRunningBatchCount || !slices.Equal(sent, expected) {
			t.Errorf("%d calls were queued and %d sent", len(expected), len(sent))
		}
	})
}
