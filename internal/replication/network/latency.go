package network

import (
	"sync"
	"time"
)

// silenceThreshold exceeds the interval between two healthy probes.
const silenceThreshold = 500 * time.Millisecond

// latencyEstimator ignores a single slow sample, and treats a long absence of samples
// as latency. It is safe for concurrent use.
type latencyEstimator struct {
	mutex          sync.Mutex // guards the fields below
	samples        [2]time.Duration
	lastSampleTime time.Time
}

// newLatencyEstimator returns an estimator whose probes start at now.
func newLatencyEstimator(now time.Time) *latencyEstimator {
	return &latencyEstimator{lastSampleTime: now}
}

// addSample records a probe that finished at now.
func (estimator *latencyEstimator) addSample(now time.Time, sample time.Duration) {
	estimator.mutex.Lock()
	defer estimator.mutex.Unlock()
	estimator.samples, estimator.lastSampleTime = [2]time.Duration{sample, estimator.samples[0]}, now
}

// getEstimate returns the latency at now.
func (estimator *latencyEstimator) getEstimate(now time.Time) time.Duration {
	estimator.mutex.Lock()
	defer estimator.mutex.Unlock()
	estimate := min(estimator.samples[0], estimator.samples[1])
	if silence := now.Sub(estimator.lastSampleTime); silence > silenceThreshold {
		return max(estimate, silence)
	}
	return estimate
}
