package agent

import (
	"context"
	"sync"
)

// With a secret sample, lateness can depend on the sample, and the service sees whether and when a client joins. So the agent
// keeps joining while a late call runs, until the noised counts of failures.go show the stall, or it has lasted too long.
const (
	// minStallScore takes the noised counts of at least two charged rounds.
	minStallScore = 2 * maxScoreIncrement
	// maxStalledFailureScore is the failure score above which a call's later rounds do not raise it. So one stall
	// cannot reach maxFailureScore, and the next failed round can.
	maxStalledFailureScore = maxFailureScore - maxScoreIncrement
	// maxStalledAttemptCount bounds the charges for a stall if the sample is too small for the noised counts to show it.
	maxStalledAttemptCount = 5
)

// stallMonitor follows the oldest late call of a Study's trainer or evaluator. It is safe for concurrent use.
type stallMonitor struct {
	mutex sync.Mutex // guards the fields below
	// returned is closed when that call returns.
	returned <-chan struct{}
	// attemptCount is the number of training deadlines that the call has outlasted.
	attemptCount int
	// score is of the charged rounds that the call has outlasted. With earlier failures in it, the next join would
	// show without noise whether one call is late.
	score float64
	// isDelayed is true if the latest attempt's call started while a late one was running.
	isDelayed bool
}

func isCallRunning(returned <-chan struct{}) bool {
	select {
	case <-returned:
		return false
	default:
		return returned != nil
	}
}

// recordDeadline takes the state of an attempt's call at its training deadline. A call that is delayed, because it started
// while a late one was running, had only part of its window. So its failure continues that stall.
func (monitor *stallMonitor) recordDeadline(returned <-chan struct{}, hasSucceeded, isDelayed bool) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	switch {
	case !hasSucceeded && isCallRunning(monitor.returned):
	case !hasSucceeded && isDelayed:
		monitor.returned = returned
	default:
		monitor.returned, monitor.attemptCount, monitor.score = returned, 0, 0
	}
	monitor.attemptCount++
	monitor.isDelayed = isDelayed
}

// getCall returns the call's channel, and whether a call of an earlier attempt took time from the latest one. Patients can
// then be late even if the trainer succeeds.
func (monitor *stallMonitor) getCall() (returned <-chan struct{}, isStalled bool) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	return monitor.returned, monitor.attemptCount > 1 || monitor.isDelayed
}

// addScore ignores increment unless returned is the channel of the current call.
func (monitor *stallMonitor) addScore(returned <-chan struct{}, increment float64) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if returned == monitor.returned {
		monitor.score = max(0, monitor.score+increment)
	}
}

// findStalledCall returns the channel of a late call that must return before the next join, or nil.
func (study *Study) findStalledCall() <-chan struct{} {
	monitor := &study.stall
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if isCallRunning(monitor.returned) && (monitor.score >= minStallScore || monitor.attemptCount >= maxStalledAttemptCount) {
		return monitor.returned
	}
	return nil
}

func (study *Study) waitForStalledCall(ctx context.Context, returned <-chan struct{}) error {
	// A blocked log must not delay the join.
	go study.agent.logger.Warn("joining no attempt until the late trainer returns", "study", study.feed.study.Name)
	select {
	case <-returned:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
