package archiver

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestLostLocationThatHangsForAYearHoldsFewThreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probeCount atomic.Int64
		var isNoticed atomic.Bool
		returned := make(chan struct{})
		go runProbes(t.Context(), func() bool {
			probeCount.Add(1)
			<-returned
			return true
		}, func(hasMarker bool) bool {
			isNoticed.Store(hasMarker)
			return false
		})
		time.Sleep(365 * 24 * time.Hour)
		close(returned)
		if synctest.Wait(); probeCount.Load() < 2 || probeCount.Load() > 20 || !isNoticed.Load() {
			t.Errorf("probeCount is %d and isNoticed is %t, expected 2 to 20 probes, and the return at once", probeCount.Load(), isNoticed.Load())
		}
	})
}
