package roundwire

import (
	"context"
	"math/bits"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
)

const (
	// MaxBufferedBytes bounds the vectors being received, over all studies: 1,024 of 100k parameters.
	MaxBufferedBytes = 512 << 20
	// bufferWaitTimeout exceeds progressTimeout, so stalled senders alone cannot cause a refusal.
	bufferWaitTimeout = 10 * time.Second
)

// BufferPool lends vector buffers in order of arrival, up to a total size. While an upload waits for
// one, TCP flow control holds its sender back.
type BufferPool struct {
	availableBytes *semaphore.Weighted
	// waiterCount counts the uploads that wait for availableBytes.
	waiterCount atomic.Int64
	// freeBuffers[k] holds buffers of capacity 2^k, so that studies of similar sizes share them.
	freeBuffers [bits.UintSize]memory.FreeList[*[]uint32]
}

// NewBufferPool returns a pool that lends at most capacityBytes at a time.
func NewBufferPool(capacityBytes int64) *BufferPool {
	return &BufferPool{availableBytes: semaphore.NewWeighted(capacityBytes)}
}

func getSizeClass(wordCount int) int { return bits.Len(uint(wordCount - 1)) }

// acquireBuffer returns wordCount words of unspecified content, to be passed to releaseBuffer.
func (pool *BufferPool) acquireBuffer(ctx context.Context, wordCount int) (*[]uint32, error) {
	sizeClass := getSizeClass(wordCount)
	if !pool.availableBytes.TryAcquire(WordSize << sizeClass) {
		pool.waiterCount.Add(1)
		defer pool.waiterCount.Add(-1)
		ctx, cancel := context.WithTimeout(ctx, bufferWaitTimeout)
		defer cancel()
		if pool.availableBytes.Acquire(ctx, WordSize<<sizeClass) != nil {
			return nil, apierror.New(apierror.Overloaded, "no buffer of %d words became free within %s", wordCount, bufferWaitTimeout)
		}
	}
	buffer, found := pool.freeBuffers[sizeClass].TakeValue()
	if !found {
		buffer = new(make([]uint32, 1<<sizeClass))
	}
	*buffer = (*buffer)[:wordCount]
	return buffer, nil
}

func (pool *BufferPool) releaseBuffer(buffer *[]uint32) {
	sizeClass := getSizeClass(len(*buffer))
	pool.freeBuffers[sizeClass].FreeValue(buffer)
	pool.availableBytes.Release(WordSize << sizeClass)
}
