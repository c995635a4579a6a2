package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	maxIdleVectorConnections = 256
	// maxDialCount bounds the handshakes in progress with one address. A handshake costs more than most
	// requests, so in a burst the others take the first connection that becomes idle.
	maxDialCount = 1
	// earlyResponseTimeout is how long a request that could not be sent whole waits for a refusal.
	earlyResponseTimeout = 10 * time.Millisecond
)

// vectorTransport is an HTTP/1.1 client that writes the request and reads the response on the caller's
// goroutine. http.Transport hands both to goroutines of the connection, which costs wake-ups and
// moves the body to another CPU's cache. Here an idle connection has no goroutine and no buffer. In
// return, a response is noticed only once the server has read the request or closed the connection.
type vectorTransport struct {
	dialer   *Dialer
	expected Peer

	mutex sync.Mutex // guards idleConns and each one's idleTimer
	// idleConns is in order of last use.
	idleConns []*vectorConn

	// queues maps an address to its *connQueue.
	queues sync.Map
}

// connQueue is where requests to one address wait for an idle connection, or for their turn to dial.
type connQueue struct{ dialSlots, connsReleased chan struct{} }

func (transport *vectorTransport) getQueue(address string) *connQueue {
	queue, found := transport.queues.Load(address)
	if !found {
		queue, _ = transport.queues.LoadOrStore(address, &connQueue{make(chan struct{}, maxDialCount), make(chan struct{}, maxIdleVectorConnections)})
	}
	return queue.(*connQueue)
}

type vectorConn struct {
	*tls.Conn
	socket    *peerConn
	address   string
	idleTimer *time.Timer
}

// closeSocket never blocks, unlike tls.Conn.Close, whose alert can wait behind an unsent body.
func (conn *vectorConn) closeSocket() { _ = conn.socket.Close() }

func (transport *vectorTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	conn, err := transport.acquireConn(ctx, request.URL.Host)
	if err != nil {
		closeRequestBody(request)
		return nil, err
	}
	exchange := &vectorExchange{transport: transport, conn: conn, ctx: ctx, stopWatching: context.AfterFunc(ctx, conn.closeSocket)}
	writeErr := writeRequest(conn.Conn, request)
	if writeErr != nil {
		// This fails only on a closed connection, and so does the read.
		_ = conn.SetReadDeadline(time.Now().Add(earlyResponseTimeout))
	}
	response, err := exchange.readResponse(request)
	if err != nil {
		exchange.releaseConn(false)
		return nil, cmp.Or(ctx.Err(), writeErr, err)
	}
	exchange.isKeepAlive = writeErr == nil && !request.Close && !response.Close && response.StatusCode >= http.StatusOK
	if response.Body == http.NoBody {
		exchange.releaseConn(true)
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
			if isSocketIdle(conn.socket.Conn) {
				return conn, nil
			}
			conn.closeSocket()
			continue
		}
		select {
		case <-queue.connsReleased:
		case queue.dialSlots <- struct{}{}:
			conn, err := transport.dialConn(ctx, address)
			<-queue.dialSlots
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
	tlsConn := dialed.(*tls.Conn)
	return &vectorConn{Conn: tlsConn, socket: tlsConn.NetConn().(*peerConn), address: address}, nil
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
	transport.idleConns = append(transport.idleConns, conn)
	select {
	case transport.getQueue(conn.address).connsReleased <- struct{}{}:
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
	ctx       context.Context
	// stopWatching keeps the end of ctx from closing conn.
	stopWatching func() bool
	isKeepAlive  bool

	// body reads from reader, which reads from source.
	source io.LimitedReader
	reader *bufio.Reader
	body   io.Reader
	// err is set once the body has ended, and conn has been released.
	err error
}

func (exchange *vectorExchange) readResponse(request *http.Request) (*http.Response, error) {
	exchange.source = io.LimitedReader{R: exchange.conn, N: maxHeaderBytes}
	exchange.reader = responseReaderPool.Get().(*bufio.Reader)
	exchange.reader.Reset(&exchange.source)
	response, err := http.ReadResponse(exchange.reader, request)
	exchange.source.N = math.MaxInt64
	return response, err
}

func (exchange *vectorExchange) Read(buffer []byte) (byteCount int, err error) {
	if exchange.err != nil {
		return 0, exchange.err
	}
	if byteCount, exchange.err = exchange.body.Read(buffer); errors.Is(exchange.err, io.EOF) {
		exchange.releaseConn(true)
	} else if exchange.err != nil {
		exchange.err = cmp.Or(exchange.ctx.Err(), exchange.err)
		exchange.releaseConn(false)
	}
	return byteCount, exchange.err
}

func (exchange *vectorExchange) Close() error {
	if exchange.err == nil {
		exchange.err = http.ErrBodyReadAfterClose
		exchange.releaseConn(false)
	}
	return nil
}

func (exchange *vectorExchange) releaseConn(isResponseComplete bool) {
	if exchange.stopWatching() && isResponseComplete && exchange.isKeepAlive && exchange.reader.Buffered() == 0 {
		exchange.transport.addIdleConn(exchange.conn)
	} else {
		exchange.conn.closeSocket()
	}
	exchange.reader.Reset(nil)
	responseReaderPool.Put(exchange.reader)
}

func closeRequestBody(request *http.Request) {
	if request.Body != nil {
		_ = request.Body.Close()
	}
}
