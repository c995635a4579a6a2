package transport

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestDialerVerifiesTheServer(t *testing.T) {
	server := startTestServer(t)
	dialer := server.newDialer(t, "operator/admin", nil)
	foreignDialer := NewDialer(identitytest.IssueIdentity(t, identitytest.NewDeployment(t, identity.DeploymentOptions{}), "operator/admin"),
		nil)
	for _, testCase := range []struct {
		dialer        *Dialer
		expected      Peer
		expectedError string
	}{
		{dialer, ExpectLedgerNode(1), ""},
		{dialer, ExpectLedgerNode(2), `server is ledger/1, expected name "2"`},
		{dialer, Peer{Role: identity.RoleTrustee}, "server is ledger/1, expected role trustee"},
		{dialer, Peer{}, "expected role"},
		{foreignDialer, ledgerPeer, "expected this deployment's prefix"},
	} {
		for _, client := range newClientsByProtocol(testCase.dialer, testCase.expected) {
			_, err := server.postBody(client, "/public/", nil)
			checkError(t, err, testCase.expectedError)
		}
	}
	_, err := dialer.NewVectorClient(ledgerPeer).Get("http://" + server.GetAddress()) //nolint:bodyclose // There is no response.
	checkError(t, err, `URL scheme is "http", expected https`)
}

func TestEveryConnectionUsesTheProxy(t *testing.T) {
	server := startTestServer(t)
	proxy := startTestProxy(t, server.GetAddress())
	dialer := server.newDialer(t, "ledger/2", proxy.url)
	for _, client := range newClientsByProtocol(dialer, ledgerPeer) {
		_, err := server.postBody(client, "/public/", nil)
		checkError(t, err, "")
	}
	conn, err := dialer.DialTLS(t.Context(), server.GetAddress(), ExpectLedgerNode(1))
	checkError(t, err, "")
	defer conn.Close()
	fmt.Fprint(conn, "GET /public/ HTTP/1.1\r\nHost: ledger\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	checkError(t, err, "")
	defer response.Body.Close()
	checkError(t, ReadError(response), "")
	if tunnelCount := proxy.tunnelCount.Load(); tunnelCount != 3 {
		t.Errorf("tunnel count is %d, expected 3", tunnelCount)
	}

	wrongPasswordURL := &url.URL{Scheme: "http", User: url.UserPassword("user", "wrong"), Host: proxy.url.Host}
	_, err = server.newDialer(t, "ledger/2", wrongPasswordURL).DialTLS(t.Context(), server.GetAddress(), ledgerPeer)
	checkError(t, err, "user:xxxxx@"+proxy.url.Host+": CONNECT status is 407")
}

func TestControlClientDetectsASilentPeerAndReconnects(t *testing.T) {
	t.Parallel()
	const callCount = 50
	server := startTestServer(t)
	server.mux.HandleFunc("/public/slow", func(http.ResponseWriter, *http.Request) { time.Sleep(defaultFailureTimeout * 3 / 2) })
	proxy := startTestProxy(t, server.GetAddress())
	client := server.newDialer(t, "aggregator/a", proxy.url).NewControlClient(ledgerPeer)
	for _, phase := range []struct {
		name, path     string
		isDropping     bool
		maxTunnelCount int64
	}{
		{"slow handler", "/public/slow", false, 1},
		{"silent connection", "/public/", true, 1},
		// A call that starts after a dial has failed makes a new one, so the bound is not 1.
		{"silent handshake", "/public/", true, 3},
		{"healed", "/public/", false, 1},
	} {
		proxy.tunnelCount.Store(0)
		proxy.isDropping.Store(phase.isDropping)
		var group sync.WaitGroup
		for range callCount {
			group.Go(func() {
				if _, err := server.postBody(client, phase.path, nil); (err != nil) != phase.isDropping ||
					(err != nil && connect.CodeOf(err) != connect.CodeUnavailable) {
					t.Errorf("%s: error is %v", phase.name, err)
				}
			})
		}
		group.Wait()
		if tunnelCount := proxy.tunnelCount.Load(); tunnelCount > phase.maxTunnelCount {
			t.Errorf("%s: %d calls made %d connections, expected at most %d", phase.name, callCount, tunnelCount, phase.maxTunnelCount)
		}
	}
}

func TestTruncatedResponseIsRetryable(t *testing.T) {
	server := startTestServer(t)
	server.mux.HandleFunc("/public/truncated", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(make([]byte, 1<<20))
		panic(http.ErrAbortHandler)
	})
	for protocol, client := range newClientsByProtocol(server.newDialer(t, "operator/admin", nil), ledgerPeer) {
		if _, err := server.postBody(client, "/public/truncated", nil); !apierror.IsRetryable(err) {
			t.Errorf("%s: error is %v, expected a retryable one", protocol, err)
		}
	}
}

