package replication

import (
	"sync"
	"time"
)

// task has work for a queue, and optionally done for the replica's thread.
type task struct{ work, done func() }

// taskQueue holds the tasks of one queue of one replica. It has no limit of its
// own: the core bounds what it submits.
type taskQueue struct {
	runner *runner

	mutex sync.Mutex // guards the fields below
	tasks []task
	// isScheduled is set from an addition to an idle queue until runTasks has found it
	// empty, so only one goroutine runs the tasks at a time.
	isScheduled bool
}

// add reports whether the caller must have runTasks called.
func (queue *taskQueue) add(added task) (wasIdle bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.tasks = append(queue.tasks, added)
	if wasIdle, queue.isScheduled = !queue.isScheduled, true; wasIdle {
		queue.runner.scheduledQueues.Add(1)
	}
	return wasIdle
}

func (queue *taskQueue) takeTasks() []task {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	tasks := queue.tasks
	queue.tasks, queue.isScheduled = nil, len(tasks) > 0
	return tasks
}

// runTasks returns when the queue is empty, the replica has stopped or the disk has failed.
func (queue *taskQueue) runTasks() {
	runner := queue.runner
	defer runner.scheduledQueues.Done()
	_ = runner.host.directory.runCatchingFailure(func() {
		for tasks := queue.takeTasks(); len(tasks) > 0; tasks = queue.takeTasks() {
			for _, task := range tasks {
				if task.work(); task.done != nil && !runner.post(nil, task.done) {
					return
				}
			}
		}
	})
}

// workerPool runs the apply queues of several groups. Most tasks take microseconds, less
// than waking a goroutine, so one worker takes the queues of a whole pass in turn. If it
// is delayed, a later pass finds queues still waiting, and wakes or starts another.
type workerPool struct {
	mutex sync.Mutex // guards the fields below
	// idleWorkers has the channel that wakes each, most recently used last.
	idleWorkers []chan struct{}
	queues      []*taskQueue
	// wakingCount counts the workers that were woken and do not run yet.
	wakingCount int
	isClosed    bool
	// busyCount counts the workers that are not idle, and wakeTime is when the last of them was woken.
	busyCount int
	wakeTime  time.Time
}

func (pool *workerPool) addQueue(queue *taskQueue) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.queues = append(pool.queues, queue)
}

// wakeIfQueued adds a worker if queues are waiting, unless a busy one was added within minInterval.
func (pool *workerPool) wakeIfQueued(minInterval time.Duration) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if len(pool.queues) > 0 && pool.wakingCount == 0 && (pool.busyCount == 0 || time.Since(pool.wakeTime) >= minInterval) {
		pool.addWorkerLocked()
	}
}

// addWorker makes up for a worker that a long task will occupy. A round reaches all shards at once, and with one more worker
// in each pass, the small commands behind it would wait for several shards in turn.
func (pool *workerPool) addWorker() {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.wakingCount < len(pool.queues) {
		pool.addWorkerLocked()
	}
}

func (pool *workerPool) addWorkerLocked() {
	pool.wakingCount, pool.busyCount, pool.wakeTime = pool.wakingCount+1, pool.busyCount+1, time.Now()
	if last := len(pool.idleWorkers) - 1; last >= 0 {
		pool.idleWorkers[last] <- struct{}{}
		pool.idleWorkers = pool.idleWorkers[:last]
	} else {
		go pool.runWorker()
	}
}

func (pool *workerPool) runWorker() {
	wakeup := make(chan struct{}, 1)
	for isOpen := true; isOpen; _, isOpen = <-wakeup {
		pool.mutex.Lock()
		for pool.wakingCount--; len(pool.queues) > 0; pool.mutex.Lock() {
			queue := pool.queues[0]
			pool.queues = pool.queues[:copy(pool.queues, pool.queues[1:])]
			pool.mutex.Unlock()
			queue.runTasks()
		}
		if pool.busyCount--; pool.isClosed {
			close(wakeup)
		} else {
			pool.idleWorkers = append(pool.idleWorkers, wakeup)
		}
		pool.mutex.Unlock()
	}
}

// close ends each worker once it is idle.
func (pool *workerPool) close() {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for _, wakeup := range pool.idleWorkers {
		close(wakeup)
	}
	pool.idleWorkers, pool.isClosed = nil, true
}
