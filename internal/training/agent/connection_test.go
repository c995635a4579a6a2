package agent

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitForSmallUploadLockIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var vectors connection
		acquireLock := func(address string, timeLeft, expectedDelay time.Duration) (releaseLock func()) {
			t.Helper()
			startTime := time.Now()
			releaseLock = vectors.acquireSmallUploadLock(t.Context(), address, startTime.Add(timeLeft))
			if delay := time.Since(startTime); delay != expectedDelay {
				t.Errorf("delay is %v, expected %v", delay, expectedDelay)
			}
			return releaseLock
		}
		releaseLock := acquireLock("first", time.Minute, 0)
		acquireLock("second", time.Minute, 0)()
		acquireLock("first", time.Minute, uploadLockTimeout)()
		acquireLock("first", time.Second, 100*time.Millisecond)()
		time.AfterFunc(time.Millisecond, releaseLock)
		acquireLock("first", time.Minute, time.Millisecond)()
	})
}
