package callmux

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/liveness"
)

// maxTrustedSilence is how long after its last frame a connection is used without a probe.
const maxTrustedSilence = time.Second

var errIdle = errors.New("connection was idle")

// Transport is an http.RoundTripper with one connection for each address. Set its exported fields
// before the first call.
type Transport struct {
	// Dial must bound its own duration. The calls that arrive meanwhile share its result.
	Dial func(address string) (net.Conn, error)
	// CountReads is optional. It returns a number that changes whenever bytes arrive on a connection from Dial,
	// so that a frame that arrives slowly does not count as silence.
	CountReads func(net.Conn) uint64
	// FailureTimeout is how long a server may be silent while a call awaits it. It is pinged after a
	// third of that. A connection without calls sends no pings, and is closed after IdleTimeout. If the
	// network drops it meanwhile, its next calls fail after a [liveness.ProbeDelay], and it is replaced.
	FailureTimeout, IdleTimeout time.Duration
	MaxResponseBytes            int

	mutex          sync.Mutex // guards connsByAddress
	connsByAddress map[string]*clientConn
}

// clientConn multiplexes the calls to one address. Callers write their own frames, and one goroutine, runConnection,
// dials and then reads every response. A call's done channel is closed under mutex as the call leaves callsByID, so it
// is closed at most once. Once err is set, the connection accepts no call, and the next call dials a new one.
type clientConn struct {
	transport  *Transport
	address    string
	probeDelay liveness.ProbeDelay
	// dialed is closed once writer.conn or err is set.
	dialed chan struct{}
	writer frameWriter

	mutex sync.Mutex // guards the fields below
	// err is set once the connection has failed or closed.
	err        error
	lastCallID uint64
	callsByID  map[uint64]*pendingCall
	// timer runs checkLiveness.
	timer    *time.Timer
	liveness livenessState
	// silenceStart is the time of the last frame, or of a later call that ended stateIdle.
	silenceStart time.Time
	// isAnswerDue means that no frame has arrived since the last call began.
	isAnswerDue bool
	// readCount is the result of CountReads at the last run of checkLiveness.
	readCount uint64
	// probeTimer runs probeServer. It is set from the first call after maxTrustedSilence until the next frame.
	probeTimer *time.Timer
}

type livenessState int

const (
	stateIdle livenessState = iota
	stateWatching
	statePinged
)

type pendingCall struct {
	// done is closed once response or err is set. The reader owns the other fields until then.
	done       chan struct{}
	parts      net.Buffers
	bodyLength int
	response   *http.Response
	err        error
}

// RoundTrip requires a POST request whose ContentLength is from 0 to MaxRequestBytes. While the
// socket's buffer is full, it can outlast the request's context by FailureTimeout.
func (transport *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	message, err := appendRequest(*buffer, request)
	if *buffer = message[:0]; err != nil {
		return nil, err
	}
	ctx := request.Context()
	conn, callID, call, err := transport.startCall(ctx, request.URL.Host)
	if err != nil {
		return nil, err
	}
	conn.writer.writeFrame(kindRequest, callID, message)
	select {
	case <-call.done:
		return call.response, call.err
	case <-ctx.Done():
		conn.cancelCall(callID)
		return nil, ctx.Err()
	}
}

// appendRequest also closes the request's body.
func appendRequest(message []byte, request *http.Request) ([]byte, error) {
	if request.Body != nil {
		defer request.Body.Close()
	}
	message = appendMessageHead(message, request.URL.RequestURI(), request.Header)
	headLength, bodyLength := len(message), int(request.ContentLength)
	if request.Method != http.MethodPost || request.ContentLength < 0 || request.ContentLength > MaxRequestBytes ||
		headLength+bodyLength > maxPayloadBytes {
		return message, fmt.Errorf("request is a %s with %d bytes of header and %d of body, expected a POST that fits in one frame",
			request.Method, headLength, request.ContentLength)
	}
	if bodyLength == 0 {
		return message, nil
	}
	message = append(message, make([]byte, bodyLength)...)
	_, err := io.ReadFull(request.Body, message[headLength:])
	return message, err
}

