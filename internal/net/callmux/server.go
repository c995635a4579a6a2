package callmux

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/ops/memory"
)

// A connection's calls in progress are bounded in number and in the size of their requests. A further
// call gets status 503.
const (
	maxCallCount = 16 << 10
	maxCallBytes = 64 << 20
)

// Server serves the connections of Transports.
type Server struct {
	// Draining ends when the server stops taking calls. Each connection then closes after its last one.
	Draining context.Context
	// IdleTimeout is how long a client may be silent, and WriteTimeout how long it may refuse a frame.
	IdleTimeout, WriteTimeout time.Duration
	// Logger receives protocol errors and handler panics.
	Logger *slog.Logger
}

type serverConn struct {
	server  *Server
	handler http.Handler
	writer  frameWriter

	mutex sync.Mutex // guards the fields below
	// cancelsByID has each call whose response has not been written, and callBytes their requests' size.
	cancelsByID map[uint64]context.CancelFunc
	callBytes   int
	isPongDue   bool
}

// ServeConn handles calls until the connection fails, and then closes it and cancels them. Each
// request's context derives from ctx.
func (server *Server) ServeConn(ctx context.Context, socket net.Conn, handler http.Handler) {
	defer socket.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn := &serverConn{
		server:      server,
		handler:     handler,
		writer:      frameWriter{conn: socket, timeout: server.WriteTimeout},
		cancelsByID: map[uint64]context.CancelFunc{},
	}
	defer context.AfterFunc(server.Draining, conn.closeIfDrained)()

	reader := frameReader{reader: socket}
	for {
		// This fails only on a closed connection, and so does the read.
		_ = socket.SetReadDeadline(time.Now().Add(server.IdleTimeout))
		received, err := reader.readFrame()
		if err != nil {
			return
		}
		if err := conn.handleFrame(ctx, received); err != nil {
			server.Logger.Warn("closing a connection that violated the protocol", "remote_address", socket.RemoteAddr(), "error", err)
			return
		}
	}
}

func (conn *serverConn) handleFrame(ctx context.Context, received frame) error {
	if received.kind == kindRequest {
		return conn.startCall(ctx, received)
	}
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	switch received.kind {
	case kindCancel:
		if cancel := conn.cancelsByID[received.callID]; cancel != nil {
			cancel()
		}
	case kindPing:
		if !conn.isPongDue {
			conn.isPongDue = true
			go conn.sendPong()
		}
	default:
		return fmt.Errorf("frame kind is %d, expected a client's", received.kind)
	}
	return nil
}

func (conn *serverConn) sendPong() {
	conn.writer.writeFrame(kindPong, 0)
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	conn.isPongDue = false
}

func (conn *serverConn) startCall(ctx context.Context, received frame) error {
	target, header, body, err := parseMessage(received.payload)
	if err != nil {
		return err
	}
	requestURL, err := url.ParseRequestURI(target)
	if err != nil {
		// The target is omitted, because it could contain a patient token.
		return fmt.Errorf("request target of %d bytes is not a valid path", len(target))
	}
	response := &responseWriter{writer: &conn.writer, callID: received.callID, header: http.Header{}}

	conn.mutex.Lock()
	isRepeated := conn.cancelsByID[received.callID] != nil
	isAccepted := !isRepeated && conn.server.Draining.Err() == nil && len(conn.cancelsByID) < maxCallCount &&
		conn.callBytes+len(received.payload) <= maxCallBytes
	if isAccepted {
		ctx, conn.cancelsByID[received.callID] = context.WithCancel(ctx)
		conn.callBytes += len(received.payload)
	}
	conn.mutex.Unlock()
	if isRepeated {
		return fmt.Errorf("call %d is already in progress", received.callID)
	}
	if !isAccepted {
		response.WriteHeader(http.StatusServiceUnavailable)
		response.finishResponse()
		return nil
	}
	request := http.Request{
		Method:        http.MethodPost,
		URL:           requestURL,
		RequestURI:    target,
		Proto:         Protocol,
		Header:        header,
		ContentLength: int64(len(body)),
		Body:          io.NopCloser(bytes.NewReader(body)),
	}
	go conn.runCall(response, request.WithContext(ctx), len(received.payload))
	return nil
}

func (conn *serverConn) runCall(response *responseWriter, request *http.Request, requestBytes int) {
	memory.GrowStack()
	defer func() {
		if value := recover(); value != nil {
			conn.server.Logger.Warn("handler panicked", "panic", value, "stack", string(debug.Stack()))
			response.statusCode, response.header, response.unsent = http.StatusServiceUnavailable, nil, nil
		}
		response.finishResponse()
		conn.mutex.Lock()
		conn.cancelsByID[response.callID]()
		delete(conn.cancelsByID, response.callID)
		conn.callBytes -= requestBytes
		conn.mutex.Unlock()
		conn.closeIfDrained()
	}()
	conn.handler.ServeHTTP(response, request)
}

func (conn *serverConn) closeIfDrained() {
	if conn.server.Draining.Err() == nil {
		return
	}
	conn.mutex.Lock()
	isDrained := len(conn.cancelsByID) == 0
	conn.mutex.Unlock()
	if isDrained {
		conn.writer.flushAndClose()
	}
}

// responseWriter keeps the end of a body for the response's last frame, and sends the rest as it is
// written. Other calls' frames pass between those parts.
type responseWriter struct {
	writer     *frameWriter
	callID     uint64
	statusCode int
	header     http.Header
	unsent     []byte
}

func (response *responseWriter) Header() http.Header { return response.header }

func (response *responseWriter) WriteHeader(statusCode int) {
	if response.statusCode == 0 {
		response.statusCode = statusCode
	}
}

func (response *responseWriter) Write(body []byte) (int, error) {
	response.WriteHeader(http.StatusOK)
	remaining := body
	for len(response.unsent)+len(remaining) > MaxRequestBytes {
		partLength := MaxRequestBytes - len(response.unsent)
		response.writer.writeFrame(kindResponsePart, response.callID, response.unsent, remaining[:partLength])
		response.unsent, remaining = response.unsent[:0], remaining[partLength:]
	}
	response.unsent = append(response.unsent, remaining...)
	return len(body), nil
}

func (response *responseWriter) finishResponse() {
	response.WriteHeader(http.StatusOK)
	var head [256]byte
	response.writer.writeFrame(kindResponse, response.callID,
		appendMessageHead(head[:0], strconv.Itoa(response.statusCode), response.header), response.unsent)
}
