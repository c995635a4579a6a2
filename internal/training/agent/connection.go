package agent

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// connections are an agent's own HTTP clients for the servers of one role.
type connections struct{ control, vectors *connection }

func newConnections(peer transport.Peer, options Options) connections {
	return connections{
		newConnection(options.Dialer.NewControlClient(peer), options),
		newConnection(options.Dialer.NewVectorClient(peer), options),
	}
}

func (connections connections) closeIdle() {
	connections.control.closeIdle()
	connections.vectors.closeIdle()
}

// server is the aggregator or relay that one call goes to.
type server struct {
	connections
	address string
	isRelay bool
}

// connection is an HTTP client for any server of one role.
type connection struct {
	*http.Client
	closeIdle func()
	// smallUploadLocks maps an address to a channel of capacity 1, which is full during a small upload.
	smallUploadLocks sync.Map
}

func newConnection(client *http.Client, options Options) *connection {
	wrapped := *client
	if options.WrapTransport != nil {
		wrapped.Transport = options.WrapTransport(client.Transport)
	}
	return &connection{Client: &wrapped, closeIdle: client.CloseIdleConnections}
}

const (
	// An upload of up to maxSmallUploadBytes costs less than the handshake of another connection.
	maxSmallUploadBytes = 64 << 10
	uploadLockTimeout   = 500 * time.Millisecond
)

// acquireSmallUploadLock serializes the small uploads to address, so that overlapping studies share one
// connection. So that a stalled upload costs no other study its round, the wait ends after uploadLockTimeout,
// or after a tenth of the time until uploadDeadline.
func (connection *connection) acquireSmallUploadLock(
	ctx context.Context, address string, uploadDeadline time.Time,
) (releaseLock func()) {
	stored, _ := connection.smallUploadLocks.LoadOrStore(address, make(chan struct{}, 1))
	lock, timeout := stored.(chan struct{}), min(uploadLockTimeout, time.Until(uploadDeadline)/10)
	select {
	case lock <- struct{}{}:
		return func() { <-lock }
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return func() {}
}

// services maps an address to a pomonav1connect.AggregatorServiceClient that sends each call on the
// connection in its context. All agents share it, because each of its methods has a sync.Pool, and
// every pool takes one global mutex after every garbage collection.
var services sync.Map

type connectionKey struct{}

type contextSender struct{}

func (contextSender) Do(request *http.Request) (*http.Response, error) {
	return transport.DirectClient{Client: request.Context().Value(connectionKey{}).(*connection).Client}.Do(request)
}

// bindService returns the service at address, and the context with which its calls use connection.
func (connection *connection) bindService(ctx context.Context, address string) (context.Context, pomonav1connect.AggregatorServiceClient) {
	service, found := services.Load(address)
	if !found {
		service, _ = services.LoadOrStore(address,
			pomonav1connect.NewAggregatorServiceClient(contextSender{}, transport.FormatURL(address), transport.NewClientOptions()))
	}
	return context.WithValue(ctx, connectionKey{}, connection), service.(pomonav1connect.AggregatorServiceClient)
}

// relayServices is services for pomonav1connect.RelayServiceClient.
var relayServices sync.Map

// bindRelayService is bindService for a relay's own service.
func (connection *connection) bindRelayService(
	ctx context.Context, address string,
) (context.Context, pomonav1connect.RelayServiceClient) {
	service, found := relayServices.Load(address)
	if !found {
		url, options := transport.FormatURL(address), transport.NewClientOptions()
		service, _ = relayServices.LoadOrStore(address, pomonav1connect.NewRelayServiceClient(contextSender{}, url, options))
	}
	return context.WithValue(ctx, connectionKey{}, connection), service.(pomonav1connect.RelayServiceClient)
}
