package generator

import (
	"context"
	"io"
	"net/http"
	"sync"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// failingTransport sends all but omittedBytes of a body, or of its copy from GetBody, and then fails.
type failingTransport struct {
	omittedBytes int64
	usesCopy     bool
}

func (transport failingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body := request.Body
	if transport.usesCopy {
		body = testutil.Must(request.GetBody())
	}
	testutil.Must(io.CopyN(io.Discard, body, request.ContentLength-transport.omittedBytes))
	return nil, io.ErrClosedPipe
}

func TestUploadIsUnansweredOnlyIfSentWhole(t *testing.T) {
	for _, next := range []failingTransport{{0, false}, {0, true}, {1, false}, {1, true}} {
		trace := &requestTrace{}
		ctx := context.WithValue(t.Context(), requestTraceKey{}, trace)
		header := &pomonav1.UploadHeader{Attempt: &pomonav1.AttemptID{}, Contributors: []*pomonav1.Contributor{{}}}
		request := testutil.Must(roundwire.NewUploadRequest(ctx, "aggregator.invalid:1", header, secagg.PackVector(make([]uint32, 100), secagg.WholeBitWidth)))
		if _, err := (&tracingTransport{&Generator{}, next}).RoundTrip(request); err == nil { //nolint:bodyclose // There is no response.
			t.Fatal("RoundTrip succeeded, expected the transport's error")
		}
		if expected := next.omittedBytes == 0; (trace.sentCopyCount > 0) != expected {
			t.Errorf("%+v: sentCopyCount > 0 is %t, expected %t", next, trace.sentCopyCount > 0, expected)
		}
	}
}

func TestKeptPlaintextCountsTowardsMemoryLimit(t *testing.T) {
	generator := &Generator{}
	current := newAttempt(&study{generator: generator}, history.AttemptID{})
	member := &participant{Client: history.Client{Upload: history.UploadUnacknowledged}, name: "client"}
	current.participants = []*participant{member}
	current.recordUpload(member, make([]uint32, 100))
	if byteCount := generator.unansweredBytes.Load(); byteCount != 400 {
		t.Errorf("unansweredBytes is %d while the plaintext is kept, expected 400", byteCount)
	}
	current.resolveSurvivors(map[string]bool{"client": true})
	if byteCount := generator.unansweredBytes.Load(); byteCount != 0 || !member.IsInSum {
		t.Errorf("unansweredBytes is %d and IsInSum is %t for a survivor, expected 0 and true", byteCount, member.IsInSum)
	}
}

func TestWaitingUploadHoldsNoPlaintextBuffer(t *testing.T) {
	newBuffer, takenCount := plaintextPool.New, 0
	plaintextPool = sync.Pool{New: func() any {
		takenCount++
		return newBuffer()
	}}
	defer func() { plaintextPool.New = newBuffer }()
	generator := &Generator{sealSemaphore: make(chan struct{}, 1), uploadSemaphore: make(chan struct{}, 1)}
	generator.Workload, generator.Faults = &workload.Workload{}, history.NewFaultLog(0)
	generator.unansweredBytes.Store(2 * unansweredBytesPerPermit)
	// The upload waits for memory until ctx ends.
	ctx, cancel := context.WithTimeout(t.Context(), unansweredPollInterval)
	defer cancel()
	trace := &requestTrace{round: &round{study: &study{generator: generator}}}
	(&pendingUpload{requestTrace: trace, member: &participant{}}).sendUpload(ctx)
	if takenCount != 0 {
		t.Errorf("an upload that only waited took %d buffers, expected none", takenCount)
	}
}
