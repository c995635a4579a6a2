package ledgerclient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// modelLedger has every model version, and counts its requests.
type modelLedger struct {
	pomonav1connect.UnimplementedLedgerServiceHandler
	hasBatchReads bool
	requestCount  atomic.Int32
}

func (*modelLedger) GetModel(_ context.Context, request *pomonav1.GetModelRequest) (*pomonav1.GetModelResponse, error) {
	return &pomonav1.GetModelResponse{Model: &pomonav1.ModelVersion{Version: request.GetVersion()}}, nil
}

func (ledger *modelLedger) BatchReads(ctx context.Context, request *pomonav1.BatchReadsRequest) (*pomonav1.BatchReadsResponse, error) {
	if !ledger.hasBatchReads {
		return ledger.UnimplementedLedgerServiceHandler.BatchReads(ctx, request)
	}
	response := &pomonav1.BatchReadsResponse{}
	for _, call := range request.Calls {
		model, _ := ledger.GetModel(ctx, call.GetGetModel())
		response.Results = append(response.Results, &pomonav1.ReadResult{Kind: &pomonav1.ReadResult_Model{Model: model}})
	}
	return response, nil
}

func (ledger *modelLedger) RoundTrip(request *http.Request) (*http.Response, error) {
	ledger.requestCount.Add(1)
	time.Sleep(10 * time.Millisecond)
	return serveRequest(ledger, request), nil
}

func serveRequest(ledger pomonav1connect.LedgerServiceHandler, request *http.Request) *http.Response {
	recorder := httptest.NewRecorder()
	_, handler := pomonav1connect.NewLedgerServiceHandler(ledger)
	handler.ServeHTTP(recorder, request)
	return recorder.Result()
}

func TestFrequentReadsShareRequestsIfTheLedgerSupportsIt(t *testing.T) {
	const pollerCount, pollCount = 50, 40
	for _, hasBatchReads := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			ledger := &modelLedger{hasBatchReads: hasBatchReads}
			client := &Client{httpClient: &http.Client{Transport: ledger}, getLedgerID: getNoLedgerID, nodes: newNodeSelector([]string{"a"})}
			client.nodes.layout = sharding.Layout{ShardCount: 1, DecisionGroupCount: 1}
			var running sync.WaitGroup
			for version := range uint64(pollerCount) {
				running.Go(func() {
					for range pollCount {
						response, err := client.GetModel(t.Context(),
							&pomonav1.GetModelRequest{Study: "study", Version: &version, MetadataOnly: true})
						if err != nil || response.Model.Version != version {
							t.Errorf("response is %v with error %v, expected version %d", response, err, version)
						}
					}
				})
			}
			running.Wait()
			if requestCount := ledger.requestCount.Load(); hasBatchReads != (requestCount < pollerCount*pollCount/10) {
				t.Errorf("hasBatchReads is %t, and %d reads took %d requests", hasBatchReads, pollerCount*pollCount, requestCount)
			}
		})
	}
}
