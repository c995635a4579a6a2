package replication

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const testChunkBytes = 8 << 20

func TestTransfersOfAnyGroupCountShareOneMemoryAndRate(t *testing.T) {
	for _, groupCount := range []int{1, 21, 321} {
		synctest.Test(t, func(t *testing.T) {
			const chunkCount = 3
			budget, startTime := newTransferBudget(testChunkBytes), time.Now()
			var heldCount atomic.Int32
			var transfers sync.WaitGroup
			for range groupCount {
				transfers.Go(func() {
					for remainingCount := chunkCount; remainingCount > 0; {
						if release := budget.RunRead(2, func() int {
							if count := heldCount.Add(1); count > maxHeldChunkCount {
								t.Errorf("%d groups hold %d chunks, expected at most %d", groupCount, count, maxHeldChunkCount)
							}
							return testChunkBytes
						}); release != nil {
							time.Sleep(10 * time.Millisecond)
							remainingCount--
							heldCount.Add(-1)
							release()
						}
					}
				})
			}
			transfers.Wait()
			// The first chunk does not wait.
			expected := time.Duration(groupCount*chunkCount-1)*(testChunkBytes*time.Second/transferBytesPerSecond) + 10*time.Millisecond
			if duration := time.Since(startTime); duration != expected {
				t.Errorf("%d groups take %v, expected %v", groupCount, duration, expected)
			}
		})
	}
}

func TestSilentReceiverExhaustsOnlyItsOwnTransferBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newTransferBudget(testChunkBytes)
		readLargeValue := func() int { return 4 * testChunkBytes }
		var release func()
		for range maxHeldChunkCount {
			release = budget.RunRead(2, readLargeValue)
		}
		startTime := time.Now()
		if budget.RunRead(2, readLargeValue) != nil || time.Since(startTime) != maxTransferWait {
			t.Errorf("a read beyond the budget returns after %v, expected a refusal after %v", time.Since(startTime), maxTransferWait)
		}
		if budget.RunRead(3, readLargeValue) == nil {
			t.Error("a read for another receiver is refused")
		}
		if release(); budget.RunRead(2, readLargeValue) == nil {
			t.Error("a read is refused after a release")
		}
		startTime = time.Now()
		time.AfterFunc(time.Millisecond, budget.close)
		if budget.RunRead(2, readLargeValue) != nil || time.Since(startTime) != time.Millisecond {
			t.Errorf("a waiting read returns after %v, expected a refusal when the budget closes", time.Since(startTime))
		}
	})
}
