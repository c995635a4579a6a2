package generator

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// addingTransport answers every upload as an aggregator that has added it.
type addingTransport struct{}

func (addingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	body, err := proto.Marshal(&pomonav1.UploadResponse{Added: true})
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestAddedDuplicateCountsOnlyAfterAggregatorAcceptedUpload(t *testing.T) {
	method, path, _ := strings.Cut(roundwire.UploadPattern, " ")
	for isUploadAccepted, expectedCount := range map[bool]int{false: 0, true: 1} {
		trace := &requestTrace{attempt: &attempt{}, isDuplicate: true}
		trace.isUploadAccepted.Store(isUploadAccepted)
		request := httptest.NewRequestWithContext(context.WithValue(t.Context(), requestTraceKey{}, trace), method, path, nil)
		response, err := (&tracingTransport{next: addingTransport{}}).RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close() // The body is in memory.
		if count := trace.attempt.record.ReplayAddedCount; count != expectedCount {
			t.Errorf("ReplayAddedCount is %d with isUploadAccepted %t, expected %d", count, isUploadAccepted, expectedCount)
		}
	}
}

func TestDirectCopyIsInTheSumWithoutItsRelaysOtherClients(t *testing.T) {
	owner := &study{generator: &Generator{Options: Options{Logger: slog.Default()}, errorCounts: map[string]int{}}}
	current, tried := &round{study: owner}, newAttempt(owner, history.AttemptID{})
	tried.participants = []*participant{{name: "relayed"}, {name: "copied"}}
	for index, member := range tried.participants {
		trace := &requestTrace{round: current, attempt: tried, sentCopyCount: 1 + index}
		pending := &pendingUpload{requestTrace: trace, member: member}
		pending.recordReceipt(0, 1, &[]uint32{10 << index}, func() error { return context.Canceled })
	}
	current.clients.Wait()
	tried.resolveSurvivors(map[string]bool{"copied": true})
	if expected := []uint32{20}; !slices.Equal(tried.record.Sum, expected) {
		t.Errorf("the sum is %v, expected %v", tried.record.Sum, expected)
	}
}
