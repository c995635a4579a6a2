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

func TestOneHospitalOrStudyDoesNotFillThePool(t *testing.T) {
	for name, owners := range map[string]struct{ hospital, otherHospital, otherStudy string }{
		"hospital": {"north", "south", "sepsis"},
		"study":    {"", "", "heart"},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool := NewBufferPool(64 << 10)
			for range 100 {
				go func() {
					_, _ = pool.acquireBuffer(t.Context(), 1000, pool.listOwnerShares(owners.hospital, "sepsis", 1000)...)
				}()
			}
			synctest.Wait()
			startTime := time.Now()
			_, err := pool.acquireBuffer(t.Context(), 1000, pool.listOwnerShares(owners.otherHospital, owners.otherStudy, 1000)...)
			if err != nil || time.Since(startTime) != 0 {
				t.Errorf("another %s's buffer took %s with error %v, expected it at once", name, time.Since(startTime), err)
			}
		})
	}
}

func TestPoolOfASmallProcessLendsOneLargeBuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wordCount = 1 << 20
		pool := NewBufferPool(ComputeBufferBytes(16 << 20))
		buffer, err := pool.acquireBuffer(t.Context(), wordCount)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := pool.acquireBuffer(t.Context(), wordCount); err == nil {
			t.Error("a process with a limit of 16 MiB lent two buffers of 4 MiB")
		}
		pool.releaseBuffer(buffer)
		if _, err := pool.acquireBuffer(t.Context(), wordCount); err != nil {
			t.Error(err)
		}
	})
}
