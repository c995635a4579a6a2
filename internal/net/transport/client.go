package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/callmux"
)

const (
	defaultFailureTimeout = 2250 * time.Millisecond
	// agentFailureTimeout is longer because a server answers the pings of thousands of agents, whose
	// handshakes also queue behind each other when a round starts.
	agentFailureTimeout = 9 * time.Second

	clientIdleTimeout = 5 * time.Minute
	// operatorIdleTimeout is for the control connections of ledger nodes and aggregators. These reach
	// most nodes once in a while, and would otherwise keep pinging them all.
	operatorIdleTimeout = 40 * time.Second
)

// ControlOption changes a default of NewControlClient.
type ControlOption func(*controlOptions)

type controlOptions struct{ failureTimeout time.Duration }

// WithFailureTimeout sets how long a peer may be silent before its calls fail. A pending call
// costs the server three pings in that time.
func WithFailureTimeout(timeout time.Duration) ControlOption {
	return func(options *controlOptions) { options.failureTimeout = timeout }
}

// NewControlClient returns a client for Connect calls to the expected peer, with one connection to
// each address for small calls and one for large ones.
// If the peer is paused or cut off, calls fail after about 2 s (9 s
// for RoleClient). A slow handler does not trigger that, because its process still answers pings,
// so calls need their own deadlines. Call CloseIdleConnections when done.
func (dialer *Dialer) NewControlClient(expected Peer, overrides ...ControlOption) *http.Client {
	options := controlOptions{defaultFailureTimeout}
	if dialer.local.GetPrincipal().Role == identity.RoleClient {
		options.failureTimeout = agentFailureTimeout
	}
	for _, override := range overrides {
		override(&options)
	}
	var failures dialFailures
	httpTransport := &http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return failures.dialUnlessFailed(ctx, address, func() (net.Conn, error) {
				return dialer.dialProtocol(ctx, address, expected, protocolHTTP2, options.failureTimeout)
			})
		},
		Protocols:              new(http.Protocols),
		DisableCompression:     true,
		IdleConnTimeout:        clientIdleTimeout,
		MaxResponseHeaderBytes: maxHeaderBytes,
	}
	httpTransport.Protocols.SetHTTP2(true)
	if role := dialer.local.GetPrincipal().Role; role == identity.RoleLedger || role == identity.RoleAggregator {
		httpTransport.IdleConnTimeout = operatorIdleTimeout
	}
	// Without this limit, each concurrent call would start its own handshake.
	httpTransport.MaxConnsPerHost = 1
	httpTransport.HTTP2 = &http.HTTP2Config{
		MaxReadFrameSize:              maxFrameBytes,
		MaxReceiveBufferPerStream:     streamWindowBytes,
		MaxReceiveBufferPerConnection: connectionWindowBytes,
		SendPingTimeout:               options.failureTimeout / 3,
		PingTimeout:                   options.failureTimeout * 2 / 3,
		// A blocked write would otherwise keep the ping from being sent.
		WriteByteTimeout: options.failureTimeout,
	}
	return newHTTPClient(controlTransport{httpTransport, &callmux.Transport{
		Dial: func(address string) (net.Conn, error) {
			return dialer.dialProtocol(context.Background(), address, expected, callmux.Protocol, options.failureTimeout)
		},
		CountReads:       func(conn net.Conn) uint64 { return conn.(*tls.Conn).NetConn().(*peerConn).readCount.Load() },
		FailureTimeout:   options.failureTimeout,
		IdleTimeout:      clientIdleTimeout,
		MaxResponseBytes: MaxMessageBytes + 1024,
	}})
}

// controlTransport sends small unary Connect calls over callmux, and all others over HTTP/2, whose
// flow control lets a server refuse a large request before it reads the body.
type controlTransport struct {
	large *http.Transport
	small *callmux.Transport
}

func (transport controlTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	hasKnownLength := request.ContentLength > 0 || request.ContentLength == 0 && (request.Body == nil || request.Body == http.NoBody)
	if request.Method == http.MethodPost && request.Header.Get("Content-Type") == "application/proto" && hasKnownLength &&
		request.ContentLength <= callmux.MaxRequestBytes {
		return transport.small.RoundTrip(request)
	}
	return transport.large.RoundTrip(request.WithContext(context.WithValue(request.Context(), requestStartKey{}, time.Now())))
}

