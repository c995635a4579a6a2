package batching

import (
	"testing"
	"testing/synctest"
	"time"
)

func (queue *recorder) takeStep(member *Member) {
	queue.AddCallBeforeFlush(time.Now())
	member.AddQueue(queue)
	member.EndStep()
}

func (queue *recorder) checkCounts(t *testing.T, expectedBatchCount, expectedCallCount int) {
	t.Helper()
	if synctest.Wait(); queue.batchCount != expectedBatchCount || queue.callCount != expectedCallCount {
		t.Errorf("%d batches had %d calls, expected %d and %d", queue.batchCount, queue.callCount, expectedBatchCount, expectedCallCount)
	}
}

func TestBarrierFlushesAfterItsLastMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, members := newRecorder(false), newRecorder(false), NewBarrier(3)
		first.takeStep(&members[0])
		first.takeStep(&members[1])
		first.checkCounts(t, 0, 0)
		second.takeStep(&members[2])
		first.checkCounts(t, 1, 2)
		second.checkCounts(t, 1, 1)

		first.takeStep(&members[0])
		members[1].Leave()
		first.checkCounts(t, 1, 2)
		members[2].Leave()
		first.checkCounts(t, 2, 3)
		members[0].Leave()
	})
}

func TestLateMemberCostsOneIntervalInEachStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, members := newRecorder(false), NewBarrier(2)
		for step := 1; step <= 3; step++ {
			queue.takeStep(&members[0])
			time.Sleep(interval)
			queue.checkCounts(t, step, step)
		}
		queue.takeStep(&members[1])
		queue.checkCounts(t, 4, 4)
	})
}

func TestFrequentSmallFlushesAreMerged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newRecorder(false)
		for range 100 {
			queue.takeStep(FindMember(WithImmediateFlush(t.Context())))
			time.Sleep(rateWindow / 100)
		}
		queue.checkCounts(t, 100, 100)
		const callCount = 100 * smallBatchLength
		for range callCount {
			queue.takeStep(FindMember(WithImmediateFlush(t.Context())))
		}
		if synctest.Wait(); queue.batchCount-100 > maxSmallFlushCount+2*callCount/smallBatchLength || queue.callCount-100 <= callCount-smallBatchLength {
			t.Errorf("%d flushes sent %d calls in %d batches", callCount, queue.callCount-100, queue.batchCount-100)
		}
	})
}

func TestBusyQueueWaitsBrieflyForEachSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newRecorder(false)
		queue.SourceCount = 2
		queue.addCalls(100, rateWindow/100)
		queue.takeStep(FindMember(WithImmediateFlush(t.Context())))
		queue.checkCounts(t, 100, 100)
		queue.takeStep(FindMember(WithImmediateFlush(t.Context())))
		queue.checkCounts(t, 101, 102)
		queue.takeStep(FindMember(WithImmediateFlush(t.Context())))
		time.Sleep(sourceTimeout)
		queue.checkCounts(t, 102, 103)
	})
}

func TestSaturatedQueueWaitsForNoSourceAndNoFullBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newRecorder(false)
		queue.SourceCount = 2
		queue.addCalls(saturatedCallCount, rateWindow/saturatedCallCount)
		queue.takeStep(FindMember(WithImmediateFlush(t.Context())))
		queue.checkCounts(t, saturatedCallCount+1, saturatedCallCount+1)
		for range saturatedBatchLength {
			queue.AddCall(time.Now())
		}
		queue.checkCounts(t, saturatedCallCount+2, saturatedCallCount+1+saturatedBatchLength)
	})
}
