package service

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/batching"
)

// After its first success, a batch with allow_unfinished waits for the others as long again, and at least
// minStragglerTimeout. That bounds what a slow shard adds to the calls that do not need it.
const minStragglerTimeout = 100 * time.Millisecond

// maxRunningSetCost bounds the cost of the patient sets that one batch reserves at a time. A batch is admitted as one
// call, so all of its commands would otherwise precede those of every other caller in the shards' logs.
const maxRunningSetCost = 256

// runWithinSetCost calls run once setCosts has room for the patient set of call. A small set does not wait.
func runWithinSetCost(
	ctx context.Context, setCosts *semaphore.Weighted, call *pomonav1.TransactionCall,
	run func(context.Context, *pomonav1.TransactionCall) (*pomonav1.TransactionResult, error),
) (*pomonav1.TransactionResult, error) {
	if cost := min(int64(computeSetCost(call.GetReserve().GetPatients().GetPatientSet())), maxRunningSetCost); cost > 0 {
		if err := setCosts.Acquire(ctx, cost); err != nil {
			return nil, apierror.New(apierror.Unavailable, "the call did not start before its batch ended; repeat it")
		}
		defer setCosts.Release(cost)
	}
	return run(ctx, call)
}

var unfinishedResult = &pomonav1.TransactionResult{
	Kind: &pomonav1.TransactionResult_Error{
		Error: apierror.NewDetail(apierror.Unavailable, "the call took longer than the others of its batch; repeat it"),
	},
	Unfinished: true,
}

// admitBatch checks callCount, and accounts for the memory of that many calls.
func admitBatch(ctx context.Context, callCount int) error {
	if err := checkLength("calls", callCount, 1, batching.MaxBatchLength); err != nil {
		return err
	}
	return acquireResponseBytes(ctx, callCount*callOverheadBytes)
}

// BatchTransactions implements LedgerService.
func (service *Service) BatchTransactions(
	ctx context.Context, request *pomonav1.BatchTransactionsRequest,
) (*pomonav1.BatchTransactionsResponse, error) {
	if err := admitBatch(ctx, len(request.Calls)); err != nil {
		return nil, err
	}
	// interceptCall cancels the unfinished calls.
	results := make([]atomic.Pointer[pomonav1.TransactionResult], len(request.Calls))
	startTime := time.Now()
	stragglerTimer := time.NewTimer(math.MaxInt64)
	defer stragglerTimer.Stop()
	startStragglerTimer := sync.OnceFunc(func() { stragglerTimer.Reset(max(minStragglerTimeout, time.Since(startTime))) })
	var finishedCount atomic.Int32
	allFinished, setCosts := make(chan struct{}), semaphore.NewWeighted(maxRunningSetCost)
	for index, call := range request.Calls {
		service.batchGoroutines.StartTask(func() {
			result, err := runWithinSetCost(ctx, setCosts, call, service.runTransactionCall)
			if err != nil {
				result = &pomonav1.TransactionResult{Kind: &pomonav1.TransactionResult_Error{Error: apierror.ConvertToDetail(redactError(ctx, err))}}
			}
			results[index].Store(result)
			if int(finishedCount.Add(1)) == len(results) {
				close(allFinished)
			} else if err == nil && request.AllowUnfinished {
				startStragglerTimer()
			}
		})
	}
	select {
	case <-allFinished:
	case <-stragglerTimer.C:
	}
	response := &pomonav1.BatchTransactionsResponse{Results: make([]*pomonav1.TransactionResult, len(results))}
	for index := range results {
		response.Results[index] = cmp.Or(results[index].Load(), unfinishedResult)
	}
	return response, nil
}

func (service *Service) runTransactionCall(ctx context.Context, call *pomonav1.TransactionCall) (*pomonav1.TransactionResult, error) {
	switch kind := call.Kind.(type) {
	case *pomonav1.TransactionCall_Reserve:
		response, err := service.ReserveBudget(ctx, kind.Reserve)
		return &pomonav1.TransactionResult{Kind: &pomonav1.TransactionResult_Reserve{Reserve: response}}, err
	case *pomonav1.TransactionCall_Commit:
		response, err := service.CommitBudget(ctx, kind.Commit)
		return &pomonav1.TransactionResult{Kind: &pomonav1.TransactionResult_Commit{Commit: response}}, err
	default:
		return nil, apierror.New(apierror.InvalidArgument, "the call has neither reserve nor commit")
	}
}
