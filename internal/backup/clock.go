package backup

import (
	"log/slog"
	"sync"
	"time"
)

// clockTolerance exceeds the resolution of an HTTP date, and a response's usual delay.
const clockTolerance = 5 * time.Second

// startClock finds the start of a backup by the slowest of the clocks of this host and of the exporting nodes. A time that
// is too late would shorten the gap for which a restore charges. It is safe for concurrent use.
type startClock struct {
	localStartTime time.Time

	mutex sync.Mutex // guards offset
	// offset is the most by which this host's clock was ahead of a node's.
	offset time.Duration
}

func (clock *startClock) recordNodeTime(nodeTime time.Time) {
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	clock.offset = max(clock.offset, time.Since(nodeTime))
}

// getStartTime follows all calls of recordNodeTime.
func (clock *startClock) getStartTime() time.Time {
	if clock.offset < clockTolerance {
		return clock.localStartTime
	}
	slog.Warn("a ledger node's clock is behind this host's, so the backup has that node's time", "offset", clock.offset)
	return clock.localStartTime.Add(-clock.offset)
}
