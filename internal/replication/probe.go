package replication

import (
	"sync"
	"time"
)

const (
	// syncProbeInterval is how long the log may be idle before the loop writes an empty batch, to measure the disk.
	syncProbeInterval = time.Second
	// minStalledWriteDuration is the duration from which a write counts before it has ended.
	minStalledWriteDuration = 500 * time.Millisecond
)

// syncMeter measures the loop's log writes, which do not overlap. It ignores a single slow one. It is safe for concurrent use.
type syncMeter struct {
	mutex sync.Mutex // guards the fields below
	// startTime is zero unless a write is in progress.
	startTime time.Time
	durations [2]time.Duration
}

func (meter *syncMeter) startWrite(now time.Time) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.startTime = now
}

func (meter *syncMeter) finishWrite(now time.Time) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.startTime, meter.durations = time.Time{}, [2]time.Duration{now.Sub(meter.startTime), meter.durations[0]}
}

func (meter *syncMeter) getLatency(now time.Time) time.Duration {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	latency := min(meter.durations[0], meter.durations[1])
	if age := now.Sub(meter.startTime); !meter.startTime.IsZero() && age > minStalledWriteDuration {
		return max(latency, age)
	}
	return latency
}
