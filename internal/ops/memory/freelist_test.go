package memory

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestFreeListKeepsOnlyValuesInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var list FreeList[int]
		expectValue := func(expected int) {
			t.Helper()
			if value, found := list.TakeValue(); value != expected || found != (expected != 0) {
				t.Fatalf("value is %d and found is %t, expected %d", value, found, expected)
			}
		}
		for _, value := range []int{1, 2, 3} {
			list.FreeValue(value)
		}
		for range 5 {
			time.Sleep(trimInterval - time.Millisecond)
			expectValue(3)
			expectValue(2)
			list.FreeValue(2)
			list.FreeValue(3)
		}
		for _, expected := range []int{3, 2, 0} {
			expectValue(expected)
		}
		list.FreeValue(4)
		time.Sleep(2*trimInterval + time.Millisecond)
		expectValue(0)
	})
}

func TestReturnFreeMemoryEmptiesFreeLists(t *testing.T) {
	var list FreeList[int]
	list.FreeValue(1)
	ReturnFreeMemory()
	if value, found := list.TakeValue(); found {
		t.Errorf("value %d is free, expected an empty list", value)
	}
}

// synctest fails if a goroutine of the pool outlives the test.
func TestGoroutinePoolReusesItsGoroutinesAndEndsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 3
		var pool GoroutinePool
		for range 2 {
			var started sync.WaitGroup
			started.Add(taskCount)
			for range taskCount {
				pool.StartTask(func() {
					started.Done()
					started.Wait()
				})
			}
			synctest.Wait()
		}
		if idleCount := len(pool.idle.values); idleCount != taskCount {
			t.Errorf("%d goroutines are idle, expected %d", idleCount, taskCount)
		}
		time.Sleep(2*trimInterval + time.Millisecond)
	})
}
