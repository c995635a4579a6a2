// Package flight lets concurrent callers share one call.
package flight

import (
	"context"
	"sync"
)

// Flight is one shared call at a time. Unlike with singleflight.Group, the call belongs to
// no caller: it continues while any of them waits, and is canceled when the last one leaves.
type Flight[Result any] struct {
	// IsCached makes the first success the result for all later callers.
	IsCached bool

	mutex   sync.Mutex // guards current and its waiterCount
	current *flightCall[Result]
}

type flightCall[Result any] struct {
	waiterCount int
	cancel      context.CancelFunc
	// done is closed once result and err are set.
	done   chan struct{}
	result Result
	err    error
}

// JoinCall returns the result of the call in progress, and starts function if there is none. A
// canceled call may still be running when the next one starts.
func (flight *Flight[Result]) JoinCall(ctx context.Context, function func(context.Context) (Result, error)) (Result, error) {
	var zero Result
	if err := ctx.Err(); err != nil {
		return zero, err
	}
	flight.mutex.Lock()
	if flight.current == nil {
		flight.current = flight.startCall(ctx, function)
	}
	call := flight.current
	call.waiterCount++
	flight.mutex.Unlock()

	select {
	case <-call.done:
		return call.result, call.err
	case <-ctx.Done():
	}
	flight.mutex.Lock()
	defer flight.mutex.Unlock()
	if call.waiterCount--; call.waiterCount == 0 && flight.current == call {
		flight.current = nil
		call.cancel()
	}
	return zero, ctx.Err()
}

func (flight *Flight[Result]) startCall(ctx context.Context, function func(context.Context) (Result, error)) *flightCall[Result] {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	call := &flightCall[Result]{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer cancel()
		call.result, call.err = function(ctx)
		flight.mutex.Lock()
		defer flight.mutex.Unlock()
		if flight.current == call && (call.err != nil || !flight.IsCached) {
			flight.current = nil
		}
		close(call.done)
	}()
	return call
}
