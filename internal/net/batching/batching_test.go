package batching

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLoadSetsTheBatches(t *testing.T) {
	for name, testCase := range map[string]struct {
		batchDuration  time.Duration
		fraction       float64
		arrivalTimesMs []int
		expected       string
	}{
		"idle":        {time.Millisecond, 1, []int{0, 2, 4}, "[1 at 0s 1 at 2ms 1 at 4ms]"},
		"busy":        {5 * time.Millisecond, 1, []int{0, 1, 2, 3, 6}, "[1 at 0s 3 at 5ms 1 at 10ms]"},
		"full batch":  {9 * time.Millisecond, 1, []int{0, 1, 2, 3, 4, 5}, "[1 at 0s 4 at 4ms 1 at 13ms]"},
		"slow batch":  {time.Second, 1, []int{0, 1, 2, 20}, "[1 at 0s 2 at 11ms 1 at 30ms]"},
		"short delay": {12 * time.Millisecond, 0.25, []int{0, 20, 21, 22}, "[1 at 0s 1 at 20ms 2 at 24ms]"},
		"no delay":    {3 * time.Millisecond, 0.25, []int{0, 20, 21, 22}, "[1 at 0s 1 at 20ms 1 at 21ms 1 at 22ms]"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			var batches []string
			startTime := time.Now()
			queue := Queue[int]{MaxDelay: 10 * time.Millisecond, MaxDelayFraction: testCase.fraction, FullBatchLength: 4, Send: func(calls []int) {
				mutex.Lock()
				batches = append(batches, fmt.Sprint(len(calls), " at ", time.Since(startTime)))
				mutex.Unlock()
				time.Sleep(testCase.batchDuration)
			}}
			for _, arrivalMs := range testCase.arrivalTimesMs {
				time.Sleep(time.Duration(arrivalMs)*time.Millisecond - time.Since(startTime))
				queue.AddCall(arrivalMs)
			}
			time.Sleep(time.Minute)
			synctest.Wait()
			if actual := fmt.Sprint(batches); actual != testCase.expected {
				t.Errorf("%s: batches are %s, expected %s", name, actual, testCase.expected)
			}
		})
	}
}

func TestBlockedQueueIsBoundedAndDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unblocked, batches := make(chan struct{}), make(chan []int, MaxQueueLength)
		queue := Queue[int]{MaxDelay: time.Second, MaxDelayFraction: 1, FullBatchLength: 1, Send: func(calls []int) {
			<-unblocked
			batches <- calls
		}}
		var expected, sent []int
		for queue.AddCall(len(expected)) {
			expected = append(expected, len(expected))
			synctest.Wait()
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
