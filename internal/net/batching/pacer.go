package batching

import (
	"sync"
	"time"
)

const (
	// fullTickLength tasks make a tick's own cost negligible, so they do not wait for more.
	fullTickLength = 64
	// pauseDuration is how long a pacer delays nothing before it tries again.
	pauseDuration = 500 * time.Millisecond
	// minArrivalsPerInterval is the rate of arrivals below which a pause continues.
	minArrivalsPerInterval = 2
	// Each tick has this weight in Pacer.idleFraction, and a pause starts above maxIdleFraction.
	tickWeight, maxIdleFraction = 0.125, 0.6
)

// Pacer delays tasks until a common tick, but only while the wait makes their batch longer.
//
// Independent callers keep arriving during a wait, so it divides the cost of a batch among more of them. Callers that each
// wait for their previous call do not: soon all of them are waiting, and the delay only lowers their throughput. Nor
// does a low rate fill a batch. In both cases the second half of a wait usually has no arrival, and the pacer then
// pauses. journal/transaction-batches.md has the measurements.
//
// A Pacer is safe for concurrent use, and starts in a pause. Its exported fields are required, and must not change.
type Pacer struct {
	// Interval is the longest delay of a task.
	Interval time.Duration
	// RunTick calls runTasks, which starts all tasks of one tick.
	RunTick func(runTasks func())

	mutex sync.Mutex // guards the fields below
	tasks []func()
	// timer is not nil while tasks wait. tickCount tells its tick from later ones.
	timer     *time.Timer
	tickCount uint64
	// length counts the tasks and arrivals of the next tick.
	length          int
	lastArrivalTime time.Time
	// idleFraction is the recent fraction of the ticks whose second half had no arrival.
	idleFraction float64
	isPacing     bool
	// pauseArrivalCount counts the arrivals since pauseStartTime.
	pauseStartTime    time.Time
	pauseArrivalCount int
}

// RecordArrival reports a new call from outside, as opposed to a later step of an earlier call.
func (pacer *Pacer) RecordArrival() {
	now := time.Now()
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	if pacer.lastArrivalTime = now; pacer.isPacing {
		pacer.length++
		return
	}
	pacer.pauseArrivalCount++
	if elapsed := now.Sub(pacer.pauseStartTime); elapsed >= pauseDuration {
		pacer.isPacing = time.Duration(pacer.pauseArrivalCount)*pacer.Interval/minArrivalsPerInterval >= elapsed
		pacer.pauseStartTime, pacer.pauseArrivalCount = now, 0
	}
}

// AddTask calls task, which must not block, at the next tick or at once. The caller must hold no lock that a task takes.
func (pacer *Pacer) AddTask(task func()) {
	pacer.mutex.Lock()
	if !pacer.isPacing {
		pacer.mutex.Unlock()
		task()
		return
	}
	pacer.tasks = append(pacer.tasks, task)
	pacer.length++
	tick, isFull := pacer.tickCount, pacer.length >= fullTickLength
	if pacer.timer == nil && !isFull {
		pacer.timer = time.AfterFunc(pacer.Interval, func() { pacer.runTick(tick) })
	}
	pacer.mutex.Unlock()
	if isFull {
		pacer.runTick(tick)
	}
}

// runTick does nothing if tick has run.
func (pacer *Pacer) runTick(tick uint64) {
	now := time.Now()
	pacer.mutex.Lock()
	if tick != pacer.tickCount {
		pacer.mutex.Unlock()
		return
	}
	if pacer.timer != nil {
		pacer.timer.Stop()
	}
	tasks := pacer.tasks
	pacer.tasks, pacer.timer, pacer.length = make([]func(), 0, len(tasks)), nil, 0
	pacer.tickCount++
	pacer.idleFraction *= 1 - tickWeight
	if now.Sub(pacer.lastArrivalTime) > pacer.Interval/2 {
		if pacer.idleFraction += tickWeight; pacer.idleFraction > maxIdleFraction {
			pacer.isPacing, pacer.pauseStartTime = false, now
		}
	}
	pacer.mutex.Unlock()
	pacer.RunTick(func() {
		for _, task := range tasks {
			task()
		}
	})
}
