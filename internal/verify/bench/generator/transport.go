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
	// isSilent is set for a client that stops after its admission. It does not change.
	isSilent bool
	// isCaptured keeps each distinct request for a replay under replayCtx.
	isCaptured    bool
	replayCtx     context.Context
	capturedPaths []string
	// stopAfterHalf, if set, cuts the upload in half, and is then called to prevent a retry.
	stopAfterHalf context.CancelFunc
	// sentCopyCount counts the duplicate, and the tries that were sent whole and not refused. Each may have been
	// added to the sum without the client learning so.
	sentCopyCount    int
	isUploadAccepted atomic.Bool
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
	if trace != nil && trace.isSilent && request.URL.Path == pomonav1connect.AggregatorServicePostponeUploadProcedure {
		<-request.Context().Done()
		return nil, errors.Join(request.Context().Err(), request.Body.Close())
	}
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
	if !isUpload(request) {
		return transport.sendCounted(request, request.ContentLength)
	}
	isBodySent := watchBody(request)
	response, err := transport.sendCounted(request, request.ContentLength)
	if isRefused := err == nil && response.StatusCode/100 == 4; isBodySent.Load() && !isRefused {
		trace.sentCopyCount++
	}
	return response, err
}

// watchBody returns a flag that is set once request's body, or a copy from its GetBody, has been read to the last byte.
func watchBody(request *http.Request) *atomic.Bool {
	isRead, byteCount := new(atomic.Bool), request.ContentLength
	request.Body = &watchedBody{request.Body, byteCount, isRead}
	if getBody := request.GetBody; getBody != nil {
		request.GetBody = func() (io.ReadCloser, error) {
			body, err := getBody()
			return &watchedBody{body, byteCount, isRead}, err
		}
	}
	return isRead
}

type watchedBody struct {
	io.ReadCloser
	remainingBytes int64
	isRead         *atomic.Bool
}

func (body *watchedBody) Read(buffer []byte) (int, error) {
	byteCount, err := body.ReadCloser.Read(buffer)
	if body.remainingBytes -= int64(byteCount); body.remainingBytes <= 0 {
		body.isRead.Store(true)
	}
	return byteCount, err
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
