package archiver

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// A scrub reads scrubBytesPerSecond from each location, and then pauses for scrubPauseFactor times its duration.
	scrubBytesPerSecond = 8 << 20
	scrubPauseFactor    = 10
	// scrubTimePerObject bounds what an object adds to that duration, beside its bytes. A stall puts no load on a location, and
	// must not postpone the next scrub.
	scrubTimePerObject = 50 * time.Millisecond
)

// repeatScrub calls scrubHistory with pauses of at least interval, until ctx ends. afterRead is for [history.Check].
func repeatScrub(ctx context.Context, interval time.Duration, scrubHistory func(afterRead func(sizeBytes int))) {
	for pause := interval; sleep(ctx, pause, nil); {
		var maxDuration atomic.Int64
		startTime := time.Now()
		scrubHistory(func(sizeBytes int) {
			delay := time.Duration(sizeBytes) * time.Second / scrubBytesPerSecond
			maxDuration.Add(int64(delay + scrubTimePerObject))
			sleep(ctx, delay, nil)
		})
		pause = max(interval, scrubPauseFactor*min(time.Since(startTime), time.Duration(maxDuration.Load())))
	}
}
