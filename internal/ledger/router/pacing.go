package router

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/batching"
)

// Calls that start together share one log entry in each group, and one sync and one write to each peer for all groups
// that a node leads. Those cost far more than a small call, so under a steady load such calls start at common ticks.

// pacingInterval is the longest that a paced call waits before it starts.
const pacingInterval = 10 * time.Millisecond

type pacingKey struct{}

// WithPacing marks small calls that may wait for the next tick of their leader's [Router.GetPacer].
func WithPacing(ctx context.Context) context.Context { return WithPacingHook(ctx, func() {}) }

// WithPacingHook is [WithPacing] for one [Router.RunCalls], which calls afterStart before it waits for its calls.
func WithPacingHook(ctx context.Context, afterStart func()) context.Context {
	return context.WithValue(ctx, pacingKey{}, afterStart)
}

// GetPacer returns the node's pacer, to which the caller reports the arrival of each direct transaction.
func (router *Router) GetPacer() *batching.Pacer { return &router.forwarder.pacer }

// StartCalls is like [Router.RunCalls] for calls with a Timeout, but does not wait. It calls done, which must not block,
// with the index of each call that has ended. The calls wait out a full queue, and only their timeout cancels them.
func (router *Router) StartCalls(calls []Call, done func(index int)) {
	if len(calls) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(WithOverloadRetry(router.ctx), calls[0].Timeout)
	pending := make([]pendingCall, len(calls))
	var endedCount atomic.Int32
	endCall := func(index int) {
		calls[index].Err = decodeAnswer(calls[index].GroupID, pending[index].result.Load(), calls[index].Result)
		if done(index); int(endedCount.Add(1)) == len(calls) {
			cancel()
		}
	}
	router.options.Host.RunInOnePass(func() {
		for index := range calls {
			pending[index].initialize(ctx, router, &calls[index], func() { endCall(index) })
			pending[index].startCall(calls[index].Request)
		}
	})
}
