package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/liveness"
)

const (
	maxIdleVectorConnections = 256
	// surplusIdleTimeout applies to an idle connection once a later one to its address is idle too, so that a server
	// does not keep a burst's connections for clientIdleTimeout. It exceeds the usual period of 30 s.
	surplusIdleTimeout = 40 * time.Second
	// maxDialCount bounds the handshakes in progress with one address. A handshake costs more than most
	// requests, so in a burst the others take the first connection that becomes idle.
	maxDialCount = 1
	// earlyResponseTimeout is how long a request that could not be sent whole waits for a refusal.
	earlyResponseTimeout = 10 * time.Millisecond
)

// vectorTransport is an HTTP/1.1 client that writes the request and reads the response on the caller's
// goroutine. http.Transport hands both to goroutines of the connection, which costs wake-ups and
// moves the body to another CPU's cache. Here an idle connection has no goroutine and no buffer. Only
// a request that is slow to send gets a second goroutine, from its watchdog.
type vectorTransport struct {
	dialer             *Dialer
	expected           Peer
	surplusIdleTimeout time.Duration

	mutex sync.Mutex // guards idleConns and each one's idleTimer and isSurplus
	// idleConns is in order of last use.
	idleConns []*vectorConn

	// queues maps an address to its *connQueue.
	queues sync.Map
}

// connQueue is where requests to one address wait for an idle connection, or for their turn to dial.
type connQueue struct {
	dialSemaphore, connsReleased chan struct{}
	// generation increases when a connection has gone silent. Those that were idle then are not reused.
	generation atomic.Uint64
	probeDelay liveness.ProbeDelay
}

func (transport *vectorTransport) getQueue(address string) *connQueue {
	queue, found := transport.queues.Load(address)
	if !found {
		queue, _ = transport.queues.LoadOrStore(address, &connQueue{
			dialSemaphore: make(chan struct{}, maxDialCount), connsReleased: make(chan struct{}, maxIdleVectorConnections),
		})
	}
	return queue.(*connQueue)
}

type vectorConn struct {
	*tls.Conn
	socket  *peerConn
	address string
	queue   *connQueue
	// generation is the queue's when the connection was dialed, or last became idle.
	generation uint64
	// idleTimer is nil until the connection has been idle.
	idleTimer *time.Timer
	isSurplus bool
}

// closeSocket never blocks, unlike tls.Conn.Close, whose alert can wait behind an unsent body.
func (conn *vectorConn) closeSocket() { _ = conn.socket.Close() }

