package replication

import (
	"sync"
	"time"
)

const (
	// syncProbeInterval is the time between two measurements of the disk.
	syncProbeInterval = 200 * time.Millisecond
	// minSlowWriteDuration is the duration from which the loop's writes replace the probes.
	minSlowWriteDuration = time.Second
)

// probeSchedule keeps the probes off a slow disk while the loop writes to it. A probe would be in progress at the start
// of each write, and so double its duration. It is safe for concurrent use.
type probeSchedule struct {
	mutex sync.Mutex // guards the fields below
	// slowEndTime is the end of the last probe or write, or zero if that was not slow.
	slowEndTime time.Time
	isWriting   bool
}

func (schedule *probeSchedule) shouldProbe(now time.Time) bool {
	schedule.mutex.Lock()
	defer schedule.mutex.Unlock()
	return schedule.slowEndTime.IsZero() || !schedule.isWriting && now.Sub(schedule.slowEndTime) >= syncProbeInterval
}

func (schedule *probeSchedule) setWriting(isWriting bool) {
	schedule.mutex.Lock()
	defer schedule.mutex.Unlock()
	schedule.isWriting = isWriting
}

// recordDuration notes a probe or write, and reports whether it was slow.
func (schedule *probeSchedule) recordDuration(startTime, endTime time.Time) (isSlow bool) {
	schedule.mutex.Lock()
	defer schedule.mutex.Unlock()
	schedule.slowEndTime = time.Time{}
	if isSlow = endTime.Sub(startTime) >= minSlowWriteDuration; isSlow {
		schedule.slowEndTime = endTime
	}
	return isSlow
}

func (host *Host) probeDisk() {
	if startTime := time.Now(); host.probes.shouldProbe(startTime) {
		host.directory.engine.WriteLog()
		endTime := time.Now()
		host.probes.recordDuration(startTime, endTime)
		host.syncLatency.AddSample(endTime, endTime.Sub(startTime))
	}
}

// writeMeasuredBatch writes a batch of the loop, which counts as a probe if it is slow.
func (host *Host) writeMeasuredBatch(batch logBatch) {
	startTime := time.Now()
	host.probes.setWriting(true)
	defer host.probes.setWriting(false)
	host.directory.engine.WriteLog(batch.records...)
	if endTime := time.Now(); host.probes.recordDuration(startTime, endTime) {
		host.syncLatency.AddSample(endTime, endTime.Sub(startTime))
	}
}
