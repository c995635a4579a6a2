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
	// Buffers above maxSmallBufferBytes leave 1/smallShareDivisor of a pool to the others.
	maxSmallBufferBytes = 1 << 20
	smallShareDivisor   = 8
)

// BufferPool lends vector buffers in order of arrival, up to a total size. While an upload waits for
// one, TCP flow control holds its sender back.
type BufferPool struct {
	availableBytes *semaphore.Weighted
	// largeBytes is acquired first for a large buffer, so the slow uploads of a large model block no small one.
	largeBytes *semaphore.Weighted
	// waiterCount counts the uploads that wait for either.
	waiterCount atomic.Int64
	// freeBuffers[k] holds buffers of capacity 2^k, so that studies of similar sizes share them.
	freeBuffers [bits.UintSize]memory.FreeList[*[]uint32]
}

// NewBufferPool returns a pool that lends at most capacityBytes at a time.
func NewBufferPool(capacityBytes int64) *BufferPool {
	return &BufferPool{
		availableBytes: semaphore.NewWeighted(capacityBytes),
		largeBytes:     semaphore.NewWeighted(capacityBytes - capacityBytes/smallShareDivisor),
	}
}

func getSizeClass(wordCount int) int { return bits.Len(uint(wordCount - 1)) }

// acquireBuffer returns wordCount words of unspecified content, to be passed to releaseBuffer.
func (pool *BufferPool) acquireBuffer(ctx context.Context, wordCount int) (*[]uint32, error) {
	sizeClass := getSizeClass(wordCount)
	largeByteCount := countLargeBytes(sizeClass)
	if largeByteCount > 0 && !pool.acquireBytes(ctx, pool.largeBytes, largeByteCount) {
		return nil, newNoBufferError(wordCount)
	}
	if !pool.acquireBytes(ctx, pool.availableBytes, WordSize<<sizeClass) {
		pool.largeBytes.Release(largeByteCount)
		return nil, newNoBufferError(wordCount)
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
	pool.largeBytes.Release(countLargeBytes(sizeClass))
}

func countLargeBytes(sizeClass int) int64 {
	if byteCount := int64(WordSize) << sizeClass; byteCount > maxSmallBufferBytes {
		return byteCount
	}
	return 0
}

func (pool *BufferPool) acquireBytes(ctx context.Context, source *semaphore.Weighted, byteCount int64) bool {
	if source.TryAcquire(byteCount) {
		return true
	}
	pool.waiterCount.Add(1)
	defer pool.waiterCount.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, bufferWaitTimeout)
	defer cancel()
	return source.Acquire(ctx, byteCount) == nil
}

func newNoBufferError(wordCount int) error {
	return apierror.New(apierror.Overloaded, "no buffer of %d words became free within %s", wordCount, bufferWaitTimeout)
}