func (transport controlTransport) CloseIdleConnections() {
	transport.large.CloseIdleConnections()
	transport.small.CloseIdleConnections()
}

// NewVectorClient returns an HTTP/1.1 client for large bodies, with one connection for each
// concurrent request, dialed one at a time. A request fails once its server has been silent for 4 s. A slow
// link or handler does not trigger that, so requests need their own deadlines. They must be idempotent, because
// one is sent again if the network has dropped its idle connection. The client has finished with a request's
// body by the time it returns. Call CloseIdleConnections when done.
func (dialer *Dialer) NewVectorClient(expected Peer) *http.Client {
	return newHTTPClient(&vectorTransport{dialer: dialer, expected: expected, surplusIdleTimeout: surplusIdleTimeout})
}

// pooledTransport is an http.RoundTripper that keeps connections open.
type pooledTransport interface {
	http.RoundTripper
	CloseIdleConnections()
}

func newHTTPClient(httpTransport pooledTransport) *http.Client {
	return &http.Client{
		Transport:     roundTripper{httpTransport},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// DirectClient is a connect.HTTPClient that calls Client's transport directly. http.Client.Do would
// copy each request's header for a redirect, which a Dialer's clients never follow.
type DirectClient struct{ Client *http.Client }

// Do sends request once.
func (direct DirectClient) Do(request *http.Request) (*http.Response, error) {
	response, err := direct.Client.Transport.RoundTrip(request)
	if err != nil {
		return nil, &url.Error{Op: request.Method, URL: request.URL.String(), Err: err}
	}
	return response, nil
}

// roundTripper refuses plain HTTP, and reports every network failure as CodeUnavailable. Connect
// alone would give a connection lost in the middle of a body one of several other codes.
type roundTripper struct{ pooledTransport }

func (tripper roundTripper) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme != "https" {
		closeRequestBody(request)
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("URL scheme is %q, expected https", request.URL.Scheme))
	}
	ctx := request.Context()
	response, err := tripper.pooledTransport.RoundTrip(request)
	if err != nil {
		return nil, classifyNetworkError(ctx, err)
	}
	response.Body = responseBody{response.Body, ctx}
	return response, nil
}

type responseBody struct {
	io.ReadCloser
	ctx context.Context
}

func (body responseBody) Read(buffer []byte) (int, error) {
	byteCount, err := body.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = classifyNetworkError(body.ctx, err)
	}
	return byteCount, err
}

func classifyNetworkError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return err
	}
	// The cause is not wrapped: a dial's internal timeout must not pass for the caller's deadline,
	// nor a closed connection's io.EOF for the end of a message.
	return connect.NewError(connect.CodeUnavailable, errors.New(err.Error()))
}

// dialFailures shares a failed dial with the calls that were waiting for it. http.Transport would
// give each waiting call its own dial in turn, so the nth would fail only after n timeouts.
type dialFailures struct {
	mutex     sync.Mutex // guards byAddress
	byAddress map[string]dialFailure
}

type requestStartKey struct{}

type dialFailure struct {
	endTime time.Time
	err     error
}

func (failures *dialFailures) dialUnlessFailed(ctx context.Context, address string, dial func() (net.Conn, error)) (net.Conn, error) {
	requestStart, _ := ctx.Value(requestStartKey{}).(time.Time)
	failures.mutex.Lock()
	previous := failures.byAddress[address]
	failures.mutex.Unlock()
	if previous.endTime.After(requestStart) {
		return nil, previous.err
	}

	conn, err := dial()
	failures.mutex.Lock()
	defer failures.mutex.Unlock()
	if err == nil {
		delete(failures.byAddress, address)
		return conn, nil
	}
	if failures.byAddress == nil {
		failures.byAddress = map[string]dialFailure{}
	}
	failures.byAddress[address] = dialFailure{time.Now(), err}
	return nil, err
}
