// Package latency estimates the latency of an operation that is probed
// regularly, such as a round trip or a sync.
package latency

import (
	"sync"
	"time"
)

// silenceThreshold exceeds the interval between two healthy probes.
const silenceThreshold = 500 * time.Millisecond

// Estimator ignores a single slow sample, and treats a long absence of samples
// as latency. It is safe for concurrent use.
type Estimator struct {
	mutex          sync.Mutex // guards the fields below
	samples        [2]time.Duration
	lastSampleTime time.Time
}

// NewEstimator returns an estimator whose probes start at now.
func NewEstimator(now time.Time) *Estimator { return &Estimator{lastSampleTime: now} }

// AddSample records a probe that finished at now.
func (estimator *Estimator) AddSample(now time.Time, sample time.Duration) {
	estimator.mutex.Lock()
	defer estimator.mutex.Unlock()
	estimator.samples, estimator.lastSampleTime = [2]time.Duration{sample, estimator.samples[0]}, now
}

// GetEstimate returns the latency at now.
func (estimator *Estimator) GetEstimate(now time.Time) time.Duration {
	estimator.mutex.Lock()
	defer estimator.mutex.Unlock()
	estimate := min(estimator.samples[0], estimator.samples[1])
	if silence := now.Sub(estimator.lastSampleTime); silence > silenceThreshold {
		return max(estimate, silence)
	}
	return estimate
}
