package roundwire

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLargeUploadsDoNotBlockASmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewBufferPool(16 << 20)
		for range 10 {
			go func() { _, _ = pool.acquireBuffer(t.Context(), 2<<20/WordSize) }()
		}
		synctest.Wait()
		startTime := time.Now()
		if _, err := pool.acquireBuffer(t.Context(), 1000); err != nil || time.Since(startTime) != 0 {
			t.Errorf("a small buffer took %s with error %v, expected it at once", time.Since(startTime), err)
		}
	})
}
