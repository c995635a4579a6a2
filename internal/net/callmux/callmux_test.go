package callmux

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const testFailureTimeout = 3 * time.Second

// fixture connects a Transport to a Server through in-memory pipes.
type fixture struct {
	transport     *Transport
	startDraining context.CancelFunc
	dialCount     atomic.Int32
	// isSilent discards what the server writes.
	isSilent atomic.Bool
}

type silenceableConn struct {
	net.Conn
	isSilent *atomic.Bool
}

func (conn silenceableConn) Write(data []byte) (int, error) {
	if conn.isSilent.Load() {
		return len(data), nil
	}
	return conn.Conn.Write(data)
}

// runWithFixture runs test on a fake clock, and fails if a goroutine outlives the connections.
func runWithFixture(t *testing.T, handler http.HandlerFunc, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		draining, startDraining := context.WithCancel(t.Context())
		server := &Server{Draining: draining, IdleTimeout: time.Hour, WriteTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}
		fixture := &fixture{startDraining: startDraining}
		fixture.transport = &Transport{
			FailureTimeout:   testFailureTimeout,
			IdleTimeout:      time.Minute,
			MaxResponseBytes: 1 << 20,
			Dial: func(string) (net.Conn, error) {
				if fixture.isSilent.Load() {
					return nil, errors.New("a silent server completes no handshake")
				}
				fixture.dialCount.Add(1)
				clientSide, serverSide := net.Pipe()
				go server.ServeConn(t.Context(), silenceableConn{serverSide, &fixture.isSilent}, handler)
				return clientSide, nil
			},
		}
		defer fixture.transport.CloseIdleConnections()
		test(t, fixture)
	})
}

func (fixture *fixture) sendCall(ctx context.Context, path string, body []byte) (*http.Response, []byte, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://server"+path, bytes.NewReader(body))
	request.Header["Sent"] = []string{"first", "second"}
	response, err := fixture.transport.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	return response, received, err
}

func (fixture *fixture) getStatus(ctx context.Context, path string) (int, error) {
	response, _, err := fixture.sendCall(ctx, path, nil) //nolint:bodyclose // sendCall closes it.
	if err != nil {
		return 0, err
	}
	return response.StatusCode, nil
}

// serveByPath sleeps or panics if the path says so.
func serveByPath(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/slow":
		select {
		case <-time.After(10 * testFailureTimeout):
		case <-request.Context().Done():
		}
	case "/panic":
		panic("test")
	case "/large":
		_, _ = writer.Write(make([]byte, 1<<20+1))
	}
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	repeatBody := func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		repeatCount, _ := strconv.Atoi(request.URL.Query().Get("count"))
		writer.Header()["Received"] = request.Header["Sent"]
		writer.WriteHeader(http.StatusAccepted)
		_, _ = writer.Write(body)
		_, _ = writer.Write(bytes.Repeat(body, repeatCount-1))
	}
	runWithFixture(t, repeatBody, func(t *testing.T, fixture *fixture) {
		var calls sync.WaitGroup
		for _, length := range []int{0, 1, 4000, MaxRequestBytes/2 + 1, MaxRequestBytes - 1, MaxRequestBytes} {
			for repeatCount := 1; repeatCount <= 5; repeatCount++ {
				calls.Go(func() {
					body := make([]byte, length)
					rand.Read(body)
					response, received, err := fixture.sendCall( //nolint:bodyclose // sendCall closes it.
						t.Context(),
						"/?count="+strconv.Itoa(repeatCount),
						body,
					)
					if err != nil || !bytes.Equal(received, bytes.Repeat(body, repeatCount)) ||
						response.StatusCode != http.StatusAccepted ||
						strings.Join(response.Header["Received"], ",") != "first,second" {
						t.Errorf("length %d, count %d: %d bytes in response %v with error %v, expected the repeated body",
							length, repeatCount, len(received), response, err)
					}
				})
			}
		}
		calls.Wait()
		if dialCount := fixture.dialCount.Load(); dialCount != 1 {
			t.Errorf("dialCount is %d, expected 1", dialCount)
		}
	})
}

func TestSilentServerFailsCallsAndSlowHandlerDoesNot(t *testing.T) {
	runWithFixture(t, serveByPath, func(t *testing.T, fixture *fixture) {
		if _, err := fixture.getStatus(t.Context(), "/slow"); err != nil {
			t.Fatalf("slow handler: %v", err)
		}
		time.Sleep(10 * time.Second)
		fixture.isSilent.Store(true)
		// The silence counts from the first call, although that gives up before the timeout.
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), testFailureTimeout/10)
		defer cancel()
		if _, err := fixture.getStatus(ctx, "/"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error is %v, expected the caller's deadline", err)
		}
		time.Sleep(testFailureTimeout / 2)
		if _, err := fixture.getStatus(t.Context(), "/"); err == nil || time.Since(startTime) != testFailureTimeout {
			t.Errorf("error is %v after %s, expected one after %s", err, time.Since(startTime), testFailureTimeout)
		}
		fixture.isSilent.Store(false)
		if _, err := fixture.getStatus(t.Context(), "/"); err != nil || fixture.dialCount.Load() != 2 {
			t.Errorf("error is %v after %d dials, expected none after 2", err, fixture.dialCount.Load())
		}
		time.Sleep(2 * fixture.transport.IdleTimeout)
		if _, err := fixture.getStatus(t.Context(), "/"); err != nil || fixture.dialCount.Load() != 3 {
			t.Errorf("error is %v after %d dials, expected the idle connection to be replaced", err, fixture.dialCount.Load())
		}
	})
}

