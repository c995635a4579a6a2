package archiver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestScrubPauseFollowsItsReadsAndNotItsStalls(t *testing.T) {
	const interval = 2 * time.Second
	for name, testCase := range map[string]struct {
		objectCount, sizeBytes   int
		stallTime, expectedPause time.Duration
	}{
		"no object":               {0, 0, 0, interval},
		"four objects":            {4, scrubBytesPerSecond, 0, 40 * time.Second},
		"stalled":                 {4, scrubBytesPerSecond, time.Hour, 42 * time.Second},
		"stalled before any read": {0, 0, time.Hour, interval},
		"stalled, small objects":  {256, scrubBytesPerSecond / 512, 8 * time.Second, 25 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var endTime time.Time
			repeatScrub(ctx, interval, func(afterRead func(int)) {
				if !endTime.IsZero() {
					cancel()
					return
				}
				time.Sleep(testCase.stallTime)
				for range testCase.objectCount {
					afterRead(testCase.sizeBytes)
				}
				endTime = time.Now()
			})
			if pause := time.Since(endTime); pause != testCase.expectedPause {
				t.Errorf("%s: the pause is %v, expected %v", name, pause, testCase.expectedPause)
			}
		})
	}
}
