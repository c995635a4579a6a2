package replication

import (
	"slices"
	"sync"
	"time"
)

// writeLatencyWindow is how long a writeMeter reports its longest finished write.
const writeLatencyWindow = 2 * time.Second

// writeMeter measures the tasks of replica.QueueLog, which write large values to a file that no probe covers. It is safe
// for concurrent use.
type writeMeter struct {
	mutex sync.Mutex // guards the fields below
	// startTimes has the writes in progress, oldest first.
	startTimes      []time.Time
	longestDuration time.Duration
	longestEndTime  time.Time
}

func (meter *writeMeter) startWrite() (startTime time.Time) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	startTime = time.Now()
	meter.startTimes = append(meter.startTimes, startTime)
	return startTime
}

func (meter *writeMeter) finishWrite(startTime time.Time) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	index := slices.IndexFunc(meter.startTimes, startTime.Equal)
	meter.startTimes = slices.Delete(meter.startTimes, index, index+1)
	if duration := time.Since(startTime); duration >= meter.longestDuration || time.Since(meter.longestEndTime) >= writeLatencyWindow {
		meter.longestDuration, meter.longestEndTime = duration, time.Now()
	}
}

// wrapWrite returns a function that calls and measures write.
func (meter *writeMeter) wrapWrite(write func()) func() {
	return func() {
		defer meter.finishWrite(meter.startWrite())
		write()
	}
}

// GetWriteLatency returns the duration of the longest write of large values that is recent or in progress.
func (host *Host) GetWriteLatency() (latency time.Duration) {
	meter := &host.writes
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if len(meter.startTimes) > 0 {
		latency = time.Since(meter.startTimes[0])
	}
	if time.Since(meter.longestEndTime) < writeLatencyWindow {
		latency = max(latency, meter.longestDuration)
	}
	return latency
}