func TestCancellationReachesTheHandler(t *testing.T) {
	var isCanceled atomic.Bool
	runWithFixture(t, func(_ http.ResponseWriter, request *http.Request) {
		<-request.Context().Done()
		isCanceled.Store(true)
	}, func(t *testing.T, fixture *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := fixture.getStatus(ctx, "/")
		if synctest.Wait(); !errors.Is(err, context.DeadlineExceeded) || !isCanceled.Load() {
			t.Errorf("error is %v and isCanceled is %v, expected the deadline and true", err, isCanceled.Load())
		}
	})
}

func TestDrainingServerFinishesCallsAndRefusesNewOnes(t *testing.T) {
	runWithFixture(t, serveByPath, func(t *testing.T, fixture *fixture) {
		var calls sync.WaitGroup
		defer calls.Wait()
		calls.Go(func() {
			if status, err := fixture.getStatus(t.Context(), "/slow"); status != http.StatusOK {
				t.Errorf("call in progress has status %d and error %v, expected 200", status, err)
			}
		})
		synctest.Wait()
		fixture.startDraining()
		if status, err := fixture.getStatus(t.Context(), "/"); status != http.StatusServiceUnavailable {
			t.Errorf("new call has status %d and error %v, expected 503", status, err)
		}
	})
}

func TestLimitsAndPanicsFailOnlyWhatTheyMust(t *testing.T) {
	runWithFixture(t, serveByPath, func(t *testing.T, fixture *fixture) {
		if status, err := fixture.getStatus(t.Context(), "/panic"); status != http.StatusServiceUnavailable {
			t.Errorf("panic gave status %d and error %v, expected 503", status, err)
		}
		body := make([]byte, MaxRequestBytes+1)
		if _, _, err := fixture.sendCall(t.Context(), "/", body); err == nil { //nolint:bodyclose // sendCall closes it.
			t.Errorf("request of %d bytes was sent, expected an error", len(body))
		}
		var calls sync.WaitGroup
		for range maxCallBytes / MaxRequestBytes {
			calls.Go(func() { _, _, _ = fixture.sendCall(t.Context(), "/slow", body[1:]) }) //nolint:bodyclose // sendCall closes it.
			synctest.Wait()
		}
		if response, _, err := fixture.sendCall( //nolint:bodyclose // sendCall closes it.
			t.Context(),
			"/",
			body[1:],
		); err != nil ||
			response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("call past maxCallBytes has response %v and error %v, expected 503", response, err)
		}
		calls.Wait()
		if _, err := fixture.getStatus(t.Context(), "/large"); err == nil || fixture.dialCount.Load() != 1 {
			t.Errorf("error is %v after %d dials, expected one for MaxResponseBytes on the first connection", err, fixture.dialCount.Load())
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	message := append(appendMessageHead(nil, "/path", http.Header{"Name": {"first", "second"}}), "body"...)
	f.Add(append([]byte{byte(len(message)), 0, 0, 0, byte(kindRequest), 1, 0, 0, 0, 0, 0, 0, 0}, message...))
	f.Add(bytes.Repeat([]byte{0xff}, 20))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		received, err := (&frameReader{reader: bytes.NewReader(encoded)}).readFrame()
		if err != nil {
			return
		}
		firstLine, header, body, err := parseMessage(received.payload)
		if err != nil {
			return
		}
		secondLine, secondHeader, secondBody, err := parseMessage(append(appendMessageHead(nil, firstLine, header), body...))
		if err != nil || secondLine != firstLine || !reflect.DeepEqual(secondHeader, header) || !bytes.Equal(secondBody, body) {
			t.Errorf("message %q, %v, %q became %q, %v, %q with error %v",
				firstLine, header, body, secondLine, secondHeader, secondBody, err)
		}
	})
}

func TestDrainedConnectionWritesTheResponseThatWasLeftToAnotherWriter(t *testing.T) {
	draining, startDraining := context.WithCancel(t.Context())
	startDraining()
	clientSide, serverSide := net.Pipe()
	defer clientSide.Close()
	conn := &serverConn{
		server:      &Server{Draining: draining},
		handler:     http.HandlerFunc(serveByPath),
		writer:      frameWriter{conn: serverSide, timeout: time.Hour},
		cancelsByID: map[uint64]context.CancelFunc{1: func() {}},
	}
	// A pong's goroutine is about to lock the writer, and does not run before the call ends.
	conn.writer.waiterCount.Add(1)
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://server/", nil)
	go conn.runCall(&responseWriter{writer: &conn.writer, callID: 1}, request, 0)
	reader := frameReader{reader: clientSide}
	if received, err := reader.readFrame(); err != nil || received.kind != kindResponse {
		t.Errorf("frame has kind %d and error %v, expected the response", received.kind, err)
	}
	if _, err := reader.readFrame(); !errors.Is(err, io.EOF) {
		t.Errorf("error after the response is %v, expected EOF", err)
	}
}
