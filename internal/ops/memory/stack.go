package memory

import "runtime"

// usesFrame is never set. As a variable, it makes GrowStack reserve its frame without clearing it.
var usesFrame bool

// GrowStack gives a new goroutine a 16 KiB stack in one step, while there is almost nothing to copy.
// An RPC otherwise doubles its stack two or three times, and each time the runtime adjusts every frame.
// journal/request-cost.md has the measurements.
//
//go:noinline
func GrowStack() {
	if usesFrame {
		var frame [10 << 10]byte
		runtime.KeepAlive(&frame)
	}
}

// GoroutinePool runs short tasks on goroutines that have their stacks already. A goroutine that has grown its stack frees it when
// it ends, so a new one for each call of a batch pays for that twice. An idle goroutine ends within two trimInterval.
// It is safe for concurrent use, and the zero value is ready.
type GoroutinePool struct{ idle FreeList[idleGoroutine] }

// idleGoroutine receives the next task, or is closed by the list that discards it.
type idleGoroutine chan func()

// StartTask is like a go statement: it never waits, and the number of running tasks has no bound.
func (pool *GoroutinePool) StartTask(task func()) {
	tasks, found := pool.idle.TakeValue()
	if !found {
		tasks = make(idleGoroutine, 1)
		go pool.runTasks(tasks)
	}
	tasks <- task
}

func (pool *GoroutinePool) runTasks(tasks idleGoroutine) {
	GrowStack()
	for task := range tasks {
		task()
		pool.idle.FreeValue(tasks)
	}
}
