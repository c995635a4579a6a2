package agent

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitForSmallUploadSlotIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var vectors connection
		acquireSlot := func(address string, timeLeft, expectedDelay time.Duration) (releaseSlot func()) {
			t.Helper()
			startTime := time.Now()
			releaseSlot = vectors.acquireSmallUploadSlot(t.Context(), address, startTime.Add(timeLeft))
			if delay := time.Since(startTime); delay != expectedDelay {
				t.Errorf("delay is %v, expected %v", delay, expectedDelay)
			}
			return releaseSlot
		}
		releaseSlot := acquireSlot("first", time.Minute, 0)
		acquireSlot("second", time.Minute, 0)()
		acquireSlot("first", time.Minute, uploadSlotTimeout)()
		acquireSlot("first", time.Second, 100*time.Millisecond)()
		time.AfterFunc(time.Millisecond, releaseSlot)
		acquireSlot("first", time.Minute, time.Millisecond)()
	})
}
