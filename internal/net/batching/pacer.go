package batching

import (
	"sync"
	"time"
)

const (
	// fullTickLength tasks and arrivals make a tick's own cost negligible, so they do not wait for more.
	fullTickLength = 128
	// minArrivalsPerInterval is the rate of arrivals below which a wait gathers too few.
	minArrivalsPerInterval = 4
	// Pacing ends early if, after trialDuration, arrivals are below minRateRatio of their rate in the pause before it.
	trialDuration = 40 * time.Millisecond
	minRateRatio  = 0.7
	// A period of pacing or a pause lasts minPeriod, and periodGrowth times longer whenever it is confirmed, up to maxPeriod.
	minPeriod, maxPeriod = 100 * time.Millisecond, 6400 * time.Millisecond
	periodGrowth         = 4
)

// Pacer delays tasks until a common tick, but only while the delay costs no throughput.
//
// Independent callers arrive at the same rate whatever the delay, which then divides the cost of a batch among more of
// them. Callers that each wait for their previous call slow down instead. A pacer tells the two apart by experiment: it
// alternates between pacing and pauses, compares the rates of arrivals, and spends nearly all time in the better mode.
// journal/transaction-batches.md has the measurements.
//
// A Pacer is safe for concurrent use, and starts in a pause. Its exported fields are required, and must not change.
type Pacer struct {
	// Interval is the longest delay of a task.
	Interval time.Duration
	// RunTick calls runTasks, which starts all tasks of one tick.
	RunTick func(runTasks func())

	mutex sync.Mutex // guards the fields below
	// tasks may start before the next tick, and tickTasks may not.
	tasks, tickTasks []func()
	// timer is not nil from the first task after a tick until the next tick. tickCount tells its tick from later ones.
	timer     *time.Timer
	tickCount uint64
	// length counts the tasks and arrivals of the next tick.
	length int

	isPacing        bool
	lastArrivalTime time.Time
	// arrivalCount counts the arrivals since the mode's start at modeStartTime.
	modeStartTime time.Time
	arrivalCount  int
	// pauseRate is the arrivals a second in the latest pause.
	pauseRate float64
	// These are the durations of the current or next period in each mode. One below minPeriod stands for minPeriod.
	pacingDuration, pauseDuration time.Duration
}

// RecordArrival reports a new call from outside, as opposed to a later step of an earlier call.
func (pacer *Pacer) RecordArrival() {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.updateMode()
	pacer.lastArrivalTime = time.Now()
	if pacer.arrivalCount++; pacer.isPacing {
		pacer.length++
	}
}

// HasRecentArrival reports whether a call has arrived in the last second.
func (pacer *Pacer) HasRecentArrival() bool {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return time.Since(pacer.lastArrivalTime) < time.Second
}

// updateMode requires the mutex.
func (pacer *Pacer) updateMode() {
	now := time.Now()
	elapsed := now.Sub(pacer.modeStartTime)
	rate := float64(pacer.arrivalCount) / elapsed.Seconds()
	lengthen := func(period time.Duration) time.Duration { return min(periodGrowth*max(period, minPeriod), maxPeriod) }
	switch {
	case !pacer.isPacing && elapsed >= max(pacer.pauseDuration, minPeriod):
		if pacer.isPacing, pacer.pauseRate = rate*pacer.Interval.Seconds() >= minArrivalsPerInterval, rate; !pacer.isPacing {
			pacer.pacingDuration, pacer.pauseDuration = 0, 0
		}
	case pacer.isPacing && elapsed >= trialDuration && rate < minRateRatio*pacer.pauseRate:
		pacer.isPacing, pacer.pacingDuration, pacer.pauseDuration = false, 0, lengthen(pacer.pauseDuration)
	case pacer.isPacing && elapsed >= max(pacer.pacingDuration, minPeriod):
		pacer.isPacing, pacer.pacingDuration, pacer.pauseDuration = false, lengthen(pacer.pacingDuration), 0
	default:
		return
	}
	pacer.modeStartTime, pacer.arrivalCount = now, 0
}

// AddTask calls task, which must not block, at the next tick or [Pacer.StartTasks], or at once. The caller must hold no lock
// that a task takes.
func (pacer *Pacer) AddTask(task func()) { pacer.addTask(&pacer.tasks, task) }

// AddTickTask is like [Pacer.AddTask], but [Pacer.StartTasks] does not start task.
func (pacer *Pacer) AddTickTask(task func()) { pacer.addTask(&pacer.tickTasks, task) }

// StartTasks starts the waiting tasks of [Pacer.AddTask] together, and does not move the next tick. It is for the moment at
// which the later steps of a tick's calls have all arrived, after which a wait would gather nothing.
func (pacer *Pacer) StartTasks() {
	pacer.mutex.Lock()
	tasks := pacer.tasks
	pacer.tasks, pacer.length = nil, pacer.length-len(tasks)
	pacer.mutex.Unlock()
	pacer.runTasks(tasks)
}

func (pacer *Pacer) runTasks(tasks []func()) {
	if len(tasks) > 0 {
		pacer.RunTick(func() {
			for _, task := range tasks {
				task()
			}
		})
	}
}

func (pacer *Pacer) addTask(list *[]func(), task func()) {
	pacer.mutex.Lock()
	if !pacer.isPacing {
		pacer.mutex.Unlock()
		task()
		return
	}
	*list = append(*list, task)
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
	pacer.mutex.Lock()
	if tick != pacer.tickCount {
		pacer.mutex.Unlock()
		return
	}
	if pacer.timer != nil {
		pacer.timer.Stop()
	}
	tasks := append(pacer.tasks, pacer.tickTasks...)
	pacer.tasks, pacer.tickTasks, pacer.timer, pacer.length = nil, nil, nil, 0
	pacer.tickCount++
	pacer.updateMode()
	pacer.mutex.Unlock()
	pacer.runTasks(tasks)
}
