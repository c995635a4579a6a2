package batching

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const testInterval = 10 * time.Millisecond

// callThroughPacer makes one call whose own work takes a millisecond, and returns how long the pacer delayed it.
func callThroughPacer(pacer *Pacer) time.Duration {
	startTime, started := time.Now(), make(chan struct{})
	pacer.RecordArrival()
	pacer.AddTask(func() { close(started) })
	<-started
	delay := time.Since(startTime)
	time.Sleep(time.Millisecond)
	return delay
}

func TestPacerDelaysOnlyFrequentIndependentCalls(t *testing.T) {
	for _, testCase := range []struct {
		callsPerSecond                     float64
		minPacedFraction, maxPacedFraction float64
	}{{2000, 0.85, 1}, {100, 0, 0}} {
		synctest.Test(t, func(t *testing.T) {
			pacer := &Pacer{Interval: testInterval, RunTick: func(run func()) { run() }}
			var running sync.WaitGroup
			var pacedCount atomic.Int64
			random, callCount := rand.New(rand.NewPCG(1, 2)), 15*testCase.callsPerSecond
			for range int(callCount) {
				time.Sleep(time.Duration(random.ExpFloat64() / testCase.callsPerSecond * float64(time.Second)))
				running.Go(func() {
					if delay := callThroughPacer(pacer); delay > testInterval {
						t.Errorf("a call was delayed by %v, expected at most %v", delay, testInterval)
					} else if delay > 0 {
						pacedCount.Add(1)
					}
				})
			}
			running.Wait()
			if fraction := float64(pacedCount.Load()) / callCount; fraction < testCase.minPacedFraction || fraction > testCase.maxPacedFraction {
				t.Errorf("%+v: the paced fraction is %.3f", testCase, fraction)
			}
		})
	}
}

func TestPacerKeepsTheThroughputOfCallersThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callerCount, duration = 4, 10 * time.Second
		pacer, endTime := &Pacer{Interval: testInterval, RunTick: func(run func()) { run() }}, time.Now().Add(duration)
		var running sync.WaitGroup
		var callCount atomic.Int64
		for range callerCount {
			running.Go(func() {
				for ; time.Now().Before(endTime); callCount.Add(1) {
					callThroughPacer(pacer)
				}
			})
		}
		running.Wait()
		if unpacedCount := callerCount * duration.Milliseconds(); callCount.Load() < unpacedCount*97/100 {
			t.Errorf("the callers made %d calls, expected at least 97%% of %d", callCount.Load(), unpacedCount)
		}
	})
}

func TestStartTasksLeavesTheTickAndItsOwnTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := &Pacer{Interval: testInterval, RunTick: func(run func()) { run() }, isPacing: true, modeStartTime: time.Now()}
		startTime, delays := time.Now(), make(chan time.Duration, 3)
		recordDelay := func() { delays <- time.Since(startTime) }
		pacer.AddTickTask(recordDelay)
		pacer.AddTask(recordDelay)
		time.Sleep(time.Millisecond)
		pacer.StartTasks()
		pacer.AddTask(recordDelay)
		for index, expected := range []time.Duration{time.Millisecond, testInterval, testInterval} {
			if delay := <-delays; delay != expected {
				t.Errorf("start %d is after %v, expected %v", index, delay, expected)
			}
		}
	})
}
