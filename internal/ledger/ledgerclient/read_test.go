package ledgerclient

import (
	"bytes"
	"context"
	"fmt"
	"io"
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
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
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

// leaderLedger leads all groups, and takes slowDuration for a request that reads slowStudy.
type leaderLedger struct {
	modelLedger
	slowStudy    string
	slowDuration atomic.Int64
}

var leaderLayout = sharding.Layout{ShardCount: 1, DecisionGroupCount: 8}

func (ledger *leaderLedger) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	if bytes.Contains(body, []byte(ledger.slowStudy)) {
		if err := transport.Sleep(request.Context(), time.Duration(ledger.slowDuration.Load())); err != nil {
			return nil, err
		}
	}
	response, err := ledger.modelLedger.RoundTrip(request)
	Hint{Layout: leaderLayout, LeaderAddress: "a"}.WriteHeader(response.Header)
	return response, err
}

func TestGroupsOfALeaderShareRequestsUntilOneIsSlow(t *testing.T) {
	studiesByGroup := map[sharding.GroupID]string{}
	for number := 0; len(studiesByGroup) < leaderLayout.DecisionGroupCount; number++ {
		name := fmt.Sprintf("study-%04d", number)
		studiesByGroup[leaderLayout.FindGroup(&pomonav1.GetModelRequest{Study: name})] = name
	}
	synctest.Test(t, func(t *testing.T) {
		ledger := &leaderLedger{modelLedger: modelLedger{hasBatchReads: true}, slowStudy: studiesByGroup[sharding.MakeDecisionGroupID(0)]}
		client := &Client{httpClient: &http.Client{Transport: ledger}, getLedgerID: getNoLedgerID, nodes: newNodeSelector([]string{"a"})}
		// readStudies reads all at once, and returns the longest duration of the others than slowStudy.
		readStudies := func() (requestCount int32, maxDuration time.Duration) {
			ledger.requestCount.Store(0)
			var running sync.WaitGroup
			var mutex sync.Mutex
			for _, study := range studiesByGroup {
				running.Go(func() {
					startTime := time.Now()
					_, err := client.GetModel(t.Context(), &pomonav1.GetModelRequest{Study: study, MetadataOnly: true})
					mutex.Lock()
					defer mutex.Unlock()
					if err != nil {
						t.Errorf("read of %s: %v", study, err)
					} else if study != ledger.slowStudy {
						maxDuration = max(maxDuration, time.Since(startTime))
					}
				})
			}
			running.Wait()
			return ledger.requestCount.Load(), maxDuration
		}
		for _, study := range studiesByGroup {
			testutil.Must(client.GetModel(t.Context(), &pomonav1.GetModelRequest{Study: study, MetadataOnly: true}))
		}
		if requestCount, _ := readStudies(); requestCount > 2 {
			t.Errorf("fast groups took %d requests, expected at most 2", requestCount)
		}
		ledger.slowDuration.Store(int64(700 * time.Millisecond))
		if _, maxDuration := readStudies(); maxDuration > 2*slowBatchDuration {
			t.Errorf("the first slow group delayed the others by %v, expected at most %v", maxDuration, 2*slowBatchDuration)
		}
		for range 20 {
			if _, maxDuration := readStudies(); maxDuration > 20*time.Millisecond {
				t.Fatalf("a group that stays slow delayed the others by %v", maxDuration)
			}
		}
		ledger.slowDuration.Store(0)
		time.Sleep(separationDuration)
		if requestCount, _ := readStudies(); requestCount > 2 {
			t.Errorf("after the recovery, the groups took %d requests, expected at most 2", requestCount)
		}
	})
}