func (transport *Transport) startCall(ctx context.Context, address string) (*clientConn, uint64, *pendingCall, error) {
	for ctx.Err() == nil {
		conn := transport.getConn(address)
		select {
		case <-conn.dialed:
		case <-ctx.Done():
			continue
		}
		if conn.scheduleProbe() {
			conn.writer.queuePing()
		}
		if callID, call, err := conn.addCall(); !errors.Is(err, errIdle) {
			return conn, callID, call, err
		}
	}
	return nil, 0, nil, ctx.Err()
}

// getConn returns the connection to address, which may still be dialing, and replaces a failed one.
func (transport *Transport) getConn(address string) *clientConn {
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	if conn := transport.connsByAddress[address]; conn != nil && !conn.hasFailed() {
		return conn
	}
	if transport.connsByAddress == nil {
		transport.connsByAddress = map[string]*clientConn{}
	}
	return transport.addConnLocked(address, transport.Dial)
}

func (transport *Transport) addConnLocked(address string, dial func(string) (net.Conn, error)) *clientConn {
	conn := &clientConn{
		transport: transport, address: address, dialed: make(chan struct{}), callsByID: map[uint64]*pendingCall{},
	}
	transport.connsByAddress[address] = conn
	go conn.runConnection(dial)
	return conn
}

// CloseIdleConnections closes the connections without a call in progress.
func (transport *Transport) CloseIdleConnections() {
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	for _, conn := range transport.connsByAddress {
		conn.mutex.Lock()
		if len(conn.callsByID) == 0 {
			conn.failLocked(errIdle)
		}
		conn.mutex.Unlock()
	}
}

func (conn *clientConn) hasFailed() bool {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	return conn.err != nil
}

// scheduleProbe reports whether it has set probeTimer. The caller must then send a ping.
func (conn *clientConn) scheduleProbe() bool {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if conn.err != nil || conn.probeTimer != nil || time.Since(conn.silenceStart) < maxTrustedSilence {
		return false
	}
	conn.probeTimer = time.AfterFunc(conn.probeDelay.GetDelay(), conn.probeServer)
	return true
}

// probeServer replaces the connection if the server completes a new handshake before any byte arrives on it.
func (conn *clientConn) probeServer() {
	transport := conn.transport
	conn.mutex.Lock()
	probeTimer, readCount := conn.probeTimer, conn.countReads()
	conn.mutex.Unlock()
	if probeTimer == nil {
		return
	}
	socket, err := transport.Dial(conn.address)
	if err != nil {
		return
	}
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if conn.probeTimer != probeTimer || conn.countReads() != readCount {
		go socket.Close()
		return
	}
	conn.failLocked(liveness.ErrConnectionDropped)
	transport.addConnLocked(conn.address, func(string) (net.Conn, error) { return socket, nil })
}

func (conn *clientConn) countReads() uint64 {
	if conn.transport.CountReads == nil {
		return 0
	}
	return conn.transport.CountReads(conn.writer.conn)
}

// stopProbeLocked follows a frame or a failure.
func (conn *clientConn) stopProbeLocked() {
	if conn.probeTimer != nil {
		conn.probeDelay.RecordAnswer(!conn.probeTimer.Stop())
		conn.probeTimer = nil
	}
}

func (conn *clientConn) addCall() (callID uint64, call *pendingCall, err error) {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if conn.err != nil {
		return 0, nil, conn.err
	}
	conn.lastCallID++
	call = &pendingCall{done: make(chan struct{})}
	conn.callsByID[conn.lastCallID], conn.isAnswerDue = call, true
	if conn.liveness == stateIdle {
		conn.liveness, conn.silenceStart = stateWatching, time.Now()
		conn.timer.Reset(conn.transport.FailureTimeout / 3)
	}
	return conn.lastCallID, call, nil
}

func (conn *clientConn) cancelCall(callID uint64) {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if conn.callsByID[callID] != nil {
		delete(conn.callsByID, callID)
		go conn.writer.writeFrame(kindCancel, callID)
	}
}

// runConnection dials, and then reads until the connection fails.
func (conn *clientConn) runConnection(dial func(string) (net.Conn, error)) {
	socket, err := dial(conn.address)
	conn.mutex.Lock()
	if err == nil {
		defer socket.Close()
		conn.writer.conn, conn.writer.timeout = socket, conn.transport.FailureTimeout
		conn.timer, conn.silenceStart = time.AfterFunc(conn.transport.IdleTimeout, conn.checkLiveness), time.Now()
		// CloseIdleConnections may have been called during the dial.
		err = conn.err
	}
	if err != nil {
		conn.failLocked(err)
	}
	conn.mutex.Unlock()
	close(conn.dialed)

	reader := frameReader{reader: socket}
	for err == nil {
		var received frame
		received, err = reader.readFrame()
		conn.mutex.Lock()
		if err == nil {
			err = conn.handleFrameLocked(received)
		}
		if err != nil {
			conn.failLocked(fmt.Errorf("connection to %s: %w", conn.address, err))
		}
		conn.mutex.Unlock()
	}
}

