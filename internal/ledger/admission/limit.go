package admission

import (
	"slices"
	"time"
)

const (
	// minCostLimit keeps enough calls in progress to share log entries.
	minCostLimit = 64
	// idleCostLimitPerCore is the limit to which a pool returns while no call waits. It bounds the burst that
	// starts before the first measurement.
	idleCostLimitPerCore = 256
	// targetCallDuration bounds the queues that [Backlog] does not show, such as locks and those of other nodes.
	targetCallDuration = 500 * time.Millisecond
	// One update multiplies the limit by 1 + limitGain*(1-pressure), and by at least 1 - limitGain.
	limitGain = 0.2
	// unusedLimitDecay multiplies, at each update, a limit above the idle one that delays no call.
	unusedLimitDecay = 0.99
)

// costLimit is the adaptive limit on the cost of one pool's calls in progress.
type costLimit struct {
	value, minValue, idleValue float64
	targetDuration             time.Duration
	// finishedCost and durations cover the calls that have finished since the last update.
	finishedCost float64
	durations    []time.Duration
}

// newCostLimit multiplies the default limits and target by scale.
func newCostLimit(coreCount, scale int) costLimit {
	idleValue := float64(scale * coreCount * idleCostLimitPerCore)
	return costLimit{
		value: idleValue, idleValue: idleValue, minValue: float64(scale * minCostLimit),
		targetDuration: time.Duration(scale) * targetCallDuration,
	}
}

func (limit *costLimit) recordCall(cost float64, duration time.Duration) {
	limit.finishedCost, limit.durations = limit.finishedCost+cost, append(limit.durations, duration)
}

// updateValue takes the highest ratio of one of the node's delays to its target.
func (limit *costLimit) updateValue(pressure float64, hasDelayedCall bool) {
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
	limit.value = max(min(adjustedValue, max(maxValue, limit.idleValue)), limit.minValue)
	limit.finishedCost, limit.durations = 0, limit.durations[:0]
}
