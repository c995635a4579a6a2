package ledgerclient

import (
	"context"
	"sync/atomic"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/batching"
)

// batchTimeout covers a reservation's wait for a shard. The calls of a batch
// that fails are repeated singly.
const batchTimeout = 5 * time.Second

// groupQueues batches the calls to one group. It keeps commits apart from reservations, because a commit waits for no shard.
type groupQueues struct {
	reads                 batching.Queue[batchedRead]
	reservations, commits batching.Queue[batchedCall]
	// expectsCommits is set from the answer to a batch of reservations until the next commit.
	expectsCommits atomic.Bool
}

func (client *Client) getQueues(group sharding.GroupID) *groupQueues {
	stored, found := client.queuesByGroup.Load(group)
	if !found {
		send := func(batch []batchedCall) { client.sendBatch(group, batch) }
		stored, _ = client.queuesByGroup.LoadOrStore(group, &groupQueues{
			reads:        batching.Queue[batchedRead]{Send: client.sendReads, Interval: batching.ReadInterval, IsRemote: true},
			reservations: batching.Queue[batchedCall]{Send: send, Interval: reservationInterval, IsRemote: true},
			commits:      batching.Queue[batchedCall]{Send: send, Interval: commitInterval, IsRemote: true},
		})
	}
	return stored.(*groupQueues)
}

// findQueues returns the queues of request's group, unless that is unknown or down.
func (client *Client) findQueues(request any) (*groupQueues, bool) {
	group := client.nodes.findGroup(request)
	if group == 0 || client.throttle.getDownError(group) != nil {
		return nil, false
	}
	return client.getQueues(group), true
}

type queuedCall[Call, Result any] struct {
	ctx  context.Context
	call Call
	// results receives nil if the call must be sent singly.
	results chan Result
}

func listCalls[Call, Result any](batch []queuedCall[Call, Result]) []Call {
	calls := make([]Call, len(batch))
	for index, queued := range batch {
		calls[index] = queued.call
	}
	return calls
}

// callThroughQueue waits for the result of call. If both results are nil, the caller must send it singly.
func callThroughQueue[Call any, Result interface{ GetError() *pomonav1.Error }](ctx context.Context, addCall func(queuedCall[Call, Result]) bool, call Call) (Result, error) {
	var absent Result
	queued := queuedCall[Call, Result]{ctx, call, make(chan Result, 1)}
	if !addCall(queued) {
		return absent, nil
	}
	select {
	case result := <-queued.results:
		if result.GetError() == nil {
			return result, nil
		}
		if err := apierror.FromDetail(result.GetError()); !apierror.IsRetryable(err) {
			return absent, err
		}
	case <-ctx.Done():
	}
	return absent, nil
}
