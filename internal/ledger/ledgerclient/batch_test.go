package ledgerclient

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// slowShardLedger takes a second for the keys that start with "slow".
type slowShardLedger struct {
	pomonav1connect.UnimplementedLedgerServiceHandler
	batchLengths []int
}

func (ledger *slowShardLedger) BatchTransactions(
	_ context.Context, request *pomonav1.BatchTransactionsRequest,
) (*pomonav1.BatchTransactionsResponse, error) {
	ledger.batchLengths = append(ledger.batchLengths, len(request.Calls))
	isFast := func(call *pomonav1.TransactionCall) bool { return !strings.HasPrefix(call.GetReserve().Key, "slow") }
	isPartial := request.AllowUnfinished && slices.ContainsFunc(request.Calls, isFast)
	if !isPartial {
		time.Sleep(time.Second)
	}
	response := &pomonav1.BatchTransactionsResponse{}
	for _, call := range request.Calls {
		response.Results = append(response.Results, &pomonav1.TransactionResult{Unfinished: isPartial && !isFast(call)})
	}
	return response, nil
}

func (ledger *slowShardLedger) RoundTrip(request *http.Request) (*http.Response, error) {
	return serveRequest(ledger, request), nil
}

func TestUnfinishedCallsAreRepeatedAsOneBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := &slowShardLedger{}
		client := &Client{httpClient: &http.Client{Transport: ledger}, getLedgerID: getNoLedgerID, nodes: newNodeSelector([]string{"a"})}
		var batch []batchedTransaction
		getResponse := func(result *pomonav1.TransactionResult) any { return result.Unfinished }
		for _, key := range []string{"fast", "slow-1", "slow-2"} {
			call := &pomonav1.TransactionCall{Kind: &pomonav1.TransactionCall_Reserve{Reserve: &pomonav1.ReserveBudgetRequest{Key: key}}}
			batch = append(batch, batchedTransaction{t.Context(), call, getResponse, nil, make(chan passResult, 1)})
		}
		startTime := time.Now()
		go client.sendTransactions(slices.Clone(batch))
		for index, expectedDelay := range []time.Duration{0, time.Second, time.Second} {
			if result := <-batch[index].results; result.response != false || time.Since(startTime) != expectedDelay {
				t.Errorf("call %d has result %v after %v, expected a finished one after %v",
					index, result, time.Since(startTime), expectedDelay)
			}
		}
		if !slices.Equal(ledger.batchLengths, []int{3, 2}) {
			t.Errorf("batch lengths are %v, expected [3 2]", ledger.batchLengths)
		}
	})
}

// fullMemoryLedger refuses every batch.
type fullMemoryLedger struct {
	pomonav1connect.UnimplementedLedgerServiceHandler
}

func (fullMemoryLedger) BatchTransactions(context.Context, *pomonav1.BatchTransactionsRequest) (*pomonav1.BatchTransactionsResponse, error) {
	return nil, apierror.FromDetail(apierror.NewOverloadDetail(pomonav1.Resource_RESOURCE_MEMORY, time.Second, "the share is full"))
}

func (ledger fullMemoryLedger) RoundTrip(request *http.Request) (*http.Response, error) {
	return serveRequest(ledger, request), nil
}

func TestCommitsOfABatchWithoutMemoryAreSentAlone(t *testing.T) {
	client := &Client{httpClient: &http.Client{Transport: fullMemoryLedger{}}, getLedgerID: getNoLedgerID, nodes: newNodeSelector([]string{"a"})}
	for isCommit, call := range map[bool]*pomonav1.TransactionCall{
		true:  {Kind: &pomonav1.TransactionCall_Commit{Commit: &pomonav1.CommitBudgetRequest{Key: "key"}}},
		false: {Kind: &pomonav1.TransactionCall_Reserve{Reserve: &pomonav1.ReserveBudgetRequest{Key: "key"}}},
	} {
		results := make(chan passResult, 2)
		client.sendTransactions(slices.Repeat([]batchedTransaction{{ctx: t.Context(), call: call, results: results}}, 2))
		if result := <-results; (result.err == nil) != isCommit {
			t.Errorf("isCommit %t: error is %v, expected one only for a reservation", isCommit, result.err)
		}
	}
}