func (transport *vectorTransport) RoundTrip(original *http.Request) (*http.Response, error) {
	request := *original
	request.Header = http.Header{heartbeatHeader: heartbeatHeaderValue}
	maps.Copy(request.Header, original.Header)
	isRepeatable := request.Body == nil || request.Body == http.NoBody || request.GetBody != nil
	response, err := transport.sendRequest(&request, isRepeatable)
	if !errors.Is(err, liveness.ErrConnectionDropped) {
		return response, err
	}
	if request.GetBody != nil {
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	return transport.sendRequest(&request, false)
}

// sendRequest can fail with liveness.ErrConnectionDropped only if mayProbe is set.
func (transport *vectorTransport) sendRequest(request *http.Request, mayProbe bool) (*http.Response, error) {
	ctx := request.Context()
	conn, err := transport.acquireConn(ctx, request.URL.Host)
	if err != nil {
		closeRequestBody(request)
		return nil, err
	}
	exchange := &vectorExchange{transport: transport, conn: conn, request: request}
	exchange.stopWatching = context.AfterFunc(ctx, conn.closeSocket)
	exchange.startWatchdog(mayProbe && conn.idleTimer != nil)
	writeErr := writeRequest(conn.Conn, request)
	if writeErr != nil {
		// This fails only on a closed connection, and so does the read.
		_ = conn.SetReadDeadline(time.Now().Add(earlyResponseTimeout))
	}
	response, err := exchange.waitForResponse()
	if err != nil {
		return nil, cmp.Or(ctx.Err(), exchange.releaseConn(false), writeErr, err)
	}
	exchange.isKeepAlive = writeErr == nil && !exchange.watchdog.isWriteInterrupted &&
		!request.Close && !response.Close && response.StatusCode >= http.StatusOK
	if response.Body == http.NoBody {
		// The response is complete, so a failure of the connection no longer matters.
		_ = exchange.releaseConn(true)
	} else {
		exchange.body, response.Body = response.Body, exchange
	}
	return response, nil
}

func (transport *vectorTransport) acquireConn(ctx context.Context, address string) (*vectorConn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	queue := transport.getQueue(address)
	for {
		if conn := transport.removeIdleConn(func(idle *vectorConn) bool { return idle.address == address }); conn != nil {
			if conn.generation == queue.generation.Load() && isSocketIdle(conn.socket.Conn) {
				return conn, nil
			}
			conn.closeSocket()
			continue
		}
		select {
		case <-queue.connsReleased:
		case queue.dialSemaphore <- struct{}{}:
			conn, err := transport.dialConn(ctx, address)
			<-queue.dialSemaphore
			return conn, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (transport *vectorTransport) dialConn(ctx context.Context, address string) (*vectorConn, error) {
	dialed, err := transport.dialer.DialTLS(ctx, address, transport.expected)
	if err != nil {
		return nil, err
	}
	tlsConn, queue := dialed.(*tls.Conn), transport.getQueue(address)
	return &vectorConn{
		Conn: tlsConn, socket: tlsConn.NetConn().(*peerConn),
		address: address, queue: queue, generation: queue.generation.Load(),
	}, nil
}

// removeIdleConn returns the matching connection that was used last, or nil.
func (transport *vectorTransport) removeIdleConn(isMatch func(*vectorConn) bool) *vectorConn {
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	for index, conn := range slices.Backward(transport.idleConns) {
		if isMatch(conn) {
			transport.idleConns = slices.Delete(transport.idleConns, index, index+1)
			conn.idleTimer.Stop()
			return conn
		}
	}
	return nil
}

func (transport *vectorTransport) addIdleConn(conn *vectorConn) {
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	if len(transport.idleConns) == maxIdleVectorConnections {
		conn.closeSocket()
		return
	}
	conn.generation = conn.queue.generation.Load()
	for _, idle := range transport.idleConns {
		if idle.queue == conn.queue && !idle.isSurplus {
			idle.isSurplus = true
			idle.idleTimer.Reset(transport.surplusIdleTimeout)
		}
	}
	conn.isSurplus = false
	transport.idleConns = append(transport.idleConns, conn)
	select {
	case conn.queue.connsReleased <- struct{}{}:
	default:
	}
	if conn.idleTimer != nil {
		conn.idleTimer.Reset(clientIdleTimeout)
		return
	}
	conn.idleTimer = time.AfterFunc(clientIdleTimeout, func() {
		if transport.removeIdleConn(func(idle *vectorConn) bool { return idle == conn }) != nil {
			conn.closeSocket()
		}
	})
}

func (transport *vectorTransport) CloseIdleConnections() {
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	for _, conn := range transport.idleConns {
		conn.idleTimer.Stop()
		conn.closeSocket()
	}
	transport.idleConns = nil
}

var responseReaderPool = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// vectorExchange holds a connection for one request, and is the response's body. It belongs to one
// goroutine; cancel the request's context to interrupt a read.
type vectorExchange struct {
	transport *vectorTransport
	conn      *vectorConn
	request   *http.Request
	watchdog  watchdog
	// stopWatching keeps the end of the request's context from closing conn.
	stopWatching func() bool
	isKeepAlive  bool

	// body reads from reader, which reads from source.
	source io.LimitedReader
	reader *bufio.Reader
	body   io.Reader
	// err is set once the body has ended, and conn has been released.
	err error
}

// waitForResponse returns the final response, once the request has been written.
func (exchange *vectorExchange) waitForResponse() (*http.Response, error) {
	watchdog := &exchange.watchdog
	watchdog.setPhase(phaseAwaitingHeader)
	var result responseResult
	if watchdog.earlyResult == nil {
		result = exchange.readResponse()
	} else {
		result = <-watchdog.earlyResult
	}
	watchdog.isCallerBusy.Store(true)
	watchdog.setPhase(phaseReadingBody)
	return result.response, result.err
}

// readResponse skips heartbeats.
func (exchange *vectorExchange) readResponse() responseResult {
	exchange.reader = responseReaderPool.Get().(*bufio.Reader)
	exchange.reader.Reset(&exchange.source)
	for {
		exchange.source = io.LimitedReader{R: exchange.conn, N: maxHeaderBytes}
		response, err := http.ReadResponse(exchange.reader, exchange.request) //nolint:bodyclose // A heartbeat has none.
		if err != nil || response.StatusCode != http.StatusProcessing {
			exchange.source.N = math.MaxInt64
			return responseResult{response, err}
		}
	}
}

func (exchange *vectorExchange) Read(buffer []byte) (byteCount int, err error) {
	if exchange.err != nil {
		return 0, exchange.err
	}
	exchange.watchdog.isCallerBusy.Store(false)
	byteCount, exchange.err = exchange.body.Read(buffer)
	exchange.watchdog.isCallerBusy.Store(true)
	if errors.Is(exchange.err, io.EOF) {
		_ = exchange.releaseConn(true)
	} else if exchange.err != nil {
		exchange.err = cmp.Or(exchange.request.Context().Err(), exchange.releaseConn(false), exchange.err)
	}
	return byteCount, exchange.err
}

func (exchange *vectorExchange) Close() error {
	if exchange.err == nil {
		exchange.err = http.ErrBodyReadAfterClose
		_ = exchange.releaseConn(false)
	}
	return nil
}

// releaseConn returns why the watchdog has closed the connection, or nil.
func (exchange *vectorExchange) releaseConn(isResponseComplete bool) error {
	watchdogErr := exchange.stopWatchdog()
	isIntact := exchange.stopWatching() && watchdogErr == nil
	if isIntact && isResponseComplete && exchange.isKeepAlive && exchange.reader.Buffered() == 0 {
		exchange.transport.addIdleConn(exchange.conn)
	} else {
		exchange.conn.closeSocket()
	}
	exchange.reader.Reset(nil)
	responseReaderPool.Put(exchange.reader)
	return watchdogErr
}

func closeRequestBody(request *http.Request) {
	if request.Body != nil {
		_ = request.Body.Close()
	}
}
