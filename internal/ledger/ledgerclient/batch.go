package ledgerclient

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/batching"
)

const (
	maxBatchedRequestBytes = 4 << 10
	// These configure each [batching.Queue]. A transaction's caller usually waits for its steps, and a reader often polls.
	maxBatchDelay                               = 4 * time.Millisecond
	transactionDelayFraction, readDelayFraction = 0.25, 1
	fullBatchLength                             = 40
	// A batch that lasts slowBatchDuration gives each group its own queues, until separationDuration after its end.
	slowBatchDuration  = 100 * time.Millisecond
	separationDuration = 5 * time.Second
)

type (
	batchedTransaction = batchedCall[*pomonav1.TransactionCall, *pomonav1.TransactionResult]
	batchedRead        = batchedCall[*pomonav1.ReadCall, *pomonav1.ReadResult]
)

// queueKey is a node, for all groups that it leads, or else one group.
//
// A call costs a node far less than its RPC, so groups with the same leader share their queues. A batch is as slow as its
// slowest group, though. So they share only while all batches are fast, and a slow one ends that within slowBatchDuration.
type queueKey struct {
	isShared bool
	leader   int
	group    sharding.GroupID
}

// callQueues keeps commits apart from reservations, because a commit waits for no shard and has a higher priority.
type callQueues struct {
	reads                 *batching.Queue[batchedRead]
	reservations, commits *batching.Queue[batchedTransaction]
}

// separation decides whether each group has its own queues. It is safe for concurrent use, and the zero value says no.
type separation struct {
	slowBatchCount atomic.Int32
	endTime        atomic.Pointer[time.Time]
}

func (state *separation) isActive() bool {
	endTime := state.endTime.Load()
	return state.slowBatchCount.Load() > 0 || endTime != nil && time.Now().Before(*endTime)
}

// watchBatch calls onSlow once the batch is slow, unless the caller has called endBatch by then.
func (state *separation) watchBatch(onSlow func()) (endBatch func()) {
	timer := time.AfterFunc(slowBatchDuration, func() {
		state.slowBatchCount.Add(1)
		onSlow()
	})
	return func() {
		if !timer.Stop() {
			state.endTime.Store(new(time.Now().Add(separationDuration)))
			state.slowBatchCount.Add(-1)
		}
	}
}

func newQueue[Call any](send func([]Call), maxDelayFraction float64) *batching.Queue[Call] {
	return &batching.Queue[Call]{Send: send, MaxDelay: maxBatchDelay, MaxDelayFraction: maxDelayFraction, FullBatchLength: fullBatchLength}
}

func (client *Client) getQueues(group sharding.GroupID) *callQueues {
	key := queueKey{group: group}
	if leader, found := client.nodes.findLeader(group); found && !client.separation.isActive() {
		key = queueKey{isShared: true, leader: leader}
	}
	stored, found := client.queuesByKey.Load(key)
	if !found {
		sendReads := func(batch []batchedRead) { client.sendReads(batch, key.isShared) }
		stored, _ = client.queuesByKey.LoadOrStore(key, &callQueues{
			newQueue(sendReads, readDelayFraction),
			newQueue(client.sendTransactions, transactionDelayFraction), newQueue(client.sendTransactions, transactionDelayFraction),
		})
	}
	return stored.(*callQueues)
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
	selectQueue func(*callQueues) *batching.Queue[batchedCall[Call, Result]],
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

func selectReads(queues *callQueues) *batching.Queue[batchedRead] { return queues.reads }

func selectReservations(queues *callQueues) *batching.Queue[batchedTransaction] {
	return queues.reservations
}

func selectCommits(queues *callQueues) *batching.Queue[batchedTransaction] { return queues.commits }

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
// calls and their results, or nothing if it has answered them itself. If splitsWhenSlow, it abandons a slow batch, whose
// calls are then sent alone.
func sendBatch[Call any, Result batchResult](
	client *Client, batch []batchedCall[Call, Result], splitsWhenSlow bool, newBatchCall func([]Call) *pendingCall,
) ([]batchedCall[Call, Result], []Result) {
	splitCtx, split := context.WithCancel(context.Background())
	defer split()
	defer client.separation.watchBatch(func() {
		if splitsWhenSlow {
			split()
		}
	})()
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
	ctx, cancel := batching.WithLatestDeadline(splitCtx, batch)
	defer cancel()
	result := newBatchCall(calls).tryEachNode(ctx, false, retryHistory{})
	if result.err == nil {
		if results := result.response.(interface{ GetResults() []Result }).GetResults(); len(results) == len(batch) {
			return batch, results
		}
	}
	if !apierror.IsRetryable(result.err) || splitCtx.Err() != nil {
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

// sendReads takes the calls of several groups if isShared. Unlike transactions, a ledger node never leaves reads unfinished.
func (client *Client) sendReads(batch []batchedRead, isShared bool) {
	batch, results := sendBatch(client, batch, isShared, func(calls []*pomonav1.ReadCall) *pendingCall {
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
		sent, results := sendBatch(client, batch, false, func(calls []*pomonav1.TransactionCall) *pendingCall {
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
