package generator

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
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
