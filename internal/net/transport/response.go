package transport

import (
	"net/http"

	"golang.org/x/sync/semaphore"
)

// coalescedResponses bounds the buffers of coalescedBytes that slow receivers can hold, to 64 MiB.
var coalescedResponses = semaphore.NewWeighted(128)

// CoalesceResponse calls write, which writes a large response to a request of a [Server]. While a buffer is
// free, it sends the TLS records of an HTTP/1.1 response in few system calls.
func CoalesceResponse(request *http.Request, write func()) {
	conn, found := request.Context().Value(peerConnKey{}).(*peerConn)
	if !found || conn.session.ConnectionState().NegotiatedProtocol != protocolHTTP1 || !coalescedResponses.TryAcquire(1) {
		write()
		return
	}
	defer coalescedResponses.Release(1)
	err := conn.coalesceRecords(func() error {
		write()
		return nil
	})
	if err != nil {
		// crypto/tls has not seen the failure, and would continue after the lost records.
		_ = conn.Close()
	}
}
