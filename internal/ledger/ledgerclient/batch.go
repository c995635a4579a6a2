package ledgerclient

import (
	"context"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

const (
	maxBatchedRequestBytes = 4 << 10

	// reservationInterval is a transaction's only long wait, because the ledger takes a batch through
	// all of its steps at once. A batch costs it three log entries, and one more for each shard.
	reservationInterval = 25 * time.Millisecond
	commitInterval      = 10 * time.Millisecond
	// commitFlushDelay is how long the first commit after a batch of reservations waits for the others.
	commitFlushDelay = time.Millisecond
)

type batchedCall = queuedCall[*pomonav1.TransactionCall, *pomonav1.TransactionResult]

func (queues *groupQueues) addCall(batched batchedCall) (isQueued bool) {
	if batched.call.GetReserve() != nil {
		return queues.reservations.AddCall(batched)
	}
	if queues.expectsCommits.Swap(false) {
		time.AfterFunc(commitFlushDelay, queues.commits.Flush)
	}
	return queues.commits.AddCall(batched)
}

// tryInBatch sends request, which call wraps, together with the client's other
// concurrent calls. If both results are nil, the caller must send it singly.
func (client *Client) tryInBatch(ctx context.Context, request any, sizeBytes int, call *pomonav1.TransactionCall) (*pomonav1.TransactionResult, error) {
	queues, found := client.findQueues(request)
	if !found || sizeBytes > maxBatchedRequestBytes {
		return nil, nil
	}
	return callThroughQueue(ctx, queues.addCall, call)
}

// sendBatch repeats the calls that the ledger left unfinished as another batch, in which they wait only for each other.
func (client *Client) sendBatch(group sharding.GroupID, batch []batchedCall) {
	ctx, cancel := context.WithTimeout(context.Background(), batchTimeout)
	defer cancel()
	for client.throttle.getDownError(group) == nil {
		if batch = slices.DeleteFunc(batch, func(batched batchedCall) bool { return batched.ctx.Err() != nil }); len(batch) < 2 {
			break
		}
		request := &pomonav1.BatchTransactionsRequest{Calls: listCalls(batch), AllowUnfinished: true}
		response, _ := client.BatchTransactions(ctx, request)
		if len(response.GetResults()) != len(batch) {
			break
		}
		if request.Calls[0].GetReserve() != nil {
			client.getQueues(group).expectsCommits.Store(true)
		}
		var unfinished []batchedCall
		for index, result := range response.Results {
			if result.Unfinished {
				unfinished = append(unfinished, batch[index])
			} else {
				batch[index].results <- result
			}
		}
		batch = unfinished
	}
	for _, batched := range batch {
		batched.results <- nil
	}
}
