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
	// scrubTimePerObject bounds what an object adds to that duration, beside its bytes. All objects together add at most the
	// interval. A stall puts no load on a location, and must not postpone the next scrub by more than scrubPauseFactor intervals.
	scrubTimePerObject = 50 * time.Millisecond
)

// repeatScrub calls scrubHistory with pauses of at least interval, until ctx ends. afterRead is for [history.Check].
func repeatScrub(ctx context.Context, interval time.Duration, scrubHistory func(afterRead func(sizeBytes int))) {
	for pause := interval; sleep(ctx, pause, nil); {
		var pacedDuration, objectCount atomic.Int64
		startTime := time.Now()
		scrubHistory(func(sizeBytes int) {
			delay := time.Duration(sizeBytes) * time.Second / scrubBytesPerSecond
			pacedDuration.Add(int64(delay))
			objectCount.Add(1)
			sleep(ctx, delay, nil)
		})
		maxDuration := time.Duration(pacedDuration.Load()) + min(time.Duration(objectCount.Load())*scrubTimePerObject, interval)
		pause = max(interval, scrubPauseFactor*min(time.Since(startTime), maxDuration))
	}
}