func TestReadErrorDecodesWriteError(t *testing.T) {
	sent := connect.NewError(connect.CodeAborted, errors.New("attempt is stale"))
	sentDetail, err := connect.NewErrorDetail(wrapperspb.String("reason"))
	checkError(t, err, "")
	sent.AddDetail(sentDetail)
	recorder := httptest.NewRecorder()
	WriteError(recorder, httptest.NewRequest(http.MethodPut, "/", nil), sent)
	received, _ := errors.AsType[*connect.Error](ReadError(recorder.Result()))
	if received.Error() != sent.Error() || len(received.Details()) != 1 {
		t.Fatalf("error is %v with details %v, expected %v with one", received, received.Details(), sent)
	}
	if detail, err := received.Details()[0].Value(); !proto.Equal(detail, wrapperspb.String("reason")) {
		t.Errorf("detail is %v, %v; expected the one sent", detail, err)
	}
}

func FuzzReadError(f *testing.F) {
	f.Add([]byte(`{"code": "not_found", "message": "no such study", "details": [{"type": "a.B", "value": "CgE"}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		err := ReadError(&http.Response{StatusCode: http.StatusNotFound, Body: io.NopCloser(bytes.NewReader(body))})
		if !connect.IsWireError(err) {
			t.Errorf("error for body %q is %v, expected a wire error", body, err)
		}
	})
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	checkError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage), "")
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkUpload sends one 100k-parameter vector. Its CPU time covers both ends.
func BenchmarkUpload(b *testing.B) {
	server, vector := startTestServer(b), make([]byte, 400_000)
	for protocol, client := range newClientsByProtocol(server.newDialer(b, "client/hospital-0/agent", nil), ledgerPeer) {
		b.Run(protocol, func(b *testing.B) {
			startCPUTime := getCPUTime(b)
			for b.Loop() {
				_, err := server.postBody(client, "/uploads/1", bytes.NewReader(vector))
				checkError(b, err, "")
			}
			b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

// BenchmarkConnect creates a client and leaves its connection open. Its memory covers both ends.
func BenchmarkConnect(b *testing.B) {
	getMemoryBytes := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse)
	}
	for _, protocol := range []string{"HTTP/1.1", "HTTP/2.0"} {
		b.Run(protocol, func(b *testing.B) {
			server := startTestServer(b)
			dialer := server.newDialer(b, "client/hospital-0/agent", nil)
			startBytes := getMemoryBytes()
			for b.Loop() {
				_, err := server.postBody(newClientsByProtocol(dialer, ledgerPeer)[protocol], "/uploads/1", nil)
				checkError(b, err, "")
			}
			b.ReportMetric((getMemoryBytes()-startBytes)/float64(b.N), "retained-B/op")
		})
	}
}

// BenchmarkCall makes a call of a join's size. Its CPU time covers both ends.
func BenchmarkCall(b *testing.B) {
	server := startTestServer(b)
	const procedure = "/public/call"
	server.mux.Handle(
		procedure,
		connect.NewUnaryHandlerSimple(procedure, func(_ context.Context, request *wrapperspb.BytesValue) (*wrapperspb.BytesValue, error) {
			return wrapperspb.Bytes(request.Value[:1500]), nil
		}, NewHandlerOptions()),
	)
	both := server.newDialer(b, "operator/admin", nil).NewControlClient(ledgerPeer).Transport.(roundTripper).pooledTransport.(controlTransport)
	for protocol, pool := range map[string]pooledTransport{"HTTP/2.0": both.large, "callmux": both.small} {
		b.Run(protocol, func(b *testing.B) {
			client := connect.NewClient[wrapperspb.BytesValue, wrapperspb.BytesValue](newHTTPClient(pool),
				FormatURL(server.GetAddress())+procedure, NewClientOptions())
			request, startCPUTime := wrapperspb.Bytes(make([]byte, 4000)), getCPUTime(b)
			for b.Loop() {
				_, err := client.CallUnary(b.Context(), connect.NewRequest(request))
				checkError(b, err, "")
			}
			b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}
