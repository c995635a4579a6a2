package archiver

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
)

type discardingStore struct{ objectstore.Store }

func (discardingStore) PutObject(context.Context, string, []byte) error { return nil }

func TestConcurrentBackfillsShareOneRateAndSaveNoIdleTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, object := pacedStore{guardedStore{discardingStore{}, func() error { return nil }}, &pacer{}}, make([]byte, backfillBytesPerSecond/8)
		for range 2 {
			startTime := time.Now()
			var writes sync.WaitGroup
			for range 9 {
				writes.Go(func() {
					if err := store.PutObject(t.Context(), "log/1", object); err != nil {
						t.Error(err)
					}
				})
			}
			if writes.Wait(); time.Since(startTime) != time.Second {
				t.Errorf("the ninth write started after %v, expected 1s", time.Since(startTime))
			}
			time.Sleep(time.Minute)
		}
	})
}
