package agent

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// slowTransport reads one byte of an upload before each of its delays, and then accepts the upload.
type slowTransport struct {
	delays      []time.Duration
	hasAccepted bool
}

func (link *slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	for _, delay := range link.delays {
		testutil.Must(request.Body.Read(make([]byte, 1)))
		if err := transport.Sleep(request.Context(), delay); err != nil {
			return nil, err
		}
	}
	link.hasAccepted = true
	body := testutil.Must(proto.Marshal(&pomonav1.UploadResponse{AcceptedClientIndexes: []uint32{0, 1, 2, 3}}))
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body))}, nil
}

func TestOnlyAStalledUploadBypassesTheRelay(t *testing.T) {
	fixture := newFixture(t, 1)
	agent := fixture.newAgent("slow")
	upload := testutil.Must(testutil.Must(fixture.joinAttempt(agent)).Seal(t.Context(), nil))
	defer upload.Close()
	for name, test := range map[string]struct {
		timeLeft   time.Duration
		delays     []time.Duration
		isBypassed bool
	}{
		"slow link":                   {20 * time.Second, []time.Duration{3 * time.Second, 3 * time.Second, 3 * time.Second, 3 * time.Second}, false},
		"whole body in the buffers":   {5 * time.Second, []time.Duration{3 * time.Second}, false},
		"slow link in a short window": {3500 * time.Millisecond, []time.Duration{time.Second, time.Second, time.Second}, false},
		"pause in a short window":     {time.Second, []time.Duration{time.Hour}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			relayed, direct := &slowTransport{delays: test.delays}, &slowTransport{}
			attempt := *upload.attempt
			attempt.agent = &Agent{
				logger:        agent.logger,
				toRelays:      connections{vectors: &connection{Client: &http.Client{Transport: relayed}}},
				toAggregators: connections{vectors: &connection{Client: &http.Client{Transport: direct}}},
			}
			attempt.relay = &relaySession{address: fixture.address, lifetime: context.Background()}
			attempt.announcement = &announcement{
				holder: &leaseHolder{address: fixture.address, tenure: t.Context()}, uploadDeadline: time.Now().Add(test.timeLeft),
				lifetime: t.Context(),
			}
			// A feed that has stopWatch starts no poll of the aggregator.
			attempt.feed = &feed{spec: fixture.spec, stopWatch: func() {}}
			_, err := upload.sendVector(t.Context(), &attempt)
			if err != nil || direct.hasAccepted != test.isBypassed {
				t.Errorf("%s: error is %v and isBypassed is %t, expected no error and %t", name, err, direct.hasAccepted, test.isBypassed)
			}
		})
	}
}

// failingTransport reads up to readByteCount bytes of an upload. It then responds with refusal, or fails if that is nil.
type failingTransport struct {
	readByteCount int64
	refusal       error
}

func (link *failingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	testutil.Must(io.Copy(io.Discard, io.LimitReader(request.Body, link.readByteCount)))
	if link.refusal == nil {
		return nil, io.ErrUnexpectedEOF
	}
	recorder := httptest.NewRecorder()
	transport.WriteError(recorder, request, link.refusal)
	return recorder.Result(), nil
}

func TestUploadWithALostResponseIsNotReportedAsMissed(t *testing.T) {
	refused, truncated := failingTransport{math.MaxInt64, apierror.New(apierror.Stale, "uploads have closed")}, failingTransport{readByteCount: 1}
	for name, test := range map[string]struct {
		firstRequest  failingTransport
		isUnconfirmed bool
	}{
		"refusal":        {refused, false},
		"truncated body": {truncated, false},
		"lost response":  {failingTransport{readByteCount: math.MaxInt64}, true},
	} {
		fixture := newFixture(t, 1)
		agent := fixture.newAgent("a")
		upload := testutil.Must(testutil.Must(fixture.joinAttempt(agent)).Seal(t.Context(), nil))
		link := test.firstRequest
		agent.toAggregators.vectors.Client = &http.Client{Transport: &link}
		agent.retryPolicy.MaxAttemptCount = 1
		if upload.Send(t.Context()) == nil {
			t.Fatalf("%s: the first Send succeeded", name)
		}
		link = refused
		err := upload.Send(t.Context())
		if apierror.GetReason(err) != apierror.Stale || errors.Is(err, ErrUploadUnconfirmed) != test.isUnconfirmed {
			t.Errorf("%s: error is %v, expected reason STALE and isUnconfirmed %t", name, err, test.isUnconfirmed)
		}
		var log strings.Builder
		LogAttemptFailure(slog.New(slog.NewTextHandler(&log, nil)), err)
		if strings.Contains(log.String(), "missed an attempt") == test.isUnconfirmed {
			t.Errorf("%s: log is %q, expected a miss only if isUnconfirmed is false", name, log.String())
		}
	}
}
