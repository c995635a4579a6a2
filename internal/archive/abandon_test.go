package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestLocationIsProbedBesideCallsThatNeverReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker CallTracker
		unblocked := make(chan struct{})
		defer close(unblocked)
		hang := func(context.Context) error {
			<-unblocked
			return nil
		}
		for startTime := time.Now(); time.Since(startTime) < 24*time.Hour; time.Sleep(10 * time.Second) {
			if err := tracker.RunCall(t.Context(), "first", 30*time.Second, hang); err == nil {
				t.Fatal("a call that never returns has succeeded")
			}
		}
		if count := tracker.abandonedCount; count > maxAbandonedCount/2 {
			t.Errorf("%d calls are blocked after a day, expected at most %d", count, maxAbandonedCount/2)
		}
		time.Sleep(time.Duration(tracker.recentCount) * probeBackoff)
		for range 2 {
			if err := tracker.RunCall(t.Context(), "first", 30*time.Second, func(context.Context) error { return nil }); err != nil {
				t.Errorf("error is %v after the location was mounted again", err)
			}
		}
	})
}
