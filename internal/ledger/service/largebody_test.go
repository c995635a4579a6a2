package service

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
)

func TestLargeBodyReachesHandlerWholeOrNotAtAll(t *testing.T) {
	var received [][]byte
	handler := withholdLargeBodies(connect.NewUnaryHandlerSimple("/release",
		func(_ context.Context, request *pomonav1.ReleaseModelRequest) (*pomonav1.ReleaseModelResponse, error) {
			received = append(received, request.Weights)
			return &pomonav1.ReleaseModelResponse{}, nil
		}, connect.WithInterceptors(connect.UnaryInterceptorFunc(decodeLargeBody))))
	checkStatus := func(body []byte, missingBytes, expectedCode int) {
		t.Helper()
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/release", bytes.NewReader(body))
		recorder := httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/proto")
		request.ContentLength += int64(missingBytes)
		if handler.ServeHTTP(recorder, request); recorder.Code != expectedCode {
			t.Errorf("status is %d, expected %d", recorder.Code, expectedCode)
		}
	}
	sent := [][]byte{bytes.Repeat([]byte{1}, 2*minLargeBodyBytes), bytes.Repeat([]byte{2}, minLargeBodyBytes), {3}}
	for _, weights := range sent {
		checkStatus(protocodec.MustMarshal(&pomonav1.ReleaseModelRequest{Weights: weights}), 0, http.StatusOK)
	}
	encoded := protocodec.MustMarshal(&pomonav1.ReleaseModelRequest{Weights: sent[0]})
	checkStatus(encoded[:len(encoded)-1], 1, http.StatusServiceUnavailable)
	checkStatus(encoded[:len(encoded)-1], 0, http.StatusBadRequest)
	if !slices.EqualFunc(received, sent, bytes.Equal) {
		t.Errorf("the handler received %d requests, which differ from the %d valid ones", len(received), len(sent))
	}
}
