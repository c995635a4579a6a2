package admission

import (
	"slices"
	"time"
)

const (
	// minCostLimit keeps enough calls in progress to share log entries.
	minCostLimit = 64
	// A call that waits for a distant quorum uses no resource. So the minimum grows in proportion to the round trip from
	// localRoundTrip up to maxRoundTrip, and allows the same rate of calls as within one site.
	localRoundTrip, maxRoundTrip = 4 * time.Millisecond, 100 * time.Millisecond
	// idleCostLimitPerCore is the limit to which a pool returns while no call waits. It bounds the burst that
	// starts before the first measurement.
	idleCostLimitPerCore = 256
	// targetCallDuration bounds the queues that [Backlog] does not show, such as locks and those of other nodes.
	targetCallDuration = 500 * time.Millisecond
	// One update multiplies the limit by 1 + limitGain*(1-pressure), and by at least 1 - limitGain.
	limitGain = 0.2
	// unusedLimitDecay multiplies, at each update, a limit above the idle one that delays no call.
	unusedLimitDecay = 0.99
	// A call that ends within promptCallDuration shows that the calls in progress delay nobody much.
	promptCallDuration = 50 * time.Millisecond
)

// costLimit is the adaptive limit on the cost of one pool's calls in progress.
type costLimit struct {
	value, minValue, idleValue float64
	targetDuration             time.Duration
	// finishedCost and durations cover the calls that have finished since the last update.
	finishedCost float64
	durations    []time.Duration
	// isInSlowStart is set from a restart until an update finds a backlog, or no call that has waited.
	isInSlowStart bool
}

// newCostLimit multiplies the default limits and target by scale.
func newCostLimit(coreCount, scale int) costLimit {
	idleValue := float64(scale * coreCount * idleCostLimitPerCore)
	return costLimit{
		value: idleValue, idleValue: idleValue, minValue: float64(scale * minCostLimit),
		targetDuration: time.Duration(scale) * targetCallDuration,
	}
}

// getMinValue returns the lowest limit for calls whose quorum is at roundTrip.
func (limit *costLimit) getMinValue(roundTrip time.Duration) float64 {
	return min(limit.minValue*float64(min(max(roundTrip, localRoundTrip), maxRoundTrip))/float64(localRoundTrip), limit.idleValue)
}

// restartValue begins a slow start from the minimum, unless one is in progress.
func (limit *costLimit) restartValue(roundTrip time.Duration) {
	if !limit.isInSlowStart {
		limit.value, limit.isInSlowStart = limit.getMinValue(roundTrip), true
	}
}

// recordCall doubles the limit in each call's duration during a slow start, as TCP does its window, while calls are prompt.
// The updates alone would take a second to admit a load that the node can easily carry.
func (limit *costLimit) recordCall(cost float64, duration time.Duration, hasWaitingCall bool) {
	limit.finishedCost, limit.durations = limit.finishedCost+cost, append(limit.durations, duration)
	if limit.isInSlowStart && hasWaitingCall && duration < promptCallDuration && limit.value < limit.idleValue {
		limit.value = min(limit.value+cost, limit.idleValue)
	}
}

// updateValue takes the highest ratio of one of the node's delays to its target.
func (limit *costLimit) updateValue(pressure float64, roundTrip time.Duration, hasDelayedCall bool) {
	if slices.Sort(limit.durations); len(limit.durations) > 0 {
		pressure = max(pressure, limit.durations[len(limit.durations)/2].Seconds()/limit.targetDuration.Seconds())
	}
	// Like a TCP window, the limit grows only while it is used, and only by work that has finished. A large call
	// shows in no delay while its body is read, so time alone would admit many before the first had any effect.
	maxValue := limit.value * unusedLimitDecay
	if hasDelayedCall {
		maxValue = limit.value + limit.finishedCost
	}
	adjustedValue := limit.value * (1 + limitGain*max(1-pressure, -1))
	limit.value = max(min(adjustedValue, max(maxValue, limit.idleValue)), limit.getMinValue(roundTrip))
	limit.finishedCost, limit.durations = 0, limit.durations[:0]
	limit.isInSlowStart = limit.isInSlowStart && hasDelayedCall && pressure <= 1
}