func (conn *clientConn) handleFrameLocked(received frame) error {
	conn.silenceStart, conn.isAnswerDue = time.Now(), false
	conn.stopProbeLocked()
	if conn.liveness == statePinged {
		conn.liveness = stateWatching
		conn.timer.Reset(conn.transport.FailureTimeout / 3)
	}
	if received.kind == kindPong {
		return nil
	}
	if received.kind != kindResponsePart && received.kind != kindResponse {
		return fmt.Errorf("frame kind is %d, expected a server's", received.kind)
	}
	call := conn.callsByID[received.callID]
	if call == nil {
		// The call was canceled.
		return nil
	}
	if received.kind == kindResponsePart {
		return call.addPart(received.payload, conn.transport.MaxResponseBytes)
	}
	status, header, body, err := parseMessage(received.payload)
	if err != nil {
		return err
	}
	statusCode, err := strconv.Atoi(status)
	if err != nil {
		return fmt.Errorf("status is %.20q, expected a number", status)
	}
	if err := call.addPart(body, conn.transport.MaxResponseBytes); err != nil {
		return err
	}
	call.response = &http.Response{
		Status:        status,
		StatusCode:    statusCode,
		Proto:         Protocol,
		Header:        header,
		ContentLength: int64(call.bodyLength),
		Body:          io.NopCloser(&call.parts),
	}
	delete(conn.callsByID, received.callID)
	close(call.done)
	return nil
}

func (call *pendingCall) addPart(part []byte, maxBytes int) error {
	if call.bodyLength += len(part); call.bodyLength > maxBytes {
		return fmt.Errorf("response has more than %d bytes", maxBytes)
	}
	if len(part) > 0 {
		call.parts = append(call.parts, part)
	}
	return nil
}

// checkLiveness is the timer's function. A run that raced with a reset of the timer finds that its
// state's time has not passed yet.
func (conn *clientConn) checkLiveness() {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	transport, silence := conn.transport, time.Since(conn.silenceStart)
	previousReadCount := conn.readCount
	conn.readCount = conn.countReads()
	switch {
	case conn.err != nil:
	case conn.liveness == statePinged && conn.readCount != previousReadCount:
		// The pong is behind a frame that is still arriving.
		conn.silenceStart = time.Now()
		conn.timer.Reset(transport.FailureTimeout)
	case conn.liveness == statePinged && silence >= transport.FailureTimeout:
		conn.failLocked(fmt.Errorf("server has been silent for %s", silence.Round(time.Millisecond)))
	case conn.liveness == statePinged:
		conn.timer.Reset(transport.FailureTimeout - silence)
	case len(conn.callsByID) == 0 && !conn.isAnswerDue && silence >= transport.IdleTimeout:
		conn.failLocked(errIdle)
	case len(conn.callsByID) == 0 && !conn.isAnswerDue:
		conn.liveness = stateIdle
		conn.timer.Reset(transport.IdleTimeout - silence)
	case silence < transport.FailureTimeout/3:
		conn.timer.Reset(transport.FailureTimeout/3 - silence)
	default:
		// The server gets its full time to answer, even if this process was paused.
		conn.liveness = statePinged
		conn.timer.Reset(transport.FailureTimeout * 2 / 3)
		go conn.writer.writeFrame(kindPing, 0)
	}
}

// failLocked ends every call with err, unless the connection has already failed.
func (conn *clientConn) failLocked(err error) {
	if conn.err == nil {
		conn.err = err
	}
	for _, call := range conn.callsByID {
		call.err = conn.err
		close(call.done)
	}
	clear(conn.callsByID)
	conn.stopProbeLocked()
	if conn.writer.conn != nil {
		conn.timer.Stop()
		// Closing a TLS connection can block, so the reader does it.
		_ = conn.writer.conn.SetReadDeadline(time.Unix(1, 0))
	}
}
