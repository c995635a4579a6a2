package aggregator

import (
	"context"
	"slices"
	"sync"
)

const (
	// A round is large above 1/largeRoundDivisor of the limit. Large rounds leave 1/smallShareDivisor of it to the others.
	largeRoundDivisor = 16
	smallShareDivisor = 8
)

// roundMemory bounds the estimated memory of the rounds in progress. Rounds get it in order of arrival, but one passes
// the first that waits if it leaves enough for that one. So a large round, which may hold or wait for memory for an
// hour, neither starves nor stops the small ones. It is safe for concurrent use.
type roundMemory struct {
	limitBytes int64

	mutex sync.Mutex // guards requests, and their isGranted
	// requests is in order of arrival.
	requests []*memoryRequest
}

// memoryRequest is one round's position in the queue, and then its memory.
type memoryRequest struct {
	memory    *roundMemory
	usage     memoryUsage
	isGranted bool
	// granted is closed when isGranted is set.
	granted chan struct{}
}

type memoryUsage struct{ totalBytes, largeBytes int64 }

func (usage memoryUsage) addUsage(other memoryUsage) memoryUsage {
	return memoryUsage{usage.totalBytes + other.totalBytes, usage.largeBytes + other.largeBytes}
}

func newRoundMemory(limitBytes int64) *roundMemory { return &roundMemory{limitBytes: limitBytes} }

func (memory *roundMemory) getLargeLimitBytes() int64 {
	return memory.limitBytes - memory.limitBytes/smallShareDivisor
}

func (memory *roundMemory) isWithinLimits(usage memoryUsage) bool {
	return usage.totalBytes <= memory.limitBytes && usage.largeBytes <= memory.getLargeLimitBytes()
}

// requestBytes does not wait. A request above the limit is granted once no other large one is. The caller must call
// releaseBytes on the result.
func (memory *roundMemory) requestBytes(byteCount int64) *memoryRequest {
	request := &memoryRequest{memory: memory, granted: make(chan struct{})}
	request.usage.totalBytes = min(byteCount, memory.getLargeLimitBytes())
	if byteCount > memory.limitBytes/largeRoundDivisor {
		request.usage.largeBytes = request.usage.totalBytes
	}
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	memory.requests = append(memory.requests, request)
	memory.grantRequestsLocked()
	return request
}

// sumGranted returns the usage of the granted ones of requests. It requires their mutex.
func sumGranted(requests []*memoryRequest) (usage memoryUsage) {
	for _, request := range requests {
		if request.isGranted {
			usage = usage.addUsage(request.usage)
		}
	}
	return usage
}

func (memory *roundMemory) grantRequestsLocked() {
	// reserved is the first waiting request, and the granted ones that arrived after it.
	used, reserved, hasWaiter := sumGranted(memory.requests), memoryUsage{}, false
	for index, request := range memory.requests {
		switch {
		case request.isGranted:
		case memory.isWithinLimits(used.addUsage(request.usage)) && (!hasWaiter || memory.isWithinLimits(reserved.addUsage(request.usage))):
			used, reserved, request.isGranted = used.addUsage(request.usage), reserved.addUsage(request.usage), true
			close(request.granted)
		case !hasWaiter:
			reserved, hasWaiter = sumGranted(memory.requests[index:]).addUsage(request.usage), true
		}
	}
}

// waitForGrant reports whether the request is granted by the end of ctx. It keeps its position otherwise.
func (request *memoryRequest) waitForGrant(ctx context.Context) bool {
	select {
	case <-request.granted:
	case <-ctx.Done():
	}
	request.memory.mutex.Lock()
	defer request.memory.mutex.Unlock()
	return request.isGranted
}

// releaseBytes ends the request, granted or not. It is idempotent.
func (request *memoryRequest) releaseBytes() {
	memory := request.memory
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	memory.requests = slices.DeleteFunc(memory.requests, func(other *memoryRequest) bool { return other == request })
	memory.grantRequestsLocked()
}
