package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/callmux"
	"github.com/pomona-consortium/pomona/internal/net/shedding"
	"github.com/pomona-consortium/pomona/internal/ops/loglimit"
)

const (
	// handshakeTimeout also bounds the reading of an HTTP/1.1 request's header.
	handshakeTimeout = 20 * time.Second
	// requestTimeout bounds reading a request's body, and separately handling it and writing the
	// response. A streaming handler can extend both with http.ResponseController.
	requestTimeout = 10 * time.Minute
	// serverIdleTimeout exceeds clientIdleTimeout, so a client never reuses a connection that the
	// server is closing.
	serverIdleTimeout      = clientIdleTimeout + time.Minute
	serverPingTimeout      = 30 * time.Second
	defaultShutdownTimeout = 2 * time.Second

	maxHeaderBytes       = 32 << 10
	maxConcurrentStreams = 16 << 10

	// A 16 MiB window fills 3 Gbit/s at a 40 ms round trip. Buffers grow only with unread data.
	streamWindowBytes     = 16 << 20
	connectionWindowBytes = 64 << 20
	// maxFrameBytes bounds each connection's read buffer and the delay of a ping behind one frame.
	maxFrameBytes = 128 << 10
)

// ServerOptions configure a Server. Identity, Handler and Permissions are required.
type ServerOptions struct {
	Identity *identity.Identity
	// Handler receives only authorized requests. GetPrincipal gives their sender.
	Handler     http.Handler
	Permissions Permissions
	// Hospital, if set, denies every request of a principal that does not belong to it.
	Hospital string
	// MaxBodyBytes bounds a request's body. The default is MaxMessageBytes plus framing.
	MaxBodyBytes int64
	// MaxConnectionCount bounds the open connections, and must be at least 4. The default follows from the process's
	// limits on descriptors and memory.
	MaxConnectionCount int
	// MaxCallBytes bounds the memory of the calls in progress. Zero leaves that to Handler.
	MaxCallBytes int64
	// Refusals, if set, counts the requests that exceed either bound.
	Refusals *shedding.Log
	// ShutdownTimeout is how long requests in progress may take once Serve's context has ended.
	// The default is 2 s.
	ShutdownTimeout time.Duration
	// Logger receives failed handshakes and handler panics, at a limited rate. The default is slog.Default().
	Logger *slog.Logger
}

// Server serves callmux, HTTP/2 and HTTP/1.1 on one port to authenticated, authorized peers.
type Server struct {
	listener        net.Listener
	httpServer      *http.Server
	shutdownTimeout time.Duration
}

// Listen binds the TCP address. The caller must then call Serve or Close.
func Listen(address string, options ServerOptions) (*Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	logger := slog.New(loglimit.NewHandler(cmp.Or(options.Logger, slog.Default()).Handler()))
	maxBodyBytes := cmp.Or(options.MaxBodyBytes, MaxMessageBytes+1024)
	handler := newAuthorizer(options.Permissions, options.Hospital, maxBodyBytes, requireConfirmedManifest(options.Identity, options.Handler))
	server := &Server{
		listener:        tlsListener{listener, options.Identity, newLoadLimiter(options, logger)},
		shutdownTimeout: cmp.Or(options.ShutdownTimeout, defaultShutdownTimeout),
		httpServer: &http.Server{
			Handler:           heartbeatHandler{handler},
			ReadHeaderTimeout: handshakeTimeout,
			ReadTimeout:       requestTimeout,
			WriteTimeout:      requestTimeout,
			IdleTimeout:       serverIdleTimeout,
			MaxHeaderBytes:    maxHeaderBytes,
			ErrorLog:          slog.NewLogLogger(httpErrorHandler{logger.Handler()}, slog.LevelWarn),
			ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
				return context.WithValue(ctx, peerConnKey{}, conn.(*tls.Conn).NetConn())
			},
			DisableGeneralOptionsHandler: true,
			HTTP2: &http.HTTP2Config{
				MaxConcurrentStreams:          maxConcurrentStreams,
				MaxReadFrameSize:              maxFrameBytes,
				MaxReceiveBufferPerStream:     streamWindowBytes,
				MaxReceiveBufferPerConnection: connectionWindowBytes,
				SendPingTimeout:               serverPingTimeout,
				PingTimeout:                   serverPingTimeout,
				WriteByteTimeout:              serverPingTimeout,
			},
		},
	}
	server.addCallmux(logger)
	return server, nil
}

// requireConfirmedManifest refuses every call while the manifest may be an earlier one, which lacks a revocation.
func requireConfirmedManifest(local *identity.Identity, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if local.IsAwaitingConfirmation() {
			WriteError(writer, request, apierror.New(apierror.Unavailable,
				"the %s cannot reach the ledger, which must confirm its manifest after a start", local.GetPrincipal().Role))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func (server *Server) addCallmux(logger *slog.Logger) {
	draining, startDraining := context.WithCancel(context.Background())
	calls := &callmux.Server{Draining: draining, IdleTimeout: serverIdleTimeout, WriteTimeout: serverPingTimeout, Logger: logger}
	httpServer := server.httpServer
	httpServer.RegisterOnShutdown(startDraining)
	// With TLSNextProto set, HTTP/2 is off unless it is named.
	httpServer.Protocols = new(http.Protocols)
	httpServer.Protocols.SetHTTP1(true)
	httpServer.Protocols.SetHTTP2(true)
	httpServer.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		callmux.Protocol: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			calls.ServeConn(httpServer.ConnContext(context.Background(), conn), conn, httpServer.Handler)
		},
	}
}

// GetAddress returns the bound host:port.
func (server *Server) GetAddress() string { return server.listener.Addr().String() }

// Serve handles requests until ctx ends. It then stops accepting, waits up to ShutdownTimeout for
// requests in progress, closes all connections except hijacked ones, and returns nil.
func (server *Server) Serve(ctx context.Context) error {
	serveResult := make(chan error, 1)
	go func() { serveResult <- server.httpServer.Serve(server.listener) }()
	select {
	case err := <-serveResult:
		server.Close()
		if errors.Is(err, http.ErrServerClosed) {
			return nil
		}
		return fmt.Errorf("serve %s: %w", server.GetAddress(), err)
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), server.shutdownTimeout)
	defer cancel()
	// Shutdown fails when requests outlast the timeout, and Close then cancels them.
	_ = server.httpServer.Shutdown(shutdownCtx)
	server.Close()
	<-serveResult
	return nil
}

// Close releases the port and closes all connections except hijacked ones, without waiting.
func (server *Server) Close() {
	// Either call fails only if the listener is already closed.
	_ = server.httpServer.Close()
	_ = server.listener.Close()
}

// tlsListener gives each connection its own TLS configuration, so that the handshake's result is
// stored with the connection and no request repeats the verification.
type tlsListener struct {
	net.Listener
	local   *identity.Identity
	limiter *loadLimiter
}

func (listener tlsListener) Accept() (net.Conn, error) {
	tcpConn, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := &peerConn{Conn: newRawSocket(tcpConn), entry: connEntry{limiter: listener.limiter}}
	listener.limiter.conns.addConn(conn)
	tlsConfig := newTLSConfig(
		listener.local,
		[]string{callmux.Protocol, protocolHTTP2, protocolHTTP1},
		func(state tls.ConnectionState) error {
			return conn.verifyPeer(listener.local.ManifestStore, state)
		},
	)
	tlsConfig.GetConfigForClient = conn.recordVersion
	conn.session = tls.Server(conn, tlsConfig)
	return conn.session, nil
}
