package roundwire

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
)

const (
	// maxBufferedBytes bounds the vectors being received, over all studies: 1,024 of 100k parameters.
	maxBufferedBytes = 512 << 20
	// bufferWaitTimeout exceeds progressTimeout, so stalled senders alone cannot cause a refusal.
	bufferWaitTimeout = 10 * time.Second
	// Buffers above maxSmallBufferBytes leave 1/smallShareDivisor of a pool to the others, and those above maxLargeBufferBytes
	// leave twice that.
	maxSmallBufferBytes = 1 << 20
	maxLargeBufferBytes = 16 << 20
	smallShareDivisor   = 8
)

// ComputeBufferBytes returns the capacity of the BufferPool of a process with the given memory limit.
func ComputeBufferBytes(limitBytes int64) int64 { return min(limitBytes/8, maxBufferedBytes) }

// BufferPool lends vector buffers in order of arrival, up to a total size. While an upload waits for
// one, TCP flow control holds its sender back.
type BufferPool struct {
	total *bufferShare
	// large and huge are for the buffers above maxSmallBufferBytes and maxLargeBufferBytes, so the slow uploads of a model
	// block no upload of a much smaller one.
	large, huge *bufferShare
	// These map a name to its *bufferShare. One huge buffer can fill a hospital's share, so those have shares of their own.
	sharesByHospital, hugeSharesByHospital, sharesByStudy sync.Map
	// waiterCount counts the uploads that wait for any share.
	waiterCount atomic.Int64
	// freeBuffers[k] holds buffers of capacity 2^k, so that studies of similar sizes share them.
	freeBuffers [bits.UintSize]memory.FreeList[*[]uint32]
}

// bufferShare bounds the bytes of some of a pool's buffers.
type bufferShare struct {
	*semaphore.Weighted
	capacityBytes int64
}

func newBufferShare(capacityBytes int64) *bufferShare {
	return &bufferShare{semaphore.NewWeighted(capacityBytes), capacityBytes}
}

// NewBufferPool returns a pool that lends at most capacityBytes at a time. A buffer above a limit counts as the limit.
func NewBufferPool(capacityBytes int64) *BufferPool {
	smallBytes := capacityBytes / smallShareDivisor
	return &BufferPool{
		total: newBufferShare(capacityBytes), large: newBufferShare(capacityBytes - smallBytes), huge: newBufferShare(capacityBytes - 2*smallBytes),
	}
}

// listOwnerShares returns the shares of an upload: a quarter of the pool for its hospital, unless that is empty, and three
// quarters for its study. So a slow hospital leaves a part of its study's share to the others.
func (pool *BufferPool) listOwnerShares(hospital, study string, wordCount int) (shares []*bufferShare) {
	addShare := func(sharesByName *sync.Map, name string, capacityBytes int64) {
		share, found := sharesByName.Load(name)
		if !found {
			share, _ = sharesByName.LoadOrStore(name, newBufferShare(capacityBytes))
		}
		shares = append(shares, share.(*bufferShare))
	}
	if hospital != "" && WordSize*wordCount > maxLargeBufferBytes {
		addShare(&pool.hugeSharesByHospital, hospital, pool.total.capacityBytes/4)
	} else if hospital != "" {
		addShare(&pool.sharesByHospital, hospital, pool.total.capacityBytes/4)
	}
	addShare(&pool.sharesByStudy, study, pool.total.capacityBytes/4*3)
	return shares
}

func getSizeClass(wordCount int) int { return bits.Len(uint(wordCount - 1)) }

// acquireBuffer returns wordCount words of unspecified content, to be passed to releaseBuffer with the same ownerShares.
func (pool *BufferPool) acquireBuffer(ctx context.Context, wordCount int, ownerShares ...*bufferShare) (*[]uint32, error) {
	sizeClass := getSizeClass(wordCount)
	shares, byteCount := pool.listShares(sizeClass, ownerShares)
	for index, share := range shares {
		if !pool.acquireBytes(ctx, share.Weighted, min(byteCount, share.capacityBytes)) {
			releaseShares(shares[:index], byteCount)
			return nil, newNoBufferError(wordCount)
		}
	}
	buffer, found := pool.freeBuffers[sizeClass].TakeValue()
	if !found {
		buffer = new(make([]uint32, 1<<sizeClass))
	}
	*buffer = (*buffer)[:wordCount]
	return buffer, nil
}

func (pool *BufferPool) releaseBuffer(buffer *[]uint32, ownerShares ...*bufferShare) {
	sizeClass := getSizeClass(len(*buffer))
	pool.freeBuffers[sizeClass].FreeValue(buffer)
	releaseShares(pool.listShares(sizeClass, ownerShares))
}

// listShares returns the shares that a buffer counts toward, in the order of their acquisition, and its size in them.
func (pool *BufferPool) listShares(sizeClass int, ownerShares []*bufferShare) (shares []*bufferShare, byteCount int64) {
	shares, byteCount = slices.Clip(ownerShares), int64(WordSize)<<sizeClass
	isLarge := byteCount > maxSmallBufferBytes
	if byteCount > maxLargeBufferBytes {
		shares, byteCount = append(shares, pool.huge), min(byteCount, pool.huge.capacityBytes)
	}
	if isLarge {
		shares, byteCount = append(shares, pool.large), min(byteCount, pool.large.capacityBytes)
	}
	return append(shares, pool.total), byteCount
}

func releaseShares(shares []*bufferShare, byteCount int64) {
	for _, share := range shares {
		share.Release(min(byteCount, share.capacityBytes))
	}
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
