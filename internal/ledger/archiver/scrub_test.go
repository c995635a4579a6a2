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
		objectCount              int
		stallTime, expectedPause time.Duration
	}{
		"no object":               {0, 0, interval},
		"four objects":            {4, 0, 40 * time.Second},
		"stalled":                 {4, time.Hour, 42 * time.Second},
		"stalled before any read": {0, time.Hour, interval},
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
					afterRead(scrubBytesPerSecond)
				}
				endTime = time.Now()
			})
			if pause := time.Since(endTime); pause != testCase.expectedPause {
				t.Errorf("%s: the pause is %v, expected %v", name, pause, testCase.expectedPause)
			}
		})
	}
}
