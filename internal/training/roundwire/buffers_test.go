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
