package replication

import (
	"sync/atomic"
	"time"
)

const (
	pacerUpdateInterval = 250 * time.Millisecond
	// The interval between two passes rises to maxPassInterval between these utilizations of the cores.
	minPacedUtilization, maxPacedUtilization = 0.35, 0.65
	maxPassInterval                          = 3 * time.Millisecond
	// minPassInterval is the resolution of the runtime's timers.
	minPassInterval = time.Millisecond
	// fullPassEventCount events make a pass's own cost negligible, so the loop does not wait for more.
	fullPassEventCount = 48
)

// pacer sets the least interval between two passes of the loop. It is safe for concurrent use.
//
// A pass costs a sync, a write to each peer and a wake-up there, however few events it has. Unpaced, a loop spends
// every free core on such passes. That shortens calls on an idle machine, but on a busy one it takes the cores from
// other work. journal/node-loop.md has the measurements.
type pacer struct {
	// eventCount counts the loop's events since the last update.
	eventCount   atomic.Int64
	passInterval atomic.Int64
}

// getPassInterval returns zero if the loop must not wait.
func (pacer *pacer) getPassInterval() time.Duration { return time.Duration(pacer.passInterval.Load()) }

// updateInterval must be called every pacerUpdateInterval, with the utilization since the last call.
func (pacer *pacer) updateInterval(utilization float64) {
	fraction := min((utilization-minPacedUtilization)/(maxPacedUtilization-minPacedUtilization), 1)
	fillTime := pacerUpdateInterval * fullPassEventCount / time.Duration(max(pacer.eventCount.Swap(0), 1))
	interval := min(time.Duration(fraction*float64(maxPassInterval)), fillTime)
	if interval < minPassInterval {
		interval = 0
	}
	pacer.passInterval.Store(int64(interval))
}
