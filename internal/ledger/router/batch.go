package router

import (
	"context"
	"slices"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/batching"
)

const (
	// maxBatchedPayloadBytes bounds a batch to 4 MiB.
	maxBatchedPayloadBytes = 16 << 10
	// maxBatchDelay and fullBatchLength configure each [batching.Queue].
	maxBatchDelay   = 10 * time.Millisecond
	fullBatchLength = 32
	// fullQueueRetryDelay is the retry delay of a call that found a bounded queue full.
	fullQueueRetryDelay = 500 * time.Millisecond
)

// callQueue batches small calls to the leader of one view. A batch is answered
// when its slowest call is, so a queue serves one group only: a group without a
// quorum then delays no other.
type callQueue struct {
	batching.Queue[queuedCall]
	group *group
	view  *view
}

func newCallQueue(group *group, view *view) *callQueue {
	queue := &callQueue{group: group, view: view}
	queue.Send, queue.MaxDelay, queue.FullBatchLength = queue.sendBatch, maxBatchDelay, fullBatchLength
	return queue
}

type queuedCall struct {
	ctx  context.Context
	call *peerv1.Call
	// done is called once, and must not block.
	done func(*peerv1.CallResult)
}

func (queued queuedCall) GetContext() context.Context { return queued.ctx }

type unbatchedKey struct{}

// WithLargeResult marks calls whose result may have megabytes, so that they are
// not batched with others.
func WithLargeResult(ctx context.Context) context.Context {
	return context.WithValue(ctx, unbatchedKey{}, true)
}

// findQueue returns the queue in which call can reach the view's leader, or nil.
func (view *view) findQueue(ctx context.Context, call *peerv1.Call) *callQueue {
	if len(call.GetPayload()) > maxBatchedPayloadBytes || ctx.Value(unbatchedKey{}) != nil {
		return nil
	}
	switch call.GetKind() {
	case peerv1.CallKind_CALL_KIND_PROPOSE:
		return view.proposals
	case peerv1.CallKind_CALL_KIND_QUERY:
		return view.queries
	default:
		return nil
	}
}

func (queue *callQueue) addCall(queued queuedCall) {
	if !queue.AddCall(queued) {
		queued.done(&peerv1.CallResult{Error: apierror.NewOverloadDetail(
			pomonav1.Resource_RESOURCE_MEMORY, fullQueueRetryDelay,
			"%d calls to %s are waiting for node %d", batching.MaxQueueLength, queue.group.id, queue.view.leaderID)})
	}
}

// sendBatch drops the calls that have expired while they waited.
func (queue *callQueue) sendBatch(batch []queuedCall) {
	batch = slices.DeleteFunc(batch, func(queued queuedCall) bool {
		err := queued.ctx.Err()
		if err != nil {
			queued.done(newUnavailableResult(err))
		}
		return err != nil
	})
	if len(batch) == 0 {
		return
	}
	calls := make([]*peerv1.Call, len(batch))
	for index, queued := range batch {
		calls[index] = queued.call
	}
	ctx, cancel := batching.WithLatestDeadline(queue.view.ctx, batch)
	probeTimer := time.AfterFunc(probeDelay, queue.group.startProbe)
	results := queue.group.router.callNode(ctx, queue.view.leaderID, queue.group.id, calls...)
	probeTimer.Stop()
	cancel()
	for index, result := range results {
		batch[index].done(result)
	}
}
