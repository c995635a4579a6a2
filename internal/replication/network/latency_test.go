package network

import (
	"testing"
	"time"
)

func TestEstimateIgnoresOneOutlierAndGrowsInSilence(t *testing.T) {
	now := time.Now()
	estimator := newLatencyEstimator(now)
	for index, step := range []struct{ sample, silence, expected time.Duration }{
		{time.Millisecond, 0, 0},
		{400 * time.Millisecond, 0, time.Millisecond},
		{300 * time.Millisecond, 0, 300 * time.Millisecond},
		{time.Millisecond, silenceThreshold, time.Millisecond},
		{time.Millisecond, time.Second, time.Second},
	} {
		estimator.addSample(now, step.sample)
		now = now.Add(step.silence)
		if estimate := estimator.getEstimate(now); estimate != step.expected {
			t.Errorf("step %d: estimate is %v, expected %v", index, estimate, step.expected)
		}
	}
}
