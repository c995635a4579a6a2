package transport

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
)

func TestRequestOnAClosedConnectionIsNotLoggedAsOverload(t *testing.T) {
	var output strings.Builder
	limiter := newLoadLimiter(ServerOptions{}, slog.New(slog.NewTextHandler(&output, nil)))
	conn := &peerConn{peer: &identity.Certificate{Principal: identity.NewLedgerPrincipal(2)}}
	limiter.conns.addConn(conn)
	limiter.conns.removeConn(conn)
	ctx := context.WithValue(t.Context(), peerConnKey{}, conn)
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", http.NoBody)
	next := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("the request was served")
	})
	limiter.serveRequest(httptest.NewRecorder(), request, "/", 0, next)
	if output.Len() > 0 {
		t.Errorf("the log is %q, expected no line", output.String())
	}
}
