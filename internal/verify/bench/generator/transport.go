package generator

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

type requestTraceKey struct{}

// requestTrace follows one client's join and upload through the library to the transport. The
// client's goroutine owns it, except for isUploadAccepted.
type requestTrace struct {
	round   *round
	attempt *attempt
	// isCaptured keeps each distinct request for a replay under replayCtx.
	isCaptured    bool
	replayCtx     context.Context
	capturedPaths []string
	// stopAfterHalf, if set, cuts the upload in half, and is then called to prevent a retry.
	stopAfterHalf context.CancelFunc
	// hasUnansweredUpload means that a try may have been added to the sum without the client learning so.
	hasUnansweredUpload bool
	isUploadAccepted    atomic.Bool
	// isDuplicate is set while a submitted upload is being sent a second time.
	isDuplicate  bool
	lastJoinTime time.Duration
}

// tracingTransport sits between a client and the aggregators or relays. It counts WAN bytes, cuts
// uploads short and replays requests.
type tracingTransport struct {
	generator *Generator
	next      http.RoundTripper
}

func isUpload(request *http.Request) bool {
	return strings.HasSuffix(roundwire.UploadPattern, " "+request.URL.Path)
}

func (transport *tracingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	trace, _ := request.Context().Value(requestTraceKey{}).(*requestTrace)
	// Other calls may be shared by a hospital's clients, and change no state.
	if trace == nil || !isUpload(request) && request.URL.Path != pomonav1connect.AggregatorServiceJoinProcedure {
		return transport.sendCounted(request, request.ContentLength)
	}
	if !isUpload(request) {
		trace.lastJoinTime = transport.generator.getTime()
	} else if trace.isDuplicate {
		return transport.sendRepeatedRequest(trace.attempt, request, trace.isUploadAccepted.Load())
	}
	request = request.Clone(request.Context())
	if isUpload(request) && trace.stopAfterHalf != nil {
		defer trace.stopAfterHalf()
		request.Body = readCloser{io.MultiReader(io.LimitReader(request.Body, request.ContentLength/2), failingReader{}), request.Body}
		request.GetBody = nil
		return transport.sendCounted(request, request.ContentLength/2)
	}
	if trace.isCaptured && !slices.Contains(trace.capturedPaths, request.URL.Path) {
		trace.capturedPaths = append(trace.capturedPaths, request.URL.Path)
		if err := transport.scheduleReplay(trace, request); err != nil {
			return nil, errors.Join(err, request.Body.Close())
		}
	}
	response, err := transport.sendCounted(request, request.ContentLength)
	if isRefused := err == nil && response.StatusCode/100 == 4; isUpload(request) && !isRefused {
		trace.hasUnansweredUpload = true
	}
	return response, err
}

func (transport *tracingTransport) sendCounted(request *http.Request, sentBytes int64) (*http.Response, error) {
	if transport.generator.relayMeters[request.URL.Host] != nil {
		return transport.next.RoundTrip(request)
	}
	return transport.generator.wanTraffic.SendRequest(transport.next, request, sentBytes)
}

type readCloser struct {
	io.Reader
	io.Closer
}

type failingReader struct{}

func (failingReader) Read([]byte) (int, error) {
	return 0, errors.New("the client dropped out during its upload")
}
