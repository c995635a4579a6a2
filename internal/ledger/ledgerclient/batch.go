package ledgerclient

import (
	"context"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/batching"
)

const (
	maxBatchedRequestBytes = 4 << 10
	// maxBatchDelay and fullBatchLength configure each [batching.Queue].
	maxBatchDelay   = 4 * time.Millisecond
	fullBatchLength = 40
)

type (
	batchedTransaction = batchedCall[*pomonav1.TransactionCall, *pomonav1.TransactionResult]
	batchedRead        = batchedCall[*pomonav1.ReadCall, *pomonav1.ReadResult]
)

// groupQueues batches the calls to one group. It keeps commits apart from reservations, because a commit
// waits for no shard and has a higher priority.
type groupQueues struct {
	reads                 *batching.Queue[batchedRead]
	reservations, commits *batching.Queue[batchedTransaction]
}

func newQueue[Call any](send func([]Call)) *batching.Queue[Call] {
	return &batching.Queue[Call]{Send: send, MaxDelay: maxBatchDelay, FullBatchLength: fullBatchLength}
}

func (client *Client) getQueues(group sharding.GroupID) *groupQueues {
	stored, found := client.queuesByGroup.Load(group)
	if !found {
		stored, _ = client.queuesByGroup.LoadOrStore(group, &groupQueues{
			newQueue(client.sendReads), newQueue(client.sendTransactions), newQueue(client.sendTransactions),
		})
	}
	return stored.(*groupQueues)
}

type batchResult interface{ GetError() *pomonav1.Error }

// batchedCall is one pass of a call, in a queue.
type batchedCall[Call any, Result batchResult] struct {
	ctx         context.Context
	call        Call
	getResponse func(Result) any
	sendAlone   func() passResult
	// results receives one value, which is zero if the caller must send the call alone.
	results chan passResult
}

func (batched batchedCall[Call, Result]) GetContext() context.Context { return batched.ctx }

// callInBatch is [callLedger] for a request that can share a batch, in which it has the form wrapped.
func callInBatch[Request, Response, Call any, Result batchResult](
	ctx context.Context, client *Client, method stubMethod[Request, Response], request *Request,
	wrapped Call, getResponse func(Result) *Response,
	selectQueue func(*groupQueues) *batching.Queue[batchedCall[Call, Result]],
) (*Response, error) {
	call := newPendingCall(client, method, request, smallCall)
	call.sendInBatch = func(ctx context.Context, group sharding.GroupID, sendAlone func() passResult) passResult {
		batched := batchedCall[Call, Result]{
			ctx, wrapped, func(result Result) any { return getResponse(result) }, sendAlone, make(chan passResult, 1),
		}
		if !selectQueue(client.getQueues(group)).AddCall(batched) {
			return sendAlone()
		}
		select {
		case result := <-batched.results:
			if result.response == nil && result.err == nil {
				return sendAlone()
			}
			return result
		case <-ctx.Done():
			return passResult{err: wrapContextError(ctx.Err())}
		}
	}
	return convertResponse[Response](call.retryUntilAnswered(ctx))
}

func selectReads(queues *groupQueues) *batching.Queue[batchedRead] { return queues.reads }

func selectReservations(queues *groupQueues) *batching.Queue[batchedTransaction] {
	return queues.reservations
}

func selectCommits(queues *groupQueues) *batching.Queue[batchedTransaction] { return queues.commits }

// deliverResult has an unavailable call sent alone, which tries another node and learns whether its group is down.
func (batched batchedCall[Call, Result]) deliverResult(result Result) {
	switch detail := result.GetError(); {
	case detail == nil:
		batched.results <- passResult{response: batched.getResponse(result)}
	case detail.Reason == apierror.Unavailable:
		batched.results <- passResult{}
	default:
		err := apierror.FromDetail(detail)
		batched.results <- passResult{err: err, cause: err}
	}
}

// sendBatch makes one pass with the calls of batch that have not expired, and retries nothing. It returns those
// calls and their results, or nothing if it has answered them itself.
func sendBatch[Call any, Result batchResult](
	batch []batchedCall[Call, Result], newBatchCall func([]Call) *pendingCall,
) ([]batchedCall[Call, Result], []Result) {
	batch = slices.DeleteFunc(batch, func(batched batchedCall[Call, Result]) bool { return batched.ctx.Err() != nil })
	if len(batch) < 2 {
		for _, batched := range batch {
			batched.results <- batched.sendAlone()
		}
		return nil, nil
	}
	calls := make([]Call, len(batch))
	for index, batched := range batch {
		calls[index] = batched.call
	}
	ctx, cancel := batching.WithLatestDeadline(context.Background(), batch)
	defer cancel()
	result := newBatchCall(calls).tryEachNode(ctx, false, retryHistory{})
	if result.err == nil {
		if results := result.response.(interface{ GetResults() []Result }).GetResults(); len(results) == len(batch) {
			return batch, results
		}
	}
	if !apierror.IsRetryable(result.err) {
		// The error may not apply to each call, as when the caller's role may not send batches.
		result = passResult{}
	}
	if first, isTransaction := any(calls[0]).(*pomonav1.TransactionCall); isTransaction && first.GetCommit() != nil &&
		apierror.GetDetail(result.err).GetResource() == pomonav1.Resource_RESOURCE_MEMORY {
		// A batch shares its memory with uploads and downloads, whereas single commits have their own.
		result = passResult{}
	}
	for _, batched := range batch {
		batched.results <- result
	}
	return nil, nil
}

func (client *Client) sendReads(batch []batchedRead) {
	batch, results := sendBatch(batch, func(calls []*pomonav1.ReadCall) *pendingCall {
		return newPendingCall(client, stub.BatchReads, &pomonav1.BatchReadsRequest{Calls: calls}, smallCall)
	})
	for index, result := range results {
		batch[index].deliverResult(result)
	}
}

// sendTransactions continues the calls that the ledger left unfinished in another batch, in which they wait
// only for each other.
func (client *Client) sendTransactions(batch []batchedTransaction) {
	for len(batch) > 0 {
		sent, results := sendBatch(batch, func(calls []*pomonav1.TransactionCall) *pendingCall {
			request := &pomonav1.BatchTransactionsRequest{Calls: calls, AllowUnfinished: true}
			return newPendingCall(client, stub.BatchTransactions, request, smallCall)
		})
		batch = nil
		for index, result := range results {
			if result.Unfinished {
				batch = append(batch, sent[index])
			} else {
				sent[index].deliverResult(result)
			}
		}
	}
}
