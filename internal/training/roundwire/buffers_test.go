package roundwire

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestBufferPoolBoundsLentBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewBufferPool(2 * 4 * 1024)
		acquireBuffer := func(wordCount int) *[]uint32 {
			buffer, err := pool.acquireBuffer(t.Context(), wordCount)
			if err != nil || len(*buffer) != wordCount {
				t.Fatalf("acquire %d words: error %v", wordCount, err)
			}
			return buffer
		}
		first := acquireBuffer(513)
		acquireBuffer(1024)
		if _, err := pool.acquireBuffer(t.Context(), 1); apierror.GetReason(err) != apierror.Overloaded {
			t.Fatalf("error of a full pool is %v, expected reason Overloaded", err)
		}
		time.AfterFunc(progressTimeout, func() { pool.releaseBuffer(first) })
		acquireBuffer(1000)
	})
}

func TestHugeUploadsBlockNoSmallerOneOfTheirHospitals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewBufferPool(8 * maxLargeBufferBytes)
		acquireBuffer := func(hospital, study string, sizeBytes int) error {
			_, err := pool.acquireBuffer(t.Context(), sizeBytes/WordSize, pool.listOwnerShares(hospital, study, sizeBytes/WordSize)...)
			return err
		}
		for _, name := range []string{"a", "b", "c", "d", "a"} {
			go func() { _ = acquireBuffer(name, name, 2*maxLargeBufferBytes) }()
		}
		synctest.Wait()
		startTime := time.Now()
		for _, sizeBytes := range []int{maxLargeBufferBytes, maxSmallBufferBytes} {
			if err := acquireBuffer("a", "small", sizeBytes); err != nil || time.Since(startTime) > 0 {
				t.Errorf("a buffer of %d bytes has error %v after %s, expected it at once", sizeBytes, err, time.Since(startTime))
			}
		}
		time.Sleep(3 * bufferWaitTimeout)
	})
}
