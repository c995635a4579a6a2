package archiver

import (
	"context"
	"sync"
	"time"
)

// backfillBytesPerSecond bounds a node's copies between locations, which share its link and its cores with its calls.
// It is twice the rate at which the consortium's load fills a location.
const backfillBytesPerSecond = 32 << 20

// pacer spaces transfers at backfillBytesPerSecond. It is safe for concurrent use.
type pacer struct {
	mutex         sync.Mutex // guards nextStartTime
	nextStartTime time.Time
}

// reserveTransfer returns the delay after now at which a transfer of sizeBytes may start.
func (pacer *pacer) reserveTransfer(sizeBytes int, now time.Time) time.Duration {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	delay := max(pacer.nextStartTime.Sub(now), 0)
	pacer.nextStartTime = now.Add(delay + time.Duration(sizeBytes)*time.Second/backfillBytesPerSecond)
	return delay
}

// pacedStore delays its writes, and so also the reads of a copy.
type pacedStore struct {
	guardedStore
	pacer *pacer
}

func (store pacedStore) PutObject(ctx context.Context, name string, data []byte) error {
	if !sleep(ctx, store.pacer.reserveTransfer(len(data), time.Now()), nil) {
		return ctx.Err()
	}
	// A backfill can last minutes, and must not fill the disk under a mount that has disappeared meanwhile.
	if err := store.getFailure(); err != nil {
		return err
	}
	return store.guardedStore.PutObject(ctx, name, data)
}
