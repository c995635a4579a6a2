package transport

import (
	"io"
	"net/http"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/liveness"
)

// HTTP/1.1 has no pings, and a sender cannot tell a proxy that discards its bytes from one that forwards them
// slowly. So a server sends interim responses until it begins the final one, to each client that asks for them.
const (
	// heartbeatHeader asks for heartbeats in a request. In a response it shows a caller of version 3 that the server supports them.
	heartbeatHeader   = "Pomona-Heartbeat"
	heartbeatResponse = "HTTP/1.1 102 Processing\r\n\r\n"
	// firstHeartbeatDelay is below liveness.MinProbeDelay, and above the duration of most requests.
	firstHeartbeatDelay = 200 * time.Millisecond
	heartbeatInterval   = time.Second
)

var heartbeatHeaderValue = []string{"1"}

// heartbeatHandler sends heartbeats while next is handling a request.
type heartbeatHandler struct{ next http.Handler }

func (handler heartbeatHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.ProtoMajor != 1 || request.Header[heartbeatHeader] == nil {
		handler.next.ServeHTTP(writer, request)
		return
	}
	writer.Header()[heartbeatHeader] = heartbeatHeaderValue
	socket := request.Context().Value(peerConnKey{}).(*peerConn)
	guarded := &heartbeatWriter{ResponseWriter: writer}
	// writer.WriteHeader would read the header map while next writes it. If a write fails, so does the response.
	guarded.ticker.Start(firstHeartbeatDelay, heartbeatInterval, func() {
		_, _ = io.WriteString(socket.session, heartbeatResponse)
	})
	defer guarded.ticker.Stop()
	handler.next.ServeHTTP(guarded, request)
}

// heartbeatWriter stops the heartbeats before any byte of the final response is sent. WriteHeader sends none.
type heartbeatWriter struct {
	http.ResponseWriter
	ticker liveness.Ticker
}

func (writer *heartbeatWriter) Write(body []byte) (int, error) {
	writer.ticker.Stop()
	return writer.ResponseWriter.Write(body)
}

// FlushError is called by http.ResponseController.
func (writer *heartbeatWriter) FlushError() error {
	writer.ticker.Stop()
	return http.NewResponseController(writer.ResponseWriter).Flush()
}

// Unwrap is called by http.ResponseController.
func (writer *heartbeatWriter) Unwrap() http.ResponseWriter { return writer.ResponseWriter }
