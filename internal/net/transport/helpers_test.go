package transport

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
)

const testMaxBodyBytes = 8 << 20

var ledgerPeer = Peer{Role: identity.RoleLedger}

// testServer is ledger node 1. Unless a test adds a route, it reads the body and answers with the
// protocol and the caller.
type testServer struct {
	*Server
	deployment   *identity.Deployment
	mux          *http.ServeMux
	requestCount atomic.Int64
	// shutDown ends Serve's context and returns Serve's result.
	shutDown func() error
}

func startTestServer(t testing.TB) *testServer {
	server := &testServer{deployment: identitytest.NewDeployment(t, identity.DeploymentOptions{}), mux: http.NewServeMux()}
	server.mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		server.requestCount.Add(1)
		if _, err := io.Copy(io.Discard, request.Body); err != nil {
			WriteError(writer, request, connect.NewError(connect.CodeInvalidArgument, err))
			return
		}
		fmt.Fprint(writer, request.Proto, " ", GetPrincipal(request.Context()))
	})
	var err error
	server.Server, err = Listen("127.0.0.1:0", ServerOptions{
		Identity: identitytest.IssueIdentity(t, server.deployment, "ledger/1"),
		Handler:  server.mux,
		Permissions: Permissions{
			"/public/":           identity.ListRoles(),
			"/public/admin":      {identity.RoleOperator},
			"POST /uploads/{id}": {identity.RoleClient, identity.RoleRelay},
		},
		MaxBodyBytes: testMaxBodyBytes,
		Logger:       slog.New(slog.DiscardHandler),
	})
	checkError(t, err, "")
	ctx, cancel := context.WithCancel(context.Background())
	serveResult := make(chan error, 1)
	go func() { serveResult <- server.Serve(ctx) }()
	server.shutDown = sync.OnceValue(func() error {
		cancel()
		return <-serveResult
	})
	t.Cleanup(func() {
		server.Close()
		checkError(t, server.shutDown(), "")
	})
	return server
}

func (server *testServer) newDialer(t testing.TB, principal string, proxyURL *url.URL) *Dialer {
	return NewDialer(identitytest.IssueIdentity(t, server.deployment, principal), proxyURL)
}

// postBody returns the body of a successful response.
func (server *testServer) postBody(client *http.Client, path string, body io.Reader) (string, error) {
	response, err := client.Post(FormatURL(server.GetAddress())+path, "application/octet-stream", body)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if err := ReadError(response); err != nil {
		return "", err
	}
	text, err := io.ReadAll(response.Body)
	return string(text), err
}

func newClientsByProtocol(dialer *Dialer, expected Peer) map[string]*http.Client {
	return map[string]*http.Client{"HTTP/2.0": dialer.NewControlClient(expected), "HTTP/1.1": dialer.NewVectorClient(expected)}
}

// checkError fails the test unless err contains expectedText, or is nil if expectedText is empty.
func checkError(t testing.TB, err error, expectedText string) {
	t.Helper()
	if (err == nil) != (expectedText == "") || (err != nil && !strings.Contains(err.Error(), expectedText)) {
		t.Fatalf("error is %v, expected %q", err, expectedText)
	}
}

// testProxy tunnels to one server, for the user "user" with the password "secret".
type testProxy struct {
	url         *url.URL
	tunnelCount atomic.Int64
	// While isDropping is set, tunnels stay open and deliver nothing.
	isDropping atomic.Bool
}

func startTestProxy(t testing.TB, targetAddress string) *testProxy {
	proxy := &testProxy{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodConnect || request.Host != targetAddress ||
			request.Header.Get("Proxy-Authorization") != "Basic dXNlcjpzZWNyZXQ=" {
			writer.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		proxy.tunnelCount.Add(1)
		target, err := net.Dial("tcp", targetAddress)
		if err != nil {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		source, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			t.Errorf("hijack: %v", err)
			return
		}
		fmt.Fprint(source, "HTTP/1.1 200 OK\r\n\r\n")
		go proxy.forwardBytes(source, target)
		proxy.forwardBytes(target, source)
	}))
	t.Cleanup(server.Close)
	proxy.url = &url.URL{Scheme: "http", User: url.UserPassword("user", "secret"), Host: server.Listener.Addr().String()}
	return proxy
}

func (proxy *testProxy) forwardBytes(destination, source net.Conn) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	for {
		byteCount, err := source.Read(buffer)
		if err == nil && !proxy.isDropping.Load() {
			_, err = destination.Write(buffer[:byteCount])
		}
		if err != nil {
			return
		}
	}
}
